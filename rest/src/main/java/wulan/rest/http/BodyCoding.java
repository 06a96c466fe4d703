package wulan.rest.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import wulan.runtime.WulanException;

/** The compression of a request body. */
enum BodyCoding {
  IDENTITY,
  GZIP,
  DEFLATE;

  /**
   * Returns the compression that the content and transfer codings name. Any other name, such as a
   * charset that was put in the wrong header, means none. Throws a 415 if it is unsupported.
   */
  static BodyCoding parseHeaders(HttpHeaders headers) {
    if (!headers.contains(HttpHeaderNames.CONTENT_ENCODING)
        && !headers.contains(HttpHeaderNames.TRANSFER_ENCODING)) {
      return IDENTITY;
    }
    List<BodyCoding> codings =
        Stream.of(HttpHeaderNames.CONTENT_ENCODING, HttpHeaderNames.TRANSFER_ENCODING)
            .flatMap(name -> headers.getAll(name).stream())
            .flatMap(value -> Stream.of(value.split(",")))
            .map(name -> parseName(name.strip().toLowerCase(Locale.ROOT)))
            .filter(coding -> coding != IDENTITY)
            .toList();
    if (codings.size() > 1) {
      throw createUnsupported(codings.toString().toLowerCase(Locale.ROOT));
    }
    return codings.isEmpty() ? IDENTITY : codings.getFirst();
  }

  /** Returns a stream of the content of the first {@code length} of {@code bytes}. */
  InputStream openContent(byte[] bytes, int length) throws IOException {
    InputStream body = new ByteArrayInputStream(bytes, 0, length);
    return switch (this) {
      case IDENTITY -> body;
      case GZIP -> new GZIPInputStream(body, 8192);
      // The standard asks for zlib's framing, but PHP, .NET and others send the bare stream.
      case DEFLATE ->
          new InflaterInputStream(body, new Inflater(!hasZlibHeader(bytes, length))) {
            @Override
            public void close() {
              inf.end();
            }
          };
    };
  }

  /** RFC 1950: the method is 8, and the first two bytes are a multiple of 31. */
  private static boolean hasZlibHeader(byte[] bytes, int length) {
    return length >= 2
        && (bytes[0] & 0x0F) == 8
        && ((bytes[0] & 0xFF) << 8 | (bytes[1] & 0xFF)) % 31 == 0;
  }

  private static BodyCoding parseName(String name) {
    return switch (name) {
      case "gzip", "x-gzip" -> GZIP;
      case "deflate", "x-deflate" -> DEFLATE;
      case "br", "zstd", "snappy", "compress", "x-compress" ->
          throw createUnsupported("[" + name + "]");
      default -> IDENTITY;
    };
  }

  private static WulanException createUnsupported(String codings) {
    return new WulanException(
        415,
        "media_type_header_exception",
        "Content-Encoding header " + codings + " is not supported; send gzip or deflate");
  }
}
