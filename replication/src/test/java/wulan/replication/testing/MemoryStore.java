package wulan.replication.testing;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.source.PartialSource;
import wulan.engineapi.source.ValueSelector;
import wulan.engineapi.store.CorruptRecordException;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ShardClock;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.StoreExport;
import wulan.engineapi.store.StoreFile;
import wulan.engineapi.store.StoreRefusedException;
import wulan.engineapi.store.StoredDocument;
import wulan.replication.job.CursorRecord;
import wulan.runtime.Invariants;
import wulan.runtime.ShardId;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.codec.RecordCodec;
import wulan.runtime.network.ByteChunk;
import wulan.state.index.IndexMetadata;

/**
 * A shard store that keeps its documents in memory and each commit in one file. It throws if its
 * caller breaks the contract of {@link ShardStore}.
 */
public final class MemoryStore implements ShardStore {
  /**
   * The content of a commit.
   *
   * @param documents the latest operation of each ID, tombstones included
   * @param droppedSeqNo the highest sequence number of a dropped tombstone, or -1
   * @param paddingName identifies the padding file, which two copies share only after a file copy
   */
  record Content(
      Commit commit,
      SortedMap<String, Operation> documents,
      long droppedSeqNo,
      String paddingName) {}

  /** A fault that a test injects into the operations of a store. */
  @FunctionalInterface
  public interface InjectedFailure {
    void throwFailure() throws IOException;
  }

  private static final int CONTENT_FILE_COUNT = 3;
  private static final long OPERATION_HEADER_BYTES = 100;

  private final MemoryStoreProvider provider;
  private final ShardId shardId;
  private final SortedMap<String, Operation> documents;
  private final List<Long> leasedSeqNos = new ArrayList<>();
  private IndexMetadata index;
  private Content committed;
  private SortedMap<String, Operation> visibleDocuments;
  private long appliedSeqNo;
  private long droppedSeqNo;

  /** The last operation of the unfinished catch-up, or -1. */
  private long catchUpSeqNo = -1;

  private int openReaderCount;
  private InjectedFailure failure = () -> {};
  private @Nullable Fault fault;
  private @Nullable Fault latentFault;
  private @Nullable Operation lostDocument;
  private boolean mergedSinceCommit;
  private boolean writesFail;
  private boolean soleCopy;
  private boolean refusesCommits;
  private long mergeNanos;
  private boolean valuesCorrupt;
  private boolean refusesOperations;
  private boolean conversionNeeded;
  private boolean converting;
  private boolean closed;

  MemoryStore(MemoryStoreProvider provider, ShardId shardId, IndexMetadata index, Content content) {
    this.provider = provider;
    this.shardId = shardId;
    this.index = index;
    committed = content;
    documents = new TreeMap<>(content.documents);
    visibleDocuments = new TreeMap<>(documents);
    appliedSeqNo = content.commit.seqNo();
    droppedSeqNo = content.droppedSeqNo;
  }

  static Content createEmptyContent(String paddingName) {
    return new Content(new Commit(-1, new byte[0]), Collections.emptySortedMap(), -1, paddingName);
  }

  /** Returns the live documents as of the last refresh, in ID order. */
  public List<Operation> getVisibleDocuments() {
    return visibleDocuments.values().stream().filter(operation -> !operation.isDelete()).toList();
  }

  /** Returns the documents as of the last refresh, tombstones included. */
  public SortedMap<String, StoredDocument> getSearchableDocuments() {
    return toDocuments(visibleDocuments);
  }

  public SortedMap<String, StoredDocument> getAppliedDocuments() {
    return toDocuments(documents);
  }

  /** Returns the number of retention leases, pinned commits and operation readers that are open. */
  public int countRetainedResources() {
    return leasedSeqNos.size() + openReaderCount;
  }

  /** Makes every later write fail with a transient error, until the store is opened again. */
  public void startFailing() {
    writesFail = true;
  }

  /** Runs {@code newFailure} before every later operation, until the store is opened again. */
  public void startFailing(InjectedFailure newFailure) {
    failure = newFailure;
  }

  /** Makes each read that selects all large values fail, without a fault before it. */
  public void corruptValues() {
    valuesCorrupt = true;
  }

  /** Makes each catch-up fail at its first batch, as a document that is too large does. */
  public void refuseOperations() {
    refusesOperations = true;
  }

  /** Delays the result of each force merge. */
  public void setMergeNanos(long nanos) {
    mergeNanos = nanos;
  }

