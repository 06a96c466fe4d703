package wulan.simulator.client;

import static java.util.Objects.requireNonNull;
import static wulan.simulator.check.Checks.checkCondition;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import wulan.api.document.DocumentRead;
import wulan.api.document.DocumentWrite;
import wulan.api.document.SourceFilter;
import wulan.api.document.WriteOptions;
import wulan.api.document.WriteOutcome;
import wulan.api.job.JobCounts;
import wulan.api.query.Query;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.coordinator.document.ReadOutcome;
import wulan.coordinator.search.SearchScope;
import wulan.jobs.JobAction;
import wulan.jobs.JobParameters;
import wulan.jobs.JobService;
import wulan.jobs.JobSummary;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.simulator.check.GuaranteeChecker;
import wulan.simulator.check.VersionLedger;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedCluster;
import wulan.simulator.history.ClientHistory;
import wulan.state.ClusterState;
import wulan.state.index.Alias;
import wulan.state.index.CreateIndexRequest;
import wulan.state.job.Job;
import wulan.state.settings.Settings;

/**
 * Runs jobs on indices of its own, while it edits and reads their documents: a live reindex behind
 * an alias, and updates by query and reindexes of an index whose documents are never deleted.
 */
public final class JobClient {
  public static final String ALIAS = "jobs-alias";
  public static final String FIXED_INDEX = "jobs-fixed";

  private static final String NEW_INDEX = "jobs-new";
  private static final int ID_COUNT = 10;
  private static final int MAX_JOB_COUNT = 6;
  private static final long STEP_NANOS = Nanos.ofMillis(60);

  private final SimulatedCluster cluster;
  private final ClientHistory history;
  private final GuaranteeChecker checker;
  private final AdminClient admin;
  private final RandomGenerator random;
  private final List<CreateIndexRequest> missingIndices = new ArrayList<>();
  private final Set<String> missingIds = new TreeSet<>();
  private final Map<String, VersionLedger> ledgers = new TreeMap<>();

  /** Failures that only the loss of a shard excuses. */
  private final List<AssertionError> violations = new ArrayList<>();

  private int requestCount;
  private int jobCount;
  private boolean stopped;

  public JobClient(
      SimulatedCluster cluster,
      ClientHistory history,
      GuaranteeChecker checker,
      AdminClient admin) {
    this.cluster = cluster;
    this.history = history;
    this.checker = checker;
    this.admin = admin;
    random = cluster.getSimulation().getRandom();
    CreateIndexRequest old = describeIndex("jobs-old");
    missingIndices.add(
        new CreateIndexRequest(
            old.uuid(),
            old.name(),
            old.settings(),
            old.mapping(),
            List.of(new Alias(ALIAS, null, null, null, null, null))));
    missingIndices.add(describeIndex(NEW_INDEX));
    missingIndices.add(describeIndex(FIXED_INDEX));
    IntStream.range(0, ID_COUNT).forEach(i -> missingIds.add("id" + i));
  }

  /** Sends requests until {@link #stopClient}, and among them starts jobs if {@code startsJobs}. */
  public void runSteps(boolean startsJobs) {
    if (stopped) {
      return;
    }
    if (!cluster.listProcesses().isEmpty()) {
      NodeProcess process = cluster.drawElement(cluster.listProcesses());
      if (!isPrepared()) {
        prepareIndices(process);
      } else if (startsJobs && random.nextInt(40) == 0) {
        startRandomJob(process);
      } else {
        String index = random.nextInt(4) == 0 ? FIXED_INDEX : ALIAS;
        List<String> ids =
            random.ints(random.nextInt(1, 4), 0, ID_COUNT).mapToObj(i -> "id" + i).toList();
        if (random.nextBoolean()) {
          writeDocuments(process, index, ids, index.equals(ALIAS) && random.nextInt(4) == 0);
        } else {
          readDocument(process, index, ids.getFirst());
        }
      }
    }
    cluster
        .getSimulation()
        .scheduleEvent(
            random.nextLong(2 * STEP_NANOS) * (isPrepared() ? 1 : 5), () -> runSteps(startsJobs));
  }

  public void stopClient() {
    stopped = true;
  }

  public boolean isPrepared() {
    return missingIndices.isEmpty() && missingIds.isEmpty();
  }

  public void startLiveReindex(NodeProcess process) {
    startJob(process, new JobAction.Mirror(NEW_INDEX, SourceFilter.ALL, ALIAS), ALIAS);
  }

