package wulan.engine.store;

import java.io.IOException;
import java.util.function.Predicate;
import java.util.function.Supplier;
import wulan.engine.store.SegmentCompactor.FlushedFiles;
import wulan.engine.store.file.StoreFiles;
import wulan.engine.store.file.SyncSchedule;
import wulan.engine.store.segment.SegmentList;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.ShardStore.Commit;
import wulan.engineapi.store.StoreRefusedException;

/** Makes a store's files durable, one commit or fsync at a time. Thread-safe. */
final class StoreCommitter {
  /** A commit is due when replaced files take this share of the current ones. */
  private static final double MAX_REPLACED_SHARE = 0.05;

  /** A commit syncs the open value file in the background before a writer would have to. */
  private static final long MAX_UNCOMMITTED_VALUE_BYTES = SyncSchedule.FIRST_SYNC_BYTES / 2;

  private final StoreState state;
  private final StoreFiles files;
  private final CommitFiles commits;
  private final SegmentCompactor compactor;
  private final ShardMaintenance maintenance;
  private final StoreLimits limits;
  private final Object commitLock = new Object();

  /** {@link Checkpoint#replacedBytes} of the last commit, which has deleted those files. */
  private volatile long committedReplacedBytes;

  /** Whether the last commit can have a damaged file that has been rewritten since. */
  private volatile boolean repairUncommitted;

  StoreCommitter(
      StoreState state,
      StoreFiles files,
      CommitFiles commits,
      SegmentCompactor compactor,
      ShardMaintenance maintenance,
      StoreLimits limits) {
    this.state = state;
    this.files = files;
    this.commits = commits;
    this.compactor = compactor;
    this.maintenance = maintenance;
    this.limits = limits;
  }

  /** See {@link ShardStore#isCommitDue}. */
  boolean isCommitDue() {
    long replacedBytes = state.getReplacedBytes() - committedReplacedBytes;
    return state.getHealth().isOpen()
        && ((repairUncommitted && !state.isCatchingUp())
            || state.getUncommittedValueBytes() > MAX_UNCOMMITTED_VALUE_BYTES
            || (replacedBytes > limits.getMinReplacedBytes()
                && replacedBytes > MAX_REPLACED_SHARE * state.peekSegments().computeSizeBytes()));
  }

  /** See {@link ShardStore#commitStore}. */
  Commit commitStore(Supplier<byte[]> metadata) throws IOException {
    synchronized (commitLock) {
      if (!commitIf(_ -> true, metadata)) {
        throw new StoreRefusedException("a store cannot commit a part of a catch-up");
      }
      maintenance.scheduleMerge();
      return commits.getLastCommit();
    }
  }

  /** Waits for the running commit, and excludes the next one until {@code action} has returned. */
  void runBetweenCommits(Runnable action) {
    synchronized (commitLock) {
      action.run();
    }
  }

  /**
   * Excludes commits, because only one of two concurrent fsyncs of a file reports a failed write.
   */
  void syncValueFile() throws IOException {
    synchronized (commitLock) {
      try (SegmentList _ = state.acquireSegments()) {
        String name = state.pollDueSync();
        if (name != null) {
          files.getDirectory().syncFile(name);
        }
      } catch (IOException exception) {
        throw state.getHealth().failStore(exception);
      }
    }
  }

  /** Without new operations no other commit may come, and replaced files would stay on disk. */
  void recommitIdleStore() throws IOException {
    synchronized (commitLock) {
      Commit last = commits.getLastCommit();
      if (state.getAppliedSeqNo() == last.seqNo() && !state.isCatchingUp()) {
        commitIf(checkpoint -> checkpoint.seqNo() == last.seqNo(), last::metadata);
      }
    }
  }

  /** Commits a repair at once if the store is idle, and otherwise makes a commit due. */
  void commitRepair() throws IOException {
    synchronized (commitLock) {
      repairUncommitted = true;
      recommitIdleStore();
    }
  }

  /** Flushes, and commits if {@code condition} holds and no catch-up runs. Returns whether so. */
  private boolean commitIf(Predicate<Checkpoint> condition, Supplier<byte[]> metadata)
      throws IOException {
    try (FlushedFiles flushed =
        compactor.flushFiles(
            maintenance.getGoal(), true, maintenance.createFlushPacer()::paceWork)) {
      Checkpoint checkpoint = flushed.checkpoint();
      if (checkpoint.catchingUp() || !condition.test(checkpoint)) {
        return false;
      }
      commits.writeCommit(
          new Manifest(
              checkpoint.seqNo(),
              0,
              metadata.get(),
              flushed.segments(),
              checkpoint.elapsedMillis(),
              flushed.droppedSeqNo(),
              checkpoint.valueFiles(),
              state.getNextOrigin().get(),
              checkpoint.garbageBytes()));
      committedReplacedBytes = checkpoint.replacedBytes() + flushed.replacedBytes();
      repairUncommitted = false;
      return true;
    } catch (StoreRefusedException refusal) {
      throw refusal;
    } catch (IOException exception) {
      // A second fsync can succeed without writing anything, so the commit is never retried.
      throw state.getHealth().failStore(exception);
    }
  }
}
