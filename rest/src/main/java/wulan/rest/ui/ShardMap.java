package wulan.rest.ui;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wulan.rest.admin.CopyView;
import wulan.rest.admin.Health;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.NodeId;
import wulan.state.ClusterState;
import wulan.state.index.IndexBlock;
import wulan.state.index.IndexState;
import wulan.state.node.NodeInfo;

/**
 * What the status page shows of the routing of one state version.
 *
 * @param json the body of {@code /_ui/shards}
 * @param activeCounts the number of active copies on each node that has one
 * @param recoveries the first {@link #MAX_RECOVERY_COUNT} copies that are being built
 */
record ShardMap(
    ClusterState state,
    Health health,
    byte[] json,
    Map<NodeId, Integer> activeCounts,
    List<Recovery> recoveries) {
  private static final int MAX_RECOVERY_COUNT = 100;

  /** A copy that is being built on {@code target}, from the active primary on {@code source}. */
  record Recovery(CopyView view, NodeInfo target, @Nullable NodeInfo source) {}

  /** Takes time proportional to the number of copies, so it must not run on an event loop. */
  static ShardMap buildMap(ClusterState state) {
    ObjectNode json = Json.createObject().put("version", state.version());
    ArrayNode nodeNames = json.putArray("nodes");
    Map<NodeId, Integer> nodeIndices = new HashMap<>();
    for (NodeInfo node : state.nodes().values()) {
      nodeIndices.put(node.getId(), nodeNames.size());
      nodeNames.add(node.name());
    }
    List<Recovery> recoveries = new ArrayList<>();
    Map<NodeId, Integer> activeCounts = new HashMap<>();
    ArrayNode indices = json.putArray("indices");
    for (IndexUuid uuid : state.indexNames().values()) {
      IndexState index = Objects.requireNonNull(state.getIndex(uuid));
      ObjectNode indexJson =
          indices
              .addObject()
              .put("name", index.metadata().name())
              .put("closed", IndexBlock.CLOSED.isSet(index.metadata()));
      index.metadata().aliases().keySet().forEach(indexJson.putArray("aliases")::add);
      ArrayNode statesByShard = indexJson.putArray("states");
      ArrayNode nodesByShard = indexJson.putArray("nodes");
      for (int number = 0; number < index.shards().size(); number++) {
        StringBuilder states = new StringBuilder();
        ArrayNode nodes = nodesByShard.addArray();
        List<CopyView> views = CopyView.listCopies(state, index, number);
        NodeInfo source = views.getFirst().isActive() ? views.getFirst().node() : null;
        for (CopyView view : views) {
          if (view.isActive() && view.node() != null) {
            activeCounts.merge(view.node().getId(), 1, Integer::sum);
          }
          states.append(view.state().name().charAt(0));
          nodes.add(view.node() == null ? -1 : nodeIndices.getOrDefault(view.node().getId(), -1));
          NodeInfo target =
              view.state() == CopyView.State.INITIALIZING ? view.node() : view.relocationTarget();
          if (target != null && recoveries.size() < MAX_RECOVERY_COUNT) {
            recoveries.add(new Recovery(view, target, source));
          }
        }
        statesByShard.add(states.toString());
      }
    }
    return new ShardMap(
        state,
        Health.ofIndices(state, state.indices().values()),
        Json.toBytes(json),
        activeCounts,
        recoveries);
  }
}
