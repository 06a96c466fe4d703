package wulan.runtime;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.runtime.codec.MessageTypes;

/**
 * Requests and responses with timeouts over a {@link Network}, on its loop. Nothing is retried, and
 * one process handles a call at most once, but a repetition can reach a later process. After a
 * transport failure the outcome is unknown.
 */
public final class Rpc {
  public static final String TIMEOUT = "receive_timeout_transport_exception";
  public static final String DISCONNECTED = "node_disconnected_exception";

  /**
   * Serves one request type. Throwing a {@link WulanException} is the same as failing the reply.
   */
  @FunctionalInterface
  public interface Handler<Q, R> {
    void handleRequest(NodeIdentity sender, Q request, Callback<R> reply);
  }

  /** A request on the network. */
  public record Call(long callId, Message request) implements Message {}

  /** A response on the network, with either a result or a failure. */
  public record Reply(long callId, @Nullable Message result, @Nullable Failure failure)
      implements Message {}

  private record PendingCall(
      NodeAddress destination, Callback<Message> callback, Cancellable timer) {}

  private final Network network;
  private final Scheduler scheduler;
  private final Map<Class<?>, Handler<Message, Message>> handlers = new HashMap<>();
  private final Map<Long, PendingCall> pendingCalls = new LinkedHashMap<>();
  private final RepeatedCallFilter repeatedCalls = new RepeatedCallFilter();
  private long nextCallId;

  /** Call IDs start at {@code bootId}, so that a reply to an earlier process matches no call. */
  public Rpc(Network network, Scheduler scheduler, long bootId) {
    this.network = network;
    this.scheduler = scheduler;
    this.nextCallId = bootId;
    network.registerHandler(Call.class, this::handleCall);
    network.registerHandler(Reply.class, (_, reply) -> handleReply(reply));
    network.addDisconnectListener(this::failCallsTo);
  }

  /**
   * Returns whether {@code failure} is a timeout or a disconnect rather than a handler's answer.
   */
  public static boolean isTransportFailure(WulanException failure) {
    return failure.hasType(TIMEOUT) || failure.hasType(DISCONNECTED);
  }

  /** Registers the one handler of {@code type} and, if it is sealed, of all its subtypes. */
  @SuppressWarnings("unchecked")
  public <R extends Message, Q extends Request<R>> void registerHandler(
      Class<Q> type, Handler<Q, R> handler) {
    for (Class<?> concreteType : MessageTypes.register(type)) {
      Object previous =
          handlers.put(concreteType, (Handler<Message, Message>) (Handler<?, ?>) handler);
      Invariants.check(previous == null, "%s already has a handler", concreteType);
    }
  }

  /** Sends {@code request}. The callback never runs inline, and never runs after cancellation. */
  @SuppressWarnings("unchecked")
  public <R extends Message> Cancellable call(
      NodeAddress destination, Request<R> request, long timeoutNanos, Callback<R> callback) {
    MessageTypes.register(request.getClass());
    long callId = nextCallId++;
    Cancellable timer =
        scheduler.schedule(
            timeoutNanos,
            () ->
                failCall(
                    callId,
                    TIMEOUT,
                    "no response from "
                        + destination
                        + " within "
                        + Nanos.toMillis(timeoutNanos)
                        + " ms"));
    pendingCalls.put(callId, new PendingCall(destination, (Callback<Message>) callback, timer));
    network.send(destination, new Call(callId, request));
    return () -> removeCall(callId);
  }

  private void handleCall(NodeIdentity sender, Call call) {
    long callId = call.callId();
    if (!repeatedCalls.acceptCall(sender.bootId(), callId)) {
      return;
    }
    Callback<Message> reply =
        Callback.of(
            result -> network.send(sender.address(), new Reply(callId, result, null)),
            failure ->
                network.send(sender.address(), new Reply(callId, null, failure.getFailure())));
    Handler<Message, Message> handler = handlers.get(call.request().getClass());
    try {
      if (handler == null) {
        throw new WulanException(
            503,
            "action_not_found_transport_exception",
            "this node does not serve " + call.request().getClass().getSimpleName());
      }
      handler.handleRequest(sender, call.request(), reply);
    } catch (WulanException failure) {
      reply.onFailure(failure);
    }
  }

  private void handleReply(Reply reply) {
    Callback<Message> callback = removeCall(reply.callId());
    if (callback == null) {
      return;
    }
    if (reply.failure() != null) {
      callback.onFailure(reply.failure().toException());
    } else {
      callback.onSuccess(requireNonNull(reply.result()));
    }
  }

  private void failCallsTo(NodeAddress destination) {
    pendingCalls.entrySet().stream()
        .filter(entry -> entry.getValue().destination().equals(destination))
        .map(Map.Entry::getKey)
        .toList()
        .forEach(
            callId -> failCall(callId, DISCONNECTED, "connection to " + destination + " failed"));
  }

  private void failCall(long callId, String type, String reason) {
    Callback<Message> callback = removeCall(callId);
    if (callback != null) {
      callback.onFailure(new WulanException(503, type, reason));
    }
  }

  private @Nullable Callback<Message> removeCall(long callId) {
    PendingCall call = pendingCalls.remove(callId);
    if (call == null) {
      return null;
    }
    call.timer().cancel();
    return call.callback();
  }
}
