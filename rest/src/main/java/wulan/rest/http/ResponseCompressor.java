package wulan.rest.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.io.IOException;
import java.io.OutputStream;
import java.util.regex.Pattern;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/**
 * Compresses a large response on the thread that rendered it; Netty's handler would do so on the
 * event loop.
 */
final class ResponseCompressor {
  private static final int MIN_COMPRESSED_BYTES = 32 * 1024;
  private static final Pattern ACCEPTS_GZIP =
      Pattern.compile("(?i)\\bgzip\\b(?!\\s*;\\s*q=0(\\.0*)?\\s*(,|$))");

  private ResponseCompressor() {}

  /** Returns {@code response}, or releases it and returns its compressed form. */
  static FullHttpResponse compressIfAccepted(HttpRequest request, FullHttpResponse response)
      throws IOException {
    ByteBuf content = response.content();
    if (content.readableBytes() < MIN_COMPRESSED_BYTES
        || request.method().equals(HttpMethod.HEAD) // A client would inflate the absent body.
        || !ACCEPTS_GZIP
            .matcher(request.headers().get(HttpHeaderNames.ACCEPT_ENCODING, ""))
            .find()) {
      return response;
    }
    try {
      FullHttpResponse compressed =
          response.replace(
              ResponseFormat.fillBuffer(
                  content.alloc().ioBuffer(),
                  output -> {
                    try (OutputStream gzip = new FastGzipStream(output)) {
                      content.readBytes(gzip, content.readableBytes());
                    }
                  }));
      compressed
          .headers()
          .set(HttpHeaderNames.CONTENT_ENCODING, "gzip")
          .setInt(HttpHeaderNames.CONTENT_LENGTH, compressed.content().readableBytes());
      return compressed;
    } finally {
      response.release();
    }
  }

  private static final class FastGzipStream extends GZIPOutputStream {
    FastGzipStream(OutputStream output) throws IOException {
      super(output, 8192);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
