package wulan.runtime.network;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Failure;
import wulan.runtime.Invariants;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.WulanException;
import wulan.runtime.codec.BinaryReader;
import wulan.runtime.codec.Feature;
import wulan.runtime.codec.MessageTypes;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.runtime.memory.HeapUsage;
import wulan.runtime.task.Scheduler;

/**
 * Requests and responses with timeouts over a {@link Network}, on its loop. Nothing is retried, and
 * one process handles a call at most once, but a repetition can reach a later process. After a
 * transport failure the outcome is unknown.
 *
 * <p>A call or its reply can be lost without a disconnect on the caller's side. So the destination
 * of an overdue call is asked whether it is still handling it, and if not, the call fails as
 * disconnected. The same probes find a route around a broken or lossy link: see {@link
 * RelayRouter}. A relayed probe or answer is ignored while the direct connection is delivering a
 * large message.
 */
public final class Rpc {
  public static final String TIMEOUT = "receive_timeout_transport_exception";
  public static final String DISCONNECTED = "node_disconnected_exception";

  /** Replaces {@link #DISCONNECTED} for a call that was filling the heap of its destination. */
  public static final String ENDED_NODE = "request_ended_node_exception";

  /**
   * Serves one request type. Throwing a {@link WulanException} is the same as failing the reply.
   */
  @FunctionalInterface
  public interface Handler<Q, R> {
    void handleRequest(NodeIdentity sender, Q request, Callback<R> reply);
  }

  /** A call that this node is handling. As a supplier, it tells whether the call is aborted. */
  public interface RunningCall extends BooleanSupplier {
    /** Tells the caller what a task of the call has allocated. Callable from any thread. */
    void reportHeapUsage(HeapUsage usage);
  }

  /** Serves one request type whose work can be aborted. */
  @FunctionalInterface
  public interface AbortableHandler<Q, R> {
    /** {@code call} is thread-safe. The handler replies to an aborted request too. */
    void handleRequest(NodeIdentity sender, Q request, RunningCall call, Callback<R> reply);
  }

  /** Serves one request type for which the order of a sender's calls matters. */
  @FunctionalInterface
  public interface OrderedHandler<Q, R> {
    /** {@code callId} is higher in each call that the process {@code sender} starts on the lane. */
    void handleRequest(NodeIdentity sender, long callId, Q request, Callback<R> reply);
  }

  /** A call that this node has sent. */
  public interface CallHandle extends Cancellable {
    /**
     * Tells the destination that the result is not needed, unless the call has ended. The callback
     * still runs. The notice can be lost.
     */
    void abortCall();

    /**
     * Returns whether the destination has lately reported that the call keeps allocating. It is
     * then at work, and sending the request to another node can exhaust that one's heap too.
     */
    boolean isAllocating();

    /**
     * Returns the failure of a call whose destination is gone: {@code cause}, or else one of the
     * type {@link #ENDED_NODE}, which must not be retried.
     */
    Failure explainLoss(Failure cause);
  }

  /** A request on the network. */
  @TypeId(103)
  public record Call(long callId, Message request) implements Message {}

  /** A response on the network, with either a result or a failure. */
  @TypeId(106)
  public record Reply(long callId, @Nullable Message result, @Nullable Failure failure)
      implements Message {}

  /** Asks which of the sender's overdue calls the receiver is not handling. */
  @TypeId(104)
  record Probe(List<Long> callIds) implements Message {}

  @TypeId(105)
  record ProbeReply(List<Long> lostCallIds) implements Message {}

  @TypeId(163)
  record Abort(long callId) implements Message {}

  /** Announces a large call through a relay, which any number of later calls can overtake. */
  @TypeId(177)
  @Since(5)
  record Reservation(long callId) implements Message {}

  @TypeId(176)
  @Since(5)
  record UsageReport(long callId, HeapUsage usage) implements Message {}

