package wulan.state;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.PSortedSet;
import org.pcollections.PVector;
import org.pcollections.TreePMap;
import org.pcollections.TreePVector;
import wulan.runtime.IndexUuid;
import wulan.runtime.Invariants;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.ShardId;
import wulan.runtime.codec.FormatVersions;
import wulan.state.backup.BackupState;
import wulan.state.encoding.MappingPool;
import wulan.state.index.IndexState;
import wulan.state.index.Template;
import wulan.state.job.JobTable;
import wulan.state.lease.GrantorTable;
import wulan.state.node.NodeInfo;
import wulan.state.settings.ClusterSettings;
import wulan.state.settings.Settings;
import wulan.state.shard.ShardRouting;

/**
 * One immutable version of the cluster state. Versions share their unchanged parts.
 *
 * @param initialName the name that the first master gave the cluster, or an empty string before
 *     that
 * @param deletedIndices the most recently deleted indices, oldest first
 * @param formatVersion the version in which nodes write and send records; an operator raises it
 */
public record ClusterState(
    long clusterUuid,
    long term,
    long version,
    long hash,
    @Nullable NodeId masterId,
    PSortedMap<NodeId, NodeInfo> nodes,
    PSortedMap<IndexUuid, IndexState> indices,
    PSortedMap<String, IndexUuid> indexNames,
    PSortedMap<String, Credential> credentials,
    PSortedMap<String, Template> templates,
    PSortedMap<String, PSortedSet<IndexUuid>> aliasIndices,
    MappingPool mappingPool,
    PVector<Long> recentRequestIds,
    Settings persistentSettings,
    Settings transientSettings,
    String initialName,
    StateLineage lineage,
    PVector<IndexUuid> deletedIndices,
    BackupState backups,
    JobTable jobs,
    GrantorTable grantors,
    int formatVersion) {
  public static final String DEFAULT_NAME = "wulan";
  public static final ClusterState EMPTY =
      new ClusterState(
          0,
          0,
          0,
          0,
          null,
          TreePMap.empty(),
          TreePMap.empty(),
          TreePMap.empty(),
          TreePMap.empty(),
          TreePMap.empty(),
          TreePMap.empty(),
          MappingPool.EMPTY,
          TreePVector.empty(),
          Settings.EMPTY,
          Settings.EMPTY,
          "",
          StateLineage.EMPTY,
          TreePVector.empty(),
          BackupState.EMPTY,
          JobTable.EMPTY,
          GrantorTable.EMPTY,
          FormatVersions.BASE);

  /**
   * Returns whether the cluster comes from a format version below {@link
   * FormatVersions#MIN_CLUSTER}. It then serves no documents, and its master finalizes the upgrade
   * once nothing blocks that.
   */
  public boolean awaitsFinalization() {
    return clusterUuid != 0 && formatVersion < FormatVersions.MIN_CLUSTER;
  }

  /** Returns the format version in which the changes of this state are encoded. */
  public int getEncodingVersion() {
    return Math.max(formatVersion, FormatVersions.MIN_CLUSTER);
  }

  /** Returns the name that a node needs to join. */
  public String getClusterName() {
    String name = ClusterSettings.CLUSTER_NAME.getValue(this);
    return name.isEmpty() ? initialName : name;
  }

  /**
   * Returns whether the index predates a rollback of the masters, so that lost versions can have
   * started its shards or deleted it.
   */
  public boolean mayHaveLostChanges(IndexUuid uuid) {
    IndexState index = getIndex(uuid);
    return index != null && lineage.precedesRollback(index.createdVersion());
  }

  /**
   * Returns whether this state has reached the version of {@code position} in another history, as
   * after a restore of the masters. Of two nodes, the one with the higher version detects this.
   */
  public boolean hasDivergedFrom(StateLineage.Position position) {
    return position.version() <= version && !lineage.containsPosition(position);
  }

  /** Returns whether a recent deletion of the index is committed, so that its files can go. */
  public boolean isIndexDeleted(IndexUuid uuid) {
    return !indices.containsKey(uuid) && deletedIndices.contains(uuid);
  }

  public @Nullable NodeInfo getNode(NodeId nodeId) {
    return nodes.get(nodeId);
  }

  /** Returns the node whose registered process is {@code identity}, or null. */
  public @Nullable NodeInfo findProcess(NodeIdentity identity) {
    NodeInfo node = nodes.get(identity.id());
    return node != null && node.identity().equals(identity) ? node : null;
  }

  public @Nullable IndexState getIndex(IndexUuid uuid) {
    return indices.get(uuid);
  }

  public @Nullable IndexState getIndex(String name) {
    IndexUuid uuid = indexNames.get(name);
    return uuid == null ? null : indices.get(uuid);
  }

  /** Returns the indices that have the alias {@code aliasName}. */
  public List<IndexState> getAliasedIndices(String aliasName) {
    PSortedSet<IndexUuid> uuids = aliasIndices.get(aliasName);
    return uuids == null ? List.of() : uuids.stream().map(indices::get).toList();
  }

  public @Nullable ShardRouting getShard(ShardId shardId) {
    IndexState index = indices.get(shardId.index());
    return index == null ? null : index.shards().get(shardId.number());
  }

  /** Returns every shard of every index. */
  public List<ShardId> listShardIds() {
    return indices.values().stream()
        .flatMap(
            index ->
                IntStream.range(0, index.shards().size())
                    .mapToObj(number -> new ShardId(index.metadata().uuid(), number)))
        .toList();
  }

  /**
   * Returns the next version, in time proportional to the size of {@code delta}.
   *
   * @param encodedDelta {@code delta} as it was committed, which extends the hash chain
   */
  public ClusterState applyDelta(StateDelta delta, byte[] encodedDelta) {
    Invariants.checkInvariant(
        delta.version() == version + 1 && delta.previousHash() == hash,
        "delta %s with previousHash %s does not follow version %s with hash %s",
        delta.version(),
        delta.previousHash(),
        version,
        hash);
    StateBuilder builder = new StateBuilder(this);
    delta.changes().forEach(builder::applyChange);
    long newHash = hash;
    for (byte value : encodedDelta) {
      newHash = (newHash ^ value) * 0x100000001B3L; // FNV-1a
    }
    return builder.buildState(delta.term(), delta.version(), newHash);
  }
}