  /** Makes the store refuse each commit, as on a full disk. */
  public void startFailingCommits() {
    refusesCommits = true;
  }

  public boolean isSoleCopy() {
    return soleCopy;
  }

  @Override
  public void setSoleCopy(boolean newSoleCopy) {
    soleCopy = newSoleCopy;
  }

  /** Makes {@link #findFault} return {@code newFault}, as if a search or a merge had found it. */
  public void setFault(@Nullable Fault newFault) {
    fault = newFault;
  }

  @Override
  public @Nullable StoredDocument getDocument(String id, boolean includeSource) throws IOException {
    beginOperation();
    Operation operation = documents.get(id);
    return operation == null ? null : StoredDocument.fromOperation(operation, includeSource);
  }

  @Override
  public @Nullable Operation readOperation(String id, ValueSelector selector) throws IOException {
    beginOperation();
    if (valuesCorrupt && selector == ValueSelector.ALL) {
      throw new CorruptRecordException("a value of document [" + id + "] is corrupt");
    }
    Operation operation = documents.get(id);
    if (operation == null || operation.isDelete() || !provider.areValuesSeparated()) {
      return operation;
    }
    PartialSource whole = operation.getPartialSource();
    return operation.withSource(
        whole.omitLargeValues((_, _) -> true).restoreValuesFrom(selector, whole));
  }

  @Override
  public void applyOperations(IndexMetadata newIndex, List<Operation> operations)
      throws IOException {
    provider.chargeApply(operations.size());
    for (Operation operation : operations) {
      beginWrite();
      Invariants.checkInvariant(
          operation.seqNo() == appliedSeqNo + 1,
          "shard %s applies seqNo %s after %s",
          shardId,
          operation.seqNo(),
          appliedSeqNo);
      putOperation(newIndex, operation);
      appliedSeqNo++;
    }
  }

  @Override
  public void refreshReader() throws IOException {
    beginWrite();
    visibleDocuments = new TreeMap<>(documents);
  }

  @Override
  public boolean isCommitDue() {
    return mergedSinceCommit;
  }

  @Override
  public Commit commitStore(Supplier<byte[]> metadata) throws IOException {
    beginWrite();
    if (refusesCommits) {
      throw new StoreRefusedException("injected refusal of a commit");
    }
    provider.checkFreeSpace(
        "commit", documents.values().stream().mapToLong(MemoryStore::measureOperation).sum());
    return writeCommit(metadata.get());
  }

  @Override
  public Commit getLastCommit() {
    return committed.commit;
  }

  /** The last operation is never dropped, because it cannot have expired. */
  @Override
  public long getElapsedMillis() {
    return documents.values().stream().mapToLong(Operation::elapsedMillis).max().orElse(0);
  }

  @Override
  public OperationReader openOperations(long afterSeqNo) throws IOException {
    beginOperation();
    if (droppedSeqNo > afterSeqNo) {
      throw new StoreRefusedException(
          "the tombstone at seqNo %d, above %d, has been dropped"
              .formatted(droppedSeqNo, afterSeqNo));
    }
    return openScan(afterSeqNo, false);
  }

  @Override
  public OperationReader openScan(long afterSeqNo, boolean tombstonesOnly) {
    long lastSeqNo = appliedSeqNo;
    long lastDroppedSeqNo = droppedSeqNo;
    Deque<Operation> remaining =
        documents.values().stream()
            .filter(operation -> operation.seqNo() > afterSeqNo)
            .filter(operation -> operation.isDelete() || !tombstonesOnly)
            .sorted(Comparator.comparingLong(Operation::seqNo))
            .collect(Collectors.toCollection(ArrayDeque::new));
    openReaderCount++;
    return new OperationReader() {
      @Override
      public long getLastSeqNo() {
        return lastSeqNo;
      }

      @Override
      public long getDroppedSeqNo() {
        return lastDroppedSeqNo;
      }

      @Override
      public List<Operation> readOperations(int maxBytes) throws IOException {
        beginOperation();
        if (refusesOperations) {
          throw new StoreRefusedException("a document is too large for a catch-up");
        }
        List<Operation> batch = new ArrayList<>();
        long bytes = 0;
        while (bytes < maxBytes && !remaining.isEmpty()) {
          batch.add(remaining.remove());
          bytes += measureOperation(batch.getLast());
        }
        provider.chargeRead(bytes);
        return batch;
      }

      @Override
      public void close() {
        openReaderCount--;
      }
    };
  }

