package wulan.api.aggregation;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.AggregationResult.CompositeBuckets;
import wulan.api.aggregation.AggregationResult.DistinctValues;
import wulan.api.aggregation.AggregationResult.FixedBuckets;
import wulan.api.aggregation.AggregationResult.HistogramBuckets;
import wulan.api.aggregation.AggregationResult.RangeBuckets;
import wulan.api.aggregation.AggregationResult.Stats;
import wulan.api.aggregation.AggregationResult.TermBuckets;
import wulan.api.aggregation.AggregationResult.TopHits;
import wulan.api.search.Hits;
import wulan.api.search.HitsRequest;
import wulan.runtime.WulanException;

/**
 * Combines the results of disjoint sets of shards. A coordinator calls {@link #mergeParts} until
 * one result is left, repeats the search while {@link #planRefinement} asks for it, and calls
 * {@link #finishResults}. Each list of results is parallel to {@code aggregations}. Any method can
 * throw a 400.
 */
public final class AggregationReducer {
  /** A merged histogram can have this many times the bucket limit, before buckets are selected. */
  private static final int MAX_MERGED_SIZE_FACTOR = 4;

  private AggregationReducer() {}

  /** Merges two partial results. The operation is associative and changes neither argument. */
  public static List<AggregationResult> mergeParts(
      List<Aggregation> aggregations, List<AggregationResult> left, List<AggregationResult> right) {
    if (aggregations.isEmpty()) {
      return List.of();
    }
    List<AggregationResult> merged = new ArrayList<>(aggregations.size());
    for (int i = 0; i < aggregations.size(); i++) {
      merged.add(mergeResults(aggregations.get(i), left.get(i), right.get(i)));
    }
    return merged;
  }

  /**
   * Returns null if every terms result in {@code merged} is exact, or can get no closer within the
   * bucket limit. Otherwise returns the aggregations to run on all shards again; their result
   * replaces {@code merged}, so the shards may have been refreshed in between.
   */
  public static @Nullable List<Aggregation> planRefinement(
      List<Aggregation> aggregations, List<AggregationResult> merged) {
    List<Aggregation> refined = TermsRefinement.refineAll(aggregations, List.of(merged), 1);
    return refined.equals(aggregations) ? null : refined;
  }

  /** Selects and orders the buckets of the response, and adds a histogram's empty buckets. */
  public static List<AggregationResult> finishResults(
      List<Aggregation> aggregations, List<AggregationResult> merged, KeyFormatter formatter) {
    return new ResultFinisher(_ -> null, formatter, () -> {}).finishAll(aggregations, merged);
  }

