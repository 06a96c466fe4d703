package wulan.coordinator.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import wulan.api.document.DocumentWrite;
import wulan.api.document.RequestAuthorization;
import wulan.api.document.WriteOptions;
import wulan.api.document.WriteOutcome;
import wulan.api.write.RefreshPolicy;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.engineapi.store.StoredDocument;
import wulan.replication.protocol.GetRequest;
import wulan.replication.protocol.GetResponse;
import wulan.replication.protocol.MaintenanceRequest;
import wulan.replication.protocol.ShardFailures;
import wulan.replication.protocol.WriteRequest;
import wulan.replication.protocol.WriteResponse;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;
import wulan.simulation.Simulation;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.MasterClient;
import wulan.state.MasterRequest;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.StateDelta;
import wulan.state.index.Alias;
import wulan.state.index.IndexMetadata;
import wulan.state.job.Job;
import wulan.state.mapping.Mapping;
import wulan.state.node.NodeInfo;
import wulan.state.settings.Settings;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/** A coordinator whose master, cluster state and primaries each test controls. */
abstract class DocumentCoordinatorFixture {
  static final ShardId SHARD_ID = new ShardId(new IndexUuid(1), 0);
  static final WriteOptions OPTIONS = new WriteOptions(Nanos.ofSeconds(10), RefreshPolicy.NONE, 1);
  static final WriteResult CREATED =
      new WriteResult.Success(WriteResult.Kind.CREATED, 1, 0, 1, 2, 2, null);
  static final WriteResponse.Outcome UNVERIFIED = new WriteResponse.RetryUnverified(41, 0);
  static final WriteResponse.Outcome TERM_ENDED =
      new WriteResponse.NotExecuted(ShardFailures.createNotPrimary(SHARD_ID, "the term has ended"));
  static final StoredDocument DOCUMENT_OF_MAPPING_VERSION_1 =
      new StoredDocument(1, 0, 1, false, null, "{}".getBytes(UTF_8), 1, 0, 0);

  record Attempt(int nodeIndex, WriteRequest request, Callback<WriteResponse> reply) {
    WriteRequest.Shard getShard() {
      return request.shards().getFirst();
    }

    void sendReply(WriteResponse.Outcome outcome) {
      reply.onSuccess(new WriteResponse(List.of(outcome), 0, 0));
    }
  }

  static final class FixedView implements ClusterView {
    boolean isPartitioned;
    StateBuilder builder = new StateBuilder(ClusterState.EMPTY);
    final List<Listener> listeners = new ArrayList<>();
    final List<Callback<ClusterState>> leaseWaiters = new ArrayList<>();
    boolean leased = true;

    @Override
    public ClusterState getState() {
      return builder.getState();
    }

    @Override
    public void addListener(Listener listener) {
      listeners.add(listener);
    }

    @Override
    public void awaitState(
        Predicate<ClusterState> condition, long timeoutNanos, Callback<ClusterState> callback) {
      if (isPartitioned) {
        callback.onFailure(new WulanException(new Failure(503, "timeout", "no later state")));
        return;
      }
      assertThat(condition).accepts(getState());
      callback.onSuccess(getState());
    }

    @Override
    public boolean hasLease() {
      return leased;
    }

    @Override
    public void awaitLease(long timeoutNanos, Callback<ClusterState> callback) {
      if (leased) {
        callback.onSuccess(getState());
      } else {
        leaseWaiters.add(callback);
      }
    }

    void startNextVersion() {
      StateDelta delta = new StateDelta(1, getState().version() + 1, getState().hash(), List.of());
      builder = new StateBuilder(getState().applyDelta(delta, delta.toBytes()));
    }

    void applyChange(StateChange change) {
      ClusterState previous = getState();
      builder.applyChange(change);
      listeners.forEach(listener -> listener.onStateApplied(previous, getState(), List.of(change)));
    }
  }

  /** Holds each request until the test completes it. */
  static final class ManualMaster implements MasterClient {
    final List<Callback<ClusterState>> callbacks = new ArrayList<>();
    boolean holdsAcknowledgements;
    long acknowledgedVersion;

    @Override
    public boolean hasResponsiveMaster() {
      return true;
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
      callbacks.add(callback);
    }

    @Override
    public void awaitAcknowledgement(
        long version, long timeoutNanos, Callback<ClusterState> callback) {
      if (holdsAcknowledgements && version > acknowledgedVersion) {
        callbacks.add(callback);
      } else {
        callback.onSuccess(ClusterState.EMPTY);
      }
    }

    @Override
    public <R extends Message> void queryMaster(
        Request<R> request, long timeoutNanos, Callback<R> callback) {
      throw new UnsupportedOperationException();
    }
  }

  static final class ManualAuthorization implements RequestAuthorization {
    boolean current = true;
    @Nullable Integer refusalStatus;

