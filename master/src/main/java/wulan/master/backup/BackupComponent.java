package wulan.master.backup;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.master.ChangeCursor;
import wulan.master.MasterComponent;
import wulan.master.MasterContext;
import wulan.runtime.Failure;
import wulan.runtime.Ids;
import wulan.runtime.IndexUuid;
import wulan.runtime.NodeIdentity;
import wulan.runtime.ShardId;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.MasterRequest;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.admin.MetadataRequest;
import wulan.state.backup.BackupChange;
import wulan.state.backup.BackupFailures;
import wulan.state.backup.BackupRequest;
import wulan.state.backup.BackupRequest.EndSnapshot;
import wulan.state.backup.BackupRequest.PutPolicy;
import wulan.state.backup.BackupRequest.PutRepository;
import wulan.state.backup.BackupRequest.RecordRegistration;
import wulan.state.backup.BackupRequest.ReportOutcome;
import wulan.state.backup.BackupRequest.StartRestore;
import wulan.state.backup.BackupRequest.StartScheduledSnapshot;
import wulan.state.backup.BackupRequest.StartSnapshot;
import wulan.state.backup.BackupRun;
import wulan.state.backup.BackupState;
import wulan.state.backup.RepositoryDefinition;
import wulan.state.backup.ShardOutcome;
import wulan.state.backup.SnapshotPolicy;
import wulan.state.backup.SnapshotSpec;
import wulan.state.backup.StagedIndex;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexOptions;
import wulan.state.index.IndexResolver;
import wulan.state.index.IndexState;
import wulan.state.index.IndexValidator;
import wulan.state.job.IndexSwap;
import wulan.state.node.NodeInfo;
import wulan.state.shard.PrimaryTerms;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/**
 * Keeps the {@link BackupState}. It reads and writes no repository: the data nodes and the master's
 * node do that, and report here.
 */
public final class BackupComponent implements MasterComponent {
  private static final Logger LOG = LoggerFactory.getLogger(BackupComponent.class);

  /** Bounds the cluster state, and the work of each node for each applied version. */
  private static final int MAX_RUN_COUNT = 64;

  private final MasterContext context;
  private final IndexValidator validator;
  private final ChangeCursor changeCursor = new ChangeCursor();

  public BackupComponent(MasterContext context, IndexValidator validator) {
    this.context = context;
    this.validator = validator;
  }

  @Override
  public void checkRequest(ClusterState state, MasterRequest request) {
    if (request instanceof MetadataRequest.DeleteIndices(List<IndexUuid> indices)) {
      indices.stream()
          .map(state::getIndex)
          .filter(Objects::nonNull)
          .forEach(index -> state.backups().checkDeletable(index.metadata()));
    } else if (request instanceof MetadataRequest.UpdateIndexSettings update) {
      IndexReplacement.checkStaysClosed(state, update);
    }
  }

  @Override
  public boolean executeRequest(StateBuilder builder, NodeIdentity sender, MasterRequest request) {
    if (!(request instanceof BackupRequest backupRequest)) {
      return false;
    }
    ClusterState state = builder.getState();
    switch (backupRequest) {
      case PutRepository put -> builder.applyOnce(put.requestId(), () -> putRepository(state, put));

      case BackupRequest.DrawRetentionToken(long token) -> {
        if (state.backups().retention().findSuccessor(token).isEmpty()) {
          long successor = Ids.generateId(context.getScheduler().getRandom());
          applyChange(builder, new BackupChange.PutRetentionToken(token, successor));
        }
      }
      case BackupRequest.RecordContest(RepositoryDefinition definition, boolean contested) -> {
        if (definition.equals(state.backups().repositories().get(definition.name()))) {
          applyChange(builder, new BackupChange.SetContested(definition.name(), contested));
        }
      }
      case PutPolicy put ->
          builder.applyOnce(put.requestId(), () -> wrapChange(putPolicy(state.backups(), put)));
      case StartSnapshot(long runId, String name, SnapshotSpec spec) ->
          builder.applyOnce(runId, () -> startSnapshot(state, runId, name, spec, null));
      case StartScheduledSnapshot start -> startScheduledSnapshot(builder, start);
      case RecordRegistration(long runId, long sequence, var parents) -> {
        if (state.backups().runs().get(runId) instanceof BackupRun.Snapshot run
            && run.sequence() == 0) {
          applyChange(builder, new BackupChange.PutRun(run.withRegistration(sequence, parents)));
        }
      }
      case EndSnapshot end -> {
        // The failure of a deposed master can be that of its own network.
        if (end.failure() == null || sender.id().equals(state.masterId())) {
          endSnapshot(builder, end);
        }
      }
      case BackupRequest.DropSnapshots drop -> dropSnapshots(builder, drop);
      case BackupRequest.EndDeletions(String repository, List<Long> runIds) ->
          endDeletions(state, repository, Set.copyOf(runIds)::contains)
              .forEach(builder::applyChange);
      case ReportOutcome report ->
          report.shardIds().forEach(shardId -> recordOutcome(builder, sender, report, shardId));
      case StartRestore start ->
          builder.applyOnce(start.run().id(), () -> startRestore(state, start));
    }
    return true;
  }

