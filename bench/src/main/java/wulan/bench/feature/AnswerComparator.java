package wulan.bench.feature;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Compares the responses of two clusters to one request of a feature. */
final class AnswerComparator {
  /** These depend on timing, on the order of concurrent writes, or on the cluster's identity. */
  private static final Set<String> VARYING_KEYS =
      Set.of(
          "took",
          "_shards",
          "_seq_no",
          "_scroll_id",
          "pit_id",
          "creation_time",
          "terminated_early",
          "doc_count_error_upper_bound");

  private final Feature feature;

  AnswerComparator(Feature feature) {
    this.feature = feature;
  }

  /** Returns the first difference with its JSON pointer, or null if there is none. */
  @Nullable String findDifference(String pointer, JsonNode actual, JsonNode expected) {
    if (actual.isObject() && expected.isObject()) {
      Set<String> keys = new TreeSet<>();
      actual.fieldNames().forEachRemaining(keys::add);
      expected.fieldNames().forEachRemaining(keys::add);
      keys.removeAll(VARYING_KEYS);
      keys.removeAll(feature.ignoredKeys());
      for (String key : keys) {
        String difference =
            findDifference(pointer + "/" + key, actual.path(key), expected.path(key));
        if (difference != null) {
          return difference;
        }
      }
      return null;
    } else if (actual.isArray() && expected.isArray() && actual.size() == expected.size()) {
      return findElementDifference(pointer, actual, expected);
    }
    return isEqualValue(actual, expected)
        ? null
        : "%s is %.200s, but the peer has %.200s".formatted(pointer, actual, expected);
  }

  /**
   * The order of hits that tie is not specified, and a tie can continue outside the page. So where
   * two hits differ in their ID and can be tied, only their rank keys are compared.
   */
  private @Nullable String findElementDifference(
      String pointer, JsonNode actual, JsonNode expected) {
    for (int i = 0; i < actual.size(); i++) {
      JsonNode left = actual.get(i);
      JsonNode right = expected.get(i);
      boolean isTie =
          pointer.endsWith("/hits/hits")
              && !(left.path("_id").equals(right.path("_id"))
                  && left.path("_nested").equals(right.path("_nested")))
              && (i == 0
                  || i == actual.size() - 1
                  || hasEqualRank(right, expected.get(i - 1))
                  || hasEqualRank(right, expected.get(i + 1)));
      String difference =
          isTie
              ? findDifference(pointer + "/" + i, getRankKey(left), getRankKey(right))
              : findDifference(pointer + "/" + i, left, right);
      if (difference != null) {
        return difference;
      }
    }
    return null;
  }

  private boolean hasEqualRank(JsonNode leftHit, JsonNode rightHit) {
    return findDifference("", getRankKey(leftHit), getRankKey(rightHit)) == null;
  }

  private static JsonNode getRankKey(JsonNode hit) {
    return hit.has("sort") ? hit.get("sort") : hit.path("_score");
  }

  private boolean isEqualValue(JsonNode actual, JsonNode expected) {
    if (!actual.isNumber() || !expected.isNumber()) {
      return actual.equals(expected);
    } else if (expected.isIntegralNumber() && feature.tolerance() <= Feature.DEFAULT_TOLERANCE) {
      return actual.decimalValue().compareTo(expected.decimalValue()) == 0;
    }
    return Math.abs(actual.asDouble() - expected.asDouble())
        <= feature.tolerance() * Math.abs(expected.asDouble());
  }
}
