package wulan.replication.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import wulan.replication.Operation;
import wulan.replication.ShardStore;
import wulan.replication.ShardStore.Commit;
import wulan.replication.StoredDocument;
import wulan.runtime.RecordFile;
import wulan.runtime.codec.RecordCodec;
import wulan.state.IndexMetadata;

/** A store that keeps its documents in a map, and commits them as one file. */
public final class MemoryStore implements ShardStore {
  /** The content of a commit. */
  record Content(long seqNo, byte[] metadata, SortedMap<String, StoredDocument> documents) {}

  private final RecordFile<Content> file;
  private final SortedMap<String, StoredDocument> documents;
  private SortedMap<String, StoredDocument> searchableDocuments;
  private Content lastCommit;
  private long appliedSeqNo;
  private boolean closed;
  private boolean failing;

  MemoryStore(RecordFile<Content> file) throws IOException {
    this.file = file;
    Content stored = file.readRecord();
    lastCommit = stored != null ? stored : new Content(-1, new byte[0], new TreeMap<>());
    documents = new TreeMap<>(lastCommit.documents);
    searchableDocuments = lastCommit.documents;
    appliedSeqNo = lastCommit.seqNo;
  }

  /** Returns what a search would see, tombstones included. */
  public SortedMap<String, StoredDocument> getSearchableDocuments() {
    return searchableDocuments;
  }

  public SortedMap<String, StoredDocument> getAppliedDocuments() {
    return documents;
  }

  /** Makes every later write fail, until the store is opened again. */
  public void startFailing() {
    failing = true;
  }

  boolean isClosed() {
    return closed;
  }

  @Override
  public StoredDocument getDocument(String id, boolean includeSource) {
    assertThat(closed).as("closed").isFalse();
    return documents.get(id);
  }

  @Override
  public void applyOperations(IndexMetadata index, List<Operation> operations) throws IOException {
    checkWritable();
    for (Operation operation : operations) {
      assertThat(operation.seqNo()).isEqualTo(++appliedSeqNo);
      assertThat(operation.mappingVersion()).isLessThanOrEqualTo(index.mapping().version());
      documents.put(
          operation.id(),
          new StoredDocument(
              operation.primaryTerm(),
              operation.seqNo(),
              operation.version(),
              operation.isDelete(),
              operation.routing(),
              operation.source()));
    }
  }

  @Override
  public void refreshReader() {
    searchableDocuments = new TreeMap<>(documents);
  }

  @Override
  public boolean isCommitDue() {
    return false;
  }

  @Override
  public Commit commitStore(byte[] metadata) throws IOException {
    checkWritable();
    Content content = new Content(appliedSeqNo, metadata, new TreeMap<>(documents));
    file.writeRecord(content);
    lastCommit = content;
    return getLastCommit();
  }

  @Override
  public Commit getLastCommit() {
    return new Commit(lastCommit.seqNo, lastCommit.metadata);
  }

  @Override
  public PinnedCommit pinLastCommit() {

    byte[] bytes = RecordCodec.getCodec(Content.class).encodeValue(lastCommit);
    return new PinnedCommit() {

      @Override
      public List<StoreFile> listFiles() {
        return List.of(new StoreFile("content", bytes.length, Arrays.hashCode(bytes)));
      }

      @Override
      public byte[] readFile(String name, long offset, int length) {
        return Arrays.copyOfRange(bytes, (int) offset, (int) offset + length);
      }

      @Override
      public void close() {}
    };
  }

  /** Files are encoded from memory when they are pinned, so they cannot be corrupt. */
  @Override
  public void verifyFile(String name) {}

  @Override
  public Fault findFault() {
    return null;
  }

  @Override
  public void forceMerge(int maxSegmentCount) {}

  @Override
  public Stats getStats() {
    return new Stats(
        searchableDocuments.values().stream().filter(document -> !document.deleted()).count(),
        0,
        0);
  }

  @Override
  public void close() {
    closed = true;
  }

  private void checkWritable() throws IOException {
    assertThat(closed).as("closed").isFalse();
    if (failing) {
      throw new IOException("injected store failure");
    }
  }
}
