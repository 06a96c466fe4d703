package wulan.state;

import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;
import wulan.runtime.IndexUuid;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;

/** One step of a {@link StateDelta}. */
public sealed interface StateChange {
  /** Names the elected master; the first one also fixes the cluster UUID. */
  record SetMaster(long clusterUuid, NodeId masterId) implements StateChange {}

  /** Registers or updates a node. */
  record PutNode(NodeInfo node) implements StateChange {}

  /** Forgets a node. */
  record RemoveNode(NodeId nodeId) implements StateChange {}

  /** Creates an index with unassigned shards, or replaces the metadata of an existing one. */
  record PutIndex(IndexMetadata metadata) implements StateChange {}

  /** Merges {@code patch} into an index's mapping. */
  record MergeMapping(IndexUuid index, JsonNode patch) implements StateChange {}

  /** Deletes an index. */
  record RemoveIndex(IndexUuid index) implements StateChange {}

  /** Replaces the routing of a shard. */
  record PutShard(ShardId shardId, ShardRouting routing) implements StateChange {}

  /** Replaces the cluster settings. */
  record PutSettings(Settings persistentSettings, Settings transientSettings)
      implements StateChange {}

  /** Remembers that a metadata request took effect, so that its retries have none. */
  record RecordRequest(long requestId) implements StateChange {}

  /** Creates or replaces a credential, or deletes it if {@code credential} is null. */
  record PutCredential(String name, @Nullable Credential credential) implements StateChange {}

  /** Creates or replaces the template of {@code key}, or deletes it if {@code template} is null. */
  record PutTemplate(String key, @Nullable Template template) implements StateChange {}
}
