package wulan.api.aggregation;

import java.util.ArrayList;
import java.util.Arrays;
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
import wulan.runtime.WulanException;

/**
 * Computes pipeline aggregations from finished results. Each follows the aggregations that it
 * reads.
 */
final class Pipelines {
  private final KeyFormatter formatter;
  private final BucketScripts scripts;

  Pipelines(KeyFormatter formatter, Runnable cancellationCheck) {
    this.scripts = new BucketScripts(cancellationCheck);
    this.formatter = formatter;
  }

  /** Returns the value of {@code pipeline} over the {@code buckets} of its sibling. */
  AggregationResult summarizeBuckets(
      Pipeline pipeline, List<Aggregation> children, List<Bucket> buckets) {
    ToDoubleFunction<Bucket> getter =
        resolveValue(pipeline.path(), children, pipeline.insertsZeros());
    Predicate<Bucket> hasInput = createInputPredicate(pipeline, children);
    double[] values =
        buckets.stream()
            .mapToDouble(
                bucket -> hasInput.test(bucket) ? getter.applyAsDouble(bucket) : Double.NaN)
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
   * Applies the children of {@code parent} that read its finished {@code buckets}, whose results it
   * changes. The buckets are those of {@code result}.
   */
  List<Bucket> applyToParent(Aggregation parent, AggregationResult result, List<Bucket> buckets) {
    List<Aggregation> children = parent.children();
    List<Bucket> remaining = buckets;
    for (int i = 0; i < children.size(); i++) {
      if (children.get(i).type() instanceof BucketSort sort) {
        remaining = sortBuckets(sort, parent, result, remaining);
      } else if (children.get(i).type() instanceof AggregationType.BucketScript script) {
        remaining =
            scripts.applyScript(
                script, i, remaining, path -> resolveValue(path, children, script.insertsZeros()));
      } else if (children.get(i).type() instanceof Pipeline pipeline
          && pipeline.siblingName() == null) {
        addRunningValues(pipeline, i, children, remaining);
      }
    }
    return remaining;
  }

  private void addRunningValues(
      Pipeline pipeline, int resultIndex, List<Aggregation> children, List<Bucket> buckets) {
    boolean sums = pipeline.kind() == AggregationType.PipelineKind.CUMULATIVE_SUM;
    ToDoubleFunction<Bucket> getter =
        resolveValue(pipeline.path(), children, sums || pipeline.insertsZeros());
    Predicate<Bucket> hasInput = createInputPredicate(pipeline, children);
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
      hasPrevious |= hasInput.test(bucket);
    }
  }

  /** Rejects a bucket before the first value of a derivative, to which no gap policy applies. */
  private static Predicate<Bucket> createInputPredicate(
      Pipeline pipeline, List<Aggregation> children) {
    int inputIndex =
        BucketPaths.findIndex(children, BucketPaths.getFirstName(pipeline.path(), children));
    return bucket ->
        inputIndex < 0 || !(bucket.children().get(inputIndex) instanceof AggregationResult.Omitted);
  }

  private List<Bucket> sortBuckets(
      BucketSort sort, Aggregation parent, AggregationResult result, List<Bucket> buckets) {
    List<Bucket> sorted = new ArrayList<>(buckets);
    // A gap ranks a bucket last, and a gap in every key skips it.
    Predicate<Bucket> hasOnlyGaps = _ -> !sort.order().isEmpty();
    for (BucketOrder order : sort.order().reversed()) {
      if (order.path().equals(BucketOrder.KEY)) {
        hasOnlyGaps = _ -> false;
        Comparator<Bucket> ascending = createKeyComparator(parent.type(), result);
        sorted.sort(order.ascending() ? ascending : ascending.reversed());
      } else {
        ToDoubleFunction<Bucket> getter =
            resolveValue(order.path(), parent.children(), sort.insertsZeros());
        Predicate<Bucket> hasGap = bucket -> Double.isNaN(getter.applyAsDouble(bucket));
        hasOnlyGaps = hasOnlyGaps.and(hasGap);
        Comparator<Bucket> ascending = Comparator.comparingDouble(getter);
        sorted.sort(
            Comparator.comparing(hasGap::test)
                .thenComparing(order.ascending() ? ascending : ascending.reversed()));
      }
    }
    sorted.removeIf(hasOnlyGaps);
    return sorted.stream().skip(sort.from()).limit(sort.size()).toList();
  }

  private Comparator<Bucket> createKeyComparator(AggregationType type, AggregationResult result) {
    return switch (result) {
      case AggregationResult.RangeBuckets _, AggregationResult.FixedBuckets _ ->
          Comparator.comparing(bucket -> formatter.formatKey(type, result, bucket));
      case AggregationResult.CompositeBuckets composite ->
          (left, right) ->
              Arrays.compare(
                  composite.keys().get(left.getIndex()).toArray(),
                  composite.keys().get(right.getIndex()).toArray(),
                  Comparator.nullsFirst(BucketComparators::compareKeys));
      default -> Comparator.comparing(Bucket::key, BucketComparators::compareKeys);
    };
  }

  /** A bucket without documents has no value but its count. */
  private ToDoubleFunction<Bucket> resolveValue(
      String path, List<Aggregation> children, boolean insertsZeros) {
    ToDoubleFunction<Bucket> getter =
        path.equals(BucketOrder.KEY)
            ? Pipelines::getNumericKey
            : BucketPaths.resolvePath(path, children, formatter);
    return bucket -> {
      double value = getter.applyAsDouble(bucket);
      boolean hasValue =
          Double.isFinite(value) && (bucket.docCount() > 0 || path.equals(BucketOrder.COUNT));
      return hasValue ? value : insertsZeros ? 0 : Double.NaN;
    };
  }

  private static double getNumericKey(Bucket bucket) {
    if (bucket.key() instanceof Number number) {
      return number.doubleValue();
    }
    throw WulanException.createIllegalArgument(
        "the buckets_path [_key] needs numeric keys, but found a string");
  }
}
