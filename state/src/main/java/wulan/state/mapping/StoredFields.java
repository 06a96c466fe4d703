package wulan.state.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.FloatNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.List;
import java.util.function.Consumer;
import wulan.runtime.Json;
import wulan.runtime.Wildcards;

/** Serves {@code stored_fields} from the source, which holds the values of every stored field. */
public final class StoredFields {
  private StoredFields() {}

  /**
   * Returns the values of each field that has {@code store: true} and matches one of {@code
   * patterns}.
   */
  public static ObjectNode extractFields(Mapping mapping, List<String> patterns, byte[] source) {
    ObjectNode fields = Json.createObject();
    JsonNode document = Json.parseJson(source);
    for (FieldMapping field : mapping.fields().values()) {
      if (field.getBoolean("store", false)
          && Wildcards.matchesAny(patterns, field.path())
          && mapping.findNestedParent(field.path()) == null) {
        collectValues(
            document,
            field.multiField() ? field.getParentPath() : field.path(),
            value -> addValue(fields, field, value));
      }
    }
    return fields;
  }

  private static void collectValues(
      JsonNode node, String remainingPath, Consumer<JsonNode> consumer) {
    if (node.isArray()) {
      node.forEach(element -> collectValues(element, remainingPath, consumer));
    } else if (!remainingPath.isEmpty()) {
      node.forEachEntry(
          (key, value) -> {
            if ((remainingPath + ".").startsWith(key + ".")) {
              collectValues(
                  value,
                  remainingPath.substring(Math.min(key.length() + 1, remainingPath.length())),
                  consumer);
            }
          });
    } else if (!node.isNull()) {
      consumer.accept(node);
    }
  }

  private static void addValue(ObjectNode fields, FieldMapping field, JsonNode value) {
    fields.withArrayProperty(field.path()).add(convertValue(field, value));
  }

  private static JsonNode convertValue(FieldMapping field, JsonNode value) {
    return switch (field.type()) {
      case LONG, INTEGER, SHORT, BYTE -> LongNode.valueOf(value.asLong());
      case DOUBLE -> DoubleNode.valueOf(value.asDouble());
      case FLOAT, HALF_FLOAT -> FloatNode.valueOf((float) value.asDouble());
      case BOOLEAN -> BooleanNode.valueOf(value.asBoolean());
      case TEXT, KEYWORD -> TextNode.valueOf(value.asText());
      case DATE -> {
        DateFormat format = field.getDateFormat();
        yield format.matchesText(value.asText())
            ? TextNode.valueOf(format.formatMillis(format.parseMillis(value.asText())))
            : value;
      }
      case IP, BINARY, GEO_POINT, OBJECT, NESTED, ALIAS -> value;
    };
  }
}
