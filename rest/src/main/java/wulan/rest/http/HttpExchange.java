package wulan.rest.http;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.replication.protocol.ShardFailures;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.WulanException;
import wulan.runtime.memory.FairShares;
import wulan.runtime.memory.MemoryBudget;

/** One request, from its headers to its rendered response. One thread uses it at a time. */
final class HttpExchange {
  private static final Logger LOG = LoggerFactory.getLogger(HttpExchange.class);

  /** A larger body is parsed, and a larger response is rendered, off the event loops. */
  private static final int MAX_INLINE_BYTES = 64 * 1024;

  /** Health checks and metrics stay below this size, and are always answered. */
  private static final int MIN_REJECTED_RESPONSE_BYTES = 1 << 20;

  /** The response, its failure, and the failure of that. A response without a body follows. */
  private static final int MAX_RENDER_ATTEMPT_COUNT = 3;

  /** A browser sends these types to another origin only after a preflight, which is refused. */
  private static final Pattern JSON_CONTENT_TYPE =
      Pattern.compile("(?i)application/(vnd\\.opensearch\\+)?(json|x-ndjson)\\s*(;.*)?");

  /** The paths on which a POST only reads. */
  private static final Pattern READ_PATH = Pattern.compile("/[^/]+/_(search|msearch|mget)/?");

  /** The routes on which a POST changes no document, though it can open a scroll. */
  private static final Pattern POST_READ_ROUTE =
      Pattern.compile(
          "(/\\{index})?/_(search|msearch|mget|count|m?termvectors|explain|validate)(/(\\{id}|query))?");

  private static final AsciiString OPAQUE_ID = AsciiString.cached("X-Opaque-Id");

  private final HttpServer server;
  private final RequestBody body;
  private final MemoryBudget.Reservation responseMemory;
  private final IndexShares indexShares;
  private final List<FairShares<String>.Claim> claims = new ArrayList<>(0);
  private final HttpRequest request;
  private final @Nullable SocketAddress clientAddress;
  private final long startNanos;
  private Map<String, String> parameters = Map.of();
  private long leaseWaitNanos;
  private String path = "";
  private String firstIndex = "";
  private String auditDetail = "";
  private RestRouter.@Nullable Route route;
  private Authorizer authorizer = Authorizer.ANONYMOUS;
  private ResponseFormat format = ResponseFormat.DEFAULT;
  private @Nullable WulanException failure;
  private @Nullable Consumer<RestResponse> responder;
  private volatile boolean cancelled;

  HttpExchange(
      HttpServer server,
      BodyBudget budget,
      HttpRequest request,
      @Nullable SocketAddress clientAddress) {
    this.clientAddress = clientAddress;
    this.server = server;
    this.responseMemory = server.memory().responses.createReservation();
    this.body = new RequestBody(budget);
    this.indexShares = budget.indexShares;
    this.request = request;
    this.startNanos = server.dataLoop().getNanos();
    try {
      admitRequest();
    } catch (WulanException refusal) {
      failure = convertRefusal(refusal);
    } catch (IllegalArgumentException malformed) {
      failure =
          WulanException.createIllegalArgument("malformed request: " + malformed.getMessage());
    }
  }

  HttpRequest getRequest() {
    return request;
  }

  /** Returns the path template of the request's route, or an empty string if it has none. */
  String getRoutePath() {
    return route == null ? "" : route.path();
  }

  /** Returns the refusal of the headers if the next state lease can lift it, or null. */
  @Nullable UnconfirmedRefusalException findProvisionalRefusal() {
    return failure instanceof UnconfirmedRefusalException refusal && refusal.isRenewalExpected()
        ? refusal
        : null;
  }

  boolean hasFailed() {
    return failure != null;
  }

  /** Returns whether the request may wait for a batch. A large request is a batch by itself. */
  boolean isPaceable() {
    return failure == null
        && body.getLength() <= MAX_INLINE_BYTES
        && ConnectionPacer.PACED_ROUTES.contains(getRoutePath());
  }

  /** Returns whether the guard has accepted no credential, on a node that needs one. */
  boolean isAnonymous() {
    return authorizer == Authorizer.ANONYMOUS;
  }

