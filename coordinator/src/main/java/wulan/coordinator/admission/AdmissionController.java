package wulan.coordinator.admission;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import wulan.coordinator.admission.RequestFlow.Waiter;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.runtime.memory.FairShares;
import wulan.runtime.network.Lane;
import wulan.runtime.task.LoopLagMeter;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.index.IndexState;

/**
 * Admits the requests that one loop of this node coordinates. A refused request has done no work.
 *
 * <p>The requests of one kind and one index form a flow. A request starts if its flow is within its
 * {@link ConcurrencyLimit} and its share of the capacity. Otherwise it waits here, where it can
 * still be refused, and not in the queues of the data nodes, where it would delay other indices.
 * Once the {@link OverloadDetector} has found a flow overloaded, its requests wait only briefly.
 *
 * <p>A node of a large cluster runs too few requests of most indices to limit each. So a request
 * also passes the <em>pool</em> of its kind, which is one flow for all indices.
 *
 * <p>The loop only, unless noted.
 */
public final class AdmissionController {
  /**
   * What a request needs.
   *
   * @param indexExpression a request for several indices counts toward the first
   * @param itemCount its work, in documents
   * @param weight its part of the capacity while it runs
   * @param waitingWeight the same while it waits; a flow's waiters can weigh the capacity again
   * @param maxWaitNanos how long it can wait without overload
   */
  public record Request(
      RequestKind kind,
      String indexExpression,
      int itemCount,
      long weight,
      long waitingWeight,
      long maxWaitNanos) {}

  private static final long TICK_NANOS = Nanos.ofMillis(20);

  /** The time that a backlog gets to stop growing after a failover. */
  private static final long FAILOVER_GRACE_NANOS = Nanos.ofSeconds(5);

  private final Scheduler scheduler;
  private final Supplier<ClusterState> stateSupplier;
  private final LoopLagMeter loopLag;
  private final long capacity;
  private final FairShares<RequestFlow> shares;

  /** Has every flow of an index that is not {@link RequestFlow#isUnused}. */
  private final Map<RequestFlow.Key, RequestFlow> flows = new ConcurrentHashMap<>();

  /** Not modified after the constructor. */
  private final Map<RequestKind, RequestFlow> pools = new EnumMap<>(RequestKind.class);

  /** Has every flow that {@link RequestFlow#isCongested}. */
  private final SequencedSet<RequestFlow> congestedFlows = new LinkedHashSet<>();

  private long graceEndNanos;
  private boolean tickScheduled;
  private boolean serviceScheduled;

  /**
   * {@code stateSupplier} is thread-safe. {@code capacity} has the unit of the weights, and {@code
   * shareFactor} divides it among the flows as in {@link FairShares}.
   */
  public AdmissionController(
      Lane lane, Supplier<ClusterState> stateSupplier, long capacity, int shareFactor) {
    this.scheduler = lane.scheduler();
    this.stateSupplier = stateSupplier;
    this.loopLag = lane.lagMeter();
    this.capacity = capacity;
    shares = new FairShares<>(() -> capacity, shareFactor);
    for (RequestKind kind : RequestKind.values()) {
      long nowNanos = scheduler.getNanos();
      pools.put(
          kind,
          new RequestFlow(new RequestFlow.Key(kind, null), new SurgeDetector(nowNanos), nowNanos));
    }
  }

  /** Throws a 429 if a request would be refused anyway, which saves parsing it. Thread-safe. */
  public void precheckRequest(RequestKind kind, String indexExpression) {
    RequestFlow flow = flows.get(createKey(kind, indexExpression));
    RequestFlow pool = getPool(kind);
    RequestFlow fullFlow =
        flow != null && !flow.tryPassPrecheck() ? flow : pool.tryPassPrecheck() ? null : pool;
    if (fullFlow != null) {
      pool.precheckRefusalCount.incrementAndGet();
      throw createOverloadFailure(fullFlow);
    }
  }

