package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.document.DocumentWrite;
import wulan.api.document.RequestAuthorization;
import wulan.api.document.SourceFilter;
import wulan.api.document.WriteOptions;
import wulan.api.document.WriteOutcome;
import wulan.api.job.JobCounts;
import wulan.api.job.JobPosition;
import wulan.api.script.Script;
import wulan.api.search.SortKey;
import wulan.api.write.WriteItem;
import wulan.coordinator.document.JobWrite;
import wulan.jobs.JobAction;
import wulan.jobs.JobParameters;
import wulan.jobs.JobService;
import wulan.jobs.JobSummary;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeRuntime;
import wulan.runtime.WulanException;
import wulan.runtime.memory.MemoryBudget;
import wulan.runtime.network.Lane;
import wulan.runtime.network.NodeAddress;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedNode;
import wulan.simulator.fault.MessageKinds;
import wulan.state.ClusterState;
import wulan.state.MasterClient;
import wulan.state.MasterRequest;
import wulan.state.admin.AliasAction;
import wulan.state.admin.MetadataRequest;
import wulan.state.index.Alias;
import wulan.state.index.DocumentRouting;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexState;
import wulan.state.job.IndexSwap.Phase;
import wulan.state.job.Job;
import wulan.state.job.JobRequest;
import wulan.state.settings.Settings;

/** The schedules in which a simpler protocol for jobs loses a write or applies one twice. */
class JobScenarioTest extends JobScenarioFixture {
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

  @Test
  void batchThatIsDelayedPastAChangeOfItsAliasWritesNothing() {
    Script slowScript =
        new Script("long sum = 0; for (int i = 0; i < 100000; i++) { sum += i }", null);
    getPrimary().getMachine().setPoolStalled(NodeRuntime.Pool.SCRIPT, true);
    Job job = startPausedJob(new JobAction.Update(slowScript));

    submitRequest(
        new MetadataRequest.UpdateAliases(
            1, List.of(new AliasAction.Remove(List.of("old"), List.of("listings"), null))));
    getPrimary().getMachine().setPoolStalled(NodeRuntime.Pool.SCRIPT, false);

    assertThat(resumeJob(job).abortCause().status()).isEqualTo(409);
    IDS.forEach(id -> assertThat(readVersion("old", id)).isOne());
  }

  @Test
  void batchCountsItsDocumentsUntilTheyAreWritten() {
    int valueBytes = 100_000;
    byte[] source = Json.toBytes(Json.createObject().put("photo", "x".repeat(valueBytes)));
    List<DocumentWrite> writes =
        IDS.stream()
            .map(
                id ->
                    new DocumentWrite(
                        "old",
                        id,
                        null,
                        new WriteItem.Index(source),
                        WriteItem.Condition.NONE,
                        false))
            .toList();
    this.<List<WriteOutcome>>awaitResult(
        getClient(),
        done ->
            getClient()
                .services()
                .getDocumentCoordinator()
                .writeDocuments(writes, WriteOptions.DEFAULT, done));
    MemoryBudget memory = getPrimary().getProcess().services().getRuntime().getMemory().responses;
    Cancellable delay = delayWrites();

    Job job = startJob(createCopy("new"), Double.POSITIVE_INFINITY);

    simulation.runFor(Nanos.ofSeconds(1));
    assertThat(memory.getUsedBytes()).isGreaterThan(valueBytes);
    delay.cancelTask();
    assertThat(waitForOutcome(job).abortCause()).isNull();
    assertThat(listCopiedIds()).isEqualTo(IDS);
    assertThat(memory.getUsedBytes()).isZero();
  }

  @Test
  void searchesWithTheTimeOfTheJobOnANodeWhoseClockHasJumped() {
    SimulatedNode primary = getPrimary();
    primary.getMachine().shiftWallClock(Duration.ofDays(8).toMillis());

    Job job = startJob(new JobAction.Delete(), Double.POSITIVE_INFINITY);
    waitForOutcome(job);

    assertThat(primary.getProcess().searcher().getLastNowMillis() - job.header().startMillis())
        .isBetween(1L, 1_000L);
  }

