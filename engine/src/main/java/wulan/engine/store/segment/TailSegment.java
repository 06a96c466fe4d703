package wulan.engine.store.segment;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engine.document.IndexSchema;
import wulan.engine.store.MetaFields;
import wulan.engine.store.tail.TailIndex;
import wulan.engineapi.store.Operation;
import wulan.state.mapping.Mapping;

/** The segment on the heap that receives a store's operations. The store guards its writes. */
public final class TailSegment extends Segment {
  /** An operation, its ID string and its entries in the map and the arrays. */
  private static final int RECORD_OVERHEAD_BYTES = 280;

  private static final int VALUE_OVERHEAD_BYTES = 120;

  private static final Logger LOGGER = LoggerFactory.getLogger(TailSegment.class);

  private final int indexingStamp =
      ThreadLocalRandom.current().nextInt(1 << MetaFields.INDEXING_STAMP_BITS);

  private TailIndex index = new TailIndex();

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
  private final BitSet unindexedRecords = new BitSet();
  private int recordCount;
  private int tombstoneCount;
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
   * @param reader can read every live record
   * @return the indexed block, or null if it lacks values of the source
   */
  public @Nullable List<Document> addWrite(StoredRecord record, IndexedSourceReader reader)
      throws IOException {
    Operation header = record.getHeader();
    IndexSchema schema = reader.schema();
    IndexedSourceReader.IndexedWrite write = reader.readWrite(record);
    boolean indexModified = false;
    List<Document> completeBlock = null;
    try {
      List<Document> block = parseWrite(write, schema);
      indexModified = true;
      addBlock(header, recordCount, block, schema);
      completeBlock = block.getLast().getField(MetaFields.UNINDEXED_PATHS) == null ? block : null;
    } catch (RuntimeException | StackOverflowError failure) {
      LOGGER.error(
          "document [{}] is stored, but its fields cannot be indexed", header.id(), failure);
      if (indexModified) {
        rebuildIndex(reader);
      }
      unindexedRecords.set(recordCount);
      addBlock(header, recordCount, createUnindexedBlock(1), schema);
    }
    int headLength = requireNonNull(record.getHead()).length();
    headBytes += headLength;
    recordBytes += headLength + (long) VALUE_OVERHEAD_BYTES * record.getValues().size();
    addRecord(record, index.getDocCount() - 1);
    return completeBlock;
  }

  /** Replaces the index, which is unusable after an exception, with one of the same doc IDs. */
  private void rebuildIndex(IndexedSourceReader reader) throws IOException {
    IndexSchema schema = reader.schema();
    index = new TailIndex();
    for (int record = 0; record < recordCount; record++) {
      int rootDoc = docsByRecord[record];
      if (rootDoc != NONE) {
        // The values of a deleted record can already be collected.
        List<Document> block =
            isDeleted(rootDoc) || unindexedRecords.get(record)
                ? createUnindexedBlock(rootDoc + 1 - index.getDocCount())
                : parseWrite(reader.readWrite(records[record]), schema);
        addBlock(records[record].getHeader(), record, block, schema);
      }
    }
  }

  private static List<Document> parseWrite(
      IndexedSourceReader.IndexedWrite write, IndexSchema schema) {
    List<Document> block = schema.parseDocument(write.write());
    write.defects().forEach(defect -> MetaFields.addDefect(block, defect));
    write
        .unindexedPaths()
        .forEach(path -> MetaFields.addUnindexedPath(block, schema.getMapping(), path));
    return block;
  }

  private static List<Document> createUnindexedBlock(int docCount) {
    List<Document> block = Stream.generate(Document::new).limit(docCount).toList();
    MetaFields.addUnindexedPath(block, Mapping.EMPTY, MetaFields.ALL_PATHS);
    return block;
  }

  /** Returns the sequence number of the last record, or -1. */
  public long getLastSeqNo() {
    return recordCount == 0 ? -1 : records[recordCount - 1].getHeader().seqNo();
  }

  private void addRecord(StoredRecord record, int rootDoc) {
    String id = record.getHeader().id();
    if (recordCount == records.length) {
      records = ArrayUtil.grow(records);
      docsByRecord = Arrays.copyOf(docsByRecord, records.length);
      previousRecords = Arrays.copyOf(previousRecords, records.length);
    }
    records[recordCount] = record;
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

  private void addBlock(Operation operation, int record, List<Document> block, IndexSchema schema)
      throws IOException {
    Document root = block.getLast();
    MetaFields.addFields(block, operation);
    root.add(new NumericDocValuesField(MetaFields.INDEXING_STAMP, indexingStamp));
    int endDoc = index.getDocCount() + block.size();
    if (endDoc > recordsByDoc.length) {
      recordsByDoc = ArrayUtil.grow(recordsByDoc, endDoc);
      rootDocs = FixedBitSet.ensureCapacity(rootDocs, recordsByDoc.length);
    }
    for (Document document : block) {
      recordsByDoc[index.getDocCount()] = document == root ? record : NONE;
      index.addDocument(document, schema.getIndexAnalyzer());
    }
    rootDocs.set(endDoc - 1);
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
        index.createView());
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
