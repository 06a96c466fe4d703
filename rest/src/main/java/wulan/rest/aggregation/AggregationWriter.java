package wulan.rest.aggregation;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.Aggregation;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.AggregationResult.DistinctValues;
import wulan.api.aggregation.AggregationResult.FixedBuckets;
import wulan.api.aggregation.AggregationResult.HistogramBuckets;
import wulan.api.aggregation.AggregationResult.RangeBuckets;
import wulan.api.aggregation.AggregationResult.Stats;
import wulan.api.aggregation.AggregationResult.TermBuckets;
import wulan.api.aggregation.AggregationType;
import wulan.api.aggregation.AggregationType.MetricKind;
import wulan.api.aggregation.Bucket;
import wulan.api.aggregation.DistinctCounter;
import wulan.api.aggregation.Rounding;
import wulan.api.aggregation.TermsRefinement;
import wulan.api.aggregation.ValueFormat;
import wulan.rest.search.HitsWriter;
import wulan.runtime.Json;

/** Writes finished aggregation results in OpenSearch's JSON format. */
public final class AggregationWriter {
  private final JsonGenerator generator;
  private final boolean typedKeys;
  private final boolean totalAsInteger;

  private AggregationWriter(JsonGenerator generator, boolean typedKeys, boolean totalAsInteger) {
    this.totalAsInteger = totalAsInteger;
    this.generator = generator;
    this.typedKeys = typedKeys;
  }

  /** Writes the field {@code aggregations} into the current object, unless there is no result. */
  public static void writeAggregations(
      JsonGenerator generator,
      List<Aggregation> aggregations,
      List<AggregationResult> results,
      boolean typedKeys,
      boolean totalAsInteger)
      throws IOException {
    if (!results.isEmpty()) {
      generator.writeObjectFieldStart("aggregations");
      new AggregationWriter(generator, typedKeys, totalAsInteger).writeAll(aggregations, results);
      generator.writeEndObject();
    }
  }

  private void writeAll(List<Aggregation> aggregations, List<AggregationResult> results)
      throws IOException {
    for (int i = 0; i < aggregations.size(); i++) {
      Aggregation aggregation = aggregations.get(i);
      AggregationResult result = results.get(i);
      generator.writeObjectFieldStart(
          typedKeys
              ? getTypeName(aggregation.type(), result) + "#" + aggregation.name()
              : aggregation.name());
      if (aggregation.meta() != null) {
        generator.writeFieldName("meta");
        Json.MAPPER.writeTree(generator, aggregation.meta());
      }
      switch (result) {
        case TermBuckets terms -> writeTerms(aggregation, terms);
        case HistogramBuckets histogram -> writeHistogram(aggregation, histogram);
        case RangeBuckets ranges -> writeRanges(aggregation, ranges);
        case FixedBuckets(var buckets) -> writeFixedBuckets(aggregation, buckets);
        case Stats stats -> writeStats(((AggregationType.Metric) aggregation.type()).kind(), stats);
        case AggregationResult.TopHits(var hits) ->
            HitsWriter.writeHits(
                generator,
                hits,
                ((AggregationType.TopHits) aggregation.type()).request(),
                totalAsInteger);
        case DistinctValues values ->
            generator.writeNumberField("value", DistinctCounter.estimateCount(values));
      }
      generator.writeEndObject();
    }
  }

  private static String getTypeName(AggregationType type, AggregationResult result) {
    return switch (type) {
      case AggregationType.Terms _ ->
          switch (((TermBuckets) result).format().kind()) {
            case LONG, DATE, BOOLEAN -> "lterms";
            case DOUBLE -> "dterms";
            case STRING, IP, UNMAPPED -> "sterms";
          };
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
    };
  }

  private void writeTerms(Aggregation aggregation, TermBuckets terms) throws IOException {
    AggregationType.Terms type = (AggregationType.Terms) aggregation.type();
    boolean isUnbounded = terms.countError() > 0 && !TermsRefinement.isOrderedByCount(type);
    ValuePrinter printer = new ValuePrinter(terms.format());
    generator.writeNumberField(
        "doc_count_error_upper_bound", isUnbounded ? -1 : terms.countError());
    generator.writeNumberField("sum_other_doc_count", terms.otherDocCount());
    startBuckets(false);
    for (Bucket bucket : terms.buckets()) {
      startBucket(null);
      switch (bucket.key()) {
        case Long key -> generator.writeNumberField("key", key);
        case Double key -> generator.writeNumberField("key", key);
        default -> generator.writeStringField("key", printer.printString((String) bucket.key()));
      }
      if (bucket.key() instanceof Number key && printer.hasStringForm()) {
        generator.writeStringField("key_as_string", printer.printNumber(key));
      }
      if (type.showsCountError()) {
        generator.writeNumberField(
            "doc_count_error_upper_bound",
            isUnbounded ? -1 : Math.max(0, terms.countError() - bucket.resolvedError()));
      }
      endBucket(aggregation, bucket);
    }
    endBuckets(false);
  }

