package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.document.DocumentRead;
import wulan.api.document.DocumentWrite;
import wulan.api.document.RequestAuthorization;
import wulan.api.document.SourceFilter;
import wulan.api.document.WriteOptions;
import wulan.api.job.JobCounts;
import wulan.api.job.JobPosition;
import wulan.api.query.Query;
import wulan.api.search.SortKey;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.coordinator.document.JobWrite;
import wulan.coordinator.document.ReadOutcome;
import wulan.coordinator.search.SearchScope;
import wulan.engineapi.store.StoredDocument;
import wulan.jobs.JobAction;
import wulan.jobs.JobParameters;
import wulan.jobs.JobService;
import wulan.jobs.JobSummary;
import wulan.lease.LeaseReply;
import wulan.master.protocol.Publication;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Message;
import wulan.runtime.network.NodeAddress;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedNode;
import wulan.simulator.fault.MessageKinds;
import wulan.state.ClusterState;
import wulan.state.MasterClient;
import wulan.state.MasterRequest;
import wulan.state.admin.AliasAction;
import wulan.state.admin.MetadataRequest;
import wulan.state.index.Alias;
import wulan.state.index.CreateIndexRequest;
import wulan.state.index.DocumentRouting;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexState;
import wulan.state.job.IndexSwap;
import wulan.state.job.IndexSwap.Phase;
import wulan.state.job.Job;
import wulan.state.job.JobRequest;
import wulan.state.settings.Settings;
import wulan.state.shard.AcceptDataLossRequest;

/** The schedules in which a simpler protocol for jobs loses a write or applies one twice. */
class JobScenarioTest {
  private static final long TIMEOUT_NANOS = Nanos.ofSeconds(90);
  private static final double PAUSED_RATE = 1e-6;
  private static final List<String> IDS = List.of("a", "b", "c", "d", "e", "f");
  private static final JobAction SWAP = new JobAction.Mirror("new", SourceFilter.ALL, "listings");

  private final CheckedCluster checked =
      new CheckedCluster(new Simulation(1), ClusterShape.createShape(4, 1));
  private final Simulation simulation = checked.simulation;

  @BeforeEach
  void createIndices() {
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
    CreateIndexRequest old = checked.admin.describeIndex("old", 1, 1, Settings.EMPTY);
    submitRequest(
        new CreateIndexRequest(
            old.uuid(),
            "old",
            old.settings(),
            old.mapping(),
            List.of(new Alias("listings", null, null, null, null, null))));
    submitRequest(checked.admin.describeIndex("new", 2, 1, Settings.EMPTY));
    checked.waitUntilGreen(_ -> true);
    IDS.forEach(id -> assertThat(writeDocument(id)).isOne());
  }

  @Test
  void holdsWritesForLessThanASecondAndFailsNone() {
    startJob(SWAP, Double.POSITIVE_INFINITY);
    waitForPhase("old", Phase.HELD);
    long heldNanos = simulation.getNanos();

    assertThat(writeDocument("a")).isEqualTo(2);

    assertThat(simulation.getNanos() - heldNanos).isLessThan(Nanos.ofSeconds(1));
    assertThat(readVersion("new", "a")).isEqualTo(2);
    assertThat(readVersion("old", "a")).isOne();
  }

  @Test
  void retryOfAWriteThatTheSourceExecutedIsNotSentToTheDestination() {
    Cancellable loss = dropMessages("WriteResponse", getClient().getIdentity().address());
    List<Long> versions = new ArrayList<>();
    getClient()
        .executeTask(
            () ->
                sendWrite(
                    "a",
                    Callback.createCallback(
                        versions::add,
                        failure -> {
                          throw failure;
                        })));

    waitForOutcome(startJob(SWAP, Double.POSITIVE_INFINITY));
    loss.cancelTask();
    simulation.runUntil(() -> !versions.isEmpty(), TIMEOUT_NANOS);

    assertThat(versions).containsExactly(2L);
    assertThat(readVersion("new", "a")).isEqualTo(2);
  }

