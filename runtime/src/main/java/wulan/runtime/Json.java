package wulan.runtime;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.regex.Pattern;

/** The one JSON configuration: duplicate keys, trailing tokens and deep nesting are errors. */
public final class Json {
  /**
   * Above every value of {@link Limit#JSON_DEPTH}, so that stored JSON stays readable when it is
   * lowered.
   */
  private static final int MAX_STORED_DEPTH = 256;

  private static final int HEAP_BYTES_PER_NODE = 80;

  /** The parts of Jackson's messages that name its own options, which a client cannot change. */
  private static final Pattern PARSER_ADVICE =
      Pattern.compile(
          ": enable `?Json[\\w.]+`? to allow|, from `Stream\\w+\\.\\w+\\(\\)`| \\(not recognized as one since [^)]*\\)");

  public static final ObjectMapper MAPPER =
      new ObjectMapper(
              JsonFactory.builder()
                  .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                  .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
                  .enable(JsonReadFeature.ALLOW_JAVA_COMMENTS)
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxNestingDepth(MAX_STORED_DEPTH).build())
                  .build())
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private static volatile ObjectMapper requestMapper = MAPPER;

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

  /**
   * As {@link #parseJson(byte[], int, int)}, within the depth limit of a client's JSON. Each
   * floating-point number is a {@link NumberLiteralNode}.
   */
  public static JsonNode parseRequest(byte[] bytes, int offset, int length) {
    ObjectMapper mapper = getRequestMapper();
    try (JsonParser parser = mapper.createParser(bytes, offset, length);
        NumberLiteralNode.Factory factory = new NumberLiteralNode.Factory(parser)) {
      JsonNode tree = mapper.reader(factory).readTree(parser);
      return tree == null ? mapper.missingNode() : tree;
    } catch (IOException exception) {
      throw toParseFailure(exception);
    }
  }

  /** Returns {@link #MAPPER} with the depth limit of a client's JSON. */
  public static ObjectMapper getRequestMapper() {
    ObjectMapper mapper = requestMapper;
    int maxDepth = Limit.JSON_DEPTH.getCount();
    if (mapper.getFactory().streamReadConstraints().getMaxNestingDepth() != maxDepth) {
      mapper = MAPPER.copy();
      mapper
          .getFactory()
          .setStreamReadConstraints(
              StreamReadConstraints.builder().maxNestingDepth(maxDepth).build());
      requestMapper = mapper;
    }
    return mapper;
  }

  /** Estimates the heap that a tree takes. */
  public static long estimateBytes(JsonNode node) {
    long byteCount = HEAP_BYTES_PER_NODE + (node.isTextual() ? node.textValue().length() : 0L);
    for (JsonNode child : node) {
      byteCount += estimateBytes(child);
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
        400,
        "json_parse_exception",
        PARSER_ADVICE
            .matcher(
                reason.replace(
                    "`StreamReadConstraints.getMaxNestingDepth()`", Limit.JSON_DEPTH.toString()))
            .replaceAll(""));
  }
}
