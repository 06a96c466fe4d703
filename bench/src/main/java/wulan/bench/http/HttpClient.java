package wulan.bench.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP/1.1 client that sends round-robin to a set of nodes from one event loop thread.
 * Thread-safe; callbacks run on the event loop.
 *
 * <p>A node that refuses a connection is skipped for one second, and the unsent request goes to the
 * next node. A request that was sent is never repeated, except by {@link #sendWithRetries}.
 */
public final class HttpClient implements AutoCloseable {
  private static final int MAX_CONNECTIONS = 2048;
  private static final int MIN_CONNECTIONS_PER_NODE = 24;
  private static final int CONNECT_TIMEOUT_MILLIS = 3000;
  private static final long TIMEOUT_CHECK_MILLIS = 100;
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);

  private final EventLoopGroup group;
  private final EventLoop eventLoop;
  private final long timeoutNanos;
  private final List<ConnectionPool> pools = new ArrayList<>();
  private volatile Set<String> excludedNodes = Set.of();
  private int nextPoolIndex;
  private boolean isClosed;

  public HttpClient(ClientSettings settings) {
    SslContext sslContext = createSslContext(settings);
    boolean hasEpoll = Epoll.isAvailable();
    group =
        new MultiThreadIoEventLoopGroup(
            1,
            new DefaultThreadFactory("bench-http", true),
            hasEpoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    eventLoop = group.next();
    timeoutNanos = settings.timeout().toNanos();
    ClientSettings.Connector connector =
        Objects.requireNonNullElse(settings.connector(), HttpClient::createTcpBootstrap);
    String credentials = settings.credentials();
    String authorization =
        credentials == null
            ? null
            : "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8));
    int connectionsPerNode =
        Math.max(MIN_CONNECTIONS_PER_NODE, MAX_CONNECTIONS / settings.urls().size());
    for (URI url : settings.urls()) {
      pools.add(
          new ConnectionPool(
              url,
              connector
                  .createBootstrap(eventLoop, url)
                  .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS),
              isHttps(url) ? sslContext : null,
              authorization,
              connectionsPerNode,
              this::dispatchToAvailableNode));
    }
    eventLoop.scheduleWithFixedDelay(
        () -> pools.forEach(pool -> pool.failExpiredRequests(System.nanoTime())),
        TIMEOUT_CHECK_MILLIS,
        TIMEOUT_CHECK_MILLIS,
        TimeUnit.MILLISECONDS);
  }

  public EventLoop getEventLoop() {
    return eventLoop;
  }

  /** Sends no new request to {@code nodes}, each given as {@code HOST} or {@code HOST:PORT}. */
  public void excludeNodes(Set<String> nodes) {
    excludedNodes = nodes;
  }

  /** Sends a request and calls {@code callback} exactly once, possibly before returning. */
  public void sendRequest(HttpCall call, Consumer<HttpResult> callback) {
    Exchange exchange = new Exchange(call, System.nanoTime() + timeoutNanos, callback);
    if (eventLoop.inEventLoop()) {
      dispatchToAvailableNode(
          exchange, "every node is excluded or refused a connection in the last second");
    } else {
      eventLoop.execute(() -> sendRequest(call, callback));
    }
  }

  /** Sends a request once and blocks for its outcome. Must not be called on the event loop. */
  public HttpResult sendAndWait(HttpCall call) {
    CompletableFuture<HttpResult> future = new CompletableFuture<>();
    sendRequest(call, future::complete);
    return future.join();
  }

  /**
   * Repeats an idempotent request, for up to two minutes, until it succeeds with a body that
   * satisfies {@code isComplete}. Must not be called on the event loop.
   *
   * @throws UncheckedIOException on a permanent error or on timeout
   */
  public HttpResult sendWithRetries(HttpCall call, Predicate<HttpResult> isComplete) {
    long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
    while (true) {
      HttpResult result = sendAndWait(call);
      if (!result.isTransientFailure() && isComplete.test(result)) {
        return result;
      }
      boolean isRetryable = result.isSuccess() || result.isTransientFailure();
      if (!isRetryable || System.nanoTime() - deadlineNanos > 0) {
        String message = call.method() + " " + call.path() + " failed: " + result;
        throw new UncheckedIOException(message, new IOException(message));
      }
      LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
    }
  }

  /** Repeats an idempotent request until it succeeds, and returns the parsed body. */
  public JsonNode fetchJson(HttpCall call) {
    return sendWithRetries(call, HttpResult::isSuccess).parseJson();
  }

  /** Fails the requests in flight and stops the event loop. */
  @Override
  public void close() {
    eventLoop.execute(
        () -> {
          isClosed = true;
          pools.forEach(ConnectionPool::close);
        });
    group.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private void dispatchToAvailableNode(Exchange exchange, String failureCause) {
    long nowNanos = System.nanoTime();
    for (int attempt = 0; attempt < pools.size() && !isClosed; attempt++) {
      ConnectionPool pool = pools.get(nextPoolIndex);
      nextPoolIndex = (nextPoolIndex + 1) % pools.size();
      if (pool.isAvailable(nowNanos) && !pool.isListedIn(excludedNodes)) {
        pool.submitExchange(exchange);
        return;
      }
    }
    exchange.failExchange(HttpResult.NOT_SENT, isClosed ? "the client is closed" : failureCause);
  }

  private static Bootstrap createTcpBootstrap(EventLoop loop, URI url) {
    return new Bootstrap()
        .group(loop)
        .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
        .remoteAddress(url.getHost(), url.getPort());
  }

  private static boolean isHttps(URI url) {
    return url.getScheme().equals("https");
  }

  private static @Nullable SslContext createSslContext(ClientSettings settings) {
    if (settings.urls().stream().noneMatch(HttpClient::isHttps)) {
      return null;
    }
    SslContextBuilder builder =
        SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
    if (settings.caFile() != null) {
      builder.trustManager(settings.caFile().toFile());
    }
    try {
      return builder.build();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot initialize TLS with caFile " + settings.caFile(), e);
    }
  }
}
