package wulan.engine.store;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.DelegatingAnalyzerWrapper;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.StoredField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.IndexCommit;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.KeepOnlyLastCommitDeletionPolicy;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.LogByteSizeMergePolicy;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.index.SnapshotDeletionPolicy;
import org.apache.lucene.index.SoftDeletesRetentionMergePolicy;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.store.AlreadyClosedException;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.store.NRTCachingDirectory;
import org.apache.lucene.store.NoLockFactory;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOSupplier;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import wulan.engine.document.IndexSchema;
import wulan.engine.document.IndexSchemas;
import wulan.replication.Operation;
import wulan.replication.ShardStore;
import wulan.replication.StoredDocument;
import wulan.runtime.CorruptDataException;
import wulan.runtime.Invariants;
import wulan.state.IndexMetadata;
import wulan.state.IndexSettings;

/**
 * A shard store on an {@link IndexWriter}. A tombstone is a soft-deleted document with only meta
 * fields. Operations since the last reopen are looked up in a map.
 */
final class LuceneShardStore implements ShardStore {
  private static final String FORMAT_VERSION = "1";
  private static final String FORMAT_KEY = "format_version";
  private static final String SEQ_NO_KEY = "seq_no";
  private static final String METADATA_KEY = "metadata";
  private static final String BLOCK_FIELD = "_block";
  private static final String TOMBSTONE_FIELD = "_tombstone_millis";
  private static final long MAX_UNREFRESHED_BYTES = 2 << 20;
  private static final long COMMIT_DUE_BYTES = 64 << 20;
  private static final int OPERATION_OVERHEAD_BYTES = 200;

  private final Path path;
  private final IndexSchemas schemas;
  private final Consumer<LuceneShardStore> closeListener;
  private final Directory directory;
  private final IndexWriter writer;
  private final SnapshotDeletionPolicy deletionPolicy =
      new SnapshotDeletionPolicy(new KeepOnlyLastCommitDeletionPolicy());
  private final Map<String, Operation> unrefreshedOperations = new ConcurrentHashMap<>();

  private volatile IndexMetadata index;
  private volatile IndexSchema schema;
  private volatile Commit lastCommit;
  private volatile long uncommittedBytes;
  private volatile boolean closed;

  /** The newest reader; ahead of {@link #searchSnapshot} between refreshes. */
  private volatile ReaderSnapshot lookupSnapshot;

  private volatile ReaderSnapshot searchSnapshot;

  // Guarded by this.
  private long appliedSeqNo;
  private long lastWallMillis;
  private long unrefreshedBytes;

  LuceneShardStore(
      Path path,
      IndexMetadata index,
      IndexSchemas schemas,
      Consumer<LuceneShardStore> closeListener)
      throws IOException {
    this.path = path;
    this.index = index;
    this.schemas = schemas;
    this.closeListener = closeListener;
    schema = schemas.getSchema(index);
    directory = new NRTCachingDirectory(new MMapDirectory(path, NoLockFactory.INSTANCE), 0.25, 1);
    boolean exists = DirectoryReader.indexExists(directory);
    lastCommit =
        exists
            ? decodeCommit(SegmentInfos.readLatestCommit(directory).getUserData())
            : new Commit(-1, new byte[0]);
    appliedSeqNo = lastCommit.seqNo();
    writer = new IndexWriter(directory, createWriterConfig());
    try {
      if (!exists) {
        writer.setLiveCommitData(encodeCommit(lastCommit).entrySet());
        writer.commit();
      }
      lookupSnapshot =
          new ReaderSnapshot(
              DirectoryReader.open(writer), appliedSeqNo, schema.getIndexSort() == null);
      lookupSnapshot.retain();
      searchSnapshot = lookupSnapshot;
    } catch (IOException | RuntimeException exception) {
      IOUtils.closeWhileHandlingException(writer::rollback, directory);
      throw exception;
    }
  }