  @Override
  public void reconcileState(StateBuilder builder) {
    List<StateChange> changes = changeCursor.readChanges(builder);
    for (BackupRun run : builder.getState().backups().runs().values()) {
      for (StateChange change : changes) {
        if (change instanceof StateChange.RemoveIndex(IndexUuid index)) {
          failDeletedIndex(builder, run, index);
        } else if (change instanceof StateChange.PutShard put && run instanceof BackupRun.Restore) {
          failOverriddenShard(builder, run, put);
        }
      }
      if (run instanceof BackupRun.Restore restore) {
        IndexReplacement.reconcileRun(builder, restore, validator);
        if (isRestoreOver(builder.getState(), restore)) {
          applyChange(builder, new BackupChange.EndRun(run.id(), null));
        }
      }
    }
  }

  /** A pending deletion is abandoned with its definition, so it never reaches another location. */
  private static List<StateChange> putRepository(ClusterState state, PutRepository put) {
    BackupState backups = state.backups();
    String name = put.name();
    List<StateChange> changes = new ArrayList<>();
    if (!Objects.equals(put.definition(), backups.repositories().get(name))) {
      changes.addAll(endDeletions(state, name, _ -> true));
      for (BackupRun run : backups.runs().values()) {
        if (run.repository().equals(name)
            && (run instanceof BackupRun.Snapshot || !backups.isFinished(run))) {
          throw BackupFailures.createConflict(
              name, run.snapshotName(), "is running, so the repository cannot be changed");
        }
      }
    }
    for (SnapshotPolicy policy : backups.policies().values()) {
      if (put.definition() == null && policy.spec().repository().equals(name)) {
        throw WulanException.createIllegalArgument(
            "policy [%s] uses repository [%s]; delete the policy first"
                .formatted(policy.name(), name));
      }
    }
    changes.addAll(wrapChange(new BackupChange.PutRepository(name, put.definition(), true)));
    return changes;
  }

  private BackupChange putPolicy(BackupState backups, PutPolicy put) {
    SnapshotPolicy policy = put.policy();
    boolean exists = backups.policies().containsKey(put.name());
    if (put.createOnly() && exists) {
      throw new WulanException(
          409, "version_conflict_engine_exception", "policy [" + put.name() + "] already exists");
    } else if (policy == null) {
      return new BackupChange.PutPolicy(put.name(), null);
    }
    backups.getRepository(policy.spec().repository()).checkWritable();
    return new BackupChange.PutPolicy(put.name(), policy.withLastStart(getWallMillis(), null));
  }

