package wulan.rest.ui;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.replication.protocol.CopyStats;
import wulan.replication.protocol.CopyStatsResponse;
import wulan.rest.admin.Health;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;

/** The body of {@code /_ui/status}. A node that did not answer is absent from the two maps. */
record StatusReport(
    ShardMap map,
    NodeId localNodeId,
    boolean masterReachable,
    Health health,
    Map<NodeId, StatusCollector.AppliedVersion> versions,
    Map<NodeId, CopyStatsResponse> copyStats) {

  ObjectNode renderJson() {
    ClusterState state = map.state();

    ObjectNode json =
        Json.createObject()
            .put("localNode", findNodeName(localNodeId))
            .put("master", masterReachable ? findNodeName(state.masterId()) : null)
            .put("term", state.term())
            .put("version", state.version())
            .put("health", health.status().getLabel())
            .put("activeCount", health.activeCount())
            .put("recoveringCount", health.initializingCount() + health.relocatingCount())
            .put("unassignedCount", health.unassignedCount());
    ArrayNode nodes = json.putArray("nodes");
    for (NodeInfo node : state.nodes().values()) {
      StatusCollector.AppliedVersion applied = versions.get(node.getId());
      nodes
          .addObject()
          .put("name", node.name())
          .put("zone", node.zone())
          .put("masterEligible", node.masterEligible())
          .put("online", node.online())
          .put("version", applied == null ? null : Long.valueOf(applied.version()));
    }
    ArrayNode recoveries = json.putArray("recoveries");
    map.recoveries().forEach(recovery -> renderRecovery(recoveries.addObject(), recovery));
    return json;
  }

  private void renderRecovery(ObjectNode json, ShardMap.Recovery recovery) {
    CopyStats stats = findStats(recovery);
    CopyStats.Recovery files = stats == null ? null : stats.recovery();
    json.put("index", recovery.view().index().name())
        .put("shard", recovery.view().shardNumber())
        .put("target", recovery.target().name())
        .put("source", files == null ? null : findNodeName(files.source()))
        .put("phase", stats == null ? "waiting" : stats.phase().name().toLowerCase(Locale.ROOT))
        .put("copiedBytes", files == null ? 0 : files.copiedBytes())
        .put("totalBytes", files == null ? 0 : files.totalBytes())
        .put("elapsedMillis", files == null ? 0 : Nanos.toMillis(files.elapsedNanos()));
  }

  private @Nullable CopyStats findStats(ShardMap.Recovery recovery) {
    CopyStatsResponse response = copyStats.get(recovery.target().getId());
    return response == null
        ? null
        : response.copies().stream()
            .filter(stats -> stats.shardId().equals(recovery.view().getShardId()))
            .findFirst()
            .orElse(null);
  }

  private @Nullable String findNodeName(@Nullable NodeId nodeId) {
    NodeInfo node = nodeId == null ? null : map.state().getNode(nodeId);
    return node == null ? null : node.name();
  }
}
