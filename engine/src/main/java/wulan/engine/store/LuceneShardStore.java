package wulan.engine.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.apache.lucene.store.AlreadyClosedException;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engine.document.IndexSchemas;
import wulan.engine.store.MergePlanner.Goal;
import wulan.engine.store.MergePlanner.Range;
import wulan.replication.CorruptRecordException;
import wulan.replication.Operation;
import wulan.replication.ShardClock;
import wulan.replication.ShardStore;
import wulan.replication.StoreRefusedException;
import wulan.replication.StoredDocument;
import wulan.state.IndexMetadata;

/**
 * A shard store of sealed segment files and a mutable tail segment. Operations are indexed into the
 * tail, so a refresh only publishes its length and the deletions. {@link StoreMaintenance} decides
 * when the tail is flushed and segments are merged; only {@link #commitStore} makes them durable.
 */
final class LuceneShardStore implements ShardStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(LuceneShardStore.class);

  /** Bounds how far a tail overshoots its limits, and how long the state's monitor is held. */
  private static final int MAX_CHUNK_OPERATION_COUNT = 128;

  /** Bounds the verifications that a stream of invalid searches can cause. */
  private static final long MIN_VERIFICATION_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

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
  private long nextVerificationNanos = System.nanoTime();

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
      openSegments(manifest, segments);
      files.deleteUnreferencedFiles();
      state =
          new StoreState(
              segments,
              manifest.seqNo(),
              manifest.elapsedMillis(),
              schemas.getSchema(index).getIndexSort());
    } catch (IOException | RuntimeException exception) {
      IOUtils.closeWhileHandlingException(files);
      throw exception;
    } finally {
      segments.forEach(Segment::releaseReference);
    }
    usage = nodeMaintenance.createUsage();
    compactor = new SegmentCompactor(state, files, usage, this::computeExpiryMillis);
    maintenance = nodeMaintenance.registerShard(compactor, usage, this::recommitIdleStore);
  }

  /** Adds the commit's segments to {@code segments}, replacing those with corrupt Lucene files. */
  private void openSegments(CommitLog.Manifest manifest, List<DiskSegment> segments)
      throws IOException {
    boolean reindexed = false;
    for (CommitLog.SegmentEntry entry : manifest.segments()) {
      DiskSegment segment = new DiskSegment(files, entry.name(), false);
      segments.add(segment);
      entry.applyDeletions(segment);
      if (segment.needsReindexing()) {
        LOGGER.warn(
            "reindexing {}, whose Lucene files are corrupt", files.getPath().resolve(entry.name()));
        new SegmentReindexer(files, schemas.getSchema(index), index.mapping().version())
            .reindexSegment(segment, segments::add);
        segments.remove(segment);
        segment.releaseReference();
        reindexed = true;
      }
    }
    if (reindexed) {
      List<CommitLog.SegmentEntry> entries =
          segments.stream()
              .map(
                  segment ->
                      CommitLog.SegmentEntry.describeSegment(
                          segment.getName(), segment.createView().liveDocs()))
              .toList();
      commitLog.writeCommit(
          new CommitLog.Manifest(
              manifest.seqNo(), manifest.elapsedMillis(), manifest.metadata(), entries));
    }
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
      return StoredDocument.fromOperation(record, includeSource);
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

  /** This format does not record which tombstones it has dropped, so copies recover from files. */
  @Override
  public OperationReader openOperations(long afterSeqNo) throws IOException {
    throw createCatchUpRefusal();
  }

  @Override
  public RetentionLease acquireRetentionLease(long afterSeqNo) {
    return () -> {};
  }

  @Override
  public void applyCatchUp(IndexMetadata index, List<Operation> operations) throws IOException {
    throw createCatchUpRefusal();
  }

  @Override
  public Commit commitCatchUp(long seqNo, byte[] metadata) throws IOException {
    throw createCatchUpRefusal();
  }

  private static StoreRefusedException createCatchUpRefusal() {
    return new StoreRefusedException("store format 1 does not support catch-up by operations");
  }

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

  /** Without new operations no other commit will come, and replaced files would stay on disk. */
  private void recommitIdleStore() throws IOException {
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
                flushed.seqNo(), flushed.elapsedMillis(), metadata, flushed.segments()));
      }
    } catch (IOException exception) {
      // A second fsync can succeed without writing anything, so the commit is never retried.
      throw state.failStore(exception);
    } finally {
      compactor.releaseFiles(flushed);
    }
  }

  @Override
  public long getElapsedMillis() {
    return state.getElapsedMillis();
  }

  @Override
  public Commit getLastCommit() {
    return commitLog.getLastCommit();
  }

  @Override
  public PinnedCommit pinLastCommit() throws IOException {
    try {
      state.ensureOpen();
      rewriteDamagedSegments();
      return commitLog.pinLastCommit();
    } catch (AlreadyClosedException exception) {
      throw new IOException("the store is closed", exception);
    }
  }

  /** Makes the files match their checksums again. Throws if a live record is corrupt. */
  private void rewriteDamagedSegments() throws IOException {
    while (state.findFault() != null
        && compactor.mergeSegments(LuceneShardStore::selectDamagedSegment)) {
      recommitIdleStore();
    }
  }

  private static @Nullable Range selectDamagedSegment(List<SegmentView> views) throws IOException {
    for (int position = 0; position < views.size(); position++) {
      String damage = ((DiskSegment) views.get(position).segment()).getDamage();
      if (damage != null) {
        if (!views.get(position).isMergeable()) {
          throw new CorruptRecordException(damage);
        }
        return new Range(position, position + 1);
      }
    }
    return null;
  }

  @Override
  public @Nullable Fault findFault() {
    return state.findFault();
  }

  List<String> listCommittedFiles() {
    return commitLog.getLastFileNames();
  }

  @Override
  public void verifyFile(String name) throws IOException {
    verifyFile(name, _ -> {});
  }

  /** {@code throttle} receives the length of each chunk that is read. */
  void verifyFile(String name, IOConsumer<Integer> throttle) throws IOException {
    Path path = files.getPath().resolve(name);
    try {
      IOConsumer<Integer> listener =
          length -> {
            state.ensureOpen();
            throttle.accept(length);
          };
      if (FileVerifier.readFile(CopyIo.DEFAULT, path, commitLog.describeFile(name), listener)
          .isCompleteAndValid()) {
        return;
      }
    } catch (IOException | AlreadyClosedException exception) {
      // Also thrown for a file that a later commit has deleted.
      LOGGER.debug("cannot read {}: {}", path, exception.toString());
    }
    state.ensureOpen();
    if (!listCommittedFiles().contains(name)) {
      return;
    }
    LOGGER.error("{} is unreadable or fails its checksum", path);
    try (SegmentList segments = state.acquireSegments()) {
      for (DiskSegment segment : segments.listDiskSegments()) {
        if (segment.getName().equals(name)) {
          verifyIndexes();
          segment.setDamage(path + " fails its checksum");
        }
      }
    }
    // Replaces a corrupt commit file, or a segment that has been merged since the commit.
    recommitIdleStore();
  }

  /** Throws if the store is closed, has failed, or fails the verification. */
  synchronized void verifyAfterSearchFailure() throws IOException {
    if (System.nanoTime() - nextVerificationNanos >= 0) {
      verifyIndexes();
      nextVerificationNanos = System.nanoTime() + MIN_VERIFICATION_INTERVAL_NANOS;
    }
    state.ensureOpen();
  }

  /** Fails the store if data that searches and lookups read without a checksum is corrupt. */
  private void verifyIndexes() throws IOException {
    try (SegmentList segments = state.acquireSegments()) {
      for (DiskSegment segment : segments.listDiskSegments()) {
        segment.verifyIndex();
      }
    } catch (IOException exception) {
      throw state.failStore(exception);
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

  private long computeExpiryMillis(long nowMillis) {
    return ShardClock.computeExpiryMillis(index, nowMillis);
  }
}
