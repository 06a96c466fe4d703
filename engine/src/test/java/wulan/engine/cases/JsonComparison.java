package wulan.engine.cases;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Compares search responses. */
public final class JsonComparison {
  private static final double RELATIVE_TOLERANCE = 1e-4;

  private JsonComparison() {}

  /**
   * Describes the first difference, or returns null if there is none.
   *
   * @param allowsExtraKeys whether {@code actual}'s objects can have keys that are not expected
   */
  public static String findDifference(
      String path, JsonNode expected, JsonNode actual, boolean allowsExtraKeys) {
    if (expected.isContainerNode() && expected.getNodeType() == actual.getNodeType()) {
      Set<String> keys = new LinkedHashSet<>();
      expected.fieldNames().forEachRemaining(keys::add);
      if (!allowsExtraKeys) {
        actual.fieldNames().forEachRemaining(keys::add);
      }
      Stream<String> differences =
          expected.isArray()
              ? IntStream.range(0, Math.max(expected.size(), actual.size()))
                  .mapToObj(
                      i ->
                          findDifference(
                              path + "[" + i + "]",
                              expected.path(i),
                              actual.path(i),
                              allowsExtraKeys))
              : keys.stream()
                  .map(
                      key ->
                          findDifference(
                              path + "." + key,
                              expected.path(key),
                              actual.path(key),
                              allowsExtraKeys));
      return differences.filter(Objects::nonNull).findFirst().orElse(null);
    }
    boolean isEqual =
        (expected.isFloatingPointNumber() && actual.isFloatingPointNumber())
            ? Math.abs(expected.asDouble() - actual.asDouble())
                <= RELATIVE_TOLERANCE * Math.abs(expected.asDouble())
            : expected.equals(actual);
    return isEqual
        ? null
        : path + ": expected " + abbreviateValue(expected) + ", but was " + abbreviateValue(actual);
  }

  private static String abbreviateValue(JsonNode value) {
    String text = value.isMissingNode() ? "nothing" : value.toString();
    return text.substring(0, Math.min(text.length(), 200));
  }
}
