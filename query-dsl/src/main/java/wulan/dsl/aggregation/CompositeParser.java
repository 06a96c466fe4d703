package wulan.dsl.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.Aggregation;
import wulan.api.aggregation.AggregationType;
import wulan.api.aggregation.AggregationType.CompositeSource;
import wulan.api.aggregation.Rounding;
import wulan.dsl.json.JsonFields;
import wulan.dsl.json.JsonOptions;
import wulan.dsl.json.ShardErrors;
import wulan.runtime.Limit;
import wulan.runtime.WulanException;

/** Parses the composite aggregation. */
final class CompositeParser {
  private static final int MAX_SOURCE_COUNT = 64;

  private CompositeParser() {}

  static AggregationType parseComposite(JsonOptions options) {
    List<CompositeSource> sources =
        JsonOptions.toList(options.getNode("sources"), CompositeParser::parseSource);
    List<String> names = sources.stream().map(CompositeSource::name).toList();
    if (names.isEmpty()
        || names.size() > MAX_SOURCE_COUNT
        || Set.copyOf(names).size() < names.size()) {
      throw options.createFailure(
          "[sources] must have from 1 to "
              + MAX_SOURCE_COUNT
              + " distinct names, but had "
              + names);
    }
    int size = options.getInt("size", 10, 1);
    if (size > Limit.BUCKET_COUNT.getCount()) {
      throw Aggregation.createTooManyBucketsFailure(size);
    }
    JsonOptions after = options.findNode("after") == null ? null : options.getObject("after");
    try {
      return new AggregationType.Composite(
          sources, size, after == null ? null : parseAfter(after, sources));
    } catch (WulanException cause) {
      throw ShardErrors.wrapCause(cause.getFailure().reason(), cause);
    }
  }

  private static List<@Nullable Object> parseAfter(
      JsonOptions after, List<CompositeSource> sources) {
    List<@Nullable Object> values = new ArrayList<>();
    for (CompositeSource source : sources) {
      values.add(after.findScalar(source.name()));
      if (values.getLast() == null && !source.missingBucket()) {
        throw after.createFailure("requires a value for the source [" + source.name() + "]");
      }
    }
    after.checkFullyRead();
    return values;
  }

  private static CompositeSource parseSource(JsonNode json) {
    var named = JsonFields.requireSingleField(json, "sources");
    var typed = JsonFields.requireSingleField(named.getValue(), named.getKey());
    JsonOptions options = new JsonOptions(typed.getKey(), typed.getValue());
    Rounding rounding =
        switch (typed.getKey()) {
          case "terms" -> null;
          case "histogram" -> HistogramParser.parseNumericRounding(options);
          case "date_histogram" -> HistogramParser.parseDateRounding(options);
          default ->
              throw options.createFailure(
                  "is not one of the composite sources [terms, histogram, date_histogram]");
        };
    boolean descending = options.getChoice("order", "asc", "desc").equals("desc");
    boolean missingBucket = options.getBoolean("missing_bucket", false);
    String missingOrder = options.getChoice("missing_order", "default", "first", "last");
    if (!missingBucket && !missingOrder.equals("default")) {
      throw WulanException.createIllegalArgument("missing_order require missing_bucket is true");
    }
    CompositeSource source =
        new CompositeSource(
            named.getKey(),
            AggregationParser.parseValueSource(options),
            rounding,
            descending,
            missingBucket,
            missingOrder.equals("default") ? !descending : missingOrder.equals("first"));
    options.checkFullyRead();
    return source;
  }
}
