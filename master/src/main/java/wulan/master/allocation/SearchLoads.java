package wulan.master.allocation;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.state.ClusterState;
import wulan.state.admin.SearchLoadReport;
import wulan.state.admin.SearchLoadReport.Work;

/**
 * The rates at which each index is searched and written, from the data nodes' reports. The search
 * rates stay as they are while traffic is too light to measure, so that a quiet night moves no
 * copy.
 */
final class SearchLoads {
  private static final long WINDOW_NANOS = 2 * SearchLoadReport.INTERVAL_NANOS;

  /** Ten shard searches a second on each node. */
  private static final long MIN_SEARCHES_PER_NODE_AND_WINDOW = 100;

  /** A single window can be a warm-up or a batch job. */
  private static final int MIN_WINDOW_COUNT = 2;

  /** A search rate is the mean of about this many windows. */
  private static final int AVERAGED_WINDOW_COUNT = 5;

  private static final Work NO_WORK = new Work(0, 0);

  private static final class Rates {
    int windowCount;
    double shardSearchesPerSecond;
    double documentsPerShard;
    double latestWritesPerSecond;

    /** The lower rate of the last two windows, so that a short bulk load moves no copy. */
    double writesPerSecond;
  }

  private final PlacementTracker tracker;
  private final Map<IndexUuid, Work> windowWork = new TreeMap<>();
  private final Map<IndexUuid, Rates> ratesByIndex = new TreeMap<>();
  private final long firstReportsNanos;
  private long windowStartNanos;
  private boolean lastWindowMeasured;
  private int measuredWindowCount;

  SearchLoads(PlacementTracker tracker, long nowNanos) {
    this.tracker = tracker;
    windowStartNanos = nowNanos;
    firstReportsNanos = nowNanos + 2 * SearchLoadReport.INTERVAL_NANOS;
  }

  void addReport(SearchLoadReport report) {
    report.workByIndex().forEach((index, work) -> windowWork.merge(index, work, Work::addWork));
  }

  /** Ends the current window if it is due, and returns whether it did. */
  boolean advanceWindow(int nodeCount, long nowNanos) {
    if (nowNanos - windowStartNanos < WINDOW_NANOS) {
      return false;
    }
    double windowSeconds = (double) (nowNanos - windowStartNanos) / Nanos.ofSeconds(1);
    windowStartNanos = nowNanos;
    ClusterState state = tracker.getState();
    ratesByIndex.keySet().retainAll(state.indices().keySet());
    windowWork.keySet().retainAll(state.indices().keySet());
    lastWindowMeasured =
        countWindowSearches() >= Math.max(1, nodeCount) * MIN_SEARCHES_PER_NODE_AND_WINDOW;
    measuredWindowCount += lastWindowMeasured ? 1 : 0;
    for (IndexUuid index : state.indices().keySet()) {
      Rates rates = ratesByIndex.computeIfAbsent(index, _ -> new Rates());
      double writesPerSecond =
          tracker.getShards(index).stream().mapToDouble(shard -> shard.writesPerSecond).sum();
      rates.writesPerSecond = Math.min(rates.latestWritesPerSecond, writesPerSecond);
      rates.latestWritesPerSecond = writesPerSecond;
      if (lastWindowMeasured) {
        addSearches(rates, windowWork.getOrDefault(index, NO_WORK), windowSeconds);
      }
    }
    windowWork.clear();
    return true;
  }

  /**
   * Returns whether loads are unknown, as after an election, but may soon be known. Evening out
   * copy counts meanwhile would undo the moves that were made for them.
   */
  boolean isMeasurementPending(int nodeCount, long nowNanos) {
    double windowShare = (double) (nowNanos - windowStartNanos) / WINDOW_NANOS;
    return !isMeasured()
        && (nowNanos < firstReportsNanos
            || lastWindowMeasured
            || countWindowSearches() > windowShare * nodeCount * MIN_SEARCHES_PER_NODE_AND_WINDOW);
  }

  boolean isMeasured() {
    return measuredWindowCount >= MIN_WINDOW_COUNT;
  }

  /** Returns null if neither the searches of {@code index} have been measured, nor any writes. */
  @Nullable IndexLoad findLoad(IndexUuid index) {
    Rates rates = ratesByIndex.get(index);
    if (rates == null) {
      return null;
    }
    boolean hasSearchRate = isMeasured() && rates.windowCount > 0;
    int shardCount = tracker.getMetadata(index).shardCount();
    if (!hasSearchRate && rates.writesPerSecond == 0) {
      return null;
    }
    double searchesPerSecond = hasSearchRate ? rates.shardSearchesPerSecond / shardCount : 0;
    // Writes that are typical for the searches are no bulk load, and count from their first window.
    double typicalWrites =
        Math.min(
            rates.latestWritesPerSecond / shardCount,
            IndexLoad.TYPICAL_WRITES_PER_SEARCH * searchesPerSecond);
    return new IndexLoad(
        searchesPerSecond,
        rates.documentsPerShard,
        Math.max(typicalWrites, rates.writesPerSecond / shardCount));
  }

  private long countWindowSearches() {
    return windowWork.values().stream().mapToLong(Work::searchCount).sum();
  }

  private static void addSearches(Rates rates, Work work, double windowSeconds) {
    rates.windowCount = Math.min(AVERAGED_WINDOW_COUNT, rates.windowCount + 1);
    rates.shardSearchesPerSecond +=
        (work.searchCount() / windowSeconds - rates.shardSearchesPerSecond) / rates.windowCount;
    if (work.searchCount() > 0) {
      rates.documentsPerShard = (double) work.documentCount() / work.searchCount();
    }
  }
}
