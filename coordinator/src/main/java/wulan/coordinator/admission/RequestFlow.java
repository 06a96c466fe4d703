package wulan.coordinator.admission;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;

/**
 * The running and the waiting requests of one kind on this node, and of one index or of the
 * {@linkplain Key#isPool pool}. Its controller's loop only, unless noted.
 */
final class RequestFlow {
  record Key(RequestKind kind, @Nullable String indexName) {
    /** Returns whether the flow has the requests of all indices. */
    boolean isPool() {
      return indexName == null;
    }
  }

  /** A request that has not started. */
  static final class Waiter {
    final AdmissionController.Request request;
    final long arrivalNanos;
    final Runnable start;
    final Consumer<WulanException> refuse;
    Cancellable timeout = () -> {};

    Waiter(
        AdmissionController.Request request,
        long arrivalNanos,
        Runnable start,
        Consumer<WulanException> refuse) {
      this.request = request;
      this.arrivalNanos = arrivalNanos;
      this.start = start;
      this.refuse = refuse;
    }
  }

  /**
   * The headroom of all nodes together, in items and at least in requests. Each node gets its
   * share, so the sum of the limits does not grow with the number of nodes.
   */
  private static final double CLUSTER_HEADROOM_ITEM_COUNT = 256;

  private static final double MIN_CLUSTER_HEADROOM = 4;

  /**
   * The cost of a search is not known from its size, so its service time bounds the headroom too.
   */
  private static final double CLUSTER_HEADROOM_SEARCH_NANOS = Nanos.ofMillis(200);

  /** The pool accepts a longer delay, so that the indices with many requests are limited first. */
  private static final int POOL_DELAY_FACTOR = 4;

  /**
   * The pools of all nodes together always run this many requests, and each at least one. A delay
   * with fewer comes from expensive requests, which their own indices' limits hold back.
   */
  private static final int MIN_CLUSTER_POOL_COUNT = 192;

  /** The limit is removed when no request has reached it for this long. */
  private static final long LIMIT_EXPIRY_NANOS = Nanos.ofSeconds(1);

  /** A slowdown ends when no request has been delayed for this long. */
  private static final long SLOWDOWN_EXPIRY_NANOS = Nanos.ofSeconds(3);

  /**
   * A request that runs this long, and this many mean latencies, waits for an unavailable shard.
   */
  private static final long MIN_BLOCKED_NANOS = Nanos.ofSeconds(1);

  private static final int BLOCKED_LATENCY_FACTOR = 4;
  private static final long DELAY_MEMORY_NANOS = Nanos.ofMillis(200);
  private static final long MAX_PACING_NANOS = Nanos.ofSeconds(2);
  private static final double ITEM_COUNT_SMOOTHING_FACTOR = 0.1;

  final Key key;

  /** Shared by the flows of one kind, because a flow exists only while it has requests. */
  final SurgeDetector surgeDetector;

  /** In a pool, the refusals that {@link #surgeDetector} has not yet counted. Thread-safe. */
  final AtomicInteger precheckRefusalCount = new AtomicInteger();

  /** The sum of {@link AdmissionController.Request#waitingWeight} over the waiters. */
  long waitingWeight;

  private final ConcurrencyLimit limit;
  private final StartWindow startWindow = new StartWindow();
  private final LatencyBaseline baseline = new LatencyBaseline();
  private final OverloadDetector detector = new OverloadDetector();
  private final SequencedSet<Waiter> waiters = new LinkedHashSet<>();

  /** The running requests that count toward the limit, oldest first. A blocked one does not. */
  private final SequencedSet<Permit> countedPermits = new LinkedHashSet<>();

  /** Under overload, the number of further requests that can expect to start or wait. */
  private final AtomicInteger openSlotCount = new AtomicInteger();

  private volatile boolean prechecksRequests;
  private int runningCount;
  private double meanItemCount;
  private long limitReachedNanos;
  private long delayMemoryEndNanos;

  /** Until this time, a pool leaves delays to the limit of the index with most of its requests. */
  private long dominatedUntilNanos;

