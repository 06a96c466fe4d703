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
 * Each index's share of the cluster's shard search time, from the data nodes' reports. The shares
 * stay as they are while traffic is too light to measure, so that a quiet night moves no copy.
 */
final class SearchLoads {
  private static final long WINDOW_NANOS = Nanos.ofSeconds(30);

  /** Ten shard searches a second on each node. */
  private static final long MIN_SEARCHES_PER_NODE_AND_WINDOW = 300;

  /** A single window can be a warm-up or a batch job. */
  private static final int MIN_WINDOW_COUNT = 2;

  private static final Work NO_WORK = new Work(0, 0);

  // CPU times, of which only the ratios matter. See journal/decisions/request-cost.md.
  private static final double REQUEST_MICROS = 530;
  private static final double SHARD_SEARCH_MICROS = 20;
  private static final double DOCUMENT_MICROS = 0.0005;

  /**
   * The load of one index.
   *
   * @param share its part of the time of all shard searches, from 0 to 1
   * @param requestCost the cost of a node request, in searches of one of its shards
   */
  record IndexLoad(double share, double requestCost) {}

  private final Map<IndexUuid, Work> windowWork = new TreeMap<>();
  private final Map<IndexUuid, IndexLoad> loads = new TreeMap<>();
  private final long firstReportsNanos;
  private long windowEndNanos;
  private boolean lastWindowMeasured;
  private int measuredWindowCount;

  SearchLoads(long nowNanos) {
    firstReportsNanos = nowNanos + 2 * SearchLoadReport.INTERVAL_NANOS;
  }

  void addReport(SearchLoadReport report) {
    report.workByIndex().forEach((index, work) -> windowWork.merge(index, work, Work::addWork));
  }

  /** Ends the current window if it is due. */
  void advanceWindow(ClusterState state, int nodeCount, long nowNanos) {
    if (nowNanos < windowEndNanos) {
      return;
    }
    windowEndNanos = nowNanos + WINDOW_NANOS;
    loads.keySet().retainAll(state.indices().keySet());
    windowWork.keySet().retainAll(state.indices().keySet());
    Work totalWork = sumWindowWork();
    lastWindowMeasured =
        totalWork.searchCount() >= Math.max(1, nodeCount) * MIN_SEARCHES_PER_NODE_AND_WINDOW;
    if (lastWindowMeasured) {
      measuredWindowCount++;
      for (IndexUuid index : state.indices().keySet()) {
        updateLoad(index, windowWork.getOrDefault(index, NO_WORK), totalWork);
      }
    }
    windowWork.clear();
  }

  /**
   * Returns whether loads are unknown, as after an election, but may soon be known. Evening out
   * copy counts meanwhile would undo the moves that were made for them.
   */
  boolean isMeasurementPending(int nodeCount, long nowNanos) {
    double windowShare = 1 - (double) (windowEndNanos - nowNanos) / WINDOW_NANOS;
    return !isMeasured()
        && (nowNanos < firstReportsNanos
            || lastWindowMeasured
            || sumWindowWork().searchCount()
                > windowShare * nodeCount * MIN_SEARCHES_PER_NODE_AND_WINDOW);
  }

  boolean isMeasured() {
    return measuredWindowCount >= MIN_WINDOW_COUNT;
  }

  /** Returns null if {@code index} has not been measured. */
  @Nullable IndexLoad findLoad(IndexUuid index) {
    return isMeasured() ? loads.get(index) : null;
  }

  /** Returns the cost of a node request in shard searches like those of {@code work}. */
  static double computeRequestCost(Work work) {
    return REQUEST_MICROS * work.searchCount() / estimateMicros(work);
  }

  private Work sumWindowWork() {
    return windowWork.values().stream().reduce(NO_WORK, Work::addWork);
  }

  private void updateLoad(IndexUuid index, Work work, Work totalWork) {

    boolean searched = work.searchCount() > 0;
    loads.merge(
        index,
        new IndexLoad(
            estimateMicros(work) / estimateMicros(totalWork),
            searched ? computeRequestCost(work) : 0),
        (previous, latest) ->
            new IndexLoad(
                (previous.share + latest.share) / 2, (searched ? latest : previous).requestCost));
  }

  private static double estimateMicros(Work work) {
    return SHARD_SEARCH_MICROS * work.searchCount() + DOCUMENT_MICROS * work.documentCount();
  }
}
