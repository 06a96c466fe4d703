package wulan.coordinator.cluster;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wulan.master.protocol.MasterCalls;
import wulan.master.protocol.RequestCodec;
import wulan.runtime.Backoff;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Failure;
import wulan.runtime.Nanos;
import wulan.runtime.NodeRuntime;
import wulan.runtime.WulanException;
import wulan.runtime.codec.EncodedMessage;
import wulan.runtime.codec.Feature;
import wulan.runtime.disk.NodeFormat;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Message;
import wulan.runtime.network.NodeAddress;
import wulan.runtime.network.Request;
import wulan.runtime.network.Rpc;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.MasterRequest;
import wulan.state.job.Job;

/** Sends calls to the elected master, again after each failure or election. State loop only. */
final class MasterCaller {
  private static final int MAX_CALL_COUNT = 32_768;
  private static final Backoff TIMEOUTS = new Backoff(Nanos.ofSeconds(1), Nanos.ofSeconds(8));
  private static final Backoff RETRY_DELAYS = new Backoff(Nanos.ofMillis(50), Nanos.ofMillis(400));

  private final Lane lane;
  private final NodeFormat format;
  private final Supplier<ClusterState> appliedState;
  private final ClusterView view;
  private final Set<Call<?>> calls = new LinkedHashSet<>();
  private @Nullable NodeAddress master;
  private long masterTerm;
  private long nextRequestId;

  MasterCaller(NodeRuntime runtime, Supplier<ClusterState> appliedState, ClusterView view) {
    this.view = view;
    lane = runtime.getLane(Lane.Kind.STATE);
    format = runtime.getFormat();
    this.appliedState = appliedState;
  }

  /**
   * Directs all calls to the leader of {@code term} at {@code address}, or holds them if that is
   * null. Callable from any thread.
   */
  void setMaster(@Nullable NodeAddress address, long term) {
    lane.scheduler()
        .executeTask(
            () -> {
              master = address;
              masterTerm = term;
              if (address != null) {
                List.copyOf(calls).forEach(Call::restartCall);
              }
            });
  }

  void submitRequest(
      MasterRequest request,
      Job.@Nullable CredentialId credential,
      long timeoutNanos,
      Callback<MasterCalls.Outcome> callback) {
    EncodedMessage encoded;
    try {
      encoded = RequestCodec.encodeRequest(request, appliedState.get(), format.getVersion());
    } catch (RuntimeException exception) {
      callback.onFailure(WulanException.convertException(exception));
      return;
    }
    startCall(
        () -> new SubmitAttempts(nextRequestId++, encoded, credential),
        credential,
        timeoutNanos,
        callback);
  }

  <R extends Message> void callMaster(Request<R> request, long timeoutNanos, Callback<R> callback) {
    startCall(() -> () -> request, null, timeoutNanos, callback);
  }

  /** {@code attemptsFactory} is called again if the master requires a new request. */
  private <R extends Message> void startCall(
      Supplier<Supplier<Request<R>>> attemptsFactory,
      Job.@Nullable CredentialId credential,
      long timeoutNanos,
      Callback<R> callback) {
    if (calls.size() >= MAX_CALL_COUNT) {
      callback.onFailure(
          WulanException.createRejection(MAX_CALL_COUNT + " requests wait for the master"));
      return;
    }
    Call<R> call = new Call<>(attemptsFactory, credential, timeoutNanos, callback);
    calls.add(call);
    call.sendRequest();
  }

  /** Creates each attempt of one request, with what the master needs to recognize a repetition. */
  private final class SubmitAttempts implements Supplier<Request<MasterCalls.Outcome>> {
    private final long requestId;
    private final EncodedMessage request;
    private final Job.@Nullable CredentialId credential;
    private long firstTerm;
    private long precedingRequestId;

    SubmitAttempts(long requestId, EncodedMessage request, Job.@Nullable CredentialId credential) {
      this.credential = credential;
      this.requestId = requestId;
      this.request = request;
    }

