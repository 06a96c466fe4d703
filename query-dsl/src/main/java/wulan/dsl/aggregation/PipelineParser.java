package wulan.dsl.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.Aggregation;
import wulan.api.aggregation.AggregationType;
import wulan.api.aggregation.AggregationType.BucketScript;
import wulan.api.aggregation.AggregationType.BucketSort;
import wulan.api.aggregation.AggregationType.Pipeline;
import wulan.api.aggregation.BucketOrder;
import wulan.api.aggregation.BucketPaths;
import wulan.api.aggregation.DecimalFormats;
import wulan.api.search.SortKey;
import wulan.dsl.json.JsonOptions;
import wulan.dsl.script.ScriptParser;
import wulan.dsl.search.SortParser;
import wulan.runtime.WulanException;

/** Parses pipeline aggregations, and checks their paths against their siblings. */
final class PipelineParser {
  private static final int MAX_PIPELINE_COUNT = 100;
  private static final int MAX_PATH_COUNT = 100;

  private PipelineParser() {}

  static Pipeline parsePipeline(String typeName, JsonOptions options) {
    String path = String.join(",", options.getStrings("buckets_path"));
    String[] parts = path.split(path.contains(">") ? ">" : "\\.", 2);
    boolean readsSibling = typeName.endsWith("_bucket");
    if (readsSibling && parts.length < 2) {
      throw options.createFailure(
          "[buckets_path] must be like [buckets>metric], but was [" + path + "]");
    }
    String format = options.findString("format");
    DecimalFormats.compilePattern(Objects.requireNonNullElse(format, ""));
    return new Pipeline(
        AggregationType.PipelineKind.valueOf(typeName.toUpperCase(Locale.ROOT)),
        readsSibling ? parts[0] : null,
        readsSibling ? parts[1] : path,
        !typeName.equals("cumulative_sum") && parseGapPolicy(options),
        format);
  }

  static BucketScript parseBucketScript(JsonOptions options, boolean isSelector) {
    JsonNode json = options.getNode("buckets_path");
    Map<String, String> paths = new LinkedHashMap<>();
    if (json.isObject()) {
      json.properties()
          .forEach(
              entry ->
                  paths.put(entry.getKey(), JsonOptions.toText("buckets_path", entry.getValue())));
    } else {
      options
          .getStrings("buckets_path")
          .forEach(path -> paths.put(json.isArray() ? "_value" + paths.size() : "_value", path));
    }
    if (paths.size() > MAX_PATH_COUNT) {
      throw options.createFailure(
          "[buckets_path] can have at most " + MAX_PATH_COUNT + " paths, but had " + paths.size());
    }
    String format = isSelector ? null : options.findString("format");
    DecimalFormats.compilePattern(Objects.requireNonNullElse(format, ""));
    return new BucketScript(
        ScriptParser.parseScript(options), paths, isSelector, parseGapPolicy(options), format);
  }

  static BucketSort parseBucketSort(JsonOptions options) {
    List<BucketOrder> order = new ArrayList<>();
    for (SortKey key : SortParser.parseSort(options.findNode("sort"))) {
      if (!(key instanceof SortKey.Field field
          && field.equals(SortKey.Field.createKey(field.field(), field.descending())))) {
        throw options.createFailure("each key of [sort] must be a path with only an [order]");
      }
      order.add(new BucketOrder(field.field(), !field.descending()));
    }
    return new BucketSort(
        order,
        options.getInt("from", 0, 0),
        options.getInt("size", Integer.MAX_VALUE, 1),
        parseGapPolicy(options));
  }

