package wulan.dsl.aggregation;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.AggregationType;
import wulan.api.aggregation.Bucket;
import wulan.api.aggregation.GeoFunction;
import wulan.api.aggregation.Rounding;
import wulan.api.aggregation.ValueFormat;

/** The names that a response gives to aggregation types and to buckets. */
public final class BucketLabels {
  private BucketLabels() {}

  /** Returns the prefix of {@code typed_keys}. */
  public static String getTypeName(AggregationType type, AggregationResult result) {
    return switch (type) {
      case AggregationType.Terms terms when terms.source().geoFunction() != null ->
          terms.source().geoFunction() instanceof GeoFunction.TileGrid
              ? "geotile_grid"
              : "geohash_grid";
      case AggregationType.Terms _ ->
          switch (((AggregationResult.TermBuckets) result).format().kind()) {
            case LONG, DATE, BOOLEAN -> "lterms";
            case DOUBLE -> "dterms";
            case STRING, IP, UNMAPPED -> "sterms";
          };
      case AggregationType.Range range when range.source().geoFunction() != null -> "geo_distance";
      case AggregationType.Range range -> range.isDateRange() ? "date_range" : "range";
      case AggregationType.Histogram histogram ->
          histogram.rounding() instanceof Rounding.Date ? "date_histogram" : "histogram";
      case AggregationType.Filter _ -> "filter";
      case AggregationType.Filters _ -> "filters";
      case AggregationType.Global _ -> "global";
      case AggregationType.Missing _ -> "missing";
      case AggregationType.Nested _ -> "nested";
      case AggregationType.ReverseNested _ -> "reverse_nested";
      case AggregationType.Metric metric -> metric.kind().name().toLowerCase(Locale.ROOT);
      case AggregationType.Cardinality _ -> "cardinality";
      case AggregationType.TopHits _ -> "top_hits";
      case AggregationType.Composite _ -> "composite";
      case AggregationType.ExtendedStats _ -> "extended_stats";
      case AggregationType.Percentiles percentiles ->
          percentiles.ranks() ? "tdigest_percentile_ranks" : "tdigest_percentiles";
      case AggregationType.GeoBounds _ -> "geo_bounds";
      case AggregationType.GeoCentroid _ -> "geo_centroid";
      case AggregationType.BucketSort _ -> "bucket_sort";
      case AggregationType.BucketScript _ -> "simple_value";
      case AggregationType.Pipeline pipeline ->
          switch (pipeline.kind()) {
            case DERIVATIVE -> "derivative";
            case STATS_BUCKET -> "stats_bucket";
            case MIN_BUCKET, MAX_BUCKET -> "bucket_metric_value";
            case CUMULATIVE_SUM, SUM_BUCKET, AVG_BUCKET -> "simple_value";
          };
    };
  }

  /** Returns the key of a finished {@code bucket} of a multi-bucket result, as text. */
  public static String formatKey(AggregationType type, AggregationResult result, Bucket bucket) {
    Object key = bucket.key();
    return switch (result) {
      case AggregationResult.TermBuckets _
          when ((AggregationType.Terms) type).source().geoFunction()
              instanceof GeoFunction.Grid grid ->
          grid.formatCell((Long) key);
      case AggregationResult.TermBuckets terms -> new ValuePrinter(terms.format()).printKey(key);
      case AggregationResult.HistogramBuckets histogram ->
          new ValuePrinter(histogram.format()).printKey(key);
      case AggregationResult.CompositeBuckets composite ->
          formatCompositeKey((AggregationType.Composite) type, composite, bucket.getIndex())
              .toString();
      case AggregationResult.RangeBuckets ranges -> {
        int index = bucket.getIndex();
        String name = ((AggregationType.Range) type).intervals().get(index).key();
        yield name != null
            ? name
            : formatBound(ranges.format(), ranges.from()[index])
                + "-"
                + formatBound(ranges.format(), ranges.to()[index]);
      }
      default -> {
        AggregationType.Filters filters = (AggregationType.Filters) type;
        int index = bucket.getIndex();
        List<String> names = filters.keys();
        yield index == filters.queries().size()
            ? requireNonNull(filters.otherBucketKey())
            : names == null ? Integer.toString(index) : names.get(index);
      }
    };
  }

  /** Returns the key of the bucket at {@code index} in the form that {@code after} takes. */
  public static Map<String, @Nullable Object> formatCompositeKey(
      AggregationType.Composite type, AggregationResult.CompositeBuckets composite, int index) {
    Map<String, @Nullable Object> values = new LinkedHashMap<>();
    for (int i = 0; i < type.sources().size(); i++) {
      AggregationType.CompositeSource source = type.sources().get(i);
      ValueFormat format = composite.formats().get(i);
      values.put(
          source.name(),
          switch (composite.keys().get(index).get(i)) {
            case null -> null;
            case Number number when format.kind() == ValueFormat.Kind.BOOLEAN ->
                number.longValue() != 0;
            case Number number when source.source().format() == null ->
                format.kind() == ValueFormat.Kind.DATE ? (Object) number.longValue() : number;
            case Object value -> new ValuePrinter(format).printKey(value);
          });
    }
    return values;
  }

  private static String formatBound(ValueFormat format, double bound) {
    return Double.isInfinite(bound) ? "*" : new ValuePrinter(format).printNumber(bound);
  }
}
