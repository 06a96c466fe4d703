package wulan.master.job;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import wulan.runtime.Failure;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;
import wulan.runtime.codec.Feature;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.backup.BackupRun;
import wulan.state.index.Alias;
import wulan.state.index.IndexBlock;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexResolver;
import wulan.state.index.IndexSettings;
import wulan.state.index.IndexState;
import wulan.state.index.IndexValidator;
import wulan.state.index.Rerouting;
import wulan.state.job.IndexSwap;
import wulan.state.job.IndexSwap.Phase;
import wulan.state.job.Job;
import wulan.state.shard.PrimaryTerms;
import wulan.state.shard.ShardRouting;

/**
 * Moves the two indices of a live reindex through their {@linkplain Phase phases}. A method does
 * nothing for a job without a swap, or for an index that has been deleted.
 */
final class SwapTransitions {
  /** A hold that has not led to a swap by then is lifted, and the job tries again later. */
  private static final long MAX_HOLD_NANOS = Nanos.ofSeconds(3);

  private record Hold(long version, long firstSeenNanos) {}

  private final Scheduler scheduler;
  private final IndexValidator validator;
  private final Map<Long, Hold> holdsByJobId = new HashMap<>();

  SwapTransitions(Scheduler scheduler, IndexValidator validator) {
    this.scheduler = scheduler;
    this.validator = validator;
  }

  static boolean hasMovedAlias(ClusterState state, Job job) {
    return IndexSwap.findIndex(state, job, Phase.OPENING) != null;
  }

  /** Checks a new job against the swaps of the indices that it uses, and begins its own. */
  void admitJob(StateBuilder builder, Job job) {
    ClusterState state = builder.getState();
    for (IndexUuid uuid : job.header().writtenIndices()) {
      IndexMetadata index = requireIndex(state, uuid).metadata();
      IndexSwap swap = index.swap();
      Failure refusal = IndexSwap.findWriteRefusal(index, 0);
      if (refusal != null) {
        throw refusal.toException();
      } else if (swap != null && swap.phase() == Phase.HELD) {
        changePhase(builder, index, Phase.FOLLOWED);
      }
    }
    for (IndexUuid uuid : job.header().readIndices()) {
      IndexMetadata index = requireIndex(builder.getState(), uuid).metadata();
      if (IndexSwap.hasPhase(index, Phase.REPLACED)) {
        throw Rerouting.createFailure(
                "a live reindex has replaced index [" + index.name() + "]",
                requireNonNull(index.swap()).version())
            .toException();
      } else if (IndexSwap.hasPhase(index, Phase.HELD)) {
        changePhase(builder, index, Phase.FOLLOWED);
      }
    }
    Job.Swap swap = job.header().swap();
    if (swap != null) {
      beginSwap(builder, job.getId(), swap);
    }
  }

  /** Raises the terms of the destination, and lifts a hold that has lasted too long. */
  void reconcileSwap(StateBuilder builder, Job job) {
    if (job.header().swap() == null) {
      return;
    }
    ClusterState state = builder.getState();
    IndexState destination = IndexSwap.findIndex(state, job, Phase.FILLING);
    for (int number = 0; destination != null && number < destination.shards().size(); number++) {
      ShardRouting shard = destination.shards().get(number);
      long minTerm = requireNonNull(destination.metadata().swap()).minPrimaryTerm();
      if (shard.primaryTerm() < minTerm && shard.findActivePrimary(state) != null) {
        builder.applyChange(
            new StateChange.PutShard(
                new ShardId(destination.metadata().uuid(), number),
                shard.withPrimary(minTerm, shard.primaryAllocationId())));
      }
    }
    IndexState source = IndexSwap.findIndex(state, job, Phase.HELD);
    if (source != null) {
      long version = requireNonNull(source.metadata().swap()).version();
      Hold hold = holdsByJobId.get(job.getId());
      if (hold == null || hold.version() != version) {
        holdsByJobId.put(job.getId(), new Hold(version, scheduler.getNanos()));
      } else if (scheduler.getNanos() - hold.firstSeenNanos() > MAX_HOLD_NANOS) {
        liftHold(builder, job);
      }
    }
  }

