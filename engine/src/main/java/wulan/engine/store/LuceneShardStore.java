package wulan.engine.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.apache.lucene.store.AlreadyClosedException;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import wulan.engine.document.IndexSchemas;
import wulan.engine.store.MergePlanner.Goal;
import wulan.engine.store.MergePlanner.Range;
import wulan.replication.Operation;
import wulan.replication.ShardStore;
import wulan.replication.StoredDocument;
import wulan.state.IndexMetadata;
import wulan.state.IndexSettings;

/**
 * A shard store of sealed segment files and a mutable tail segment. Operations are indexed into the
 * tail, so a refresh only publishes its length and the deletions. {@link StoreMaintenance} decides
 * when the tail is flushed and segments are merged; only {@link #commitStore} makes them durable.
 */
final class LuceneShardStore implements ShardStore {
  /** Bounds how far a tail overshoots its limits, and how long the state's monitor is held. */
  private static final int MAX_CHUNK_OPERATION_COUNT = 128;

  private final SegmentFiles files;
  private final IndexSchemas schemas;
  private final Consumer<LuceneShardStore> closeListener;
  private final CommitLog commitLog;
  private final StoreState state;
  private final TailUsage usage;
  private final SegmentCompactor compactor;
  private final StoreMaintenance.Shard maintenance;

  private final Object commitLock = new Object();
  private volatile IndexMetadata index;

  /** Takes ownership of {@code files}, also if it throws. */
  LuceneShardStore(
      SegmentFiles files,
      IndexMetadata index,
      IndexSchemas schemas,
      StoreMaintenance nodeMaintenance,
      Consumer<LuceneShardStore> closeListener)
      throws IOException {
    this.files = files;
    this.index = index;
    this.schemas = schemas;
    this.closeListener = closeListener;
    commitLog = new CommitLog(files);
    List<DiskSegment> segments = new ArrayList<>();
    try {
      CommitLog.Manifest manifest = commitLog.recoverManifest();
      for (CommitLog.SegmentEntry entry : manifest.segments()) {
        segments.add(new DiskSegment(files, entry.name()));
        entry.applyDeletions(segments.getLast());
      }
      files.deleteUnreferencedFiles();
      state =
          new StoreState(
              segments,
              manifest.seqNo(),
              manifest.wallMillis(),
              schemas.getSchema(index).getIndexSort());
    } catch (IOException | RuntimeException exception) {
      IOUtils.closeWhileHandlingException(files);
      throw exception;
    } finally {
      segments.forEach(Segment::releaseReference);
    }
    usage = nodeMaintenance.createUsage();
    compactor = new SegmentCompactor(state, files, usage, this::getRetentionMillis);
    maintenance = nodeMaintenance.registerShard(compactor, usage, this::commitMergeOfIdleStore);
  }

  /** Returns null if the store is closed or has failed. */
  @Nullable ShardSnapshot acquireSnapshot() {
    maintenance.recordSearch();
    return state.acquireSnapshot();
  }

  /** Like {@link #acquireSnapshot}, but with a private segment file instead of the tail. */
  @Nullable ShardSnapshot acquireSnapshotWithoutTail() throws IOException {
    try (StoreSnapshot snapshot = state.acquireSnapshot()) {
      return snapshot == null ? null : compactor.copyTails(snapshot);
    }
  }

  @Override
  public @Nullable StoredDocument getDocument(String id, boolean includeSource) throws IOException {
    try (SegmentList segments = state.acquireSegments()) {
      SegmentList.Location location = segments.findRecord(id);
      if (location == null) {
        return null;
      }
      Operation record = location.segment().readRecord(location.record(), includeSource);
      return new StoredDocument(
          record.primaryTerm(),
          record.seqNo(),
          record.version(),
          record.isDelete(),
          record.routing(),
          includeSource ? record.source() : null);
    }
  }

