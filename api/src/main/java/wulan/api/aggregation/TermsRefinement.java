package wulan.api.aggregation;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import wulan.api.aggregation.AggregationResult.TermBuckets;
import wulan.api.aggregation.AggregationType.Terms;
import wulan.runtime.Limit;

/**
 * Decides whether a merged terms result is exact, and what to request if it is not.
 *
 * <p>A node that omits buckets reports the largest omitted count. A key's true count is therefore
 * at most its merged count plus the reports of the nodes that omitted it. A refinement requires the
 * count of every key that could reach the top, and requests more buckets. Because {@code nodeSize}
 * grows in every round up to the bucket limit, the number of rounds is bounded.
 */
public final class TermsRefinement {
  /** Results stay exact when the bucket limit is set lower than this. */
  private static final int MIN_NODE_LIMIT = 65_535;

  private static final int MIN_GROWTH_FACTOR = 2;
  private static final int GROWTH_FACTOR = 16;

  private TermsRefinement() {}

  /** Returns the most buckets that a node returns for one terms result. */
  public static int getMaxNodeSize() {
    return Math.max(MIN_NODE_LIMIT, Limit.BUCKET_COUNT.getCount());
  }

  /** Returns whether the top buckets by the merged order are among each node's top buckets. */
  public static boolean isOrderedByKey(Terms type) {
    return type.order().getFirst().path().equals(BucketOrder.KEY) && type.minDocCount() <= 1;
  }

  /** Returns whether the counts of omitted buckets bound their rank. */
  public static boolean isOrderedByCount(Terms type) {
    return type.order().getFirst().equals(BucketOrder.COUNT_DESCENDING);
  }

  static boolean isExact(Terms type, TermBuckets terms, List<Bucket> topBuckets) {
    return terms.countError() == 0
        || (isOrderedByCount(type)
            && terms.countError() < getEntryCount(type, topBuckets)
            && findCandidates(type, terms, topBuckets).stream()
                .allMatch(bucket -> bucket.resolvedError() == terms.countError()));
  }

  /** Refines {@code aggregations}, given their results under each selected parent bucket. */
  static List<Aggregation> refineAll(
      List<Aggregation> aggregations, List<List<AggregationResult>> resultsByParent) {
    List<Aggregation> refined = new ArrayList<>(aggregations.size());
    for (int i = 0; i < aggregations.size(); i++) {
      List<AggregationResult> results = new ArrayList<>(resultsByParent.size());
      for (List<AggregationResult> siblings : resultsByParent) {
        results.add(siblings.get(i));
      }
      refined.add(refineAggregation(aggregations.get(i), results));
    }
    return refined;
  }

  private static Aggregation refineAggregation(
      Aggregation aggregation, List<AggregationResult> results) {
    List<Aggregation> children = aggregation.children();
    if (!children.isEmpty()) {
      children =
          refineAll(
              children,
              results.stream()
                  .flatMap(result -> listSelectedBuckets(aggregation, result).stream())
                  .map(Bucket::children)
                  .toList());
    }
    AggregationType type =
        aggregation.type() instanceof Terms terms
            ? refineTerms(aggregation, terms, results)
            : aggregation.type();
    return new Aggregation(aggregation.name(), type, children, aggregation.meta());
  }

  private static Terms refineTerms(
      Aggregation aggregation, Terms type, List<AggregationResult> results) {
    Set<Object> requiredKeys = new LinkedHashSet<>(type.requiredKeys());
    long growthFactor = 1;
    for (AggregationResult result : results) {
      TermBuckets terms = (TermBuckets) result;
      if (terms.countError() == 0 || type.nodeSize() >= getMaxNodeSize()) {
        continue;
      }
      List<Bucket> topBuckets = ResultFinisher.selectTopBuckets(aggregation, terms);
      if (isExact(type, terms, topBuckets)) {
        continue;
      }
      boolean boundsUnseenKeys = terms.countError() < getEntryCount(type, topBuckets);
      growthFactor = Math.max(growthFactor, boundsUnseenKeys ? MIN_GROWTH_FACTOR : GROWTH_FACTOR);
      for (Bucket bucket :
          boundsUnseenKeys ? findCandidates(type, terms, topBuckets) : topBuckets) {
        if (requiredKeys.size() < getMaxNodeSize()) {
          requiredKeys.add(bucket.key());
        }
      }
    }
    return growthFactor == 1
        ? type
        : type.withRefinement(
            (int) Math.min(getMaxNodeSize(), type.nodeSize() * growthFactor), requiredKeys);
  }

  /** Returns the least count with which a key could be among the top buckets. */
  private static long getEntryCount(Terms type, List<Bucket> topBuckets) {
    return topBuckets.size() < type.size() ? type.minDocCount() : topBuckets.getLast().docCount();
  }

  private static List<Bucket> findCandidates(
      Terms type, TermBuckets terms, List<Bucket> topBuckets) {
    long entryCount = getEntryCount(type, topBuckets);
    return terms.buckets().stream()
        .filter(
            bucket -> bucket.docCount() + terms.countError() - bucket.resolvedError() >= entryCount)
        .toList();
  }

  private static List<Bucket> listSelectedBuckets(
      Aggregation aggregation, AggregationResult result) {
    return result instanceof TermBuckets terms
        ? ResultFinisher.selectTopBuckets(aggregation, terms)
        : result.buckets();
  }
}