  @Override
  public RetentionLease acquireRetentionLease(long afterSeqNo) {
    leasedSeqNos.add(afterSeqNo);
    return new RetentionLease() {
      private boolean released;

      @Override
      public void releaseLease() {
        if (!released) {
          released = true;
          leasedSeqNos.remove(Long.valueOf(afterSeqNo));
        }
      }
    };
  }

  @Override
  public void applyCatchUp(IndexMetadata newIndex, List<Operation> operations) throws IOException {
    for (Operation operation : operations) {
      beginOperation();
      long previousSeqNo = Math.max(appliedSeqNo, catchUpSeqNo);
      Invariants.checkInvariant(
          operation.seqNo() > previousSeqNo,
          "shard %s catches up with seqNo %s after %s",
          shardId,
          operation.seqNo(),
          previousSeqNo);
      putOperation(newIndex, operation);
      catchUpSeqNo = operation.seqNo();
    }
  }

  @Override
  public Commit commitCatchUp(long seqNo, byte[] metadata) throws IOException {
    beginOperation();
    Invariants.checkInvariant(
        seqNo == Math.max(appliedSeqNo, catchUpSeqNo),
        "shard %s completes a catch-up at seqNo %s, but has received only %s",
        shardId,
        seqNo,
        catchUpSeqNo);
    catchUpSeqNo = -1;
    appliedSeqNo = seqNo;
    visibleDocuments = new TreeMap<>(documents);
    return writeCommit(metadata);
  }

  /** Makes the current version of {@code id} count as lost. */
  public void markDocumentLost(String id) {
    lostDocument = documents.get(id);
  }

  @Override
  public List<String> listLostDocuments() {
    Operation lost = lostDocument;
    return lost != null && lost.equals(documents.get(lost.id())) ? List.of(lost.id()) : List.of();
  }

  @Override
  public SortedMap<String, Long> listDamagedDocuments() {
    SortedMap<String, Long> seqNosById = new TreeMap<>();
    listLostDocuments().forEach(id -> seqNosById.put(id, documents.get(id).seqNo()));
    return seqNosById;
  }

  /** Returns null for a lost document. */
  @Nullable Operation findIntactDocument(String id) {
    return listLostDocuments().contains(id) ? null : documents.get(id);
  }

  @Override
  public boolean mayHaveLostDocuments() {
    return !listLostDocuments().isEmpty();
  }

  /** Offers the padding file, and the encoded commit as several files. */
  @Override
  public PinnedCommit pinLastCommit() throws IOException {
    beginOperation();
    byte[] bytes =
        RecordCodec.getCodec(Content.class).encodeValue(committed, FormatVersions.getLatest());
    SortedMap<String, byte[]> files = new TreeMap<>();
    for (int i = 0; i < CONTENT_FILE_COUNT; i++) {
      files.put(
          MemoryFileReceiver.CONTENT_PREFIX + i,
          Arrays.copyOfRange(
              bytes,
              bytes.length * i / CONTENT_FILE_COUNT,
              bytes.length * (i + 1) / CONTENT_FILE_COUNT));
    }
    int paddingBytes = provider.getPaddingBytes(committed);
    if (paddingBytes > 0) {
      files.put(committed.paddingName, new byte[paddingBytes]);
    }
    openReaderCount++;
    return new PinnedCommit() {
      @Override
      public List<StoreFile> listFiles() {
        return files.entrySet().stream()
            .map(file -> MemoryFileReceiver.describeFile(file.getKey(), file.getValue()))
            .toList();
      }

      @Override
      public ByteChunk readFile(String name, long offset, int length) throws IOException {
        if (!files.containsKey(name)) {
          throw new NoSuchFileException(name + " of shard " + shardId + " is not pinned");
        }
        failure.throwFailure();
        provider.chargeRead(length);
        byte[] content = files.get(name);
        int endOffset = (int) Math.min(content.length, offset + length);
        return new ByteChunk(ByteBuffer.wrap(Arrays.copyOfRange(content, (int) offset, endOffset)));
      }

      @Override
      public void close() {
        openReaderCount -= files.isEmpty() ? 0 : 1;
        files.clear();
      }
    };
  }

  @Override
  public StoreExport exportLastCommit() throws IOException {
    return new MemoryExport(committed.commit, pinLastCommit());
  }

