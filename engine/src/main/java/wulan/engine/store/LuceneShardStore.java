package wulan.engine.store;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import wulan.engine.document.IndexSchema;
import wulan.engine.document.IndexSchemas;
import wulan.engine.document.SchemaField;
import wulan.engine.index.format.FilterStatistics;
import wulan.engine.index.format.OrderGoal;
import wulan.engine.legacy.StoreMigrator;
import wulan.engine.store.MergePlanner.Goal;
import wulan.engine.store.MergePlanner.Range;
import wulan.engine.store.SegmentCompactor.FlushedFiles;
import wulan.engine.store.file.Pacer;
import wulan.engine.store.file.StoreFiles;
import wulan.engine.store.file.SyncSchedule;
import wulan.engine.store.segment.CorruptTombstones;
import wulan.engine.store.segment.DictionarySelector;
import wulan.engine.store.segment.DiskSegment;
import wulan.engine.store.segment.LossPolicy;
import wulan.engine.store.segment.Segment;
import wulan.engine.store.segment.SegmentList;
import wulan.engine.store.segment.SegmentView;
import wulan.engine.store.segment.SegmentWriter.TombstoneExpiry;
import wulan.engine.store.segment.StoredRecord;
import wulan.engine.store.shared.SharedIndexes;
import wulan.engineapi.source.ValueSelector;
import wulan.engineapi.store.CorruptRecordException;
import wulan.engineapi.store.LostDocumentException;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ShardClock;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.StoreExport;
import wulan.engineapi.store.StoreRefusedException;
import wulan.engineapi.store.StoredDocument;
import wulan.runtime.ShardId;
import wulan.runtime.budget.WorkClass;
import wulan.state.index.IndexMetadata;
import wulan.state.mapping.FieldType;

/**
 * A shard store of segment files, value files and a mutable tail segment. Operations are indexed
 * into the tail, so a refresh only publishes its length and the deletions. {@link StoreMaintenance}
 * decides when files are written and rewritten; only a commit makes them durable.
 */
public final class LuceneShardStore implements ShardStore {
  /** These bound how far a tail overshoots its limits, and how long the state's monitor is held. */
  private static final int MAX_CHUNK_OPERATION_COUNT = 128;

  private static final long MAX_CHUNK_BYTES = 256 << 10;
  private static final long MAX_CHUNK_INDEXING_BYTES = 8 << 20;

  /** A commit is due when replaced files take this share of the current ones. */
  private static final double MAX_REPLACED_SHARE = 0.05;

  /** A commit syncs the open value file in the background before a writer would have to. */
  private static final long MAX_UNCOMMITTED_VALUE_BYTES = SyncSchedule.FIRST_SYNC_BYTES / 2;

  private final StoreFiles files;
  private final IndexSchemas schemas;
  private final StoreLimits limits;
  private final IntSupplier formatVersion;
  private final Consumer<LuceneShardStore> closeListener;
  private final CommitFiles commits;
  private final StoreState state;
  private final StoreHealth health;
  private final LostDocuments lostDocuments;
  private final TailUsage usage;
  private final RetentionLeases leases = new RetentionLeases();
  private final FilterStatistics filterStatistics =
      new FilterStatistics(System::nanoTime, this::scheduleReordering);
  private final SegmentCompactor compactor;
  private final ValueCollector collector;
  private final StoreVerifier verifier;
  private final StoreMaintenance.Shard maintenance;
  private final StoreMigrator migrator = new StoreMigrator(this);
  private final Object commitLock = new Object();
  private volatile IndexMetadata index;

  /** {@link Checkpoint#replacedBytes} of the last commit, which has deleted those files. */
  private volatile long committedReplacedBytes;