  @Override
  public void applyOperations(IndexMetadata index, List<Operation> operations) throws IOException {
    this.index = index;
    for (int from = 0; from < operations.size(); from += MAX_CHUNK_OPERATION_COUNT) {
      List<Operation> chunk =
          operations.subList(from, Math.min(operations.size(), from + MAX_CHUNK_OPERATION_COUNT));
      state.applyOperations(chunk, schemas.getSchema(index), usage);

      maintenance.recordWrite();
    }
  }

  @Override
  public void refreshReader() throws IOException {
    state.refreshSnapshot();
  }

  /** Never, because the store flushes its tail by itself. */
  @Override
  public boolean isCommitDue() {
    return false;
  }

  @Override
  public Commit commitStore(byte[] metadata) throws IOException {
    synchronized (commitLock) {
      commitIf(_ -> true, metadata);
      maintenance.scheduleMerge();
      return commitLog.getLastCommit();
    }
  }

  /** Without new operations no other commit will come, and the merged files would stay on disk. */
  private void commitMergeOfIdleStore() throws IOException {
    synchronized (commitLock) {
      Commit last = commitLog.getLastCommit();
      if (state.getAppliedSeqNo() == last.seqNo()) {
        commitIf(seqNo -> seqNo == last.seqNo(), last.metadata());
      }
    }
  }

  /** Flushes, and commits if {@code condition} accepts the flushed sequence number. */
  private void commitIf(LongPredicate condition, byte[] metadata) throws IOException {
    SegmentCompactor.FlushedFiles flushed = compactor.flushAndRetainFiles(maintenance.getGoal());
    try {
      if (condition.test(flushed.seqNo())) {
        commitLog.writeCommit(
            new CommitLog.Manifest(
                flushed.seqNo(), flushed.wallMillis(), metadata, flushed.segments()));
      }
    } catch (IOException exception) {
      // A second fsync can succeed without writing anything, so the commit is never retried.
      throw state.failStore(exception);
    } finally {
      compactor.releaseFiles(flushed);
    }
  }

  @Override
  public Commit getLastCommit() {
    return commitLog.getLastCommit();
  }

  @Override
  public PinnedCommit pinLastCommit() throws IOException {
    try {
      state.ensureOpen();
      return commitLog.pinLastCommit();
    } catch (AlreadyClosedException exception) {
      throw new IOException("the store is closed", exception);
    }
  }

  @Override
  public void forceMerge(int maxSegmentCount) throws IOException {
    compactor.flushTail(Goal.FEW_MERGES, () -> true);
    int lastIndex = Math.max(maxSegmentCount, 1) - 1;
    compactor.mergeSegments(
        views -> views.size() > lastIndex + 1 ? new Range(lastIndex, views.size()) : null);
    // Each segment is visited once, newest first, so that concurrent deletions cannot prolong this.
    AtomicInteger remainingCount = new AtomicInteger(Integer.MAX_VALUE);
    while (remainingCount.get() > 0) {
      compactor.mergeSegments(
          views -> {
            int position = remainingCount.updateAndGet(count -> Math.min(count, views.size()) - 1);
            return position >= 0 && hasDroppableRecords(views.get(position))
                ? new Range(position, position + 1)
                : null;
          });
    }
  }

  private static boolean hasDroppableRecords(SegmentView view) {
    return view.deletedDocCount() > 0 || view.content().tombstoneCount() > 0;
  }

  @Override
  public Stats getStats() throws IOException {
    try (StoreSnapshot snapshot = state.acquireSnapshot()) {
      if (snapshot == null) {
        throw state.createClosedException();
      }
      return snapshot.computeStats();
    }
  }

  @Override
  public void close() throws IOException {
    state.close();
    compactor.awaitTermination();
    synchronized (commitLock) {
      maintenance.unregisterShard();
      try {
        files.close();
      } finally {
        closeListener.accept(this);
      }
    }
  }

  private long getRetentionMillis() {
    return TimeUnit.NANOSECONDS.toMillis(
        IndexSettings.TOMBSTONE_RETENTION.getValue(index.settings()));
  }
}
