package wulan.api.aggregation;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import wulan.api.aggregation.AggregationResult.Omission;
import wulan.api.aggregation.AggregationResult.TermBuckets;
import wulan.api.aggregation.AggregationType.Terms;
import wulan.runtime.Limit;

/**
 * Decides what to request if {@link TermsBounds} cannot prove that a merged terms result is exact.
 *
 * <p>A refinement requires every key that could reach the top, and requests more buckets. Because
 * {@code nodeSize} grows in every round up to a limit, the number of rounds is bounded. A result
 * that cannot be proved within the limits keeps its error bound.
 */
public final class TermsRefinement {
  /** Results stay exact when the bucket limit is set lower than this. */
  private static final int MIN_NODE_LIMIT = 65_535;

  /** A refinement adds at most this much to the results of one aggregation from all nodes. */
  static final long MAX_ADDED_BYTES = 32 << 20;

  private static final int MIN_GROWTH_FACTOR = 2;
  private static final int METRIC_GROWTH_FACTOR = 4;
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

  /**
   * Refines {@code aggregations}, given their results under each selected parent bucket.
   *
   * @param parentFactor how many parent buckets the nodes return for each selected one
   */
  static List<Aggregation> refineAll(
      List<Aggregation> aggregations,
      List<List<AggregationResult>> resultsByParent,
      double parentFactor) {
    List<Aggregation> refined = new ArrayList<>(aggregations.size());
    for (int i = 0; i < aggregations.size(); i++) {
      List<AggregationResult> results = new ArrayList<>(resultsByParent.size());
      for (List<AggregationResult> siblings : resultsByParent) {
        results.add(siblings.get(i));
      }
      refined.add(refineAggregation(aggregations.get(i), results, parentFactor));
    }
    return refined;
  }

  private static Aggregation refineAggregation(
      Aggregation aggregation, List<AggregationResult> results, double parentFactor) {
    List<Aggregation> children = aggregation.children();
    if (!children.isEmpty()) {
      List<List<AggregationResult>> childResults =
          results.stream()
              .flatMap(result -> listSelectedBuckets(aggregation, result).stream())
              .map(Bucket::children)
              .toList();
      children =
          refineAll(
              children,
              childResults,
              parentFactor * countBuckets(results) / Math.max(1, childResults.size()));
    }
    AggregationType type =
        aggregation.type() instanceof Terms terms
            ? refineTerms(aggregation, terms, results, parentFactor)
            : aggregation.type();
    return new Aggregation(aggregation.name(), type, children, aggregation.meta());
  }

  private static Terms refineTerms(
      Aggregation aggregation, Terms type, List<AggregationResult> results, double parentFactor) {
    Set<Object> requiredKeys = new LinkedHashSet<>();
    long nodeSize = type.nodeSize();
    long maxNodeSize = 0;
    for (AggregationResult result : results) {
      TermBuckets terms = (TermBuckets) result;
      if (terms.countError() == 0) {
        continue;
      }
      List<Bucket> topBuckets = ResultFinisher.selectTopBuckets(aggregation, terms);
      TermsBounds bounds = new TermsBounds(aggregation, terms, topBuckets);
      if (bounds.isExact()) {
        continue;
      }
      maxNodeSize = maxNodeSize > 0 ? maxNodeSize : findMaxNodeSize(type, results, parentFactor);
      nodeSize = Math.max(nodeSize, chooseNodeSize(aggregation, terms, bounds, maxNodeSize));
      for (Bucket bucket : bounds.isNearProof() ? terms.buckets() : topBuckets) {
        if (bounds.isCandidate(bucket) && requiredKeys.size() < maxNodeSize) {
          requiredKeys.add(bucket.key());
        }
      }
    }
    if (Math.min(nodeSize, maxNodeSize) <= type.nodeSize()) {
      return type;
    }
    requiredKeys.addAll(type.requiredKeys());
    return type.withRefinement((int) Math.min(nodeSize, maxNodeSize), requiredKeys);
  }

  /** Returns the {@code nodeSize} of the next round, or 0 if more buckets would prove nothing. */
  private static long chooseNodeSize(
      Aggregation aggregation, TermBuckets terms, TermsBounds bounds, long maxNodeSize) {
    Terms type = (Terms) aggregation.type();
    Omission omission = terms.omission();
    long nodeSize = type.nodeSize();
    if (bounds.isNearProof()) {
      return MIN_GROWTH_FACTOR * nodeSize;
    } else if (omission == null) {
      return GROWTH_FACTOR * nodeSize;
    }
    long completeSize = nodeSize + omission.maxBucketCount();
    // A tenth more allows for the terms that are written until the next round.
    long sizeWithMargin = completeSize + completeSize / 10;
    if (!isOrderedByCount(type)) {
      return MetricOrder.findOrder(aggregation) != null && Double.isFinite(omission.bestRank())
          ? METRIC_GROWTH_FACTOR * nodeSize
          : sizeWithMargin;
    } else if (terms.countError() > omission.partCount()) {
      return GROWTH_FACTOR * nodeSize;
    }
    // Every omitted bucket has one document, so only complete lists lower the error.
    return completeSize <= maxNodeSize ? sizeWithMargin : 0;
  }

  /** Returns the largest {@code nodeSize}, within a factor of 2, whose results are affordable. */
  private static long findMaxNodeSize(
      Terms type, List<AggregationResult> results, double parentFactor) {
    double bucketBytes =
        parentFactor * (double) ResultSizes.estimateBytes(results) / countBuckets(results);
    long nodeSize = getMaxNodeSize();
    while (nodeSize > type.nodeSize()
        && countAddedBuckets(type, results, nodeSize) * bucketBytes > MAX_ADDED_BYTES) {
      nodeSize /= 2;
    }
    return nodeSize;
  }

  private static double countAddedBuckets(
      Terms type, List<AggregationResult> results, long nodeSize) {
    double addedCount = 0;
    for (AggregationResult result : results) {
      TermBuckets terms = (TermBuckets) result;
      Omission omission = terms.omission();
      long growth = nodeSize - type.nodeSize();
      addedCount +=
          (double)
              (omission != null
                  ? omission.partCount() * Math.min(growth, omission.maxBucketCount())
                  : Math.min(growth * terms.countError(), terms.otherDocCount()));
    }
    return addedCount;
  }

  private static double countBuckets(List<AggregationResult> results) {
    return results.stream().mapToDouble(result -> result.buckets().size()).sum();
  }

  static List<Bucket> listSelectedBuckets(Aggregation aggregation, AggregationResult result) {
    return result instanceof TermBuckets terms
        ? ResultFinisher.selectTopBuckets(aggregation, terms)
        : result.buckets();
  }
}