  /** A limit below 1 leaves a pause after each request, which ends at this time. */
  private long pauseEndNanos;

  private @Nullable Slowdown slowdown;

  /** Whether the current limit has seen an overload, whose renewal then needs no slowdown first. */
  private boolean hasBeenOverloaded;

  RequestFlow(Key key, SurgeDetector surgeDetector, long nowNanos) {
    this.surgeDetector = surgeDetector;
    this.key = key;
    limit = new ConcurrencyLimit(nowNanos);
  }

  boolean isOverloaded() {
    return detector.isOverloaded();
  }

  /** Tells a pool that a request of {@code flow} arrives. */
  void recordArrival(RequestFlow flow, long nowNanos) {
    if (flow.slowdown != null && slowdown == null && !hasBeenOverloaded) {
      // Its own limit would hold this node back against those whose pools have none.
      slowdown = new Slowdown(nowNanos);
      limitReachedNanos = nowNanos;
    }
    if (flow.runningCount > ConcurrencyLimit.MAX_UNLIMITED_COUNT
        && 2 * flow.runningCount > runningCount + waiters.size()) {
      dominatedUntilNanos = nowNanos + DELAY_MEMORY_NANOS;
    }
  }

  /** Returns whether {@link #updateLimit} and the waiters need a timer. */
  boolean isCongested() {
    return limit.isLimited() || !waiters.isEmpty() || slowdown != null;
  }

  boolean isUnused() {
    return runningCount == 0 && !isCongested();
  }

  @Nullable Waiter findFirstWaiter() {
    return waiters.isEmpty() ? null : waiters.getFirst();
  }

  /**
   * Returns the waiter that starts next. While the backlog grows, that is the newest one: the
   * oldest are late already, and are refused if the growth turns out to be overload. A slowdown
   * keeps the order, because it judges the waits.
   */
  Waiter selectWaiter(long nowNanos, long maxWaitNanos) {
    return slowdown == null
            && detector.isGrowing()
            && nowNanos - waiters.getFirst().arrivalNanos > maxWaitNanos
        ? waiters.getLast()
        : waiters.getFirst();
  }

  /** Returns whether the limit lets {@code request} start. */
  boolean hasFreePermit(AdmissionController.Request request, long nowNanos, ClusterState state) {
    if (slowdown != null) {
      return countedPermits.size()
          < (key.isPool() ? 2 : 1)
              * slowdown.computeLimit(Math.max(1, state.nodes().size()), meanItemCount, nowNanos);
    } else if (!limit.isLimited()) {
      return key.isPool()
          || startWindow.admitsRequest(
              request,
              countedPermits.size(),
              meanItemCount,
              nowNanos < delayMemoryEndNanos,
              nowNanos)
          || key.kind.getMaxWaitNanos(state) < 0;
    } else if (key.isPool()
        && countedPermits.size()
            < Math.ceilDiv(MIN_CLUSTER_POOL_COUNT, Math.max(1, state.nodes().size()))) {
      return true;
    } else if (countedPermits.size() < limit.getLimit() && nowNanos >= pauseEndNanos) {
      return true;
    }
    limit.recordLimitReached();
    limitReachedNanos = nowNanos;
    return false;
  }

  /** Under overload, only as many requests wait as keep the permits in use. */
  boolean isQueueFull() {
    return isOverloaded() && waiters.size() >= getOverloadQueueLength();
  }

  /** Returns false if a request that arrives now would be refused anyway. Thread-safe. */
  boolean tryPassPrecheck() {
    return !prechecksRequests || openSlotCount.getAndDecrement() > 0;
  }

  void addWaiter(Waiter waiter) {
    waiters.add(waiter);
    waitingWeight += waiter.request.waitingWeight();
    publishOpenSlots();
  }

  void removeWaiter(Waiter waiter) {
    waiters.remove(waiter);
    waiter.timeout.cancelTask();
    waitingWeight -= waiter.request.waitingWeight();
    if (waiters.isEmpty()) {
      detector.forgetGrowth();
    }
    publishOpenSlots();
  }

