package wulan.dsl.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Query;
import wulan.dsl.json.JsonOptions;
import wulan.runtime.WulanException;
import wulan.state.mapping.VectorFormat;

/** Parses the {@code knn} query. */
final class KnnParser {
  private static final int MAX_NEIGHBOR_COUNT = 10_000;

  private KnnParser() {}

  static Query parseKnn(String field, JsonOptions options) {
    Integer neighborCount =
        options.findNode("k") == null ? null : options.getInt("k", 0, 1, MAX_NEIGHBOR_COUNT);
    Float minScore = findFiniteFloat(options, "min_score");
    Float maxDistance = findFiniteFloat(options, "max_distance");
    if (Stream.of(neighborCount, minScore, maxDistance).filter(Objects::nonNull).count() != 1) {
      throw WulanException.createIllegalArgument(
          "[knn] requires exactly one of [k], [max_distance] and [min_score]");
    } else if (minScore != null && minScore <= 0) {
      throw WulanException.createIllegalArgument(
          "[knn] requires a [min_score] above 0, but was [" + minScore + "]");
    }
    JsonOptions method = options.getObject("method_parameters");
    method.getInt("ef_search", 1, 1);
    int probeCount = method.getInt("nprobes", 1, 1);
    method.checkFullyRead();
    checkRescore(options);
    options.findBoolean("expand_nested_docs");
    JsonNode filter = options.findNode("filter");
    return new Query.Knn(
        field,
        parseVector(options.getNode("vector")),
        neighborCount == null ? 0 : neighborCount,
        minScore,
        maxDistance,
        filter == null ? null : QueryParser.parseQuery(filter),
        probeCount,
        options.getBoolean("ignore_unmapped", false));
  }

  /** The option is a hint, because every hit is scored with its stored vector. */
  private static void checkRescore(JsonOptions options) {
    JsonNode value = options.findNode("rescore");
    if (value != null && !value.isBoolean()) {
      JsonOptions rescore = options.getObject("rescore");
      rescore.getFloat("oversample_factor", 1, 100);
      rescore.checkFullyRead();
    }
  }

  private static @Nullable Float findFiniteFloat(JsonOptions options, String key) {
    Double value = options.findDouble(key);
    if (value != null && !Float.isFinite(value.floatValue())) {
      throw WulanException.createIllegalArgument(
          "[knn] requires a finite [" + key + "], but was [" + value + "]");
    }
    return value == null ? null : value.floatValue();
  }

  private static float[] parseVector(JsonNode json) {
    if (!json.isArray() || json.isEmpty() || json.size() > VectorFormat.MAX_DIMENSION) {
      throw WulanException.createParsingError(
          "[knn] requires [vector] to be an array of 1 to %d numbers"
              .formatted(VectorFormat.MAX_DIMENSION));
    }
    float[] vector = new float[json.size()];
    for (int i = 0; i < vector.length; i++) {
      if (!json.get(i).isNumber()) {
        throw WulanException.createParsingError(
            "[knn] requires [vector] to be an array of numbers, but element %d is of type [%s]"
                .formatted(i, json.get(i).getNodeType()));
      }
      vector[i] = json.get(i).floatValue();
    }
    return vector;
  }
}
