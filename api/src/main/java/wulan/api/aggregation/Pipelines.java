package wulan.api.aggregation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import wulan.api.aggregation.AggregationResult.PipelineValue;
import wulan.api.aggregation.AggregationResult.Stats;
import wulan.api.aggregation.AggregationType.BucketSort;
import wulan.api.aggregation.AggregationType.Pipeline;

/**
 * Computes pipeline aggregations from finished results. Each follows the aggregations that it
 * reads.
 */
final class Pipelines {
  private Pipelines() {}

  /** Returns the value of {@code pipeline} over the {@code buckets} of its sibling. */
  static AggregationResult summarizeBuckets(
      Pipeline pipeline, List<Aggregation> children, List<Bucket> buckets) {
    double[] values =
        buckets.stream()
            .mapToDouble(resolveValue(pipeline.path(), children, pipeline.insertsZeros()))
            .toArray();
    Stats stats =
        Stats.createEmpty(new ValueFormat(ValueFormat.Kind.DOUBLE, pipeline.format(), null));
    for (double value : values) {
      stats = Double.isNaN(value) ? stats : stats.addValue(value);
    }
    if (pipeline.kind() == AggregationType.PipelineKind.STATS_BUCKET) {
      return stats;
    }
    double result =
        stats.getMetric(pipeline.kind().name().replace("_BUCKET", "").toLowerCase(Locale.ROOT));
    return new PipelineValue(
        result,
        IntStream.range(0, values.length).filter(i -> values[i] == result).boxed().toList());
  }

  /**
   * Applies those of {@code children} that read their parent's {@code buckets}, whose results it
   * changes.
   */
  static List<Bucket> applyToParent(List<Aggregation> children, List<Bucket> buckets) {
    List<Bucket> remaining = buckets;
    for (int i = 0; i < children.size(); i++) {
      if (children.get(i).type() instanceof BucketSort sort) {
        remaining = sortBuckets(sort, children, remaining);
      } else if (children.get(i).type() instanceof Pipeline pipeline
          && pipeline.siblingName() == null) {
        addRunningValues(pipeline, i, children, remaining);
      }
    }
    return remaining;
  }

  private static void addRunningValues(
      Pipeline pipeline, int resultIndex, List<Aggregation> children, List<Bucket> buckets) {
    boolean sums = pipeline.kind() == AggregationType.PipelineKind.CUMULATIVE_SUM;
    ToDoubleFunction<Bucket> getter =
        resolveValue(pipeline.path(), children, sums || pipeline.insertsZeros());
    int inputIndex =
        BucketPaths.findIndex(children, BucketPaths.getFirstName(pipeline.path(), children));
    double previous = 0;
    boolean hasPrevious = sums;
    for (Bucket bucket : buckets) {
      double value = getter.applyAsDouble(bucket) + (sums ? previous : 0);
      if (hasPrevious) {
        bucket
            .children()
            .set(resultIndex, new PipelineValue(sums ? value : value - previous, List.of()));
      }
      previous = value;
      hasPrevious |=
          inputIndex < 0
              || !(bucket.children().get(inputIndex) instanceof AggregationResult.Omitted);
    }
  }

  private static List<Bucket> sortBuckets(
      BucketSort sort, List<Aggregation> children, List<Bucket> buckets) {
    List<Bucket> sorted = new ArrayList<>(buckets);
    for (BucketOrder order : sort.order().reversed()) {
      if (order.path().equals(BucketOrder.KEY)) {
        sorted.sort(BucketComparators.createComparator(List.of(order), children));
      } else {
        ToDoubleFunction<Bucket> getter = resolveValue(order.path(), children, sort.insertsZeros());
        Predicate<Bucket> hasGap = bucket -> Double.isNaN(getter.applyAsDouble(bucket));
        // A gap in the first key skips a bucket, and one in a later key ranks it last.
        if (order.equals(sort.order().getFirst())) {
          sorted.removeIf(hasGap);
        }
        Comparator<Bucket> ascending = Comparator.comparingDouble(getter);
        sorted.sort(
            Comparator.comparing(hasGap::test)
                .thenComparing(order.ascending() ? ascending : ascending.reversed()));
      }
    }
    return sorted.stream().skip(sort.from()).limit(sort.size()).toList();
  }

  /** A bucket without documents has no value but its count. */
  private static ToDoubleFunction<Bucket> resolveValue(
      String path, List<Aggregation> children, boolean insertsZeros) {
    ToDoubleFunction<Bucket> getter = BucketPaths.resolvePath(path, children, true);
    return bucket -> {
      double value = getter.applyAsDouble(bucket);
      boolean hasValue =
          Double.isFinite(value) && (bucket.docCount() > 0 || path.equals(BucketOrder.COUNT));
      return hasValue ? value : insertsZeros ? 0 : Double.NaN;
    };
  }
}
