package wulan.engine.store.segment;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.DeletionLog;
import wulan.engine.index.FieldLengths;
import wulan.engine.index.LiveDocsView;

/**
 * A contiguous range of a shard's history: <em>records</em>, which are writes and tombstones in
 * sequence number order, and a block of Lucene documents for each write.
 *
 * <p>The accessors are thread-safe. Deletions and {@link #createView} are guarded by the store.
 */
public abstract sealed class Segment permits TailSegment, DiskSegment {
  /** Reads records, with their heads if {@code includeHead}. */
  public interface RecordReader {
    StoredRecord readRecord(int record, boolean includeHead) throws IOException;
  }

  /** The result of a lookup that finds no record, or no document. */
  public static final int NONE = -1;

  /** A file closes it with its last reference. That of a tail reserves no memory. */
  final FieldLengths fieldLengths = new FieldLengths();

  private FixedBitSet deletedDocs = new FixedBitSet(0);
  private DeletionLog deletionLog = new DeletionLog(0);
  private LiveDocsView.Base liveDocsBase = LiveDocsView.Base.EMPTY;
  private int deletedDocCount;
  private int deletedWriteCount;
  private @Nullable SegmentView view;

  /** Returns the newest record of {@code id}, which can be a deleted write, or {@link #NONE}. */
  public abstract int findRecord(String id) throws IOException;

  public abstract StoredRecord readRecord(int record, boolean includeHead) throws IOException;

  /**
   * Returns the record of a top-level document, with its head, for a request. It can throw a 429.
   */
  public StoredRecord readDocument(int doc) throws IOException {
    return readRecord(getRootRecord(doc), true);
  }

  /** As {@link #getRecord}, but throws unless {@code doc} is a top-level document. */
  public final int getRootRecord(int doc) throws IOException {
    int record = getRecord(doc);
    if (record == NONE) {
      throw new IllegalArgumentException("doc " + doc + " is not a top-level document");
    }
    return record;
  }

  String readWriteId(int record) throws IOException {
    return readRecord(record, false).getHeader().id();
  }

  /** Returns a reader for one thread, which is fastest for records in ascending order. */
  public abstract RecordReader openScanner();

  /** Returns the record's top-level document, or {@link #NONE} for a tombstone. */
  public abstract int getDoc(int record) throws IOException;

  /** Returns the record of a top-level document, or {@link #NONE} for a nested one. */
  public abstract int getRecord(int doc) throws IOException;

  /** Returns the segment's current content, without regard to deletions. */
  abstract SegmentView.Content createContent();

  public abstract int getDocCount();

  public abstract int getRecordCount();

  /** Keeps the segment readable until a matching {@link #releaseReference}. */
  public abstract void retainReference();

  public abstract void releaseReference();

  /** Returns the first document of the block that ends with {@code rootDoc}. */
  private int findBlockStart(int rootDoc) throws IOException {
    int start = rootDoc;
    while (start > 0 && getRecord(start - 1) == NONE) {
      start--;
    }
    return start;
  }

  /** Returns the sequence number of the write {@code record}. */
  public abstract long readSeqNo(int record) throws IOException;

  /** Deletes the documents of {@code record}. Returns false for a tombstone or a deleted write. */
  public final boolean deleteRecord(int record) throws IOException {
    int rootDoc = getDoc(record);
    if (rootDoc == NONE || isDeleted(rootDoc)) {
      return false;
    }
    if (rootDoc >= deletedDocs.length()) {
      deletedDocs = FixedBitSet.ensureCapacity(deletedDocs, getDocCount());
    }

    int start = findBlockStart(rootDoc);
    deletedDocs.set(start, rootDoc + 1);
    for (int doc = start; doc <= rootDoc; doc++) {
      deletionLog.addDoc(doc);
    }
    deletedDocCount += rootDoc + 1 - start;
    deletedWriteCount++;
    return true;
  }

  /** Deletes from this merge of {@code inputs} what has been deleted since those views. */
  public final void repeatDeletions(List<SegmentView> inputs) throws IOException {
    for (SegmentView input : inputs) {
      Segment segment = input.segment();
      if (segment.deletedDocCount == input.deletedDocCount()) {
        continue;
      }
      segment.deletedDocs.forEach(
          0,
          segment.deletedDocs.length(),
          0,
          doc -> {
            int record = input.isLive(doc) ? segment.getRecord(doc) : NONE;
            if (record != NONE) {
              deleteRecord(findRecord(segment.readWriteId(record)));
            }
          });
    }
  }

  /** Adopts the deletions of {@code source}, which has the same documents. */
  public final void copyDeletions(Segment source) {
    deletedDocs = source.deletedDocs.clone();
    deletedDocCount = source.deletedDocCount;
    deletionLog = new DeletionLog(deletedDocCount);
    liveDocsBase = LiveDocsView.Base.EMPTY;
    deletedWriteCount = source.deletedWriteCount;
  }

  /** Returns whether {@code doc} is deleted. */
  final boolean isDeleted(int doc) {
    return doc < deletedDocs.length() && deletedDocs.get(doc);
  }

  /** Returns the same instance until a record is added or deleted. */
  public final SegmentView createView() {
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

  private @Nullable LiveDocsView createLiveDocs() {
    if (deletedDocCount == 0) {
      return null;
    }
    DeletionLog.View deletions = deletionLog.createView();
    if (liveDocsBase.position() < deletions.start()) {
      liveDocsBase = new LiveDocsView.Base(deletedDocs.clone(), deletedDocCount);
    }
    return new LiveDocsView(liveDocsBase, deletions, getDocCount());
  }
}
