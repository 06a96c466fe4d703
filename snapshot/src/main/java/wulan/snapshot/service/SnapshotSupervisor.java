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
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
  private final long fingerprint;
  private final Scheduler scheduler;
  private final ClusterView view;
  private final MasterClient masterClient;
  private final SnapshotService service;
  private final RepositoryClient client;
  private final Map<Long, RunState> runStates = new TreeMap<>();
  private final SortedSet<String> dirtyRepositories = new TreeSet<>();
  private final Set<RepositoryDefinition> cleanedRepositories = new HashSet<>();
  private final Set<String> deferredRepositories = new HashSet<>();
  private final Set<RepositoryDefinition> probedRepositories = new HashSet<>();
  private List<BackupChange.DropSnapshot> knownDrops = List.of();
  private boolean elected;
  private boolean scheduling;
  private boolean recordingFingerprint;

  SnapshotSupervisor(
      NodeRuntime runtime,
      ClusterView view,
      MasterClient masterClient,
      SnapshotService service,
      long fingerprint) {
    this.fingerprint = fingerprint;
    nodeId = runtime.getIdentity().id();
    scheduler = runtime.getLane(Lane.Kind.DATA).scheduler();
    this.view = view;
    this.masterClient = masterClient;
    this.service = service;
    client = service.getClient();
  }

  void startTimers() {
    view.addListener((_, _, _) -> advanceRuns());
    scheduler.executeTask(
        () -> {
          scheduler.scheduleRepeating(TICK_NANOS, this::startScheduledSnapshot);
          scheduler.scheduleRepeating(SCAN_NANOS, this::failMissingPrimaries);
        });
  }

  private void advanceRuns() {
    ClusterState state = view.getState();
    BackupState backups = state.backups();
    boolean wasElected = elected;
    Long recorded = backups.owner().fingerprints().get(nodeId);
    boolean relocated = recorded != null && recorded != fingerprint;
    if ((relocated && SnapshotOwner.canRecordRelocation(state, nodeId))
        || (recorded == null && !backups.repositories().isEmpty())) {
      recordFingerprint();
    }
    // Until a relocation is recorded, the runs and snapshots of the state can be another cluster's.
    elected = nodeId.equals(state.masterId()) && !relocated;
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
    backups.repositories().values().stream()
        .filter(definition -> !backups.repositoriesWithRoot().contains(definition.name()))
        .forEach(this::probeRoot);
  }

  private void recordFingerprint() {
    if (!recordingFingerprint) {
      recordingFingerprint = true;
      submitRequest(
          new BackupRequest.RecordFingerprint(fingerprint),
          () -> {
            recordingFingerprint = false;
            advanceRuns();
          });
    }
  }

  /** Records a root that another cluster or an earlier release has written. */
  private void probeRoot(RepositoryDefinition definition) {
    if (!probedRepositories.add(definition)) {
      return;
    }
    Runnable endProbe =
        () -> {
          probedRepositories.remove(definition);
          advanceRuns();
        };
    Runnable scheduleNextProbe = () -> scheduler.scheduleTask(CLEANUP_RETRY_NANOS, endProbe);
    client.runTask(
        definition,
        Repository::readRoot,
        Callback.createCallback(
            root -> {
              if (root.isMissing()) {
                scheduleNextProbe.run();
              } else {
                submitRequest(new BackupRequest.RecordRoot(definition), endProbe);
              }
            },
            _ -> scheduleNextProbe.run()));
  }

  private static BackupRequest registerSnapshot(
      Repository repository, BackupRun.Snapshot run, ClusterState state) throws IOException {
    repository.readMountedRoot(state);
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
              LOG.warn(
                  "cannot delete the expired snapshots of a repository: {}", failure.getMessage());
              scheduler.scheduleTask(
                  CLEANUP_RETRY_NANOS,
                  () -> {
                    dirtyRepositories.add(definition.name());
                    resume.run();
                  });
            });
    Callback<Unit> deleteExpired =
        end.onResult(
            _ ->
                service.deleteSnapshots(
                    state,
                    definition.name(),
                    snapshots -> listDeletable(state, definition.name(), snapshots),
                    REQUEST_TIMEOUT_NANOS,
                    end));
    client.runTask(
        definition,
        repository -> repository.failAbandonedSnapshots(state, nowMillis),
        end.onResult(
            root -> {
              BackupState backups = view.getState().backups();
              if (root.isMissing()) {
                deferCleanup(definition.name());
                end.onSuccess(Unit.INSTANCE);
              } else if (definition.equals(backups.repositories().get(definition.name()))) {
                service.finishDeletions(
                    definition,
                    backups.listPendingDeletions(definition.name()),
                    REQUEST_TIMEOUT_NANOS,
                    deleteExpired);
              } else {
                end.onSuccess(Unit.INSTANCE);
              }
            }));
  }

  /** A repository without a root is either new or not mounted, so its cleanup is repeated. */
  private void deferCleanup(String name) {
    if (deferredRepositories.add(name)) {
      scheduler.scheduleTask(
          CLEANUP_RETRY_NANOS,
          () -> {
            deferredRepositories.remove(name);
            dirtyRepositories.add(name);
            advanceRuns();
          });
    }
  }

  /**
   * Returns the snapshots that a policy no longer retains, and the aborted ones that a repeated
   * registration has listed again. Those hold nothing, so a copy of the repository loses nothing.
   */
  private static List<SnapshotEntry> listDeletable(
      ClusterState state, String repository, List<SnapshotEntry> snapshots) {
    Set<Long> droppedRunIds =
        state.backups().droppedSnapshots().stream()
            .filter(drop -> drop.repository().equals(repository))
            .map(BackupChange.DropSnapshot::runId)
            .collect(Collectors.toSet());
    return Stream.concat(
            snapshots.stream()
                .filter(entry -> entry.findContentName() == null)
                .filter(entry -> droppedRunIds.contains(entry.runId())),
            SnapshotSchedules.listExpired(state, repository, snapshots).stream())
        .distinct()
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
        long runId = Ids.generateId(scheduler.getRandom());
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