  public void startUpdateByQuery(NodeProcess process) {
    startJob(process, new JobAction.Update(), FIXED_INDEX);
  }

  /** A document that is created twice is a conflict, which fails the job. */
  public void startReindex(NodeProcess process) {
    startJob(
        process,
        new JobAction.Copy(
            "jobs-copy-" + jobCount,
            SourceFilter.ALL,
            true,
            JobAction.VersionType.UNSET,
            "keep",
            false,
            null),
        FIXED_INDEX);
  }

  /** Returns false once a fault has destroyed acknowledged data of one of the indices. */
  public boolean isCheckable() {
    ClusterState state = checker.getLatestState();
    return state.listShardIds().stream()
        .filter(
            shardId ->
                requireNonNull(state.getIndex(shardId.index()))
                    .metadata()
                    .name()
                    .startsWith("jobs-"))
        .allMatch(
            shardId ->
                checker.isChecked(shardId)
                    && !checker.getDamage().getLostShards().contains(shardId));
  }

  /** Returns a job that some node still sees running, or null. */
  public @Nullable String findRunningJob() {
    return cluster.listProcesses().stream()
        .flatMap(process -> process.getState().jobs().running().values().stream())
        .map(job -> job.header().description() + " is still running")
        .findFirst()
        .orElse(null);
  }

  /** Writes every document once more, which shows its last version. The cluster must be green. */
  public void writeAllDocuments() {
    List<String> ids = IntStream.range(0, ID_COUNT).mapToObj(i -> "id" + i).toList();
    for (String index : isPrepared() ? List.of(ALIAS, FIXED_INDEX) : List.<String>of()) {
      writeDocuments(cluster.drawElement(cluster.listProcesses()), index, ids, false);
    }
  }

  /** Returns false if {@link #writeAllDocuments} has not shown the last version of a document. */
  public boolean knowsLastVersions() {
    return ledgers.values().stream().allMatch(VersionLedger::isLastWriteAcknowledged);
  }

  /**
   * Checks every response so far and the outcome of every job, after {@link #writeAllDocuments}.
   */
  public void checkOutcomes() {
    if (!violations.isEmpty()) {
      throw violations.getFirst();
    }
    ClusterState state = checker.getLatestState();
    int updateCount = 0;
    for (Job job : state.jobs().ended()) {
      JobSummary summary = requireNonNull(new JobService.JobStatus(job, null).findSummary());
      if (summary.started() && !job.cancelled()) {
        boolean updates = job.header().action().contains("update");
        JobCounts expected =
            new JobCounts(updates ? 0 : ID_COUNT, updates ? ID_COUNT : 0, 0, 0, 0, 0);
        boolean succeeded =
            job.header().swap() == null
                ? summary.slices().equals(List.of(expected))
                : summary.swapped()
                    && state
                        .getAliasedIndices(ALIAS)
                        .equals(List.of(requireNonNull(state.getIndex(NEW_INDEX))));
        checkCondition(
            succeeded && summary.abortCause() == null && summary.failures().isEmpty(),
            () -> job.header().description() + " ended with " + summary);
        updateCount += updates ? 1 : 0;
        history.countEvent(
            (job.header().swap() == null ? "jobs" : "live reindexes")
                + (job.startCount() > 1 ? " resumed" : " completed"));
      }
    }
    for (Map.Entry<String, VersionLedger> entry : ledgers.entrySet()) {
      entry
          .getValue()
          .checkWriteCount(entry.getKey().startsWith(FIXED_INDEX) ? 1 + updateCount : 0);
    }
  }

  private CreateIndexRequest describeIndex(String name) {
    return admin.describeIndex(name, random.nextInt(1, 4), 1, Settings.EMPTY);
  }

  private void prepareIndices(NodeProcess process) {
    if (!missingIndices.isEmpty()) {
      CreateIndexRequest request = cluster.drawElement(missingIndices);
      admin.createIndex(process, request, _ -> missingIndices.remove(request));
      return;
    }
    List<DocumentWrite> writes =
        missingIds.stream()
            .map(id -> createWrite(FIXED_INDEX, id, new WriteItem.Create(createSource())))
            .toList();
    sendWrites(
        process,
        writes,
        (i, result) -> {
          if (!(result instanceof WriteResult.Failed(Failure failure)) || failure.status() == 409) {
            missingIds.remove(writes.get(i).id());
          }
        });
  }

