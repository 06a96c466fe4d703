package wulan.rest.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.handler.codec.compression.StandardCompressionOptions;
import io.netty.handler.codec.http.HttpContentCompressor;
import io.netty.handler.codec.http.HttpContentDecompressor;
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
 * @param parsingExecutor parses large bodies and renders their responses, off the event loops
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
  private static final long MAX_REQUEST_HEAP_BYTES =
      Long.getLong("wulan.http.max_request_heap_bytes", Runtime.getRuntime().maxMemory() / 2);
  private static final int MAX_REQUEST_LINE_BYTES = 16 * 1024;
  private static final int MIN_COMPRESSED_RESPONSE_BYTES = 32 * 1024;

  /** Starts to accept connections. The port closes with {@code loops}. */
  public ChannelFuture bindAddress(
      NodeAddress address, EventLoopGroup loops, Class<? extends ServerChannel> channelType) {
    BodyBudget budget = new BodyBudget(maxBodyBytes, MAX_REQUEST_HEAP_BYTES);
    ConnectionLimit connectionLimit = new ConnectionLimit();
    return new ServerBootstrap()
        .group(loops)
        .channel(channelType)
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
                        new HttpContentDecompressor(0),
                        new HttpContentCompressor(
                            MIN_COMPRESSED_RESPONSE_BYTES,
                            StandardCompressionOptions.gzip(1, 15, 8)),
                        new HttpConnection(HttpServer.this, budget));
              }
            })
        .bind(address.host(), address.port());
  }
}