  static AggregationResult mergeResults(
      Aggregation aggregation, AggregationResult left, AggregationResult right) {
    List<Aggregation> children = aggregation.children();
    return switch (left) {
      case TermBuckets terms -> mergeTerms(aggregation, terms, (TermBuckets) right);
      case HistogramBuckets histogram -> {
        HistogramBuckets other = (HistogramBuckets) right;
        List<Bucket> buckets = mergeByKey(children, histogram.buckets(), other.buckets());
        if (buckets.size() > MAX_MERGED_SIZE_FACTOR * TermsRefinement.getMaxNodeSize()) {
          throw Aggregation.createTooManyBucketsFailure(buckets.size());
        }
        yield new HistogramBuckets(
            chooseFormat(histogram.format(), other.format()),
            buckets,
            mergeParts(children, histogram.emptyChildren(), other.emptyChildren()),
            Math.min(histogram.minBound(), other.minBound()),
            Math.max(histogram.maxBound(), other.maxBound()));
      }
      case RangeBuckets ranges -> {
        RangeBuckets other = (RangeBuckets) right;
        RangeBuckets mapped = ranges.format().kind() == ValueFormat.Kind.UNMAPPED ? other : ranges;
        yield new RangeBuckets(
            mapped.format(),
            mergeByKey(children, ranges.buckets(), other.buckets()),
            mapped.from(),
            mapped.to());
      }
      case FixedBuckets fixed ->
          new FixedBuckets(mergeByKey(children, fixed.buckets(), ((FixedBuckets) right).buckets()));
      case Stats stats -> stats.addStats((Stats) right);
      case AggregationResult.GeoStats stats -> {
        AggregationResult.GeoStats other = (AggregationResult.GeoStats) right;
        yield new AggregationResult.GeoStats(
            stats.latitudes().addStats(other.latitudes()),
            stats.westLongitudes().addStats(other.westLongitudes()),
            stats.eastLongitudes().addStats(other.eastLongitudes()));
      }
      case AggregationResult.Centroids centroids ->
          Quantiles.mergeCentroids(
              centroids,
              (AggregationResult.Centroids) right,
              ((AggregationType.Percentiles) aggregation.type()).compression());
      case CompositeBuckets composite ->
          mergeComposites(aggregation, composite, (CompositeBuckets) right);
      case AggregationResult.PipelineValue _, AggregationResult.Omitted _ -> left;
      case TopHits(var hits) -> {
        HitsRequest request = ((AggregationType.TopHits) aggregation.type()).request();
        yield new TopHits(
            Hits.mergeHits(
                List.of(hits, ((TopHits) right).hits()), request.sort(), request.getLimit()));
      }
      case DistinctValues values -> {
        DistinctCounter counter =
            new DistinctCounter(
                ((AggregationType.Cardinality) aggregation.type()).precisionThreshold());
        counter.addAll(values);
        counter.addAll((DistinctValues) right);
        yield counter.toResult();
      }
    };
  }

  private static TermBuckets mergeTerms(
      Aggregation aggregation, TermBuckets left, TermBuckets right) {
    List<Aggregation> children = aggregation.children();
    ValueFormat.Kind leftKind = left.format().kind();
    ValueFormat.Kind rightKind = right.format().kind();
    if (leftKind == ValueFormat.Kind.LONG && rightKind == ValueFormat.Kind.DOUBLE) {
      return mergeTerms(aggregation, convertKeysToDouble(children, left, right.format()), right);
    } else if (leftKind == ValueFormat.Kind.DOUBLE && rightKind == ValueFormat.Kind.LONG) {
      return mergeTerms(aggregation, left, convertKeysToDouble(children, right, left.format()));
    } else if (leftKind != rightKind && !left.buckets().isEmpty() && !right.buckets().isEmpty()) {
      throw WulanException.createIllegalArgument(
          "cannot merge terms of type [" + leftKind + "] and [" + rightKind + "] across indices");
    }
    boolean usesRightFormat = left.buckets().isEmpty() && rightKind != ValueFormat.Kind.UNMAPPED;
    List<Bucket> omittedCounts = mergeByKey(List.of(), left.omittedCounts(), right.omittedCounts());
    return new TermBuckets(
        usesRightFormat ? right.format() : left.format(),
        mergeByKey(children, left.buckets(), right.buckets()),
        left.otherDocCount() + right.otherDocCount(),
        left.countError() + right.countError(),
        omittedCounts.size() > TermsRefinement.getMaxNodeSize() ? List.of() : omittedCounts,
        mergeOmissions(aggregation, left, right),
        HashedCounts.mergeCounts(left.hashedCounts(), right.hashedCounts()));
  }

  private static AggregationResult.@Nullable Omission mergeOmissions(
      Aggregation aggregation, TermBuckets left, TermBuckets right) {
    AggregationResult.Omission first = left.omission();
    AggregationResult.Omission second = right.omission();
    if (first == null || second == null) {
      return left.countError() == 0 ? second : right.countError() == 0 ? first : null;
    }
    MetricOrder order = MetricOrder.findOrder(aggregation);
    return new AggregationResult.Omission(
        first.partCount() + second.partCount(),
        Math.max(first.maxBucketCount(), second.maxBucketCount()),
        order == null ? 0 : order.combineBounds(first.bestRank(), second.bestRank()));
  }