  void failExchange(WulanException cause) {
    failure = Objects.requireNonNullElse(failure, convertRefusal(cause));
    body.releaseMemory();
  }

  private WulanException convertRefusal(WulanException refusal) {
    LeaseGate gate = route == null ? null : route.leaseGate();
    return gate == null ? refusal : gate.convertRefusal(refusal);
  }

  /** Tells the handler that the client has disconnected. Callable from any thread. */
  void cancelRequest() {
    cancelled = true;
  }

  void appendBody(ByteBuf chunk) {
    try {
      if (!isAnonymous()) {
        body.appendChunk(chunk);
      }
    } catch (WulanException refusal) {
      failExchange(refusal);
    }
  }

  /** Executes the request and passes the response to {@code sender} on {@code connectionLoop}. */
  void executeRequest(
      Executor connectionLoop, ByteBufAllocator allocator, Consumer<FullHttpResponse> sender) {
    AtomicBoolean answered = new AtomicBoolean();
    Consumer<RestResponse> respond =
        response -> {
          if (answered.getAndSet(true)) {
            return;
          }
          responseMemory.adjustBytes(response.admittedBytes());
          if (Math.max(body.getLength(), response.admittedBytes()) <= MAX_INLINE_BYTES) {
            connectionLoop.execute(() -> sender.accept(renderResponse(response, allocator)));
          } else {
            server
                .parsingExecutor()
                .execute(
                    () -> {
                      FullHttpResponse rendered = renderResponse(response, allocator);
                      connectionLoop.execute(() -> sender.accept(rendered));
                    });
          }
        };
    responder = respond;
    Consumer<WulanException> fail =
        cause -> respond.accept(RestResponse.ofFailure(cause.getFailure()));
    Callback<RestResponse> callback =
        Callback.createCallback(
            respond,
            cause -> {
              if (cause instanceof UnconfirmedRefusalException unconfirmed) {
                unconfirmed.confirmRefusal(server.dataLoop(), fail);
              } else {
                fail.accept(cause);
              }
            });
    Runnable start = () -> runGuarded(callback, () -> startAction(MAX_INLINE_BYTES, callback));
    LeaseGate gate = route == null || failure != null ? null : route.leaseGate();
    if (gate == null || gate.isOpen()) {
      start.run();
    } else {
      long waitStartNanos = System.nanoTime();
      Runnable resume =
          () -> {
            leaseWaitNanos = System.nanoTime() - waitStartNanos;
            start.run();
          };
      runGuarded(
          callback,
          () ->
              gate.awaitLease(
                  parameters,
                  server.dataLoop(),
                  callback.onResult(_ -> connectionLoop.execute(resume))));
    }
  }

  /** Answers an executing request with a 503, unless it has a response. Connection loop only. */
  void abortRequest(ActiveRequests.Abort abort) {
    if (isRead()) {
      requireNonNull(responder)
          .accept(
              RestResponse.ofFailure(
                  new Failure(
                      503,
                      "node_closed_exception",
                      "this node is stopping; send the request to another node")));
      cancelRequest();
    } else if (abort == ActiveRequests.Abort.ALWAYS) {
      requireNonNull(responder)
          .accept(
              RestResponse.ofFailure(
                  new Failure(
                      503,
                      ShardFailures.UNKNOWN_OUTCOME,
                      "this node is stopping; the request may or may not take effect")));
    }
  }

  /** Releases the reservations of the body and the response. */
  void releaseMemory() {
    body.releaseMemory();
    responseMemory.close();
    claims.forEach(claim -> claim.close());
  }

  /** Moves off the event loop if the body is longer than {@code maxBodyLength}. */
  private void startAction(int maxBodyLength, Callback<RestResponse> callback) {
    if (body.inflateUpTo(maxBodyLength)) {
      byte[] content = takeContent();
      RestHandler.Action preparedAction;
      try {
        preparedAction = prepareAction(content);
      } catch (UnconfirmedRefusalException refusal) {
        if (!refusal.isRenewalExpected()) {
          throw refusal;
        }
        // The state that the next lease brings can permit a name in the body.
        Runnable retry =
            () -> runGuarded(callback, () -> executeAction(prepareAction(content), callback));
        refusal.awaitRenewal(
            server.dataLoop(),
            Callback.createCallback(
                _ -> server.parsingExecutor().execute(retry),
                _ -> callback.onFailure(refusal.getFailure().toException())));
        return;
      }
      executeAction(preparedAction, callback);
    } else {
      server
          .parsingExecutor()
          .execute(() -> runGuarded(callback, () -> startAction(Integer.MAX_VALUE, callback)));
    }
  }

