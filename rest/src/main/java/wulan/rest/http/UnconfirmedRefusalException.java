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
 * short pause ends a lease, so the response waits for the renewal, and is then the refusal itself.
 */
public final class UnconfirmedRefusalException extends WulanException {
  private static final long RENEWAL_TIMEOUT_NANOS = Nanos.ofSeconds(1);

  private final WulanException refusal;
  private final long stateVersion;
  private final transient ClusterView clusterView;

  /** {@code refusal} is the 401 or 403 that the state of {@code stateVersion} gives. */
  public UnconfirmedRefusalException(
      WulanException refusal, long stateVersion, ClusterView clusterView) {
    super(
        503,
        "cluster_block_exception",
        "this node cannot check the credential, because it has not joined a cluster or has no state lease");
    this.refusal = refusal;
    this.stateVersion = stateVersion;
    this.clusterView = clusterView;
  }

  /**
   * Passes the refusal to {@code listener} if a lease confirms its state, and otherwise this 503.
   */
  void confirmRefusal(Scheduler dataLoop, Consumer<WulanException> listener) {
    if (!clusterView.hasRecentLease()) {
      listener.accept(this);
      return;
    }
    Callback<ClusterState> callback =
        Callback.createCallback(
            state -> listener.accept(state.version() == stateVersion ? refusal : this),
            _ -> listener.accept(this));
    dataLoop.executeTask(() -> clusterView.awaitLease(RENEWAL_TIMEOUT_NANOS, callback));
  }
}