    @Override
    public boolean isCurrent() {
      return current;
    }

    @Override
    public void repeatChecks() {
      if (refusalStatus != null) {
        throw new WulanException(refusalStatus, "security_exception", "refused");
      }
    }
  }

  final ManualAuthorization authorization = new ManualAuthorization();
  final ManualMaster master = new ManualMaster();
  final Simulation simulation = new Simulation(1);
  final FixedView view = new FixedView();
  final List<ShardCopy> copies = new ArrayList<>();
  final List<Attempt> attempts = new ArrayList<>();
  final List<WriteOutcome> outcomes = new ArrayList<>();
  final List<Failure> refusals = new ArrayList<>();
  final List<ShardId> refreshedShards = new ArrayList<>();
  DocumentCoordinator coordinator;
  int coordinatorCount;
  GetResponse.Outcome getOutcome =
      new GetResponse.Completed(List.of(DOCUMENT_OF_MAPPING_VERSION_1));

  @BeforeEach
  void startNodes() {
    view.applyChange(new StateChange.SetFormatVersion(FormatVersions.getLatest()));
    for (int i = 0; i < 2; i++) {
      int nodeIndex = i;
      NodeRuntime runtime = simulation.addMachine("data-" + i).startProcess();
      runtime.getFormat().raiseVersion(1, FormatVersions.getLatest());
      NodeIdentity identity = runtime.getIdentity();
      runtime
          .getLane(Lane.Kind.DATA)
          .rpc()
          .registerHandler(
              WriteRequest.class,
              (_, request, reply) -> attempts.add(new Attempt(nodeIndex, request, reply)));
      runtime
          .getLane(Lane.Kind.DATA)
          .rpc()
          .registerHandler(
              GetRequest.class,
              (_, _, reply) -> reply.onSuccess(new GetResponse(List.of(getOutcome), 0)));
      runtime
          .getLane(Lane.Kind.DATA)
          .rpc()
          .registerHandler(
              MaintenanceRequest.class,
              (_, request, _) -> refreshedShards.addAll(request.shards()));
      view.applyChange(
          new StateChange.PutNode(
              new NodeInfo(
                  identity, "data-" + i, identity.address(), "", false, true, true, false)));
      copies.add(new ShardCopy(i + 1, identity.id(), identity.bootId(), 0));
    }
    view.applyChange(
        new StateChange.PutIndex(
            new IndexMetadata(
                SHARD_ID.index(),
                "listings",
                1,
                1,
                Settings.EMPTY,
                Mapping.EMPTY,
                new TreeMap<>())));
    coordinator = new DocumentCoordinator(startCoordinatorProcess(), view, master, 1000);
  }

  NodeRuntime startCoordinatorProcess() {
    NodeRuntime runtime = simulation.addMachine("coordinator-" + coordinatorCount++).startProcess();
    runtime.getFormat().raiseVersion(1, FormatVersions.getLatest());
    return runtime;
  }

  void promoteCopy(int nodeIndex, long term) {
    view.applyChange(
        new StateChange.PutShard(SHARD_ID, new ShardRouting(term, 0, nodeIndex + 1, copies)));
    simulation.runFor(Nanos.ofMillis(5));
  }

  void submitWrite() {
    submitWrites(1);
  }

  void submitWrites(int count) {
    submitWrites("listings", count);
  }

  void putAliases(Alias... aliases) {
    TreeMap<String, Alias> aliasesByName = new TreeMap<>();
    List.of(aliases).forEach(alias -> aliasesByName.put(alias.name(), alias));
    view.startNextVersion();
    view.applyChange(
        new StateChange.PutIndex(
            view.getState().getIndex(SHARD_ID.index()).metadata().withAliases(aliasesByName)));
  }

  void submitWrites(String index, int count) {
    DocumentWrite write =
        new DocumentWrite(
            index,
            null,
            null,
            new WriteItem.Index("{}".getBytes(UTF_8)),
            WriteItem.Condition.NONE,
            false);
    coordinator.writeDocuments(
        Collections.nCopies(count, write),
        OPTIONS,
        authorization,
        Callback.createCallback(outcomes::addAll, failure -> refusals.add(failure.getFailure())));
    simulation.runFor(Nanos.ofMillis(5));
  }

  WriteResult awaitResult() {
    simulation.runUntil(() -> !outcomes.isEmpty(), Nanos.ofSeconds(12));
    assertThat(outcomes).hasSize(1);
    return outcomes.removeFirst().result();
  }

  String awaitFailureType() {
    return ((WriteResult.Failed) awaitResult()).failure().type();
  }

  Attempt awaitAttempt(int attemptIndex) {
    simulation.runUntil(() -> attempts.size() > attemptIndex, Nanos.ofSeconds(1));
    return attempts.get(attemptIndex);
  }
}
