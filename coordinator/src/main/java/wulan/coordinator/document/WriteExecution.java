package wulan.coordinator.document;

import java.util.ArrayList;
import java.util.List;
import wulan.api.document.DocumentWrite;
import wulan.api.document.WriteOutcome;
import wulan.api.write.WriteResult;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.state.index.Rerouting;

/**
 * Executes one client request in the rounds of its {@link ItemOrder}. Each round resolves its names
 * anew. An unexecuted item whose alias has changed, or whose index was replaced or deleted, gets no
 * outcome and is in the next round. Data loop only.
 */
final class WriteExecution {
  private final DispatchContext context;
  private final ClientWrite request;
  private final List<DocumentWrite> writes;
  private final ItemOrder order;
  private final ReturnedSources sources;
  private final Callback<List<WriteOutcome>> callback;

  /** The state version that the next round must resolve its names in, or a later one. */
  private long minStateVersion;

  WriteExecution(
      DispatchContext context,
      ClientWrite request,
      List<DocumentWrite> writes,
      Callback<List<WriteOutcome>> callback) {
    this.context = context;
    this.request = request;
    this.writes = writes;
    this.callback = callback;
    order = new ItemOrder(writes);
    sources = new ReturnedSources(context, request);
  }

  /** Requires that the names of the items are acknowledged in this node's current state. */
  void startExecution() {
    dispatchRound(order.takeRound());
  }

  private void dispatchRound(List<Integer> round) {
    new WriteDispatch(
            context,
            request,
            sources,
            listWrites(round),
            outcomes -> {
              recordOutcomes(round, outcomes);
              startNextRound();
            })
        .startWrites();
  }

  private List<DocumentWrite> listWrites(List<Integer> round) {
    if (round.size() == writes.size()) {
      return writes;
    }
    List<DocumentWrite> roundWrites = new ArrayList<>(round.size());
    round.forEach(itemIndex -> roundWrites.add(writes.get(itemIndex)));
    return roundWrites;
  }

  private void recordOutcomes(List<Integer> round, List<WriteOutcome> outcomes) {
    for (int i = 0; i < round.size(); i++) {
      WriteOutcome outcome = outcomes.get(i);
      long changeVersion =
          outcome.result() instanceof WriteResult.Failed(Failure failure)
              ? Rerouting.findStateVersion(failure)
              : -1;
      if (changeVersion < 0) {
        order.recordOutcome(round.get(i), outcome);
      }
      minStateVersion = Math.max(minStateVersion, changeVersion);
    }
  }

  private void startNextRound() {
    List<Integer> round = order.takeRound();
    if (round.isEmpty()) {
      sources.reportOutcomes(order.listOutcomes(), callback);
    } else {
      // A round can end inline, so a task bounds the stack depth.
      context.scheduler().executeTask(() -> prepareRound(round));
    }
  }

  /**
   * A round can start up to {@code MIN_EXECUTION_NANOS} after the deadline, so that one unavailable
   * shard in the previous round does not fail the items of other IDs.
   */
  private void prepareRound(List<Integer> round) {
    Callback<Unit> dispatch =
        Callback.createCallback(_ -> dispatchRound(round), failure -> failRound(round, failure));
    long remainingNanos =
        request.deadlineNanos()
            - context.scheduler().getNanos()
            + PrimaryDispatch.MIN_EXECUTION_NANOS;
    if (remainingNanos <= 0) {
      dispatch.onFailure(
          WulanException.createRejection(
              "the request's [timeout] ended before this item was executed; send it again"));
      return;
    }
    context
        .clusterView()
        .awaitState(
            state -> state.version() >= minStateVersion,
            remainingNanos,
            dispatch.onResult(
                _ ->
                    context
                        .newIndexGate()
                        .awaitKnownIndices(
                            listWrites(round),
                            DocumentWrite::index,
                            request.deadlineNanos(),
                            dispatch)));
  }

  private void failRound(List<Integer> round, WulanException exception) {
    WriteResult failed = new WriteResult.Failed(exception.getFailure());
    for (int itemIndex : round) {
      DocumentWrite write = writes.get(itemIndex);
      order.recordOutcome(itemIndex, new WriteOutcome(write.index(), write.id(), failed));
    }
    startNextRound();
  }
}