  private void executeAction(RestHandler.Action preparedAction, Callback<RestResponse> callback) {
    RestHandler.Action action = addAuthorization(preparedAction);
    if (preparedAction instanceof RestHandler.ThreadSafeAction) {
      action.executeAction(callback);
    } else {
      server
          .dataLoop()
          .executeTask(() -> runGuarded(callback, () -> action.executeAction(callback)));
    }
  }

  private RestHandler.Action addAuthorization(RestHandler.Action action) {
    if (!authorizer.isRevocable() || requireNonNull(route).handler().isDiagnostic()) {
      authorizer.repeatChecks();
      return action;
    }
    return new AuthorizedAction(
        action,
        authorizer,
        server.dataLoop(),
        AuthorizedAction.computeTimeoutNanos(parameters, authorizer.getHighestAccess()));
  }

  private void admitRequest() {
    Throwable cause = request.decoderResult().cause();
    if (cause instanceof TooLongHttpHeaderException) {
      throw new WulanException(
          431, "too_long_http_header_exception", String.valueOf(cause.getMessage()));
    } else if (cause != null) {
      throw WulanException.createIllegalArgument("malformed request: " + cause.getMessage());
    }
    authorizer = server.guard().admitRequest(request);
    RequestTarget target = RequestTarget.parseTarget(request.uri());
    path = target.rawPath();
    parameters = target.parameters();
    String queryIndex = parameters.remove("index");
    route = server.router().findRoute(request.method().name(), path, parameters);
    if (route.access() != null) {
      authorizer.authorizeRequest(route.access(), parameters.getOrDefault("index", "*"));
    }
    if (route.handler().isTextByDefault()
        && JSON_CONTENT_TYPE.matcher(request.headers().get(HttpHeaderNames.ACCEPT, "")).matches()) {
      parameters.putIfAbsent("format", "json");
    }
    if (queryIndex != null) {
      parameters.putIfAbsent("index", queryIndex);
    }
    RestRouter.checkIndexList(path, parameters.get("index"));
    body.readHeaders(request, authorizer.getClientName());
  }

  private byte[] takeContent() {
    if (failure != null) {
      throw failure;
    }
    String contentType = request.headers().get(HttpHeaderNames.CONTENT_TYPE, "");
    if (body.getLength() > 0
        && !contentType.equals("application/json")
        && !JSON_CONTENT_TYPE.matcher(contentType).matches()) {
      throw new WulanException(
          406,
          "media_type_header_exception",
          "Content-Type header ["
              + contentType
              + "] is not supported; send application/json or application/x-ndjson");
    }
    byte[] content = body.takeBytes();
    RestHandler handler = requireNonNull(route).handler();
    if (content.length > 0) {
      body.reserveHeap(BodyBudget.estimateParsedBytes(content, handler.parsesBodyByLine()));
    }
    return content;
  }

  private RestHandler.Action prepareAction(byte[] content) {
    RestHandler handler = requireNonNull(route).handler();
    RestRequest restRequest =
        new RestRequest(
                request.method().name(), path, parameters, content, authorizer, () -> cancelled)
            .withOpaqueId(request.headers().get(OPAQUE_ID, ""))
            .withLeaseWaitNanos(leaseWaitNanos)
            .withHeapReserver(body::reserveHeap);
    format = ResponseFormat.parseFormat(restRequest);
    RestHandler.Action action = handler.prepareAction(restRequest);
    restRequest.checkFullyRead();
    firstIndex = restRequest.getFirstIndex();
    auditDetail = restRequest.getAuditDetail();
    // A request without an index can be the one that ends a fault.
    if (!firstIndex.isEmpty() && content.length > 0) {
      claims.add(indexShares.claimBody(firstIndex, body.getReservedBytes()));
    }
    requireNonNull(route).precondition().run();
    return action;
  }