  private void writeHistogram(Aggregation aggregation, HistogramBuckets histogram)
      throws IOException {
    AggregationType.Histogram type = (AggregationType.Histogram) aggregation.type();
    ValuePrinter printer = new ValuePrinter(histogram.format());
    startBuckets(type.keyed());
    for (Bucket bucket : histogram.buckets()) {
      Double key = (Double) bucket.key();
      startBucket(type.keyed() ? printer.printNumber(key) : null);
      if (printer.hasStringForm()) {
        generator.writeStringField("key_as_string", printer.printNumber(key));
      }
      if (type.rounding() instanceof Rounding.Date) {
        generator.writeNumberField("key", key.longValue());
      } else {
        generator.writeNumberField("key", key);
      }
      endBucket(aggregation, bucket);
    }
    endBuckets(type.keyed());
  }

  private void writeRanges(Aggregation aggregation, RangeBuckets ranges) throws IOException {
    AggregationType.Range type = (AggregationType.Range) aggregation.type();
    ValuePrinter printer = new ValuePrinter(ranges.format());
    Integer[] indices = new Integer[ranges.buckets().size()];
    Arrays.setAll(indices, i -> i);
    Arrays.sort(
        indices,
        Comparator.<Integer>comparingDouble(i -> ranges.from()[i])
            .thenComparingDouble(i -> ranges.to()[i]));
    startBuckets(type.keyed());
    for (int index : indices) {
      double from = ranges.from()[index];
      double to = ranges.to()[index];
      String key = type.intervals().get(index).key();
      if (key == null) {
        key =
            (Double.isInfinite(from) ? "*" : printer.printNumber(from))
                + "-"
                + (Double.isInfinite(to) ? "*" : printer.printNumber(to));
      }
      startBucket(type.keyed() ? key : null);
      if (!type.keyed()) {
        generator.writeStringField("key", key);
      }
      if (Double.isFinite(from)) {
        writeValue("from", from, true, printer);
      }
      if (Double.isFinite(to)) {
        writeValue("to", to, true, printer);
      }
      endBucket(aggregation, ranges.buckets().get(index));
    }
    endBuckets(type.keyed());
  }

  private void writeFixedBuckets(Aggregation aggregation, List<Bucket> buckets) throws IOException {
    if (!(aggregation.type() instanceof AggregationType.Filters filters)) {
      writeBucketContent(aggregation, buckets.getFirst());
      return;
    }
    List<String> keys = filters.keys();
    startBuckets(keys != null);
    for (int i = 0; i < buckets.size(); i++) {
      startBucket(keys == null ? null : i < keys.size() ? keys.get(i) : filters.otherBucketKey());
      endBucket(aggregation, buckets.get(i));
    }
    endBuckets(keys != null);
  }

  private void writeStats(MetricKind kind, Stats stats) throws IOException {
    ValuePrinter printer = new ValuePrinter(stats.format());
    boolean hasValues = stats.count() > 0;
    switch (kind) {
      case VALUE_COUNT -> generator.writeNumberField("value", stats.count());
      case SUM -> writeValue("value", stats.sum(), true, printer);
      case MIN, MAX, AVG ->
          writeValue(
              "value", stats.getMetric(kind.name().toLowerCase(Locale.ROOT)), hasValues, printer);
      case STATS -> {
        generator.writeNumberField("count", stats.count());
        for (String metric : List.of("min", "max", "avg")) {
          writeValue(metric, stats.getMetric(metric), hasValues, printer);
        }
        writeValue(
            "sum", stats.sum(), true, hasValues ? printer : new ValuePrinter(ValueFormat.UNMAPPED));
      }
    }
  }

  private void writeValue(String name, double value, boolean exists, ValuePrinter printer)
      throws IOException {
    if (!exists) {
      generator.writeNullField(name);
      return;
    }
    generator.writeNumberField(name, value);
    if (printer.hasStringForm()) {
      generator.writeStringField(name + "_as_string", printer.printNumber(value));
    }
  }

  private void startBuckets(boolean keyed) throws IOException {
    if (keyed) {
      generator.writeObjectFieldStart("buckets");
    } else {
      generator.writeArrayFieldStart("buckets");
    }
  }

  private void endBuckets(boolean keyed) throws IOException {
    if (keyed) {
      generator.writeEndObject();
    } else {
      generator.writeEndArray();
    }
  }

  /** Starts an array element if {@code fieldName} is null. */
  private void startBucket(@Nullable String fieldName) throws IOException {
    if (fieldName != null) {
      generator.writeFieldName(fieldName);
    }
    generator.writeStartObject();
  }

  private void endBucket(Aggregation aggregation, Bucket bucket) throws IOException {
    writeBucketContent(aggregation, bucket);
    generator.writeEndObject();
  }

  private void writeBucketContent(Aggregation aggregation, Bucket bucket) throws IOException {
    generator.writeNumberField("doc_count", bucket.docCount());
    writeAll(aggregation.children(), bucket.children());
  }
}
