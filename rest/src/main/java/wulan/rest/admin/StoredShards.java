package wulan.rest.admin;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.replication.protocol.CopyStats;
import wulan.replication.protocol.CopyStatsRequest;
import wulan.replication.protocol.CopyStatsResponse;
import wulan.runtime.Callback;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;

/**
 * The shard files on data nodes, whether or not the routing assigns them there.
 *
 * @param responses those of the nodes that answered in time
 */
public record StoredShards(Map<NodeId, CopyStatsResponse> responses) {
  private static final long TIMEOUT_NANOS = Nanos.ofSeconds(5);

  /** Asks {@code nodes} about {@code indices}, or about all if there are none. Data loop only. */
  public static void fetchShards(
      AdminContext context,
      List<NodeInfo> nodes,
      List<IndexUuid> indices,
      Callback<StoredShards> callback) {
    context.collectResponses(
        nodes,
        new CopyStatsRequest(indices, true),
        TIMEOUT_NANOS,
        callback.onResult(responses -> callback.onSuccess(new StoredShards(responses))));
  }

  public boolean hasAnswered(NodeId nodeId) {
    return responses.containsKey(nodeId);
  }

  /** Returns what {@code nodeId} has of the shard, or null if it has nothing or did not answer. */
  public @Nullable CopyStats findFiles(NodeId nodeId, ShardId shardId) {
    return Stream.ofNullable(responses.get(nodeId))
        .flatMap(response -> response.copies().stream())
        .filter(stats -> stats.shardId().equals(shardId))
        .findFirst()
        .orElse(null);
  }

  /** Returns the nodes with files of each index that {@code state} neither has nor has deleted. */
  public SortedMap<IndexUuid, SortedSet<NodeId>> findDanglingIndices(ClusterState state) {
    SortedMap<IndexUuid, SortedSet<NodeId>> nodesByIndex = new TreeMap<>();
    responses.forEach(
        (nodeId, response) -> {
          for (CopyStats stats : response.copies()) {
            IndexUuid uuid = stats.shardId().index();
            if (state.getIndex(uuid) == null && !state.isIndexDeleted(uuid)) {
              nodesByIndex.computeIfAbsent(uuid, _ -> new TreeSet<>()).add(nodeId);
            }
          }
        });
    return nodesByIndex;
  }
}