  private void startScheduledSnapshot(StateBuilder builder, StartScheduledSnapshot start) {
    ClusterState state = builder.getState();
    SnapshotPolicy policy = state.backups().policies().get(start.policyName());
    if (policy == null || policy.lastStartMillis() != start.lastStartMillis()) {
      return;
    }
    String failure = policy.lastFailure();
    try {
      startSnapshot(state, start.runId(), start.snapshotName(), policy.spec(), policy.name())
          .forEach(builder::applyChange);
    } catch (WulanException refusal) {
      failure = refusal.getFailure().reason();
      LOG.warn("policy [{}] cannot start its snapshot: {}", policy.name(), failure);
    }
    applyChange(
        builder,
        new BackupChange.PutPolicy(policy.name(), policy.withLastStart(getWallMillis(), failure)));
  }

  /**
   * A policy continues after an index that it excludes has been deleted. The first part of {@code
   * expression} always stays, because an empty expression selects all indices.
   */
  private static List<String> omitMissingExclusions(ClusterState state, List<String> expression) {
    return expression.stream()
        .filter(
            part ->
                part.equals(expression.getFirst())
                    || !part.startsWith("-")
                    || Wildcards.isPattern(part)
                    || state.getIndex(part.substring(1)) != null
                    || state.aliasIndices().containsKey(part.substring(1)))
        .toList();
  }

  /** A scheduled snapshot waits for missing primaries, so that a failover does not skip it. */
  private List<StateChange> startSnapshot(
      ClusterState state, long runId, String name, SnapshotSpec spec, @Nullable String policyName) {
    state.backups().getRepository(spec.repository()).checkWritable();
    checkRunCount(state, spec.repository(), name);
    for (BackupRun.Snapshot other : state.backups().listRuns(BackupRun.Snapshot.class)) {
      if (other.repository().equals(spec.repository()) && other.snapshotName().equals(name)) {
        throw BackupFailures.createDuplicateName(spec.repository(), name);
      }
    }
    SortedMap<IndexUuid, BackupRun.SourceIndex> indices = new TreeMap<>();
    IndexOptions options = new IndexOptions(spec.ignoreUnavailable(), true, true, true, true);
    List<String> expression =
        policyName == null ? spec.indices() : omitMissingExclusions(state, spec.indices());
    for (IndexState index : IndexResolver.resolveIndices(state, expression, options)) {
      IndexMetadata metadata = index.metadata();
      // Restored under its name, a partial copy would get the alias that the swap gives it later.
      if (!IndexSwap.hasPhase(metadata, IndexSwap.Phase.FILLING)) {
        indices.put(metadata.uuid(), BackupRun.SourceIndex.describeIndex(metadata));
      } else if (expression.contains(metadata.name()) && !spec.ignoreUnavailable()) {
        throw WulanException.createIllegalArgument(
            "index [%s] is the incomplete destination of a live reindex; take a snapshot of its source, or wait for the swap"
                .formatted(metadata.name()));
      }
    }
    StagedIndex.listStaged(state).forEach(staged -> indices.remove(staged.getUuid()));
    BackupRun run =
        new BackupRun.Snapshot(
            runId,
            name,
            spec,
            policyName,
            getWallMillis(),
            state.version() + 1,
            indices,
            0,
            new TreeMap<>());
    List<StateChange> changes = new ArrayList<>(wrapChange(new BackupChange.PutRun(run)));
    for (ShardId shardId : policyName == null ? run.listShardIds() : List.<ShardId>of()) {
      if (requireNonNull(state.getShard(shardId)).findActivePrimary(state) != null) {
        continue;
      } else if (!spec.partial()) {
        throw BackupFailures.createSnapshotFailure(
            spec.repository(),
            name,
            "shard [%s][%d] has no primary; wait for it, or set partial=true"
                .formatted(requireNonNull(indices.get(shardId.index())).name(), shardId.number()));
      }
      ShardOutcome outcome = ShardOutcome.createFailure("the shard has no primary");
      changes.addAll(wrapChange(new BackupChange.PutOutcome(runId, shardId, outcome)));
    }
    return changes;
  }