  @Test
  void nodeThatMissesTheSwapAnswersNoGetFromTheSourceAfterALaterWrite() {
    NodeProcess stale = findFollower();
    startJob(SWAP, Double.POSITIVE_INFINITY);
    waitForPhase("old", Phase.HELD);
    keepOutdated(stale);

    assertThat(writeDocument("a")).isEqualTo(2);

    assertThat(stale.getState().getAliasedIndices("listings").getFirst().metadata().name())
        .isEqualTo("old");
    assertThatThrownBy(() -> readVersion(stale, "listings", "a"))
        .hasMessageContaining("cluster_block_exception");
  }

  @Test
  void writeByQueryWaitsUntilNoNodeReadsThroughTheFormerAlias() {
    waitForOutcome(startJob(createCopy("new"), Double.POSITIVE_INFINITY));
    NodeProcess stale = findFollower();
    keepOutdated(stale);
    MasterRequest move =
        new MetadataRequest.UpdateAliases(
            1,
            List.of(
                new AliasAction.Remove(List.of("old"), List.of("listings"), null),
                new AliasAction.Add(
                    List.of("new"), new Alias("listings", null, null, null, null, null))));
    this.<ClusterState>awaitResult(
        getClient(),
        done ->
            getClient()
                .getMasterClient()
                .submitRequest(move, MasterClient.Completion.APPLIED_LOCALLY, TIMEOUT_NANOS, done));
    JobParameters parameters =
        createParameters(new JobAction.Delete(), List.of(), 2, Long.MAX_VALUE, Long.MAX_VALUE);
    List<Job> outcomes = new ArrayList<>();

    getClient()
        .executeTask(
            () ->
                getClient()
                    .services()
                    .getJobService()
                    .startJob(
                        parameters,
                        Double.POSITIVE_INFINITY,
                        false,
                        Callback.createCallback(outcomes::add, _ -> {})));
    simulation.runFor(Nanos.ofSeconds(1));

    assertThat(readDocument(stale, "listings", "a")).isNotNull();
    assertThat(readDocument(getClient(), "listings", "a")).isNotNull();
    simulation.runUntil(() -> !outcomes.isEmpty(), TIMEOUT_NANOS);
    assertThat(readDocument(getClient(), "listings", "a")).isNull();
    assertThatThrownBy(() -> readDocument(stale, "listings", "a"))
        .hasMessageContaining("cluster_block_exception");
  }

  @Test
  void startsNoJobWhoseAuthorizationHasEndedDuringItsPlanning() {
    JobParameters parameters =
        createParameters(new JobAction.Delete(), List.of(), 2, Long.MAX_VALUE, Long.MAX_VALUE);
    RequestAuthorization revoked =
        new RequestAuthorization() {
          @Override
          public void repeatChecks() {
            throw new WulanException(401, "security_exception", "the credential is deleted");
          }
        };

    assertThatThrownBy(
            () ->
                this.<Job>awaitResult(
                    getClient(),
                    done ->
                        getClient()
                            .services()
                            .getJobService()
                            .startJob(parameters, Double.POSITIVE_INFINITY, false, revoked, done)))
        .hasMessageContaining("the credential is deleted");

    assertThat(listLiveIds()).isEqualTo(IDS);
  }

