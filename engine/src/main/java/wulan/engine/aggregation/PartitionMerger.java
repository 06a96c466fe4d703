package wulan.engine.aggregation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import wulan.api.aggregation.Aggregation;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.AggregationResult.Omission;
import wulan.api.aggregation.AggregationResult.Stats;
import wulan.api.aggregation.AggregationResult.TermBuckets;
import wulan.api.aggregation.AggregationType;
import wulan.api.aggregation.Bucket;
import wulan.api.aggregation.BucketComparators;
import wulan.api.aggregation.HashedCounts;
import wulan.api.aggregation.MetricOrder;
import wulan.api.aggregation.TermsRefinement;
import wulan.engine.aggregation.terms.TermPartition;
import wulan.engine.aggregation.terms.TermsSelection;

/**
 * Merges the results of two passes that differ only in the {@link TermPartition} of one {@code
 * terms} aggregation. Each key is complete in one of them, so their error bounds do not add up.
 */
final class PartitionMerger {
  private PartitionMerger() {}

  @SuppressWarnings("ReferenceEquality") // Equal aggregations can be under different parents.
  static List<AggregationResult> mergeAll(
      List<Aggregation> aggregations,
      Aggregation partitioned,
      List<AggregationResult> left,
      List<AggregationResult> right) {
    List<AggregationResult> merged = new ArrayList<>(left);
    for (int i = 0; i < aggregations.size(); i++) {
      Aggregation aggregation = aggregations.get(i);
      if (aggregation == partitioned) {
        merged.set(
            i, mergeTerms(aggregation, (TermBuckets) left.get(i), (TermBuckets) right.get(i)));
      } else if (!aggregation.children().isEmpty()) {
        List<Bucket> buckets = new ArrayList<>();
        for (Bucket bucket : left.get(i).buckets()) {
          Bucket other = right.get(i).buckets().get(buckets.size());
          buckets.add(
              new Bucket(
                  bucket.key(),
                  bucket.docCount(),
                  bucket.resolvedError(),
                  mergeAll(
                      aggregation.children(), partitioned, bucket.children(), other.children())));
        }
        merged.set(i, left.get(i).withBuckets(buckets));
      }
    }
    return merged;
  }

  private static TermBuckets mergeTerms(
      Aggregation aggregation, TermBuckets left, TermBuckets right) {
    Map<Object, Bucket> bucketsByKey = new TreeMap<>(BucketComparators::compareKeys);
    for (TermBuckets part : List.of(left, right)) {
      for (Bucket bucket : part.buckets()) {
        // A required key has an empty bucket in the partitions that do not contain it.
        bucketsByKey.merge(
            bucket.key(), bucket, (first, second) -> first.docCount() > 0 ? first : second);
      }
    }
    List<Bucket> candidates = List.copyOf(bucketsByKey.values());
    TermsSelection selection = selectBuckets(aggregation, candidates);
    List<TermsSelection.Candidate> selected = selection.listSelected();
    long countError =
        Math.max(selection.getCountError(), Math.max(left.countError(), right.countError()));
    List<Bucket> omittedCounts = new ArrayList<>(left.omittedCounts());
    omittedCounts.addAll(right.omittedCounts());
    for (TermsSelection.Candidate omitted : selection.listOmitted()) {
      omittedCounts.add(
          new Bucket(candidates.get(omitted.ordinal()).key(), omitted.count(), 0, List.of()));
    }
    omittedCounts.sort(Comparator.comparing(Bucket::key, BucketComparators::compareKeys));
    Omission omission =
        Stream.of(left.omission(), right.omission(), selection.findOmission())
            .filter(Objects::nonNull)
            .reduce(
                (first, second) ->
                    new Omission(
                        1,
                        first.maxBucketCount() + second.maxBucketCount(),
                        Math.max(first.bestRank(), second.bestRank())))
            .orElse(null);
    return new TermBuckets(
        left.format(),
        selected.stream()
            .map(candidate -> candidates.get(candidate.ordinal()))
            .map(
                bucket ->
                    new Bucket(bucket.key(), bucket.docCount(), countError, bucket.children()))
            .toList(),
        left.otherDocCount() + right.otherDocCount() + selection.getOtherDocCount(),
        countError,
        omission != null && omission.maxBucketCount() > TermsRefinement.getMaxNodeSize()
            ? List.of()
            : omittedCounts,
        omission,
        HashedCounts.mergeCounts(left.hashedCounts(), right.hashedCounts()));
  }

  /** {@code candidates} are in key order, so their indices serve as values and as ordinals. */
  private static TermsSelection selectBuckets(Aggregation aggregation, List<Bucket> candidates) {
    AggregationType.Terms type = (AggregationType.Terms) aggregation.type();
    MetricOrder metricOrder = MetricOrder.findOrder(aggregation);
    int countSign = TermsSelection.getCountSign(type);
    TermsSelection selection =
        new TermsSelection(type, index -> index, !aggregation.children().isEmpty());
    for (int index = 0; index < candidates.size(); index++) {
      Bucket bucket = candidates.get(index);
      if (type.requiredKeys().contains(bucket.key())) {
        selection.requireCandidate(index, bucket.docCount(), index);
      } else {
        selection.offerCandidate(
            index,
            bucket.docCount(),
            index,
            metricOrder == null
                ? (double) (countSign * bucket.docCount())
                : metricOrder.computeRank((Stats) bucket.children().get(metricOrder.childIndex())));
      }
    }
    return selection;
  }
}
