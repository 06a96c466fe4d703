package wulan.replication.store;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engineapi.store.ReadFailedException;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.ShardStoreProvider.StoreSummary;
import wulan.replication.ReplicationContext;
import wulan.replication.group.StreamMessage.Header;
import wulan.replication.log.ShardLog;
import wulan.replication.log.TermHistory;
import wulan.replication.protocol.CopyStats;
import wulan.replication.recovery.CatchUpTarget;
import wulan.replication.recovery.FileCopyTarget;
import wulan.replication.recovery.RecoveryTarget;
import wulan.replication.recovery.TransferResource;
import wulan.replication.shard.LocalCopy;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Invariants;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.ShardId;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.runtime.disk.CorruptDataException;
import wulan.runtime.task.BlockingExecutor;
import wulan.state.index.IndexMetadata;

/**
 * The state of one shard's store on this node, and the transitions between the states. Its {@link
 * LocalCopy} decides which transition to start. Data loop only.
 */
public final class StoreLifecycle {
  private static final Logger LOG = LoggerFactory.getLogger(StoreLifecycle.class);

  private static final int MAX_FAILED_CATCH_UP_COUNT = 3;

  /** Only {@link Closed} and {@link Open} are stable. Every other state ends by itself. */
  sealed interface State {}

  /** {@code files} is null unless they have been inspected since they last changed. */
  public record Closed(@Nullable Files files) implements State {}

  record Inspecting() implements State {}

  record Opening() implements State {}

  public record Open(StoreDriver driver) implements State {}

  record Closing() implements State {}

  record Deleting() implements State {}

  public record Recovering(RecoveryTarget target) implements State {}

  /** A restore writes the files of the closed store. */
  record Restoring() implements State {}

  /**
   * The files of a closed store. The log is joined to a readable commit, unless {@code mismatched}.
   */
  public record Files(boolean commitReadable, long sizeBytes, boolean mismatched) {
    public Files(boolean commitReadable, long sizeBytes) {
      this(commitReadable, sizeBytes, false);
    }
  }

  /** Observes the store. */
  public interface Listener extends StoreDriver.Listener {
    /** The store has become {@link Open} or {@link Closed}. */
    void onStableState();

    /** A transition has failed. {@link #onStableState} follows. */
    void onTransitionFailure(WulanException failure);

    /** Returns the metadata of the index, or null if the cluster state lacks it. */
    @Nullable IndexMetadata findIndex();

    /** Returns whether the copy and the primary that {@code header} names are still assigned. */
    boolean isCurrent(Header header);
  }

  public record CommitPosition(long seqNo, TermHistory terms) {
    static final CommitPosition EMPTY = new CommitPosition(-1, TermHistory.EMPTY);

    static CommitPosition readPosition(ShardStore.Commit commit) throws IOException {
      return new CommitPosition(commit.seqNo(), TermHistory.fromMetadata(commit.metadata()));
    }
  }

  private record OpenedStore(ShardStore store, CommitPosition position) {}

  private record InspectedStore(Files files, @Nullable CommitPosition position) {}

  private final ReplicationContext context;
  private final ShardId shardId;
  private final ShardLog log;
  private final StoreFailureState failures;
  private final FileRetention retention;
  private final Listener listener;
  private State state = new Closed(null);
  private CopyStats.@Nullable Recovery lastRecovery;

  /** The transfers that have completed since the copy was last in sync, or null. */
  private CopyStats.@Nullable Recovery completedTransfers;

  /** When {@link #completedTransfers} last grew. */
  private long lastTransferNanos;

  private int failedCatchUpCount;

  private int openCount;

  /** The end of the log when the store was last opened. */
  private long replayEndSeqNo = -1;

  private boolean storeMissing;

  private @Nullable CommitPosition mismatchedCommit;

  /** Whether an unfinished file copy, also of an earlier process, can have left files. */
  private boolean mayHaveReceivedFiles = true;

  public StoreLifecycle(
      ReplicationContext context,
      ShardId shardId,
      ShardLog log,
      StoreFailureState failures,
      FileRetention retention,
      Listener listener) {
    this.context = context;
    this.shardId = shardId;
    this.log = log;
    this.failures = failures;
    this.retention = retention;
    this.listener = listener;
  }

  public State getState() {
    return state;
  }

  public @Nullable StoreDriver findDriver() {
    return state instanceof Open(StoreDriver driver) ? driver : null;
  }

  /** Returns whether the store has been {@link Open} at any time. */
  public boolean hasOpenedStore() {
    return openCount > 0;
  }