  private IndexWriterConfig createWriterConfig() {
    Analyzer currentAnalyzer =
        new DelegatingAnalyzerWrapper(Analyzer.PER_FIELD_REUSE_STRATEGY) {
          @Override
          protected Analyzer getWrappedAnalyzer(String fieldName) {
            return schema.getIndexAnalyzer();
          }

          @Override
          public int getPositionIncrementGap(String fieldName) {
            return schema.getIndexAnalyzer().getPositionIncrementGap(fieldName);
          }
        };
    // This policy merges only adjacent segments, which keeps doc IDs in sequence number order.
    IndexWriterConfig config =
        new IndexWriterConfig(currentAnalyzer)
            .setSoftDeletesField(TOMBSTONE_FIELD)
            .setMergePolicy(
                new SoftDeletesRetentionMergePolicy(
                    TOMBSTONE_FIELD,
                    () -> MatchAllDocsQuery.INSTANCE,
                    new LogByteSizeMergePolicy()))
            .setIndexDeletionPolicy(deletionPolicy)
            .setRAMBufferSizeMB(4)
            .setCommitOnClose(false);
    Sort sort = schema.getIndexSort();
    if (sort != null) {
      SortField[] fields = Arrays.copyOf(sort.getSort(), sort.getSort().length + 1);
      fields[fields.length - 1] = new SortField(MetaFields.SEQ_NO, SortField.Type.LONG);
      config.setIndexSort(new Sort(fields)).setParentField("_parent");
    }
    return config;
  }

  @Nullable ShardSnapshot acquireSnapshot() {
    return acquire(() -> searchSnapshot);
  }

  private @Nullable ReaderSnapshot acquire(Supplier<ReaderSnapshot> current) {
    while (!closed) {
      ReaderSnapshot snapshot = current.get();
      if (snapshot.reader().tryIncRef()) {
        return snapshot;
      }
    }
    return null;
  }

  @Override
  public @Nullable StoredDocument getDocument(String id, boolean includeSource) throws IOException {
    // The map is read first because reopenReader replaces the reader before it clears the map.
    Operation operation = unrefreshedOperations.get(id);
    if (operation != null) {
      return new StoredDocument(
          operation.primaryTerm(),
          operation.seqNo(),
          operation.version(),
          operation.isDelete(),
          operation.routing(),
          includeSource ? operation.source() : null);
    }
    try (ReaderSnapshot snapshot = acquire(() -> lookupSnapshot)) {
      if (snapshot == null) {
        throw new IOException("the store at " + path + " is closed");
      }
      for (LeafReaderContext leaf : snapshot.reader().leaves().reversed()) {
        int doc = findLiveDocument(leaf, id);
        if (doc != PostingsEnum.NO_MORE_DOCS) {
          boolean deleted = DocValues.getNumeric(leaf.reader(), TOMBSTONE_FIELD).advanceExact(doc);
          return new StoredDocument(
              snapshot.getPrimaryTerm(leaf, doc),
              snapshot.getSeqNo(leaf, doc),
              snapshot.getVersion(leaf, doc),
              deleted,
              snapshot.getRouting(leaf, doc),
              includeSource && !deleted ? snapshot.getSource(leaf, doc) : null);
        }
      }
      return null;
    }
  }

  private static int findLiveDocument(LeafReaderContext leaf, String id) throws IOException {
    PostingsEnum postings = leaf.reader().postings(new Term(MetaFields.ID, id), PostingsEnum.NONE);
    if (postings == null) {
      return PostingsEnum.NO_MORE_DOCS;
    }
    Bits liveDocs = ((SegmentReader) leaf.reader()).getHardLiveDocs();
    int doc = postings.nextDoc();
    while (doc != PostingsEnum.NO_MORE_DOCS && liveDocs != null && !liveDocs.get(doc)) {
      doc = postings.nextDoc();
    }
    return doc;
  }