  /**
   * Takes ownership of {@code files}, also if it throws.
   *
   * @param followsCorruption see {@link CommitLoader#loadState}
   */
  LuceneShardStore(
      StoreFiles files,
      IndexMetadata index,
      IndexSchemas schemas,
      StoreMaintenance nodeMaintenance,
      boolean followsCorruption,
      Consumer<LuceneShardStore> closeListener)
      throws IOException {
    this.files = files;
    this.index = index;
    this.schemas = schemas;
    this.closeListener = closeListener;
    limits = nodeMaintenance.getLimits();
    formatVersion = nodeMaintenance.getFormatVersion();
    commits = new CommitFiles(files);
    DictionarySelector dictionaries = nodeMaintenance.getDictionarySelector(index.uuid());
    try (CommitLoader loader =
        new CommitLoader(
            files, commits, schemas.getSchema(index), createOrderGoal(), dictionaries, limits)) {
      state = loader.loadState(followsCorruption);
    } catch (IOException | RuntimeException exception) {
      files.close();
      throw exception;
    }
    health = state.getHealth();
    lostDocuments = new LostDocuments(state);
    usage = nodeMaintenance.createUsage();
    compactor =
        new SegmentCompactor(
            state,
            files,
            usage,
            limits,
            this::computeExpiry,
            this::createOrderGoal,
            dictionaries,
            this::preloadSegment);
    collector = new ValueCollector(state, files, limits, this::recommitIdleStore);
    verifier =
        new StoreVerifier(
            files.getDirectory(),
            state,
            commits,
            compactor,
            collector,
            nodeMaintenance.getBudget(),
            this::recommitIdleStore);
    maintenance =
        nodeMaintenance.registerShard(
            files.getDirectory(),
            health,
            compactor,
            collector,
            usage,
            filterStatistics,
            this::recommitIdleStore);
  }

  /** Returns null if the store is closed or has failed. */
  @Nullable ShardSnapshot acquireSnapshot() {
    StoreSnapshot snapshot = state.acquireSnapshot();
    if (state.getFeed().isCovered()) {
      maintenance.recordFetch(state.getFeed());
    } else {
      maintenance.recordSearch();
    }
    return snapshot;
  }

  /** Like {@link #acquireSnapshot}, but with a private segment file instead of the tail. */
  @Nullable ShardSnapshot acquireSnapshotWithoutTail() throws IOException {
    try (StoreSnapshot snapshot = state.acquireSnapshot()) {
      return snapshot == null ? null : compactor.copyTails(snapshot);
    }
  }

  /** Loads the segments into the block cache, if a known order shows that they get searched. */
  void preloadSearchedSegments() {
    if (!filterStatistics.getShares().isEmpty()) {
      preloadSegments();
    }
  }

  /** Sets the order of new segments until searches have shown one; see {@link OrderInheritance}. */
  void inheritOrder(List<OrderInheritance.Model> models) {
    IndexSchema schema = schemas.getSchema(index);
    try (StoreSnapshot snapshot = state.acquireSnapshot()) {
      if (snapshot != null) {
        filterStatistics.adoptShares(
            OrderInheritance.selectShares(
                snapshot.getViews(), path -> schema.findField(path) != null, models));
      }
    }
  }

  void joinSharedIndex(ShardId shardId, SharedIndexes sharedIndexes) {
    sharedIndexes.addShard(
        shardId, state.getFeed(), new StoreMember(state, this::createOrderGoal, maintenance));
  }

  FilterStatistics getFilterStatistics() {
    return filterStatistics;
  }

  StoreHealth getHealth() {
    return health;
  }

  public boolean isOpen() {
    return health.isOpen();
  }

  /** Blocks until the whole segment files are in the block cache, as far as it has room. */
  void preloadSegments() {
    try (SegmentList segments = state.acquireSegments()) {
      for (DiskSegment segment : segments.listDiskSegments().reversed()) {
        segment.preloadBlocks(true);
      }
    } catch (IOException _) {
      // The store reports its own failure, and a search reads again what is not loaded.
    }
  }

  StoreVerifier getVerifier() {
    return verifier;
  }

  @Override
  public @Nullable StoredDocument getDocument(String id, boolean includeSource) throws IOException {
    Operation operation = readLatest(id, includeSource ? ValueSelector.ALL : null);
    return operation == null ? null : StoredDocument.fromOperation(operation, includeSource);
  }

  @Override
  public @Nullable Operation readOperation(String id, ValueSelector selector) throws IOException {
    return readLatest(id, selector);
  }

  @Override
  public @Nullable StoredDocument findReplacedVersion(String id) throws IOException {
    try {
      return getDocument(id, false);
    } catch (CorruptRecordException exception) {
      try (SegmentList segments = state.acquireSegments()) {
        SegmentList.Location location =
            state.isSoleCopy() || exception instanceof LostDocumentException
                ? segments.findRecord(id)
                : null;
        Operation header =
            location != null && location.segment() instanceof DiskSegment file
                ? file.readIndexedHeader(location.record(), id)
                : null;
        if (header == null) {
          throw exception;
        }
        return StoredDocument.fromOperation(header, false);
      }
    }
  }

