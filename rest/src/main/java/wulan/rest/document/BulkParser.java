package wulan.rest.document;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import wulan.api.document.ByteSearch;
import wulan.runtime.Failure;
import wulan.runtime.Json;
import wulan.runtime.WulanException;

/**
 * Splits a bulk body into items. Byte order marks, carriage returns, blank lines and lines that
 * start with {@code //} are skipped.
 *
 * <p>A malformed action line fails the whole request, because the lines after it can no longer be
 * paired. Any other defect fails only its own item. Single use.
 */
final class BulkParser {
  private static final List<String> OPERATIONS = List.of("create", "delete", "index", "update");
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  private final byte[] body;
  private final WriteSpec defaults;

  // The current line, without surrounding whitespace.
  private int lineStart;
  private int lineEnd;
  private int lineNumber;
  private int nextOffset;

  /** The first invalid parameter of the current action line. */
  private @Nullable WulanException parameterFailure;

  /** {@code defaults} holds the URL's index, routing, source filter and {@code require_alias}. */
  BulkParser(byte[] body, WriteSpec defaults) {
    this.body = body;
    this.defaults = defaults;
  }

  /** Returns a single-document body without its byte order mark. */
  static byte[] stripByteOrderMark(byte[] body) {
    return hasByteOrderMark(body, 0)
        ? Arrays.copyOfRange(body, BYTE_ORDER_MARK.length, body.length)
        : body;
  }

  /** {@code firstIndexCheck} gets the index of the first item, and can throw to stop early. */
  List<BulkItem> parseItems(Consumer<String> firstIndexCheck) {
    if (body.length >= 2
        && (body[0] == 0 || body[1] == 0 || body[0] == (byte) 0xFF || body[0] == (byte) 0xFE)) {
      throw WulanException.createIllegalArgument(
          "The bulk request must be encoded in UTF-8, but line [1] is UTF-16 or UTF-32");
    }
    List<BulkItem> items = new ArrayList<>();
    boolean hasLine = advanceLine();
    while (hasLine) {
      WriteSpec spec = parseActionLine();
      if (items.isEmpty() && spec.index != null) {
        firstIndexCheck.accept(spec.index);
      }
      int actionLineNumber = lineNumber;
      hasLine = advanceLine();
      if (spec.operation.equals("delete")) {
        items.add(createItem(spec, actionLineNumber, new byte[0]));
      } else if (!hasLine || (lineNumber > actionLineNumber + 1 && isActionLine())) {
        Failure failure =
            WulanException.createIllegalArgument(
                    "the action on line [" + actionLineNumber + "] is not followed by a document")
                .getFailure();
        items.add(new BulkItem(spec, actionLineNumber, null, failure));
      } else {
        items.add(createItem(spec, lineNumber, Arrays.copyOfRange(body, lineStart, lineEnd)));
        hasLine = advanceLine();
      }
    }
    if (items.isEmpty()) {
      throw WulanException.createValidationError("no requests added");
    }
    return items;
  }

  private BulkItem createItem(WriteSpec spec, int itemLineNumber, byte[] source) {
    try {
      if (parameterFailure != null) {
        throw parameterFailure;
      }
      return new BulkItem(spec, itemLineNumber, spec.toWrite(source), null);
    } catch (WulanException failure) {
      return new BulkItem(spec, itemLineNumber, null, failure.getFailure());
    }
  }

  /**
   * Moves to the next line that is neither blank nor a comment; returns false at the end of the
   * body.
   */
  private boolean advanceLine() {
    while (nextOffset < body.length) {
      lineNumber++;
      lineStart = nextOffset + (hasByteOrderMark(body, nextOffset) ? BYTE_ORDER_MARK.length : 0);
      lineEnd = ByteSearch.findLineEnd(body, lineStart);
      nextOffset = lineEnd + 1;
      while (lineStart < lineEnd && isWhitespace(body[lineStart])) {
        lineStart++;
      }
      while (lineStart < lineEnd && isWhitespace(body[lineEnd - 1])) {
        lineEnd--;
      }
      if (lineStart < lineEnd && !isComment()) {
        if (nextOffset > body.length) {
          // As in OpenSearch, so that a truncated upload writes nothing.
          throw WulanException.createIllegalArgument(
              "The bulk request must be terminated by a newline [\\n], but line ["
                  + lineNumber
                  + "] has none"
                  + (hasCarriageReturn()
                      ? "; a carriage return [\\r] alone does not end a line"
                      : ""));
        }
        return true;
      }
    }
    return false;
  }

