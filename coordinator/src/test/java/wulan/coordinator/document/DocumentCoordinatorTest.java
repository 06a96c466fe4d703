package wulan.coordinator.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.document.DocumentRead;
import wulan.api.document.DocumentWrite;
import wulan.api.document.RequestAuthorization;
import wulan.api.document.SourceFilter;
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
import wulan.runtime.Json;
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
import wulan.state.StateSnapshot;
import wulan.state.backup.BackupChange;
import wulan.state.backup.RepositoryDefinition;
import wulan.state.index.Alias;
import wulan.state.index.IndexMetadata;
import wulan.state.index.Rerouting;
import wulan.state.mapping.Mapping;
import wulan.state.node.NodeInfo;
import wulan.state.settings.Settings;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/** Drives the coordinator against primaries whose answers the test scripts. */
class DocumentCoordinatorTest {
  private static final ShardId SHARD_ID = new ShardId(new IndexUuid(1), 0);
  private static final WriteOptions OPTIONS =
      new WriteOptions(Nanos.ofSeconds(10), RefreshPolicy.NONE, 1);
  private static final WriteResult CREATED =
      new WriteResult.Success(WriteResult.Kind.CREATED, 1, 0, 1, 2, 2, null);
  private static final WriteResponse.Outcome UNVERIFIED = new WriteResponse.RetryUnverified(41, 0);
  private static final WriteResponse.Outcome TERM_ENDED =
      new WriteResponse.NotExecuted(ShardFailures.createNotPrimary(SHARD_ID, "the term has ended"));
  private static final StoredDocument DOCUMENT_OF_MAPPING_VERSION_1 =
      new StoredDocument(1, 0, 1, false, null, "{}".getBytes(UTF_8), 1, 0, 0);

  private record Attempt(int nodeIndex, WriteRequest request, Callback<WriteResponse> reply) {
    WriteRequest.Shard getShard() {
      return request.shards().getFirst();
    }

    void sendReply(WriteResponse.Outcome outcome) {
      reply.onSuccess(new WriteResponse(List.of(outcome), 0, 0));
    }
  }

  private static final class FixedView implements ClusterView {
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
  private static final class ManualMaster implements MasterClient {
    final List<Callback<ClusterState>> callbacks = new ArrayList<>();
    boolean holdsAcknowledgements;
    long acknowledgedVersion;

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

  private static final class ManualAuthorization implements RequestAuthorization {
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

  private final ManualAuthorization authorization = new ManualAuthorization();
  private final ManualMaster master = new ManualMaster();
  private final Simulation simulation = new Simulation(1);
  private final FixedView view = new FixedView();
  private final List<ShardCopy> copies = new ArrayList<>();
  private final List<Attempt> attempts = new ArrayList<>();
  private final List<WriteOutcome> outcomes = new ArrayList<>();
  private final List<Failure> refusals = new ArrayList<>();
  private final List<ShardId> refreshedShards = new ArrayList<>();
  private DocumentCoordinator coordinator;
  private int coordinatorCount;
  private GetResponse.Outcome getOutcome =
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

  private NodeRuntime startCoordinatorProcess() {
    NodeRuntime runtime = simulation.addMachine("coordinator-" + coordinatorCount++).startProcess();
    runtime.getFormat().raiseVersion(1, FormatVersions.getLatest());
    return runtime;
  }

  private void promoteCopy(int nodeIndex, long term) {
    view.applyChange(
        new StateChange.PutShard(SHARD_ID, new ShardRouting(term, 0, nodeIndex + 1, copies)));
    simulation.runFor(Nanos.ofMillis(5));
  }

  private void submitWrite() {
    submitWrites(1);
  }

  private void submitWrites(int count) {
    submitWrites("listings", count);
  }

  private void putAliases(Alias... aliases) {
    TreeMap<String, Alias> aliasesByName = new TreeMap<>();
    List.of(aliases).forEach(alias -> aliasesByName.put(alias.name(), alias));
    view.startNextVersion();
    view.applyChange(
        new StateChange.PutIndex(
            view.getState().getIndex(SHARD_ID.index()).metadata().withAliases(aliasesByName)));
  }