  /** Returns whether the store has been {@link Open} more than once. */
  public boolean hasReopenedStore() {
    return openCount > 1;
  }

  /** Returns whether the last opening was refused, because a required store is missing. */
  public boolean isStoreMissing() {
    return storeMissing && mismatchedCommit != null;
  }

  /** Returns the sum of the transfers of the running or the latest recovery, or null. */
  public CopyStats.@Nullable Recovery findRecovery() {
    return state instanceof Recovering(RecoveryTarget target)
        ? target.getProgress().addEarlier(completedTransfers)
        : lastRecovery;
  }

  /** Adds {@code bytes} from the log of {@code source} to the recovery of the open store. */
  public void recordReplay(NodeId source, long bytes) {
    long nowNanos = context.scheduler.getNanos();
    long elapsedNanos = completedTransfers == null ? 0 : nowNanos - lastTransferNanos;
    lastTransferNanos = nowNanos;
    lastRecovery =
        new CopyStats.Recovery(source, bytes, bytes, elapsedNanos).addEarlier(completedTransfers);
    completedTransfers = lastRecovery;
  }

  /** Returns the commit that the last opening or inspection did not join to the log, or null. */
  public @Nullable CommitPosition getMismatchedCommit() {
    return mismatchedCommit;
  }

  /**
   * Opens the store, and joins the log to its commit.
   *
   * @param requiresStore whether to refuse a missing store instead of creating an empty one
   * @param preservesLog whether to refuse a store that an intact log does not continue. Joining
   *     them discards the entries, which the right store needs if it returns.
   */
  public void openStore(
      IndexMetadata index, boolean requiresStore, boolean preservesLog, BlockingExecutor executor) {
    leaveClosed(new Opening());
    boolean hasActivePeer = listener.hasActivePeer();
    executor.<Optional<OpenedStore>>submitTask(
        StoreFailures.classifyFailures(
            () ->
                requiresStore && context.stores.describeStore(shardId) == null
                    ? Optional.empty()
                    : Optional.of(
                        readCommit(context.stores.openStore(shardId, index), hasActivePeer))),
        Callback.createCallback(
            result -> {
              storeMissing = result.isEmpty();
              if (storeMissing) {
                refuseCommit(CommitPosition.EMPTY, "its directory is missing or empty");
                return;
              }
              OpenedStore opened = result.orElseThrow();
              CommitPosition commit = opened.position;
              if (preservesLog && isMismatched(commit)) {
                closeDetached(opened.store, () -> refuseCommit(commit, describeMismatch(commit)));
                return;
              }
              mismatchedCommit = null;
              if (failures.recordOpen()) {
                log.markDamaged();
              }
              startDriver(opened, index);
            },
            this::failAccess));
  }

  /** Leaves the files of the closed store to a restore, until the result is cancelled. */
  public Cancellable holdFiles() {
    leaveClosed(new Restoring());
    // The record gives the WAL a position that a disk from before the restore lacks.
    return () -> log.resetLog(() -> enterClosed(null));
  }

  /**
   * Reads the position of a store that is not opened, and deletes its abandoned received files.
   *
   * @param preservesLog whether to keep unflushed entries that do not continue the commit
   */
  public void inspectStore(boolean preservesLog) {
    leaveClosed(new Inspecting());
    boolean damaged = failures.isUnopenable();
    context.backgroundExecutor.submitTask(
        StoreFailures.classifyFailures(() -> describeFiles(damaged)),
        Callback.createCallback(
            inspected -> {
              mismatchedCommit = null;
              if (inspected.position != null) {
                if (preservesLog
                    && log.getLastSeqNo() > log.getFlushedSeqNo()
                    && isMismatched(inspected.position)) {
                  mismatchedCommit = inspected.position;
                  enterClosed(new Files(true, inspected.files.sizeBytes, true));
                  return;
                }
                log.attachCommit(inspected.position.seqNo, inspected.position.terms);
              }
              enterClosed(inspected.files);
            },
            this::failAccess));
  }

  /**
   * Leaves the open state, so that no request finds the store while its role ends. The caller
   * passes the result to {@link #closeStore}, {@link #startCatchUp} or {@link #startFileCopy}.
   */
  public StoreDriver beginClosing() {
    if (!(state instanceof Open(StoreDriver driver))) {
      throw new IllegalStateException("the store of shard " + shardId + " is not open: " + state);
    }
    state = new Closing();
    return driver;
  }

