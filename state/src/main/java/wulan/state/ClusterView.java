package wulan.state;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Callback;

/** The committed cluster state as this node has applied it. Data loop only, unless noted. */
public interface ClusterView {
  /** Observes applied states in version order, on the data loop. Must not block. */
  @FunctionalInterface
  interface Listener {
    /** {@code changes} lead from {@code previous} to {@code current}; null after a snapshot. */
    void onStateApplied(
        ClusterState previous, ClusterState current, @Nullable List<StateChange> changes);
  }

  /** Returns the latest applied state. Callable from any thread. */
  ClusterState getState();

  /**
   * Returns whether this node holds the state lease. If so, the listeners have seen every state
   * that the lease covers. A short pause ends a lease, so a request that finds none must call
   * {@link #awaitLease} instead of failing. Callable from any thread.
   */
  boolean hasLease();

  /**
   * Returns whether this node has held the state lease within the last few seconds. That is a
   * measure of health, and permits no answer from the state. Callable from any thread.
   */
  default boolean hasRecentLease() {
    return hasLease();
  }

  /** Adds a listener for the life of the node. */
  void addListener(Listener listener);

  /**
   * Calls back once {@code condition} holds, inline if it already does. Fails with a 503 {@code
   * timeout_exception} after {@code timeoutNanos}.
   */
  void awaitState(
      Predicate<ClusterState> condition, long timeoutNanos, Callback<ClusterState> callback);

  /**
   * Calls back once a state lease covers the time of this call, inline if one already does. The
   * lease can have ended by then. Fails with a 503 {@code cluster_block_exception} after {@code
   * timeoutNanos}. While {@link #hasRecentLease} holds, the timeout is at least 1 s, so that a
   * short one does not turn a lapse into a failure. If it expires during a pause of this process,
   * it is extended once by 1 s. Every client request starts here.
   */
  void awaitLease(long timeoutNanos, Callback<ClusterState> callback);

  /** As {@link #awaitLease} without a minimum timeout, for work that can move to another node. */
  default void awaitLeaseUntilTimeout(long timeoutNanos, Callback<ClusterState> callback) {
    awaitLease(timeoutNanos, callback);
  }
}