    @Override
    public Request<MasterCalls.Outcome> get() {
      if (firstTerm == 0) {
        ClusterState state = appliedState.get();
        // A term before that of an applied state commits nothing more.
        firstTerm = Math.max(masterTerm, state.term());
        List<Long> recentIds = state.recentRequestIds();
        precedingRequestId = recentIds.isEmpty() ? 0 : recentIds.getLast();
      }
      return new MasterCalls.Submit(
          requestId, request, masterTerm, firstTerm, precedingRequestId, credential);
    }
  }

  private final class Call<R extends Message> {
    private final Supplier<Supplier<Request<R>>> attemptsFactory;
    private final Job.@Nullable CredentialId credential;
    private final Callback<R> callback;
    private final Cancellable deadline;
    private Supplier<Request<R>> attempts;
    private Cancellable attempt = () -> {};
    private int retryCount;
    private boolean wasSent;

    Call(
        Supplier<Supplier<Request<R>>> attemptsFactory,
        Job.@Nullable CredentialId credential,
        long timeoutNanos,
        Callback<R> callback) {
      this.attemptsFactory = attemptsFactory;
      attempts = attemptsFactory.get();
      this.credential = credential;
      this.callback = callback;
      deadline = lane.scheduler().scheduleTask(timeoutNanos, () -> expireCall(timeoutNanos));
    }

    void restartCall() {
      attempt.cancelTask();
      retryCount = 0;
      sendRequest();
    }

    void sendRequest() {
      if (master != null && tryConfirmCredential()) {
        wasSent = true;
        attempt =
            lane.rpc()
                .callNode(
                    master,
                    attempts.get(),
                    TIMEOUTS.computeDelayNanos(retryCount),
                    Callback.createCallback(this::handleResult, this::handleFailure));
      }
    }

    /**
     * Before format version 5, an attempt names no credential, so this node checks it under the
     * state lease, and after it has applied the deletions of earlier terms. Returns false if the
     * call has failed, or is repeated later.
     */
    private boolean tryConfirmCredential() {
      if (credential == null || Feature.REQUEST_CREDENTIALS.isEnabled(format.getVersion())) {
        return true;
      }
      ClusterState state = appliedState.get();
      boolean isCurrent = view.hasLease() && state.term() >= masterTerm;
      try {
        credential.checkExists(state);
      } catch (WulanException refusal) {
        finishCall()
            .onFailure(
                wasSent
                    ? new WulanException(
                        503,
                        "process_cluster_event_timeout_exception",
                        refusal.getFailure().reason()
                            + ", and an earlier attempt can have taken effect")
                    : refusal);
        return false;
      }
      if (!isCurrent) {
        attempt =
            lane.scheduler().scheduleTask(RETRY_DELAYS.computeDelayNanos(0), this::sendRequest);
      }
      return isCurrent;
    }

    private void handleResult(R result) {
      if (result instanceof MasterCalls.Outcome(_, Failure refusal)
          && refusal != null
          && refusal.type().equals(MasterCalls.AUTHORIZATION_OUTDATED)) {
        attempts = attemptsFactory.get();
        attempt =
            lane.scheduler()
                .scheduleTask(RETRY_DELAYS.computeDelayNanos(retryCount++), this::sendRequest);
      } else {
        finishCall().onSuccess(result);
      }
    }

    private void handleFailure(WulanException failure) {
      if (Rpc.isTransportFailure(failure) || failure.hasType(MasterCalls.RETRY)) {
        // After a timeout the master is probably still working, and the new call joins the old.
        attempt =
            lane.scheduler()
                .scheduleTask(
                    failure.hasType(Rpc.TIMEOUT) ? 0 : RETRY_DELAYS.computeDelayNanos(retryCount),
                    this::sendRequest);
        retryCount++;
      } else {
        finishCall().onFailure(failure);
      }
    }

    private void expireCall(long timeoutNanos) {
      String duration = " within " + Nanos.toMillis(timeoutNanos) + " ms";
      finishCall()
          .onFailure(
              master == null
                  ? new WulanException(
                      503,
                      "cluster_manager_not_discovered_exception",
                      "no master was elected" + duration)
                  : new WulanException(
                      503,
                      "process_cluster_event_timeout_exception",
                      "master " + master + " did not complete the request" + duration));
    }

    private Callback<R> finishCall() {
      calls.remove(this);
      attempt.cancelTask();
      deadline.cancelTask();
      return callback;
    }
  }
}