  /** Its {@link #run} is the timeout. */
  private final class PendingCall implements CallHandle, Runnable {
    final long callId = nextCallId++;
    final long startTick = tick;
    final NodeAddress destination;
    final @Nullable NodeAddress relay;
    final long timeoutNanos;
    final Callback<Message> callback;
    final long deadlineNanos;
    @Nullable Cancellable timer;
    boolean ended;

    /** Null until the first report, which most calls never get. */
    @Nullable ReportedHeapUsage heapUsage;

    PendingCall(NodeAddress destination, long timeoutNanos, Callback<Message> callback) {
      this.destination = destination;
      this.timeoutNanos = timeoutNanos;
      this.callback = callback;
      // The difference to the current time is right even if this sum overflows.
      deadlineNanos = scheduler.getNanos() + timeoutNanos;
      relay = router.selectRelay(destination);
      if (timeoutNanos < MIN_DEFERRED_TIMEOUT_NANOS) {
        startTimer();
      }
    }

    void startTimer() {
      if (timer == null) {
        timer = scheduler.scheduleTask(Math.max(0, deadlineNanos - scheduler.getNanos()), this);
      }
    }

    NodeAddress getNextHop() {
      return relay == null ? destination : relay;
    }

    @Override
    public void run() {
      failCall(
          callId,
          TIMEOUT,
          "no response from " + destination + " within " + Nanos.toMillis(timeoutNanos) + " ms");
    }

    @Override
    public void cancelTask() {
      removeCall(callId);
    }

    @Override
    public void abortCall() {
      if (!ended) {
        router.sendMessage(destination, relay, new Abort(callId));
      }
    }

    void recordUsage(HeapUsage usage) {
      if (heapUsage == null) {
        heapUsage = new ReportedHeapUsage();
      }
      heapUsage.recordUsage(usage, scheduler.getNanos());
    }

    @Override
    public boolean isAllocating() {
      return heapUsage != null && heapUsage.isAllocating(scheduler.getNanos());
    }

    @Override
    public Failure explainLoss(Failure cause) {
      return heapUsage != null && heapUsage.endangersNode()
          ? new Failure(
              500,
              ENDED_NODE,
              "the request was filling the heap of the node at %s when that node stopped responding, so it is not sent to another node"
                  .formatted(destination))
          : cause;
    }
  }

  private final class HandledCall implements Callback<Message>, RunningCall {
    final NodeIdentity caller;
    final @Nullable NodeAddress relay;
    final long callId;
    volatile boolean aborted;

    HandledCall(NodeIdentity caller, @Nullable NodeAddress relay, long callId) {
      this.caller = caller;
      this.relay = relay;
      this.callId = callId;
    }

    @Override
    public void onSuccess(Message result) {
      sendReply(caller, relay, new Reply(callId, result, null));
    }

    @Override
    public void onFailure(WulanException failure) {
      sendReply(caller, relay, new Reply(callId, null, failure.getFailure()));
    }

    @Override
    public boolean getAsBoolean() {
      return aborted;
    }

    @Override
    public void reportHeapUsage(HeapUsage usage) {
      scheduler.executeTask(
          () -> {
            if (Feature.HEAP_USAGE_REPORTS.isEnabled(network.getFormatVersion())) {
              router.sendMessage(caller.address(), relay, new UsageReport(callId, usage));
            }
          });
    }
  }

  private static final long TICK_NANOS = Nanos.ofMillis(100);
  private static final int OVERDUE_TICKS = 2;

  /** A call with such a timeout gets its timer only once it is overdue, which most never are. */
  private static final long MIN_DEFERRED_TIMEOUT_NANOS = 2 * OVERDUE_TICKS * TICK_NANOS;

  /** A probe lists only calls of this age, so that it overtakes none that is merely delayed. */
  private static final int MIN_LOST_CALL_TICKS = 5;

  private static final int MAX_PROBED_CALL_COUNT = 1024;

  /** Bounds the IDs of calls whose handler never replies. Beyond it, the oldest count as lost. */
  private static final int MAX_HANDLED_CALL_COUNT = 1 << 17;

