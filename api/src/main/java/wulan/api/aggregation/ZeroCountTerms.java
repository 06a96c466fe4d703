package wulan.api.aggregation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import wulan.api.aggregation.AggregationResult.TermBuckets;
import wulan.api.query.Query;

/**
 * Completes the {@code terms} aggregations with {@code min_doc_count: 0} under a parent bucket that
 * only some nodes have. Each of them is also requested in an auxiliary top-level aggregation that
 * matches no document, whose terms are then merged into every parent bucket.
 */
public final class ZeroCountTerms {
  /** Bounds the merged lists of one search, as a multiple of the most buckets of a node. */
  private static final int MAX_MERGED_SIZE_FACTOR = 16;

  /** An auxiliary aggregation's index in the request, and the number of buckets above its terms. */
  private record Location(int index, int depth) {}

  private final List<Aggregation> aggregations;
  private final List<Aggregation> auxiliaryAggregations = new ArrayList<>(0);
  private final IdentityHashMap<Aggregation, Location> locationsByTerms = new IdentityHashMap<>(0);
  private final Set<Aggregation> ancestors = Collections.newSetFromMap(new IdentityHashMap<>(0));
  private long addedBucketCount;

  public ZeroCountTerms(List<Aggregation> aggregations) {
    this.aggregations = aggregations;
    findTerms(
        aggregations,
        false,
        1,
        child -> wrapChild(new AggregationType.Filter(new Query.MatchNone()), child));
  }

  /** Returns the aggregations for the nodes: those of the search, and then the auxiliary ones. */
  public List<Aggregation> listNodeAggregations() {
    return auxiliaryAggregations.isEmpty()
        ? aggregations
        : Stream.concat(aggregations.stream(), auxiliaryAggregations.stream()).toList();
  }

  /** Converts the merged results of {@link #listNodeAggregations} to those of the search. */
  public List<AggregationResult> completeResults(List<AggregationResult> merged) {
    return auxiliaryAggregations.isEmpty() ? merged : completeAll(aggregations, merged, merged);
  }

  /**
   * Returns whether any of {@code siblings} or their descendants has an auxiliary aggregation.
   *
   * @param hasSparseAncestor whether an ancestor has buckets only for the keys that a node matches
   * @param wrapper puts an aggregation under {@code depth} empty buckets, at the same nested level
   */
  private boolean findTerms(
      List<Aggregation> siblings,
      boolean hasSparseAncestor,
      int depth,
      UnaryOperator<Aggregation> wrapper) {
    int oldCount = auxiliaryAggregations.size();
    for (Aggregation aggregation : siblings) {
      AggregationType type = aggregation.type();
      if (hasSparseAncestor
          && type instanceof AggregationType.Terms terms
          && terms.minDocCount() == 0) {
        locationsByTerms.put(
            aggregation, new Location(aggregations.size() + auxiliaryAggregations.size(), depth));
        auxiliaryAggregations.add(wrapper.apply(aggregation));
      }
      boolean isSparse =
          type instanceof AggregationType.Terms
              || type instanceof AggregationType.Histogram
              || type instanceof AggregationType.Composite;
      boolean changesLevel =
          type instanceof AggregationType.Nested || type instanceof AggregationType.ReverseNested;
      if (findTerms(
          aggregation.children(),
          hasSparseAncestor || isSparse,
          changesLevel ? depth + 1 : depth,
          changesLevel ? child -> wrapper.apply(wrapChild(type, child)) : wrapper)) {
        ancestors.add(aggregation);
      }
    }
    return auxiliaryAggregations.size() > oldCount;
  }

  private static Aggregation wrapChild(AggregationType type, Aggregation child) {
    return new Aggregation(child.name(), type, List.of(child), null);
  }

  private List<AggregationResult> completeAll(
      List<Aggregation> siblings, List<AggregationResult> results, List<AggregationResult> merged) {
    List<AggregationResult> completed = new ArrayList<>(siblings.size());
    for (int i = 0; i < siblings.size(); i++) {
      Aggregation aggregation = siblings.get(i);
      AggregationResult result = addTerms(aggregation, results.get(i), merged);
      completed.add(
          ancestors.contains(aggregation) ? completeBuckets(aggregation, result, merged) : result);
    }
    return completed;
  }

  private AggregationResult addTerms(
      Aggregation aggregation, AggregationResult result, List<AggregationResult> merged) {
    Location location = locationsByTerms.get(aggregation);
    if (location == null) {
      return result;
    }
    AggregationResult emptyTerms = merged.get(location.index());
    for (int level = 0; level < location.depth(); level++) {
      emptyTerms = emptyTerms.buckets().getFirst().children().getFirst();
    }
    AggregationResult completed = AggregationReducer.mergeResults(aggregation, result, emptyTerms);
    addedBucketCount += completed.buckets().size() - result.buckets().size();
    if (addedBucketCount > (long) MAX_MERGED_SIZE_FACTOR * TermsRefinement.getMaxNodeSize()) {
      throw Aggregation.createTooManyBucketsFailure(addedBucketCount);
    }
    return completed;
  }

  /** No order depends on a {@code terms} child, so only the top buckets of terms are completed. */
  private AggregationResult completeBuckets(
      Aggregation aggregation, AggregationResult result, List<AggregationResult> merged) {
    Set<Bucket> selectedBuckets = Collections.newSetFromMap(new IdentityHashMap<>());
    selectedBuckets.addAll(
        result instanceof TermBuckets terms
            ? ResultFinisher.selectTopBuckets(aggregation, terms)
            : result.buckets());
    List<Bucket> buckets = new ArrayList<>(result.buckets());
    buckets.replaceAll(
        bucket ->
            selectedBuckets.contains(bucket)
                ? new Bucket(
                    bucket.key(),
                    bucket.docCount(),
                    bucket.resolvedError(),
                    completeAll(aggregation.children(), bucket.children(), merged))
                : bucket);
    return result.withBuckets(buckets);
  }
}