  @Override
  public long findMaxDeleteMillis(String id) throws IOException {
    try (Checkpoint checkpoint = state.createCheckpoint()) {
      SegmentList.Location location = checkpoint.segments().findRecord(id);
      if (location == null || !location.isTombstone()) {
        return Long.MAX_VALUE;
      }
      List<SegmentView> views = checkpoint.views();
      int viewIndex = checkpoint.segments().getSegments().indexOf(location.segment());
      Operation next =
          CorruptTombstones.findNextHeader(
              views.subList(viewIndex, views.size()), location.record());
      return next != null ? next.elapsedMillis() : checkpoint.elapsedMillis();
    }
  }

  @Override
  public boolean hasLargeValues() {
    return !state.peekSegments().getValues().getFiles().isEmpty();
  }

  @Override
  public void applyOperations(IndexMetadata index, List<Operation> operations) throws IOException {
    applyInChunks(index, operations, false);
  }

  @Override
  public void refreshReader() throws IOException {
    state.refreshSnapshot();
  }

  @Override
  public OperationReader openOperations(long afterSeqNo) throws IOException {
    Checkpoint checkpoint = state.createCheckpoint();
    if (checkpoint.droppedSeqNo() > afterSeqNo || checkpoint.catchingUp()) {
      checkpoint.close();
      throw new StoreRefusedException(
          checkpoint.catchingUp()
              ? "the store is itself catching up"
              : "the operations after seqNo %d are incomplete: tombstones up to %d may be dropped"
                  .formatted(afterSeqNo, checkpoint.droppedSeqNo()));
    }
    return new StoreOperationReader(
        checkpoint, afterSeqNo, limits.getMaxCatchUpValueBytes(), false);
  }

  @Override
  public OperationReader openScan(long afterSeqNo, boolean tombstonesOnly) throws IOException {
    return new StoreOperationReader(
        state.createCheckpoint(), afterSeqNo, StoreOperationReader.SCAN, tombstonesOnly);
  }

  @Override
  public OperationReader openHeadScan(long afterSeqNo) throws IOException {
    return new StoreOperationReader(
        state.createCheckpoint(), afterSeqNo, StoreOperationReader.HEAD_SCAN, false);
  }

  @Override
  public OperationReader openVersionScan(long afterSeqNo) throws IOException {
    return new StoreOperationReader(
        state.createCheckpoint(), afterSeqNo, StoreOperationReader.VERSION_SCAN, false);
  }

  @Override
  public RetentionLease acquireRetentionLease(long afterSeqNo) {
    return leases.acquireLease(afterSeqNo);
  }

  @Override
  public void applyCatchUp(IndexMetadata index, List<Operation> operations) throws IOException {
    applyInChunks(index, operations, true);
  }

  @Override
  public Commit commitCatchUp(long seqNo, byte[] metadata) throws IOException {
    state.finishCatchUp(seqNo);
    Commit commit = commitStore(metadata);
    state.refreshSnapshot();
    return commit;
  }

  @Override
  public boolean isCommitDue() {
    long replacedBytes = state.getReplacedBytes() - committedReplacedBytes;
    return health.isOpen()
        && (state.getUncommittedValueBytes() > MAX_UNCOMMITTED_VALUE_BYTES
            || (replacedBytes > limits.getMinReplacedBytes()
                && replacedBytes > MAX_REPLACED_SHARE * state.peekSegments().computeSizeBytes()));
  }

  @Override
  public Commit commitStore(Supplier<byte[]> metadata) throws IOException {
    synchronized (commitLock) {
      if (!commitIf(_ -> true, metadata)) {
        throw new StoreRefusedException("a store cannot commit a part of a catch-up");
      }
      maintenance.scheduleMerge();
      return commits.getLastCommit();
    }
  }

  @Override
  public Commit getLastCommit() {
    return commits.getLastCommit();
  }

  @Override
  public long getElapsedMillis() {
    return state.getElapsedMillis();
  }

  @Override
  public PinnedCommit pinLastCommit() throws IOException {
    return pinRepairedCommit(limitLosses(LossPolicy.ALL));
  }

  /** Nothing is recorded as lost while another in-sync copy can have it. */
  private LossPolicy limitLosses(LossPolicy soleCopyPolicy) {
    return state.isSoleCopy() ? soleCopyPolicy : LossPolicy.NONE;
  }

  private PinnedCommit pinRepairedCommit(LossPolicy lossPolicy) throws IOException {
    health.ensureOpen();
    verifier.rewriteDamagedFiles(lossPolicy);
    return commits.pinLastCommit();
  }

