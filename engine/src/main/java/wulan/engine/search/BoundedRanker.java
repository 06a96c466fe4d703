package wulan.engine.search;

import java.io.IOException;
import wulan.engine.column.SearchGroup;
import wulan.engine.column.SearchSegment;
import wulan.engine.plan.QueryPlan;

/**
 * A ranker that finds a segment's best hits by itself, in steps, and bounds what each segment has
 * left. A <em>rank key</em> is a first sort value as a long, of which lower is better.
 */
interface BoundedRanker extends MatchRanker {
  /** The bound of a segment that has nothing left. No other bound is as high. */
  long FINISHED = Long.MAX_VALUE;

  /**
   * Prepares for {@code plan}, which is bound to {@code group}, or returns false if it cannot rank
   * it.
   */
  boolean bindPlan(QueryPlan plan, SearchGroup group) throws IOException;

  /** Returns a rank key that no match of the segment is below. */
  long computeBound(QueryPlan plan, int segmentIndex, SearchSegment segment) throws IOException;

  /** Returns whether the largest segment sets a better first threshold than the best bound does. */
  default boolean prefersLargest() {
    return false;
  }

  /** Returns the highest rank key with which a document of any shard can be on the page. */
  long getThreshold();

  /** Returns the same as {@link #getThreshold} for the selected segment, or a lower key. */
  long getLastKey();

  /** Ranks some of the selected segment's matches, and returns a bound for the others. */
  long rankStep(QueryPlan plan, int segmentIndex) throws IOException;
}
