package wulan.state;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import wulan.runtime.IndexUuid;

/** Counts a data node's shard searches by index, for load-sized placement. Thread-safe. */
public final class ShardSearchCounter {
  private final Map<IndexUuid, Long> counts = new ConcurrentHashMap<>();

  public void addSearches(IndexUuid index, int shardCount) {
    counts.merge(index, (long) shardCount, Long::sum);
  }

  /** Returns the counts since the previous call. */
  public Map<IndexUuid, Long> drainCounts() {
    Map<IndexUuid, Long> drainedCounts = new TreeMap<>();
    for (IndexUuid index : List.copyOf(counts.keySet())) {
      drainedCounts.put(index, counts.remove(index));
    }
    return drainedCounts;
  }
}
