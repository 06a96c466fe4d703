package wulan.engine.store;

import java.util.List;
import wulan.engine.store.segment.DiskSegment;
import wulan.engine.store.segment.SegmentList;
import wulan.engine.store.segment.SegmentView;
import wulan.engine.store.value.ValueFileEntry;

/**
 * A store as of one sequence number. Closing it releases its files. {@link Manifest} describes the
 * components that it shares with a commit.
 *
 * @param views the segment files, then any tails that a flush has sealed, and last the open tail
 * @param catchingUp whether the views also have operations above {@code seqNo}, of a catch-up
 * @param replacedBytes the bytes of all files that have been replaced since the store was opened
 */
record Checkpoint(
    SegmentList segments,
    List<SegmentView> views,
    List<ValueFileEntry> valueFiles,
    long seqNo,
    long elapsedMillis,
    long droppedSeqNo,
    long garbageBytes,
    long replacedBytes,
    boolean catchingUp)
    implements AutoCloseable {
  /** Returns the leading views, which are those of segment files. */
  List<SegmentView> listDiskViews() {
    return views.stream().takeWhile(view -> view.segment() instanceof DiskSegment).toList();
  }

  @Override
  public void close() {
    segments.close();
  }
}
