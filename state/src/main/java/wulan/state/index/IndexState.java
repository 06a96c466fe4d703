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
}