  @Test
  void writeByQueryFollowsItsAliasIfItsIndexIsDeletedDuringItsPlanning() {
    waitForOutcome(startJob(createCopy("new"), Double.POSITIVE_INFINITY));
    // The plan waits for this node to acknowledge the first change.
    keepOutdated(findFollower());
    moveAlias(new AliasAction.Remove(List.of("old"), List.of("listings"), null), "new");
    JobParameters parameters =
        createParameters(new JobAction.Delete(), List.of(), 2, Long.MAX_VALUE, Long.MAX_VALUE);
    List<Job> outcomes = new ArrayList<>();
    JobService jobs = getClient().services().getJobService();
    getClient()
        .executeTask(
            () ->
                jobs.startJob(
                    parameters,
                    Double.POSITIVE_INFINITY,
                    false,
                    Callback.createCallback(outcomes::add, _ -> {})));
    simulation.runFor(Nanos.ofSeconds(1));

    moveAlias(new AliasAction.RemoveIndex(List.of("new")), "old");

    simulation.runUntil(() -> !outcomes.isEmpty(), TIMEOUT_NANOS);
    assertThat(new JobService.JobStatus(outcomes.getFirst(), null).findSummary().abortCause())
        .isNull();
  }

  private void moveAlias(AliasAction removal, String index) {
    Alias alias = new Alias("listings", null, null, null, null, null);
    MasterRequest move =
        new MetadataRequest.UpdateAliases(
            getState().version(), List.of(removal, new AliasAction.Add(List.of(index), alias)));
    this.<ClusterState>awaitResult(
        getClient(),
        done ->
            getClient()
                .getMasterClient()
                .submitRequest(move, MasterClient.Completion.APPLIED_LOCALLY, TIMEOUT_NANOS, done));
  }

  private NodeProcess findFollower() {
    return checked.cluster.listMasters().stream()
        .map(SimulatedNode::getProcess)
        .filter(process -> !process.equals(getClient()))
        .findFirst()
        .orElseThrow();
  }

  /**
   * Cuts off the follower {@code receiver}, except for its gets. For 5 s it keeps its state lease,
   * because the other follower gets no state either, and the two are a majority of the voters.
   */
  private void keepOutdated(NodeProcess receiver) {
    long endNanos = simulation.getNanos() + Nanos.ofSeconds(5);
    simulation
        .getNetwork()
        .addFilter(
            (_, destination, message) ->
                destination.equals(receiver.getIdentity().address())
                    ? hasKind(message, "GetResponse") || message instanceof LeaseReply
                    : !(message instanceof Publication
                        && checked.cluster.getNode(destination).isMasterEligible()
                        && simulation.getNanos() < endNanos));
  }

  @Test
  void swapOfALiftedHoldHasNoEffect() {
    Job job = startPausedJob(SWAP);
    submitRequest(new JobRequest.HoldWrites(job.getId()));
    long liftedVersion = getState().getIndex("old").metadata().swap().version();
    assertThat(writeDocument("a")).as("a write that waits until the hold is lifted").isEqualTo(2);
    submitRequest(new JobRequest.HoldWrites(job.getId()));

    submitRequest(new JobRequest.MoveAlias(job.getId(), liftedVersion));

    assertThat(IndexSwap.hasPhase(getState().getIndex("old").metadata(), Phase.HELD)).isTrue();
    assertThat(resumeJob(job).swapped()).isTrue();
    assertThat(readVersion("new", "a")).isEqualTo(2);
  }

  @Test
  void delayedBatchOverwritesNeitherALaterBatchNorAClient() {
    Job job = startPausedJob(SWAP);
    IndexMetadata destination = getState().getIndex("new").metadata();
    WriteItem outdated =
        new WriteItem(
            "a",
            null,
            new WriteItem.Delete(),
            new WriteItem.Copied(9, -1, WriteItem.CopyMode.MIRROR, false, null));
    JobWrite batch =
        new JobWrite(
            destination,
            job.getId(),
            0,
            JobPosition.START,
            List.of(
                new JobWrite.Item(
                    DocumentRouting.computeShardNumber(destination, "a"), 0, outdated)),
            null,
            1,
            null,
            null,
            null);
    Runnable sendBatch =
        () ->
            this.<JobWrite.Result>awaitResult(
                getClient(),
                done ->
                    getClient()
                        .services()
                        .getDocumentCoordinator()
                        .writeJobBatch(batch, TIMEOUT_NANOS, TIMEOUT_NANOS, done));

    sendBatch.run();
    assertThat(readVersion("new", "a")).isOne();
    resumeJob(job);
    writeDocument("a");
    assertThatThrownBy(sendBatch::run).hasMessageContaining("has ended");

    assertThat(readVersion("listings", "a")).isEqualTo(2);
  }

