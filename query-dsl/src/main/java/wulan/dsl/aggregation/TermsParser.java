package wulan.dsl.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.Aggregation;
import wulan.api.aggregation.AggregationType.TermFilter;
import wulan.api.aggregation.AggregationType.Terms;
import wulan.api.aggregation.BucketOrder;
import wulan.api.aggregation.GeoFunction;
import wulan.api.aggregation.TermsRefinement;
import wulan.dsl.json.JsonOptions;

/** Parses the terms aggregation. */
final class TermsParser {
  /** Nodes return at least this many buckets, so that typical facets are exact in one round. */
  private static final int MIN_NODE_SIZE = 512;

  /** The same, when sub-aggregations make each bucket expensive. */
  private static final int MIN_NODE_SIZE_WITH_CHILDREN = 64;

  private TermsParser() {}

  static Terms parseTerms(JsonOptions options, List<Aggregation> children) {
    // These options tune accuracy or execution in OpenSearch. Results here are exact without them.
    options.getChoice("execution_hint", "global_ordinals", "map");
    options.getChoice("collect_mode", "depth_first", "breadth_first");
    options.getInt("shard_min_doc_count", 0, 0);
    int size = options.getInt("size", 10, 1);
    Terms terms =
        new Terms(
            AggregationParser.parseValueSource(options),
            size,
            options.getInt("min_doc_count", 1, 0),
            AggregationParser.parseOrder(options, BucketOrder.COUNT_DESCENDING, children),
            findTermFilter(options),
            options.getBoolean("show_term_doc_count_error", false),
            size,
            Set.of());
    if (terms.minDocCount() == 0 && terms.source().script() != null) {
      throw options.createFailure("a [min_doc_count] of 0 is not supported with a [script]");
    }
    return withNodeSize(terms, options, children);
  }

  /** A geo grid is a terms aggregation of cell numbers. */
  static Terms parseGrid(JsonOptions options, GeoFunction.Grid grid, List<Aggregation> children) {
    int size = options.getInt("size", 10_000, 1);
    List<BucketOrder> order =
        List.of(BucketOrder.COUNT_DESCENDING, new BucketOrder(BucketOrder.KEY, false));
    return withNodeSize(
        new Terms(
            AggregationParser.parseValueSource(options).withGeoFunction(grid),
            size,
            1,
            order,
            null,
            false,
            size,
            Set.of()),
        options,
        children);
  }

  private static Terms withNodeSize(Terms terms, JsonOptions options, List<Aggregation> children) {
    int size = terms.size();
    long nodeSize = Math.max(options.getInt("shard_size", 1, 1), size * 3L / 2 + 10);
    if (TermsRefinement.isOrderedByKey(terms)) {
      nodeSize = size;
    } else {
      boolean hasExpensiveBuckets = !children.isEmpty() && TermsRefinement.isOrderedByCount(terms);
      nodeSize =
          Math.max(nodeSize, hasExpensiveBuckets ? MIN_NODE_SIZE_WITH_CHILDREN : MIN_NODE_SIZE);
    }
    // One more than the limit is enough to detect that the response would exceed it.
    return terms.withRefinement(
        (int) Math.min(nodeSize, TermsRefinement.getMaxNodeSize() + 1L), Set.of());
  }

  private static @Nullable TermFilter findTermFilter(JsonOptions options) {
    JsonNode include = options.findNode("include");
    JsonNode exclude = options.findNode("exclude");
    if (include == null && exclude == null) {
      return null;
    }
    int partition = 0;
    int partitionCount = 1;
    if (include != null && include.isObject()) {
      JsonOptions partitioning = new JsonOptions("include", include);
      partitioning.getNode("partition");
      partition = partitioning.getInt("partition", 0, 0);
      partitionCount = partitioning.getInt("num_partitions", 0, partition + 1);
      partitioning.checkFullyRead();
    }
    return new TermFilter(
        include != null && include.isValueNode() ? include.asText() : null,
        exclude != null && !exclude.isArray() ? options.getText("exclude") : null,
        include != null && include.isArray() ? options.getTexts("include") : null,
        exclude != null && exclude.isArray() ? options.getTexts("exclude") : List.of(),
        partition,
        partitionCount);
  }
}