  /**
   * Runs {@code action}, possibly inline, or fails {@code callback} with a 429. The action must not
   * throw, and must complete the callback that it gets, which releases its permit.
   */
  public <T> void admitRequest(
      Request request, Callback<T> callback, BiConsumer<Permit, Callback<T>> action) {
    long nowNanos = scheduler.getNanos();
    RequestFlow pool = getPool(request.kind);
    pool.surgeDetector.recordArrivals(1 + pool.precheckRefusalCount.getAndSet(0), nowNanos);
    RequestFlow flow =
        flows.computeIfAbsent(
            createKey(request.kind, request.indexExpression),
            key -> new RequestFlow(key, pool.surgeDetector, nowNanos));
    admitToFlow(
        flow, request, callback, permit -> startRequest(flow, request, permit, callback, action));
  }

  /** Passes a permit of {@code flow} to {@code start}, possibly inline, or fails the callback. */
  private void admitToFlow(
      RequestFlow flow, Request request, Callback<?> callback, Consumer<Permit> start) {
    long nowNanos = scheduler.getNanos();
    boolean fitsCapacity = fitsCapacity(flow, request);
    if (flow.findFirstWaiter() == null
        && fitsCapacity
        && flow.hasFreePermit(request, nowNanos, stateSupplier.get())) {
      start.accept(flow.acquirePermit(request.itemCount, nowNanos, nowNanos));
    } else if (flow.isQueueFull()) {
      callback.onFailure(createOverloadFailure(flow));
    } else if ((!fitsCapacity && request.kind != RequestKind.IMPORT)
        || flow.waitingWeight + request.waitingWeight > capacity) {
      // An import waits for capacity, because bulk helpers send several large requests at once,
      // and do not repeat one that is refused as a whole.
      WulanException failure = createCapacityFailure(flow, request);
      registerFlow(flow);
      callback.onFailure(failure);
    } else {
      addWaiter(
          flow,
          new Waiter(
              request,
              nowNanos,
              () ->
                  start.accept(
                      flow.acquirePermit(request.itemCount, nowNanos, scheduler.getNanos())),
              callback::onFailure));
    }
  }

  /** Keeps the requests that a failover has delayed from counting as overload. */
  public void recordFailover() {
    graceEndNanos = scheduler.getNanos() + FAILOVER_GRACE_NANOS;
  }

  private RequestFlow.Key createKey(RequestKind kind, String indexExpression) {
    int commaIndex = indexExpression.indexOf(',');
    String name = commaIndex < 0 ? indexExpression : indexExpression.substring(0, commaIndex);
    List<IndexState> aliasedIndices = stateSupplier.get().getAliasedIndices(name);
    return new RequestFlow.Key(
        kind, aliasedIndices.isEmpty() ? name : aliasedIndices.getFirst().metadata().name());
  }

  private RequestFlow getPool(RequestKind kind) {
    return requireNonNull(pools.get(kind));
  }

  /** A request in a pool already has its part of the capacity. */
  private boolean fitsCapacity(RequestFlow flow, Request request) {
    return flow.key.isPool() || shares.hasCapacity(flow, request.weight);
  }

  /** Starts a request that has {@code permit} of its index's {@code flow}. */
  private <T> void startRequest(
      RequestFlow flow,
      Request request,
      Permit permit,
      Callback<T> callback,
      BiConsumer<Permit, Callback<T>> action) {
    FairShares<RequestFlow>.Claim claim = shares.claimAmount(flow, request.weight);
    Callback<T> releasingCallback =
        callback.runBefore(
            () -> {
              claim.close();
              finishRequest(flow, permit);
            });
    RequestFlow pool = getPool(request.kind);
    pool.recordArrival(flow, permit.startNanos);
    long maxWaitNanos =
        Math.max(0, request.maxWaitNanos - (permit.startNanos - permit.arrivalNanos));
    admitToFlow(
        pool,
        new Request(request.kind, request.indexExpression, request.itemCount, 0, 0, maxWaitNanos),
        releasingCallback,
        poolPermit ->
            action.accept(
                permit,
                releasingCallback.runBefore(
                    () -> {
                      poolPermit.copyReports(permit);
                      finishRequest(pool, poolPermit);
                    })));
  }