  public void closeStore(StoreDriver driver) {
    driver.detachStore(this::closeDetached);
  }

  /**
   * Deletes the store and its log. Unless the index is deleted, the log is discarded durably before
   * a later store can exist, onto which it would be replayed. That needs free disk space, so at the
   * flood stage the files go first.
   */
  public void deleteStore(boolean indexDeleted, Runnable onDeleted) {
    leaveClosed(new Deleting());
    Runnable finishDeletion =
        () -> {
          failures.clearFailure();
          mismatchedCommit = null;
          state = new Closed(null);
          onDeleted.run();
        };
    if (indexDeleted) {
      log.resetLog(() -> {});
      deleteFiles(finishDeletion);
    } else if (context.diskMonitor.isAtFloodStage()) {
      log.resetLog(() -> {});
      deleteFiles(() -> log.awaitDurable(finishDeletion));
    } else {
      log.resetLog(() -> deleteFiles(finishDeletion));
    }
  }

  private void deleteFiles(Runnable onDeleted) {
    context.backgroundExecutor.submitTask(
        StoreFailures.classifyFailures(
            () -> {
              context.stores.deleteStore(shardId);
              return Unit.INSTANCE;
            }),
        Callback.createCallback(_ -> onDeleted.run(), this::failTransition));
  }

  /**
   * Returns false if the store keeps failing to apply the primary's changes, and so needs files.
   */
  public boolean mayCatchUp() {
    return failedCatchUpCount < MAX_FAILED_CATCH_UP_COUNT;
  }

  /** Catches the store up from the primary's, or copies files if the primary refuses that. */
  public void startCatchUp(StoreDriver driver, NodeIdentity source, Header header) {
    driver.detachStore(
        store ->
            startRecovery(
                new CatchUpTarget(
                    context, store, source, header, end -> endRecovery(source, header, end))));
  }

  /** Closes the store, and replaces it by the primary's files. */
  public void startFileCopy(StoreDriver driver, NodeIdentity source, Header header) {
    driver.detachStore(store -> closeDetached(store, () -> copyFiles(source, header)));
  }

  /** Ends a running recovery whose copy or primary is no longer assigned. */
  public void abortObsoleteRecovery() {
    if (state instanceof Recovering(RecoveryTarget target) && !listener.isCurrent(target.header)) {
      target.abortRecovery(TransferResource.createEndedFailure(shardId));
    }
  }

  /** Ends any recovery of the open store, and deletes what unfinished file copies have left. */
  public void recordInSync() {
    // A store that fails during each replay would otherwise be opened again without a backoff.
    if (state instanceof Open(StoreDriver open) && open.getAppliedSeqNo() >= replayEndSeqNo) {
      failures.resetRetryDelay();
    }
    completedTransfers = null;
    failedCatchUpCount = 0;
    if (mayHaveReceivedFiles && state instanceof Open(StoreDriver driver)) {
      mayHaveReceivedFiles = false;
      driver.runTask(
          context.backgroundExecutor,
          _ -> {
            try {
              context.stores.deleteReceivedFiles(shardId, List.of());
            } catch (IOException exception) {
              LOG.warn("shard {}: cannot delete abandoned received files", shardId, exception);
            }
            return Unit.INSTANCE;
          },
          Callback.createCallback(_ -> {}, _ -> {}));
    }
  }

  /** Runs in a pool. A copy with a known fault does not rejoin a shard that has an active copy. */
  private static OpenedStore readCommit(ShardStore opened, boolean hasActivePeer)
      throws IOException {
    try {
      ShardStore.Fault fault = hasActivePeer ? opened.findFault() : null;
      if (fault != null) {
        throw StoreFailures.convertFault(fault);
      }
      return new OpenedStore(opened, CommitPosition.readPosition(opened.getLastCommit()));
    } catch (IOException | RuntimeException exception) {
      opened.close();
      throw exception;
    }
  }

  /**
   * Runs in a pool. An unreadable commit is an error, unless the store is known as {@code damaged}.
   */
  private InspectedStore describeFiles(boolean damaged) throws IOException {
    context.stores.deleteReceivedFiles(shardId, List.of());
    try {
      StoreSummary summary = context.stores.describeStore(shardId);
      return summary == null
          ? new InspectedStore(new Files(true, 0), CommitPosition.EMPTY)
          : new InspectedStore(
              new Files(true, summary.sizeBytes()), CommitPosition.readPosition(summary.commit()));
    } catch (CorruptDataException | ReadFailedException exception) {
      if (exception instanceof ReadFailedException && !damaged) {
        throw exception;
      }
      return new InspectedStore(new Files(false, 0), null);
    }
  }

