package wulan.bench.http;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keep-alive connections to one node, each with at most one request in flight. Confined to the
 * client's event loop.
 */
final class ConnectionPool {
  private static final int MAX_RESPONSE_BYTES = 256 << 20;
  private static final int MAX_QUEUED_REQUESTS = 50_000;
  private static final long SKIP_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final URI url;
  private final Bootstrap bootstrap;
  private final @Nullable SslContext sslContext;
  private final @Nullable String authorization;
  private final int maxConnections;
  private final BiConsumer<Exchange, String> connectFailureHandler;
  private final Set<Connection> connections = new LinkedHashSet<>();
  private final ArrayDeque<Connection> idleConnections = new ArrayDeque<>();
  private final ArrayDeque<Exchange> queue = new ArrayDeque<>();
  private long skipUntilNanos = System.nanoTime();

  /**
   * @param connectFailureHandler receives each unsent request, and the cause, when a connection
   *     attempt fails
   */
  ConnectionPool(
      URI url,
      Bootstrap bootstrap,
      @Nullable SslContext sslContext,
      @Nullable String authorization,
      int maxConnections,
      BiConsumer<Exchange, String> connectFailureHandler) {
    this.url = url;
    this.bootstrap = bootstrap;
    this.sslContext = sslContext;
    this.authorization = authorization;
    this.maxConnections = maxConnections;
    this.connectFailureHandler = connectFailureHandler;
  }

  /** Returns false for one second after a failed connection attempt. */
  boolean isAvailable(long nowNanos) {
    return nowNanos - skipUntilNanos >= 0;
  }

  /** Returns whether {@code nodes} contains this node's {@code HOST} or {@code HOST:PORT}. */
  boolean isListedIn(Set<String> nodes) {
    return nodes.contains(url.getHost()) || nodes.contains(url.getAuthority());
  }

  void submitExchange(Exchange exchange) {
    Connection connection = idleConnections.pollLast();
    if (connection != null) {
      connection.writeFrame(exchange);
    } else if (queue.size() >= MAX_QUEUED_REQUESTS) {
      exchange.failExchange(
          HttpResult.NOT_SENT, MAX_QUEUED_REQUESTS + " requests are queued for " + url);
    } else {
      queue.add(exchange);
      openConnectionIfNeeded();
    }
  }

  void failExpiredRequests(long nowNanos) {
    while (!queue.isEmpty() && queue.getFirst().isExpired(nowNanos)) {
      queue
          .removeFirst()
          .failExchange(HttpResult.NOT_SENT, "timeout waiting for a connection to " + url);
    }
    for (Connection connection : List.copyOf(connections)) {
      if (connection.exchange != null && connection.exchange.isExpired(nowNanos)) {
        connection.abortConnection("timeout");
      }
    }
  }

  /** Fails every request and closes every connection. */
  void close() {
    while (!queue.isEmpty()) {
      queue.removeFirst().failExchange(HttpResult.NOT_SENT, "the client is closed");
    }
    List.copyOf(connections)
        .forEach(connection -> connection.abortConnection("the client is closed"));
  }

  private void openConnectionIfNeeded() {
    if (queue.isEmpty() || connections.size() >= maxConnections) {
      return;
    }
    Connection connection = new Connection();
    connections.add(connection);
    ChannelFuture future = bootstrap.clone().handler(createInitializer(connection)).connect();
    connection.channel = future.channel();
    Runnable handleOutcome =
        () -> {
          if (future.isSuccess()) {
            connection.takeNextRequest();
          } else {
            handleConnectFailure(connection, future.cause());
          }
        };
    // If no socket can be created, Netty calls the listener on a global thread.
    EventLoop eventLoop = bootstrap.config().group().next();
    future.addListener(
        _ -> {
          if (eventLoop.inEventLoop()) {
            handleOutcome.run();
          } else {
            eventLoop.execute(handleOutcome);
          }
        });
  }

  private ChannelInitializer<Channel> createInitializer(Connection connection) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        if (sslContext != null) {
          channel
              .pipeline()
              .addLast(sslContext.newHandler(channel.alloc(), url.getHost(), url.getPort()));
        }
        channel
            .pipeline()
            .addLast(
                new HttpClientCodec(), new HttpObjectAggregator(MAX_RESPONSE_BYTES), connection);
      }
    };
  }

  private void handleConnectFailure(Connection connection, Throwable cause) {
    connections.remove(connection);
    skipUntilNanos = System.nanoTime() + SKIP_NANOS;
    List<Exchange> unsent = List.copyOf(queue);
    queue.clear();
    for (Exchange exchange : unsent) {
      connectFailureHandler.accept(
          exchange, "cannot connect to " + url + ": " + cause.getMessage());
    }
  }

  private FullHttpRequest encodeRequest(HttpCall call) {
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            HttpMethod.valueOf(call.method()),
            call.path(),
            Unpooled.wrappedBuffer(call.body()));
    request.headers().add(HttpHeaderNames.HOST, url.getAuthority());
    request.headers().addInt(HttpHeaderNames.CONTENT_LENGTH, call.body().length);
    request.headers().add(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
    if (authorization != null) {
      request.headers().add(HttpHeaderNames.AUTHORIZATION, authorization);
    }
    return request;
  }

  private final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
    @SuppressWarnings("NullAway.Init") // Assigned directly after construction.
    private Channel channel;

    private @Nullable Exchange exchange;

    void writeFrame(Exchange next) {
      exchange = next;
      channel.writeAndFlush(encodeRequest(next.call()), channel.voidPromise());
    }

    void takeNextRequest() {
      Exchange next = queue.poll();
      if (next == null) {
        idleConnections.addLast(this);
      } else {
        writeFrame(next);
      }
    }

    void abortConnection(String cause) {
      if (!connections.remove(this)) {
        return;
      }
      idleConnections.remove(this);
      channel.close();
      Exchange aborted = exchange;
      exchange = null;
      if (aborted != null) {
        aborted.failExchange(HttpResult.NO_RESPONSE, "no response from " + url + ": " + cause);
      }
      openConnectionIfNeeded();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      Exchange completed = exchange;
      if (completed == null || response.decoderResult().isFailure()) {
        abortConnection("unexpected or malformed HTTP response");
        return;
      }
      exchange = null;
      if (HttpUtil.isKeepAlive(response)) {
        takeNextRequest();
      } else {
        abortConnection("the server closed the connection");
      }
      completed
          .callback()
          .accept(
              new HttpResult(response.status().code(), ByteBufUtil.getBytes(response.content())));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      abortConnection("the connection was closed");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      abortConnection(cause.toString());
    }
  }
}
