package wulan.rest.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wulan.runtime.memory.MemoryBudgets;
import wulan.runtime.task.Scheduler;

/**
 * The HTTP port.
 *
 * @param dataLoop runs each request's action
 * @param parsingExecutor inflates and parses large bodies and renders large responses, off the
 *     event loops
 * @param handshakeExecutor runs the cryptography of TLS handshakes
 * @param maxBodyBytes the limit of one request body, after decompression
 */
public record HttpServer(
    RestRouter router,
    Scheduler dataLoop,
    MemoryBudgets memory,
    Executor parsingExecutor,
    RequestGuard guard,
    RequestObserver observer,
    ActiveRequests activeRequests,
    RequestPacer pacer,
    @Nullable Supplier<SslContext> sslContext,
    Executor handshakeExecutor,
    long maxBodyBytes) {

  /** Includes the wait for a thread, which a burst of connections takes past Netty's 10 s. */
  private static final long HANDSHAKE_TIMEOUT_MILLIS = 60_000;

  private static final int MAX_REQUEST_LINE_BYTES = 16 * 1024;

  /** A proxy that forwards cookies or tokens can exceed Netty's default of 8 KB. */
  private static final int MAX_HEADER_BYTES = 32 * 1024;

  /**
   * A connection stops reading while a request waits, but Netty first decodes all that one read has
   * returned: up to 64 KB of requests, which have at least 16 bytes each.
   */
  private static final int MAX_PIPELINED_REQUEST_COUNT = 8192;

  /** Starts to accept connections. The port closes with the loops of {@code bootstrap}. */
  public ChannelFuture bindAddress(ServerBootstrap bootstrap) {
    BodyBudget budget = new BodyBudget(memory, maxBodyBytes);
    ConnectionLimit connectionLimit = new ConnectionLimit();
    Map<EventLoop, RequestBatch> batches = new ConcurrentHashMap<>();
    return bootstrap
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                if (!connectionLimit.tryAdmit(channel)) {
                  channel.close();
                  return;
                }
                if (sslContext != null) {
                  SslHandler handler =
                      sslContext.get().newHandler(channel.alloc(), handshakeExecutor);
                  handler.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MILLIS);
                  channel.pipeline().addLast(handler);
                }
                channel
                    .pipeline()
                    .addLast(
                        new HttpServerCodec(
                            new HttpDecoderConfig()
                                .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
                                .setMaxHeaderSize(MAX_HEADER_BYTES)
                                .setMaxChunkSize(64 * 1024),
                            MAX_PIPELINED_REQUEST_COUNT),
                        new HttpConnection(
                            HttpServer.this,
                            budget,
                            new ConnectionTimer(channel),
                            new ConnectionPacer(
                                pacer,
                                batches.computeIfAbsent(channel.eventLoop(), RequestBatch::new))));
              }
            })
        .bind();
  }
}