  @Override
  public synchronized void applyOperations(IndexMetadata index, List<Operation> operations)
      throws IOException {
    this.index = index;
    schema = schemas.getSchema(index);
    Map<String, Operation> latestOperations = new LinkedHashMap<>();
    long seqNo = appliedSeqNo;
    for (Operation operation : operations) {
      seqNo++;
      Invariants.check(
          operation.seqNo() == seqNo, "expected seqNo %s, but was %s", seqNo, operation.seqNo());
      latestOperations.remove(operation.id());
      latestOperations.put(operation.id(), operation);
      lastWallMillis = operation.wallMillis();
    }
    for (Operation operation : latestOperations.values()) {
      List<Document> block = createBlock(operation);
      callWriter(() -> writer.updateDocuments(new Term(BLOCK_FIELD, operation.id()), block));
      unrefreshedOperations.put(operation.id(), operation);
      byte[] source = operation.source();
      int bytes = OPERATION_OVERHEAD_BYTES + (source == null ? 0 : source.length);
      unrefreshedBytes += bytes;
      uncommittedBytes += bytes;
    }
    appliedSeqNo = seqNo;
    if (unrefreshedBytes > MAX_UNREFRESHED_BYTES) {
      reopenReader();
    }
  }

  private List<Document> createBlock(Operation operation) {
    byte[] source = operation.source();
    List<Document> block =
        source == null
            ? List.of(new Document())
            : schema.parseDocument(source, operation.mappingVersion());
    for (Document document : block) {
      document.add(new StringField(BLOCK_FIELD, operation.id(), Field.Store.NO));
      document.add(new NumericDocValuesField(MetaFields.SEQ_NO, operation.seqNo()));
    }
    Document root = block.getLast();
    root.add(new StringField(MetaFields.ID, new BytesRef(operation.id()), Field.Store.YES));
    root.add(new NumericDocValuesField(MetaFields.PRIMARY_TERM, operation.primaryTerm()));
    root.add(new NumericDocValuesField(MetaFields.VERSION, operation.version()));
    String routing = operation.routing();
    if (routing != null) {
      root.add(new StringField(MetaFields.ROUTING, new BytesRef(routing), Field.Store.YES));
    }
    root.add(
        source == null
            ? new NumericDocValuesField(TOMBSTONE_FIELD, operation.wallMillis())
            : new StoredField(ReaderSnapshot.SOURCE_FIELD, source));
    return block;
  }

  @Override
  public synchronized void refresh() throws IOException {
    if (searchSnapshot.visibleSeqNo() != appliedSeqNo) {
      publishReader();
    }
  }

  private synchronized void publishReader() throws IOException {
    reopenReader();
    ReaderSnapshot previous = searchSnapshot;
    lookupSnapshot.retain();
    searchSnapshot = lookupSnapshot;
    previous.close();
  }

  private void reopenReader() throws IOException {
    ReaderSnapshot previous = lookupSnapshot;
    DirectoryReader reader = callWriter(() -> DirectoryReader.open(writer));
    lookupSnapshot = new ReaderSnapshot(reader, appliedSeqNo, previous.isInSeqNoOrder());
    unrefreshedOperations.clear();
    unrefreshedBytes = 0;
    previous.close();
  }

  @Override
  public boolean isCommitDue() {
    return uncommittedBytes > COMMIT_DUE_BYTES;
  }

  @Override
  public Commit commit(byte[] metadata) throws IOException {
    Commit commit;
    synchronized (this) {
      commit = new Commit(appliedSeqNo, metadata);
      long retentionMillis =
          TimeUnit.NANOSECONDS.toMillis(IndexSettings.TOMBSTONE_RETENTION.get(index.settings()));
      callWriter(
          () -> {
            writer.deleteDocuments(
                NumericDocValuesField.newSlowRangeQuery(
                    TOMBSTONE_FIELD, Long.MIN_VALUE, lastWallMillis - retentionMillis - 1));
            writer.setLiveCommitData(encodeCommit(commit).entrySet());
            return writer.prepareCommit();
          });
      uncommittedBytes = 0;
    }
    callWriter(writer::commit);
    lastCommit = commit;
    return commit;
  }