  @Override
  public boolean mayHaveLostDocuments() {
    return lostDocuments.mayHaveIds();
  }

  @Override
  public List<String> listLostDocuments() throws IOException {
    return lostDocuments.listIds();
  }

  @Override
  public StoreExport exportLastCommit() throws IOException {
    PinnedCommit pin = pinRepairedCommit(limitLosses(LossPolicy.TOMBSTONES));
    CommitExport export = null;
    try {
      export = new CommitExport(files, pin, verifier);
      export.checkNoLostDocument();
      return export;
    } catch (IOException | RuntimeException exception) {
      IOUtils.closeWhileHandlingException(export == null ? pin : export);
      throw exception;
    }
  }

  @Override
  public @Nullable Fault findFault() {
    Fault fault = health.findFault();
    if (fault != null) {
      return fault;
    }
    String damage = state.peekSegments().findDamage();
    if (damage != null) {
      return new Fault(damage, Fault.Kind.CORRUPT_RECORDS);
    }
    String readFailure = files.getDirectory().getUnreadableRanges().findDescription();
    return readFailure == null ? null : new Fault(readFailure, Fault.Kind.UNREADABLE_RECORDS);
  }

  @Override
  public void setSoleCopy(boolean soleCopy) {
    state.setSoleCopy(soleCopy);
  }

  @Override
  public List<String> listCommittedFiles() {
    return commits.getLastFileNames();
  }

  @Override
  public void verifyFile(String name) throws IOException {
    verifier.verifyFile(name, state.isSoleCopy() ? WorkClass.SOLE_COPY_REBUILD : WorkClass.REBUILD);
  }

  @Override
  public boolean needsConversion() {
    return migrator.needsConversion();
  }

  @Override
  public void startConversion() {
    migrator.startConversion();
  }

  public boolean hasLayout2Segments() {
    return state.peekSegments().listDiskSegments().stream().anyMatch(DiskSegment::isLayout2);
  }

  /** Converts one segment that release 0.1.0 wrote. Returns false if none can be converted. */
  public boolean convertSegment() throws IOException {
    if (!compactor.mergeSegments(new MergePlanner(limits.heapBytes())::selectConversion)) {
      return false;
    }
    recommitIdleStore();
    maintenance.scheduleMerge();
    return true;
  }

  @Override
  public void forceMerge(int maxSegmentCount, BooleanSupplier isCancelled) throws IOException {
    IORunnable abortCheck =
        () -> {
          health.ensureOpen();
          if (isCancelled.getAsBoolean()) {
            throw new StoreRefusedException("the force merge is cancelled");
          }
        };
    compactor.flushTail(Goal.FEW_MERGES, () -> true);
    Pacer pacer = maintenance.createPacer(WorkClass.MERGE, abortCheck);
    int lastIndex = Math.max(maxSegmentCount, 1) - 1;
    LossPolicy lossPolicy = limitLosses(LossPolicy.TOMBSTONES);
    compactor.mergeSegments(
        pacer,
        lossPolicy,
        views -> views.size() > lastIndex + 1 ? new Range(lastIndex, views.size()) : null);
    // Each segment is visited once, newest first, so that concurrent deletions cannot prolong this.
    AtomicInteger remainingCount = new AtomicInteger(Integer.MAX_VALUE);
    while (remainingCount.get() > 0) {
      compactor.mergeSegments(
          pacer,
          lossPolicy,
          views -> {
            int position = remainingCount.updateAndGet(count -> Math.min(count, views.size()) - 1);
            return position >= 0 && hasDroppableRecords(views.get(position))
                ? new Range(position, position + 1)
                : null;
          });
    }
    collector.forceCollection(maintenance.createCollectionPacer(abortCheck));
    maintenance.scheduleMerge();
  }

  @Override
  public Stats getStats() throws IOException {
    try (StoreSnapshot snapshot = state.acquireSnapshot()) {
      if (snapshot == null) {
        throw health.createException();
      }
      return snapshot.computeStats(files.getDirectory().computeSizeBytes());
    }
  }

  @Override
  public void close() {
    state.close();
    compactor.awaitTermination();
    collector.awaitTermination();
    synchronized (commitLock) {
      maintenance.unregisterShard();
      files.close();
      closeListener.accept(this);
    }
  }