  /** Another job would fail at the swap, or miss the edits after it, so it has to end first. */
  void holdWrites(StateBuilder builder, Job job) {
    ClusterState state = builder.getState();
    IndexState source = IndexSwap.findIndex(state, job, Phase.FOLLOWED);
    if (source != null
        && state.jobs().findUser(source.metadata().uuid()) == null
        && isDestinationWritable(state, job)) {
      changePhase(builder, source.metadata(), Phase.HELD);
    }
  }

  void liftHold(StateBuilder builder, Job job) {
    IndexState source = IndexSwap.findIndex(builder.getState(), job, Phase.HELD);
    if (source != null) {
      changePhase(builder, source.metadata(), Phase.FOLLOWED);
    }
  }

  /** A hold that was lifted and set again has let writes through, so its version must match. */
  void moveAlias(StateBuilder builder, Job job, long heldVersion) {
    ClusterState state = builder.getState();
    IndexState source = IndexSwap.findIndex(state, job, Phase.HELD);
    if (source == null || requireNonNull(source.metadata().swap()).version() != heldVersion) {
      return;
    }
    Job.Swap swap = requireNonNull(job.header().swap());
    IndexMetadata destination = addAliases(state, swap);
    // Only the owner knows which fields the copy drops, and it has checked the filters of the hold.
    boolean hasLaterFilter =
        source.metadata().aliases().values().stream()
            .anyMatch(
                alias ->
                    alias.filter() != null && source.getNameVersion(alias.name()) > heldVersion);
    if (hasLaterFilter || !isDestinationWritable(state, job)) {
      liftHold(builder, job);
      return;
    }
    if (source.findMaxPrimaryTerm() >= requireNonNull(destination.swap()).minPrimaryTerm()) {
      throw WulanException.createIllegalArgument(
          "a primary term of [%s] has reached those of [%s]"
              .formatted(source.metadata().name(), destination.name()));
    }

    changePhase(
        builder,
        source.metadata().withAliases(new TreeMap<>()).withBlock(IndexBlock.WRITE),
        Phase.REPLACED);
    // The clients of the alias stay blocked, until an operator lifts the block.
    for (IndexBlock block : List.of(IndexBlock.WRITE, IndexBlock.READ)) {
      destination = block.isSet(source.metadata()) ? destination.withBlock(block) : destination;
    }
    changePhase(builder, destination, Phase.OPENING);
  }

  /** Opens the destination after a swap, and returns both indices to normal after an abort. */
  void releaseIndices(StateBuilder builder, Job job) {
    holdsByJobId.remove(job.getId());
    for (Phase phase : List.of(Phase.FOLLOWED, Phase.HELD, Phase.FILLING, Phase.OPENING)) {
      IndexState index = IndexSwap.findIndex(builder.getState(), job, phase);
      if (index == null) {
        continue;
      }
      IndexSwap swap = requireNonNull(index.metadata().swap());
      Phase outcome =
          phase == Phase.FILLING ? Phase.ABANDONED : phase == Phase.OPENING ? Phase.FILLED : null;
      builder.applyChange(
          new StateChange.PutIndex(
              index
                  .metadata()
                  .withSwap(
                      outcome != null
                              && Feature.DESTINATION_OUTCOMES.isEnabled(
                                  builder.getState().formatVersion())
                          ? new IndexSwap(
                              swap.jobId(), outcome, swap.version(), swap.minPrimaryTerm())
                          : null)));
    }
  }

