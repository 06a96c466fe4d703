package wulan.engine.search;

import java.io.IOException;
import wulan.engine.column.ColumnQuery;
import wulan.engine.index.DocSet;
import wulan.engine.index.ValueOrder;
import wulan.engine.index.Workspace;
import wulan.engine.plan.QueryPlan;

/**
 * Ranks a segment by visiting its documents in the order of a column's values, from the best
 * competitive one on, in growing windows. That finds a page after few documents unless the query's
 * matches are rare, in which case the scan stops at the cost of filtering the whole span. Used for
 * one segment.
 */
final class OrderedScan {
  /** The ranker that the scan feeds. */
  interface WindowRanker {
    /** Returns the inclusive range of the values that can still be competitive; it only shrinks. */
    ColumnQuery.Range getCompetitiveValues();

    /** Ranks {@code count} matches, at least 1, which have values. */
    void rankWindow(DocSet docs, int count) throws IOException;
  }

  /** The first window is expected to have this many times the page's hits. */
  private static final int FIRST_WINDOW_FACTOR = 2;

  private static final int WINDOW_GROWTH = 3;
  private static final int MIN_RUN_COUNT = 4;

  private final ValueOrder order;
  private final boolean descending;
  private final QueryPlan plan;
  private final int segmentIndex;
  private final WindowRanker ranker;

  /** The runs {@code [visitedFrom, visitedTo)} have been ranked. */
  private int visitedFrom;

  private int visitedTo;

  /** The runs of the next window, or 0 before the first. */
  private double windowLength;

  OrderedScan(
      ValueOrder order, boolean descending, QueryPlan plan, int segmentIndex, WindowRanker ranker) {
    this.order = order;
    this.descending = descending;
    this.plan = plan;
    this.segmentIndex = segmentIndex;
    this.ranker = ranker;
  }

  /**
   * Continues the scan, and returns whether all competitive matches with a value have been ranked.
   *
   * @param hitCount the size of the page
   */
  boolean scanWindows(int hitCount, int maxWindowCount) throws IOException {
    DocSet docs = Workspace.getCurrent().acquireSet();
    boolean isComplete =
        !plan.findSpan(segmentIndex, docs) || scanSpan(hitCount, maxWindowCount, docs);
    Workspace.getCurrent().returnSet(docs);
    return isComplete;
  }

  /** Removes from {@code docs} those that the scan has ranked. */
  void removeVisited(DocSet docs) {
    if (visitedFrom < visitedTo) {
      DocSet visited = Workspace.getCurrent().acquireEmptySet(docs);
      order.addDocs(visitedFrom, visitedTo, visited);
      docs.subtractSet(visited);
      Workspace.getCurrent().returnSet(visited);
    }
  }

  private boolean scanSpan(int hitCount, int maxWindowCount, DocSet docs) throws IOException {
    int start = docs.getStart();
    int end = docs.getEnd();
    // The span can be narrower than in an earlier call, because the plan reorders its clauses.
    int budget =
        Math.max(
            0, MIN_RUN_COUNT + order.countAffordableRuns(end - start) - (visitedTo - visitedFrom));
    ColumnQuery.Range range = ranker.getCompetitiveValues();
    if (windowLength == 0) {
      visitedFrom =
          descending
              ? order.findEndRun(range.max(), 0, order.getRunCount())
              : order.findFirstRun(range.min(), 0, order.getRunCount());
      visitedTo = visitedFrom;
      windowLength =
          Math.max(
              MIN_RUN_COUNT,
              (double) FIRST_WINDOW_FACTOR
                  * hitCount
                  / plan.estimateShare()
                  / ValueOrder.RUN_LENGTH);
    }
    for (int windowCount = 0;
        range.min() <= range.max();
        windowLength *= WINDOW_GROWTH, range = ranker.getCompetitiveValues()) {
      int maxLength = (int) Math.min(windowLength, budget + 1);
      int from =
          descending
              ? order.findFirstRun(range.min(), Math.max(0, visitedFrom - maxLength), visitedFrom)
              : visitedTo;
      int to =
          descending
              ? visitedFrom
              : order.findEndRun(
                  range.max(), from, Math.min(order.getRunCount(), from + maxLength));
      if (from == to || to - from > budget || windowCount++ == maxWindowCount) {
        return from == to;
      }
      budget -= to - from;
      visitedFrom = Math.min(visitedFrom, from);
      visitedTo = Math.max(visitedTo, to);
      docs.resetSpan(start, end);
      order.addDocs(from, to, docs);
      if (docs.listBlocks() > 0) {
        plan.retainMatches(segmentIndex, docs);
      }
      int count = docs.countDocs();
      if (count > 0) {
        ranker.rankWindow(docs, count);
      }
      if (to - from < maxLength) {
        break;
      }
    }
    return true;
  }
}