  private void runGuarded(Callback<RestResponse> callback, Runnable step) {
    try {
      step.run();
    } catch (RuntimeException | StackOverflowError exception) {
      callback.onFailure(convertException(exception));
    }
  }

  /** Exhausted direct memory does not end the JVM, and the client must still get a response. */
  private FullHttpResponse renderResponse(RestResponse response, ByteBufAllocator allocator) {
    RestResponse current = response;
    for (int attempt = 0; attempt < MAX_RENDER_ATTEMPT_COUNT; attempt++) {
      try {
        return renderOnce(current, allocator);
      } catch (IOException | RuntimeException | OutOfMemoryError | StackOverflowError exception) {
        format = ResponseFormat.DEFAULT;
        current = RestResponse.ofFailure(convertException(exception).getFailure());
      }
    }
    FullHttpResponse empty =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(current.status()),
            Unpooled.EMPTY_BUFFER);
    HttpUtil.setContentLength(empty, 0);
    return empty;
  }

  private FullHttpResponse renderOnce(RestResponse response, ByteBufAllocator allocator)
      throws IOException {
    // A write or a scroll page has taken effect by now, so only another GET can be rejected.
    boolean rejectable = request.method().equals(HttpMethod.GET) && response.admittedBytes() == 0;
    boolean filterRefusable =
        format.filterPath() != null
            && isRead()
            && !parameters.containsKey("scroll")
            && !getRoutePath().startsWith("/_search/scroll");
    FullHttpResponse rendered =
        ResponseCompressor.compressIfAccepted(
            request,
            format.renderResponse(response, allocator, server.memory().responses, filterRefusable));
    addHeaders(response, rendered.headers());
    long addedBytes = rendered.content().capacity() - responseMemory.getHeldBytes();
    try {
      int renderedBytes = rendered.content().capacity();
      if (!firstIndex.isEmpty() && renderedBytes > MemoryBudget.UNCOUNTED_BYTES) {
        claims.add(
            indexShares.claimResponse(
                firstIndex, renderedBytes, response.status() < 300 && isRepeatableRead()));
      }
      if (rejectable && addedBytes > MIN_REJECTED_RESPONSE_BYTES) {
        responseMemory.reserveBytes(addedBytes);
      } else {
        responseMemory.adjustBytes(addedBytes);
      }
    } catch (WulanException rejection) {
      rendered.release();
      throw rejection;
    }
    server
        .observer()
        .onRequestCompleted(
            new CompletedRequest(
                request.method().name(),
                getRoutePath(),
                route == null ? null : route.access(),
                request.uri(),
                firstIndex,
                auditDetail,
                authorizer,
                clientAddress,
                request.headers().get(OPAQUE_ID),
                response,
                server.dataLoop().getNanos() - startNanos));
    return rendered;
  }

  /** Returns whether the request changes no document, though it can open or advance a scroll. */
  private boolean isRead() {
    return request.method().equals(HttpMethod.GET)
        || request.method().equals(HttpMethod.HEAD)
        || POST_READ_ROUTE.matcher(getRoutePath()).matches();
  }

  /** Returns whether the request has changed nothing, unlike a write or the start of a scroll. */
  private boolean isRepeatableRead() {
    return (request.method().equals(HttpMethod.GET) || READ_PATH.matcher(path).matches())
        && !parameters.containsKey("scroll");
  }

  private void addHeaders(RestResponse response, HttpHeaders headers) {
    String opaqueId = request.headers().get(OPAQUE_ID);
    if (opaqueId != null) {
      headers.set(OPAQUE_ID, opaqueId);
    }
    if (response.status() == 405
        || (response.status() == 200 && request.method().equals(HttpMethod.OPTIONS))) {
      headers.set(HttpHeaderNames.ALLOW, server.router().listAllowedMethods(path));
    }
    if (response instanceof RestResponse.JsonBody body && body.location() != null) {
      headers.set(HttpHeaderNames.LOCATION, body.location());
    }
  }

  private WulanException convertException(Throwable exception) {
    if (!(exception instanceof WulanException)) {
      LOG.error("{} {} failed unexpectedly", request.method(), getRoutePath(), exception);
    }
    return WulanException.convertException(exception);
  }
}