  private static void endSnapshot(StateBuilder builder, EndSnapshot end) {
    BackupState backups = builder.getState().backups();
    if (!(backups.runs().get(end.runId()) instanceof BackupRun.Snapshot run)) {
      return;
    }
    applyChange(builder, new BackupChange.EndRun(run.id(), end.failure()));
    SnapshotPolicy policy =
        run.policyName() == null ? null : backups.policies().get(run.policyName());
    if (policy != null) {
      String failure =
          end.failure() != null
              ? end.failure().reason()
              : backups.getOutcomes(run.id()).values().stream()
                  .filter(ShardOutcome::isFailed)
                  .map(outcome -> "[" + run.snapshotName() + "] is partial: " + outcome.failure())
                  .findFirst()
                  .orElse(null);
      SnapshotPolicy ended = policy.withLastStart(policy.lastStartMillis(), failure);

      applyChange(
          builder,
          new BackupChange.PutPolicy(
              policy.name(), failure == null ? ended.withLastSuccess(run.startMillis()) : ended));
    }
  }

  /** Orders the deletion against restores, and against changes of the repository's definition. */
  private static void dropSnapshots(StateBuilder builder, BackupRequest.DropSnapshots drop) {
    BackupState backups = builder.getState().backups();
    if (drop.definition() != null
        && !drop.definition().equals(backups.getRepository(drop.repository()))) {
      throw new WulanException(
          503,
          BackupFailures.REPOSITORY,
          "["
              + drop.repository()
              + "] was registered again during the request; nothing was deleted");
    }
    for (long runId : drop.runIds()) {
      BackupRun.Restore run = BackupState.findRunningRestore(builder.getState(), runId);
      if (run != null) {
        throw BackupFailures.createConflict(
            run.repository(), run.snapshotName(), "cannot be deleted while it is restored");
      }
    }
    Failure abortion =
        new Failure(500, "snapshot_exception", "the snapshot was deleted while it ran");
    Set<Long> pendingRunIds = backups.listPendingDeletions(drop.repository());
    for (long runId : drop.runIds()) {
      if (!pendingRunIds.contains(runId)) {
        applyChange(builder, new BackupChange.DropSnapshot(drop.repository(), runId, 0));
      }
      endSnapshot(builder, new EndSnapshot(runId, abortion));
    }
  }

  /** Returns the changes that end the pending deletions that {@code isEnded} selects by run ID. */
  private static List<StateChange> endDeletions(
      ClusterState state, String repository, Predicate<Long> isEnded) {
    return state.backups().listPendingDeletions(repository).stream()
        .filter(isEnded)
        .<StateChange>map(
            runId ->
                new StateChange.ChangeBackups(
                    new BackupChange.DropSnapshot(repository, runId, state.version() + 1)))
        .toList();
  }

  private List<StateChange> startRestore(ClusterState state, StartRestore start) {
    BackupRun.Restore run = start.run();
    state.backups().getRepository(run.repository());
    checkRunCount(state, run.repository(), run.snapshotName());
    return RestoreStart.computeChanges(state, start, context, validator);
  }

  private void recordOutcome(
      StateBuilder builder, NodeIdentity sender, ReportOutcome report, ShardId shardId) {
    ClusterState state = builder.getState();
    BackupRun run = state.backups().runs().get(report.runId());
    if (run == null || state.backups().getOutcomes(run.id()).containsKey(shardId)) {
      return;
    }
    ShardOutcome outcome = report.outcome();
    if (outcome.isFailed() && !canFailShard(state, sender, report, run, shardId)) {
      return;
    } else if (run instanceof BackupRun.Restore restore && !outcome.isFailed()) {
      ShardRouting routing = state.getShard(shardId);
      ShardCopy copy = routing == null ? null : routing.findAllocation(report.allocationId());
      NodeInfo node = state.findProcess(sender);
      if (routing == null
          || routing.primaryTerm() > 0
          || copy == null
          || node == null
          || !node.online()) {
        return;
      }
      ShardCopy restored = copy.markInSync(sender.bootId());
      builder.applyChange(
          new StateChange.PutShard(
              shardId,
              routing
                  .withCopies(
                      routing.copies().stream()
                          .map(other -> other == copy ? restored : other)
                          .toList())
                  .withPrimary(
                      computeRestoredTerm(state, restore, shardId, outcome), copy.allocationId())));
    }
    applyChange(builder, new BackupChange.PutOutcome(run.id(), shardId, outcome));
  }

