package wulan.engine.store.segment;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;
import wulan.engine.document.IndexSchema;
import wulan.engine.index.Column;
import wulan.engine.index.LiveDocsView;
import wulan.engine.index.LiveDocuments;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.SegmentReader;
import wulan.engine.index.format.StoredIndex;
import wulan.engine.store.MetaFields;
import wulan.engineapi.store.LostDocumentException;

/**
 * A segment at one point in time. Immutable.
 *
 * @param liveDocsView null if no document is deleted
 */
public record SegmentView(
    Segment segment,
    Content content,
    @Nullable LiveDocsView liveDocsView,
    int deletedDocCount,
    int deletedWriteCount) {
  /** The index of a segment. A tail inverts each of its fields when that is first read. */
  public interface IndexSource {
    SegmentIndex getIndex();

    /** Returns the column {@link MetaFields#SEQ_NO}. */
    default Column getSeqNos() throws IOException {
      return requireNonNull(getIndex().findColumn(MetaFields.SEQ_NO));
    }

    /** Returns false if no document has an ignored value or lacks an indexed one. */
    default boolean mayHaveIgnoredValues() throws IOException {
      return getIndex().findTerms(IndexSchema.IGNORED_FIELD) != null
          || getIndex().findTerms(MetaFields.UNINDEXED_PATHS) != null;
    }
  }

  /**
   * The records and documents of a segment, deleted ones included.
   *
   * @param rootDocs the top-level documents, or null if there are no nested ones
   * @param sizeBytes the file's length, or an estimate of it for the tail
   * @param headBytes the total length of the heads before compression
   * @param indexSource valid while the segment is retained; can be null if there is no document
   */
  public record Content(
      int recordCount,
      int tombstoneCount,
      int docCount,
      @Nullable FixedBitSet rootDocs,
      long sizeBytes,
      long headBytes,
      @Nullable IndexSource indexSource) {}

  /** Returns null if no document is deleted. The caller does not modify the result. */
  public @Nullable FixedBitSet liveDocs() {
    return liveDocsView == null ? null : liveDocsView.getBits();
  }

  public int getLiveDocCount() {
    return content.docCount() - deletedDocCount;
  }

  public int getLiveWriteCount() {
    return content.recordCount() - content.tombstoneCount() - deletedWriteCount;
  }

  /** Returns a view for searches in which only {@code docs}, a part of the live ones, are live. */
  public SegmentView restrictDocuments(FixedBitSet docs) {
    return new SegmentView(
        segment,
        content,
        new LiveDocsView(docs),
        content.docCount() - docs.cardinality(),
        deletedWriteCount);
  }

  public boolean isLive(int doc) {
    return liveDocsView == null || liveDocsView.getBits().get(doc);
  }

  /** Like {@link #isLive}, for a caller that tests only a few documents of this view. */
  public boolean isSingleDocLive(int doc) {
    return liveDocsView == null || liveDocsView.containsDoc(doc);
  }

  /** Returns whether {@code record} is a tombstone, or a write that is not deleted. */
  public boolean isRecordLive(int record) throws IOException {
    int doc = segment.getDoc(record);
    return doc == Segment.NONE || isLive(doc);
  }

  public boolean isLiveWrite(int record) throws IOException {
    int doc = segment.getDoc(record);
    return doc != Segment.NONE && isLive(doc);
  }

  /** Receives a large value and the ID of its document. */
  public interface ValueVisitor {
    void visitValue(StoredValue value, String documentId) throws IOException;
  }

  /** Visits the large values that the live documents refer to. Layout 2 has none. */
  public void visitLiveValues(ValueVisitor visitor) throws IOException {
    Segment.RecordReader scanner = segment.openScanner();
    for (int record = 0; record < content.recordCount() && !isLayout2(); record++) {
      if (isLiveWrite(record)) {
        StoredRecord stored;
        try {
          stored = scanner.readRecord(record, false);
        } catch (LostDocumentException _) {
          // The references are lost with the header, so the values are garbage.
          continue;
        }
        for (StoredValue value : stored.getValues()) {
          visitor.visitValue(value, stored.getHeader().id());
        }
      }
    }
  }

  /** Returns the total length of the segment files among {@code views}. */
  public static long sumFileBytes(List<SegmentView> views) {
    return views.stream()
        .filter(view -> view.segment() instanceof DiskSegment)
        .mapToLong(view -> view.content().sizeBytes())
        .sum();
  }

  /** Returns false if a merge with {@code policy} would fail on a known corrupt record. */
  public boolean isMergeable(LossPolicy policy) throws IOException {
    if (!(segment instanceof DiskSegment file)) {
      return true;
    }
    int record = file.getCorruptRecord();
    return record == Segment.NONE || !isRecordLive(record) || policy.coversRecord(file, record);
  }

  /** Returns whether release 0.1.0 wrote the segment, which only a conversion may then merge. */
  public boolean isLayout2() {
    return segment instanceof DiskSegment file && file.isLayout2();
  }

  /** Returns the share of {@code totalBytes} that the live documents have on average. */
  public long estimateLiveBytes(long totalBytes) {
    return content.docCount() == 0
        ? totalBytes
        : (long) ((double) totalBytes * getLiveDocCount() / content.docCount());
  }

  /**
   * Returns whether {@code views} have a later record of {@code id} than {@code record} of the
   * first of them.
   */
  public static boolean isSuperseded(List<SegmentView> views, int record, String id)
      throws IOException {
    return views.getFirst().findRecord(id) != record
        || containsId(views.subList(1, views.size()), id);
  }

  static boolean containsId(List<SegmentView> views, String id) throws IOException {
    for (SegmentView view : views) {
      if (view.findRecord(id) != Segment.NONE) {
        return true;
      }
    }
    return false;
  }

  /** Returns the newest record of {@code id} that the segment had at the time of this view. */
  private int findRecord(String id) throws IOException {
    return segment instanceof TailSegment tail
        ? tail.findRecordBefore(id, content.recordCount())
        : segment.findRecord(id);
  }

  /** Like {@link #openReader}, requires at least one document. */
  public SegmentIndex getIndex() {
    return getIndexSource().getIndex();
  }

  /** Like {@link #openReader}, requires at least one document. */
  public IndexSource getIndexSource() {
    return requireNonNull(content.indexSource());
  }

  /** Returns the index of a segment file in the current layout, or null. */
  public @Nullable StoredIndex findStoredIndex() {
    return segment instanceof DiskSegment
            && content.indexSource() != null
            && getIndex() instanceof StoredIndex stored
        ? stored
        : null;
  }

  /** Returns a reader for searches, which needs no closing; see {@link GuardedIndex}. */
  public LeafReader openReader() throws IOException {
    return new SegmentReader(
        IncompleteDocuments.guardIndex(this),
        liveDocsView == null
            ? null
            : new LiveDocuments(
                liveDocsView.getBits(), segment.fieldLengths, liveDocsView.findDeletions()),
        getLiveDocCount());
  }
}
