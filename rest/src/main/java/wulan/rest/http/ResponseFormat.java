package wulan.rest.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Json;

/** Renders responses according to the parameters that every request accepts. */
record ResponseFormat(boolean pretty, @Nullable FilterPath filterPath) {
  static final ResponseFormat DEFAULT = new ResponseFormat(false, null);

  private static final AsciiString JSON_TYPE =
      AsciiString.cached("application/json; charset=UTF-8");

  private static final AsciiString CONTENT_SECURITY_POLICY =
      AsciiString.cached(
          "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
              + "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'");

  /** Reads back a rendered response, keeping its numbers as they were written. */
  private static final ObjectReader EXACT_READER =
      new ObjectMapper(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
                  .build())
          .reader()
          .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .without(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES);

  static ResponseFormat parseFormat(RestRequest request) {
    // Expected failures have no stack trace, and most responses have no human-readable variant.
    request.getBoolean("error_trace", false);
    request.getBoolean("human", false);
    String filterPath = request.getString("filter_path");
    return new ResponseFormat(
        request.getBoolean("pretty", false),
        filterPath == null ? null : FilterPath.parseFilter(filterPath));
  }

  FullHttpResponse renderResponse(RestResponse response, ByteBufAllocator allocator)
      throws IOException {
    return switch (response) {
      case RestResponse.RawBody(int status, String contentType, byte[] body) ->
          restrictBrowser(createResponse(status, contentType, Unpooled.wrappedBuffer(body)));
      case RestResponse.JsonBody(int status, RestResponse.JsonWriter writer) ->
          createResponse(status, JSON_TYPE, renderJson(status, writer, allocator));
    };
  }

  /** A browser may load only this node's files for a raw body, and may not guess its type. */
  private static FullHttpResponse restrictBrowser(FullHttpResponse response) {
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
        .set("x-content-type-options", "nosniff");
    return response;
  }

  private ByteBuf renderJson(int status, RestResponse.JsonWriter writer, ByteBufAllocator allocator)
      throws IOException {
    ByteBuf compact = writeJson(writer, allocator);
    // An error is never filtered away.
    FilterPath filter = status < 400 ? filterPath : null;
    if (!pretty && filter == null) {
      return compact;
    }
    JsonNode tree;
    try (InputStream input = new ByteBufInputStream(compact, true)) {
      tree = EXACT_READER.readTree(input);
    }
    JsonNode filtered = filter == null ? tree : filter.applyFilter(tree);
    return pretty
        ? Unpooled.copiedBuffer(filtered.toPrettyString() + "\n", UTF_8)
        : Unpooled.wrappedBuffer(Json.toBytes(filtered));
  }

  private static ByteBuf writeJson(RestResponse.JsonWriter writer, ByteBufAllocator allocator)
      throws IOException {
    ByteBuf buffer = allocator.ioBuffer();
    try (JsonGenerator generator =
        Json.MAPPER.createGenerator((OutputStream) new ByteBufOutputStream(buffer))) {
      writer.writeJson(generator);
    } catch (IOException | RuntimeException | OutOfMemoryError exception) {
      buffer.release();
      throw exception;
    }
    return buffer;
  }

  private static FullHttpResponse createResponse(
      int status, CharSequence contentType, ByteBuf body) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), body);
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, contentType)
        .setInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes());
    return response;
  }
}