  private boolean hasCarriageReturn() {
    return IntStream.range(lineStart, lineEnd).anyMatch(offset -> body[offset] == '\r');
  }

  private boolean isComment() {
    return lineEnd - lineStart >= 2 && body[lineStart] == '/' && body[lineStart + 1] == '/';
  }

  /** Tells a missing document from a blank line between an action and its document. */
  private boolean isActionLine() {
    try {
      JsonNode line = Json.parseRequest(body, lineStart, lineEnd - lineStart);
      return line.size() == 1
          && OPERATIONS.stream().anyMatch(operation -> line.path(operation).isObject());
    } catch (WulanException _) {
      return false;
    }
  }

  private WriteSpec parseActionLine() {
    parameterFailure = null;
    try (JsonParser parser =
        Json.REQUEST_MAPPER.createParser(body, lineStart, lineEnd - lineStart)) {
      expectToken(parser, JsonToken.START_OBJECT);
      expectToken(parser, JsonToken.FIELD_NAME);
      if (!OPERATIONS.contains(parser.currentName())) {
        throw createMalformedLine(
            "expected one of " + OPERATIONS + " but found [" + parser.currentName() + "]");
      }
      WriteSpec spec = new WriteSpec(parser.currentName());
      spec.index = defaults.index;
      spec.routing = defaults.routing;
      spec.requireAlias = defaults.requireAlias;
      spec.sourceFilter = defaults.sourceFilter;
      expectToken(parser, JsonToken.START_OBJECT);
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        parser.nextToken();
        parseParameter(parser, name, spec);
      }
      expectToken(parser, JsonToken.END_OBJECT);
      expectToken(parser, null);
      return spec;
    } catch (IOException exception) {
      throw createMalformedLine(
          exception instanceof JsonProcessingException parseException
              ? parseException.getOriginalMessage()
              : exception.toString());
    }
  }

  private void parseParameter(JsonParser parser, String name, WriteSpec spec) throws IOException {
    JsonToken token = parser.currentToken();
    if (!token.isScalarValue() && !name.equals("_source")) {
      throw createMalformedLine(
          "expected a simple value for field [" + name + "] but found [" + token + "]");
    }
    if (token == JsonToken.VALUE_NULL) {
      return;
    }
    boolean known = true;
    try {
      switch (name) {
        case "_index" -> spec.index = parser.getText();
        case "_id" -> spec.id = parser.getText();
        case "_source" -> spec.sourceFilter = UpdateParser.readSourceFilter(parser);
        default -> known = spec.setParameter(name, parser.getText());
      }
    } catch (WulanException failure) {
      parameterFailure = parameterFailure == null ? failure : parameterFailure;
    }
    if (!known) {
      throw WulanException.createIllegalArgument(
          "Action/metadata line [" + lineNumber + "] contains an unknown parameter [" + name + "]");
    }
  }

  private void expectToken(JsonParser parser, @Nullable JsonToken expected) throws IOException {
    JsonToken actual = parser.nextToken();
    if (actual != expected) {
      throw createMalformedLine(
          "expected "
              + (expected == null ? "the end of the line" : expected)
              + " but found ["
              + actual
              + "]");
    }
  }

  private WulanException createMalformedLine(String problem) {
    return WulanException.createIllegalArgument(
        "Malformed action/metadata line ["
            + lineNumber
            + "], "
            + problem
            + "; each action and document must be one JSON object on a line that ends with [\\n]");
  }

  private static boolean hasByteOrderMark(byte[] bytes, int offset) {
    return Arrays.equals(
        bytes,
        offset,
        Math.min(bytes.length, offset + BYTE_ORDER_MARK.length),
        BYTE_ORDER_MARK,
        0,
        BYTE_ORDER_MARK.length);
  }

  private static boolean isWhitespace(byte character) {
    return character == ' ' || character == '\r' || character == '\t';
  }
}
