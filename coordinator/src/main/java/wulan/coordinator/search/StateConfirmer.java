package wulan.coordinator.search;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Callback;
import wulan.state.ClusterState;

/** Reads the latest committed state for searches, with one request at a time. Search loop only. */
public final class StateConfirmer {
  private final SearchLoopView clusterView;
  private final Consumer<Callback<ClusterState>> stateReader;
  private final List<Consumer<@Nullable ClusterState>> queuedListeners = new ArrayList<>();
  private boolean readInFlight;
  private boolean lastReadFailed;

  /** {@code stateReader} runs on the data loop. */
  StateConfirmer(SearchLoopView clusterView, Consumer<Callback<ClusterState>> stateReader) {
    this.clusterView = clusterView;
    this.stateReader = stateReader;
  }

  /** Returns the state that this node has applied, without a read. */
  public ClusterState getAppliedState() {
    return clusterView.view().getState();
  }

  public boolean hasLastReadFailed() {
    return lastReadFailed;
  }

  /**
   * Passes to {@code listener} a state with every change that was committed before this call, or
   * null if no master answers. A read that is already in flight can be older, so it is not shared.
   */
  public void confirmState(Consumer<@Nullable ClusterState> listener) {
    queuedListeners.add(listener);
    sendRead();
  }

  private void sendRead() {
    if (readInFlight || queuedListeners.isEmpty()) {
      return;
    }
    readInFlight = true;
    List<Consumer<@Nullable ClusterState>> listeners = List.copyOf(queuedListeners);
    queuedListeners.clear();
    Callback<ClusterState> callback =
        Callback.createCallback(
            state -> completeRead(listeners, state), _ -> completeRead(listeners, null));
    clusterView
        .dataLoop()
        .executeTask(() -> stateReader.accept(callback.dispatchOn(clusterView.searchLoop())));
  }

  private void completeRead(
      List<Consumer<@Nullable ClusterState>> listeners, @Nullable ClusterState state) {
    readInFlight = false;
    lastReadFailed = state == null;
    for (Consumer<@Nullable ClusterState> listener : listeners) {
      listener.accept(state);
    }
    sendRead();
  }
}
