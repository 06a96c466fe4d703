package wulan.rest.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.compression.DecompressionException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.WulanException;

/**
 * One client connection. Requests execute one at a time, in order, and the next one starts only
 * when the previous response has been written, so a client that does not read holds one response.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

  /** The time that a client has to send a request's body, or to read a response. */
  private static final long TRANSFER_TIMEOUT_SECONDS =
      Long.getLong("wulan.http.transfer_timeout_seconds", 120);

  /** How much of a refused body is read and dropped, so that the client gets to see the error. */
  private static final long MAX_DISCARDED_BYTES = 256L << 20;

  private final HttpServer server;
  private final BodyBudget budget;
  private final Deque<HttpExchange> queuedExchanges = new ArrayDeque<>();
  private @Nullable HttpExchange receivingExchange;
  private @Nullable Future<?> receiveTimer;
  private long discardedBytes;
  private boolean executing;

  HttpConnection(HttpServer server, BodyBudget budget) {
    this.server = server;
    this.budget = budget;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (message instanceof HttpRequest request) {
      receivingExchange = new HttpExchange(server, budget, request);
      discardedBytes = 0;
      if (request.decoderResult().isFailure()) {
        HttpUtil.setKeepAlive(request, false);
      } else if (HttpUtil.is100ContinueExpected(request)) {
        answerExpectation(context, receivingExchange);
      }
    }
    if (message instanceof HttpContent content) {
      receiveContent(context, content);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (receivingExchange != null && receiveTimer == null) {
      receiveTimer = scheduleClose(context);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    queuedExchanges.forEach(HttpExchange::releaseBody);
    queuedExchanges.clear();
    HttpExchange unfinished = takeReceivingExchange();
    if (unfinished != null) {
      unfinished.releaseBody();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (receivingExchange != null && cause instanceof DecompressionException) {
      abortRequest(context, receivingExchange, cause);
      return;
    }
    if (!(cause instanceof IOException || cause instanceof DecoderException)) {
      LOG.warn("closing the HTTP connection from {}", context.channel().remoteAddress(), cause);
    }
    context.close();
  }

  private void answerExpectation(ChannelHandlerContext context, HttpExchange exchange) {
    if (exchange.hasFailed()) {
      HttpUtil.setKeepAlive(exchange.getRequest(), false);
      finishReceiving(context);
    } else {
      context.writeAndFlush(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private void receiveContent(ChannelHandlerContext context, HttpContent content) {
    HttpExchange exchange = receivingExchange;
    if (exchange != null && content.decoderResult().isFailure()) {
      abortRequest(context, exchange, content.decoderResult().cause());
    } else if (exchange == null || exchange.hasFailed()) {
      discardedBytes += content.content().readableBytes();
      if (discardedBytes > MAX_DISCARDED_BYTES && exchange != null) {
        HttpUtil.setKeepAlive(exchange.getRequest(), false);
        finishReceiving(context);
      }
    } else {
      exchange.appendBody(content.content());
    }
    if (content instanceof LastHttpContent) {
      finishReceiving(context);
    }
  }

  private void abortRequest(ChannelHandlerContext context, HttpExchange exchange, Throwable cause) {
    exchange.failExchange(
        WulanException.createIllegalArgument("malformed request body: " + cause.getMessage()));
    HttpUtil.setKeepAlive(exchange.getRequest(), false);
    finishReceiving(context);
  }

  private @Nullable HttpExchange takeReceivingExchange() {
    HttpExchange exchange = receivingExchange;
    receivingExchange = null;
    if (receiveTimer != null) {
      receiveTimer.cancel(false);
      receiveTimer = null;
    }
    return exchange;
  }

  private void finishReceiving(ChannelHandlerContext context) {
    HttpExchange exchange = takeReceivingExchange();
    if (exchange != null) {
      queuedExchanges.add(exchange);
      executeNext(context);
    }
  }

  private void executeNext(ChannelHandlerContext context) {
    HttpExchange exchange = executing ? null : queuedExchanges.poll();
    context.channel().config().setAutoRead(queuedExchanges.isEmpty());
    if (exchange != null) {
      executing = true;
      server.activeRequests().addRequest();
      exchange.executeRequest(
          context.executor(),
          context.alloc(),
          response -> sendResponse(context, exchange.getRequest(), response));
    }
  }

  /** Callable from any thread; the listener runs on the connection's loop. */
  private void sendResponse(
      ChannelHandlerContext context, HttpRequest request, FullHttpResponse response) {
    boolean keepAlive = HttpUtil.isKeepAlive(request) && !server.activeRequests().isDraining();
    HttpUtil.setKeepAlive(response.headers(), request.protocolVersion(), keepAlive);
    if (response.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
      response
          .headers()
          .set(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"wulan\", charset=\"UTF-8\"");
    }
    var write = context.writeAndFlush(response);
    Future<?> sendTimer = write.isDone() ? null : scheduleClose(context);
    write.addListener(
        result -> {
          server.activeRequests().removeRequest();
          if (sendTimer != null) {
            sendTimer.cancel(false);
          }
          if (keepAlive && result.isSuccess()) {
            executing = false;
            executeNext(context);
          } else {
            context.close();
          }
        });
  }

  private static Future<?> scheduleClose(ChannelHandlerContext context) {
    return context
        .executor()
        .schedule(() -> context.close(), TRANSFER_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }
}
