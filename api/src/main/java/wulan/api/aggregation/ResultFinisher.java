package wulan.api.aggregation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.AggregationResult.FixedBuckets;
import wulan.api.aggregation.AggregationResult.HistogramBuckets;
import wulan.api.aggregation.AggregationResult.RangeBuckets;
import wulan.api.aggregation.AggregationResult.TermBuckets;
import wulan.api.aggregation.AggregationResult.TopHits;
import wulan.api.search.HitsRequest;
import wulan.runtime.Limit;

/** Turns one fully merged result into the buckets of the response, within the bucket limit. */
final class ResultFinisher {
  /** The buckets of aggregations such as {@code filter} have this multiple of the limit. */
  private static final int SINGLE_BUCKET_FACTOR = 4;

  private final Function<TermBuckets, CountingRounds.@Nullable Total> totalLookup;
  private final Pipelines pipelines;
  private int bucketCount;
  private int singleBucketCount;

  ResultFinisher(
      Function<TermBuckets, CountingRounds.@Nullable Total> totalLookup,
      KeyFormatter formatter,
      Runnable cancellationCheck) {
    this.pipelines = new Pipelines(formatter, cancellationCheck);
    this.totalLookup = totalLookup;
  }

  List<AggregationResult> finishAll(
      List<Aggregation> aggregations, List<AggregationResult> results) {
    List<AggregationResult> finished = new ArrayList<>(aggregations.size());
    for (int i = 0; i < aggregations.size(); i++) {
      if (aggregations.get(i).type() instanceof AggregationType.Pipeline pipeline
          && pipeline.siblingName() != null) {
        int siblingIndex = BucketPaths.findIndex(aggregations, pipeline.siblingName());
        finished.add(
            pipelines.summarizeBuckets(
                pipeline,
                aggregations.get(siblingIndex).children(),
                finished.get(siblingIndex).buckets()));
      } else {
        finished.add(finishResult(aggregations.get(i), results.get(i)));
      }
    }
    return finished;
  }

  /** Returns the buckets of {@code terms} that the response contains, in its order. */
  static List<Bucket> selectTopBuckets(Aggregation aggregation, TermBuckets terms) {
    AggregationType.Terms type = (AggregationType.Terms) aggregation.type();
    Comparator<Bucket> order =
        BucketComparators.createComparator(type.order(), aggregation.children());
    PriorityQueue<Bucket> worstFirst = new PriorityQueue<>(order.reversed());
    for (Bucket bucket : terms.buckets()) {
      if (bucket.docCount() >= type.minDocCount()
          && (worstFirst.size() < type.size() || order.compare(bucket, worstFirst.element()) < 0)) {
        worstFirst.add(bucket);
        if (worstFirst.size() > type.size()) {
          worstFirst.remove();
        }
      }
    }
    List<Bucket> buckets = new ArrayList<>(worstFirst);
    buckets.sort(order);
    return buckets;
  }

  private AggregationResult finishResult(Aggregation aggregation, AggregationResult result) {
    return switch (result) {
      case TermBuckets terms -> finishTerms(aggregation, terms);
      case HistogramBuckets histogram -> finishHistogram(aggregation, histogram);
      case RangeBuckets ranges -> {
        List<Bucket> buckets = new ArrayList<>(ranges.buckets());
        buckets.sort(
            Comparator.<Bucket>comparingDouble(bucket -> ranges.from()[bucket.getIndex()])
                .thenComparingDouble(bucket -> ranges.to()[bucket.getIndex()]));
        yield result.withBuckets(finishBuckets(aggregation, result, buckets));
      }
      case FixedBuckets(var buckets) ->
          new FixedBuckets(finishBuckets(aggregation, result, buckets));
      case AggregationResult.CompositeBuckets _ -> {
        List<Bucket> buckets = new ArrayList<>(result.buckets().size());
        for (Bucket bucket : result.buckets()) {
          buckets.add(new Bucket((long) buckets.size(), bucket.docCount(), 0, bucket.children()));
        }
        yield result.withBuckets(finishBuckets(aggregation, result, buckets));
      }
      case TopHits(var hits) -> {
        HitsRequest request = ((AggregationType.TopHits) aggregation.type()).request();
        yield new TopHits(hits.sliceHits(request.from(), request.size()));
      }
      default -> result;
    };
  }