  private void finishRequest(RequestFlow flow, Permit permit) {
    if (permit.delayNanos >= 0) {
      permit.delayNanos += loopLag.sampleBacklogNanos();
    }
    long nowNanos = scheduler.getNanos();
    flow.releasePermit(permit, nowNanos, stateSupplier.get(), nowNanos < graceEndNanos);
    registerFlow(flow);
    if (!serviceScheduled && !congestedFlows.isEmpty()) {
      serviceScheduled = true;
      scheduler.executeTask(
          () -> {
            serviceScheduled = false;
            serveWaiters();
          });
    }
  }

  private void addWaiter(RequestFlow flow, Waiter waiter) {
    flow.addWaiter(waiter);
    waiter.timeout =
        scheduler.scheduleTask(
            waiter.request.maxWaitNanos,
            () -> {
              flow.removeWaiter(waiter);
              waiter.refuse.accept(
                  fitsCapacity(flow, waiter.request)
                      ? createOverloadFailure(flow)
                      : createCapacityFailure(flow, waiter.request));
            });
    registerFlow(flow);
  }

  /** Restores the invariants of {@link #flows} and {@link #congestedFlows}. */
  private void registerFlow(RequestFlow flow) {
    if (flow.isCongested()) {
      congestedFlows.add(flow);
      scheduleTick();
    } else {
      congestedFlows.remove(flow);
      if (flow.isUnused()) {
        flows.remove(flow.key, flow);
      }
    }
  }

  private void scheduleTick() {
    if (!tickScheduled) {
      tickScheduled = true;
      scheduler.scheduleTask(
          TICK_NANOS,
          () -> {
            tickScheduled = false;
            congestedFlows.forEach(
                flow -> flow.updateLimit(scheduler.getNanos(), stateSupplier.get()));
            serveWaiters();
          });
    }
  }

  /** The flows take turns in being first, because they compete for the capacity. */
  private void serveWaiters() {
    if (!congestedFlows.isEmpty()) {
      congestedFlows.addLast(congestedFlows.getFirst());
    }
    for (RequestFlow flow : List.copyOf(congestedFlows)) {
      serveWaiters(flow);
      registerFlow(flow);
    }
  }

  private void serveWaiters(RequestFlow flow) {
    long nowNanos = scheduler.getNanos();
    ClusterState state = stateSupplier.get();
    long maxWaitNanos = flow.key.kind().getMaxWaitNanos(state);
    for (Waiter oldest = flow.findFirstWaiter(); oldest != null; oldest = flow.findFirstWaiter()) {
      Waiter next = flow.selectWaiter(nowNanos, maxWaitNanos);
      if (flow.isOverloaded() && nowNanos - oldest.arrivalNanos > maxWaitNanos) {
        flow.removeWaiter(oldest);
        oldest.refuse.accept(createOverloadFailure(flow));
      } else if (fitsCapacity(flow, next.request)
          && flow.hasFreePermit(next.request, nowNanos, state)) {
        flow.removeWaiter(next);
        next.start.run();
      } else {
        return;
      }
    }
  }

  private static WulanException createOverloadFailure(RequestFlow flow) {
    return WulanException.createRejection(
        "the cluster is overloaded: "
            + flow.describeRequests()
            + " arrive faster than they complete; the request had no effect");
  }

  private WulanException createCapacityFailure(RequestFlow flow, Request request) {
    return WulanException.createRejection(
        "rejected execution of coordinating operation: the running %s hold %d of this node's %d %s, and %d more exceed their share; the request had no effect"
            .formatted(
                flow.describeRequests(),
                shares.getHeldAmount(flow),
                capacity,
                request.kind == RequestKind.SEARCH ? "searches" : "bytes",
                request.weight));
  }
}
