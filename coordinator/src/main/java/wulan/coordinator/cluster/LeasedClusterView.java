package wulan.coordinator.cluster;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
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
  /** A lease that takes effect once {@code version} is applied. */
  private record Grant(long version, long expiryNanos) {}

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
  private final List<Grant> pendingGrants = new ArrayList<>();
  private final AtomicLong listenerNanos = new AtomicLong();
  private volatile ClusterState state = ClusterState.EMPTY;
  private volatile boolean online;
  private volatile long leaseExpiryNanos;
  private volatile boolean surrendered;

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
    if (hasLease()) {
      callback.onSuccess(state);
    } else {
      addWaiter(
          leaseWaiters,
          new Waiter(_ -> hasLease(), callback),
          timeoutNanos,
          "cluster_block_exception",
          "blocked by: [SERVICE_UNAVAILABLE/2/no cluster-manager]; neither a master nor most data nodes confirmed this node's cluster state");
    }
  }

  @Override
  public boolean hasLease() {
    return online && !surrendered && scheduler.getNanos() < leaseExpiryNanos;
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
    online = nowOnline;
    activateGrants();
    listenerNanos.addAndGet(scheduler.getNanos() - startNanos);
    completeWaiters(stateWaiters);
    completeWaiters(leaseWaiters);
  }

  /**
   * Records that no state after {@code version} is acknowledged without this node before expiry.
   */
  void grantLease(long version, long expiryNanos) {
    pendingGrants.add(new Grant(version, expiryNanos));
    activateGrants();
    completeWaiters(leaseWaiters);
  }

  /** Ends the lease for the rest of this process's life. */
  void surrenderLease() {
    surrendered = true;
  }

  private void activateGrants() {
    long now = scheduler.getNanos();
    long version = state.version();
    leaseExpiryNanos =
        pendingGrants.stream()
            .filter(grant -> grant.version() <= version)
            .mapToLong(Grant::expiryNanos)
            .reduce(leaseExpiryNanos, Math::max);
    pendingGrants.removeIf(grant -> grant.version() <= version || grant.expiryNanos() < now);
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
