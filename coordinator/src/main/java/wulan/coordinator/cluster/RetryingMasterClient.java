package wulan.coordinator.cluster;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import wulan.master.protocol.MasterCalls;
import wulan.runtime.Callback;
import wulan.runtime.NodeId;
import wulan.runtime.NodeRuntime;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.runtime.codec.EncodedMessage;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.MasterClient;
import wulan.state.MasterRequest;
import wulan.state.job.Job;

/** Carries requests from the data loop to the {@link MasterCaller}, and awaits their outcome. */
final class RetryingMasterClient implements MasterClient {
  private final NodeRuntime runtime;
  private final Job.@Nullable CredentialId credential;
  private final Scheduler dataLoop;
  private final Scheduler stateLoop;
  private final MasterCaller caller;
  private final ClusterView view;
  private final BooleanSupplier hasMaster;

  RetryingMasterClient(
      NodeRuntime runtime,
      MasterCaller caller,
      ClusterView view,
      BooleanSupplier hasMaster,
      Job.@Nullable CredentialId credential) {
    this.runtime = runtime;
    this.credential = credential;
    this.hasMaster = hasMaster;
    this.dataLoop = runtime.getLane(Lane.Kind.DATA).scheduler();
    this.stateLoop = runtime.getLane(Lane.Kind.STATE).scheduler();
    this.caller = caller;
    this.view = view;
  }

  @Override
  public boolean hasResponsiveMaster() {
    return hasMaster.getAsBoolean();
  }

  @Override
  public MasterClient bindCredential(Job.@Nullable CredentialId newCredential) {
    return new RetryingMasterClient(runtime, caller, view, hasMaster, newCredential);
  }

  @Override
  public void submitRequest(
      MasterRequest request,
      Completion completion,
      long timeoutNanos,
      Callback<ClusterState> callback) {
    long startNanos = dataLoop.getNanos();
    LongSupplier remainingNanos =
        () -> Math.max(0, timeoutNanos - (dataLoop.getNanos() - startNanos));
    Callback<MasterCalls.Outcome> onOutcome =
        callback.onResult(
            outcome ->
                view.awaitState(
                    state ->
                        completion == Completion.COMMITTED || state.version() >= outcome.version(),
                    remainingNanos.getAsLong(),
                    callback.onResult(
                        state -> {
                          if (outcome.refusal() != null) {
                            callback.onFailure(outcome.refusal().toException());
                          } else if (completion.compareTo(Completion.VISIBLE) >= 0) {
                            requestAcknowledgement(
                                new MasterCalls.AwaitAcknowledgement(
                                    outcome.version(), null, completion == Completion.ACKNOWLEDGED),
                                remainingNanos.getAsLong(),
                                callback);
                          } else {
                            callback.onSuccess(state);
                          }
                        })));
    stateLoop.executeTask(
        () -> caller.submitRequest(request, credential, timeoutNanos, bindToDataLoop(onOutcome)));
  }

  @Override
  @SuppressWarnings("unchecked")
  public <R extends Message> void queryMaster(
      Request<R> request, long timeoutNanos, Callback<R> callback) {
    MasterCalls.Query query = new MasterCalls.Query(EncodedMessage.encodeMessage(request));
    Callback<MasterCalls.QueryResult> onResult =
        callback.onResult(result -> callback.onSuccess((R) result.response()));
    stateLoop.executeTask(() -> caller.callMaster(query, timeoutNanos, bindToDataLoop(onResult)));
  }

  @Override
  public void awaitAcknowledgement(
      long version, long timeoutNanos, Callback<ClusterState> callback) {
    requestAcknowledgement(
        new MasterCalls.AwaitAcknowledgement(version, null, false), timeoutNanos, callback);
  }

  @Override
  public void awaitNodeAcknowledgement(
      NodeId nodeId, long version, long timeoutNanos, Callback<ClusterState> callback) {
    requestAcknowledgement(
        new MasterCalls.AwaitAcknowledgement(version, nodeId, false), timeoutNanos, callback);
  }

  private void requestAcknowledgement(
      MasterCalls.AwaitAcknowledgement request,
      long timeoutNanos,
      Callback<ClusterState> callback) {
    Callback<Unit> onAcknowledged =
        Callback.createCallback(
            _ -> callback.onSuccess(view.getState()),
            _ ->
                callback.onFailure(
                    new WulanException(
                        503,
                        NOT_ACKNOWLEDGED,
                        "state version "
                            + request.version()
                            + " is committed, but a node may still serve an earlier one"
                            + (request.needsMark()
                                ? ", or the only master reaches no witness"
                                : ""))));
    stateLoop.executeTask(
        () -> caller.callMaster(request, timeoutNanos, bindToDataLoop(onAcknowledged)));
  }

  private <T> Callback<T> bindToDataLoop(Callback<T> callback) {
    return Callback.createCallback(
        result -> dataLoop.executeTask(() -> callback.onSuccess(result)),
        failure -> dataLoop.executeTask(() -> callback.onFailure(failure)));
  }
}
