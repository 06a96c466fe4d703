package wulan.snapshot.service;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.Callback;
import wulan.runtime.Ids;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeRuntime;
import wulan.runtime.ShardId;
import wulan.runtime.Unit;
import wulan.runtime.network.Lane;
import wulan.runtime.task.Scheduler;
import wulan.snapshot.repository.Repository;
import wulan.snapshot.repository.RepositoryRoot;
import wulan.snapshot.repository.SnapshotEntry;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.MasterClient;
import wulan.state.backup.BackupChange;
import wulan.state.backup.BackupFailures;
import wulan.state.backup.BackupRequest;
import wulan.state.backup.BackupRun;
import wulan.state.backup.BackupState;
import wulan.state.backup.RepositoryDefinition;
import wulan.state.backup.ShardOutcome;
import wulan.state.backup.SnapshotOwner;
import wulan.state.backup.SnapshotPolicy;
import wulan.state.shard.ShardRouting;

/**
 * On the elected master's node, registers and commits the running snapshots in their repositories,
 * starts the scheduled ones, and cleans up after them. Each step can be repeated by the next
 * master, also while a deposed one still runs it. Data loop only.
 */
final class SnapshotSupervisor {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotSupervisor.class);
  private static final long TICK_NANOS = Nanos.ofSeconds(1);
  private static final long CLEANUP_RETRY_NANOS = Nanos.ofSeconds(30);
  private static final long SCAN_NANOS = Nanos.ofSeconds(5);

  /** Below the shortest grace period, which a schedule of one snapshot a minute has. */
  private static final long POLL_NANOS = Nanos.ofSeconds(20);

  private static final long REQUEST_TIMEOUT_NANOS = Nanos.ofSeconds(10);

  /** Long enough for the restart of a node that has the only copy. */
  private static final long MAX_MISSING_PRIMARY_NANOS = Nanos.ofSeconds(180);

  /**
   * For a registration, for which a client waits, and for an error that does not pass by itself.
   */
  private static final long SHORT_RETRY_NANOS = Nanos.ofSeconds(2);

  /** Nobody repeats a scheduled snapshot, but its policy must report a broken repository soon. */
  private static final long SCHEDULED_RETRY_NANOS = Nanos.ofSeconds(60);

  /** What this master knows of a running snapshot. */
  private static final class RunState {
    final String repository;
    boolean busy;

    /** When the current step first failed, or null. */
    @Nullable Long firstFailureNanos;

    /** When each unfinished shard without a primary was first seen so. */
    Map<ShardId, Long> missingSinceNanos = Map.of();

    RunState(String repository) {
      this.repository = repository;
    }
  }

  private final NodeId nodeId;
  private final Scheduler scheduler;
  private final ClusterView view;
  private final MasterClient masterClient;
  private final SnapshotService service;
  private final RepositoryClient client;
  private final SnapshotRetention retention;
  private final Map<Long, RunState> runStates = new TreeMap<>();
  private final SortedSet<String> dirtyRepositories = new TreeSet<>();
  private final Set<RepositoryDefinition> cleanedRepositories = new HashSet<>();
  private List<BackupChange.DropSnapshot> knownDrops = List.of();
  private boolean elected;
  private boolean scheduling;

  SnapshotSupervisor(
      NodeRuntime runtime, ClusterView view, MasterClient masterClient, SnapshotService service) {
    nodeId = runtime.getIdentity().id();
    scheduler = runtime.getLane(Lane.Kind.DATA).scheduler();
    this.view = view;
    this.masterClient = masterClient;
    this.service = service;
    client = service.getClient();
    retention = new SnapshotRetention(scheduler, view, masterClient, client);
  }

  void startTimers() {
    view.addListener((_, _, _) -> advanceRuns());
    scheduler.executeTask(
        () -> {
          scheduler.scheduleRepeating(TICK_NANOS, this::startScheduledSnapshot);
          scheduler.scheduleRepeating(SCAN_NANOS, this::failMissingPrimaries);
          scheduler.scheduleRepeating(POLL_NANOS, this::pollRepositories);
        });
  }

  private void advanceRuns() {
    ClusterState state = view.getState();
    BackupState backups = state.backups();
    boolean wasElected = elected;
    elected = nodeId.equals(state.masterId());
    if (!elected) {
      runStates.clear();
      return;
    } else if (!wasElected || backups.droppedSnapshots() != knownDrops) {
      // The node that asked for a deletion can fail before it has changed the repository.
      knownDrops = backups.droppedSnapshots();
      dirtyRepositories.addAll(backups.repositories().keySet());
    }
    for (Long runId : List.copyOf(runStates.keySet())) {
      if (!backups.runs().containsKey(runId)) {
        dirtyRepositories.add(requireNonNull(runStates.remove(runId)).repository);
      }
    }
    for (BackupRun.Snapshot run : backups.listRuns(BackupRun.Snapshot.class)) {
      RunState runState = runStates.computeIfAbsent(run.id(), _ -> new RunState(run.repository()));
      if (!runState.busy && run.sequence() == 0) {
        runStep(
            run,
            runState,
            run.policyName() == null ? SHORT_RETRY_NANOS : SCHEDULED_RETRY_NANOS,
            repository -> registerSnapshot(repository, run, state));
      } else if (!runState.busy && backups.isFinished(run)) {
        long attemptId = Ids.generateId(scheduler.getRandom());
        long endMillis = scheduler.getWallMillis();
        runStep(
            run,
            runState,
            ShardTransfers.MAX_OUTAGE_NANOS,
            repository -> {
              repository.commitSnapshot(run, state, attemptId, endMillis);
              return new BackupRequest.EndSnapshot(run.id(), null);
            });
      }
    }
    cleanDirtyRepositories(state);
  }

  private void pollRepositories() {
    for (RepositoryDefinition definition : view.getState().backups().repositories().values()) {
      if (elected && !definition.isReadOnly()) {
        retention.pollOwner(definition);
        pollLateRegistrations(definition);
      }
    }
  }

  /**
   * Starts a cleanup if the root lists an ended snapshot as running. A deposed master can register
   * it at any time after its end, and no change of the cluster state follows that write.
   */
  private void pollLateRegistrations(RepositoryDefinition definition) {
    client.runTask(
        definition,
        Repository::readRoot,
        Callback.createCallback(
            root -> {
              BackupState backups = view.getState().backups();
              if (root.listSnapshots().stream()
                  .anyMatch(
                      entry ->
                          entry.getState() == SnapshotEntry.State.IN_PROGRESS
                              && backups.findEnd(entry.runId()) != null)) {
                dirtyRepositories.add(definition.name());
                advanceRuns();
              }
            },
            failure -> LOG.debug("cannot read a repository's root: {}", failure.getMessage())));
  }

  private static BackupRequest registerSnapshot(
      Repository repository, BackupRun.Snapshot run, ClusterState state) throws IOException {
    Repository.Registration registration =
        repository.registerSnapshot(run, SnapshotOwner.getId(state));
    return new BackupRequest.RecordRegistration(
        run.id(), registration.sequence(), registration.parents());
  }

  /**
   * Runs {@code step} on the repository, and submits the request that it returns. It repeats a
   * failed step for {@code retryNanos}.
   */
  private void runStep(
      BackupRun.Snapshot run,
      RunState runState,
      long retryNanos,
      RepositoryClient.Task<BackupRequest> step) {
    runState.busy = true;
    Runnable resume =
        () -> {
          runState.busy = false;
          if (!view.getState().backups().runs().containsKey(run.id())) {
            // The step can have registered the snapshot after the cleanup that followed its end.
            dirtyRepositories.add(run.repository());
          }
          advanceRuns();
        };
    client.runTask(
        view.getState().backups().getRepository(run.repository()),
        step,
        Callback.createCallback(
            request -> {
              runState.firstFailureNanos = null;
              submitRequest(request, resume);
            },
            failure -> {
              LOG.warn(
                  "snapshot [{}:{}]: {}",
                  run.repository(),
                  run.snapshotName(),
                  failure.getMessage());
              long nowNanos = scheduler.getNanos();
              long firstNanos = requireNonNullElse(runState.firstFailureNanos, nowNanos);
              runState.firstFailureNanos = firstNanos;
              if (failure.hasType(BackupFailures.REPOSITORY)
                  && nowNanos - firstNanos
                      < (RepositoryClient.isTransient(failure) ? retryNanos : SHORT_RETRY_NANOS)) {
                scheduler.scheduleTask(TICK_NANOS, resume);
              } else {
                submitRequest(
                    new BackupRequest.EndSnapshot(run.id(), failure.getFailure()), resume);
              }
            }));
  }

  /** Each repository has its own cleanup, so that a stalled one delays no other. */
  private void cleanDirtyRepositories(ClusterState state) {
    for (String name : List.copyOf(dirtyRepositories)) {
      RepositoryDefinition definition = state.backups().repositories().get(name);
      if (!cleanedRepositories.contains(definition)) {
        dirtyRepositories.remove(name);
        if (definition != null && !definition.isReadOnly()) {
          cleanRepository(definition, state);
        }
      }
    }
  }

  private void cleanRepository(RepositoryDefinition definition, ClusterState state) {
    cleanedRepositories.add(definition);
    long nowMillis = scheduler.getWallMillis();
    Runnable resume =
        () -> {
          cleanedRepositories.remove(definition);
          advanceRuns();
        };
    Callback<Unit> end =
        Callback.createCallback(
            _ -> resume.run(),
            failure -> {
              LOG.warn("cannot clean up a repository: {}", failure.getMessage());
              scheduler.scheduleTask(
                  CLEANUP_RETRY_NANOS,
                  () -> {
                    dirtyRepositories.add(definition.name());
                    resume.run();
                  });
            });
    client.runTask(
        definition,
        repository -> repository.failAbandonedSnapshots(state, nowMillis),
        end.onResult(
            root -> {
              BackupState backups = view.getState().backups();
              if (definition.equals(backups.repositories().get(definition.name()))) {
                service.finishDeletions(
                    definition,
                    backups.listPendingDeletions(definition.name()),
                    REQUEST_TIMEOUT_NANOS,
                    end.onResult(_ -> deleteExpired(definition, state, root, end)));
              } else {
                end.onSuccess(Unit.INSTANCE);
              }
            }));
  }

  /** A failure of the retention keeps every expired snapshot, and delays no other deletion. */
  private void deleteExpired(
      RepositoryDefinition definition,
      ClusterState state,
      RepositoryRoot root,
      Callback<Unit> callback) {
    BiConsumer<Set<Long>, Callback<Unit>> deleteSnapshots =
        (dueRunIds, deleted) ->
            service.deleteSnapshots(
                state,
                definition.name(),
                snapshots -> listDeletable(state, definition.name(), snapshots, dueRunIds),
                REQUEST_TIMEOUT_NANOS,
                deleted);
    retention.markExpired(
        definition,
        root,
        Callback.createCallback(
            dueRunIds -> deleteSnapshots.accept(dueRunIds, callback),
            failure ->
                deleteSnapshots.accept(
                    Set.of(), callback.onResult(_ -> callback.onFailure(failure)))));
  }

  /**
   * Returns the snapshots of {@code dueRunIds}, and the aborted ones that a repeated registration
   * has listed again. Those hold nothing, so a copy of the repository loses nothing.
   */
  private static List<SnapshotEntry> listDeletable(
      ClusterState state, String repository, List<SnapshotEntry> snapshots, Set<Long> dueRunIds) {
    Set<Long> droppedRunIds =
        state.backups().droppedSnapshots().stream()
            .filter(drop -> drop.repository().equals(repository))
            .map(BackupChange.DropSnapshot::runId)
            .collect(Collectors.toSet());
    return snapshots.stream()
        .filter(
            entry ->
                dueRunIds.contains(entry.runId())
                    || (entry.findContentName() == null && droppedRunIds.contains(entry.runId())))
        .toList();
  }

  private void startScheduledSnapshot() {
    BackupState backups = view.getState().backups();
    long nowMillis = scheduler.getWallMillis();
    for (SnapshotPolicy policy : backups.policies().values()) {
      if (elected
          && !scheduling
          && SnapshotSchedules.isDue(policy, nowMillis)
          && backups.listRuns(BackupRun.Snapshot.class).stream()
              .noneMatch(run -> policy.name().equals(run.policyName()))) {
        scheduling = true;
        long runId = Ids.generateId(scheduler.getRandom()) | SnapshotRetention.TOKEN_WRITER_BIT;
        submitRequest(
            new BackupRequest.StartScheduledSnapshot(
                runId,
                SnapshotSchedules.formatSnapshotName(policy, nowMillis, runId),
                policy.name(),
                policy.lastStartMillis()),
            () -> scheduling = false);
      }
    }
  }

  private void failMissingPrimaries() {
    ClusterState state = view.getState();
    long nowNanos = scheduler.getNanos();
    runStates.forEach(
        (runId, runState) -> {
          Map<ShardId, Long> missing = new TreeMap<>();
          for (ShardId shardId : requireNonNull(state.backups().runs().get(runId)).listShardIds()) {
            ShardRouting routing = state.getShard(shardId);
            if (routing != null
                && routing.findActivePrimary(state) == null
                && !state.backups().getOutcomes(runId).containsKey(shardId)) {
              missing.put(shardId, runState.missingSinceNanos.getOrDefault(shardId, nowNanos));
            }
          }
          runState.missingSinceNanos = missing;
          List<ShardId> expired =
              missing.entrySet().stream()
                  .filter(entry -> nowNanos - entry.getValue() > MAX_MISSING_PRIMARY_NANOS)
                  .map(Map.Entry::getKey)
                  .toList();
          if (!expired.isEmpty()) {
            ShardOutcome outcome =
                ShardOutcome.createFailure("the shard had no primary for 3 minutes");
            submitRequest(new BackupRequest.ReportOutcome(runId, expired, 0, outcome, 0), () -> {});
          }
        });
  }

  /**
   * The caller finds the outcome in the applied state, and repeats a request that had no effect.
   */
  private void submitRequest(BackupRequest request, Runnable onEnd) {
    masterClient.submitRequest(
        request,
        MasterClient.Completion.APPLIED_LOCALLY,
        REQUEST_TIMEOUT_NANOS,
        Callback.createCallback(_ -> onEnd.run(), _ -> scheduler.scheduleTask(TICK_NANOS, onEnd)));
  }
}