  private static CompositeBuckets mergeComposites(
      Aggregation aggregation, CompositeBuckets left, CompositeBuckets right) {
    AggregationType.Composite type = (AggregationType.Composite) aggregation.type();
    List<ValueFormat> formats = new ArrayList<>();
    for (int i = 0; i < type.sources().size(); i++) {
      formats.add(chooseFormat(left.formats().get(i), right.formats().get(i)));
      // The keys of a histogram are doubles, whatever the type of its field.
      if (!(type.sources().get(i).rounding() instanceof Rounding.Numeric)
          && formats.get(i).kind()
              != chooseFormat(right.formats().get(i), left.formats().get(i)).kind()) {
        throw WulanException.createIllegalArgument(
            "the composite source ["
                + type.sources().get(i).name()
                + "] has different types across indices");
      }
    }
    NavigableMap<List<@Nullable Object>, Bucket> buckets = new TreeMap<>(type::compareKeys);
    for (CompositeBuckets part : List.of(left, right)) {
      for (int i = 0; i < part.keys().size(); i++) {
        buckets.merge(
            part.keys().get(i),
            part.buckets().get(i),
            (first, second) -> mergeBuckets(aggregation.children(), first, second));
        if (buckets.size() > type.size()) {
          buckets.pollLastEntry();
        }
      }
    }
    return new CompositeBuckets(
        formats, List.copyOf(buckets.keySet()), List.copyOf(buckets.values()));
  }

  private static Bucket mergeBuckets(List<Aggregation> children, Bucket left, Bucket right) {
    return new Bucket(
        left.key(),
        left.docCount() + right.docCount(),
        left.resolvedError() + right.resolvedError(),
        mergeParts(children, left.children(), right.children()));
  }

  private static TermBuckets convertKeysToDouble(
      List<Aggregation> children, TermBuckets terms, ValueFormat format) {
    return new TermBuckets(
        format,
        convertKeysToDouble(children, terms.buckets()),
        terms.otherDocCount(),
        terms.countError(),
        convertKeysToDouble(List.of(), terms.omittedCounts()),
        terms.omission(),
        terms.hashedCounts());
  }

  /** Merges the buckets of neighboring longs above 2^53 that become one double. */
  private static List<Bucket> convertKeysToDouble(
      List<Aggregation> children, List<Bucket> buckets) {
    List<Bucket> converted = new ArrayList<>();
    for (Bucket bucket : buckets) {
      Double key = ((Long) bucket.key()).doubleValue();
      converted.add(
          !converted.isEmpty() && converted.getLast().key().equals(key)
              ? mergeBuckets(
                  children,
                  converted.removeLast(),
                  new Bucket(key, bucket.docCount(), 0, bucket.children()))
              : new Bucket(key, bucket.docCount(), bucket.resolvedError(), bucket.children()));
    }
    return converted;
  }

  static ValueFormat chooseFormat(ValueFormat left, ValueFormat right) {
    return left.kind() == ValueFormat.Kind.UNMAPPED ? right : left;
  }

  /** Merges two lists that are each sorted by key. */
  static List<Bucket> mergeByKey(
      List<Aggregation> children, List<Bucket> left, List<Bucket> right) {
    List<Bucket> merged = new ArrayList<>(Math.max(left.size(), right.size()));
    int leftIndex = 0;
    int rightIndex = 0;
    while (leftIndex < left.size() && rightIndex < right.size()) {
      Bucket leftBucket = left.get(leftIndex);
      Bucket rightBucket = right.get(rightIndex);
      int comparison = BucketComparators.compareKeys(leftBucket.key(), rightBucket.key());
      leftIndex += comparison <= 0 ? 1 : 0;
      rightIndex += comparison >= 0 ? 1 : 0;
      if (comparison != 0) {
        merged.add(comparison < 0 ? leftBucket : rightBucket);
      } else {
        merged.add(mergeBuckets(children, leftBucket, rightBucket));
      }
    }
    merged.addAll(left.subList(leftIndex, left.size()));
    merged.addAll(right.subList(rightIndex, right.size()));
    return merged;
  }
}