  @Override
  public Commit getLastCommit() {
    return lastCommit;
  }

  @Override
  public PinnedCommit pinLastCommit() throws IOException {
    IndexCommit pinned = callWriter(deletionPolicy::snapshot);
    Commit commit = decodeCommit(pinned.getUserData());
    List<StoreFile> files =
        callWriter(() -> StoreFiles.describeFiles(directory, pinned.getFileNames()));
    return new PinnedCommit() {
      private final AtomicBoolean released = new AtomicBoolean();

      @Override
      public Commit getCommit() {
        return commit;
      }

      @Override
      public List<StoreFile> listFiles() {
        return files;
      }

      @Override
      public byte[] readFile(String name, long offset, int length) throws IOException {
        if (!pinned.getFileNames().contains(name)) {
          throw new NoSuchFileException(name);
        }
        return StoreFiles.readRange(path.resolve(name), offset, length);
      }

      @Override
      public void close() throws IOException {
        if (released.compareAndSet(false, true)) {
          deletionPolicy.release(pinned);
        }
      }
    };
  }

  @Override
  public void forceMerge(int maxSegmentCount) throws IOException {
    try {
      writer.forceMerge(maxSegmentCount);
      writer.forceMergeDeletes();
    } catch (IllegalStateException exception) {
      throw new IOException("the store at " + path + " is closed or has failed", exception);
    }
    synchronized (this) {
      if (searchSnapshot.visibleSeqNo() == appliedSeqNo) {
        publishReader();
      }
    }
  }

  @Override
  public Stats getStats() throws IOException {
    try (ShardSnapshot snapshot = acquireSnapshot()) {
      if (snapshot == null) {
        throw new IOException("the store at " + path + " is closed");
      }
      long documentCount = 0;
      for (LeafReaderContext leaf : snapshot.getReader().leaves()) {
        Bits liveDocs = leaf.reader().getLiveDocs();
        var roots = snapshot.getRootDocuments(leaf);
        if (roots != null && liveDocs != null) {
          liveDocs.applyMask(roots, 0);
        }
        documentCount += roots == null ? leaf.reader().numDocs() : roots.cardinality();
      }
      long sizeBytes = 0;
      for (String name : callWriter(directory::listAll)) {
        try {
          sizeBytes += callWriter(() -> directory.fileLength(name));
        } catch (NoSuchFileException _) {
          // A merge has deleted the file since it was listed.
        }
      }
      return new Stats(documentCount, snapshot.getReader().numDeletedDocs(), sizeBytes);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (!closed) {
      closed = true;
      try {
        IOUtils.close(searchSnapshot::close, lookupSnapshot::close, writer::rollback, directory);
      } finally {
        closeListener.accept(this);
      }
    }
  }

  /** Reports a closed or failed writer as an {@link IOException}, which fails only this copy. */
  private <T> T callWriter(IOSupplier<T> call) throws IOException {
    try {
      return call.get();
    } catch (AlreadyClosedException exception) {
      throw new IOException("the store at " + path + " is closed or has failed", exception);
    }
  }

  private static Map<String, String> encodeCommit(Commit commit) {
    return Map.of(
        FORMAT_KEY, FORMAT_VERSION,
        SEQ_NO_KEY, Long.toString(commit.seqNo()),
        METADATA_KEY, Base64.getEncoder().encodeToString(commit.metadata()));
  }

  private static Commit decodeCommit(Map<String, String> userData) throws IOException {
    if (!FORMAT_VERSION.equals(userData.get(FORMAT_KEY))) {
      throw new CorruptDataException(
          "store format version must be "
              + FORMAT_VERSION
              + ", but was "
              + userData.get(FORMAT_KEY));
    }
    return new Commit(
        Long.parseLong(requireNonNull(userData.get(SEQ_NO_KEY))),
        Base64.getDecoder().decode(requireNonNull(userData.get(METADATA_KEY))));
  }
}