  private boolean isMismatched(CommitPosition commit) {
    return !log.isDamaged() && !log.continuesCommit(commit.seqNo, commit.terms);
  }

  private String describeMismatch(CommitPosition commit) {
    return "its directory ends at seqNo %d of term %d, and the WAL continues another commit, at seqNo %d"
        .formatted(commit.seqNo, commit.terms.getTerm(commit.seqNo), log.getFlushedSeqNo());
  }

  private void refuseCommit(CommitPosition commit, String reason) {
    mismatchedCommit = commit;
    failures.setUnopenable(false);
    failTransition(
        new WulanException(
            500,
            WulanException.IO_FAILURE,
            reason + "; stop the node and restore or mount the current directory"));
  }

  /** Ends an opening or an inspection that could not read the store. */
  private void failAccess(WulanException failure) {
    mismatchedCommit = null;
    failures.setUnopenable(failures.showsDamage(failure, context.scheduler.getNanos()));
    failTransition(failure);
  }

  private void startDriver(OpenedStore opened, IndexMetadata index) {
    log.attachCommit(opened.position.seqNo, opened.position.terms);
    StoreDriver driver = new StoreDriver(context, shardId, log, opened.store, index, listener);
    state = new Open(driver);
    openCount++;
    replayEndSeqNo = log.getLastSeqNo();
    driver.advanceStore();
    listener.onStableState();
  }

  private void closeDetached(ShardStore store) {
    closeDetached(store, () -> enterClosed(null));
  }

  /** The result of closing is of no consequence, because closing commits nothing. */
  private void closeDetached(ShardStore store, Runnable onClosed) {
    log.evictThrough(log.getDurableSeqNo());
    context.backgroundExecutor.submitTask(
        () -> {
          store.close();
          return Unit.INSTANCE;
        },
        Callback.createCallback(_ -> onClosed.run(), _ -> onClosed.run()));
  }

  private void copyFiles(NodeIdentity source, Header header) {
    mayHaveReceivedFiles = true;
    startRecovery(
        new FileCopyTarget(
            context, log, retention, source, header, end -> endRecovery(source, header, end)));
  }

  private void startRecovery(RecoveryTarget target) {
    state = new Recovering(target);
    abortObsoleteRecovery();
    if (!target.isEnding()) {
      target.startRecovery();
    }
  }

  private void endRecovery(NodeIdentity source, Header header, RecoveryTarget.Outcome outcome) {
    lastRecovery = findRecovery();
    if (state instanceof Recovering(CatchUpTarget _)
        && outcome instanceof RecoveryTarget.StoreFailed) {
      failedCatchUpCount++;
    }
    if (outcome instanceof RecoveryTarget.CaughtUp || outcome instanceof RecoveryTarget.Installed) {
      completedTransfers = lastRecovery;
      lastTransferNanos = context.scheduler.getNanos();
    }
    switch (outcome) {
      case RecoveryTarget.CaughtUp(ShardStore store, long seqNo, TermHistory terms) -> {
        IndexMetadata index = listener.findIndex();
        if (index == null) {
          state = new Closing();
          closeDetached(store);
        } else {
          startDriver(new OpenedStore(store, new CommitPosition(seqNo, terms)), index);
        }
      }
      case RecoveryTarget.NeedsFiles(String reason) -> {
        LOG.info("shard {}: copying files instead of catching up, because {}", shardId, reason);
        copyFiles(source, header);
      }
      case RecoveryTarget.Installed _ -> enterClosed(null);
      case RecoveryTarget.Interrupted(WulanException cause) -> {
        LOG.warn(
            "shard {}: the recovery from node {} was interrupted: {}",
            shardId,
            source.id(),
            cause.getMessage());
        failures.delayRetry(context.scheduler.getNanos());
        enterClosed(null);
      }
      case RecoveryTarget.StoreFailed(WulanException cause) -> failTransition(cause);
    }
  }

  private void failTransition(WulanException failure) {
    listener.onTransitionFailure(failure);
    enterClosed(null);
  }

  private void enterClosed(@Nullable Files files) {
    state = new Closed(files);
    listener.onStableState();
  }

  private void leaveClosed(State next) {
    Invariants.checkInvariant(
        state instanceof Closed,
        "the store of shard %s cannot go from %s to %s",
        shardId,
        state,
        next);
    state = next;
  }
}
