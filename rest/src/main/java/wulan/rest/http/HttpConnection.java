package wulan.rest.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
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
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.Callback;
import wulan.runtime.Limit;
import wulan.runtime.WulanException;

/**
 * One client connection. Requests execute one at a time, in order, and the next one starts only
 * when the previous response has been written, so a client that does not read holds one response.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

  /** How much of a refused body is read and dropped, so that the client gets to see the error. */
  private static final long MAX_DISCARDED_BYTES = 256L << 20;

  /**
   * How many pipelined requests can wait on a connection that has sent one without a credential.
   */
  private static final int MAX_ANONYMOUS_QUEUE_LENGTH = 8;

  private final HttpServer server;
  private final BodyBudget budget;
  private final ConnectionTimer timer;
  private final ConnectionPacer pacer;
  private final Deque<HttpExchange> queuedExchanges = new ArrayDeque<>();
  private @Nullable HttpExchange receivingExchange;

  /** The input that has been read while its first request waits for the state lease. */
  private final List<HttpObject> deferredMessages = new ArrayList<>(0);

  private long discardedBytes;

  /** Set once a queued request is known to be the connection's last. */
  private boolean inputEnded;

  /** Set while the request that is being received waits for its turn to get a 100 Continue. */
  private boolean continuePending;

  /** The request that is being executed or answered. */
  private @Nullable HttpExchange activeExchange;

  HttpConnection(
      HttpServer server, BodyBudget budget, ConnectionTimer timer, ConnectionPacer pacer) {
    this.server = server;
    this.budget = budget;
    this.timer = timer;
    this.pacer = pacer;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    timer.startTimeout(Limit.IDLE_TIMEOUT);
    server.activeRequests().addConnection(context.channel());
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ActiveRequests.Abort abort) {
      pacer.startWaitingRequest();
      if (activeExchange != null) {
        activeExchange.abortRequest(abort);
      }
    } else if (event != ActiveRequests.CLOSE_IF_IDLE) {
      context.fireUserEventTriggered(event);
    } else if (activeExchange == null && receivingExchange == null && deferredMessages.isEmpty()) {
      context.close();
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    receiveMessage(context, message, true);
  }

  /** With {@code mayDefer}, a request that a state without a lease refuses waits for a lease. */
  private void receiveMessage(ChannelHandlerContext context, HttpObject message, boolean mayDefer) {
    if (inputEnded) {
      return;
    } else if (!deferredMessages.isEmpty()) {
      deferredMessages.add(ReferenceCountUtil.retain(message));
      return;
    }
    if (message instanceof HttpRequest request) {
      HttpExchange exchange =
          new HttpExchange(server, budget, request, context.channel().remoteAddress());
      UnconfirmedRefusalException refusal = mayDefer ? exchange.findProvisionalRefusal() : null;
      if (refusal != null) {
        exchange.releaseMemory();
        deferInput(context, request, refusal);
        return;
      }
      receivingExchange = exchange;
      discardedBytes = 0;
      if (receivingExchange.isAnonymous() && queuedExchanges.size() >= MAX_ANONYMOUS_QUEUE_LENGTH) {
        HttpUtil.setKeepAlive(request, false);
        finishReceiving(context);
      } else if (request.decoderResult().isFailure()) {
        // The decoder drops all further input, so no last content follows.
        HttpUtil.setKeepAlive(request, false);
        finishReceiving(context);
      } else if (HttpUtil.is100ContinueExpected(request)) {
        answerExpectation(context, receivingExchange);
      }
    }
    if (message instanceof HttpContent content) {
      receiveContent(context, content);
    }
  }

  private void deferInput(
      ChannelHandlerContext context, HttpRequest request, UnconfirmedRefusalException refusal) {
    deferredMessages.add(ReferenceCountUtil.retain(request));
    updateAutoRead(context);
    Runnable resume = () -> context.executor().execute(() -> resumeInput(context));
    refusal.awaitRenewal(
        server.dataLoop(), Callback.createCallback(_ -> resume.run(), _ -> resume.run()));
  }

  private void resumeInput(ChannelHandlerContext context) {
    List<HttpObject> messages = List.copyOf(deferredMessages);
    deferredMessages.clear();
    for (HttpObject message : messages) {
      receiveMessage(context, message, false);
      ReferenceCountUtil.release(message);
    }
    updateAutoRead(context);
  }

  private void updateAutoRead(ChannelHandlerContext context) {
    context.channel().config().setAutoRead(queuedExchanges.isEmpty() && deferredMessages.isEmpty());
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (activeExchange == null) {
      timer.startTimeout(Limit.TRANSFER_TIMEOUT);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (activeExchange != null) {
      activeExchange.cancelRequest();
    }
    queuedExchanges.forEach(HttpExchange::releaseMemory);
    queuedExchanges.clear();
    deferredMessages.forEach(ReferenceCountUtil::release);
    deferredMessages.clear();
    HttpExchange unfinished = takeReceivingExchange();
    if (unfinished != null) {
      unfinished.releaseMemory();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {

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
      continuePending = true;
      sendPendingContinue(context);
    }
  }

  /** The interim response follows the responses to all earlier requests. */
  private void sendPendingContinue(ChannelHandlerContext context) {
    if (continuePending && activeExchange == null && queuedExchanges.isEmpty()) {
      continuePending = false;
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
    continuePending = false;
    return exchange;
  }

  private void finishReceiving(ChannelHandlerContext context) {
    HttpExchange exchange = takeReceivingExchange();
    if (exchange != null) {
      inputEnded = !HttpUtil.isKeepAlive(exchange.getRequest());
      queuedExchanges.add(exchange);
      executeNext(context);
    }
  }

  private void executeNext(ChannelHandlerContext context) {
    HttpExchange exchange = activeExchange != null ? null : queuedExchanges.poll();
    updateAutoRead(context);
    if (exchange != null) {
      activeExchange = exchange;
      timer.stopTimeout();
      server.activeRequests().recordRequest(exchange.getRoutePath());
      Runnable start =
          () ->
              exchange.executeRequest(
                  context.executor(),
                  context.alloc(),
                  response -> sendResponse(context, exchange, response));
      pacer.startRequest(exchange.isPaceable(), start, System.nanoTime());
    }
  }

  private void sendResponse(
      ChannelHandlerContext context, HttpExchange exchange, FullHttpResponse response) {
    pacer.recordResponse(System.nanoTime());
    HttpRequest request = exchange.getRequest();
    boolean keepAlive = HttpUtil.isKeepAlive(request) && server.activeRequests().keepsConnections();
    HttpUtil.setKeepAlive(response.headers(), request.protocolVersion(), keepAlive);
    if (response.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
      response
          .headers()
          .set(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"wulan\", charset=\"UTF-8\"");
    }
    var write = context.writeAndFlush(response);
    if (!write.isDone()) {
      timer.startTimeout(Limit.TRANSFER_TIMEOUT);
    }
    write.addListener(
        result -> {
          exchange.releaseMemory();
          if (keepAlive && result.isSuccess()) {
            activeExchange = null;
            timer.stopTimeout();
            timer.startTimeout(
                receivingExchange == null ? Limit.IDLE_TIMEOUT : Limit.TRANSFER_TIMEOUT);
            executeNext(context);
            sendPendingContinue(context);
          } else {
            context.close();
          }
        });
  }
}
