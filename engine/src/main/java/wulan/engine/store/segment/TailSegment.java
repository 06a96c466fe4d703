package wulan.engine.store.segment;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engine.document.IndexSchema;
import wulan.engine.index.Column;
import wulan.engine.index.SegmentIndex;
import wulan.engine.store.MetaFields;
import wulan.engine.store.tail.AnalyzedDocument;
import wulan.engine.store.tail.TailIndex;
import wulan.engine.store.tail.ValueColumn;
import wulan.engineapi.store.Operation;
import wulan.state.mapping.Mapping;

/** The segment on the heap that receives a store's operations. The store guards its writes. */
public final class TailSegment extends Segment {
  /** An operation, its ID string and its entries in the map and the arrays. */
  private static final int RECORD_OVERHEAD_BYTES = 304;

  private static final int VALUE_OVERHEAD_BYTES = 120;

  private static final Logger LOGGER = LoggerFactory.getLogger(TailSegment.class);

  private record IndexView(SegmentIndex view, Column seqNos, boolean hasIgnoredValues)
      implements SegmentView.IndexSource {
    @Override
    public SegmentIndex getIndex() {
      return view;
    }

    @Override
    public Column getSeqNos() {
      return seqNos;
    }

    @Override
    public boolean mayHaveIgnoredValues() {
      return hasIgnoredValues;
    }
  }

  private final int indexingStamp =
      ThreadLocalRandom.current().nextInt(1 << MetaFields.INDEXING_STAMP_BITS);

  private final TailIndex index = new TailIndex();

  /** The column {@link MetaFields#SEQ_NO}, which a fetch reads without inverting the documents. */
  private final ValueColumn seqNos = new ValueColumn();

  /** A record is put here last, which publishes its array elements to concurrent lookups. */
  private final Map<String, Integer> recordsById = new ConcurrentHashMap<>();

  private final AtomicInteger referenceCount = new AtomicInteger();
  private volatile Runnable releaseListener = () -> {};
  private volatile boolean sealed;
  private volatile StoredRecord[] records = new StoredRecord[0];

  /** For each record, the previous record of its ID or {@link #NONE}. */
  private volatile int[] previousRecords = new int[0];

  private volatile int[] docsByRecord = new int[0];
  private volatile int[] recordsByDoc = new int[0];
  private FixedBitSet rootDocs = new FixedBitSet(0);
  private boolean hasIgnoredValues;
  private int recordCount;
  private int tombstoneCount;
  private long lastSeqNo = -1;
  private long recordBytes;
  private long headBytes;

  /** Appends a tombstone. The caller deletes the write that it supersedes. */
  public void addTombstone(StoredRecord record) {
    tombstoneCount++;
    addRecord(record, NONE);
  }

  /**
   * Appends and indexes a write. The caller deletes the write that it supersedes. A source that
   * cannot be indexed is kept without indexed fields and marked as such, because the write is
   * committed, and every copy would otherwise fail on it after each restart.
   *
   * @return the analyzed block, or null if it lacks values of the source
   */
  public @Nullable List<AnalyzedDocument> addWrite(StoredRecord record, IndexedSourceReader reader)
      throws IOException {
    Operation header = record.getHeader();
    IndexSchema schema = reader.schema();
    IndexedSourceReader.IndexedWrite write = reader.readWrite(record);
    List<AnalyzedDocument> block;
    try {
      block = analyzeBlock(header, parseWrite(write, reader), schema);
    } catch (RuntimeException | StackOverflowError failure) {
      LOGGER.error(
          "document [{}] is stored, but its fields cannot be indexed", header.id(), failure);
      block = analyzeBlock(header, createUnindexedBlock(), schema);
    }
    addBlock(header.seqNo(), block);
    boolean isComplete = !block.getLast().hasField(MetaFields.UNINDEXED_PATHS);
    hasIgnoredValues |= !isComplete || block.getLast().hasField(IndexSchema.IGNORED_FIELD);
    int headLength = requireNonNull(record.getHead()).length();
    headBytes += headLength;
    recordBytes += headLength + (long) VALUE_OVERHEAD_BYTES * record.getValues().size();
    addRecord(record, index.getDocCount() - 1);
    return isComplete ? block : null;
  }

  private static List<Document> parseWrite(
      IndexedSourceReader.IndexedWrite write, IndexedSourceReader reader) {
    IndexSchema schema = reader.schema();
    List<Document> block = schema.parseDocument(write.write());
    reader.unchangedVectors().addTo(block.getLast());
    write.defects().forEach(defect -> MetaFields.addDefect(block, defect));
    write
        .unindexedPaths()
        .forEach(path -> MetaFields.addUnindexedPath(block, schema.getMapping(), path));
    return block;
  }

