package wulan.rest.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonMappingException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.runtime.memory.MemoryBudget;

/** Renders responses according to the parameters that every request accepts. */
record ResponseFormat(boolean pretty, @Nullable FilterPath filterPath) {
  static final ResponseFormat DEFAULT = new ResponseFormat(false, null);

  /** Holds the response to a write, or what surrounds the hits of a search. */
  private static final int MIN_BUFFER_BYTES = 512;

  private static final AsciiString JSON_TYPE =
      AsciiString.cached("application/json; charset=UTF-8");

  private static final AsciiString CONTENT_SECURITY_POLICY =
      AsciiString.cached(
          "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
              + "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'");

  /** Writes a body. */
  @FunctionalInterface
  interface BodyWriter {
    void writeBody(OutputStream output) throws IOException;
  }

  static ResponseFormat parseFormat(RestRequest request) {
    if (request.getBoolean("error_trace", false)) {
      throw WulanException.createIllegalArgument(
          "[error_trace] is not supported; the node's log has the stack trace of each unexpected failure");
    }
    request.getBoolean(
        "human", false); // Read again by each handler that returns a size or a duration.
    request.markReadIfEqual("format", "json");
    String filterPath = request.getString("filter_path");
    return new ResponseFormat(
        request.getBoolean("pretty", false),
        filterPath == null ? null : FilterPath.parseFilter(filterPath));
  }

  /**
   * Indentation is reserved in {@code budget}. A filter that is too costly is a 400 if the request
   * {@code isRepeatable}; otherwise it has taken effect, and its response is not filtered.
   */
  FullHttpResponse renderResponse(
      RestResponse response, ByteBufAllocator allocator, MemoryBudget budget, boolean isRepeatable)
      throws IOException {
    return switch (response) {
      case RestResponse.RawBody(int status, String contentType, byte[] body) ->
          restrictBrowser(createResponse(status, contentType, Unpooled.wrappedBuffer(body)));
      case RestResponse.JsonBody body ->
          createResponse(
              body.status(), JSON_TYPE, renderJson(body, allocator, budget, isRepeatable));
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

  /** Returns {@code buffer} with the output of {@code writer}, or releases it and throws. */
  static ByteBuf fillBuffer(ByteBuf buffer, BodyWriter writer) throws IOException {
    try {
      writer.writeBody(new ResponseStream(buffer));
      return buffer;
    } catch (IOException | RuntimeException | OutOfMemoryError exception) {
      buffer.release();
      throw exception;
    }
  }

  private ByteBuf renderJson(
      RestResponse.JsonBody body,
      ByteBufAllocator allocator,
      MemoryBudget budget,
      boolean isRepeatable)
      throws IOException {
    ByteBuf json =
        writeJson(
            allocator.ioBuffer(Math.clamp(body.admittedBytes() + MIN_BUFFER_BYTES, 0, 1 << 30)),
            body.writer());
    // An error is never filtered away.
    if (filterPath != null
        && body.status() < 400
        && (body.failurePaths().isEmpty()
            || body.failurePaths().stream()
                .anyMatch(path -> filterPath.includesPath(path.split("\\."))))) {
      json = filterJson(json, filterPath, isRepeatable);
      if (!json.isReadable()) {
        json.writeCharSequence("{}", UTF_8);
      }
    }
    return pretty ? indentJson(json, budget) : json;
  }

  /** Takes over {@code json}. */
  private static ByteBuf filterJson(ByteBuf json, FilterPath filter, boolean isRepeatable)
      throws IOException {
    try (InputStream input = new ByteBufInputStream(json.slice(), true)) {
      try {
        return writeJson(
            json.alloc().ioBuffer(),
            generator -> copyJson(input, filter.wrapGenerator(generator), () -> true));
      } catch (WulanException refusal) {
        if (isRepeatable) {
          throw refusal;
        }
        return json.retain();
      }
    }
  }

  /**
   * Takes over {@code compact}. Indentation can multiply the size, so it is omitted if it does not
   * fit in memory.
   */
  private static ByteBuf indentJson(ByteBuf compact, MemoryBudget budget) throws IOException {
    try (InputStream input = new ByteBufInputStream(compact.slice(), true);
        MemoryBudget.Reservation memory = budget.createReservation()) {
      ByteBuf indented = compact.alloc().ioBuffer();
      AtomicBoolean complete = new AtomicBoolean();
      writeJson(
          indented,
          generator ->
              complete.set(
                  copyJson(
                      input,
                      generator.useDefaultPrettyPrinter(),
                      () -> memory.tryReserveBytes(indented.capacity() - memory.getHeldBytes()))));
      if (complete.get()) {
        return indented.writeByte('\n');
      }
      indented.release();
      return compact.retain();
    }
  }

  /**
   * Copies tokens while {@code condition} holds, numbers as they were written. Returns whether it
   * copied all.
   */
  private static boolean copyJson(
      InputStream input, JsonGenerator generator, BooleanSupplier condition) throws IOException {
    try (JsonParser parser =
        Json.MAPPER
            .createParser(input)
            .disable(JsonParser.Feature.AUTO_CLOSE_SOURCE)
            .disable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)) {
      while (parser.nextToken() != null) {
        if (!condition.getAsBoolean()) {
          return false;
        } else if (parser.currentToken().isNumeric()) {
          generator.writeNumber(parser.getText());
        } else {
          generator.copyCurrentEvent(parser);
        }
      }
      return true;
    }
  }

  private static ByteBuf writeJson(ByteBuf buffer, RestResponse.JsonWriter writer)
      throws IOException {
    return fillBuffer(
        buffer,
        output -> {
          try (JsonGenerator generator = Json.MAPPER.getFactory().createGenerator(output)) {
            writer.writeJson(generator);
          } catch (JsonMappingException exception) {
            // Jackson wraps the refusal of a response that is too large.
            if (exception.getCause() instanceof WulanException refusal) {
              throw refusal;
            }
            throw exception;
          }
        });
  }

  private static FullHttpResponse createResponse(
      int status, CharSequence contentType, ByteBuf body) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(status),
            body,
            new DefaultHttpHeaders(),
            EmptyHttpHeaders.INSTANCE);
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, contentType)
        .setInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes());
    return response;
  }
}
