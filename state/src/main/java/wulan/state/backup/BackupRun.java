package wulan.state.backup;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.state.ClusterState;
import wulan.state.index.Alias;
import wulan.state.index.IndexBlock;
import wulan.state.index.IndexMetadata;
import wulan.state.node.NodeInfo;
import wulan.state.settings.Settings;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/** A snapshot or a restore that has started. Each of its shards gets one {@link ShardOutcome}. */
public sealed interface BackupRun {
  long id();

  String repository();

  String snapshotName();

  long startMillis();

  /** Returns the indices whose shards are transferred. */
  SortedMap<IndexUuid, ? extends RunIndex> indices();

  default int countShards() {
    return indices().values().stream().mapToInt(RunIndex::getShardCount).sum();
  }

  default List<ShardId> listShardIds() {
    return indices().keySet().stream().flatMap(uuid -> listShardIds(uuid).stream()).toList();
  }

  /** Returns the shards of {@code index}, or none if it is not part of this run. */
  default List<ShardId> listShardIds(IndexUuid index) {
    RunIndex member = indices().get(index);
    return IntStream.range(0, member == null ? 0 : member.getShardCount())
        .mapToObj(number -> new ShardId(index, number))
        .toList();
  }

  /** Returns the copy that must transfer a shard of this run now, or null. */
  default @Nullable ShardCopy findResponsibleCopy(ClusterState state, ShardId shardId) {
    ShardRouting routing = indices().containsKey(shardId.index()) ? state.getShard(shardId) : null;
    if (routing == null || state.backups().getOutcomes(id()).containsKey(shardId)) {
      return null;
    } else if (this instanceof Snapshot snapshot) {
      return snapshot.sequence() == 0 ? null : routing.findActivePrimary(state);
    }
    for (ShardCopy copy : routing.copies()) {
      NodeInfo node = state.getNode(copy.nodeId());
      if (node != null && node.online()) {
        return copy;
      }
    }
    return null;
  }

  /** An index of a run. */
  interface RunIndex {
    String name();

    int getShardCount();
  }

  /**
   * A snapshot that is being taken.
   *
   * @param policyName the policy that scheduled it, or null
   * @param startVersion the state version that first had it
   * @param sequence its number in the repository, or 0 until it is registered there. No shard is
   *     uploaded before that
   * @param parents for each index, the content name of the snapshot whose blobs it can reuse
   */
  @TypeId(1)
  record Snapshot(
      long id,
      String snapshotName,
      SnapshotSpec spec,
      @Nullable String policyName,
      long startMillis,
      long startVersion,
      SortedMap<IndexUuid, SourceIndex> indices,
      long sequence,
      SortedMap<IndexUuid, String> parents)
      implements BackupRun {
    @Override
    public String repository() {
      return spec.repository();
    }

    public Snapshot withRegistration(long newSequence, SortedMap<IndexUuid, String> newParents) {
      return new Snapshot(
          id,
          snapshotName,
          spec,
          policyName,
          startMillis,
          startVersion,
          indices,
          newSequence,
          newParents);
    }
  }

  /**
   * An index of a snapshot, with the aliases that it had at the start. An alias that moves later
   * can point to an index whose shards were uploaded before they had the alias's writes.
   *
   * @param blocks its block settings at the start, which belong with those aliases; null in format
   *     version 2
   */
  record SourceIndex(
      String name,
      int shardCount,
      SortedMap<String, Alias> aliases,
      @Since(3) @Nullable Settings blocks)
      implements RunIndex {
    public static SourceIndex describeIndex(IndexMetadata index) {
      SortedMap<String, JsonNode> blocks = new TreeMap<>(index.settings().values());
      blocks.keySet().removeIf(key -> !key.startsWith(IndexBlock.KEY_PREFIX));
      return new SourceIndex(
          index.name(), index.shardCount(), index.aliases(), new Settings(blocks));
    }

    /** Returns {@code current} with the aliases and the blocks of the start. */
    public IndexMetadata combineMetadata(IndexMetadata current) {
      SortedMap<String, JsonNode> settings = new TreeMap<>(current.settings().values());
      if (blocks != null) {
        settings.keySet().removeIf(key -> key.startsWith(IndexBlock.KEY_PREFIX));
        settings.putAll(blocks.values());
      }
      return current.withSettings(new Settings(settings)).withAliases(aliases);
    }

    @Override
    public int getShardCount() {
      return shardCount;
    }
  }

  /** A restore into new indices. It stays in the state while one of their shards has no store. */
  @TypeId(2)
  record Restore(
      long id,
      String repository,
      String snapshotName,
      long snapshotRunId,
      long startMillis,
      SortedMap<IndexUuid, RestoredIndex> indices)
      implements BackupRun {
    public Restore withIndices(SortedMap<IndexUuid, RestoredIndex> newIndices) {
      return new Restore(id, repository, snapshotName, snapshotRunId, startMillis, newIndices);
    }
  }

  /**
   * What a {@link StagedIndex} needs to take the name of {@code closedIndex}.
   *
   * @param aliases those that it gets from the snapshot
   * @param hiddenValue its own value of {@code index.hidden}, or null
   * @param closedAliases those that {@code closedIndex} had when the restore started
   * @param sharedAliasNames those of {@code aliases} that an index outside the restore had then
   */
  record Replacement(
      IndexUuid closedIndex,
      SortedMap<String, Alias> aliases,
      @Nullable String hiddenValue,
      SortedMap<String, Alias> closedAliases,
      List<String> sharedAliasNames) {}

  /**
   * A new index, and what the snapshot holds of each shard of the index {@code source}.
   *
   * @param replacement set by the master if the index starts as a {@link StagedIndex}
   */
  record RestoredIndex(
      String name,
      IndexUuid source,
      List<ShardOutcome> shards,
      @Since(3) @Nullable Replacement replacement)
      implements RunIndex {
    @Override
    public int getShardCount() {
      return shards.size();
    }
  }
}
