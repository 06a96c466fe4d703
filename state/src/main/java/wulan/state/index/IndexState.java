package wulan.state.index;

import java.util.List;
import java.util.SortedMap;
import wulan.state.shard.ShardRouting;

/**
 * An index with the routing of each shard, by shard number.
 *
 * @param createdVersion the state version that first had the index
 * @param aliasVersions the state version that added or last changed each alias. It lacks the
 *     aliases that are unchanged since format version 2
 */
public record IndexState(
    IndexMetadata metadata,
    List<ShardRouting> shards,
    long createdVersion,
    SortedMap<String, Long> aliasVersions) {
  /** Returns the state version since which {@code name} resolves to this index as it does now. */
  public long getNameVersion(String name) {
    return aliasVersions.getOrDefault(name, createdVersion);
  }

  /** Returns the highest {@link #getNameVersion} of any name. */
  public long computeLatestNameVersion() {
    return aliasVersions.values().stream().reduce(createdVersion, Math::max);
  }

  public long findMaxPrimaryTerm() {
    return shards.stream().mapToLong(ShardRouting::primaryTerm).max().orElseThrow();
  }

  /**
   * Returns whether the index can have records of format version 3, which list no former routing. A
   * live reindex and a restore start the primary terms at the time in epoch milliseconds.
   */
  public boolean mayHaveUnstampedRecords() {
    return metadata.precedesStamps()
        || (!metadata.hasOnlyStampedRecords()
            && shards.getFirst().primaryTerm() > Integer.MAX_VALUE);
  }
}
