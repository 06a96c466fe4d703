package wulan.rest.aggregation;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.Aggregation;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.AggregationResult.Stats;
import wulan.api.aggregation.AggregationType;
import wulan.api.aggregation.AggregationType.MetricKind;
import wulan.api.aggregation.BucketPaths;
import wulan.api.aggregation.Quantiles;
import wulan.api.aggregation.ValueFormat;
import wulan.dsl.aggregation.BucketLabels;
import wulan.dsl.aggregation.ValuePrinter;

/** Writes the members of metric and pipeline results in OpenSearch's JSON format. */
record MetricWriter(JsonGenerator generator) {
  private static final List<String> VARIANT_SUFFIXES = List.of("", "_population", "_sampling");

  void writeStats(AggregationType type, Stats stats) throws IOException {
    writeBasicStats(
        type instanceof AggregationType.Metric metric ? metric.kind() : MetricKind.STATS, stats);
    if (type instanceof AggregationType.ExtendedStats extended) {
      writeDeviations(stats, extended.sigma());
    }
  }

  void writePercentiles(AggregationType.Percentiles type, AggregationResult.Centroids centroids)
      throws IOException {
    ValuePrinter printer = new ValuePrinter(centroids.format());
    boolean hasValues = centroids.means().length > 0;
    if (type.keyed()) {
      generator.writeObjectFieldStart("values");
      for (double key : type.keys()) {
        writeValue(
            Double.toString(key), Quantiles.computeValue(type, centroids, key), hasValues, printer);
      }
      generator.writeEndObject();
      return;
    }
    generator.writeArrayFieldStart("values");
    for (double key : type.keys()) {
      generator.writeStartObject();
      generator.writeNumberField("key", key);
      writeValue("value", Quantiles.computeValue(type, centroids, key), hasValues, printer);
      generator.writeEndObject();
    }
    generator.writeEndArray();
  }

  void writeGeoStats(AggregationType type, AggregationResult.GeoStats stats) throws IOException {
    Stats latitudes = stats.latitudes();
    Stats west = stats.westLongitudes();
    Stats east = stats.eastLongitudes();
    Stats longitudes = west.addStats(east);
    if (!(type instanceof AggregationType.GeoBounds bounds)) {
      if (latitudes.count() > 0) {
        writePoint("location", latitudes.getMetric("avg"), longitudes.getMetric("avg"));
      }
      generator.writeNumberField("count", latitudes.count());
    } else if (latitudes.count() > 0) {
      boolean crossesDateLine =
          bounds.wrapsLongitude()
              && west.count() > 0
              && east.count() > 0
              && west.max() + 360 - east.min() < longitudes.max() - longitudes.min();
      generator.writeObjectFieldStart("bounds");
      writePoint("top_left", latitudes.max(), crossesDateLine ? east.min() : longitudes.min());
      writePoint("bottom_right", latitudes.min(), crossesDateLine ? west.max() : longitudes.max());
      generator.writeEndObject();
    }
  }

  void writePipelineValue(AggregationResult.PipelineValue result, @Nullable String format)
      throws IOException {
    writeValue(
        "value",
        result.value(),
        Double.isFinite(result.value()),
        new ValuePrinter(new ValueFormat(ValueFormat.Kind.DOUBLE, format, null)));
  }

  /** {@code results} are those of the pipeline's {@code siblings}. */
  void writePipeline(
      AggregationType.Pipeline type,
      AggregationResult.PipelineValue result,
      List<Aggregation> siblings,
      List<AggregationResult> results)
      throws IOException {
    writePipelineValue(result, type.format());
    if (type.kind() == AggregationType.PipelineKind.MIN_BUCKET
        || type.kind() == AggregationType.PipelineKind.MAX_BUCKET) {
      int siblingIndex = BucketPaths.findIndex(siblings, requireNonNull(type.siblingName()));
      AggregationResult sibling = results.get(siblingIndex);
      generator.writeArrayFieldStart("keys");
      for (int index : result.bucketIndices()) {
        generator.writeString(
            BucketLabels.formatKey(
                siblings.get(siblingIndex).type(), sibling, sibling.buckets().get(index)));
      }
      generator.writeEndArray();
    }
  }

  private void writeDeviations(Stats stats, double sigma) throws IOException {
    ValuePrinter printer = new ValuePrinter(stats.format());
    boolean hasValues = stats.count() > 0;
    writeValue("sum_of_squares", stats.sumOfSquares(), hasValues, printer);
    Map<String, @Nullable Double> bounds = new LinkedHashMap<>();
    for (String suffix : VARIANT_SUFFIXES) {
      double deviation = stats.getMetric("std_deviation" + suffix);
      writeValue("variance" + suffix, stats.getMetric("variance" + suffix), hasValues, printer);
      writeValue("std_deviation" + suffix, deviation, hasValues, printer);
      bounds.put("upper" + suffix, hasValues ? stats.getMetric("avg") + sigma * deviation : null);
      bounds.put("lower" + suffix, hasValues ? stats.getMetric("avg") - sigma * deviation : null);
    }
    generator.writeObjectField("std_deviation_bounds", bounds);
    if (hasValues && printer.hasStringForm()) {
      generator.writeObjectFieldStart("std_deviation_bounds_as_string");
      for (var bound : bounds.entrySet()) {
        generator.writeStringField(
            bound.getKey(), printer.printNumber(requireNonNull(bound.getValue())));
      }
      generator.writeEndObject();
    }
  }

  private void writePoint(String name, double latitude, double longitude) throws IOException {
    generator.writeObjectFieldStart(name);
    generator.writeNumberField("lat", latitude);
    generator.writeNumberField("lon", longitude);
    generator.writeEndObject();
  }

  private void writeBasicStats(MetricKind kind, Stats stats) throws IOException {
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

  void writeValue(String name, double value, boolean exists, ValuePrinter printer)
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
}
