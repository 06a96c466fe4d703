package wulan.server.query;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import wulan.runtime.Json;
import wulan.state.mapping.FieldType;

/**
 * Generates documents and searches with numbers at the limits of each numeric type and of a
 * double's precision. It avoids the cases in which OpenSearch loses digits, which the engine's
 * scenarios cover.
 */
final class RandomNumberRequests extends RandomJson {
  private static final Map<String, List<Number>> VALUES_BY_TYPE =
      new TreeMap<>(
          Map.of(
              "byte",
              List.of(Byte.MIN_VALUE, -1, 0, 1, Byte.MAX_VALUE),
              "short",
              List.of(Short.MIN_VALUE, -1, 0, 255, Short.MAX_VALUE),
              "integer",
              List.of(
                  Integer.MIN_VALUE,
                  Integer.MIN_VALUE + 1,
                  0,
                  16_777_217,
                  Integer.MAX_VALUE - 1,
                  Integer.MAX_VALUE),
              "long",
              List.of(
                  Long.MIN_VALUE,
                  Long.MIN_VALUE + 1,
                  -(1L << 53) - 1,
                  0,
                  1L << 53,
                  (1L << 53) + 1,
                  1234567890123456788L,
                  1234567890123456789L,
                  Long.MAX_VALUE - 1,
                  Long.MAX_VALUE),
              "half_float",
              List.of(-65504, -0.1, 0, 6e-8, 4.7, 2049, 65504),
              "float",
              List.of(
                  -Float.MAX_VALUE,
                  -4.3,
                  -0.0,
                  0,
                  Float.MIN_VALUE,
                  4.7,
                  16_777_217,
                  Float.MAX_VALUE),
              "double",
              List.of(
                  -Double.MAX_VALUE,
                  -0.0,
                  0,
                  Double.MIN_VALUE,
                  0.1 + 0.2,
                  0.3,
                  (1L << 53) + 1,
                  1e300,
                  Double.MAX_VALUE),
              "scaled_float",
              List.of(-1e12, -0.015, 0, 0.005, 4.7, 4.715, 99_999_999.99),
              "date",
              List.of(0, 1, 1_704_067_200_000L, 253_402_300_799_999L)));
  private static final String[] TYPES = VALUES_BY_TYPE.keySet().toArray(String[]::new);

  RandomNumberRequests(long seed) {
    super(seed);
  }

  /** Each type has a field of its name. */
  static String createIndexDefinition() {
    ObjectNode properties = createObject("id", createObject("type", "keyword"));
    VALUES_BY_TYPE.keySet().forEach(type -> properties.putObject(type).put("type", type));
    properties.withObjectProperty("scaled_float").put("scaling_factor", 100);
    properties.withObjectProperty("date").put("format", "epoch_millis");
    return createObject(
            "settings",
            createObject("number_of_shards", 2, "number_of_replicas", 0),
            "mappings",
            createObject("properties", properties))
        .toString();
  }

  ObjectNode createDocument(int number) {
    ObjectNode document = createObject("id", "d%04d".formatted(number));
    for (String type : TYPES) {
      if (random.nextInt(5) > 0) {
        document.set(
            type,
            Json.MAPPER.valueToTree(
                generateList(2, () -> pickValue(type)).stream().distinct().toList()));
      }
    }
    return document;
  }

  ObjectNode createSearch() {
    String type = pickChoice(TYPES);
    ObjectNode search =
        createObject("size", 1000, "_source", false, "query", pickOrNull(createQuery(type)));
    return search.setAll(
        switch (random.nextInt(4)) {
          case 0 -> createObject("query", createQuery(type));
          case 1 -> createObject(pickChoice("docvalue_fields", "fields"), List.of(type));
          case 2 ->
              createObject(
                  "sort",
                  List.of(
                      createObject(
                          type,
                          createObject(
                              "order",
                              pickChoice("asc", "desc"),
                              "mode",
                              pickOrNull(pickChoice("min", "max")),
                              "missing",
                              pickOrNull(pickChoice("_first", pickValue(type))))),
                      "id"),
                  "search_after",
                  pickOrNull(List.of(pickPosition(type), "d0030")));
          // OpenSearch's composite omits a document's other values if the query is on its field.
          default ->
              createObject(
                  "size",
                  0,
                  "query",
                  createQuery(type.equals("byte") ? "short" : "byte"),
                  "aggs",
                  createObject("a", createAggregation(type)));
        });
  }

  private ObjectNode createQuery(String type) {
    return switch (random.nextInt(4)) {
      case 0 -> createLeaf("term", type, "value", pickOperand(type));
      case 1 -> createCompound("terms", type, generateList(3, () -> pickOperand(type)));

      default ->
          createLeaf(
              "range",
              type,
              pickChoice("gt", "gte"),
              pickOrNull(pickBound(type)),
              pickChoice("lt", "lte"),
              pickBound(type));
    };
  }

  private ObjectNode createAggregation(String type) {
    return switch (random.nextInt(3)) {
      case 0 ->
          createObject(
              pickChoice("min", "max", "value_count", "cardinality"),
              createObject("field", type, "missing", pickMissingValue(type)));
      case 1 ->
          createObject(
              "terms",
              createObject(
                  "field",
                  type,
                  "size",
                  20,
                  "missing",
                  pickMissingValue(type),
                  pickChoice("include", "exclude"),
                  type.endsWith("float")
                      ? null
                      : pickOrNull(generateList(3, () -> pickValue(type)))));
      default ->
          createObject(
              "composite",
              createObject(
                  "size",
                  3,
                  "sources",
                  List.of(
                      createObject(
                          "x",
                          createObject(
                              "terms",
                              createObject("field", type, "order", pickChoice("asc", "desc"))))),
                  "after",
                  pickOrNull(createObject("x", pickValue(type)))));
    };
  }

  /** Returns a value of the type, as a number or a string, or a fraction. */
  private Object pickOperand(String type) {
    Number value = pickValue(type);
    return pickChoice(
        value, value, value.toString(), type.equals("date") ? value : pickChoice(-0.5, 0.5));
  }

  /** OpenSearch does not round a bound to 16 bits, so that of a half_float is already rounded. */
  private Object pickBound(String type) {
    Object operand = pickOperand(type);
    return type.equals("half_float")
        ? FieldType.HALF_FLOAT.roundValue(Double.parseDouble(operand.toString()))
        : operand;
  }

  /**
   * OpenSearch does not round a {@code search_after} value as these types do, so it is already
   * rounded.
   */
  private Number pickPosition(String type) {
    Number value = pickValue(type);
    return switch (type) {
      case "half_float" -> FieldType.HALF_FLOAT.roundValue(value.doubleValue());
      case "scaled_float" -> Math.round(value.doubleValue() * 100) / 100.0;
      default -> value;
    };
  }

  /** OpenSearch parses the missing value of an aggregation as a double. */
  private Number pickMissingValue(String type) {
    return type.equals("long") ? null : pickOrNull(pickValue(type));
  }

  private Number pickValue(String type) {
    List<Number> values = VALUES_BY_TYPE.get(type);
    return values.get(random.nextInt(values.size()));
  }
}
