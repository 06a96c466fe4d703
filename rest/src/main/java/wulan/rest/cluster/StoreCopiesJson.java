package wulan.rest.cluster;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import wulan.replication.protocol.CopyStats;
import wulan.rest.admin.StoredShards;
import wulan.runtime.Json;
import wulan.runtime.ShardId;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;
import wulan.state.node.RetainedFiles;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/** Renders which nodes have files of a shard, for an operator who must choose among them. */
final class StoreCopiesJson {
  private StoreCopiesJson() {}

  /** Lists the nodes that have files, or should have them, with the longest log first. */
  static ArrayNode renderCopies(ClusterState state, ShardId shardId, StoredShards stored) {
    ShardRouting routing = requireNonNull(state.getShard(shardId));
    List<ObjectNode> entries = new ArrayList<>();
    for (NodeInfo node : state.nodes().values()) {
      ShardCopy copy = routing.findCopy(node.getId());
      CopyStats files = stored.findFiles(node.getId(), shardId);
      RetainedFiles retained = routing.findRetainedFiles(node.getId());
      boolean silent = node.online() && node.dataNode() && !stored.hasAnswered(node.getId());
      if (copy == null && files == null && retained == null && !silent) {
        continue;
      }
      ObjectNode json =
          Json.createObject()
              .put("node_id", node.getId().toString())
              .put("node_name", node.name())
              .put("in_sync", copy != null && copy.isInSync())
              .put("old_disk", copy != null && copy.isOnOldDisk(state));
      if (files != null) {
        json.put("state", files.phase().name().toLowerCase(Locale.ROOT))
            .put("last_primary_term", files.lastTerm())
            .put("last_seq_no", files.lastSeqNo())
            .put("size_in_bytes", files.store().sizeBytes());
      } else if (node.online()) {
        json.put("state", silent ? "no_response" : "no_files");
      } else {
        json.put("state", "node_offline");
        if (retained != null) {
          json.put("last_primary_term", retained.lastTerm())
              .put("last_seq_no", retained.lastSeqNo());
        }
      }
      entries.add(json);
    }
    entries.sort(
        Comparator.<ObjectNode>comparingLong(json -> json.path("last_primary_term").asLong(-1))
            .thenComparingLong(json -> json.path("last_seq_no").asLong(-1))
            .reversed());
    return Json.createObject().arrayNode().addAll(entries);
  }
}