  @Test
  void updateByQueryWritesEachDocumentOnceAfterItsOwnerAndPrimaryFail() {
    Job job = startPausedJob(new JobAction.Update());
    Cancellable loss = dropMessages("BatchResult", getClient().getIdentity().address());
    submitRequest(new JobRequest.Rethrottle(1, job.getId(), 1000));
    simulation.runFor(Nanos.ofMillis(300));
    assertThat(IDS.stream().map(id -> readVersion("old", id)))
        .containsExactly(2L, 2L, 2L, 2L, 1L, 1L);
    // Both now have a sequence number above all that the job has seen.
    writeDocument("a");
    writeDocument("f");

    SimulatedNode primary = getPrimary();
    getClient().node().getMachine().losePower();
    primary.getMachine().losePower();
    loss.cancelTask();

    assertThat(waitForOutcome(job).slices())
        .containsExactly(new JobCounts(0, IDS.size(), 0, 0, 0, 0));
    checked.waitUntilGreen(_ -> true);
    assertThat(IDS.stream().map(id -> readVersion("old", id)))
        .containsExactly(3L, 2L, 2L, 2L, 2L, 3L);
  }

  @Test
  void swapWaitsForAJobThatWritesToTheSource() {
    Job update = startPausedJob(new JobAction.Update());
    Job swap = startJob(SWAP, Double.POSITIVE_INFINITY);
    simulation.runFor(Nanos.ofSeconds(10));
    assertThat(IndexSwap.hasPhase(getState().getIndex("old").metadata(), Phase.FOLLOWED)).isTrue();

    assertThat(resumeJob(update).abortCause()).isNull();

    assertThat(waitForOutcome(swap).swapped()).isTrue();
    assertThat(IDS.stream().map(id -> readVersion("listings", id))).containsOnly(2L);
  }

  @ParameterizedTest
  @EnumSource(names = {"HELD", "REPLACED"})
  void swapCompletesIfItsOwnerFails(Phase phase) {
    Job job = startJob(SWAP, Double.POSITIVE_INFINITY);
    waitForPhase("old", phase);

    getClient().node().getMachine().losePower();

    JobSummary outcome = waitForOutcome(job);
    assertThat(outcome.swapped()).isTrue();
    assertThat(outcome.slices().getFirst().createdCount()).isEqualTo(IDS.size());
    checked.waitUntilGreen(_ -> true);
    assertThat(writeDocument("a")).isEqualTo(2);
  }

  /** A primary cannot learn whether the alias has moved, so it keeps its hold. */
  @Test
  void heldWriteWaitsForAMasterAndExecutesOnce() {
    Job job = startJob(SWAP, Double.POSITIVE_INFINITY);
    NodeProcess primary = getPrimary().getProcess();
    simulation.runUntil(
        () -> IndexSwap.hasPhase(primary.getState().getIndex("old").metadata(), Phase.HELD),
        TIMEOUT_NANOS);
    List<SimulatedNode> masters = checked.cluster.listMasters();
    List<Runnable> restarts = masters.stream().map(checked.supervisor::holdNode).toList();
    masters.forEach(node -> node.getMachine().losePower());
    List<Object> outcomes = new ArrayList<>();

    primary.executeTask(
        () -> sendWrite(primary, "a", Callback.createCallback(outcomes::add, outcomes::add)));
    simulation.runFor(Nanos.ofSeconds(15));
    assertThat(outcomes).isEmpty();

    restarts.forEach(Runnable::run);
    simulation.runUntil(() -> !outcomes.isEmpty(), TIMEOUT_NANOS);
    assertThat(outcomes).containsExactly(2L);
    assertThat(waitForOutcome(job).swapped()).isTrue();
    assertThat(readVersion("new", "a")).isEqualTo(2);
  }

