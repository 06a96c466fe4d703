package wulan.state.shard;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import wulan.runtime.IndexUuid;
import wulan.state.admin.SearchLoadReport.Work;

/** Counts a data node's shard searches by index, for load-sized placement. Thread-safe. */
public final class ShardSearchCounter {
  private final Map<IndexUuid, Work> counts = new ConcurrentHashMap<>();

  public void addSearches(IndexUuid index, Work work) {
    counts.merge(index, work, Work::addWork);
  }

  /** Returns the counts since the previous call. */
  public Map<IndexUuid, Work> drainCounts() {
    Map<IndexUuid, Work> drainedCounts = new TreeMap<>();
    for (IndexUuid index : List.copyOf(counts.keySet())) {
      drainedCounts.put(index, counts.remove(index));
    }
    return drainedCounts;
  }
}
