package wulan.runtime;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamWriteConstraints;
import com.fasterxml.jackson.core.json.UTF8StreamJsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.regex.Pattern;

/**
 * The JSON configurations. A client's input is parsed within limits, and what a node has accepted
 * or written is parsed without them. Duplicate keys and trailing tokens are errors in all of them.
 */
public final class Json {
  /** Above every value of {@link Limit#JSON_DEPTH}, with room for the levels around a document. */
  private static final int MAX_ENVELOPE_DEPTH = 256;

  public static final int HEAP_BYTES_PER_NODE = 80;

  /** The parts of Jackson's messages that name its own options, which a client cannot change. */
  private static final Pattern PARSER_ADVICE =
      Pattern.compile(
          ": enable `?Json[\\w.]+`? to allow|, from `Stream\\w+\\.\\w+\\(\\)`| \\(not recognized as one since [^)]*\\)");

  /** Reads whatever it can write. It is for stored data and messages, and not for client input. */
  public static final ObjectMapper MAPPER =
      createMapper(() -> StreamWriteConstraints.DEFAULT_MAX_DEPTH, false);

  /** Reads a client's JSON. */
  public static final ObjectMapper REQUEST_MAPPER = createMapper(Limit.JSON_DEPTH::getCount, true);

  /** Reads a client's JSON that encloses documents, whose depth their primary checks. */
  public static final ObjectMapper ENVELOPE_MAPPER = createMapper(() -> MAX_ENVELOPE_DEPTH, true);

  private Json() {}

  private static ObjectMapper createMapper(IntSupplier maxDepth, boolean limitsLengths) {
    return new ObjectMapper(new BoundedJsonFactory(maxDepth, limitsLengths))
        .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
  }

  public static ObjectNode createObject() {
    return MAPPER.createObjectNode();
  }

  /**
   * Parses one accepted JSON value; blank input gives a missing node, and malformed input a 400.
   */
  public static JsonNode parseJson(byte[] bytes, int offset, int length) {
    try {
      return MAPPER.readTree(bytes, offset, length);
    } catch (IOException exception) {
      throw toParseFailure(exception);
    }
  }

  /**
   * As {@link #parseJson(byte[], int, int)}, within the limits of a client's JSON. Each
   * floating-point number is a {@link NumberLiteralNode}.
   */
  public static JsonNode parseRequest(byte[] bytes, int offset, int length) {
    ObjectMapper mapper = REQUEST_MAPPER;
    try (JsonParser parser = mapper.createParser(bytes, offset, length);
        NumberLiteralNode.Factory factory = new NumberLiteralNode.Factory(parser)) {
      JsonNode tree = mapper.reader(factory).readTree(parser);
      if (tree != null && !(parser instanceof UTF8StreamJsonParser)) {
        // The limit of a name is on its bytes in UTF-8, but this parser has counted characters.
        try (JsonParser utf8Parser = mapper.createParser(toBytes(tree))) {
          utf8Parser.nextToken();
          utf8Parser.skipChildren();
        }
      }
      return tree == null ? mapper.missingNode() : tree;
    } catch (IOException exception) {
      throw toParseFailure(exception);
    }
  }

  /** Estimates the heap that a tree takes. */
  public static long estimateBytes(JsonNode node) {
    long byteCount = HEAP_BYTES_PER_NODE + (node.isTextual() ? node.textValue().length() : 0L);
    for (JsonNode child : node) {
      byteCount += estimateBytes(child);
    }
    for (Map.Entry<String, JsonNode> property : node.properties()) {
      byteCount += property.getKey().length();
    }
    return byteCount;
  }

  public static JsonNode parseJson(byte[] bytes) {
    return parseJson(bytes, 0, bytes.length);
  }

  public static JsonNode parseJson(String text) {
    return parseJson(LosslessUtf8.encodeJson(text));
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
    return new WulanException(
        400, "json_parse_exception", PARSER_ADVICE.matcher(reason).replaceAll(""));
  }
}