  /** The search of the simulator's engine returns the documents in the order of their IDs. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deleteStopsAtItsLimitAfterAFailoverLosesTheResultOfABatch(boolean sorts) {
    Cancellable loss = dropMessages("BatchResult", getClient().getIdentity().address());
    Job job =
        startJob(
            new JobAction.Delete(),
            sorts ? List.of(new SortKey.Doc(false)) : List.of(),
            2,
            3,
            Double.POSITIVE_INFINITY);
    simulation.runFor(Nanos.ofMillis(300));
    assertThat(listLiveIds()).containsExactly("c", "d", "e", "f");

    getPrimary().getMachine().losePower();
    loss.cancelTask();

    assertThat(waitForOutcome(job).slices()).containsExactly(new JobCounts(0, 0, 3, 0, 0, 0));
    assertThat(listLiveIds()).containsExactly("d", "e", "f");
  }

  @ParameterizedTest
  @ValueSource(strings = {"old", "new"})
  void swapFailsAfterDataLossIsAccepted(String index) {
    Job job = startPausedJob(SWAP);
    IndexState lost = getState().getIndex(index);
    List<SimulatedNode> holders =
        lost.shards().getFirst().copies().stream()
            .map(copy -> checked.cluster.getNode(getState().getNode(copy.nodeId()).getAddress()))
            .toList();
    List<Runnable> restarts = holders.stream().map(checked.supervisor::holdNode).toList();
    NodeId survivorId = holders.getFirst().getProcess().getIdentity().id();
    holders.forEach(node -> node.getMachine().losePower());
    simulation.runFor(Nanos.ofSeconds(10));
    restarts.getFirst().run();
    simulation.runFor(Nanos.ofSeconds(10));
    ShardId shardId = new ShardId(lost.metadata().uuid(), 0);
    checked.checker.abandonHistory(shardId);
    submitRequest(AcceptDataLossRequest.createRequest(getState(), shardId, survivorId));
    restarts.getLast().run();

    JobSummary outcome = resumeJob(job);

    assertThat(outcome.swapped()).isFalse();
    assertThat(outcome.abortCause().reason()).contains("data loss", "[" + index + "]");
  }

  @Test
  void swapWaitsForAReindexThatReadsTheSource() {
    Job export = startPausedJob(createCopy("export"));
    Job swap = startJob(SWAP, Double.POSITIVE_INFINITY);
    simulation.runFor(Nanos.ofSeconds(10));
    assertThat(IndexSwap.hasPhase(getState().getIndex("old").metadata(), Phase.FOLLOWED)).isTrue();

    assertThat(resumeJob(export).abortCause()).isNull();

    assertThat(waitForOutcome(swap).swapped()).isTrue();
  }

  /** After a lost batch, each edit also goes to the other shards, as a routed one always does. */
  @Test
  void throttleOfASwapCountsAnEditOnceForAllShards() {
    submitRequest(checked.admin.describeIndex("wide", 12, 0, Settings.EMPTY));
    checked.waitUntilGreen(_ -> true);
    Cancellable loss = dropMessages("BatchResult", getClient().getIdentity().address());
    Job job =
        startJob(
            new JobAction.Mirror("wide", SourceFilter.ALL, "listings"),
            List.of(),
            1000,
            Long.MAX_VALUE,
            1);
    simulation.runFor(Nanos.ofMillis(500));
    loss.cancelTask();
    writeDocument("a");
    long startNanos = simulation.getNanos();

    assertThat(waitForOutcome(job).swapped()).isTrue();

    assertThat(simulation.getNanos() - startNanos).isLessThan(Nanos.ofSeconds(IDS.size() + 7));
  }

