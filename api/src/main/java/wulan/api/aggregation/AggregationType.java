package wulan.api.aggregation;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Query;
import wulan.api.script.Script;
import wulan.api.search.HitsRequest;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;

/** What an aggregation computes. */
public sealed interface AggregationType {
  /** Returns whether the aggregation can have sub-aggregations. */
  default boolean hasBuckets() {
    return !(this instanceof Metric
        || this instanceof Cardinality
        || this instanceof TopHits
        || this instanceof ExtendedStats
        || this instanceof Percentiles
        || this instanceof GeoBounds
        || this instanceof GeoCentroid
        || this instanceof Pipeline
        || this instanceof BucketSort
        || this instanceof BucketScript);
  }

  /**
   * @param order ends with a key order, so that it is total
   * @param nodeSize how many buckets a node returns, besides those of {@code requiredKeys}
   * @param requiredKeys keys whose buckets every node returns; set by a refinement
   * @param countedPartition the terms whose counts every node returns; see {@link CountingRounds}
   */
  @TypeId(1)
  record Terms(
      ValueSource source,
      int size,
      long minDocCount,
      List<BucketOrder> order,
      @Nullable TermFilter filter,
      boolean showsCountError,
      int nodeSize,
      Set<Object> requiredKeys,
      @Since(3) HashedCounts.@Nullable Partition countedPartition)
      implements AggregationType {
    public Terms(
        ValueSource source,
        int size,
        long minDocCount,
        List<BucketOrder> order,
        @Nullable TermFilter filter,
        boolean showsCountError,
        int nodeSize,
        Set<Object> requiredKeys) {
      this(source, size, minDocCount, order, filter, showsCountError, nodeSize, requiredKeys, null);
    }

    Terms withCountedPartition(HashedCounts.Partition partition) {
      return new Terms(
          source,
          size,
          minDocCount,
          order,
          filter,
          showsCountError,
          nodeSize,
          requiredKeys,
          partition);
    }

    public Terms withRefinement(int newNodeSize, Set<Object> newRequiredKeys) {
      return new Terms(
          source,
          size,
          minDocCount,
          order,
          filter,
          showsCountError,
          newNodeSize,
          newRequiredKeys,
          countedPartition);
    }
  }

  /** The {@code include} and {@code exclude} options of a terms aggregation. */
  record TermFilter(
      @Nullable String includePattern,
      @Nullable String excludePattern,
      @Nullable List<String> includeValues,
      List<String> excludeValues,
      int partition,
      int partitionCount) {}

  /** {@code range}, or {@code date_range} if {@code isDateRange}. */
  @TypeId(2)
  record Range(ValueSource source, List<Interval> intervals, boolean keyed, boolean isDateRange)
      implements AggregationType {}

  /** The values from {@code from}, inclusive, to {@code to}, exclusive; null is unbounded. */
  record Interval(@Nullable String key, @Nullable Object from, @Nullable Object to) {}

  /** {@code histogram} or {@code date_histogram}, by the type of {@code rounding}. */
  @TypeId(3)
  record Histogram(
      ValueSource source,
      Rounding rounding,
      long minDocCount,
      List<BucketOrder> order,
      Bounds extendedBounds,
      Bounds hardBounds,
      boolean keyed)
      implements AggregationType {}

  record Bounds(@Nullable Object min, @Nullable Object max) {}

  @TypeId(4)
  record Filter(Query query) implements AggregationType {}

  /**
   * @param keys the filters' names, or null for an array of anonymous filters
   * @param otherBucketKey the name of a last bucket for the documents that match no filter
   */
  @TypeId(5)
  record Filters(@Nullable List<String> keys, List<Query> queries, @Nullable String otherBucketKey)
      implements AggregationType {}

  /** One bucket of all documents of the searched shards, whatever the query. */
  @TypeId(6)
  record Global() implements AggregationType {}

  @TypeId(7)
  record Missing(ValueSource source) implements AggregationType {}

  @TypeId(8)
  record Nested(String path) implements AggregationType {}

  /** Joins nested documents to their ancestors at {@code path}; null is the root document. */
  @TypeId(9)
  record ReverseNested(@Nullable String path) implements AggregationType {}

