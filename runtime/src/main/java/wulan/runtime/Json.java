package wulan.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;

/** The one JSON configuration: duplicate keys, trailing tokens and deep nesting are errors. */
public final class Json {
  public static final int MAX_DEPTH = Integer.getInteger("wulan.json.max_depth", 100);

  public static final ObjectMapper MAPPER =
      new ObjectMapper(
              JsonFactory.builder()
                  .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                  .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
                  .enable(JsonReadFeature.ALLOW_JAVA_COMMENTS)
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxNestingDepth(MAX_DEPTH).build())
                  .build())
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private Json() {}

  public static ObjectNode createObject() {
    return MAPPER.createObjectNode();
  }

  /** Parses one JSON value; blank input gives a missing node, and malformed input a 400. */
  public static JsonNode parseJson(byte[] bytes, int offset, int length) {
    try {
      return MAPPER.readTree(bytes, offset, length);
    } catch (IOException exception) {
      throw toParseFailure(exception);
    }
  }

  public static JsonNode parseJson(byte[] bytes) {
    return parseJson(bytes, 0, bytes.length);
  }

  public static JsonNode parseJson(String text) {
    return parseJson(text.getBytes(UTF_8));
  }

  public static byte[] toBytes(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (JsonProcessingException exception) {
      throw toParseFailure(exception);
    }
  }

  /** Converts a failure of a JSON parser that reads from memory into a 400 with the position. */
  public static WulanException toParseFailure(IOException exception) {
    String reason = String.valueOf(exception.getMessage());
    if (exception instanceof JsonProcessingException parseException
        && parseException.getLocation() != null) {
      reason =
          "["
              + parseException.getLocation().getLineNr()
              + ":"
              + parseException.getLocation().getColumnNr()
              + "] "
              + parseException.getOriginalMessage();
    }
    return new WulanException(400, "json_parse_exception", reason);
  }
}