  @Test
  void newOwnerKeepsTheThrottledTimeOfTheFormerOne() {
    Job job = startJob(new JobAction.Delete(), 0.2);
    simulation.runFor(Nanos.ofSeconds(12));
    getClient().node().getMachine().losePower();

    simulation.runUntil(
        () -> getState().jobs().findJob(job.getId()).startCount() > 1, TIMEOUT_NANOS);

    simulation.runUntil(() -> getClient() != null, TIMEOUT_NANOS);
    assertThat(resumeJob(job).throttledMillis()).isGreaterThan(9_000);
  }

  /** The batch runs after the new owner has read the cursors, and leaves nothing for its search. */
  @Test
  void countsIncludeALateBatchOfTheFormerOwner() {
    Job job = startPausedJob(new JobAction.Delete());
    getPrimary().getMachine().losePower();
    simulation.runFor(Nanos.ofSeconds(10));
    SimulatedNode primary = getPrimary();
    primary.getMachine().setLoopStalled(Lane.Kind.SEARCH, true);
    getClient().node().getMachine().losePower();
    simulation.runUntil(
        () -> getState().jobs().findJob(job.getId()).startCount() > 1, TIMEOUT_NANOS);
    simulation.runFor(Nanos.ofMillis(500));
    List<JobWrite.Item> items =
        IDS.stream()
            .map(id -> new WriteItem(id, null, new WriteItem.Delete(), WriteItem.Condition.NONE))
            .map(item -> new JobWrite.Item(0, -1, item))
            .toList();
    JobWrite batch =
        new JobWrite(
            getState().getIndex("old").metadata(),
            job.getId(),
            0,
            JobPosition.START,
            items,
            null,
            1,
            null,
            null,
            null);
    NodeProcess worker = primary.getProcess();
    this.<JobWrite.Result>awaitResult(
        worker,
        done ->
            worker
                .services()
                .getDocumentCoordinator()
                .writeJobBatch(batch, TIMEOUT_NANOS, TIMEOUT_NANOS, done));
    primary.getMachine().setLoopStalled(Lane.Kind.SEARCH, false);

    assertThat(resumeJob(job).slices()).containsExactly(new JobCounts(0, 0, IDS.size(), 0, 0, 0));
  }

  @Test
  void reindexIntoAnUnavailableShardFailsAtItsTimeoutWithTheOtherShardsCounts() {
    submitRequest(checked.admin.describeIndex("partial", 2, 0, Settings.EMPTY));
    checked.waitUntilGreen(_ -> true);
    IndexState partial = getState().getIndex("partial");
    SimulatedNode lost =
        checked.cluster.getNode(
            getState()
                .getNode(partial.shards().getFirst().copies().getFirst().nodeId())
                .getAddress());
    checked.supervisor.holdNode(lost);
    lost.getMachine().losePower();
    simulation.runFor(Nanos.ofSeconds(15));
    long startNanos = simulation.getNanos();

    JobSummary outcome =
        waitForOutcome(
            startJob(
                createParameters(
                    createCopy("partial"), List.of(), 1000, Long.MAX_VALUE, Nanos.ofSeconds(2)),
                Double.POSITIVE_INFINITY));

    assertThat(simulation.getNanos() - startNanos).isLessThan(Nanos.ofSeconds(10));
    assertThat(outcome.abortCause().status()).isEqualTo(503);
    assertThat(outcome.slices().getFirst().createdCount())
        .isPositive()
        .isEqualTo(
            IDS.stream()
                .filter(id -> DocumentRouting.computeShardNumber(partial.metadata(), id) == 1)
                .count());
  }