  Permit acquirePermit(int itemCount, long arrivalNanos, long nowNanos) {
    Permit permit = new Permit(arrivalNanos, nowNanos, runningCount, isOverloaded());
    countedPermits.add(permit);
    runningCount++;
    meanItemCount +=
        (meanItemCount == 0 ? 1 : ITEM_COUNT_SMOOTHING_FACTOR) * (itemCount - meanItemCount);
    publishOpenSlots();
    return permit;
  }

  /** {@code toleratesGrowth} is set while a growing backlog has another cause than overload. */
  void releasePermit(Permit permit, long nowNanos, ClusterState state, boolean toleratesGrowth) {
    runningCount--;
    countedPermits.remove(permit);
    if (key.isPool() && !permit.rejected) {
      surgeDetector.recordCompletion(
          permit.delayNanos > key.kind.getTargetDelayNanos(state) / 8, nowNanos);
    }
    if (!key.isPool() && permit.delayNanos >= 0) {
      addUnreportedDelay(permit, nowNanos);
    }
    long targetDelayNanos = getTargetDelayNanos(state);
    if (permit.rejected || permit.delayNanos > targetDelayNanos) {
      delayMemoryEndNanos = nowNanos + DELAY_MEMORY_NANOS;
      if (slowdown != null) {
        limitReachedNanos = nowNanos;
      }
    } else if (!limit.isLimited() && !waiters.isEmpty()) {
      startWindow.recordUndelayedResponse();
    }
    if (permit.rejected || permit.delayNanos >= 0) {
      long latencyNanos = nowNanos - permit.startNanos;
      boolean ignoresDelay = !limit.isLimited() && nowNanos < dominatedUntilNanos;
      if (!permit.rejected) {
        limit.recordServed(
            latencyNanos, permit.delayNanos, ignoresDelay ? Long.MAX_VALUE : targetDelayNanos);
      } else if (!ignoresDelay) {
        limit.recordRejected();
      }
      if (slowdown != null && !permit.rejected) {
        slowdown.recordResponse(
            permit.arrivalNanos,
            permit.startNanos - permit.arrivalNanos + permit.delayNanos,
            !waiters.isEmpty(),
            nowNanos);
      }
      if (limit.isRoundOver(nowNanos)) {
        finishRound(nowNanos, state, toleratesGrowth);
      }
      double pauseNanos = (double) latencyNanos * (1 / limit.getLimit() - 1);
      pauseEndNanos = nowNanos + Math.clamp((long) pauseNanos, 0, MAX_PACING_NANOS);
    }
    publishOpenSlots();
  }

  private void addUnreportedDelay(Permit permit, long nowNanos) {
    long latencyNanos = nowNanos - permit.startNanos;
    boolean isLoaded = permit.concurrentCount >= LatencyBaseline.MIN_LOADED_COUNT;
    if (!isOverloaded() && !surgeDetector.isSurge(nowNanos)) {
      baseline.recordLatency(latencyNanos, permit.delayNanos);
    } else if (isLoaded) {
      permit.delayNanos = baseline.estimateDelayNanos(latencyNanos, permit.delayNanos);
    } else {
      // The queues can be full of the requests of other nodes.
      baseline.recordLatency(
          latencyNanos, baseline.estimateDelayNanos(latencyNanos, permit.delayNanos));
    }
  }

  /** Applies what depends only on the time. */
  void updateLimit(long nowNanos, ClusterState state) {
    uncountBlockedPermits(nowNanos);
    if (key.kind.getMaxWaitNanos(state) < 0
        || (waiters.isEmpty() && nowNanos - limitReachedNanos > LIMIT_EXPIRY_NANOS)) {
      limit.removeLimit();
      hasBeenOverloaded = false;
      detector.endOverload();
      if (slowdown != null
          && (key.kind.getMaxWaitNanos(state) < 0
              || nowNanos - limitReachedNanos > SLOWDOWN_EXPIRY_NANOS)) {
        slowdown = null;
      }
    }
    publishOpenSlots();
  }

