package wulan.runtime;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.SerializerProvider;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Converts between JSON and trees in which each number keeps the text that its client sent. */
public final class ExactJson {
  private ExactJson() {}

  /** As {@link Json#parseJson(byte[])}, with a {@link NumberLiteralNode} for each fraction. */
  public static JsonNode parseTree(byte[] json) {
    try (JsonParser parser = Json.MAPPER.createParser(json)) {
      JsonNode tree = NumberLiteralNode.readTree(Json.MAPPER.reader(), parser);
      return tree == null ? Json.MAPPER.missingNode() : tree;
    } catch (IOException exception) {
      throw Json.toParseFailure(exception);
    }
  }

  /** As {@link Json#toBytes}, but writes the literal of each number that has one. */
  public static byte[] encodeTree(JsonNode tree) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator generator = Json.MAPPER.createGenerator(output)) {
      writeNode(tree, generator, Json.MAPPER.getSerializerProviderInstance());
    } catch (IOException exception) {
      throw Json.toParseFailure(exception);
    }
    return output.toByteArray();
  }

  /** Returns the text of a number if its value does not determine it, and otherwise null. */
  public static @Nullable String findLiteral(JsonNode node) {
    return switch (node) {
      case NumberLiteralNode number -> number.getLiteral();
      case NumberLiteralNode.NegativeZero _ -> NumberLiteralNode.NegativeZero.LITERAL;
      default -> null;
    };
  }

  private static void writeNode(JsonNode node, JsonGenerator generator, SerializerProvider provider)
      throws IOException {
    String literal = findLiteral(node);
    if (literal != null) {
      generator.writeNumber(literal);
    } else if (node.isObject()) {
      generator.writeStartObject();
      for (Map.Entry<String, JsonNode> property : node.properties()) {
        generator.writeFieldName(property.getKey());
        writeNode(property.getValue(), generator, provider);
      }
      generator.writeEndObject();
    } else if (node.isArray()) {
      generator.writeStartArray();
      for (JsonNode element : node) {
        writeNode(element, generator, provider);
      }
      generator.writeEndArray();
    } else {
      node.serialize(generator, provider);
    }
  }
}