  @Override
  public List<String> listCommittedFiles() {
    return IntStream.range(0, CONTENT_FILE_COUNT)
        .mapToObj(i -> MemoryFileReceiver.CONTENT_PREFIX + i)
        .toList();
  }

  /** Makes {@code newFault} a fault that only {@link #verifyFile} finds. */
  public void setLatentFault(@Nullable Fault newFault) {
    latentFault = newFault;
  }

  /** Files are encoded from memory when they are pinned, so only an injected fault is found. */
  @Override
  public void verifyFile(String name) {
    fault = latentFault != null ? latentFault : fault;
  }

  @Override
  public @Nullable Fault findFault() {
    return fault;
  }

  /**
   * Drops the expired tombstones that no lease retains. It needs the store's size in free space.
   */
  /** Makes the store need a conversion, which runs from its start until the next call. */
  public void setConversionNeeded(boolean needed) {
    conversionNeeded = needed;
    converting = false;
  }

  public boolean isConverting() {
    return converting;
  }

  @Override
  public boolean needsConversion() {
    return conversionNeeded;
  }

  @Override
  public void startConversion() {
    converting = conversionNeeded;
  }

  @Override
  public void forceMerge(int maxSegmentCount, BooleanSupplier isCancelled) throws IOException {
    beginWrite();
    provider.checkFreeSpace("merge", provider.getPaddingBytes(committed));
    mergedSinceCommit = true;
    provider.prolongTask(mergeNanos);
    long expiryMillis = ShardClock.computeDropMillis(index, getElapsedMillis());
    long maxSeqNo = leasedSeqNos.stream().min(Long::compare).orElse(Long.MAX_VALUE);
    for (Operation operation : List.copyOf(documents.values())) {
      if (operation.isDelete()
          && operation.elapsedMillis() < expiryMillis
          && !operation.id().equals(CursorRecord.ID)
          && operation.seqNo() <= maxSeqNo) {
        documents.remove(operation.id());
        visibleDocuments.remove(operation.id(), operation);
        droppedSeqNo = Math.max(droppedSeqNo, operation.seqNo());
      }
    }
  }

  @Override
  public Stats getStats() {
    return new Stats(getVisibleDocuments().size(), 0, provider.getPaddingBytes(committed));
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      provider.removeStore(shardId);
    }
  }

  private static SortedMap<String, StoredDocument> toDocuments(
      SortedMap<String, Operation> operations) {
    SortedMap<String, StoredDocument> converted = new TreeMap<>();
    operations.forEach(
        (id, operation) -> converted.put(id, StoredDocument.fromOperation(operation, true)));
    return converted;
  }

  private static long measureOperation(Operation operation) {
    return OPERATION_HEADER_BYTES + (operation.isDelete() ? 0 : operation.source().length);
  }

  private void putOperation(IndexMetadata newIndex, Operation logged) throws IOException {
    Operation operation = logged;
    if (logged.isPatch()) {
      PartialSource previous = documents.get(logged.id()).getPartialSource();
      operation =
          logged.withSource(
              logged.getPartialSource().restoreValuesFrom(ValueSelector.ALL, previous));
      Invariants.checkInvariant(!operation.isPatch(), "%s omits a value that is lost", logged);
    }
    Invariants.checkInvariant(
        newIndex.mapping().version() >= operation.mappingVersion(),
        "%s is applied with mapping version %s",
        operation,
        newIndex.mapping().version());
    index = newIndex;
    provider.onOperationApplied(shardId, newIndex, operation);
    documents.put(operation.id(), operation);
  }

  private Commit writeCommit(byte[] metadata) throws IOException {
    Content content =
        new Content(
            new Commit(appliedSeqNo, metadata),
            new TreeMap<>(documents),
            droppedSeqNo,
            committed.paddingName);
    provider.writeContent(shardId, content);
    committed = content;
    mergedSinceCommit = false;
    return content.commit;
  }

  private void beginWrite() throws IOException {
    Invariants.checkInvariant(
        catchUpSeqNo < 0, "the store of shard %s is written during a catch-up", shardId);
    if (writesFail) {
      throw new IOException("injected store failure");
    }
    beginOperation();
  }

  private void beginOperation() throws IOException {
    Invariants.checkInvariant(
        !closed, "the store of shard %s is used after it was closed", shardId);
    failure.throwFailure();
    provider.throwInjectedFailure();
  }
}
