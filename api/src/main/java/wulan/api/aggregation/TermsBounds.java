package wulan.api.aggregation;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.AggregationResult.Stats;
import wulan.api.aggregation.AggregationResult.TermBuckets;
import wulan.api.aggregation.AggregationType.Terms;

/**
 * What a merged terms result proves about its top buckets. A <em>rank</em> is a count, or that of a
 * {@link MetricOrder}. A node that omits buckets reports the best rank among them, which bounds
 * what they can add to a key.
 */
final class TermsBounds {
  private static final double NEAR_PROOF_FACTOR = 1.3;

  private final TermBuckets terms;
  private final @Nullable MetricOrder metricOrder;

  /** The least rank with which a key could be among the top buckets. */
  private final double entryRank;

  /** The best rank of a key that has no bucket. */
  private final double unseenRank;

  TermsBounds(Aggregation aggregation, TermBuckets terms, List<Bucket> topBuckets) {
    Terms type = (Terms) aggregation.type();
    this.terms = terms;
    metricOrder = MetricOrder.findOrder(aggregation);
    boolean isFull = topBuckets.size() == type.size();
    if (TermsRefinement.isOrderedByCount(type)) {
      entryRank = (double) (isFull ? topBuckets.getLast().docCount() : type.minDocCount());
      unseenRank = (double) terms.countError();
    } else if (metricOrder != null && terms.omission() != null && isFull) {
      entryRank = computeRank(metricOrder, topBuckets.getLast());
      unseenRank = metricOrder.combineBounds(terms.omission().bestRank(), Double.NEGATIVE_INFINITY);
    } else {
      entryRank = Double.NEGATIVE_INFINITY;
      unseenRank = Double.POSITIVE_INFINITY;
    }
  }

  /** Returns whether twice as many buckets will probably exclude the keys that have no bucket. */
  boolean isNearProof() {
    boolean canLowerError =
        metricOrder == null
            && terms.omission() != null
            && terms.countError() > 2L * terms.omission().partCount();
    return unseenRank < (canLowerError ? NEAR_PROOF_FACTOR : 1) * entryRank;
  }

  boolean isExact() {
    return terms.countError() == 0
        || (unseenRank < entryRank
            && terms.buckets().stream()
                .noneMatch(bucket -> !isComplete(bucket) && canReachTop(bucket)));
  }

  /** Returns whether the next round needs every node's part of {@code bucket}. */
  boolean isCandidate(Bucket bucket) {
    // The complete metrics of the top buckets can be worse, and let any other bucket in.
    return metricOrder != null || canReachTop(bucket);
  }

  private boolean isComplete(Bucket bucket) {
    return bucket.resolvedError() == terms.countError();
  }

  private boolean canReachTop(Bucket bucket) {
    double bestRank =
        metricOrder == null
            ? (double) (bucket.docCount() + terms.countError() - bucket.resolvedError())
            : metricOrder.combineBounds(computeRank(metricOrder, bucket), unseenRank);
    return !(bestRank < entryRank);
  }

  private static double computeRank(MetricOrder order, Bucket bucket) {
    return order.computeRank((Stats) bucket.children().get(order.childIndex()));
  }
}
