package wulan.state;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.IndexUuid;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.state.backup.BackupChange;
import wulan.state.index.IndexMetadata;
import wulan.state.index.Template;
import wulan.state.job.Job;
import wulan.state.lease.GrantorTable;
import wulan.state.mapping.FieldMapping;
import wulan.state.mapping.Mapping;
import wulan.state.node.NodeInfo;
import wulan.state.settings.Settings;
import wulan.state.shard.ShardRouting;

/** One step of a {@link StateDelta}. */
public sealed interface StateChange {
  /**
   * Names the elected master; the first one also fixes the cluster's UUID and name.
   *
   * @param leadershipId see {@link StateLineage.Position}
   */
  @TypeId(41284)
  record SetMaster(
      long clusterUuid, NodeId masterId, @Since(2) String clusterName, @Since(2) long leadershipId)
      implements StateChange {}

  /** Records that an operator has accepted the loss of any versions that the masters lack. */
  @TypeId(20)
  @Since(2)
  record AcceptRollback(long generation) implements StateChange {}

  /** Registers or updates a node. */
  @TypeId(19857)
  record PutNode(NodeInfo node) implements StateChange {}

  /** Forgets a node. */
  @TypeId(5318)
  record RemoveNode(NodeId nodeId) implements StateChange {}

  /** Creates an index with unassigned shards, or replaces the metadata of an existing one. */
  @TypeId(31523)
  record PutIndex(IndexMetadata metadata) implements StateChange {}

  /**
   * Merges {@code patch} into an index's mapping. Only the log of release 0.1.0 holds this change,
   * whose outcome depends on the release that validates it. Masters now commit {@link PutFields}.
   */
  @TypeId(45462)
  record MergeMapping(IndexUuid index, JsonNode patch) implements StateChange {}

  /**
   * Gives an index's mapping its next version. A node applies it without validation.
   *
   * @param fields the new and changed definitions; the one with an empty path is the root object
   */
  @TypeId(1)
  @Since(2)
  record PutFields(IndexUuid index, long mappingVersion, List<FieldMapping> fields)
      implements StateChange {
    /** Returns the change from the mapping of {@code metadata} to {@code newMapping}. */
    public static PutFields createChange(IndexMetadata metadata, Mapping newMapping) {
      return new PutFields(
          metadata.uuid(), newMapping.version(), newMapping.listChangedFields(metadata.mapping()));
    }
  }

  /** Deletes an index, or only permits the deletion of its files if the state lacks it. */
  @TypeId(39566)
  record RemoveIndex(IndexUuid index) implements StateChange {}

  /** Replaces the routing of a shard. */
  @TypeId(41519)
  record PutShard(ShardId shardId, ShardRouting routing) implements StateChange {}

  /** Replaces the cluster settings. */
  @TypeId(64562)
  record PutSettings(Settings persistentSettings, Settings transientSettings)
      implements StateChange {}

  /** Remembers that a metadata request took effect, so that its retries have none. */
  @TypeId(222)
  record RecordRequest(long requestId) implements StateChange {}

  /** Creates or replaces a credential, or deletes it if {@code credential} is null. */
  @TypeId(24742)
  record PutCredential(String name, @Nullable Credential credential) implements StateChange {}

  /** Creates or replaces the template of {@code key}, or deletes it if {@code template} is null. */
  @TypeId(3209)
  record PutTemplate(String key, @Nullable Template template) implements StateChange {}

  /** Changes the repositories, snapshot policies, or running snapshots and restores. */
  @TypeId(28)
  @Since(2)
  record ChangeBackups(BackupChange change) implements StateChange {}

  /** Finalizes an upgrade. A node whose release lacks {@code version} stops at this change. */
  @TypeId(2)
  @Since(2)
  record SetFormatVersion(int version) implements StateChange {}

  /** Replaces the groups that grant state leases. */
  @TypeId(4703)
  @Since(4)
  record PutGrantors(GrantorTable table) implements StateChange {}

  /** Adds, changes or ends a job. */
  @TypeId(27341)
  @Since(2)
  record PutJob(Job job) implements StateChange {}
}