  @Test
  void everyWaitingClientGetsItsOutcomeIfAllJobsEndInOneVersion() {
    List<Job> outcomes = new ArrayList<>();
    JobParameters parameters =
        createParameters(new JobAction.Update(), List.of(), 2, 3, Long.MAX_VALUE);
    NodeProcess owner = getPrimary().getProcess();
    for (int i = 0; i < 150; i++) {
      owner.executeTask(
          () ->
              owner
                  .services()
                  .getJobService()
                  .startJob(
                      parameters,
                      PAUSED_RATE,
                      false,
                      Callback.createCallback(outcomes::add, _ -> {})));
    }
    simulation.runUntil(() -> getState().jobs().running().size() == 150, TIMEOUT_NANOS);
    NodeProcess master = getClient();
    master.executeTask(
        () ->
            getState()
                .jobs()
                .running()
                .values()
                .forEach(
                    job ->
                        master
                            .getMasterClient()
                            .submitRequest(
                                new JobRequest.Finish(
                                    job.getId(), job.startCount(), job.definition()),
                                MasterClient.Completion.APPLIED_LOCALLY,
                                TIMEOUT_NANOS,
                                Callback.createCallback(_ -> {}, _ -> {}))));
    simulation.runFor(Nanos.ofSeconds(5));

    assertThat(outcomes).hasSize(150);
  }

  /** A list keeps 512 KB in this cluster, which is a fifth of these matches. */
  @Test
  void listsOfMatchesStayWithinTheirBytes() {
    int longIdCount = 300;
    for (int i = 0; i < longIdCount; i++) {
      writeDocument(i + "x".repeat(4000));
    }
    AtomicInteger searchCount = new AtomicInteger();
    getPrimary().getProcess().searcher().setReadListener(_ -> searchCount.incrementAndGet());

    JobSummary outcome =
        waitForOutcome(
            startJob(
                new JobAction.Update(), List.of(), 50, Long.MAX_VALUE, Double.POSITIVE_INFINITY));

    assertThat(outcome.slices())
        .containsExactly(new JobCounts(0, longIdCount + IDS.size(), 0, 0, 0, 0));
    assertThat(searchCount.get()).isGreaterThanOrEqualTo(5);
  }

  @Test
  void newOwnerOpensTheDestinationAlthoughOneOfItsShardsIsUnavailable() {
    submitRequest(checked.admin.describeIndex("partial", 2, 0, Settings.EMPTY));
    checked.waitUntilGreen(_ -> true);
    Job job =
        startJob(
            new JobAction.Mirror("partial", SourceFilter.ALL, "listings"),
            Double.POSITIVE_INFINITY);
    waitForPhase("old", Phase.REPLACED);
    NodeId holderId =
        getState().getIndex("partial").shards().getFirst().copies().getFirst().nodeId();
    SimulatedNode holder = checked.cluster.getNode(getState().getNode(holderId).getAddress());
    long startNanos = simulation.getNanos();

    checked.supervisor.holdNode(holder);
    holder.getMachine().losePower();
    getClient().node().getMachine().losePower();

    assertThat(waitForOutcome(job).swapped()).isTrue();
    assertThat(getState().jobs().findJob(job.getId()).startCount()).isGreaterThan(1);
    assertThat(simulation.getNanos() - startNanos).isLessThan(Nanos.ofSeconds(20));
  }

  private static JobAction createCopy(String destination) {
    return new JobAction.Copy(
        destination, SourceFilter.ALL, false, JobAction.VersionType.UNSET, "keep", false, null);
  }

  private List<String> listLiveIds() {
    return IDS.stream().filter(id -> readDocument(getClient(), "old", id) != null).toList();
  }

  private Job startJob(JobAction action, double rate) {
    return startJob(action, List.of(), 2, Long.MAX_VALUE, rate);
  }

  private Job startJob(
      JobAction action, List<SortKey> sort, int batchSize, long maxDocumentCount, double rate) {
    return startJob(
        createParameters(action, sort, batchSize, maxDocumentCount, Long.MAX_VALUE), rate);
  }

  private static JobParameters createParameters(
      JobAction action,
      List<SortKey> sort,
      int batchSize,
      long maxDocumentCount,
      long timeoutNanos) {
    return new JobParameters(
        action,
        SearchScope.createScope(List.of("listings")),
        Query.MATCH_ALL,
        sort,
        batchSize,
        maxDocumentCount,
        1,
        false,
        false,
        1,
        timeoutNanos,
        Nanos.ofSeconds(10));
  }