  private final Network network;
  private final RelayRouter router;
  private final List<RelayedChannel<?>> channels = new ArrayList<>();
  private final Scheduler scheduler;
  private final Map<Class<?>, BiConsumer<Message, HandledCall>> handlers = new HashMap<>();
  private final Map<Long, PendingCall> pendingCalls = new LinkedHashMap<>();
  private final RepeatedCallFilter repeatedCalls = new RepeatedCallFilter();
  private final SequencedMap<Long, HandledCall> handledCalls = new LinkedHashMap<>();
  private long nextCallId;
  private long tick;
  private boolean tickScheduled;

  /** Call IDs start at {@code bootId}, so that a reply to an earlier process matches no call. */
  public Rpc(Network network, Scheduler scheduler, long bootId) {
    this.network = network;
    this.router =
        new RelayRouter(network, scheduler, bootId, this::handleMessage, this::scheduleTick);
    this.scheduler = scheduler;
    this.nextCallId = bootId;
    for (Class<? extends Message> type :
        List.of(
            Call.class,
            Reply.class,
            Probe.class,
            ProbeReply.class,
            Abort.class,
            Reservation.class,
            UsageReport.class)) {
      network.registerHandler(type, (sender, message) -> handleMessage(sender, null, message));
    }
    network.addDisconnectListener(this::handleDisconnect);
  }

  /** Sets the other nodes that may relay calls. Without any, calls take only direct connections. */
  public void setRelayCandidates(Supplier<List<NodeAddress>> supplier) {
    router.setCandidateSupplier(supplier, false);
  }

  /**
   * As {@link #setRelayCandidates}, but calls stay on a link that only stalls. That suits large
   * transfers, which stall their own link, and are much slower through a relay.
   */
  public void setFallbackRelayCandidates(Supplier<List<NodeAddress>> supplier) {
    router.setCandidateSupplier(supplier, true);
  }

  /**
   * Creates the channel for the messages of {@code type}, of which those of {@code responseType}
   * answer the others. At a relay, a message waits only for those with an equal stream key.
   */
  public <M extends Message> RelayedChannel<M> createChannel(
      Class<M> type, Class<? extends M> responseType, Function<M, Object> getStreamKey) {
    RelayedChannel<M> channel =
        new RelayedChannel<>(network, router, type, responseType, getStreamKey);
    channels.add(channel);
    return channel;
  }

  /**
   * Returns whether {@code failure} is a timeout or a disconnect rather than a handler's answer.
   */
  public static boolean isTransportFailure(WulanException failure) {
    return failure.hasType(TIMEOUT) || failure.hasType(DISCONNECTED) || failure.hasType(ENDED_NODE);
  }

  /**
   * Returns the reply that fails the call of an undecodable message, so that the call is not
   * repeated as a lost one. {@code reader} is at the start of the message. Returns null unless that
   * is a {@link Reply}.
   */
  public static @Nullable Reply replaceUndecodableReply(BinaryReader reader, Exception cause) {
    try {
      return MessageTypes.hasType(reader, Reply.class)
          ? new Reply(
              reader.readLong(),
              null,
              new Failure(
                  500,
                  "transport_serialization_exception",
                  "cannot decode the response of another node: " + cause))
          : null;
    } catch (RuntimeException _) {
      return null;
    }
  }

  /** Registers the one handler of {@code type} and, if it is sealed, of all its subtypes. */
  public <R extends Message, Q extends Request<R>> void registerHandler(
      Class<Q> type, Handler<Q, R> handler) {
    this.<R, Q>registerAbortableHandler(
        type, (sender, request, _, reply) -> handler.handleRequest(sender, request, reply));
  }

  /** As {@link #registerHandler}, for a handler that observes {@link CallHandle#abortCall}. */
  @SuppressWarnings("unchecked")
  public <R extends Message, Q extends Request<R>> void registerAbortableHandler(
      Class<Q> type, AbortableHandler<Q, R> handler) {
    putHandler(
        type,
        (request, call) ->
            handler.handleRequest(call.caller, type.cast(request), call, (Callback<R>) call));
  }