  private void submitWrites(String index, int count) {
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

  private WriteResult awaitResult() {
    simulation.runUntil(() -> !outcomes.isEmpty(), Nanos.ofSeconds(12));
    assertThat(outcomes).hasSize(1);
    return outcomes.removeFirst().result();
  }

  private String awaitFailureType() {
    return ((WriteResult.Failed) awaitResult()).failure().type();
  }

  private Attempt awaitAttempt(int attemptIndex) {
    simulation.runUntil(() -> attempts.size() > attemptIndex, Nanos.ofSeconds(1));
    return attempts.get(attemptIndex);
  }

  @Test
  void retriesTheSameRequestAtOnceWhenAFrozenPrimaryIsReplaced() {
    promoteCopy(0, 1);
    submitWrite();
    promoteCopy(1, 2);

    assertThat(attempts).extracting(Attempt::nodeIndex).containsExactly(0, 1);
    assertThat(attempts)
        .extracting(attempt -> attempt.getShard().retry())
        .containsExactly(false, true);
    assertThat(attempts.get(1).request().requestId())
        .isEqualTo(attempts.get(0).request().requestId());
    assertThat(attempts.get(1).getShard().items().getFirst().id())
        .isEqualTo(attempts.get(0).getShard().items().getFirst().id());

    attempts
        .get(0)
        .sendReply(
            new WriteResponse.NotExecuted(
                WulanException.createRejection("late answer").getFailure()));
    attempts.get(1).sendReply(new WriteResponse.Completed(List.of(CREATED)));
    assertThat(awaitResult()).isEqualTo(CREATED);
  }

  @Test
  void waitsForAPrimaryAndRetriesARefusalAsAFirstAttempt() {
    submitWrite();
    assertThat(attempts).isEmpty();
    promoteCopy(0, 1);
    awaitAttempt(0)
        .sendReply(
            new WriteResponse.NotExecuted(ShardFailures.createNotPrimary(SHARD_ID, "starting")));
    assertThat(awaitAttempt(1).getShard().retry()).isFalse();
  }

  @Test
  void reportsADefiniteFailureOnlyIfNoAttemptCanHaveBeenExecuted() {
    submitWrite();
    assertThat(awaitFailureType()).isEqualTo(ShardFailures.NOT_PRIMARY);

    promoteCopy(0, 1);
    submitWrite();
    assertThat(awaitFailureType()).isEqualTo(ShardFailures.UNKNOWN_OUTCOME);

    submitWrite();
    promoteCopy(1, 2);
    attempts
        .getLast()
        .sendReply(
            new WriteResponse.NotExecuted(
                WulanException.createRejection("queue is full").getFailure()));
    assertThat(awaitFailureType()).isEqualTo(ShardFailures.UNKNOWN_OUTCOME);
  }

  @Test
  void retryRepeatsTheTermAndTheTimeOfTheFirstAttempt() {
    promoteCopy(0, 1);
    submitWrite();
    simulation.runFor(Nanos.ofMillis(500));
    promoteCopy(1, 2);

    assertThat(awaitAttempt(0).getShard().items()).hasSize(1);
    assertThat(awaitAttempt(0).getShard().firstAttempt().primaryTerm()).isEqualTo(1);
    assertThat(awaitAttempt(1).getShard().firstAttempt())
        .isEqualTo(awaitAttempt(0).getShard().firstAttempt());
  }

  @ParameterizedTest
  @ValueSource(longs = {-1_000_000_000, 1_000_000_000})
  void requestTimeAdoptsOnlyALaterTimeOfAPrimary(long skewMicros) {
    promoteCopy(0, 1);
    submitWrite();
    long firstTime = awaitAttempt(0).getShard().getRequestTime();
    awaitAttempt(0)
        .reply()
        .onSuccess(
            new WriteResponse(
                List.of(new WriteResponse.Completed(List.of(CREATED))), firstTime + skewMicros, 0));
    awaitResult();

    submitWrite();

    assertThat(awaitAttempt(1).getShard().getRequestTime() - firstTime - Math.max(0, skewMicros))
        .isBetween(0L, 100_000L);
  }

  @Test
  void retryInFormatVersion3NamesTheCommitPointFromBeforeTheFirstAttempt() {
    view.applyChange(new StateChange.SetFormatVersion(3));
    promoteCopy(0, 1);
    submitWrite();
    assertThat(awaitAttempt(0).getShard().items()).isEmpty();
    awaitAttempt(0).sendReply(new WriteResponse.CommitPoint(40));
    assertThat(awaitAttempt(1).getShard().retry()).isFalse();
    assertThat(awaitAttempt(1).getShard().items()).hasSize(1);

    simulation.runFor(Nanos.ofMillis(500));
    promoteCopy(1, 2);
    assertThat(awaitAttempt(2).getShard().retry()).isTrue();
    assertThat(awaitAttempt(2).getShard().knownCommitPoint()).isEqualTo(40);
    awaitAttempt(2).sendReply(new WriteResponse.RetryUnverified(41, Nanos.ofSeconds(3600)));

    assertThat(awaitFailureType()).isEqualTo(ShardFailures.UNKNOWN_OUTCOME);
    assertThat(attempts).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsAnUnverifiedRetryAgainIfTheFormerPrimaryRefusedTheWrite(boolean refusalArrivesFirst) {
    abandonFirstAttempt();

    for (int attemptIndex : refusalArrivesFirst ? List.of(0, 1) : List.of(1, 0)) {
      awaitAttempt(attemptIndex).sendReply(attemptIndex == 0 ? TERM_ENDED : UNVERIFIED);
      simulation.runFor(Nanos.ofMillis(100));
    }

    assertThat(awaitAttempt(2).getShard().retry()).isFalse();
    awaitAttempt(2).sendReply(new WriteResponse.Completed(List.of(CREATED)));
    assertThat(awaitResult()).isEqualTo(CREATED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void asksForANewCommitPointInFormatVersion3BeforeItSendsARefusedWriteAgain(
      boolean refusalArrivesFirst) {
    view.applyChange(new StateChange.SetFormatVersion(3));
    promoteCopy(0, 1);
    submitWrite();
    awaitAttempt(0).sendReply(new WriteResponse.CommitPoint(40));
    awaitAttempt(1);
    promoteCopy(1, 2);

    for (int attemptIndex : refusalArrivesFirst ? List.of(1, 2) : List.of(2, 1)) {
      awaitAttempt(attemptIndex).sendReply(attemptIndex == 1 ? TERM_ENDED : UNVERIFIED);
      simulation.runFor(Nanos.ofMillis(100));
    }

    assertThat(awaitAttempt(3).getShard().items()).isEmpty();
    awaitAttempt(3).sendReply(new WriteResponse.CommitPoint(41));
    assertThat(awaitAttempt(4).getShard().retry()).isFalse();
    awaitAttempt(4).sendReply(new WriteResponse.Completed(List.of(CREATED)));
    assertThat(awaitResult()).isEqualTo(CREATED);
  }

  @Test
  void takesTheResultOfTheFormerPrimaryOnlyAfterItsRetryHasEnded() {
    abandonFirstAttempt();
    awaitAttempt(0).sendReply(new WriteResponse.Completed(List.of(CREATED)));
    simulation.runFor(Nanos.ofMillis(100));
    assertThat(outcomes).isEmpty();

    awaitAttempt(1).sendReply(UNVERIFIED);

    assertThat(awaitResult()).isEqualTo(CREATED);
    assertThat(attempts).hasSize(2);
  }

  @Test
  void ignoresTheRefusalOfTheFormerPrimaryIfARetryCanHaveBeenExecuted() {
    abandonFirstAttempt();
    awaitAttempt(0).sendReply(TERM_ENDED);
    awaitAttempt(1)
        .sendReply(new WriteResponse.Unknown(ShardFailures.createUnknownOutcome(SHARD_ID, "lost")));

    awaitAttempt(2).sendReply(UNVERIFIED);

    assertThat(awaitFailureType()).isEqualTo(ShardFailures.UNKNOWN_OUTCOME);
    assertThat(attempts).hasSize(3);
  }

  @Test
  void takesTheResultOfARetryAfterASecondHandOver() {
    abandonFirstAttempt();
    awaitAttempt(0).sendReply(TERM_ENDED);
    promoteCopy(0, 3);
    awaitAttempt(1).sendReply(new WriteResponse.Completed(List.of(CREATED)));

    awaitAttempt(2).sendReply(UNVERIFIED);

    assertThat(awaitResult()).isEqualTo(CREATED);
  }

  @Test
  void takesTheFirstResultIfBothRetriesAreUnverified() {
    abandonFirstAttempt();
    promoteCopy(0, 3);

    for (int attemptIndex : List.of(2, 1)) {
      awaitAttempt(attemptIndex).sendReply(UNVERIFIED);
      simulation.runFor(Nanos.ofMillis(100));
    }
    awaitAttempt(0).sendReply(new WriteResponse.Completed(List.of(CREATED)));

    assertThat(awaitResult()).isEqualTo(CREATED);
  }

  @Test
  void sendsAWriteAgainOnlyAfterBothFormerPrimariesHaveRefusedIt() {
    abandonFirstAttempt();
    promoteCopy(0, 3);
    awaitAttempt(1).sendReply(TERM_ENDED);
    awaitAttempt(2).sendReply(UNVERIFIED);
    assertThat(awaitAttempt(3).getShard().retry()).isTrue();

    awaitAttempt(3).sendReply(UNVERIFIED);
    awaitAttempt(0).sendReply(TERM_ENDED);

    assertThat(awaitAttempt(4).getShard().retry()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void reportsAnUnknownOutcomeIfTheCallToOneOfTwoFormerPrimariesFails(int lostAttemptIndex) {
    abandonFirstAttempt();
    promoteCopy(0, 3);
    awaitAttempt(lostAttemptIndex)
        .reply()
        .onFailure(new WulanException(503, "node_closed_exception", "closed"));
    awaitAttempt(1 - lostAttemptIndex).sendReply(TERM_ENDED);
    simulation.runFor(Nanos.ofMillis(100));

    for (int attemptIndex = 2; outcomes.isEmpty(); attemptIndex++) {
      assertThat(awaitAttempt(attemptIndex).getShard().retry()).isTrue();
      awaitAttempt(attemptIndex).sendReply(UNVERIFIED);
      simulation.runFor(Nanos.ofMillis(100));
    }

    assertThat(awaitFailureType()).isEqualTo(ShardFailures.UNKNOWN_OUTCOME);
  }

  /** Leaves attempt 0 unanswered on the former primary, and attempt 1 on the new one. */
  private void abandonFirstAttempt() {
    promoteCopy(0, 1);
    submitWrite();
    awaitAttempt(0);
    promoteCopy(1, 2);
  }

  @Test
  void unansweredRequestForACommitPointHasWrittenNothing() {
    view.applyChange(new StateChange.SetFormatVersion(3));
    promoteCopy(0, 1);
    submitWrite();

    assertThat(awaitAttempt(0).getShard().items()).isEmpty();
    assertThat(awaitFailureType()).isEqualTo(ShardFailures.NOT_PRIMARY);
  }

  @Test
  void writeWithZeroTimeoutFollowsItsCommitPoint() {
    view.applyChange(new StateChange.SetFormatVersion(3));
    promoteCopy(0, 1);
    coordinator.writeDocuments(
        List.of(
            new DocumentWrite(
                "listings", "a", null, new WriteItem.Delete(), WriteItem.Condition.NONE, false)),
        new WriteOptions(0, RefreshPolicy.NONE, 1),
        Callback.createCallback(outcomes::addAll, failure -> refusals.add(failure.getFailure())));
    awaitAttempt(0).sendReply(new WriteResponse.CommitPoint(7));
    awaitAttempt(1).sendReply(new WriteResponse.Completed(List.of(CREATED)));
    assertThat(awaitResult()).isEqualTo(CREATED);
  }

  @Test
  void holdsWritesToANewIndexUntilTheMasterAcknowledgesIt() {
    IndexMetadata index = view.getState().getIndex(SHARD_ID.index()).metadata();
    master.holdsAcknowledgements = true;
    view.applyChange(new StateChange.RemoveIndex(index.uuid()));
    view.applyChange(new StateChange.PutIndex(index));
    promoteCopy(0, 1);
    submitWrite();
    simulation.runFor(Nanos.ofSeconds(1));
    assertThat(attempts).isEmpty();
    master.callbacks.getFirst().onSuccess(view.getState());
    awaitAttempt(0).sendReply(new WriteResponse.Completed(List.of(CREATED)));
    assertThat(awaitResult()).isEqualTo(CREATED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void authorizesAWaitingWriteAgainIfItsAliasGetsAFilter(boolean confinesCredential) {
    putAliases(new Alias("cars", null, null, null, null, null));
    submitWrites("cars", 1);
    authorization.refusalStatus = confinesCredential ? 403 : null;

    putAliases(new Alias("cars", Json.createObject(), null, null, null, null));
    view.startNextVersion();
    promoteCopy(0, 1);

    if (confinesCredential) {
      assertThat(attempts).isEmpty();
      assertThat(((WriteResult.Failed) awaitResult()).failure().status()).isEqualTo(503);
    } else {
      assertThat(awaitAttempt(0).getShard().aliases().stateVersion())
          .isGreaterThanOrEqualTo(view.getState().getIndex("listings").getNameVersion("cars"));
    }
  }

  @ParameterizedTest
  @CsvSource({"401,401", "403,503"})
  void refusesAWaitingWriteWhoseAuthorizationHasEnded(int refusalStatus, int expectedStatus) {
    submitWrite();
    authorization.refusalStatus = refusalStatus;

    promoteCopy(0, 1);

    assertThat(attempts).isEmpty();
    assertThat(((WriteResult.Failed) awaitResult()).failure().status()).isEqualTo(expectedStatus);
  }

  @Test
  void reportsAnUnknownOutcomeIfTheAuthorizationEndsAfterALostAttempt() {
    promoteCopy(0, 1);
    submitWrite();
    authorization.refusalStatus = 401;

    promoteCopy(1, 2);

    assertThat(awaitFailureType()).isEqualTo(ShardFailures.UNKNOWN_OUTCOME);
    assertThat(attempts).hasSize(1);
  }

  @Test
  void sendsNoAttemptWhileTheAuthorizationCannotBeChecked() {
    submitWrite();
    view.leased = false;
    authorization.current = false;
    promoteCopy(0, 1);
    simulation.runFor(Nanos.ofSeconds(1));
    assertThat(attempts).isEmpty();

    authorization.current = true;
    view.leaseWaiters.getFirst().onSuccess(view.getState());

    awaitAttempt(0).sendReply(new WriteResponse.Completed(List.of(CREATED)));
    assertThat(awaitResult()).isEqualTo(CREATED);
  }

  /**
   * With a round trip longer than the lease, a node confirms leases but never holds a current one.
   */
  @Test
  void sendsAnAttemptOnceALeaseCoversItsAuthorization() {
    submitWrite();
    view.leased = false;
    authorization.current = false;
    promoteCopy(0, 1);
    simulation.runFor(Nanos.ofSeconds(1));

    view.leaseWaiters.getFirst().onSuccess(view.getState());

    awaitAttempt(0).sendReply(new WriteResponse.Completed(List.of(CREATED)));
    assertThat(awaitResult()).isEqualTo(CREATED);
  }

  /** The view decides how long a lapse of the lease may delay a write beyond its timeout. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void expiredWriteWaitsForTheLeaseThatItsAuthorizationNeeds(boolean getsLease) {
    submitWrite();
    view.leased = false;
    authorization.current = false;
    promoteCopy(0, 1);
    simulation.runFor(2 * WriteOptions.DEFAULT.timeoutNanos());
    assertThat(outcomes).isEmpty();

    if (getsLease) {
      view.leaseWaiters.getFirst().onSuccess(view.getState());
      awaitAttempt(0).sendReply(new WriteResponse.Completed(List.of(CREATED)));
      assertThat(awaitResult()).isEqualTo(CREATED);
    } else {
      view.leaseWaiters.getFirst().onFailure(new WulanException(503, "timeout", "no lease"));
      assertThat(((WriteResult.Failed) awaitResult()).failure().reason())
          .contains("without the state lease");
    }
  }

  @Test
  void createsNoIndexAfterTheAuthorizationHasEnded() {
    authorization.refusalStatus = 401;

    submitWrites("missing", 1);

    assertThat(master.callbacks).isEmpty();
    assertThat(refusals).extracting(Failure::status).containsExactly(401);
  }

  @Test
  void executedUpdateReturnsNoSourceAfterTheAuthorizationHasEnded() {
    executeUpdate(() -> authorization.refusalStatus = 401);

    assertThat(outcomes.getFirst().substitute())
        .isInstanceOf(WriteOutcome.UnreadableDocument.class);
    assertThat(awaitResult()).isEqualTo(CREATED);
  }

  @Test
  void updateWhoseSourceIsGoneReturnsTheCurrentDocument() {
    byte[] source = "{\"price\":8,\"text\":\"x\"}".getBytes(UTF_8);
    getOutcome =
        new GetResponse.Completed(
            List.of(new StoredDocument(2, 7, 3, false, null, source, 1, 0, 0)));

    executeUpdate(new SourceFilter(true, List.of("price"), List.of()), null, () -> {});

    WriteOutcome.CurrentDocument current =
        (WriteOutcome.CurrentDocument) outcomes.getFirst().substitute();
    assertThat(List.of(current.primaryTerm(), current.seqNo())).containsExactly(2L, 7L);
    assertThat(current.source()).asString(UTF_8).isEqualTo("{\"price\":8}");
    assertThat(awaitResult()).isEqualTo(CREATED);
  }

  @Test
  void updateWhoseSourceIsGoneReportsADeletedDocument() {
    getOutcome = new GetResponse.Completed(Collections.singletonList(null));

    executeUpdate(SourceFilter.ALL, null, () -> {});

    assertThat(outcomes.getFirst().substitute()).isEqualTo(new WriteOutcome.DeletedDocument());
  }

  @Test
  void updateWhoseSourceIsGoneKeepsItsResultIfTheGetFails() {
    Failure failure = new Failure(500, "io_exception", "unreadable");
    getOutcome = new GetResponse.Failed(failure);

    executeUpdate(SourceFilter.ALL, null, () -> {});

    assertThat(outcomes.getFirst().substitute())
        .isEqualTo(new WriteOutcome.UnreadableDocument(failure));
    assertThat(awaitResult()).isEqualTo(CREATED);
  }

  @Test
  void currentDocumentIsWithheldAfterTheAuthorizationHasEnded() {
    executeUpdate(SourceFilter.ALL, null, () -> authorization.refusalStatus = 401);

    assertThat(outcomes.getFirst().substitute())
        .isInstanceOf(WriteOutcome.UnreadableDocument.class);
  }

  @ParameterizedTest
  @CsvSource({"true,,true", "true,401,false", "false,,false"})
  void executedUpdateReturnsItsSourceOnlyUnderTheLease(
      boolean getsLease, @Nullable Integer refusalStatus, boolean expectsSource) {
    executeUpdate(
        () -> {
          view.leased = false;
          authorization.current = false;
        });
    assertThat(outcomes).isEmpty();

    authorization.refusalStatus = refusalStatus;
    if (getsLease) {
      view.leaseWaiters.getFirst().onSuccess(view.getState());
    } else {
      view.leaseWaiters
          .getFirst()
          .onFailure(new WulanException(503, "cluster_block_exception", "no lease"));
    }

    assertThat(((WriteResult.Success) awaitResult()).source() != null).isEqualTo(expectsSource);
  }

  private void executeUpdate(Runnable beforeReply) {
    executeUpdate(SourceFilter.ALL, "{}".getBytes(UTF_8), beforeReply);
  }

  /** The primary returns {@code source}. */
  private void executeUpdate(SourceFilter filter, byte @Nullable [] source, Runnable beforeReply) {
    WriteItem.Update update = new WriteItem.Update("{}".getBytes(UTF_8), null, false, filter);
    promoteCopy(0, 1);
    coordinator.writeDocuments(
        List.of(new DocumentWrite("listings", "a", null, update, WriteItem.Condition.NONE, false)),
        OPTIONS,
        authorization,
        Callback.createCallback(outcomes::addAll, failure -> refusals.add(failure.getFailure())));
    Attempt attempt = awaitAttempt(0);
    beforeReply.run();
    attempt.sendReply(
        new WriteResponse.Completed(
            List.of(new WriteResult.Success(WriteResult.Kind.CREATED, 1, 0, 1, 2, 2, source))));
    simulation.runFor(Nanos.ofMillis(10));
  }

  @ParameterizedTest
  @CsvSource({"cars,unknown_write_outcome_exception", "listings,index_not_found_exception"})
  void reportsAnUnknownOutcomeIfTheAliasOfADeletedIndexHasASuccessor(
      String name, String expectedType) {
    putAliases(new Alias("cars", null, null, null, null, null));
    promoteCopy(0, 1);
    submitWrites(name, 1);

    replaceIndex();

    assertThat(awaitFailureType()).isEqualTo(expectedType);
    assertThat(attempts).hasSize(1);
  }

  @Test
  void sendsAnUnexecutedWriteToTheSuccessorOfItsDeletedIndex() {
    putAliases(new Alias("cars", null, null, null, null, null));
    submitWrites("cars", 1);

    replaceIndex();

    assertThat(awaitAttempt(0).getShard().shardId()).isNotEqualTo(SHARD_ID);
    awaitAttempt(0).sendReply(new WriteResponse.Completed(List.of(CREATED)));
    assertThat(awaitResult()).isEqualTo(CREATED);
  }

  @Test
  void sendsOnlyAGetThroughAnAliasToTheSuccessorOfItsDeletedIndex() {
    coordinator = new DocumentCoordinator(startCoordinatorProcess(), view, master);
    putAliases(new Alias("cars", null, null, null, null, null));
    List<ReadOutcome> reads = new ArrayList<>();
    coordinator.readDocuments(
        List.of(
            new DocumentRead("listings", "1", null, SourceFilter.ALL, false),
            new DocumentRead("cars", "1", null, SourceFilter.ALL, false)),
        Callback.createCallback(reads::addAll, failure -> refusals.add(failure.getFailure())));

    replaceIndex();

    assertThat(reads).extracting(read -> read.document() != null).containsExactly(false, true);
    assertThat(reads.getFirst().failure().status()).isEqualTo(404);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holdsAReroutedWriteUntilItsAliasIsAcknowledged(boolean acknowledges) {
    putAliases(new Alias("cars", null, null, null, null, null));
    submitWrites("cars", 1);
    master.holdsAcknowledgements = true;
    view.startNextVersion();

    replaceIndex();

    assertThat(attempts).isEmpty();
    if (acknowledges) {
      master.callbacks.getLast().onSuccess(view.getState());
      assertThat(awaitAttempt(0).getShard().shardId()).isNotEqualTo(SHARD_ID);
    } else {
      assertThat(awaitFailureType()).isEqualTo("cluster_block_exception");
    }
  }

  @Test
  void refreshesTheSuccessorOfADeletedIndexForAGet() {
    putAliases(new Alias("cars", null, null, null, null, null));
    coordinator.refreshShards(
        List.of(new DocumentRead("cars", "1", null, SourceFilter.ALL, false)),
        Callback.createCallback(_ -> {}, failure -> refusals.add(failure.getFailure())));

    replaceIndex();

    assertThat(refusals).isEmpty();
    assertThat(refreshedShards).singleElement().isNotEqualTo(SHARD_ID);
  }

  @Test
  void reroutesAnItemOfADeletedIndexBeforeALaterItemOfItsId() {
    putSuccessor("successor");
    putAliases(new Alias("cars", null, null, null, null, null));
    submitAliasAndSuccessorDeletes("a");
    assertThat(attempts).isEmpty();

    replaceIndex();

    assertThat(attempts).singleElement().matches(attempt -> attempt.getShard().aliases() != null);
    awaitAttempt(0).sendReply(new WriteResponse.Completed(List.of(CREATED)));
    assertThat(awaitAttempt(1).getShard().aliases()).isNull();
  }

  @Test
  void reportsAnUnknownOutcomeIfARestoreHasReplacedTheIndex() {
    promoteCopy(0, 1);
    submitWrite();

    view.builder.applyChange(new StateChange.RemoveIndex(SHARD_ID.index()));
    putSuccessor("listings");

    assertThat(awaitFailureType()).isEqualTo(ShardFailures.UNKNOWN_OUTCOME);
  }

  @Test
  void reroutesARefusedItemBeforeALaterItemOfItsId() {
    Attempt first = submitAcrossMove("a");
    assertThat(first.request().shards()).hasSize(1);
    putAliases();
    putSuccessor("successor", new Alias("cars", null, null, null, null, null));
    view.startNextVersion();

    first.sendReply(createReroutingRefusal(view.getState().version()));

    assertThat(awaitAttempt(1).getShard().aliases().names()).containsExactly("cars");
    assertThat(awaitAttempt(1).getShard().shardId()).isNotEqualTo(SHARD_ID);
    simulation.runFor(Nanos.ofMillis(100));
    assertThat(attempts).hasSize(2);
    awaitAttempt(1).sendReply(new WriteResponse.Completed(List.of(CREATED)));
    awaitAttempt(2).sendReply(new WriteResponse.Completed(List.of(CREATED)));
    simulation.runFor(Nanos.ofMillis(5));
    assertThat(outcomes).extracting(WriteOutcome::result).containsExactly(CREATED, CREATED);
  }

  @Test
  void sendsItemsOfDifferentIdsInOneRound() {
    assertThat(submitAcrossMove("b").request().shards()).hasSize(2);
  }

  @Test
  void keepsBothItemsRetryableIfTheAliasChangeIsNotAppliedWithinTheTimeout() {
    Attempt first = submitAcrossMove("a");
    view.isPartitioned = true;

    first.sendReply(createReroutingRefusal(view.getState().version() + 1));
    simulation.runFor(Nanos.ofMillis(5));

    assertThat(attempts).hasSize(1);
    assertThat(listFailureStatuses()).containsExactly(503, 503);
  }

  @Test
  void executesNoLaterItemOfAnIdWhoseOutcomeIsUnknown() {
    submitAcrossMove("a");

    simulation.runFor(Nanos.ofSeconds(12));

    assertThat(attempts).allMatch(attempt -> attempt.getShard().shardId().equals(SHARD_ID));
    assertThat(listFailureStatuses()).containsExactly(503, 503);
  }

  @Test
  void startsNoRoundLongAfterTheTimeout() {
    putSuccessor("successor");
    promoteCopy(0, 1);
    submitDeletes(
        new WriteOptions(0, RefreshPolicy.NONE, 1),
        Stream.of("listings", "successor", "listings")
            .map(name -> createDelete(name, "a"))
            .toList());

    for (int attemptIndex = 0; attemptIndex < 2; attemptIndex++) {
      simulation.runFor(Nanos.ofMillis(600));
      awaitAttempt(attemptIndex).sendReply(new WriteResponse.Completed(List.of(CREATED)));
    }
    simulation.runFor(Nanos.ofMillis(5));

    assertThat(attempts).hasSize(2);
    assertThat(listFailureStatuses()).containsExactly(429);
  }

  private List<Integer> listFailureStatuses() {
    return outcomes.stream()
        .filter(outcome -> outcome.result() instanceof WriteResult.Failed)
        .map(outcome -> ((WriteResult.Failed) outcome.result()).failure().status())
        .toList();
  }

  private static WriteResponse.Outcome createReroutingRefusal(long stateVersion) {
    return new WriteResponse.NotExecuted(Rerouting.createFailure("moved", stateVersion));
  }

  private Attempt submitAcrossMove(String laterId) {
    putSuccessor("successor");
    putAliases(new Alias("cars", null, null, null, null, null));
    promoteCopy(0, 1);
    submitAliasAndSuccessorDeletes(laterId);
    return awaitAttempt(0);
  }

  private void submitAliasAndSuccessorDeletes(String laterId) {
    submitDeletes(OPTIONS, List.of(createDelete("cars", "a"), createDelete("successor", laterId)));
  }

  private void submitDeletes(WriteOptions options, List<DocumentWrite> deletes) {
    coordinator = new DocumentCoordinator(startCoordinatorProcess(), view, master);
    coordinator.writeDocuments(
        deletes,
        options,
        Callback.createCallback(outcomes::addAll, failure -> refusals.add(failure.getFailure())));
    simulation.runFor(Nanos.ofMillis(5));
  }

  private static DocumentWrite createDelete(String name, String id) {
    return new DocumentWrite(
        name, id, null, new WriteItem.Delete(), WriteItem.Condition.NONE, false);
  }

  @Test
  void sendsAGetToTheRestoredIndexOfItsName() {
    List<ReadOutcome> reads = new ArrayList<>();
    coordinator.readDocuments(
        List.of(new DocumentRead("listings", "1", null, SourceFilter.ALL, false)),
        Callback.createCallback(reads::addAll, failure -> refusals.add(failure.getFailure())));

    restoreIndex();

    assertThat(reads).singleElement().extracting(ReadOutcome::document).isNotNull();
  }

  @Test
  void sendsAnUnexecutedWriteToTheRestoredIndexOfItsName() {
    submitWrite();

    restoreIndex();

    assertThat(awaitAttempt(0).getShard().shardId()).isNotEqualTo(SHARD_ID);
    awaitAttempt(0).sendReply(new WriteResponse.Completed(List.of(CREATED)));
    assertThat(awaitResult()).isEqualTo(CREATED);
  }

  @Test
  void reportsA404ForAnUnexecutedWriteOfADeletedIndex() {
    submitWrite();

    view.applyChange(new StateChange.RemoveIndex(SHARD_ID.index()));

    assertThat(awaitFailureType()).isEqualTo("index_not_found_exception");
    assertThat(master.callbacks).isEmpty();
  }

  @Test
  void reportsAnUnknownOutcomeIfASnapshotCanRestoreTheDeletedIndex() {
    RepositoryDefinition repository = new RepositoryDefinition("backups", "fs", Settings.EMPTY);
    view.applyChange(
        new StateChange.ChangeBackups(
            new BackupChange.PutRepository(repository.name(), repository, false)));
    promoteCopy(0, 1);
    submitWrite();

    view.applyChange(new StateChange.RemoveIndex(SHARD_ID.index()));

    assertThat(awaitFailureType()).isEqualTo(ShardFailures.UNKNOWN_OUTCOME);
  }

  private void restoreIndex() {
    view.builder.applyChange(new StateChange.RemoveIndex(SHARD_ID.index()));
    putSuccessor("listings");
    simulation.runFor(Nanos.ofMillis(5));
  }

  private void putSuccessor(String name, Alias... aliases) {
    IndexUuid uuid = new IndexUuid(2);
    TreeMap<String, Alias> aliasesByName = new TreeMap<>();
    List.of(aliases).forEach(alias -> aliasesByName.put(alias.name(), alias));
    view.applyChange(
        new StateChange.PutIndex(
            new IndexMetadata(uuid, name, 1, 1, Settings.EMPTY, Mapping.EMPTY, aliasesByName)));
    view.applyChange(
        new StateChange.PutShard(new ShardId(uuid, 0), new ShardRouting(1, 0, 1, copies)));
  }

  /** Deletes the index, after a successor has got its aliases. */
  private void replaceIndex() {
    putSuccessor("successor", new Alias("cars", null, null, null, null, null));
    view.applyChange(new StateChange.RemoveIndex(SHARD_ID.index()));
    simulation.runFor(Nanos.ofMillis(5));
  }

  static List<Alias> listChangedAliases() {
    return List.of(
        new Alias("added", null, null, null, null, null),
        new Alias("cars", Json.createObject(), null, null, null, null),
        new Alias("cars", null, "seller", "seller", null, null),
        new Alias("cars", null, null, null, true, null));
  }

  @ParameterizedTest
  @MethodSource("listChangedAliases")
  void holdsOnlyTheWritesThroughAChangedAliasUntilItIsAcknowledged(Alias changed) {
    coordinator = new DocumentCoordinator(startCoordinatorProcess(), view, master);
    view.applyChange(new StateChange.SetFormatVersion(3));
    Alias unchanged = new Alias("all", null, null, null, null, null);
    putAliases(unchanged, new Alias("cars", null, null, null, null, null));
    promoteCopy(0, 1);
    master.holdsAcknowledgements = true;
    putAliases(unchanged, changed);
    // A node that starts now gets the state as a snapshot.
    view.builder = new StateBuilder(StateSnapshot.createSnapshot(view.getState()).toState());

    submitWrites(changed.name(), 1);
    assertThat(attempts).isEmpty();
    submitWrites("all", 1);
    submitWrite();
    assertThat(attempts).hasSize(2);

    master.callbacks.getLast().onSuccess(view.getState());
    simulation.runFor(Nanos.ofMillis(5));
    assertThat(attempts).hasSize(3);
  }

  @Test
  void waitsForTheMappingOfADocumentOnlyIfTheReadNeedsIt() {
    coordinator = new DocumentCoordinator(startCoordinatorProcess(), view, master);
    promoteCopy(0, 1);
    List<Long> mappingVersions = new ArrayList<>();
    for (boolean needsMapping : List.of(true, false)) {
      coordinator.readDocuments(
          List.of(new DocumentRead("listings", "1", null, SourceFilter.ALL, needsMapping)),
          Callback.createCallback(
              reads -> mappingVersions.add(reads.getFirst().index().mapping().version()),
              failure -> refusals.add(failure.getFailure())));
    }
    simulation.runFor(Nanos.ofMillis(300));
    assertThat(mappingVersions).containsExactly(0L);

    Mapping mapping =
        Mapping.EMPTY.mergePatch(
            Json.parseJson(
                "{\"properties\":{\"color\":{\"type\":\"keyword\",\"store\":true}}}"
                    .getBytes(UTF_8)));
    view.applyChange(
        new StateChange.PutIndex(
            view.getState().getIndex(SHARD_ID.index()).metadata().withMapping(mapping)));
    simulation.runFor(Nanos.ofMillis(5));

    assertThat(mappingVersions).containsExactly(0L, 1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holdsWritesAndJobsAfterTheirAliasHasLeftAnotherIndex(boolean deletesIndex) {
    view.applyChange(new StateChange.SetFormatVersion(3));
    putAliases(new Alias("cars", null, null, null, null, null));
    IndexMetadata former =
        new IndexMetadata(
            new IndexUuid(2),
            "former",
            1,
            1,
            Settings.EMPTY,
            Mapping.EMPTY,
            view.getState().getIndex(SHARD_ID.index()).metadata().aliases());
    view.applyChange(new StateChange.PutIndex(former));
    promoteCopy(0, 1);
    master.holdsAcknowledgements = true;
    view.startNextVersion();
    view.applyChange(
        deletesIndex
            ? new StateChange.RemoveIndex(former.uuid())
            : new StateChange.PutIndex(former.withAliases(new TreeMap<>())));
    List<Object> jobResults = new ArrayList<>();

    submitWrites("cars", 1);
    coordinator.awaitKnownAliases(
        List.of("cars"),
        Callback.createCallback(jobResults::add, failure -> refusals.add(failure.getFailure())));
    assertThat(attempts).isEmpty();
    assertThat(jobResults).isEmpty();

    master.callbacks.getLast().onSuccess(view.getState());
    simulation.runFor(Nanos.ofMillis(5));
    assertThat(attempts).hasSize(1);
    assertThat(jobResults).hasSize(1);
  }

  @Test
  void importLeavesMemoryForASmallWrite() {
    coordinator = new DocumentCoordinator(startCoordinatorProcess(), view, master, 8000);
    promoteCopy(0, 1);
    submitWrites(DocumentCoordinator.MIN_IMPORT_ITEM_COUNT);
    submitWrite();
    assertThat(attempts)
        .extracting(attempt -> attempt.request().imported())
        .containsExactly(true, false);
    assertThat(refusals).isEmpty();
  }

  @Test
  void importsWaitForMemoryInABoundedQueue() {
    coordinator = new DocumentCoordinator(startCoordinatorProcess(), view, master, 40_000);
    promoteCopy(0, 1);
    int itemCount = DocumentCoordinator.MIN_IMPORT_ITEM_COUNT;
    for (int count = 0; count < 5; count++) {
      submitWrites(itemCount);
    }
    assertThat(attempts).hasSize(1);
    assertThat(refusals).extracting(Failure::status).containsExactly(429);

    awaitAttempt(0).sendReply(new WriteResponse.Completed(Collections.nCopies(itemCount, CREATED)));
    assertThat(awaitAttempt(1).getShard().items()).hasSize(itemCount);

    simulation.runFor(Nanos.ofSeconds(6));
    assertThat(attempts).hasSize(2);
    assertThat(refusals).extracting(Failure::status).containsExactly(429, 429, 429);
  }

  @Test
  void writesToAnOldIndexWhileOnlyANewerOneIsUnacknowledged() {
    long oldVersion = view.getState().getIndex(SHARD_ID.index()).createdVersion();
    master.holdsAcknowledgements = true;
    master.acknowledgedVersion = oldVersion;
    view.startNextVersion();
    view.applyChange(
        new StateChange.PutIndex(
            new IndexMetadata(
                new IndexUuid(2), "other", 1, 1, Settings.EMPTY, Mapping.EMPTY, new TreeMap<>())));
    promoteCopy(0, 1);

    submitWrite();

    assertThat(master.callbacks).hasSize(1);
    assertThat(attempts).hasSize(1);
  }

  @Test
  void refusesWholeBulksUnderOverloadButNoRequestOfAnotherKind() {
    sendBulksFasterThanTheyComplete(50, true);

    assertThat(refusals).isNotEmpty().allMatch(failure -> failure.status() == 429);
    assertThat(outcomes).allMatch(outcome -> outcome.result().equals(CREATED));
    assertThat(attempts.getFirst().request().imported()).isFalse();
    assertThat(attempts.getLast().request().imported()).isTrue();
    assertThatThrownBy(
            () ->
                IntStream.range(0, 100).forEach(_ -> coordinator.precheckWrites("listings", 50, 0)))
        .hasMessageContaining("overloaded");
    int attemptCount = attempts.size();
    coordinator.precheckWrites("listings", 100, 0);
    submitWrites(100);
    assertThat(attempts).hasSize(attemptCount + 1);
  }

  @Test
  void refusesWholeImportsUnderOverloadButNoSmallWrite() {
    sendBulksFasterThanTheyComplete(100, true);

    assertThat(refusals).isNotEmpty().allMatch(failure -> failure.status() == 429);
    int attemptCount = attempts.size();
    coordinator.precheckWrites("listings", 1, 1 << 20);
    submitWrite();
    assertThat(attempts).hasSize(attemptCount + 1);
    assertThat(attempts.getLast().request().imported()).isFalse();
  }

  @Test
  void refusesImportsItselfWhileThePrimaryRejectsThem() {
    coordinator = new DocumentCoordinator(startCoordinatorProcess(), view, master);
    promoteCopy(0, 1);

    for (int attemptIndex = 0; attemptIndex < 200; attemptIndex++) {
      IntStream.range(0, 3).forEach(_ -> submitWrites(100));
      awaitAttempt(attemptIndex)
          .sendReply(new WriteResponse.NotExecuted(ShardFailures.createOverloaded(SHARD_ID, 200)));
    }

    assertThat(refusals)
        .anyMatch(failure -> failure.status() == 429 && failure.reason().contains("arrive faster"));
  }

  @Test
  void refusesNoWriteThatThePrimaryHasNotQueued() {
    sendBulksFasterThanTheyComplete(50, false);

    assertThat(refusals).isEmpty();
    assertThat(attempts).hasSize(600);
  }

  @Test
  void refusesNoMultiGetBecauseOfASlowNetwork() {
    coordinator = new DocumentCoordinator(startCoordinatorProcess(), view, master);
    promoteCopy(0, 1);
    getOutcome = new GetResponse.Completed(Collections.nCopies(100, null));
    simulation.getNetwork().addDelayRule((_, _, _) -> Nanos.ofMillis(60));
    List<ReadOutcome> reads = new ArrayList<>();
    for (int count = 0; count < 500; count++) {
      coordinator.readDocuments(
          Collections.nCopies(
              100, new DocumentRead("listings", "1", null, SourceFilter.ALL, false)),
          Callback.createCallback(reads::addAll, failure -> refusals.add(failure.getFailure())));
      simulation.runFor(Nanos.ofMillis(10));
    }
    simulation.runFor(Nanos.ofMillis(200));

    assertThat(refusals.size()).isZero();
    assertThat(reads.size()).isEqualTo(500 * 100);
  }

  /** The primary answers one bulk in three, and reports a queue time if {@code isQueued}. */
  private void sendBulksFasterThanTheyComplete(int itemCount, boolean isQueued) {
    coordinator = new DocumentCoordinator(startCoordinatorProcess(), view, master);
    promoteCopy(0, 1);
    WriteResponse.Outcome outcome =
        new WriteResponse.Completed(Collections.nCopies(itemCount, CREATED));
    for (int attemptIndex = 0; attemptIndex < 200; attemptIndex++) {
      IntStream.range(0, 3).forEach(_ -> submitWrites(itemCount));
      awaitAttempt(attemptIndex)
          .reply()
          .onSuccess(new WriteResponse(List.of(outcome), 0, isQueued ? Nanos.ofSeconds(10) : 0));
    }
    simulation.runFor(Nanos.ofMillis(5));
  }

  @Test
  void rejectsWritesBeyondTheInFlightLimitUntilEarlierOnesComplete() {
    promoteCopy(0, 1);
    submitWrite();
    submitWrite();
    assertThat(refusals).extracting(Failure::status).containsExactly(429);
    awaitAttempt(0).sendReply(new WriteResponse.Completed(List.of(CREATED)));
    assertThat(awaitResult()).isEqualTo(CREATED);
    submitWrite();
    assertThat(attempts).hasSize(2);
  }
}
