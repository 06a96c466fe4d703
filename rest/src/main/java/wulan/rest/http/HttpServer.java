package wulan.rest.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslContext;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import wulan.runtime.NodeAddress;
import wulan.runtime.Scheduler;

/**
 * The HTTP port.
 *
 * @param dataLoop runs each request's action
 * @param parsingExecutor inflates and parses large bodies and renders large responses, off the
 *     event loops
 * @param maxBodyBytes the limit of one request body, after decompression
 */
public record HttpServer(
    RestRouter router,
    Scheduler dataLoop,
    Executor parsingExecutor,
    RequestGuard guard,
    RequestObserver observer,
    ActiveRequests activeRequests,
    @Nullable SslContext sslContext,
    long maxBodyBytes) {

  private static final int MAX_REQUEST_LINE_BYTES = 16 * 1024;

  /** Starts to accept connections. The port closes with the loops of {@code bootstrap}. */
  public ChannelFuture bindAddress(NodeAddress address, ServerBootstrap bootstrap) {
    BodyBudget budget = new BodyBudget(maxBodyBytes);
    ConnectionLimit connectionLimit = new ConnectionLimit();
    return bootstrap
        .childOption(ChannelOption.SO_KEEPALIVE, true)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                if (!connectionLimit.tryAdmit(channel)) {
                  channel.close();
                  return;
                }
                if (sslContext != null) {
                  channel.pipeline().addLast(sslContext.newHandler(channel.alloc()));
                }
                channel
                    .pipeline()
                    .addLast(
                        new HttpServerCodec(
                            new HttpDecoderConfig()
                                .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
                                .setMaxChunkSize(64 * 1024)),
                        new HttpConnection(HttpServer.this, budget, new ConnectionTimer(channel)));
              }
            })
        .bind(address.host(), address.port());
  }
}
