package wulan.engine.store;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import wulan.engine.document.IndexSchema;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.SegmentReader;
import wulan.engine.store.tail.TailIndex;
import wulan.replication.Operation;

/** The segment on the heap that receives a store's operations. The store guards its writes. */
final class TailSegment extends Segment {
  /** An operation, its ID string and its entries in the map and the arrays. */
  private static final int RECORD_OVERHEAD_BYTES = 200;

  private final TailIndex index = new TailIndex();

  /** A record is put here last, which publishes its array elements to concurrent lookups. */
  private final Map<String, Integer> recordsById = new ConcurrentHashMap<>();

  private final AtomicInteger referenceCount = new AtomicInteger();
  private volatile Runnable releaseListener = () -> {};
  private volatile Operation[] records = new Operation[0];
  private volatile int[] docsByRecord = new int[0];
  private volatile int[] recordsByDoc = new int[0];
  private FixedBitSet rootDocs = new FixedBitSet(0);
  private int recordCount;
  private int tombstoneCount;
  private long recordBytes;

  /** Appends an operation. The caller deletes the write that it supersedes. */
  void addOperation(Operation operation, IndexSchema schema) throws IOException {
    byte[] source = operation.source();
    int rootDoc = NONE;
    if (source == null) {
      tombstoneCount++;
    } else {
      addBlock(operation, schema.parseDocument(operation), schema.getIndexAnalyzer());
      rootDoc = index.getDocCount() - 1;
      recordBytes += source.length;
    }
    if (recordCount == records.length) {
      records = ArrayUtil.grow(records);
      docsByRecord = Arrays.copyOf(docsByRecord, records.length);
    }
    records[recordCount] = operation;
    docsByRecord[recordCount] = rootDoc;
    recordsById.put(operation.id(), recordCount++);
    recordBytes += RECORD_OVERHEAD_BYTES + operation.id().length();
  }

  private void addBlock(Operation operation, List<Document> block, Analyzer analyzer)
      throws IOException {
    Document root = block.getLast();
    root.add(new StringField(MetaFields.ID, new BytesRef(operation.id()), Field.Store.NO));
    root.add(new NumericDocValuesField(MetaFields.PRIMARY_TERM, operation.primaryTerm()));
    root.add(new NumericDocValuesField(MetaFields.VERSION, operation.version()));
    String routing = operation.routing();
    if (routing != null) {
      root.add(new StringField(MetaFields.ROUTING, new BytesRef(routing), Field.Store.NO));
    }
    int endDoc = index.getDocCount() + block.size();
    if (endDoc > recordsByDoc.length) {
      recordsByDoc = ArrayUtil.grow(recordsByDoc, endDoc);
      rootDocs = FixedBitSet.ensureCapacity(rootDocs, recordsByDoc.length);
    }
    for (Document document : block) {
      document.add(new NumericDocValuesField(MetaFields.SEQ_NO, operation.seqNo()));
      recordsByDoc[index.getDocCount()] = document == root ? recordCount : NONE;
      index.addDocument(document, analyzer);
    }
    rootDocs.set(endDoc - 1);
  }

  long getMemoryBytes() {
    return recordCount == 0 ? 0 : recordBytes + index.getMemoryBytes();
  }

  @Override
  int findRecord(String id) {
    return recordsById.getOrDefault(id, NONE);
  }

  @Override
  Operation readRecord(int record, boolean includeSource) {
    return records[record];
  }

  @Override
  int getDoc(int record) {
    return docsByRecord[record];
  }

  @Override
  int getRecord(int doc) {
    return recordsByDoc[doc];
  }

  @Override
  long getSeqNo(int doc) {
    return records[recordsByDoc[doc]].seqNo();
  }

  @Override
  SegmentView.Content createContent() {
    int docCount = index.getDocCount();
    FixedBitSet visibleRoots =
        docCount == recordCount - tombstoneCount
            ? null
            : new FixedBitSet(
                Arrays.copyOf(rootDocs.getBits(), FixedBitSet.bits2words(docCount)), docCount);
    SegmentIndex view = index.createView();
    return new SegmentView.Content(
        recordCount,
        tombstoneCount,
        docCount,
        visibleRoots,
        recordBytes,
        (liveDocs, liveCount) -> new SegmentReader(view, liveDocs, liveCount));
  }

  @Override
  int getDocCount() {
    return index.getDocCount();
  }

  @Override
  int getRecordCount() {
    return recordCount;
  }

  /** Sets what runs when no segment list has this one any more. The caller holds a reference. */
  void setReleaseListener(Runnable listener) {
    releaseListener = listener;
  }

  @Override
  void retainReference() {
    referenceCount.incrementAndGet();
  }

  @Override
  void releaseReference() {
    if (referenceCount.decrementAndGet() == 0) {
      releaseListener.run();
    }
  }
}
