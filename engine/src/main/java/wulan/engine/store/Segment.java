package wulan.engine.store;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;
import wulan.replication.Operation;

/**
 * A contiguous range of a shard's history: <em>records</em>, which are writes and tombstones in
 * sequence number order, and a block of Lucene documents for each write.
 *
 * <p>The accessors are thread-safe. Deletions and {@link #createView} are guarded by the store.
 */
abstract sealed class Segment permits TailSegment, DiskSegment {
  /** Receives the records of a scan. */
  interface RecordConsumer {
    void acceptRecord(int record, Operation operation) throws IOException;
  }

  /** The result of a lookup that finds no record, or no document. */
  static final int NONE = -1;

  /** The source of a write whose source was not requested. */
  static final byte[] OMITTED_SOURCE = new byte[0];

  private FixedBitSet deletedDocs = new FixedBitSet(0);
  private int deletedDocCount;
  private int deletedWriteCount;
  private @Nullable SegmentView view;

  /** Returns the newest record of {@code id}, which can be a deleted write, or {@link #NONE}. */
  abstract int findRecord(String id) throws IOException;

  abstract Operation readRecord(int record, boolean includeSource) throws IOException;

  /** Passes {@code records} with their sources to {@code consumer}, in order. */
  void readRecords(FixedBitSet records, RecordConsumer consumer) throws IOException {
    records.forEach(
        0, records.length(), 0, record -> consumer.acceptRecord(record, readRecord(record, true)));
  }

  /** Returns the record's top-level document, or {@link #NONE} for a tombstone. */
  abstract int getDoc(int record) throws IOException;

  /** Returns the record of a top-level document, or {@link #NONE} for a nested one. */
  abstract int getRecord(int doc) throws IOException;

  /** Returns the sequence number of a top-level document. */
  abstract long getSeqNo(int doc) throws IOException;

  /** Returns the segment's current content, without regard to deletions. */
  abstract SegmentView.Content createContent();

  abstract int getDocCount();

  abstract int getRecordCount();

  /** Keeps the segment readable until a matching {@link #releaseReference}. */
  abstract void retainReference();

  abstract void releaseReference();

  /** Returns the first document of the block that ends with {@code rootDoc}. */
  final int findBlockStart(int rootDoc) throws IOException {
    int start = rootDoc;
    while (start > 0 && getRecord(start - 1) == NONE) {
      start--;
    }
    return start;
  }

  /** Deletes the documents of {@code record}, unless it is a tombstone or already deleted. */
  final void deleteRecord(int record) throws IOException {
    int rootDoc = getDoc(record);
    if (rootDoc == NONE) {
      return;
    }
    if (rootDoc >= deletedDocs.length()) {
      deletedDocs = FixedBitSet.ensureCapacity(deletedDocs, getDocCount());
    }
    if (!deletedDocs.get(rootDoc)) {
      int start = findBlockStart(rootDoc);
      deletedDocs.set(start, rootDoc + 1);
      deletedDocCount += rootDoc + 1 - start;
      deletedWriteCount++;
    }
  }

  /** Returns the same instance until a record is added or deleted. */
  final SegmentView createView() {
    SegmentView previous = view;
    boolean sameContent = previous != null && previous.content().recordCount() == getRecordCount();
    if (previous != null && sameContent && previous.deletedDocCount() == deletedDocCount) {
      return previous;
    }
    SegmentView.Content content =
        previous != null && sameContent ? previous.content() : createContent();
    view = new SegmentView(this, content, createLiveDocs(), deletedDocCount, deletedWriteCount);
    return view;
  }

  private @Nullable FixedBitSet createLiveDocs() {
    if (deletedDocCount == 0) {
      return null;
    }
    int docCount = getDocCount();
    long[] words = Arrays.copyOf(deletedDocs.getBits(), FixedBitSet.bits2words(docCount));
    FixedBitSet liveDocs = new FixedBitSet(words, docCount);
    liveDocs.flip(0, docCount);
    return liveDocs;
  }
}
