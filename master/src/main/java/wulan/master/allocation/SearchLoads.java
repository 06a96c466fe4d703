package wulan.master.allocation;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.state.ClusterState;
import wulan.state.admin.SearchLoadReport;

/**
 * Each index's share of the cluster's shard searches, from the data nodes' reports. The shares stay
 * as they are while traffic is too light to measure, so that a quiet night moves no copy.
 */
final class SearchLoads {
  private static final long WINDOW_NANOS = Nanos.ofSeconds(30);

  /** Ten shard searches a second on each node. */
  private static final long MIN_SEARCHES_PER_NODE_AND_WINDOW = 300;

  /** A single window can be a warm-up or a batch job. */
  private static final int MIN_WINDOW_COUNT = 2;

  private final Map<IndexUuid, Long> windowCounts = new TreeMap<>();
  private final Map<IndexUuid, Double> shares = new TreeMap<>();
  private long windowEndNanos;
  private int measuredWindowCount;

  void addReport(SearchLoadReport report) {
    report
        .shardSearchCounts()
        .forEach((index, count) -> windowCounts.merge(index, count, Long::sum));
  }

  /** Ends the current window if it is due. */
  void advanceWindow(ClusterState state, int nodeCount, long nowNanos) {
    if (nowNanos < windowEndNanos) {
      return;
    }
    windowEndNanos = nowNanos + WINDOW_NANOS;
    shares.keySet().retainAll(state.indices().keySet());
    windowCounts.keySet().retainAll(state.indices().keySet());
    long totalCount = windowCounts.values().stream().mapToLong(Long::longValue).sum();
    if (totalCount >= Math.max(1, nodeCount) * MIN_SEARCHES_PER_NODE_AND_WINDOW) {
      measuredWindowCount++;
      for (IndexUuid index : state.indices().keySet()) {
        double share = (double) windowCounts.getOrDefault(index, 0L) / totalCount;
        shares.merge(index, share, (previous, latest) -> (previous + latest) / 2);
      }
    }
    windowCounts.clear();
  }

  /** Returns the share of {@code index} from 0 to 1, or null if it has not been measured. */
  @Nullable Double findShare(IndexUuid index) {
    return measuredWindowCount < MIN_WINDOW_COUNT ? null : shares.get(index);
  }
}