  private void beginSwap(StateBuilder builder, long jobId, Job.Swap swap) {
    ClusterState state = builder.getState();
    addAliases(state, swap);
    IndexState source = requireIndex(state, swap.source());
    IndexState destinationState = requireIndex(state, swap.destination());
    IndexMetadata destination = destinationState.metadata();
    int requiredCount = getInheritedCopyCount(source.metadata(), destination);
    // A missing primary delays the job, as it delays any write.
    if (requiredCount > 1
        && destinationState.shards().stream()
            .anyMatch(
                shard -> !shard.copies().isEmpty() && shard.copies().size() < requiredCount)) {
      throw createCopyShortage(source.metadata(), destination, requiredCount);
    }
    for (IndexMetadata index : List.of(source.metadata(), destination)) {
      if (IndexSwap.isInProgress(index)) {
        throw WulanException.createIllegalArgument(
            "index [" + index.name() + "] is part of another live reindex");
      }
    }
    checkNoEarlierSnapshot(state, source.metadata());
    long version = state.version() + 1;
    long minTerm =
        PrimaryTerms.computeFirstTerm(source.findMaxPrimaryTerm(), scheduler.getWallMillis());
    builder.applyChange(
        new StateChange.PutIndex(
            source.metadata().withSwap(new IndexSwap(jobId, Phase.FOLLOWED, version, minTerm))));
    builder.applyChange(
        new StateChange.PutIndex(
            destination
                .withSwap(new IndexSwap(jobId, Phase.FILLING, version, minTerm))
                .withOnlyStampedRecords(
                    Feature.STAMPED_INDICES.isEnabled(state.formatVersion())
                        && !source.mayHaveUnstampedRecords())));
  }

  /**
   * Throws a 409 if a snapshot that began before {@code source} was filled still runs. It reads the
   * phase {@link Phase#FILLED} at its end, and a new job would overwrite that.
   */
  private static void checkNoEarlierSnapshot(ClusterState state, IndexMetadata source) {
    IndexSwap swap = source.swap();
    for (BackupRun.Snapshot run : state.backups().listRuns(BackupRun.Snapshot.class)) {
      if (swap != null
          && swap.phase() == Phase.FILLED
          && swap.version() > run.startVersion()
          && run.indices().containsKey(source.uuid())) {
        throw new WulanException(
            409,
            "illegal_state_exception",
            ("snapshot [%s:%s] began before a live reindex had filled [%s]; start the next one when"
                    + " that snapshot has ended")
                .formatted(run.repository(), run.snapshotName(), source.name()));
      }
    }
  }

  /**
   * Returns the destination with all aliases of the source, or throws if one cannot move there. An
   * alias that stayed on the source would serve outdated documents.
   */
  private IndexMetadata addAliases(ClusterState state, Job.Swap swap) {
    IndexMetadata source = requireIndex(state, swap.source()).metadata();
    IndexMetadata destination = requireIndex(state, swap.destination()).metadata();
    Alias alias = source.aliases().get(swap.alias());
    if (alias == null || state.getAliasedIndices(swap.alias()).size() != 1) {
      throw WulanException.createIllegalArgument(
          "[swap_alias] must be an alias of only the source [%s], but was [%s]"
              .formatted(source.name(), swap.alias()));
    }
    IndexBlock.READ_ONLY.checkNotSet(source);
    IndexBlock.CLOSED.checkNotSet(source);
    for (IndexBlock block : IndexBlock.values()) {
      block.checkNotSet(destination);
    }
    SortedMap<String, Alias> aliases = new TreeMap<>(destination.aliases());
    aliases.putAll(source.aliases());
    IndexMetadata aliased = inheritRequiredCopies(source, destination).withAliases(aliases);
    validator.validateIndex(aliased);
    source.aliases().values().forEach(moved -> checkFilter(moved, source, aliased));
    return aliased;
  }

