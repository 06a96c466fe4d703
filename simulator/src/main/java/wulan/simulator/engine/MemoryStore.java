package wulan.simulator.engine;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import wulan.replication.Operation;
import wulan.replication.ShardStore;
import wulan.replication.StoredDocument;
import wulan.runtime.Invariants;
import wulan.runtime.ShardId;
import wulan.runtime.codec.RecordCodec;
import wulan.state.IndexMetadata;

/** A shard store that keeps its documents in memory and each commit in one file. */
final class MemoryStore implements ShardStore {
  /** The latest operation of each ID, tombstones included, up to the commit's sequence number. */
  record Content(Commit commit, SortedMap<String, Operation> documents) {
    static final Content EMPTY =
        new Content(new Commit(-1, new byte[0]), Collections.emptySortedMap());
  }

  private static final int PINNED_FILE_COUNT = 3;

  private final MemoryEngine engine;
  private final ShardId shardId;
  private final SortedMap<String, Operation> documents;
  private Content committed;
  private List<Operation> visibleDocuments = List.of();
  private long appliedSeqNo;
  private boolean closed;

  MemoryStore(MemoryEngine engine, ShardId shardId, Content content) {
    this.engine = engine;
    this.shardId = shardId;
    committed = content;
    documents = new TreeMap<>(content.documents);
    appliedSeqNo = content.commit.seqNo();
    visibleDocuments = listLiveDocuments();
  }

  static StoreFile describeFile(String name, byte[] bytes) {
    return new StoreFile(name, bytes.length, Arrays.hashCode(bytes));
  }

  /** Returns the live documents as of the last refresh. */
  List<Operation> getVisibleDocuments() {
    return visibleDocuments;
  }

  @Override
  public @Nullable StoredDocument getDocument(String id, boolean includeSource) throws IOException {
    beginOperation();
    Operation operation = documents.get(id);
    return operation == null
        ? null
        : new StoredDocument(
            operation.primaryTerm(),
            operation.seqNo(),
            operation.version(),
            operation.isDelete(),
            operation.routing(),
            includeSource ? operation.source() : null);
  }

  @Override
  public void applyOperations(IndexMetadata index, List<Operation> operations) throws IOException {
    for (Operation operation : operations) {
      beginOperation();
      Invariants.checkInvariant(
          operation.seqNo() == appliedSeqNo + 1,
          "shard %s applies seqNo %s after %s",
          shardId,
          operation.seqNo(),
          appliedSeqNo);
      FlatDocuments.checkIndexable(index, operation);
      engine.reportApplied(shardId, operation);
      documents.put(operation.id(), operation);
      appliedSeqNo++;
    }
  }

  @Override
  public void refreshReader() throws IOException {
    beginOperation();
    visibleDocuments = listLiveDocuments();
  }

  @Override
  public boolean isCommitDue() {
    return appliedSeqNo - committed.commit.seqNo() >= engine.getCommitThreshold();
  }

  @Override
  public Commit commitStore(byte[] metadata) throws IOException {
    beginOperation();
    Content content = new Content(new Commit(appliedSeqNo, metadata), new TreeMap<>(documents));
    engine.getFile(shardId).writeRecord(content);
    committed = content;
    return content.commit;
  }

  @Override
  public Commit getLastCommit() {
    return committed.commit;
  }

  /** Offers the encoded commit as several files, whose concatenation the receiver decodes. */
  @Override
  public PinnedCommit pinLastCommit() throws IOException {
    beginOperation();

    byte[] bytes = RecordCodec.getCodec(Content.class).encodeValue(committed);
    SortedMap<String, byte[]> files = new TreeMap<>();
    for (int i = 0; i < PINNED_FILE_COUNT; i++) {
      files.put(
          "part-" + i,
          Arrays.copyOfRange(
              bytes,
              bytes.length * i / PINNED_FILE_COUNT,
              bytes.length * (i + 1) / PINNED_FILE_COUNT));
    }
    return new PinnedCommit() {

      @Override
      public List<StoreFile> listFiles() {
        return files.entrySet().stream()
            .map(file -> describeFile(file.getKey(), file.getValue()))
            .toList();
      }

      @Override
      public byte[] readFile(String name, long offset, int length) throws IOException {
        if (!files.containsKey(name)) {
          throw new NoSuchFileException(name + " of shard " + shardId + " is not pinned");
        }
        return Arrays.copyOfRange(files.get(name), (int) offset, (int) offset + length);
      }

      @Override
      public void close() {
        files.clear();
      }
    };
  }

  /** Files are encoded from memory when they are pinned, so they cannot be corrupt. */
  @Override
  public void verifyFile(String name) {}

  @Override
  public @Nullable Fault findFault() {
    return null;
  }

  @Override
  public void forceMerge(int maxSegmentCount) throws IOException {
    beginOperation();
  }

  @Override
  public Stats getStats() {
    return new Stats(listLiveDocuments().size(), 0, 0);
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      engine.removeStore(shardId);
    }
  }

  private List<Operation> listLiveDocuments() {
    return documents.values().stream().filter(operation -> !operation.isDelete()).toList();
  }

  private void beginOperation() throws IOException {
    Invariants.checkInvariant(
        !closed, "the store of shard %s is used after it was closed", shardId);
    engine.throwInjectedFailure();
  }
}
