package wulan.engine.store.segment;

import org.jspecify.annotations.Nullable;

/**
 * A source without its large values, as a segment stores it.
 *
 * @param length the length of the JSON
 * @param dictionary what {@code storedBytes} are compressed with, or null if they are the JSON
 */
public record Head(byte[] storedBytes, int length, @Nullable HeadDictionary dictionary) {
  public static Head wrapJson(byte[] json) {
    return new Head(json, json.length, null);
  }

  byte[] decodeJson() {
    return dictionary == null ? storedBytes : dictionary.decompressHead(storedBytes, length);
  }
}