  String describeRequests() {
    return key.kind.getPluralName()
        + (key.isPool() ? " of all indices" : " of [" + key.indexName + "]");
  }

  private long getTargetDelayNanos(ClusterState state) {
    int factor = key.isPool() ? POOL_DELAY_FACTOR : 1;
    return factor * Math.min(key.kind.getTargetDelayNanos(state), Long.MAX_VALUE / factor);
  }

  /** Returns the headroom of all nodes together, in requests. */
  private double computeClusterHeadroom() {
    double headroom = CLUSTER_HEADROOM_ITEM_COUNT / Math.max(1, meanItemCount);
    if (key.kind == RequestKind.SEARCH) {
      headroom = Math.min(headroom, CLUSTER_HEADROOM_SEARCH_NANOS / limit.getMeanServiceNanos());
    }
    return Math.max(MIN_CLUSTER_HEADROOM, headroom);
  }

  private void finishRound(long nowNanos, ClusterState state, boolean toleratesGrowth) {
    int nodeCount = Math.max(1, state.nodes().size());
    double headroom = computeClusterHeadroom() / nodeCount;
    if (waiters.isEmpty()) {
      startWindow.recordRoundWithoutWaiters(countedPermits.size());
    }
    if (!limit.isLimited() && slowdown == null) {
      limitReachedNanos = nowNanos;
    }
    uncountBlockedPermits(nowNanos);
    limit.finishRound(nowNanos, countedPermits.size(), getTargetDelayNanos(state), headroom);
    if (toleratesGrowth) {
      detector.forgetGrowth();
    } else if (slowdown != null
        && limit.isLimited()
        && slowdown.isOverload(surgeDetector.isSurge(nowNanos))) {
      detector.startOverload(nowNanos);
    } else if (!waiters.isEmpty()) {
      recordBacklog(nowNanos, state, nodeCount);
    }
    if (isOverloaded()) {
      slowdown = null;
      hasBeenOverloaded = true;
    }
  }

  private void recordBacklog(long nowNanos, ClusterState state, int nodeCount) {
    int backlog = runningCount + waiters.size();
    long maxWaitNanos =
        Math.max(
            key.kind.getMaxWaitNanos(state),
            slowdown == null ? 0 : Slowdown.MAX_ADMISSION_WAIT_NANOS);
    detector.recordRound(
        nowNanos,
        backlog,
        limit.isLimited()
            && backlog > key.kind.getToleratedCount(nodeCount)
            && nowNanos - waiters.getFirst().arrivalNanos > maxWaitNanos);
    // Imports always keep their limit, which protects the other writes.
    if (isOverloaded()
        && slowdown == null
        && !hasBeenOverloaded
        && key.kind != RequestKind.IMPORT
        && !surgeDetector.isSurge(nowNanos)) {
      detector.endOverload();
      slowdown = new Slowdown(nowNanos);
    }
  }

  /** While responses report delays, an old request is more likely queued than blocked. */
  private void uncountBlockedPermits(long nowNanos) {
    if (nowNanos < delayMemoryEndNanos) {
      return;
    }
    long blockedNanos =
        Math.max(MIN_BLOCKED_NANOS, BLOCKED_LATENCY_FACTOR * limit.getMeanLatencyNanos());
    while (!countedPermits.isEmpty()
        && nowNanos - countedPermits.getFirst().startNanos > blockedNanos) {
      countedPermits.removeFirst();
    }
  }

  private int getOverloadQueueLength() {
    return (int) Math.ceil(limit.getLimit() / 2);
  }

  private void publishOpenSlots() {
    if (isOverloaded()) {
      int freePermitCount = Math.max(0, (int) Math.ceil(limit.getLimit()) - countedPermits.size());
      openSlotCount.set(freePermitCount + getOverloadQueueLength() - waiters.size());
      prechecksRequests = true;
    } else if (prechecksRequests) {
      prechecksRequests = false;
    }
  }
}
