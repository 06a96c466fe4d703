package wulan.rest.http;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.Callback;
import wulan.runtime.WulanException;

/** One request, from its headers to its rendered response. One thread uses it at a time. */
final class HttpExchange {
  private static final Logger LOG = LoggerFactory.getLogger(HttpExchange.class);
  private static final int MAX_INLINE_BODY_BYTES = 64 * 1024;

  /** A browser sends these types to another origin only after a preflight, which is refused. */
  private static final Pattern JSON_CONTENT_TYPE =
      Pattern.compile("(?i)application/(vnd\\.opensearch\\+)?(json|x-ndjson)\\s*(;.*)?");

  private final HttpServer server;
  private final BodyBudget budget;
  private final HttpRequest request;
  private final long startNanos;
  private final Map<String, String> parameters = new HashMap<>();
  private String path = "";
  private RestRouter.@Nullable Route route;
  private Authorizer authorizer = Authorizer.UNRESTRICTED;
  private ResponseFormat format = ResponseFormat.DEFAULT;
  private @Nullable WulanException failure;
  private byte[] body = new byte[0];
  private int bodyLength;
  private long declaredLength = -1;
  private long reservedBytes;

  HttpExchange(HttpServer server, BodyBudget budget, HttpRequest request) {
    this.server = server;
    this.budget = budget;
    this.request = request;
    this.startNanos = server.dataLoop().getNanos();
    try {
      admitRequest();
    } catch (WulanException refusal) {
      failure = refusal;
    } catch (IllegalArgumentException malformed) {
      failure =
          WulanException.createIllegalArgument("malformed request: " + malformed.getMessage());
    }
  }

  HttpRequest getRequest() {
    return request;
  }

  boolean hasFailed() {
    return failure != null;
  }

  void failExchange(WulanException cause) {
    failure = Objects.requireNonNullElse(failure, cause);
    releaseBody();
  }

  void appendBody(ByteBuf chunk) {
    int newLength = bodyLength + chunk.readableBytes();
    if (failure != null || newLength == bodyLength) {
      return;
    }
    try {
      budget.checkBodySize(newLength);
      reserveHeap((long) chunk.readableBytes() * BodyBudget.HEAP_BYTES_PER_BODY_BYTE);
    } catch (WulanException refusal) {
      failExchange(refusal);
      return;
    }
    if (newLength > body.length) {
      // Grown as bytes arrive, so that a declared length alone cannot take memory.
      long capacity = Math.max(newLength, 2L * body.length);
      body =
          Arrays.copyOf(
              body,
              (int) (declaredLength >= newLength ? Math.min(capacity, declaredLength) : capacity));
    }
    chunk.readBytes(body, bodyLength, chunk.readableBytes());
    bodyLength = newLength;
  }

  /** Executes the request and passes the response to {@code sender}, on any thread. */
  void executeRequest(
      Executor connectionLoop, ByteBufAllocator allocator, Consumer<FullHttpResponse> sender) {
    boolean large = bodyLength > MAX_INLINE_BODY_BYTES;
    Executor renderer = large ? server.parsingExecutor() : connectionLoop;
    AtomicBoolean answered = new AtomicBoolean();
    Consumer<RestResponse> respond =
        response -> {
          if (!answered.getAndSet(true)) {
            renderer.execute(() -> sender.accept(renderResponse(response, allocator)));
          }
        };
    Callback<RestResponse> callback =
        Callback.createCallback(
            respond, cause -> respond.accept(RestResponse.ofFailure(cause.getFailure())));
    Runnable preparation =
        () ->
            runGuarded(
                callback,
                () -> {
                  RestHandler.Action action = prepareAction();
                  server
                      .dataLoop()
                      .executeTask(
                          () -> runGuarded(callback, () -> action.executeAction(callback)));
                });
    if (large) {
      server.parsingExecutor().execute(preparation);
    } else {
      preparation.run();
    }
  }

  void releaseBody() {
    budget.releaseBytes(reservedBytes);
    reservedBytes = 0;
    body = new byte[0];
    bodyLength = 0;
  }

  private void reserveHeap(long heapBytes) {
    budget.reserveBytes(reservedBytes, heapBytes);
    reservedBytes += heapBytes;
  }

  private void admitRequest() {
    if (request.decoderResult().isFailure()) {
      throw WulanException.createIllegalArgument(
          "malformed request: " + request.decoderResult().cause().getMessage());
    }
    authorizer = server.guard().admitRequest(request);
    QueryStringDecoder uri =
        QueryStringDecoder.builder().semicolonIsNormalChar(true).build(request.uri());
    path = uri.rawPath();
    uri.parameters().forEach((name, values) -> parameters.put(name, values.getLast()));
    String queryIndex = parameters.remove("index");
    route = server.router().findRoute(request.method().name(), path, parameters);
    if (route.access() != null) {
      authorizer.authorizeRequest(route.access(), parameters.getOrDefault("index", "*"));
    }
    if (queryIndex != null) {
      parameters.putIfAbsent("index", queryIndex);
    }
    declaredLength = HttpUtil.getContentLength(request, -1L);
    budget.checkBodySize(declaredLength);
  }

  private RestHandler.Action prepareAction() {
    if (failure != null) {
      throw failure;
    }
    String contentType = request.headers().get(HttpHeaderNames.CONTENT_TYPE, "");
    if (bodyLength > 0
        && !contentType.equals("application/json")
        && !JSON_CONTENT_TYPE.matcher(contentType).matches()) {
      throw new WulanException(
          406,
          "media_type_header_exception",
          "Content-Type header ["
              + contentType
              + "] is not supported; send application/json or application/x-ndjson");
    }
    body = body.length == bodyLength ? body : Arrays.copyOf(body, bodyLength);
    RestHandler handler = requireNonNull(route).handler();
    if (bodyLength > MAX_INLINE_BODY_BYTES) {
      reserveHeap(BodyBudget.estimateParsedBytes(body, handler.parsesBodyByLine()));
    }
    RestRequest restRequest =
        new RestRequest(request.method().name(), path, parameters, body, authorizer);
    body = new byte[0];
    format = ResponseFormat.parseFormat(restRequest);
    RestHandler.Action action = handler.prepareAction(restRequest);
    restRequest.checkFullyRead();
    return action;
  }

  private void runGuarded(Callback<RestResponse> callback, Runnable step) {
    try {
      step.run();
    } catch (RuntimeException | StackOverflowError exception) {
      callback.onFailure(convertException(exception));
    }
  }

  private FullHttpResponse renderResponse(RestResponse response, ByteBufAllocator allocator) {
    try {
      FullHttpResponse rendered = format.renderResponse(response, allocator);
      releaseBody();
      server
          .observer()
          .onRequestCompleted(
              request.method().name(),
              route == null ? "" : route.path(),
              response.status(),
              server.dataLoop().getNanos() - startNanos);
      return rendered;
    } catch (IOException | RuntimeException | OutOfMemoryError exception) {
      // Exhausted direct memory does not end the JVM, and the client must still get a response.
      format = ResponseFormat.DEFAULT;
      return renderResponse(
          RestResponse.ofFailure(convertException(exception).getFailure()), allocator);
    }
  }

  private WulanException convertException(Throwable exception) {
    if (!(exception instanceof WulanException)) {
      LOG.error(
          "{} {} failed unexpectedly",
          request.method(),
          route == null ? "" : route.path(),
          exception);
    }
    return WulanException.convertException(exception);
  }
}
