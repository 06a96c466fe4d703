package wulan.coordinator.search;

import java.util.function.Consumer;
import wulan.runtime.Callback;
import wulan.runtime.NodeRuntime;
import wulan.runtime.network.Lane;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.ClusterView;

/** The applied state and the state lease, for the search loop. */
public record SearchLoopView(ClusterView view, Scheduler dataLoop, Scheduler searchLoop) {
  public SearchLoopView(ClusterView view, NodeRuntime runtime) {
    this(
        view,
        runtime.getLane(Lane.Kind.DATA).scheduler(),
        runtime.getLane(Lane.Kind.SEARCH).scheduler());
  }

  /** As {@link ClusterView#awaitLease}. */
  public void awaitLease(long timeoutNanos, Callback<ClusterState> callback) {
    if (view.hasLease()) {
      callback.onSuccess(view.getState());
    } else {
      dataLoop.executeTask(() -> view.awaitLease(timeoutNanos, callback.dispatchOn(searchLoop)));
    }
  }

  /** As {@link ClusterView#awaitState}, for a state with at least {@code version}. */
  public void awaitVersion(long version, long timeoutNanos, Callback<ClusterState> callback) {
    dataLoop.executeTask(
        () ->
            view.awaitState(
                state -> state.version() >= version,
                timeoutNanos,
                callback.dispatchOn(searchLoop)));
  }

  /** Passes the latest state to {@code listener} after an index has been created or deleted. */
  public void addIndexListener(Consumer<ClusterState> listener) {
    view.addListener(
        (previous, current, _) -> {
          if (previous.indexNames() != current.indexNames()) {
            searchLoop.executeTask(() -> listener.accept(view.getState()));
          }
        });
  }
}
