package wulan.coordinator.cluster;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import wulan.lease.LeaseTimeouts;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.WulanException;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.StateChange;
import wulan.state.node.NodeInfo;

/** The applied state and the state lease, as the data loop sees them. */
final class LeasedClusterView implements ClusterView {
  private static final long MIN_LAPSE_WAIT_NANOS = Nanos.ofSeconds(1);

  /** A timer that fires this late shows that the process or its data loop has paused. */
  private static final long PAUSE_NANOS = Nanos.ofMillis(50);

  private final class Waiter {
    final Predicate<ClusterState> condition;
    final Callback<ClusterState> callback;
    Cancellable timer = () -> {};

    Waiter(Predicate<ClusterState> condition, Callback<ClusterState> callback) {
      this.condition = condition;
      this.callback = callback;
    }

    void completeIfSatisfied(Set<Waiter> waiters) {
      if (condition.test(state) && waiters.remove(this)) {
        timer.cancelTask();
        callback.onSuccess(state);
      }
    }
  }

  private final Scheduler scheduler;
  private final NodeIdentity identity;
  private final List<Listener> listeners = new ArrayList<>();
  private final Set<Waiter> stateWaiters = new LinkedHashSet<>();
  private final Set<Waiter> leaseWaiters = new LinkedHashSet<>();

  private final AtomicLong listenerNanos = new AtomicLong();
  private volatile ClusterState state = ClusterState.EMPTY;

  /** The latest state that the listeners have seen. Only its version is reported to the master. */
  private volatile ClusterState visibleState = ClusterState.EMPTY;

  private volatile boolean online;
  private volatile boolean surrendered;
  private volatile boolean hasLeaseWaiters;

  // Written on the control loop.
  private volatile long leaseExpiryNanos;

  LeasedClusterView(Scheduler scheduler, NodeIdentity identity) {
    this.scheduler = scheduler;
    this.identity = identity;
  }

  @Override
  public ClusterState getState() {
    return state;
  }

  @Override
  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  @Override
  public void awaitState(
      Predicate<ClusterState> condition, long timeoutNanos, Callback<ClusterState> callback) {
    if (condition.test(state)) {
      callback.onSuccess(state);
    } else {
      addWaiter(
          stateWaiters,
          new Waiter(condition, callback),
          timeoutNanos,
          "timeout_exception",
          "the expected cluster state was not applied");
    }
  }

  @Override
  public void awaitLease(long timeoutNanos, Callback<ClusterState> callback) {
    long arrivalNanos = scheduler.getLeaseNanos();
    if (isCovered(arrivalNanos)) {
      callback.onSuccess(state);
      return;
    }
    long waitNanos = hasRecentLease() ? Math.max(MIN_LAPSE_WAIT_NANOS, timeoutNanos) : timeoutNanos;
    awaitCoverage(
        arrivalNanos,
        waitNanos,
        Callback.createCallback(
            callback::onSuccess,
            failure -> {
              // After a pause of this process, the timer fires before a renewal can arrive.
              if (scheduler.getLeaseNanos() - arrivalNanos - waitNanos >= PAUSE_NANOS) {
                awaitCoverage(arrivalNanos, MIN_LAPSE_WAIT_NANOS, callback);
              } else {
                callback.onFailure(failure);
              }
            }));
  }

  @Override
  public void awaitLeaseUntilTimeout(long timeoutNanos, Callback<ClusterState> callback) {
    awaitCoverage(scheduler.getLeaseNanos(), timeoutNanos, callback);
  }

  private void awaitCoverage(
      long arrivalNanos, long timeoutNanos, Callback<ClusterState> callback) {
    if (isCovered(arrivalNanos)) {
      callback.onSuccess(state);
      return;
    }
    Waiter waiter = new Waiter(_ -> isCovered(arrivalNanos), callback);
    addWaiter(
        leaseWaiters,
        waiter,
        timeoutNanos,
        "cluster_block_exception",
        "blocked by: [SERVICE_UNAVAILABLE/2/no cluster-manager]; neither most masters nor most data nodes that are lease witnesses confirmed this node's cluster state");
    hasLeaseWaiters = true;
    // The control loop can have extended the lease before it saw the flag.
    waiter.completeIfSatisfied(leaseWaiters);
  }