  private TermBuckets finishTerms(Aggregation aggregation, TermBuckets terms) {
    AggregationType.Terms type = (AggregationType.Terms) aggregation.type();
    List<Bucket> topBuckets = selectTopBuckets(aggregation, terms);
    long otherDocCount = terms.countUnlistedDocuments();
    List<Bucket> counts = terms.buckets();
    if (!terms.omittedCounts().isEmpty()) {
      // Only a term's count over all nodes tells whether it reaches min_doc_count.
      counts = AggregationReducer.mergeByKey(List.of(), counts, terms.omittedCounts());
    }
    // Terms that no node has listed are in the sum even if they are below min_doc_count.
    boolean hasInexactSum = type.minDocCount() > 1 && otherDocCount > 0;
    for (Bucket bucket : counts) {
      otherDocCount += bucket.docCount() >= type.minDocCount() ? bucket.docCount() : 0;
    }
    CountingRounds.Total total = hasInexactSum ? totalLookup.apply(terms) : null;
    if (total != null) {
      otherDocCount = Math.min(otherDocCount, total.docCount());
      hasInexactSum = !total.isExact();
    }
    for (Bucket bucket : topBuckets) {
      otherDocCount = Math.max(0, otherDocCount - bucket.docCount());
    }
    boolean isExact =
        terms.countError() == 0
            || (!hasInexactSum && new TermsBounds(aggregation, terms, topBuckets).isExact());
    return new TermBuckets(
        terms.format(),
        finishBuckets(aggregation, terms, topBuckets),
        otherDocCount,
        isExact ? 0 : terms.countError());
  }

  private HistogramBuckets finishHistogram(Aggregation aggregation, HistogramBuckets histogram) {
    AggregationType.Histogram type = (AggregationType.Histogram) aggregation.type();
    List<Bucket> buckets =
        type.minDocCount() == 0
            ? addEmptyBuckets(type.rounding(), histogram)
            : new ArrayList<>(histogram.buckets());
    buckets.removeIf(bucket -> bucket.docCount() < type.minDocCount());
    buckets.sort(BucketComparators.createComparator(type.order(), aggregation.children()));
    return new HistogramBuckets(
        histogram.format(),
        finishBuckets(aggregation, histogram, buckets),
        List.of(),
        histogram.minBound(),
        histogram.maxBound());
  }

  private static List<Bucket> addEmptyBuckets(Rounding rounding, HistogramBuckets histogram) {
    List<Bucket> buckets = new ArrayList<>();
    double nextKey = histogram.minBound();
    if (Double.isFinite(nextKey)) {
      nextKey = rounding.getKey(nextKey);
    }
    for (Bucket bucket : histogram.buckets()) {
      double key = (Double) bucket.key();
      addEmptyBucketRun(buckets, rounding, nextKey, Math.nextDown(key), histogram.emptyChildren());
      buckets.add(bucket);
      nextKey = rounding.getNextKey(key);
    }
    addEmptyBucketRun(buckets, rounding, nextKey, histogram.maxBound(), histogram.emptyChildren());
    return buckets;
  }

  private static void addEmptyBucketRun(
      List<Bucket> buckets,
      Rounding rounding,
      double firstKey,
      double maxKey,
      List<AggregationResult> emptyChildren) {
    for (double key = firstKey; key <= maxKey; key = rounding.getNextKey(key)) {
      buckets.add(new Bucket(key, 0, 0, emptyChildren));
      if (buckets.size() > Limit.BUCKET_COUNT.getCount()) {
        throw Aggregation.createTooManyBucketsFailure(buckets.size());
      }
    }
  }

  private List<Bucket> finishBuckets(
      Aggregation aggregation, AggregationResult result, List<Bucket> buckets) {
    if (BucketPaths.isSingleBucket(aggregation.type())) {
      singleBucketCount += buckets.size();
    } else {
      bucketCount += buckets.size();
    }
    int limitedCount = Math.max(bucketCount, singleBucketCount / SINGLE_BUCKET_FACTOR);
    if (limitedCount > Limit.BUCKET_COUNT.getCount()) {
      throw Aggregation.createTooManyBucketsFailure(
          limitedCount == bucketCount ? bucketCount : singleBucketCount);
    }
    if (aggregation.children().isEmpty()) {
      return buckets;
    }
    List<Bucket> finished = new ArrayList<>(buckets.size());
    for (Bucket bucket : buckets) {
      List<AggregationResult> children = finishAll(aggregation.children(), bucket.children());
      finished.add(new Bucket(bucket.key(), bucket.docCount(), bucket.resolvedError(), children));
    }
    return pipelines.applyToParent(aggregation, result, finished);
  }
}
