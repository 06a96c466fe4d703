package wulan.rest.http;

import java.util.function.Consumer;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.ClusterView;

/**
 * The 503 for a request that a state refuses while no lease shows that state to be current. Any
 * short pause ends a lease, so the request waits for the renewal, and is then checked again.
 */
public final class UnconfirmedRefusalException extends WulanException {
  /** After this long without a lease, {@link ClusterView#hasRecentLease} is false. */
  private static final long RENEWAL_TIMEOUT_NANOS = Nanos.ofSeconds(5);

  private final transient Consumer<ClusterState> check;
  private final transient ClusterView clusterView;

  /** {@code check} repeats the failed check on a state, and throws its 401 or 403. */
  public UnconfirmedRefusalException(Consumer<ClusterState> check, ClusterView clusterView) {
    super(
        503,
        "cluster_block_exception",
        "this node cannot check the credential, because it has not joined a cluster or has no state lease");
    this.check = check;
    this.clusterView = clusterView;
  }

  /** Returns whether the node has had a lease so recently that a request waits for the next. */
  boolean isRenewalExpected() {
    return clusterView.hasRecentLease();
  }

  /** Calls back on {@code dataLoop} once a lease covers this moment, or fails with a 503. */
  void awaitRenewal(Scheduler dataLoop, Callback<ClusterState> callback) {
    dataLoop.executeTask(() -> clusterView.awaitLease(RENEWAL_TIMEOUT_NANOS, callback));
  }

  /** Passes the refusal by a leased state to {@code listener}, or this 503 if there is none. */
  void confirmRefusal(Scheduler dataLoop, Consumer<WulanException> listener) {
    if (isRenewalExpected()) {
      awaitRenewal(
          dataLoop,
          Callback.createCallback(
              state -> listener.accept(repeatCheck(state)), _ -> listener.accept(this)));
    } else {
      listener.accept(this);
    }
  }

  private WulanException repeatCheck(ClusterState state) {
    try {
      check.accept(state);
      return this;
    } catch (WulanException refusal) {
      return refusal;
    }
  }
}
