package wulan.engine.search;

import java.io.IOException;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;
import wulan.engine.column.SearchSegment;
import wulan.engine.index.DocSet;
import wulan.engine.index.Workspace;
import wulan.engine.plan.QueryPlan;

/**
 * Ranks a group by always taking the next step in the segment with the best bound, until no bound
 * is competitive.
 */
final class BestFirstSearch {
  /** Among equal bounds the earlier shard comes first, because it wins ties. */
  private record Step(long bound, int segmentIndex) implements Comparable<Step> {
    @Override
    public int compareTo(Step other) {
      return bound != other.bound
          ? Long.compare(bound, other.bound)
          : Integer.compare(segmentIndex, other.segmentIndex);
    }
  }

  private BestFirstSearch() {}

  /** {@code hitsBySegment} has all matches of a segment in ascending order, or null. */
  static void rankGroup(
      TargetGroup targets, QueryPlan plan, BoundedRanker ranker, int[] @Nullable [] hitsBySegment)
      throws IOException {
    SearchSegment[] segments = targets.group().getSegments();
    PriorityQueue<Step> steps = new PriorityQueue<>(segments.length + 1);
    int firstIndex = ranker.prefersLargest() ? findLargest(segments) : -1;
    for (int index = 0; index < segments.length; index++) {
      int[] hits = hitsBySegment[index];
      if (hits == null || hits.length > 0) {
        long bound = ranker.computeBound(plan, index, segments[index]);
        boolean isFirst = index == firstIndex && bound != BoundedRanker.FINISHED;
        steps.add(new Step(isFirst ? Long.MIN_VALUE : bound, index));
      }
    }
    for (Step step = steps.poll();
        step != null && step.bound != BoundedRanker.FINISHED && step.bound <= ranker.getThreshold();
        step = steps.poll()) {
      targets.selectSegment(ranker, step.segmentIndex);
      int[] hits = hitsBySegment[step.segmentIndex];
      if (step.bound > ranker.getLastKey()) {
        continue;
      }
      if (hits != null) {
        rankKnownHits(plan, ranker, step.segmentIndex, hits);
      } else {
        steps.add(new Step(ranker.rankStep(plan, step.segmentIndex), step.segmentIndex));
      }
    }
  }

  private static int findLargest(SearchSegment[] segments) {
    int largest = 0;
    for (int index = 1; index < segments.length; index++) {
      largest = segments[index].getMaxDoc() > segments[largest].getMaxDoc() ? index : largest;
    }
    return largest;
  }

  private static void rankKnownHits(
      QueryPlan plan, MatchRanker ranker, int segmentIndex, int[] hits) throws IOException {
    DocSet docs = Workspace.getCurrent().acquireSet();
    docs.resetSpan(
        hits[0] >> DocSet.BLOCK_SHIFT, (hits[hits.length - 1] >> DocSet.BLOCK_SHIFT) + 1);
    docs.addAscendingDocs(hits, hits.length);
    plan.restoreMatches(segmentIndex, docs);
    ranker.rankMatches(plan, docs, hits.length);
    Workspace.getCurrent().returnSet(docs);
  }
}
