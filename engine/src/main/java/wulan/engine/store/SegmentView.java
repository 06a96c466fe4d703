package wulan.engine.store;

import java.io.IOException;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * A segment at one point in time. Immutable.
 *
 * @param liveDocs null if no document is deleted
 */
record SegmentView(
    Segment segment,
    Content content,
    @Nullable FixedBitSet liveDocs,
    int deletedDocCount,
    int deletedWriteCount) {
  /** Creates a reader that needs no closing and is valid while the segment is retained. */
  interface ReaderFactory {
    LeafReader openReader(@Nullable FixedBitSet liveDocs, int liveCount);
  }

  /**
   * The records and documents of a segment, deleted ones included.
   *
   * @param rootDocs the top-level documents, or null if there are no nested ones
   * @param sizeBytes the file's length, or an estimate of it for the tail
   */
  record Content(
      int recordCount,
      int tombstoneCount,
      int docCount,
      @Nullable FixedBitSet rootDocs,
      long sizeBytes,
      ReaderFactory readerFactory) {}

  int getLiveDocCount() {
    return content.docCount() - deletedDocCount;
  }

  int getLiveWriteCount() {
    return content.recordCount() - content.tombstoneCount() - deletedWriteCount;
  }

  boolean isLive(int doc) {
    return liveDocs == null || liveDocs.get(doc);
  }

  /** Returns whether {@code record} is a tombstone, or a write that is not deleted. */
  boolean isRecordLive(int record) throws IOException {
    int doc = segment.getDoc(record);
    return doc == Segment.NONE || isLive(doc);
  }

  /** Returns false if a merge would have to copy a record that is known to be corrupt. */
  boolean isMergeable() throws IOException {
    int record = segment instanceof DiskSegment file ? file.getCorruptRecord() : Segment.NONE;
    return record == Segment.NONE || !isRecordLive(record);
  }

  /** Requires at least one live document. */
  LeafReader openReader() {
    return content.readerFactory().openReader(liveDocs, getLiveDocCount());
  }
}
