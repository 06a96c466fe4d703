package wulan.engine.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;
import wulan.engine.store.segment.DiskSegment;
import wulan.engine.store.segment.Segment;
import wulan.engine.store.value.ValueFileEntry;
import wulan.runtime.codec.Since;

/**
 * The content of a commit file.
 *
 * @param wallMillis the wall time of the last operation in format 1, and 0 in later formats
 * @param metadata the bytes that replication commits
 * @param elapsedMillis the shard's time at the last operation, against which tombstones expire
 * @param droppedSeqNo see {@link #computeDroppedSeqNo}; format 1 did not record it
 * @param nextOrigin the number of the next appended value file
 * @param garbageBytes an estimate of the bytes in {@code valueFiles} that no live record refers to
 */
record Manifest(
    long seqNo,
    long wallMillis,
    byte[] metadata,
    List<SegmentEntry> segments,
    @Since(2) long elapsedMillis,
    @Since(value = 2, defaultValue = "-2") long droppedSeqNo,
    @Since(2) List<ValueFileEntry> valueFiles,
    @Since(2) int nextOrigin,
    @Since(2) long garbageBytes) {
  /** A segment file. {@code liveDocs} is empty if all of its documents are live. */
  record SegmentEntry(String name, byte[] liveDocs) {
    static SegmentEntry describeSegment(String name, @Nullable FixedBitSet liveDocs) {
      long[] words = liveDocs == null ? new long[0] : liveDocs.getBits();
      ByteBuffer bytes = ByteBuffer.allocate(words.length * Long.BYTES);
      bytes.asLongBuffer().put(words);
      return new SegmentEntry(name, bytes.array());
    }

    void applyDeletions(DiskSegment segment) throws IOException {
      if (liveDocs.length == 0) {
        return;
      }
      long[] words = new long[liveDocs.length / Long.BYTES];
      ByteBuffer.wrap(liveDocs).asLongBuffer().get(words);
      FixedBitSet live = new FixedBitSet(words, segment.getDocCount());
      for (int doc = 0; doc < live.length(); doc++) {
        int record = live.get(doc) ? Segment.NONE : segment.getRecord(doc);
        if (record != Segment.NONE) {
          segment.deleteRecord(record);
        }
      }
    }
  }

  static final Manifest EMPTY = new Manifest(-1, 0, new byte[0], List.of(), 0, -1, List.of(), 0, 0);

  private static final long FORMAT_1_DROPPED_SEQ_NO = -2;

  /** Returns the sequence number above which no tombstone has been dropped. */
  long computeDroppedSeqNo() {
    return droppedSeqNo == FORMAT_1_DROPPED_SEQ_NO ? seqNo : droppedSeqNo;
  }

  List<String> listFileNames() {
    return Stream.concat(
            segments.stream().map(SegmentEntry::name),
            valueFiles.stream().map(ValueFileEntry::name))
        .toList();
  }

  /** Returns this commit with its values in {@code newValueFiles}, which hold no garbage. */
  Manifest withLiveValues(List<ValueFileEntry> newValueFiles) {
    return new Manifest(
        seqNo,
        0,
        metadata,
        segments,
        elapsedMillis,
        computeDroppedSeqNo(),
        newValueFiles,
        nextOrigin,
        0);
  }

  /** Returns a commit of the same operations in other files. */
  Manifest withFiles(
      List<SegmentEntry> newSegments, List<ValueFileEntry> newValueFiles, int newNextOrigin) {
    return new Manifest(
        seqNo,
        0,
        metadata,
        newSegments,
        elapsedMillis,
        computeDroppedSeqNo(),
        newValueFiles,
        newNextOrigin,
        garbageBytes);
  }
}