  /**
   * Returns {@code siblings} with each pipeline after what it reads. {@code parent} is null at the
   * top level.
   */
  static List<Aggregation> orderByDependency(
      List<Aggregation> siblings, @Nullable AggregationType parent) {
    List<Aggregation> ordered = new ArrayList<>(siblings.size());
    Map<String, List<String>> inputsByName = new LinkedHashMap<>();
    for (Aggregation sibling : siblings) {
      switch (sibling.type()) {
        case Pipeline pipeline ->
            inputsByName.put(
                sibling.name(), List.of(checkInput(sibling.name(), pipeline, siblings, parent)));
        case BucketSort sort ->
            inputsByName.put(sibling.name(), checkInputs(sibling.name(), sort, siblings, parent));
        case BucketScript script ->
            inputsByName.put(sibling.name(), checkInputs(sibling.name(), script, siblings, parent));
        default -> ordered.add(sibling);
      }
      if (inputsByName.size() > MAX_PIPELINE_COUNT) {
        throw WulanException.createValidationError(
            "one level can have at most " + MAX_PIPELINE_COUNT + " pipeline aggregations");
      }
    }
    while (!inputsByName.isEmpty()) {
      String name =
          inputsByName.entrySet().stream()
              .filter(entry -> entry.getValue().stream().noneMatch(inputsByName::containsKey))
              .findFirst()
              .orElseThrow(
                  () ->
                      WulanException.createValidationError(
                          "Cyclical dependency found with pipeline aggregators "
                              + inputsByName.keySet()))
              .getKey();
      inputsByName.remove(name);
      ordered.add(siblings.get(BucketPaths.findIndex(siblings, name)));
    }
    return ordered;
  }

  /** Returns the name of the sibling that {@code pipeline} reads. */
  private static String checkInput(
      String name,
      Pipeline pipeline,
      List<Aggregation> siblings,
      @Nullable AggregationType parent) {
    String siblingName = pipeline.siblingName();
    if (siblingName == null) {
      if (!(parent instanceof AggregationType.Histogram histogram
          && histogram.minDocCount() == 0)) {
        throw WulanException.createValidationError(
            "aggregation ["
                + name
                + "] must have a histogram or date_histogram with a min_doc_count of 0 as parent");
      }
      return checkPath(pipeline.path(), parent, siblings);
    }
    int index = BucketPaths.findIndex(siblings, siblingName);
    if (index < 0
        || !siblings.get(index).type().hasBuckets()
        || BucketPaths.isSingleBucket(siblings.get(index).type())) {
      throw WulanException.createValidationError(
          "The first aggregation in buckets_path must be a multi-bucket aggregation for aggregation ["
              + name
              + "], but was ["
              + siblingName
              + "]");
    }
    checkPath(pipeline.path(), siblings.get(index).type(), siblings.get(index).children());
    return siblingName;
  }

  private static List<String> checkInputs(
      String name, BucketSort sort, List<Aggregation> siblings, @Nullable AggregationType parent) {
    if (parent == null || BucketPaths.isSingleBucket(parent)) {
      throw WulanException.createValidationError(
          "bucket_sort aggregation [" + name + "] must have a multi-bucket aggregation as parent");
    }
    return sort.order().stream()
        .map(BucketOrder::path)
        .filter(path -> !path.equals(BucketOrder.KEY))
        .map(path -> checkPath(path, parent, siblings))
        .toList();
  }

  private static List<String> checkInputs(
      String name,
      BucketScript script,
      List<Aggregation> siblings,
      @Nullable AggregationType parent) {
    if (parent == null || BucketPaths.isSingleBucket(parent)) {
      throw WulanException.createValidationError(
          "the script of aggregation ["
              + name
              + "] must have a multi-bucket aggregation as parent");
    }
    return script.paths().values().stream().map(path -> checkPath(path, parent, siblings)).toList();
  }

  private static String checkPath(
      String path, AggregationType parent, List<Aggregation> aggregations) {
    if (!path.equals(BucketOrder.KEY)) {
      BucketPaths.resolvePath(path, aggregations, BucketLabels::formatKey);
    } else if (!(parent instanceof AggregationType.Histogram
        || (parent instanceof AggregationType.Terms terms
            && terms.source().geoFunction() == null))) {
      throw WulanException.createValidationError(
          "the buckets_path [_key] needs the numeric keys of a terms or histogram aggregation");
    }
    return BucketPaths.getFirstName(path, aggregations);
  }

  private static boolean parseGapPolicy(JsonOptions options) {
    return options.getChoice("gap_policy", "skip", "insert_zeros").equals("insert_zeros");
  }
}
