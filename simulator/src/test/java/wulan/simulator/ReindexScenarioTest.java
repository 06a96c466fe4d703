package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.document.DocumentRead;
import wulan.api.document.DocumentWrite;
import wulan.api.document.RequestAuthorization;
import wulan.api.document.SourceFilter;
import wulan.api.document.WriteOptions;
import wulan.api.job.JobCounts;
import wulan.api.query.Query;
import wulan.api.script.Script;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.coordinator.document.ReadOutcome;
import wulan.coordinator.search.SearchScope;
import wulan.jobs.JobAction;
import wulan.jobs.JobParameters;
import wulan.jobs.JobProgress;
import wulan.jobs.JobService;
import wulan.jobs.JobSummary;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.network.NodeAddress;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.fault.MessageKinds;
import wulan.state.ClusterState;
import wulan.state.Credential;
import wulan.state.MasterClient;
import wulan.state.MasterRequest;
import wulan.state.admin.AliasAction;
import wulan.state.admin.MetadataRequest;
import wulan.state.admin.PutCredentialRequest;
import wulan.state.index.Alias;
import wulan.state.index.DocumentRouting;
import wulan.state.job.Job;
import wulan.state.settings.Settings;

/** A reindex whose documents move, whose clients outpace it, or whose credential is deleted. */
class ReindexScenarioTest {
  private static final long TIMEOUT_NANOS = Nanos.ofSeconds(600);
  private static final List<String> IDS = IntStream.range(0, 12).mapToObj(i -> "id" + i).toList();
  private static final List<String> ROUTINGS = List.of("a", "b", "c", "d", "e", "f");
  private static final RequestAuthorization SELLER =
      new RequestAuthorization() {
        @Override
        public String findCredentialName() {
          return "seller";
        }
      };

  private static final Map<Long, Long> DUPLICATE_COUNTS_BY_SEED = new ConcurrentHashMap<>();

  private CheckedCluster checked;
  private Simulation simulation;
  private RandomGenerator random;
  private boolean versioned;
  private long lastVersion;
  private long moveEndNanos;
  private int movingCount;