  @TypeId(10)
  record Metric(MetricKind kind, ValueSource source) implements AggregationType {}

  enum MetricKind {
    @TypeId(0)
    MIN,
    @TypeId(1)
    MAX,
    @TypeId(2)
    SUM,
    @TypeId(3)
    AVG,
    @TypeId(4)
    STATS,
    @TypeId(5)
    VALUE_COUNT
  }

  /** The count is exact up to {@code precisionThreshold} values. */
  @TypeId(11)
  record Cardinality(ValueSource source, int precisionThreshold) implements AggregationType {}

  @TypeId(12)
  record TopHits(HitsRequest request) implements AggregationType {}

  /** {@code sigma} is the width of the bounds, in standard deviations. */
  @TypeId(13)
  record ExtendedStats(ValueSource source, double sigma) implements AggregationType {}

  /**
   * {@code percentiles} of the percents {@code keys}, or with {@code ranks}, {@code
   * percentile_ranks} of those values.
   */
  @TypeId(14)
  record Percentiles(
      ValueSource source, boolean ranks, List<Double> keys, int compression, boolean keyed)
      implements AggregationType {}

  @TypeId(15)
  record GeoBounds(ValueSource source, boolean wrapsLongitude) implements AggregationType {}

  @TypeId(16)
  record GeoCentroid(ValueSource source) implements AggregationType {}

  /**
   * The first {@code size} combinations of the sources' values after the combination {@code after}.
   */
  @TypeId(17)
  record Composite(List<CompositeSource> sources, int size, @Nullable List<@Nullable Object> after)
      implements AggregationType {
    public int compareKeys(List<@Nullable Object> left, List<@Nullable Object> right) {
      int order = 0;
      for (int i = 0; order == 0 && i < sources.size(); i++) {
        order = sources.get(i).compareValues(left.get(i), right.get(i));
      }
      return order;
    }
  }

  /**
   * One part of a composite key.
   *
   * @param rounding null for {@code terms}
   * @param missingBucket whether a document without a value has the value null, instead of no
   *     bucket
   */
  record CompositeSource(
      String name,
      ValueSource source,
      @Nullable Rounding rounding,
      boolean descending,
      boolean missingBucket,
      boolean missingFirst) {
    private int compareValues(@Nullable Object left, @Nullable Object right) {
      if (left == null || right == null) {
        return (missingFirst ? -1 : 1) * Boolean.compare(left == null, right == null);
      }
      return descending
          ? BucketComparators.compareKeys(right, left)
          : BucketComparators.compareKeys(left, right);
    }
  }

  /**
   * A value that the coordinator computes from finished buckets.
   *
   * @param siblingName the aggregation that has the buckets; null for those of the parent
   * @param path leads from each bucket to its value
   * @param insertsZeros whether a bucket without a value counts as 0, instead of being skipped
   */
  @TypeId(18)
  record Pipeline(
      PipelineKind kind,
      @Nullable String siblingName,
      String path,
      boolean insertsZeros,
      @Nullable String format)
      implements AggregationType {}

  enum PipelineKind {
    @TypeId(0)
    DERIVATIVE,
    @TypeId(1)
    CUMULATIVE_SUM,
    @TypeId(2)
    MIN_BUCKET,
    @TypeId(3)
    MAX_BUCKET,
    @TypeId(4)
    SUM_BUCKET,
    @TypeId(5)
    AVG_BUCKET,
    @TypeId(6)
    STATS_BUCKET
  }

  /** Reorders and truncates the finished buckets of the parent. */
  @TypeId(19)
  record BucketSort(List<BucketOrder> order, int from, int size, boolean insertsZeros)
      implements AggregationType {}

  /**
   * {@code bucket_script}, which computes a value in each finished bucket of the parent, or {@code
   * bucket_selector}, which removes buckets.
   *
   * @param paths the path of each param that the script gets from the bucket
   */
  @TypeId(30)
  @Since(4)
  record BucketScript(
      Script script,
      Map<String, String> paths,
      boolean isSelector,
      boolean insertsZeros,
      @Nullable String format)
      implements AggregationType {}
}