  /** The writes through an alias keep their redundancy, unless the destination states its own. */
  private static IndexMetadata inheritRequiredCopies(
      IndexMetadata source, IndexMetadata destination) {
    if (!inheritsRequiredCopies(source, destination)) {
      return destination;
    } else if (getRequiredCopyCount(source, source) > destination.replicaCount() + 1) {
      throw createCopyShortage(source, destination, getRequiredCopyCount(source, source));
    }
    String key = IndexSettings.REQUIRED_COPY_COUNT.key();
    return destination.withSettings(
        destination.settings().withSetting(key, requireNonNull(source.settings().getString(key))));
  }

  private static boolean inheritsRequiredCopies(IndexMetadata source, IndexMetadata destination) {
    String key = IndexSettings.REQUIRED_COPY_COUNT.key();
    return source.settings().getString(key) != null
        && destination.settings().getString(key) == null;
  }

  /** Returns the number of copies that the setting of {@code source} requires in {@code index}. */
  private static int getRequiredCopyCount(IndexMetadata source, IndexMetadata index) {
    return IndexSettings.REQUIRED_COPY_COUNT
        .getValue(source.settings())
        .orElse(index.replicaCount() + 1);
  }

  /** Returns 0 if {@code destination} inherits no required copies from {@code source}. */
  private static int getInheritedCopyCount(IndexMetadata source, IndexMetadata destination) {
    return inheritsRequiredCopies(source, destination)
        ? getRequiredCopyCount(source, destination)
        : 0;
  }

  /** Returns false while a shard of the destination lacks the copies that it would inherit. */
  private static boolean isDestinationWritable(ClusterState state, Job job) {
    Job.Swap swap = requireNonNull(job.header().swap());
    IndexState source = state.getIndex(swap.source());
    IndexState destination = state.getIndex(swap.destination());
    if (source == null || destination == null) {
      return true; // The swap reports the deleted index.
    }
    int requiredCount = getInheritedCopyCount(source.metadata(), destination.metadata());
    return destination.shards().stream()
        .allMatch(shard -> shard.listActiveCopies(state).size() >= requiredCount);
  }

  private static WulanException createCopyShortage(
      IndexMetadata source, IndexMetadata destination, int requiredCount) {
    return WulanException.createIllegalArgument(
        "[%1$s] of [%2$s] requires %3$d assigned copies of each shard of [%4$s]; change its replicas, or set [%1$s] on it"
            .formatted(
                IndexSettings.REQUIRED_COPY_COUNT.key(),
                source.name(),
                requiredCount,
                destination.name()));
  }

  private void checkFilter(Alias alias, IndexMetadata source, IndexMetadata destination) {
    JsonNode filter = alias.filter();
    if (filter == null) {
      return;
    }
    String problem = validator.findFilterProblem(destination, filter);
    if (problem != null && validator.findFilterProblem(source, filter) == null) {
      throw WulanException.createIllegalArgument(
          "the filter of alias [%s] does not fit the mapping of [%s]; change or remove that alias first: %s"
              .formatted(alias.name(), destination.name(), problem));
    }
    String change =
        problem == null ? validator.findFilterChange(source, destination, filter, false) : null;
    if (change != null) {
      throw WulanException.createIllegalArgument(
          "the filter of alias [%s] could select other documents in [%s], where %s; change or remove that alias first"
              .formatted(alias.name(), destination.name(), change));
    }
  }

  private static void changePhase(StateBuilder builder, IndexMetadata index, Phase phase) {
    IndexSwap swap = requireNonNull(index.swap());
    long version = builder.getBaseState().version() + 1;
    builder.applyChange(
        new StateChange.PutIndex(
            index.withSwap(new IndexSwap(swap.jobId(), phase, version, swap.minPrimaryTerm()))));
  }

  private static IndexState requireIndex(ClusterState state, IndexUuid uuid) {
    IndexState index = state.getIndex(uuid);
    if (index == null) {
      throw IndexResolver.createIndexNotFound(uuid.toString());
    }
    return index;
  }
}
