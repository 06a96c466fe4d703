package wulan.rest.aggregation;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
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
import wulan.api.aggregation.Bucket;
import wulan.api.aggregation.DistinctCounter;
import wulan.api.aggregation.GeoFunction;
import wulan.api.aggregation.Rounding;
import wulan.api.aggregation.TermsRefinement;
import wulan.dsl.aggregation.BucketLabels;
import wulan.dsl.aggregation.ValuePrinter;
import wulan.rest.search.HitsWriter;
import wulan.runtime.Json;

/** Writes finished aggregation results in OpenSearch's JSON format. */
public final class AggregationWriter {
  private final JsonGenerator generator;
  private final MetricWriter metrics;
  private final boolean typedKeys;
  private final boolean totalAsInteger;

  private AggregationWriter(JsonGenerator generator, boolean typedKeys, boolean totalAsInteger) {
    this.totalAsInteger = totalAsInteger;
    this.generator = generator;
    this.metrics = new MetricWriter(generator);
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
      if (result instanceof AggregationResult.Omitted) {
        continue;
      }
      generator.writeObjectFieldStart(
          typedKeys
              ? BucketLabels.getTypeName(aggregation.type(), result) + "#" + aggregation.name()
              : aggregation.name());
      if (aggregation.meta() != null) {
        generator.writeFieldName("meta");
        Json.MAPPER.writeTree(generator, aggregation.meta());
      }
      switch (result) {
        case TermBuckets terms -> writeTerms(aggregation, terms);
        case HistogramBuckets histogram -> writeHistogram(aggregation, histogram);
        case RangeBuckets ranges -> writeRanges(aggregation, ranges);
        case FixedBuckets fixed -> writeFixedBuckets(aggregation, fixed);
        case AggregationResult.CompositeBuckets composite -> writeComposite(aggregation, composite);
        case Stats stats -> metrics.writeStats(aggregation.type(), stats);
        case AggregationResult.Centroids centroids ->
            metrics.writePercentiles((AggregationType.Percentiles) aggregation.type(), centroids);
        case AggregationResult.GeoStats stats -> metrics.writeGeoStats(aggregation.type(), stats);
        case AggregationResult.PipelineValue value
            when aggregation.type() instanceof AggregationType.BucketScript script ->
            metrics.writePipelineValue(value, script.format());
        case AggregationResult.PipelineValue value ->
            metrics.writePipeline(
                (AggregationType.Pipeline) aggregation.type(), value, aggregations, results);
        case AggregationResult.Omitted _ -> {}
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

  private void writeTerms(Aggregation aggregation, TermBuckets terms) throws IOException {
    AggregationType.Terms type = (AggregationType.Terms) aggregation.type();
    boolean isUnbounded = terms.countError() > 0 && !TermsRefinement.isOrderedByCount(type);
    ValuePrinter printer = new ValuePrinter(terms.format());
    if (type.source().geoFunction() == null) {
      generator.writeNumberField(
          "doc_count_error_upper_bound", isUnbounded ? -1 : terms.countError());
      generator.writeNumberField("sum_other_doc_count", terms.otherDocCount());
    } else if (terms.countError() > 0) {
      generator.writeNumberField("doc_count_error_upper_bound", terms.countError());
    }
    startBuckets(false);
    for (Bucket bucket : terms.buckets()) {
      startBucket(null);
      switch (bucket.key()) {
        case Long cell when type.source().geoFunction() instanceof GeoFunction.Grid grid ->
            generator.writeStringField("key", grid.formatCell(cell));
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
    startBuckets(type.keyed());
    for (Bucket bucket : ranges.buckets()) {
      int index = bucket.getIndex();
      double from = ranges.from()[index];
      double to = ranges.to()[index];
      String key = BucketLabels.formatKey(type, ranges, bucket);
      startBucket(type.keyed() ? key : null);
      if (!type.keyed()) {
        generator.writeStringField("key", key);
      }
      if (Double.isFinite(from) || type.source().geoFunction() != null) {
        metrics.writeValue("from", Double.isFinite(from) ? from : 0, true, printer);
      }
      if (Double.isFinite(to)) {
        metrics.writeValue("to", to, true, printer);
      }
      endBucket(aggregation, bucket);
    }
    endBuckets(type.keyed());
  }

  private void writeFixedBuckets(Aggregation aggregation, FixedBuckets result) throws IOException {
    if (!(aggregation.type() instanceof AggregationType.Filters filters)) {
      writeBucketContent(aggregation, result.buckets().getFirst());
      return;
    }
    List<String> keys = filters.keys();
    startBuckets(keys != null);
    for (Bucket bucket : result.buckets()) {
      startBucket(keys == null ? null : BucketLabels.formatKey(filters, result, bucket));
      endBucket(aggregation, bucket);
    }
    endBuckets(keys != null);
  }

  private void writeComposite(Aggregation aggregation, AggregationResult.CompositeBuckets composite)
      throws IOException {
    AggregationType.Composite type = (AggregationType.Composite) aggregation.type();
    if (!composite.keys().isEmpty()) {
      generator.writeObjectField(
          "after_key",
          BucketLabels.formatCompositeKey(type, composite, composite.keys().size() - 1));
    }
    startBuckets(false);
    for (Bucket bucket : composite.buckets()) {
      startBucket(null);
      generator.writeObjectField(
          "key", BucketLabels.formatCompositeKey(type, composite, bucket.getIndex()));
      endBucket(aggregation, bucket);
    }
    endBuckets(false);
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
