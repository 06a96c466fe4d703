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
import java.util.zip.ZipException;
import wulan.runtime.WulanException;

/** The compression of a request body. */
enum BodyCoding {
  IDENTITY,
  GZIP,
  DEFLATE;

  private static final int GZIP_TRAILER_BYTES = 8;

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

  /**
   * Returns a stream of the content of the first {@code length} of {@code bytes}. The JDK's streams
   * end early at a preset dictionary or a malformed gzip member, where this one throws.
   */
  InputStream openContent(byte[] bytes, int length) throws IOException {
    InputStream body = new ByteArrayInputStream(bytes, 0, length);
    return switch (this) {
      case IDENTITY -> body;
      case GZIP ->
          new GZIPInputStream(body, 8192) {
            /** The bytes that follow the inflater's input, of which headers are read past it. */
            private int followingCount;

            @Override
            protected void fill() throws IOException {
              super.fill();
              followingCount = body.available();
            }

            @Override
            public int read(byte[] target, int offset, int count) throws IOException {
              return checkEnd(
                  super.read(target, offset, count), inf, followingCount - GZIP_TRAILER_BYTES);
            }
          };
      // The standard asks for zlib's framing, but PHP, .NET and others send the bare stream.
      case DEFLATE ->
          new InflaterInputStream(body, new Inflater(!hasZlibHeader(bytes, length))) {
            @Override
            public int read(byte[] target, int offset, int count) throws IOException {
              return checkEnd(super.read(target, offset, count), inf, body.available());
            }

            @Override
            public void close() {
              inf.end();
            }
          };
    };
  }

  /** Returns {@code readCount}, unless it ends the content before the body has been consumed. */
  private static int checkEnd(int readCount, Inflater inflater, int followingCount)
      throws ZipException {
    if (readCount < 0 && inflater.needsDictionary()) {
      throw new ZipException("a preset dictionary is not supported");
    } else if (readCount < 0 && inflater.getRemaining() + followingCount != 0) {
      throw new ZipException(
          "the last %d bytes are not compressed data"
              .formatted(inflater.getRemaining() + followingCount));
    }
    return readCount;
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