  private Job startJob(JobParameters parameters, double rate) {
    return awaitResult(
        getClient(),
        done -> getClient().services().getJobService().startJob(parameters, rate, true, done));
  }

  /** Returns a job that has written its first batch, of two documents. */
  private Job startPausedJob(JobAction action) {
    Job job = startJob(action, PAUSED_RATE);
    simulation.runFor(Nanos.ofSeconds(2));
    return job;
  }

  private JobSummary resumeJob(Job job) {
    submitRequest(
        new JobRequest.Rethrottle(job.getId() + 1, job.getId(), Double.POSITIVE_INFINITY));
    return waitForOutcome(job);
  }

  private JobSummary waitForOutcome(Job job) {
    simulation.runUntil(
        () -> getState().jobs().findJob(job.getId()).outcome() != null, TIMEOUT_NANOS);
    return new JobService.JobStatus(getState().jobs().findJob(job.getId()), null).findSummary();
  }

  private void waitForPhase(String index, Phase phase) {
    simulation.runUntil(
        () -> IndexSwap.hasPhase(getState().getIndex(index).metadata(), phase), TIMEOUT_NANOS);
  }

  private long writeDocument(String id) {
    return this.<Long>awaitResult(getClient(), done -> sendWrite(id, done));
  }

  private void sendWrite(String id, Callback<Long> callback) {
    sendWrite(getClient(), id, callback);
  }

  private static void sendWrite(NodeProcess coordinator, String id, Callback<Long> callback) {
    DocumentWrite write =
        new DocumentWrite(
            "listings",
            id,
            null,
            new WriteItem.Index(Json.toBytes(Json.createObject())),
            WriteItem.Condition.NONE,
            true);
    coordinator
        .services()
        .getDocumentCoordinator()
        .writeDocuments(
            List.of(write),
            WriteOptions.DEFAULT,
            callback.onResult(
                outcomes ->
                    callback.onSuccess(
                        ((WriteResult.Success) outcomes.getFirst().result()).version())));
  }

  private long readVersion(String index, String id) {
    return readVersion(getClient(), index, id);
  }

  private long readVersion(NodeProcess process, String index, String id) {
    return readDocument(process, index, id).version();
  }

  private StoredDocument readDocument(NodeProcess process, String index, String id) {
    List<ReadOutcome> outcomes =
        awaitResult(
            process,
            done ->
                process
                    .services()
                    .getDocumentCoordinator()
                    .readDocuments(List.of(new DocumentRead(index, id, null, false)), done));
    return outcomes.getFirst().document();
  }

  private void submitRequest(MasterRequest request) {
    this.<ClusterState>awaitResult(
        getClient(),
        done ->
            getClient()
                .getMasterClient()
                .submitRequest(request, MasterClient.Completion.ACKNOWLEDGED, TIMEOUT_NANOS, done));
  }

  private <T> T awaitResult(NodeProcess process, Consumer<Callback<T>> call) {
    return simulation.awaitResult(
        done -> process.executeTask(() -> call.accept(done)), TIMEOUT_NANOS);
  }

  private Cancellable dropMessages(String kind, NodeAddress receiver) {
    return simulation
        .getNetwork()
        .addFilter(
            (_, destination, message) -> !destination.equals(receiver) || !hasKind(message, kind));
  }

  private static boolean hasKind(Message message, String kind) {
    return MessageKinds.computeKind(message).endsWith(kind);
  }

  /** Returns the elected master, which holds no shard and owns the jobs that it starts. */
  private NodeProcess getClient() {
    return checked.cluster.findLeader();
  }

  private ClusterState getState() {
    return checked.checker.getLatestState();
  }

  private SimulatedNode getPrimary() {
    ClusterState state = getState();
    return checked.cluster.getNode(
        state
            .getNode(state.getIndex("old").shards().getFirst().findActivePrimary(state).nodeId())
            .getAddress());
  }
}
