package wulan.api.document;

import static java.nio.charset.StandardCharsets.UTF_8;

import wulan.runtime.Json;

/**
 * Iterates over the members of one JSON object or array as byte ranges, without decoding values.
 * The input must be valid UTF-8 JSON without comments, as every stored source is.
 */
public final class JsonCursor {
  private final byte[] json;
  private final boolean object;
  private int keyStart;
  private int keyEnd;
  private int valueStart;
  private int valueEnd;

  /** {@code offset} is that of the opening bracket, or of whitespace before it. */
  public JsonCursor(byte[] json, int offset) {
    this.json = json;
    int start = skipWhitespace(offset);
    object = json[start] == '{';
    valueEnd = start + 1;
  }

  /** Moves to the next member; returns false at the closing bracket. */
  public boolean advanceToken() {
    int offset = skipWhitespace(valueEnd);
    if (json[offset] == '}' || json[offset] == ']') {
      return false;
    }
    keyStart = json[offset] == ',' ? skipWhitespace(offset + 1) : offset;
    valueStart = keyStart;
    if (object) {
      keyEnd = skipString(keyStart);
      valueStart = skipWhitespace(skipWhitespace(keyEnd) + 1);
    }
    valueEnd = skipValue(valueStart);
    return true;
  }

  public String getKey() {
    String key = new String(json, keyStart + 1, keyEnd - keyStart - 2, UTF_8);
    return key.indexOf('\\') < 0 ? key : Json.parseJson(json, keyStart, keyEnd - keyStart).asText();
  }

  /** Returns the offset of the key's opening quote, or in an array that of the value. */
  public int getMemberStart() {
    return keyStart;
  }

  public int getValueStart() {
    return valueStart;
  }

  public int getValueEnd() {
    return valueEnd;
  }

  public boolean isObjectValue() {
    return json[valueStart] == '{';
  }

  public boolean isArrayValue() {
    return json[valueStart] == '[';
  }

  private int skipWhitespace(int start) {
    int offset = start;
    while (json[offset] <= ' ') {
      offset++;
    }
    return offset;
  }

  private int skipString(int quoteOffset) {
    int offset = ByteSearch.findEither(json, quoteOffset + 1, '"', '\\');
    while (json[offset] != '"') {
      offset = ByteSearch.findEither(json, offset + 2, '"', '\\');
    }
    return offset + 1;
  }

  private int skipValue(int start) {
    int depth = 0;
    int offset = start;
    while (true) {
      byte current = json[offset];
      if (depth == 0 && (current == ',' || current == '}' || current == ']' || current <= ' ')) {
        return offset;
      }
      if (current == '{' || current == '[') {
        depth++;
      } else if (current == '}' || current == ']') {
        depth--;
      }
      offset = current == '"' ? skipString(offset) : offset + 1;
    }
  }
}