  /** When the source last acknowledged the end of a routing of an ID. A live one has no entry. */
  private final Map<List<String>, Long> endNanosByDocument = new HashMap<>();

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("wulan.reindex.seeds", 40));
  }

  /**
   * The check of each duplicate refers to the job's own last read, so a job that stops reading too
   * early passes it. Such a job duplicates far more documents than chance does.
   */
  @AfterAll
  static void checkTotalDuplicateCount() {
    assertThat(DUPLICATE_COUNTS_BY_SEED.values().stream().mapToLong(Long::longValue).sum())
        .as("the duplicates of the seeds %s", DUPLICATE_COUNTS_BY_SEED)
        .isLessThanOrEqualTo(5 + DUPLICATE_COUNTS_BY_SEED.size() / 10);
  }

  /**
   * Each move writes the new routing first, so every document exists throughout. The moves go on
   * during both passes, and a third of the runs lose writes and results of batches.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void omitsNoDocumentThatKeepsMoving(long seed) {
    startCluster(seed);
    versioned = seed % 2 == 0;
    if (seed % 3 == 0) {
      simulation
          .getNetwork()
          .addFilter(
              (_, _, message) ->
                  !MessageKinds.computeKind(message).matches(".*(WriteRequest|BatchResult)")
                      || random.nextInt(25) > 0);
    }
    Map<NodeAddress, Long> lastBatchNanosByNode = new HashMap<>();
    simulation
        .getNetwork()
        .addFilter(
            (_, destination, message) -> {
              if (MessageKinds.computeKind(message).endsWith("RunBatch")) {
                lastBatchNanosByNode.put(destination, simulation.getNanos());
              }
              return true;
            });
    Map<String, String> routingsById = writeDocuments();
    Job job = startReindex(random.nextBoolean() ? 10 : 200, RequestAuthorization.IRREVOCABLE);
    moveEndNanos = simulation.getNanos() + Nanos.ofSeconds(seed % 3 == 0 ? 200 : 5);
    movingCount = IDS.size();
    long maxPauseNanos = Nanos.ofMillis(seed % 3 == 0 ? 4000 : random.nextInt(20, 2000));
    routingsById.forEach((id, routing) -> scheduleMove(id, routing, maxPauseNanos));

    JobSummary summary = waitForOutcome(job);
    moveEndNanos = 0;
    simulation.runUntil(() -> movingCount == 0, TIMEOUT_NANOS);

    assertThat(summary.abortCause()).isNull();
    assertThat(summary.failures()).isEmpty();
    // The source has both routings in the middle of a move.
    IDS.forEach(id -> assertThat(countCopies(id)).as(id).isBetween(1L, 2L));
    long copyCount = IDS.stream().mapToLong(this::countCopies).sum();
    assertThat(summary.slices()).containsExactly(new JobCounts(copyCount, 0, 0, 0, 0, 0));
    DUPLICATE_COUNTS_BY_SEED.put(seed, copyCount - IDS.size());
    // The job must have seen every delete that preceded its last read of that shard.
    for (String id : IDS) {
      List<String> routings = listCopiedRoutings(id);
      for (String routing : routings.size() > 1 ? routings : List.<String>of()) {
        assertThat(endNanosByDocument.getOrDefault(List.of(id, routing), Long.MAX_VALUE))
            .as("the end of %s under the routing %s", id, routing)
            .isGreaterThan(lastBatchNanosByNode.get(findSourceNode(routing)));
      }
    }
  }

  private NodeAddress findSourceNode(String routing) {
    ClusterState state = getState();
    return state
        .getNode(
            state
                .getIndex("source")
                .shards()
                .get(computeShard("source", routing))
                .findActivePrimary(state)
                .nodeId())
        .getAddress();
  }

  /** The nodes of the job and of its shards fail too, so a log can end within a batch. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void countsEachSkippedDocumentOnceWhileItMoves(long seed) {
    startCluster(seed, 1);
    versioned = seed % 2 == 0;
    Map<String, String> routingsById = writeDocuments();
    Job job =
        startJob(
            new JobAction.Copy(
                "copy",
                SourceFilter.ALL,
                false,
                JobAction.VersionType.UNSET,
                "keep",
                false,
                null,
                new Script("ctx.op = 'noop'", null)),
            random.nextInt(1, 4),
            4,
            RequestAuthorization.IRREVOCABLE);
    moveEndNanos = simulation.getNanos() + Nanos.ofSeconds(1);
    movingCount = IDS.size();
    routingsById.forEach((id, routing) -> scheduleMove(id, routing, Nanos.ofMillis(300)));
    simulation.runFor(random.nextLong(Nanos.ofSeconds(5)));
    checked.cluster.drawElement(checked.cluster.listDataNodes()).getMachine().losePower();

    JobSummary summary = waitForOutcome(job);

    assertThat(summary.abortCause()).isNull();
    assertThat(summary.slices()).containsExactly(new JobCounts(0, 0, 0, IDS.size(), 0, 0));
  }

  @Test
  void deletionOfACredentialCancelsItsJobInTheSameStateVersion() {
    startCluster(1);
    writeDocuments();
    Credential.Grant grant = new Credential.Grant(Credential.Role.WRITE, "*");
    submitRequest(new PutCredentialRequest(1, "seller", new Credential("first", List.of(grant))));
    Job job = startReindex(1, SELLER);
    Job otherJob = startReindex(1e-6, RequestAuthorization.IRREVOCABLE, "other");
    simulation.runFor(Nanos.ofSeconds(2));

    sendRequest(
        new PutCredentialRequest(2, "seller", null), Callback.createCallback(_ -> {}, _ -> {}));
    simulation.runUntil(() -> getState().credentials().isEmpty(), TIMEOUT_NANOS);

    assertThat(getState().jobs().findJob(job.getId()).cancelled()).isTrue();
    assertThat(getState().jobs().findJob(otherJob.getId()).cancelled()).isFalse();
    assertThat(waitForOutcome(job).abortCause().reason()).contains("[seller] was deleted");
    assertThat(IDS).anyMatch(id -> countCopies(id) == 0);
    assertThatThrownBy(() -> startReindex(1, SELLER)).hasMessageContaining("[seller] was deleted");
  }

  /** The job copies one document for each round trip, and a client writes 100. */
  @ParameterizedTest
  @ValueSource(doubles = {Double.POSITIVE_INFINITY, 1e6})
  void liveReindexSlowsFasterClientsUnlessItIsThrottled(double rate) {
    startCluster(1);
    Alias alias = new Alias("listings", null, null, null, null, null);
    submitRequest(
        new MetadataRequest.UpdateAliases(
            1, List.of(new AliasAction.Add(List.of("source"), alias))));
    sendBulks();
    simulation.runFor(Nanos.ofSeconds(1));
    Job job =
        startJob(
            new JobAction.Mirror("copy", SourceFilter.ALL, "listings"),
            1,
            rate,
            RequestAuthorization.IRREVOCABLE);
    List<JobProgress> reports = new ArrayList<>();

    while (getState().jobs().findJob(job.getId()).outcome() == null && reports.size() < 15) {
      List<JobService.JobStatus> statuses =
          awaitResult(
              done ->
                  getJobService()
                      .fetchStatuses(
                          List.of(job.withOwner(checked.cluster.findLeader().getIdentity())),
                          done::onSuccess));
      Optional.ofNullable(statuses.getFirst().progress()).ifPresent(reports::add);
      simulation.runFor(Nanos.ofSeconds(1));
    }

    assertThat(reports).anyMatch(report -> report.lag().operationCount() > 100);
    assertThat(reports).noneMatch(report -> report.remainingMillis() == 0);
    if (Double.isFinite(rate)) {
      assertThat(reports).allMatch(report -> report.lag().writeLimit() == 0);
    } else {
      assertThat(reports).anyMatch(report -> report.lag().writeLimit() > 0);
      assertThat(waitForOutcome(job).swapped()).isTrue();
    }
  }

  /** Sends the next bulk request 100 ms after the response to the last, which must succeed. */
  private void sendBulks() {
    List<DocumentWrite> writes =
        random
            .ints(100, 0, 1500)
            .mapToObj(
                id ->
                    new DocumentWrite(
                        "listings",
                        "id" + id,
                        null,
                        new WriteItem.Index(Json.toBytes(Json.createObject())),
                        WriteItem.Condition.NONE,
                        true))
            .toList();
    NodeProcess client = checked.cluster.findLeader();
    client.executeTask(
        () ->
            client
                .services()
                .getDocumentCoordinator()
                .writeDocuments(
                    writes,
                    WriteOptions.DEFAULT,
                    Callback.createCallback(
                        outcomes -> {
                          assertThat(outcomes)
                              .allMatch(outcome -> outcome.result() instanceof WriteResult.Success);
                          simulation.scheduleEvent(Nanos.ofMillis(100), this::sendBulks);
                        },
                        failure -> {
                          throw new AssertionError(failure);
                        })));
  }

  private JobService getJobService() {
    return checked.cluster.findLeader().services().getJobService();
  }

  private void startCluster(long seed) {
    startCluster(seed, 0);
  }

  private void startCluster(long seed, int replicaCount) {
    simulation = new Simulation(seed);
    random = simulation.getRandom();
    checked = new CheckedCluster(simulation, ClusterShape.createShape(3, 1));
    checked.checker.allowRepeatedRoutings();
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
    submitRequest(checked.admin.describeIndex("source", 3, replicaCount, Settings.EMPTY));
    submitRequest(
        checked.admin.describeIndex("copy", random.nextInt(1, 5), replicaCount, Settings.EMPTY));
    checked.waitUntilGreen(_ -> true);
  }

  private Map<String, String> writeDocuments() {
    Map<String, String> routingsById = new TreeMap<>();
    for (String id : IDS) {
      String routing = checked.cluster.drawElement(ROUTINGS);
      routingsById.put(id, routing);
      simulation.<Boolean>awaitResult(
          done -> sendWrite(id, routing, false, () -> done.onSuccess(true)), TIMEOUT_NANOS);
    }
    return routingsById;
  }

  private void scheduleMove(String id, String routing, long maxPauseNanos) {
    if (simulation.getNanos() > moveEndNanos) {
      movingCount--;
      return;
    }
    String next = checked.cluster.drawElement(ROUTINGS);
    Runnable repeat =
        () -> {
          endNanosByDocument.put(List.of(id, routing), simulation.getNanos());
          endNanosByDocument.remove(List.of(id, next));
          scheduleMove(id, next, maxPauseNanos);
        };
    boolean sharesShard = computeShard("source", routing) == computeShard("source", next);
    simulation.scheduleEvent(
        random.nextLong(maxPauseNanos),
        () ->
            sendWrite(
                id,
                next,
                false,
                sharesShard ? repeat : () -> sendWrite(id, routing, true, repeat)));
  }

  /** Repeats the write until it is acknowledged. */
  private void sendWrite(String id, String routing, boolean deletes, Runnable onSuccess) {
    DocumentWrite write =
        new DocumentWrite(
            "source",
            id,
            routing,
            deletes
                ? new WriteItem.Delete()
                : new WriteItem.Index(Json.toBytes(Json.createObject())),
            versioned
                ? new WriteItem.ExternalVersion(++lastVersion, false)
                : WriteItem.Condition.NONE,
            false);
    Runnable retry = () -> sendWrite(id, routing, deletes, onSuccess);
    NodeProcess client = checked.cluster.findLeader();
    client.executeTask(
        () ->
            client
                .services()
                .getDocumentCoordinator()
                .writeDocuments(
                    List.of(write),
                    WriteOptions.DEFAULT,
                    Callback.createCallback(
                        outcomes ->
                            (outcomes.getFirst().result() instanceof WriteResult.Failed(Failure _)
                                    ? retry
                                    : onSuccess)
                                .run(),
                        _ -> retry.run())));
  }

  private Job startReindex(double rate, RequestAuthorization authorization) {
    return startReindex(rate, authorization, "copy");
  }

  private Job startReindex(double rate, RequestAuthorization authorization, String destination) {
    return startJob(
        new JobAction.Copy(
            destination, SourceFilter.ALL, false, JobAction.VersionType.UNSET, "keep", false, null),
        random.nextInt(1, 4),
        rate,
        authorization);
  }

  private Job startJob(
      JobAction action, int batchSize, double rate, RequestAuthorization authorization) {
    JobParameters parameters =
        new JobParameters(
            action,
            SearchScope.createScope(List.of("source")),
            Query.MATCH_ALL,
            List.of(),
            batchSize,
            Long.MAX_VALUE,
            1,
            false,
            false,
            1,
            Long.MAX_VALUE,
            Nanos.ofSeconds(10));
    return awaitResult(
        done -> getJobService().startJob(parameters, rate, true, authorization, done));
  }

  private JobSummary waitForOutcome(Job job) {
    simulation.runUntil(
        () -> getState().jobs().findJob(job.getId()).outcome() != null, TIMEOUT_NANOS);
    return new JobService.JobStatus(getState().jobs().findJob(job.getId()), null).findSummary();
  }

  /** Returns how many shards of the copy have a live document {@code id}. */
  private long countCopies(String id) {
    return listCopiedRoutings(id).size();
  }

  private List<String> listCopiedRoutings(String id) {
    Map<Integer, DocumentRead> readsByShard = new TreeMap<>();
    for (String routing : ROUTINGS) {
      readsByShard.put(computeShard("copy", routing), new DocumentRead("copy", id, routing, false));
    }
    List<ReadOutcome> outcomes =
        awaitResult(
            done ->
                checked
                    .cluster
                    .findLeader()
                    .services()
                    .getDocumentCoordinator()
                    .readDocuments(List.copyOf(readsByShard.values()), done));
    return outcomes.stream()
        .filter(outcome -> outcome.document() != null)
        .map(outcome -> outcome.document().routing())
        .toList();
  }

  private int computeShard(String index, String routing) {
    return DocumentRouting.computeShardNumber(getState().getIndex(index).metadata(), routing);
  }

  private void submitRequest(MasterRequest request) {
    simulation.<ClusterState>awaitResult(done -> sendRequest(request, done), TIMEOUT_NANOS);
  }

  private void sendRequest(MasterRequest request, Callback<ClusterState> callback) {
    NodeProcess client = checked.cluster.findLeader();
    client.executeTask(
        () ->
            client
                .getMasterClient()
                .submitRequest(
                    request, MasterClient.Completion.ACKNOWLEDGED, TIMEOUT_NANOS, callback));
  }

  private <T> T awaitResult(Consumer<Callback<T>> call) {
    return simulation.awaitResult(
        done -> checked.cluster.findLeader().executeTask(() -> call.accept(done)), TIMEOUT_NANOS);
  }

  private ClusterState getState() {
    return checked.checker.getLatestState();
  }
}