  /**
   * Returns a term in which no compare-and-set token of the snapshot's source index or of the
   * replaced index is valid.
   */
  private long computeRestoredTerm(
      ClusterState state, BackupRun.Restore run, ShardId shardId, ShardOutcome outcome) {
    BackupRun.Replacement replacement =
        requireNonNull(run.indices().get(shardId.index())).replacement();
    IndexState replaced = replacement == null ? null : state.getIndex(replacement.closedIndex());
    return PrimaryTerms.computeFirstTerm(
        Math.max(outcome.lastTerm(), replaced == null ? 0 : replaced.findMaxPrimaryTerm()),
        context.getScheduler().getWallMillis());
  }

  /** A node or a master that was isolated must not fail what another one is completing. */
  private static boolean canFailShard(
      ClusterState state,
      NodeIdentity sender,
      ReportOutcome report,
      BackupRun run,
      ShardId shardId) {
    ShardCopy copy = run.findResponsibleCopy(state, shardId);
    if (report.allocationId() == 0) {
      return copy == null && sender.id().equals(state.masterId());
    }
    NodeInfo node = state.findProcess(sender);
    return copy != null
        && copy.allocationId() == report.allocationId()
        && node != null
        && (report.statusVersion() == 0 || report.statusVersion() == node.statusVersion());
  }

  /** A snapshot lacks the final mapping of a deleted index, so its uploaded shards fail too. */
  private static void failDeletedIndex(StateBuilder builder, BackupRun run, IndexUuid index) {
    ShardOutcome outcome = ShardOutcome.createFailure("the index was deleted");
    for (ShardId shardId : run.listShardIds(index)) {
      applyChange(builder, new BackupChange.PutOutcome(run.id(), shardId, outcome));
    }
  }

  /**
   * Only an operator gives a primary to a shard of a restore that has no outcome, or a history ID
   * to a restored one. Such a shard can be empty, so its index must not replace a closed one.
   */
  private static void failOverriddenShard(
      StateBuilder builder, BackupRun run, StateChange.PutShard put) {
    ClusterState state = builder.getState();
    if (put.routing().primaryTerm() > 0
        && run.indices().containsKey(put.shardId().index())
        && (!state.backups().getOutcomes(run.id()).containsKey(put.shardId())
            || (put.routing().historyId() != 0
                && StagedIndex.listStaged(state).stream()
                    .anyMatch(staged -> staged.getUuid().equals(put.shardId().index()))))) {
      ShardOutcome outcome =
          ShardOutcome.createFailure("an operator accepted the loss of its data");
      applyChange(builder, new BackupChange.PutOutcome(run.id(), put.shardId(), outcome));
    }
  }

  private static boolean isRestoreOver(ClusterState state, BackupRun.Restore run) {
    BackupState backups = state.backups();
    if (!backups.isFinished(run) || !StagedIndex.listStaged(state, run).isEmpty()) {
      return false;
    }
    for (ShardId shardId : backups.getOutcomes(run.id()).keySet()) {
      ShardRouting routing = state.getShard(shardId);
      if (routing != null && backups.findAwaitedRestore(shardId, routing) != null) {
        return false;
      }
    }
    return true;
  }

  private static void checkRunCount(ClusterState state, String repository, String snapshotName) {
    if (state.backups().runs().size() >= MAX_RUN_COUNT) {
      throw BackupFailures.createConflict(
          repository,
          snapshotName,
          "cannot start while " + MAX_RUN_COUNT + " snapshots and restores run");
    }
  }

  private long getWallMillis() {
    return context.getScheduler().getWallMillis();
  }

  static void applyChange(StateBuilder builder, BackupChange change) {
    builder.applyChange(new StateChange.ChangeBackups(change));
  }

  private static List<StateChange> wrapChange(BackupChange change) {
    return List.of(new StateChange.ChangeBackups(change));
  }
}