  private static List<Document> createUnindexedBlock() {
    List<Document> block = List.of(new Document());
    MetaFields.addUnindexedPath(block, Mapping.EMPTY, MetaFields.ALL_PATHS);
    return block;
  }

  /** Returns the sequence number of the last record, or -1. */
  public long getLastSeqNo() {
    return lastSeqNo;
  }

  private void addRecord(StoredRecord record, int rootDoc) {
    String id = record.getHeader().id();
    if (recordCount == records.length) {
      records = ArrayUtil.grow(records);
      docsByRecord = Arrays.copyOf(docsByRecord, records.length);
      previousRecords = Arrays.copyOf(previousRecords, records.length);
    }
    records[recordCount] = record;
    lastSeqNo = record.getHeader().seqNo();
    docsByRecord[recordCount] = rootDoc;
    previousRecords[recordCount] = findRecord(id);
    recordsById.put(id, recordCount++);
    recordBytes += RECORD_OVERHEAD_BYTES + id.length();
  }

  /** Like {@link #findRecord}, among the first {@code endRecord} records. */
  int findRecordBefore(String id, int endRecord) {
    int record = findRecord(id);
    while (record >= endRecord) {
      record = previousRecords[record];
    }
    return record;
  }

  private List<AnalyzedDocument> analyzeBlock(
      Operation operation, List<Document> block, IndexSchema schema) throws IOException {
    MetaFields.addFields(block, operation);
    block.getLast().add(new NumericDocValuesField(MetaFields.INDEXING_STAMP, indexingStamp));
    return AnalyzedDocument.analyzeBlock(block, schema.getIndexAnalyzer());
  }

  /** Adds the documents of the next record. */
  private void addBlock(long seqNo, List<AnalyzedDocument> block) {
    int endDoc = index.getDocCount() + block.size();
    if (endDoc > recordsByDoc.length) {
      recordsByDoc = ArrayUtil.grow(recordsByDoc, endDoc);
      rootDocs = FixedBitSet.ensureCapacity(rootDocs, recordsByDoc.length);
    }
    for (AnalyzedDocument document : block) {
      int doc = index.getDocCount();
      recordsByDoc[doc] = doc == endDoc - 1 ? recordCount : NONE;
      seqNos.addValue(seqNo);
      seqNos.finishDocument(doc);
      index.addDocument(document);
    }
    rootDocs.set(endDoc - 1);
  }

  /** See {@link TailIndex#setGrowthListener}. */
  public void setGrowthListener(LongConsumer listener) {
    index.setGrowthListener(listener);
  }

  public long getMemoryBytes() {
    return recordCount == 0 ? 0 : recordBytes + index.getMemoryBytes();
  }

  @Override
  public int findRecord(String id) {
    return recordsById.getOrDefault(id, NONE);
  }

  @Override
  public StoredRecord readRecord(int record, boolean includeHead) {
    return records[record];
  }

  @Override
  public RecordReader openScanner() {
    return this::readRecord;
  }

  @Override
  public int getDoc(int record) {
    return docsByRecord[record];
  }

  @Override
  public int getRecord(int doc) {
    return recordsByDoc[doc];
  }

  @Override
  public long readSeqNo(int record) {
    return records[record].getHeader().seqNo();
  }

  @Override
  SegmentView.Content createContent() {
    int docCount = index.getDocCount();
    FixedBitSet visibleRoots =
        docCount == recordCount - tombstoneCount
            ? null
            : new FixedBitSet(
                Arrays.copyOf(rootDocs.getBits(), FixedBitSet.bits2words(docCount)), docCount);
    return new SegmentView.Content(
        recordCount,
        tombstoneCount,
        docCount,
        visibleRoots,
        recordBytes,
        headBytes,
        docCount == 0
            ? null
            : new IndexView(
                index.createView(), requireNonNull(seqNos.createView(null)), hasIgnoredValues));
  }

  @Override
  public int getDocCount() {
    return index.getDocCount();
  }

  @Override
  public int getRecordCount() {
    return recordCount;
  }

  /** Sets what runs when no segment list has this one any more. The caller holds a reference. */
  public void setReleaseListener(Runnable listener) {
    releaseListener = listener;
    sealed = true;
  }

  /** Returns whether the tail has a release listener, which it gets when its flush begins. */
  public boolean isSealed() {
    return sealed;
  }

  @Override
  public void retainReference() {
    referenceCount.incrementAndGet();
  }

  @Override
  public void releaseReference() {
    if (referenceCount.decrementAndGet() == 0) {
      releaseListener.run();
    }
  }
}