  /** As {@link #registerHandler}, for a handler that needs the ID of the call. */
  @SuppressWarnings("unchecked")
  public <R extends Message, Q extends Request<R>> void registerOrderedHandler(
      Class<Q> type, OrderedHandler<Q, R> handler) {
    putHandler(
        type,
        (request, call) ->
            handler.handleRequest(
                call.caller, call.callId, type.cast(request), (Callback<R>) call));
  }

  private void putHandler(Class<? extends Message> type, BiConsumer<Message, HandledCall> handler) {
    for (Class<?> concreteType : MessageTypes.registerTypes(type)) {
      Object previous = handlers.put(concreteType, handler);
      Invariants.checkInvariant(previous == null, "%s already has a handler", concreteType);
    }
  }

  /**
   * Runs {@code action}, possibly inline, once the queues to {@code destination} have drained: that
   * of the direct connection, and those of its relays.
   */
  public void awaitSent(NodeAddress destination, Runnable action) {
    router.awaitSent(destination, action);
  }

  /** Sends {@code request}. The callback never runs inline, and never runs after cancellation. */
  @SuppressWarnings("unchecked")
  public <R extends Message> CallHandle callNode(
      NodeAddress destination, Request<R> request, long timeoutNanos, Callback<R> callback) {
    MessageTypes.registerTypes(request.getClass());
    PendingCall call = new PendingCall(destination, timeoutNanos, (Callback<Message>) callback);
    long callId = call.callId;
    pendingCalls.put(callId, call);
    try {
      router.sendMessage(destination, call.relay, new Call(callId, request));
    } catch (WulanException refusal) {
      // The request uses something that the cluster's format version lacks.
      scheduler.executeTask(() -> handleReply(new Reply(callId, null, refusal.getFailure())));
    }
    scheduleTick();
    return call;
  }

  private void handleMessage(NodeIdentity sender, @Nullable NodeAddress relay, Message message) {
    // A broken link affects the calls of both ends. A probe must not start probes in return, or two
    // idle nodes would keep each other's routes from expiring.
    if (relay != null && !(message instanceof Probe || message instanceof ProbeReply)) {
      router.addSuspect(sender.address());
    }
    switch (message) {
      case Call call -> handleCall(sender, relay, call);
      case Reply reply -> {
        handleReply(reply);
        router.recordAnswer(sender.address(), relay);
      }
      case Probe _, ProbeReply _ when router.mayHaveOvertaken(sender.address(), relay) -> {}
      case Probe(List<Long> callIds) -> handleProbe(sender, relay, callIds);
      case ProbeReply(List<Long> lostCallIds) -> {
        router.recordAnswer(sender.address(), relay);
        lostCallIds.forEach(
            callId ->
                failCall(
                    callId,
                    DISCONNECTED,
                    "the request to " + sender.address() + " or its response was lost"));
      }
      case Reservation(long callId) -> repeatedCalls.reserveCall(sender.bootId(), callId);
      case Abort(long callId) -> {
        HandledCall call = handledCalls.get(callId);
        if (call != null) {
          call.aborted = true;
        }
      }
      case UsageReport(long callId, HeapUsage usage) -> {
        PendingCall call = pendingCalls.get(callId);
        if (call != null) {
          call.recordUsage(usage);
        }
      }
      default -> channels.forEach(channel -> channel.handleMessage(sender, relay, message));
    }
  }

  private void handleCall(NodeIdentity sender, @Nullable NodeAddress relay, Call call) {
    long callId = call.callId();
    if (!repeatedCalls.acceptCall(sender.bootId(), callId)) {
      return;
    }
    HandledCall reply = new HandledCall(sender, relay, callId);
    handledCalls.put(callId, reply);
    if (handledCalls.size() > MAX_HANDLED_CALL_COUNT) {
      handledCalls.pollFirstEntry();
    }
    BiConsumer<Message, HandledCall> handler = handlers.get(call.request().getClass());
    try {
      if (handler == null) {
        throw new WulanException(
            503,
            "action_not_found_transport_exception",
            "this node does not serve " + call.request().getClass().getSimpleName());
      }
      handler.accept(call.request(), reply);
    } catch (WulanException failure) {
      reply.onFailure(failure);
    }
  }

