package wulan.engine.document;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import wulan.runtime.Json;
import wulan.state.mapping.MappingErrors;

/**
 * Reads sources. A source is returned to clients byte for byte, inside responses, so it must be one
 * object of standard JSON in UTF-8: no comments, byte order mark or trailing content.
 */
public final class SourceJson {
  private static final ObjectReader READER =
      Json.MAPPER.reader().without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private SourceJson() {}

  /** Reads the members of an object, up to and including its closing brace. */
  @FunctionalInterface
  interface ObjectConsumer {
    void readObject(JsonParser parser) throws IOException;
  }

  /** Passes the top-level object to {@code consumer}. Malformed JSON is a 400. */
  static void readSource(ObjectMapper mapper, byte[] source, ObjectConsumer consumer) {
    // Jackson would detect another encoding from a byte order mark or from a zero byte.
    if (source.length < 2 || source[0] <= 0 || source[1] == 0) {
      throw MappingErrors.createParsingError(
          "failed to parse: a document must be a JSON object in UTF-8");
    }
    try (JsonParser parser = mapper.getFactory().createParser(source)) {
      parser.disable(JsonReadFeature.ALLOW_JAVA_COMMENTS.mappedFeature());
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw MappingErrors.createParsingError("failed to parse: a document must be a JSON object");
      }
      consumer.readObject(parser);
      if (parser.nextToken() != null) {
        throw MappingErrors.createParsingError(
            "failed to parse: found extra content after the end of the document");
      }
    } catch (IOException exception) {
      throw MappingErrors.createParsingError("failed to parse", Json.toParseFailure(exception));
    }
  }

  /** Parses a stored source into a tree whose numbers return their literal from {@code asText}. */
  static JsonNode parseWithNumberText(byte[] source) {
    ObjectNode root = Json.createObject();
    readSource(Json.MAPPER, source, parser -> readMembers(parser, root));
    return root;
  }

  private static void readMembers(JsonParser parser, ObjectNode object) throws IOException {
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      parser.nextToken();
      object.set(name, readWithNumberText(parser));
    }
  }

  private static JsonNode readWithNumberText(JsonParser parser) throws IOException {
    if (parser.isExpectedStartObjectToken()) {
      ObjectNode object = Json.createObject();
      readMembers(parser, object);
      return object;
    } else if (parser.isExpectedStartArrayToken()) {
      ArrayNode array = Json.MAPPER.createArrayNode();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        array.add(readWithNumberText(parser));
      }
      return array;
    }
    return parser.currentToken().isNumeric()
        ? new NumberLiteral(parser.getText())
        : readTree(parser);
  }

  /** A number with its text in the source, which is what fields index. */
  private static final class NumberLiteral extends DoubleNode {
    private static final long serialVersionUID = 1;

    private final String text;

    NumberLiteral(String text) {
      super(Double.parseDouble(text));
      this.text = text;
    }

    @Override
    public String asText() {
      return text;
    }

    /** Returns false, so that readers convert the exact text instead of the rounded value. */
    @Override
    public boolean isDouble() {
      return false;
    }
  }

  /** Reads the value that starts at the current token. */
  public static JsonNode readTree(JsonParser parser) throws IOException {
    return READER.readTree(parser);
  }
}
