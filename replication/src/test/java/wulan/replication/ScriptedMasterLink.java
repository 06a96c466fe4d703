package wulan.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import wulan.replication.shard.Waiters;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.WulanException;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.MasterClient;
import wulan.state.MasterRequest;
import wulan.state.admin.CapacityReport;
import wulan.state.job.Job;
import wulan.state.node.NodeInfo;

/** One process's connection to the {@link ScriptedMaster}, polled every few milliseconds. */
final class ScriptedMasterLink implements ClusterView, MasterClient {
  private static final long POLL_NANOS = Nanos.ofMillis(5);

  /** Long enough for the steps of a test that run while a removed copy still answers. */
  private static final long LEASE_NANOS = Nanos.ofSeconds(5);

  private final ScriptedMaster master;
  private final NodeIdentity identity;
  private final Scheduler scheduler;
  private final List<Listener> listeners = new ArrayList<>();
  private final Waiters waiters = new Waiters();
  private final List<Runnable> pendingRequests = new ArrayList<>();
  private ClusterState state = ClusterState.EMPTY;
  private long leaseExpiryNanos;

  /** While false, requests are held; they still execute later, even after their timeout. */
  boolean sendsRequests = true;

  boolean receivesStates = true;
  boolean receivesHeartbeatReplies = true;

  /** The latest report, which stays unanswered unless a test calls its reply. */
  @Nullable CapacityReport lastCapacityReport;

  @Nullable Callback<CapacityReport.Response> capacityReply;

  ScriptedMasterLink(ScriptedMaster master, NodeRuntime runtime) {
    this.master = master;
    this.identity = runtime.getIdentity();
    this.scheduler = runtime.getLane(Lane.Kind.DATA).scheduler();
    master.addLink(this);
    scheduler.scheduleRepeating(POLL_NANOS, this::pollMaster);
  }

  void setConnected(boolean connected) {
    sendsRequests = connected;
    receivesStates = connected;
  }

  /** Returns whether this process is online, and has received the states within a lease. */
  @Override
  public boolean hasLease() {
    NodeInfo node = state.findProcess(identity);
    return node != null && node.online() && scheduler.getNanos() < leaseExpiryNanos;
  }

  boolean hasPendingRequests() {
    return !pendingRequests.isEmpty();
  }

  void deliverRequests() {
    List<Runnable> requests = List.copyOf(pendingRequests);
    pendingRequests.clear();
    requests.forEach(Runnable::run);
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
    waiters.awaitCondition(
        () -> condition.test(state),
        scheduler.getNanos() + timeoutNanos,
        callback.onResult(_ -> callback.onSuccess(state)));
  }

  @Override
  public void awaitLease(long timeoutNanos, Callback<ClusterState> callback) {
    callback.onSuccess(state);
  }

  @Override
  public boolean hasResponsiveMaster() {
    return receivesHeartbeatReplies;
  }

  @Override
  public MasterClient bindCredential(Job.@Nullable CredentialId newCredential) {
    return this;
  }

  @Override
  public void submitRequest(
      MasterRequest request,
      Completion completion,
      long timeoutNanos,
      Callback<ClusterState> callback) {
    AtomicLong version = new AtomicLong(Long.MAX_VALUE);
    AtomicReference<WulanException> refusal = new AtomicReference<>();
    pendingRequests.add(
        () -> {
          try {
            master.commitBatch(builder -> master.executeRequest(builder, identity, request));
          } catch (WulanException failure) {
            refusal.set(failure);
          }
          version.set(master.getState().version());
        });
    awaitState(
        applied -> applied.version() >= version.get(),
        timeoutNanos,
        callback.onResult(
            applied -> {
              if (refusal.get() != null) {
                callback.onFailure(refusal.get());
              } else {
                callback.onSuccess(applied);
              }
            }));
  }

  @Override
  public void awaitAcknowledgement(
      long version, long timeoutNanos, Callback<ClusterState> callback) {
    waiters.awaitCondition(
        () -> sendsRequests && master.isAcknowledged(version),
        scheduler.getNanos() + timeoutNanos,
        callback.onResult(_ -> callback.onSuccess(state)));
  }

  @Override
  @SuppressWarnings("unchecked")
  public <R extends Message> void queryMaster(
      Request<R> request, long timeoutNanos, Callback<R> callback) {
    if (!(request instanceof CapacityReport report)) {
      throw new AssertionError("unexpected query " + request);
    }
    lastCapacityReport = report;
    capacityReply = (Callback<CapacityReport.Response>) callback;
  }

  private void pollMaster() {
    if (sendsRequests) {
      deliverRequests();
    }
    while (receivesStates && state.version() < master.getState().version()) {
      ClusterState previous = state;
      boolean snapshot = previous.version() == 0;
      state = snapshot ? master.getState() : master.getState(previous.version() + 1);
      listeners.forEach(
          listener ->
              listener.onStateApplied(
                  previous, state, snapshot ? null : master.getChanges(state.version())));
    }
    if (receivesStates) {
      leaseExpiryNanos = scheduler.getNanos() + LEASE_NANOS;
    }
    waiters.completeSatisfied();
    waiters.failExpired(
        scheduler.getNanos(), () -> new Failure(503, "timeout_exception", "no such state"));
  }
}
