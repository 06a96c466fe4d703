package wulan.engine.store;

import java.io.IOException;
import java.util.List;
import java.util.SortedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import wulan.engine.document.IndexSchema;
import wulan.engine.document.IndexSchemas;
import wulan.engine.document.SchemaField;
import wulan.engine.index.format.FilterStatistics;
import wulan.engine.index.format.OrderGoal;
import wulan.engine.legacy.StoreMigrator;
import wulan.engine.store.file.StoreFiles;
import wulan.engine.store.segment.DictionarySelector;
import wulan.engine.store.segment.DiskSegment;
import wulan.engine.store.segment.LossPolicy;
import wulan.engine.store.segment.SegmentWriter.TombstoneExpiry;
import wulan.engineapi.source.ValueSelector;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ShardClock;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.StoreExport;
import wulan.engineapi.store.StoreRefusedException;
import wulan.engineapi.store.StoredDocument;
import wulan.runtime.budget.WorkClass;
import wulan.state.index.IndexMetadata;
import wulan.state.mapping.FieldType;

/**
 * A shard store of segment files, value files and a mutable tail segment. Operations are indexed
 * into the tail, so a refresh only publishes its length and the deletions. {@link StoreMaintenance}
 * decides when files are written and rewritten; only a commit makes them durable.
 */
public final class LuceneShardStore implements ShardStore {
  private final StoreFiles files;
  private final IndexSchemas schemas;
  private final StoreLimits limits;
  private final IntSupplier formatVersion;
  private final Consumer<LuceneShardStore> closeListener;
  private final CommitFiles commits;
  private final StoreState state;
  private final StoreHealth health;
  private final LostDocuments lostDocuments;
  private final RecordLookup lookup;
  private final RetentionLeases leases = new RetentionLeases();
  private final FilterStatistics filterStatistics =
      new FilterStatistics(System::nanoTime, this::scheduleReordering);
  private final SegmentCompactor compactor;
  private final ValueCollector collector;
  private final StoreVerifier verifier;
  private final ShardMaintenance maintenance;
  private final StoreCommitter committer;
  private final StoreWriter writer;
  private final StoreSearchAccess searchAccess;
  private final StoreMigrator migrator = new StoreMigrator(this);
  private volatile IndexMetadata index;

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
    lookup = new RecordLookup(state);
    TailUsage usage = nodeMaintenance.createUsage();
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
    collector = new ValueCollector(state, files, limits, compactor, this::recommitIdleStore);
    verifier =
        new StoreVerifier(
            files.getDirectory(),
            state,
            commits,
            compactor,
            collector,
            nodeMaintenance.getBudget(),
            this::commitRepair);
    maintenance =
        nodeMaintenance.registerShard(
            files.getDirectory(),
            state,
            compactor,
            collector,
            usage,
            filterStatistics,
            this::recommitIdleStore);
    committer = new StoreCommitter(state, files, commits, compactor, maintenance, limits);
    writer = new StoreWriter(state, usage, maintenance, committer);
    searchAccess =
        new StoreSearchAccess(
            state,
            compactor,
            maintenance,
            filterStatistics,
            () -> schemas.getSchema(this.index),
            this::createOrderGoal);
  }

  StoreSearchAccess getSearchAccess() {
    return searchAccess;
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

  StoreVerifier getVerifier() {
    return verifier;
  }

  @Override
  public @Nullable StoredDocument getDocument(String id, boolean includeSource) throws IOException {
    return lookup.getDocument(id, includeSource);
  }

  @Override
  public @Nullable Operation readOperation(String id, ValueSelector selector) throws IOException {
    return lookup.readLatest(id, selector);
  }

  @Override
  public @Nullable StoredDocument findReplacedVersion(String id) throws IOException {
    return lookup.findReplacedVersion(id);
  }

  @Override
  public long findMaxDeleteMillis(String id) throws IOException {
    return lookup.findMaxDeleteMillis(id);
  }

  @Override
  public boolean hasLargeValues() {
    return !state.peekSegments().getValues().getFiles().isEmpty();
  }

  @Override
  public void applyOperations(IndexMetadata index, List<Operation> operations) throws IOException {
    this.index = index;
    writer.applyInChunks(schemas.getSchema(index), operations, false);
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
    this.index = index;
    writer.applyInChunks(schemas.getSchema(index), operations, true);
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
    return committer.isCommitDue();
  }

  @Override
  public Commit commitStore(Supplier<byte[]> metadata) throws IOException {
    return committer.commitStore(metadata);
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
  public SortedMap<String, Long> listDamagedDocuments() throws IOException {
    return new DamagedDocuments(state, files.getDirectory()).listDocuments(listLostDocuments());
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
    new ForceMerger(health, compactor, collector, maintenance)
        .forceMerge(maxSegmentCount, limitLosses(LossPolicy.TOMBSTONES), isCancelled);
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
    committer.runBetweenCommits(
        () -> {
          maintenance.unregisterShard();
          files.close();
          closeListener.accept(this);
        });
  }

  private void commitRepair() throws IOException {
    committer.commitRepair();
  }

  private void recommitIdleStore() throws IOException {
    committer.recommitIdleStore();
  }

  private void preloadSegment(DiskSegment segment) throws IOException {
    searchAccess.preloadSegment(segment);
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
}