  @Test
  void searchesWithTheTimeOfTheJobUnderANewOwnerWhoseClockHasJumped() {
    long startNanos = simulation.getNanos();
    Job job = startPausedJob(new JobAction.Delete());
    SimulatedNode owner = getClient().node();
    // The master selects the new owner, so every candidate gets the wrong clock.
    for (SimulatedNode node : checked.cluster.listNodes()) {
      if (!node.equals(owner)) {
        node.getMachine().shiftWallClock(Duration.ofDays(8).toMillis());
      }
    }

    // A new primary has no buffered hits of the job, so it searches again.
    getPrimary().getMachine().losePower();
    checked.supervisor.holdNode(owner);
    owner.getMachine().losePower();
    simulation.runUntil(
        () -> getState().jobs().findJob(job.getId()).startCount() > 1 && getClient() != null,
        TIMEOUT_NANOS);
    resumeJob(job);

    long elapsedMillis = Duration.ofNanos(simulation.getNanos() - startNanos).toMillis();
    assertThat(getPrimary().getProcess().searcher().getLastNowMillis() - job.header().startMillis())
        .isBetween(1L, elapsedMillis + 5_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheTimeOfTheJobAcrossRestartsWithWrongClocks(boolean restartsAllNodes) {
    long startNanos = simulation.getNanos();
    Job job = startPausedJob(new JobAction.Delete());
    simulation.runFor(Nanos.ofSeconds(60));
    // A rolling restart passes the job's time on. After a full restart, most clocks must be right.
    SimulatedNode owner = getClient().node();
    for (SimulatedNode node : checked.cluster.listNodes()) {
      if (node.equals(owner) || !restartsAllNodes) {
        node.getMachine().shiftWallClock(Duration.ofDays(8).toMillis());
      }
      node.getMachine().losePower();
      simulation.runFor(restartsAllNodes ? 0 : Nanos.ofSeconds(20));
    }
    simulation.runFor(Nanos.ofSeconds(30));
    resumeJob(job);

    long elapsedMillis = Duration.ofNanos(simulation.getNanos() - startNanos).toMillis();
    assertThat(getPrimary().getProcess().searcher().getLastNowMillis() - job.header().startMillis())
        .isBetween(55_000L, elapsedMillis + 5_000);
  }

  @Test
  void sortedReindexIsPlannedAgainIfItsAliasMovesMeanwhile() {
    waitForOutcome(startJob(createCopy("new"), Double.POSITIVE_INFINITY));

    JobSummary summary =
        planReindexDuring(
            List.of(new SortKey.Doc(false)),
            3,
            () ->
                moveAlias(
                    new AliasAction.Remove(List.of("old"), List.of("listings"), null), "new"));

    assertThat(summary.totalCount()).isEqualTo(3);
  }

  @Test
  void reindexIsPlannedAgainIfASwapReplacesItsSourceMeanwhile() {
    JobSummary summary =
        planReindexDuring(
            List.of(),
            Long.MAX_VALUE,
            () -> {
              waitForOutcome(startJob(SWAP, Double.POSITIVE_INFINITY));
              writeDocument("later");
            });

    assertThat(summary.abortCause()).isNull();
    assertThat(readDocument(getClient(), "copy", "later")).isNotNull();
  }

  @Test
  void masterStartsNoReindexWhoseSourceASwapHasReplacedSinceItsPlan() {
    submitRequest(checked.admin.describeIndex("copy", 1, 0, Settings.EMPTY));
    Job planned = startJob(createCopy("copy"), Double.POSITIVE_INFINITY);
    waitForOutcome(planned);
    waitForOutcome(startJob(SWAP, Double.POSITIVE_INFINITY));
    Job.Header header = planned.header();
    Job delayed =
        new Job(
            new Job.Header(
                header.id() + 1,
                header.originNodeId(),
                header.action(),
                "",
                "",
                0,
                true,
                header.writtenIndices(),
                null,
                null,
                header.readIndices(),
                0),
            planned.definition(),
            null,
            0,
            1,
            false,
            null);

    assertThatThrownBy(() -> submitRequest(new JobRequest.Start(delayed)))
        .hasMessageContaining("has replaced index [old]");
  }

  /**
   * Runs {@code change} after a reindex into {@code copy} has resolved its alias, and before it
   * searches.
   */
  private JobSummary planReindexDuring(List<SortKey> sort, long maxDocumentCount, Runnable change) {
    submitRequest(checked.admin.describeIndex("copy", 1, 0, Settings.EMPTY));
    checked.waitUntilGreen(_ -> true);
    Cancellable delay =
        simulation
            .getNetwork()
            .addDelayRule(
                (_, _, message) -> hasKind(message, "SummaryRequest") ? Nanos.ofSeconds(5) : 0);
    JobParameters parameters =
        createParameters(createCopy("copy"), sort, 2, maxDocumentCount, Long.MAX_VALUE);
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
    simulation.runFor(Nanos.ofMillis(10));
    delay.cancelTask();
    change.run();
    assertThat(outcomes).isEmpty();
    simulation.runUntil(() -> !outcomes.isEmpty(), TIMEOUT_NANOS);
    return new JobService.JobStatus(outcomes.getFirst(), null).findSummary();
  }

  private Cancellable delayWrites() {
    return simulation
        .getNetwork()
        .addDelayRule(
            (_, _, message) -> MessageKinds.carriesWriteItems(message) ? Nanos.ofSeconds(2) : 0);
  }

  private List<String> listCopiedIds() {
    return IDS.stream().filter(id -> readDocument(getClient(), "new", id) != null).toList();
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
            0,
            JobPosition.START,
            List.of(
                new JobWrite.Item(
                    DocumentRouting.computeShardNumber(destination, "a"), 0, outdated)),
            null,
            1,
            null,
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

  /** The former owner gets no cluster state, and keeps asking for batches. */
  @Test
  void replacedOwnerWritesNoBatch() {
    Job job = startJob(new JobAction.Delete(), 0.2);
    simulation.runFor(Nanos.ofSeconds(2));
    NodeAddress formerOwner = getClient().getIdentity().address();
    NodeProcess observer = getPrimary().getProcess();
    simulation
        .getNetwork()
        .addFilter(
            (source, destination, message) ->
                (source.equals(formerOwner) || destination.equals(formerOwner))
                    ? hasKind(message, "RunBatch")
                    : !hasKind(message, "RunBatch") && !hasKind(message, "SummaryRequest"));

    simulation.runFor(Nanos.ofSeconds(25));

    assertThat(observer.getState().jobs().findJob(job.getId()).startCount()).isGreaterThan(1);
    assertThat(readDocument(observer, "old", "c")).isNotNull();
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
            0,
            JobPosition.START,
            items,
            null,
            1,
            null,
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

  private List<String> listLiveIds() {
    return IDS.stream().filter(id -> readDocument(getClient(), "old", id) != null).toList();
  }
}