  /** A call that is reported as lost counts as seen, so that it cannot arrive after its retry. */
  private void handleProbe(NodeIdentity sender, @Nullable NodeAddress relay, List<Long> callIds) {
    List<Long> lostCallIds =
        callIds.stream().filter(callId -> !handledCalls.containsKey(callId)).toList();
    lostCallIds.forEach(callId -> repeatedCalls.acceptCall(sender.bootId(), callId));
    router.sendMessage(sender.address(), relay, new ProbeReply(lostCallIds));
  }

  private void sendReply(NodeIdentity caller, @Nullable NodeAddress relay, Reply reply) {
    handledCalls.remove(reply.callId());
    try {
      router.sendMessage(caller.address(), relay, reply);
    } catch (WulanException refusal) {
      router.sendMessage(
          caller.address(), relay, new Reply(reply.callId(), null, refusal.getFailure()));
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

  private void scheduleTick() {
    if (!tickScheduled) {
      tickScheduled = true;
      scheduler.scheduleTask(TICK_NANOS, this::handleTick);
    }
  }

  private void handleTick() {
    tick++;
    tickScheduled = false;
    Map<NodeAddress, List<PendingCall>> overdueCalls = new LinkedHashMap<>();
    for (PendingCall call : pendingCalls.values()) {
      if (tick - call.startTick < OVERDUE_TICKS) {
        break;
      }
      call.startTimer();
      overdueCalls.computeIfAbsent(call.destination, _ -> new ArrayList<>()).add(call);
    }
    overdueCalls.keySet().forEach(router::addSuspect);
    router.probeSuspects(
        destination -> {
          List<PendingCall> calls = overdueCalls.get(destination);
          return calls == null ? 0 : tick - calls.getFirst().startTick;
        },
        (destination, relay, route) ->
            new Probe(
                overdueCalls.getOrDefault(destination, List.of()).stream()
                    .filter(call -> mayReportAsLost(call, relay, route))
                    .limit(MAX_PROBED_CALL_COUNT)
                    .map(call -> call.callId)
                    .toList()));
    if (!pendingCalls.isEmpty() || router.hasSuspects()) {
      scheduleTick();
    }
  }

  /**
   * Returns whether a probe through {@code relay}, or a direct one if that is null, may list {@code
   * call}. It can overtake a call on another route, so that route must have been abandoned.
   */
  private boolean mayReportAsLost(PendingCall call, @Nullable NodeAddress relay, PeerRoute route) {
    if (tick - call.startTick < MIN_LOST_CALL_TICKS) {
      return false;
    } else if (Objects.equals(call.relay, relay)) {
      return true;
    }
    return call.relay == null
        ? route.isDirectLinkBroken()
        : !call.relay.equals(route.getActiveRelay());
  }

  private void handleDisconnect(NodeAddress address) {
    List<Long> callIds =
        pendingCalls.entrySet().stream()
            .filter(entry -> entry.getValue().getNextHop().equals(address))
            .map(Map.Entry::getKey)
            .toList();
    if (!callIds.isEmpty()) {
      router.addSuspect(address);
    }
    callIds.forEach(
        callId -> failCall(callId, DISCONNECTED, "connection to " + address + " failed"));
  }

  private void failCall(long callId, String type, String reason) {
    PendingCall call = pendingCalls.get(callId);
    if (call != null) {
      removeCall(callId);
      Failure failure = new Failure(503, type, reason);
      call.callback.onFailure(
          (type.equals(DISCONNECTED) ? call.explainLoss(failure) : failure).toException());
    }
  }

  private @Nullable Callback<Message> removeCall(long callId) {
    PendingCall call = pendingCalls.remove(callId);
    if (call == null) {
      return null;
    }
    call.ended = true;
    if (call.timer != null) {
      call.timer.cancelTask();
    }
    return call.callback;
  }
}