  /** {@code selector} is null if the source is not requested. */
  private @Nullable Operation readLatest(String id, @Nullable ValueSelector selector)
      throws IOException {
    while (true) {
      try (SegmentList segments = state.acquireSegments()) {
        SegmentList.Location location = segments.findRecord(id);
        if (location == null) {
          return null;
        }
        int doc = selector == null ? Segment.NONE : location.segment().getDoc(location.record());
        StoredRecord record =
            doc == Segment.NONE ? location.readRecord(false) : location.segment().readDocument(doc);
        Operation header = record.getHeader();
        if (selector == null || header.isDelete()) {
          return header;
        }
        // The tail can have received the record, and a new file its values, after the acquisition.
        if (record.hasValuesIn(segments.getValues()) || segments == state.peekSegments()) {
          return header.withSource(record.readRequestedSource(segments.getValues(), selector));
        }
      }
    }
  }

  private void applyInChunks(IndexMetadata newIndex, List<Operation> operations, boolean isCatchUp)
      throws IOException {
    index = newIndex;
    IndexSchema schema = schemas.getSchema(newIndex);
    for (int from = 0, to = 0; from < operations.size(); from = to) {
      long byteCount = 0;
      double indexingBytes = 0;
      while (to < operations.size()
          && to - from < MAX_CHUNK_OPERATION_COUNT
          && byteCount < MAX_CHUNK_BYTES
          && indexingBytes < MAX_CHUNK_INDEXING_BYTES) {
        Operation operation = operations.get(to++);
        byteCount += operation.isDelete() ? 0 : operation.getPartialSource().computeWholeLength();
        indexingBytes += schema.estimateIndexingBytes(operation);
      }
      List<Operation> chunk = operations.subList(from, to);
      maintenance.runWrite(
          chunk.size(),
          byteCount > 2 * MAX_CHUNK_BYTES || indexingBytes > 2 * MAX_CHUNK_INDEXING_BYTES,
          () -> state.applyOperations(chunk, isCatchUp, schema, usage));
      if (state.getUncommittedValueBytes() >= SyncSchedule.FIRST_SYNC_BYTES) {
        syncValueFile();
      }
    }
  }

  /**
   * Excludes commits, because only one of two concurrent fsyncs of a file reports a failed write.
   */
  private void syncValueFile() throws IOException {
    synchronized (commitLock) {
      try (SegmentList _ = state.acquireSegments()) {
        String name = state.pollDueSync();
        if (name != null) {
          files.getDirectory().syncFile(name);
        }
      } catch (IOException exception) {
        throw health.failStore(exception);
      }
    }
  }

  /** Without new operations no other commit may come, and replaced files would stay on disk. */
  private void recommitIdleStore() throws IOException {
    synchronized (commitLock) {
      Commit last = commits.getLastCommit();
      if (state.getAppliedSeqNo() == last.seqNo() && !state.isCatchingUp()) {
        commitIf(checkpoint -> checkpoint.seqNo() == last.seqNo(), last::metadata);
      }
    }
  }

  /** Flushes, and commits if {@code condition} holds and no catch-up runs. Returns whether so. */
  private boolean commitIf(Predicate<Checkpoint> condition, Supplier<byte[]> metadata)
      throws IOException {
    try (FlushedFiles flushed = compactor.flushFiles(maintenance.getGoal(), true)) {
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
      return true;
    } catch (StoreRefusedException refusal) {
      throw refusal;
    } catch (IOException exception) {
      // A second fsync can succeed without writing anything, so the commit is never retried.
      throw health.failStore(exception);
    }
  }

  private void preloadSegment(DiskSegment segment) throws IOException {
    if (maintenance.isSearched()) {
      segment.preloadBlocks(maintenance.isIndexSearched() || state.getFeed().isAwaitingImport());
    }
  }

  private void scheduleReordering() {
    maintenance.scheduleReordering();
  }

  private OrderGoal createOrderGoal() {
    IndexSchema schema = schemas.getSchema(index);
    return new OrderGoal(
        schema.getIndexSort(),
        filterStatistics.getShares(),
        path -> {
          SchemaField field = schema.findField(path);
          return field != null && field.getType() == FieldType.GEO_POINT;
        },
        formatVersion.getAsInt());
  }

  private TombstoneExpiry computeExpiry(long nowMillis) {
    return new TombstoneExpiry(
        ShardClock.computeDropMillis(index, nowMillis), leases.getMaxDroppableSeqNo());
  }

  private static boolean hasDroppableRecords(SegmentView view) {
    return view.deletedDocCount() > 0 || view.content().tombstoneCount() > 0 || view.isLayout2();
  }
}
