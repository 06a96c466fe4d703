package wulan.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.function.IntFunction;

/**
 * UTF-8 that also represents unpaired surrogates, which {@link String#getBytes} replaces with the
 * wildcard {@code ?}. A string without one has its ordinary UTF-8 bytes.
 */
public final class LosslessUtf8 {
  private static final char REPLACEMENT_CHARACTER = '\uFFFD';

  private LosslessUtf8() {}

  /**
   * Encodes an unpaired surrogate in 3 bytes, like any other code point of its size. The JDK's
   * decoder reads those bytes as U+FFFD.
   */
  public static byte[] encodeString(String text) {
    return encodeString(
        text,
        code ->
            new byte[] {
              (byte) 0xED, (byte) (0x80 | ((code >> 6) & 0x3F)), (byte) (0x80 | (code & 0x3F))
            });
  }

  /** Encodes JSON as valid UTF-8, with an escape sequence for each unpaired surrogate. */
  public static byte[] encodeJson(String json) {
    return encodeString(json, code -> ("\\u" + Integer.toHexString(code)).getBytes(UTF_8));
  }

  private static byte[] encodeString(String text, IntFunction<byte[]> surrogateEncoder) {
    int index = findUnpairedSurrogate(text, 0);
    if (index < 0) {
      return text.getBytes(UTF_8);
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream(text.length());
    int start = 0;
    for (; index >= 0; index = findUnpairedSurrogate(text, start)) {
      output.writeBytes(text.substring(start, index).getBytes(UTF_8));
      output.writeBytes(surrogateEncoder.apply(text.charAt(index)));
      start = index + 1;
    }
    output.writeBytes(text.substring(start).getBytes(UTF_8));
    return output.toByteArray();
  }

  /**
   * Returns an ID or a routing value, or throws a 400 if it has an unpaired surrogate. UTF-8 would
   * replace that, so the value would be routed as one string and stored as another.
   */
  public static String checkEncodable(String name, String value) {
    if (findUnpairedSurrogate(value, 0) >= 0) {
      throw WulanException.createIllegalArgument(name + " must not contain an unpaired surrogate");
    }
    return value;
  }

  /** Returns the index of the first unpaired surrogate from {@code start}, or -1. */
  public static int findUnpairedSurrogate(String text, int start) {
    for (int i = start; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))) {
        if (Character.isBmpCodePoint(text.codePointAt(i))) {
          return i;
        }
        i++;
      }
    }
    return -1;
  }

  /** The inverse of {@link #encodeString(String)}. */
  public static String decodeString(byte[] bytes, int offset, int length) {
    String decoded = new String(bytes, offset, length, UTF_8);
    if (decoded.indexOf(REPLACEMENT_CHARACTER) < 0) {
      return decoded;
    }
    StringBuilder text = new StringBuilder(decoded.length());
    int start = offset;
    int end = offset + length;
    for (int i = offset; i + 2 < end; i++) {
      if (bytes[i] == (byte) 0xED
          && (bytes[i + 1] & 0xE0) == 0xA0
          && (bytes[i + 2] & 0xC0) == 0x80) {
        text.append(new String(bytes, start, i - start, UTF_8));
        text.append((char) (0xD000 | ((bytes[i + 1] & 0x3F) << 6) | (bytes[i + 2] & 0x3F)));
        start = i + 3;
      }
    }
    return text.append(new String(bytes, start, end - start, UTF_8)).toString();
  }
}