  private void startRandomJob(NodeProcess process) {
    if (process.getState().jobs().listJobs().stream()
        .allMatch(job -> job.header().swap() == null)) {
      startLiveReindex(process);
    } else if (jobCount < MAX_JOB_COUNT && random.nextInt(3) == 0) {
      startReindex(process);
    } else if (jobCount < MAX_JOB_COUNT) {
      startUpdateByQuery(process);
    }
  }

  private void startJob(NodeProcess process, JobAction action, String source) {
    jobCount += action instanceof JobAction.Mirror ? 0 : 1;
    JobParameters parameters =
        new JobParameters(
            action,
            SearchScope.createScope(List.of(source)),
            Query.MATCH_ALL,
            List.of(),
            random.nextInt(1, 6),
            Long.MAX_VALUE,
            1,
            false,
            false,
            1,
            Long.MAX_VALUE,
            Nanos.ofSeconds(10));
    // The throttle keeps a job running through several faults. A live reindex must outpace the
    // edits.
    double rate =
        random.nextBoolean()
            ? Double.POSITIVE_INFINITY
            : action instanceof JobAction.Mirror ? 40 : 3;
    history.sendRequest(
        process,
        "job start",
        callback -> process.services().getJobService().startJob(parameters, rate, true, callback),
        Callback.<Job>createCallback(_ -> {}, _ -> {}));
  }

  private void writeDocuments(
      NodeProcess process, String index, List<String> ids, boolean deletes) {
    List<VersionLedger.Write> started =
        ids.stream().map(id -> getLedger(index, id).startWrite(deletes)).toList();
    sendWrites(
        process,
        ids.stream()
            .map(
                id ->
                    createWrite(
                        index,
                        id,
                        deletes ? new WriteItem.Delete() : new WriteItem.Index(createSource())))
            .toList(),
        (i, result) ->
            recordViolation(
                () -> {
                  getLedger(index, ids.get(i)).completeWrite(started.get(i), result);
                  if (result instanceof WriteResult.Failed(Failure failure)) {
                    checkFailure(failure);
                  }
                }));
  }

  private void sendWrites(
      NodeProcess process, List<DocumentWrite> writes, BiConsumer<Integer, WriteResult> onResult) {
    history.sendRequest(
        process,
        "write beside a job",
        callback ->
            process
                .services()
                .getDocumentCoordinator()
                .writeDocuments(writes, WriteOptions.DEFAULT, callback),
        Callback.<List<WriteOutcome>>createCallback(
            outcomes ->
                IntStream.range(0, writes.size())
                    .forEach(i -> onResult.accept(i, outcomes.get(i).result())),
            failure ->
                IntStream.range(0, writes.size())
                    .forEach(
                        i -> onResult.accept(i, new WriteResult.Failed(failure.getFailure())))));
  }

  private void readDocument(NodeProcess process, String index, String id) {
    VersionLedger ledger = getLedger(index, id);
    long minVersion = ledger.getAcknowledgedVersion();
    history.sendRequest(
        process,
        "get beside a job",
        callback ->
            process
                .services()
                .getDocumentCoordinator()
                .readDocuments(List.of(new DocumentRead(index, id, null, true)), callback),
        Callback.<List<ReadOutcome>>createCallback(
            outcomes -> {
              Failure failure = outcomes.getFirst().failure();
              recordViolation(
                  failure != null
                      ? () -> checkFailure(failure)
                      : () -> ledger.checkRead(minVersion, outcomes.getFirst().document()));
            },
            failure -> recordViolation(() -> checkFailure(failure.getFailure()))));
  }

  private void checkFailure(Failure failure) {
    checkCondition(failure.isRetryable(), () -> "a client beside a job received " + failure);
  }

  private void recordViolation(Runnable check) {
    try {
      check.run();
    } catch (AssertionError violation) {
      violations.add(violation);
    }
  }

  private VersionLedger getLedger(String index, String id) {
    return ledgers.computeIfAbsent(index + "/" + id, VersionLedger::new);
  }

  private byte[] createSource() {
    return Json.toBytes(Json.createObject().put("request", ++requestCount));
  }

  private static DocumentWrite createWrite(String index, String id, WriteItem.Action action) {
    return new DocumentWrite(index, id, null, action, WriteItem.Condition.NONE, false);
  }
}
