package wulan.coordinator.document;

import java.util.ArrayList;
import java.util.List;
import wulan.runtime.Callback;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.state.MasterClient;
import wulan.state.MasterRequest;
import wulan.state.PutMappingRequest;

/**
 * Brings this node's state up to the master's. A write to a new index can be acknowledged through
 * one node before another has applied the index, and a get through the latter must still find it.
 * Concurrent callers share one master request. Data loop only.
 */
final class StateBarrier {
  private static final long TIMEOUT_NANOS = Nanos.ofSeconds(1);

  /** Changes nothing, and completes once the master's current version is applied here. */
  private static final MasterRequest EMPTY_CHANGE =
      new PutMappingRequest(List.of(), Json.createObject());

  private final MasterClient masterClient;
  private List<Runnable> queuedActions = new ArrayList<>();
  private boolean running;

  StateBarrier(MasterClient masterClient) {
    this.masterClient = masterClient;
  }

  /**
   * Runs {@code action} after a round that starts after this call, or that finds no master in time.
   */
  void awaitCurrentState(Runnable action) {
    queuedActions.add(action);
    if (!running) {
      startRound();
    }
  }

  private void startRound() {
    List<Runnable> actions = queuedActions;
    queuedActions = new ArrayList<>();
    running = true;
    Runnable finishRound =
        () -> {
          running = false;
          if (!queuedActions.isEmpty()) {
            startRound();
          }
          actions.forEach(Runnable::run);
        };
    masterClient.submit(
        EMPTY_CHANGE,
        MasterClient.Completion.APPLIED_LOCALLY,
        TIMEOUT_NANOS,
        Callback.of(_ -> finishRound.run(), _ -> finishRound.run()));
  }
}
