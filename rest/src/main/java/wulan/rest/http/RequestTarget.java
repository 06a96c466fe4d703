package wulan.rest.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.HashMap;
import java.util.Map;
import wulan.runtime.WulanException;

/**
 * The path and the query parameters of a request line. They can hold IDs and routing values, so
 * every byte is kept or refused: two different targets never decode to one value by replacement.
 */
record RequestTarget(String rawPath, Map<String, String> parameters) {
  /** {@code uri} has one character for each byte of the request line. */
  static RequestTarget parseTarget(String uri) {
    if (uri.indexOf('?') < 0 && uri.indexOf('#') < 0) {
      return new RequestTarget(uri, new HashMap<>(4));
    }
    // HTTP clients never send a fragment, so a '#' is part of a value that was not encoded.
    QueryStringDecoder decoder =
        QueryStringDecoder.builder()
            .semicolonIsNormalChar(true)
            .maxParams(Integer.MAX_VALUE)
            .charset(ISO_8859_1)
            .build(uri.replace("#", "%23"));
    Map<String, String> parameters = new HashMap<>();
    decoder
        .parameters()
        .forEach((name, values) -> parameters.put(decodeUtf8(name), decodeUtf8(values.getLast())));
    return new RequestTarget(decoder.rawPath(), parameters);
  }

  /** Decodes one segment of a raw path, in which '+' is a literal and not an encoded space. */
  static String decodeSegment(String segment) {
    return decodeUtf8(
        segment.indexOf('%') < 0
            ? segment
            : QueryStringDecoder.decodeComponent(segment.replace("+", "%2B"), ISO_8859_1));
  }

  /** {@code bytes} has one character for each byte. */
  private static String decodeUtf8(String bytes) {
    if (isAscii(bytes)) {
      return bytes;
    }
    byte[] encoded = bytes.getBytes(ISO_8859_1);
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(encoded)).toString();
    } catch (CharacterCodingException _) {
      throw WulanException.createIllegalArgument(
          "the URL must be percent-encoded UTF-8, but [" + new String(encoded, UTF_8) + "] is not");
    }
  }

  private static boolean isAscii(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) > 0x7F) {
        return false;
      }
    }
    return true;
  }
}