  @Override
  public boolean hasLease() {
    return isCovered(scheduler.getLeaseNanos());
  }

  @Override
  public boolean hasRecentLease() {
    long graceEndNanos =
        leaseExpiryNanos == 0 ? 0 : leaseExpiryNanos + LeaseTimeouts.HEALTH_GRACE_NANOS;
    return online && !surrendered && scheduler.getLeaseNanos() < graceEndNanos;
  }

  /** Returns the time since the start of the round that gave the latest lease. Thread-safe. */
  long getRenewalAgeNanos() {
    long expiryNanos = leaseExpiryNanos;
    return expiryNanos == 0
        ? Long.MAX_VALUE
        : scheduler.getLeaseNanos() - expiryNanos + LeaseTimeouts.LEASE_NANOS;
  }

  /** Returns whether a request that arrived at {@code arrivalNanos} can be served now. */
  private boolean isCovered(long arrivalNanos) {
    return online && !surrendered && arrivalNanos < leaseExpiryNanos;
  }

  /** Callable from any thread. */
  ClusterState getVisibleState() {
    return visibleState;
  }

  /** Callable from any thread. */
  boolean isSurrendered() {
    return surrendered;
  }

  /** Callable from any thread. */
  long getListenerNanos() {
    return listenerNanos.get();
  }

  /**
   * Makes {@code newState} visible. States from before this process first joined are withheld: they
   * describe an earlier process.
   */
  void publishState(ClusterState newState, @Nullable List<StateChange> changes) {
    NodeInfo localNode = newState.findProcess(identity);
    ClusterState previous = state;
    if (localNode == null && previous.version() == 0) {
      visibleState = newState;
      return;
    }
    long startNanos = scheduler.getNanos();
    state = newState;
    boolean nowOnline = localNode != null && localNode.online();
    online = online && nowOnline;
    for (Listener listener : listeners) {
      listener.onStateApplied(previous, newState, previous.version() == 0 ? null : changes);
    }
    // Other threads read the lease, and rely on what the listeners have done.
    visibleState = newState;
    online = nowOnline;
    listenerNanos.addAndGet(scheduler.getNanos() - startNanos);
    completeWaiters(stateWaiters);
    completeWaiters(leaseWaiters);
  }

  /** Takes the {@linkplain LeaseHolder#getExpiryNanos end of the lease}. Control loop only. */
  void extendLease(long expiryNanos) {
    if (expiryNanos > leaseExpiryNanos) {
      leaseExpiryNanos = expiryNanos;
      notifyLeaseWaiters();
    }
  }

  private void notifyLeaseWaiters() {
    if (hasLeaseWaiters) {
      scheduler.executeTask(
          () -> {
            completeWaiters(leaseWaiters);
            hasLeaseWaiters = !leaseWaiters.isEmpty();
          });
    }
  }

  /** Ends this process's lease, and its replies to the lease requests of other nodes, for good. */
  void surrenderLease() {
    surrendered = true;
  }

  private void addWaiter(
      Set<Waiter> waiters, Waiter waiter, long timeoutNanos, String failureType, String reason) {
    waiters.add(waiter);
    waiter.timer =
        scheduler.scheduleTask(
            timeoutNanos,
            () -> {
              waiters.remove(waiter);
              waiter.callback.onFailure(
                  new WulanException(
                      503,
                      failureType,
                      reason + " within " + Nanos.toMillis(timeoutNanos) + " ms"));
            });
  }

  private static void completeWaiters(Set<Waiter> waiters) {
    List.copyOf(waiters).forEach(waiter -> waiter.completeIfSatisfied(waiters));
  }
}
