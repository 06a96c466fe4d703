package wulan.wal;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;
import wulan.runtime.codec.UnsupportedFormatException;
import wulan.runtime.disk.DiskFile;
import wulan.wal.EndFile.ReplayedEnd;

/**
 * Reads the segments of one log at startup. Groups are written one fsync at a time and name their
 * predecessor's end. So an invalid group at the end is a torn tail, and a valid group or a {@link
 * ReplayedEnd} that follows a gap proves corruption. Every method blocks.
 */
final class SegmentReplay {
  private final NavigableMap<Long, DiskFile> segments;
  private final long logId;
  private final @Nullable ReplayedEnd storedEnd;
  private final WriteAheadLog.Visitor visitor;
  private @Nullable Group lastGroup;
  private @Nullable IOException readFailure;
  private long unreadablePosition = -1;

  /** {@code storedEnd} is null unless an earlier process has stored one for {@code logId}. */
  SegmentReplay(
      NavigableMap<Long, DiskFile> segments,
      long logId,
      @Nullable ReplayedEnd storedEnd,
      WriteAheadLog.Visitor visitor) {
    this.segments = segments;
    this.logId = logId;
    this.storedEnd = storedEnd;
    this.visitor = visitor;
  }

  /** Passes all records to the visitor, and returns the durable end of the log, or 0. */
  long replaySegments() throws IOException {
    for (Map.Entry<Long, DiskFile> entry : segments.entrySet()) {
      replaySegment(entry.getKey(), entry.getValue());
    }
    if (readFailure != null) {
      if (lastGroup == null || unreadablePosition > lastGroup.position) {
        throw readFailure; // It can hide the end of the log, which would look like a torn write.
      }
      visitor.onReadFailure(readFailure);
    }
    if (lastGroup != null) {
      // After a kill or a failed fsync, the last group can be only in the page cache, even marked
      // clean.
      DiskFile lastFile = requireNonNull(segments.get(Positions.getSegment(lastGroup.position)));
      lastGroup.writeTo(lastFile);
      lastFile.syncFile();
    }
    if (storedEnd != null && !segments.isEmpty() && storedEnd.position() > getIntactEnd()) {
      visitor.onCorruption(getIntactEnd(), storedEnd.position());
      return storedEnd.position();
    }
    return lastGroup == null ? 0 : lastGroup.getEndPosition();
  }

  private void replaySegment(long segment, DiskFile file) throws IOException {
    long endPosition =
        Math.min(Positions.encodePosition(segment, file.getSize()), findContinuedPosition(segment));
    long position = Positions.encodePosition(segment, 0);
    while (position + Group.BLOCK_BYTES <= endPosition) {
      Group group = readGroup(file, position);
      if (group == null) {
        position += Group.BLOCK_BYTES;
        continue;
      }
      long intactEnd = getIntactEnd();
      if (group.previousEnd > intactEnd) {
        visitor.onCorruption(intactEnd, group.previousEnd);
      } else if (lastGroup != null && group.previousEnd < intactEnd) {
        visitor.onCorruption(group.previousEnd, intactEnd);
      }
      group.visitRecords(visitor::onRecord);
      lastGroup = group;
      position = group.getEndPosition();
    }
    for (Group group = findGroup(file, position);
        group != null;
        group = findGroup(file, group.getEndPosition())) {
      group.visitRecords((_, record) -> visitor.onDiscardedRecord(record));
    }
  }

  private long getIntactEnd() {
    return lastGroup != null
        ? lastGroup.getEndPosition()
        : Positions.encodePosition(segments.firstKey(), 0);
  }

  /**
   * Returns the position from which the log continued after {@code segment}, or {@link
   * Long#MAX_VALUE} if nothing names one. An earlier process has discarded what follows it as a
   * torn tail, even if that is valid now.
   */
  private long findContinuedPosition(long segment) {
    for (Map.Entry<Long, DiskFile> entry : segments.tailMap(segment, false).entrySet()) {
      Group group = findGroup(entry.getValue(), Positions.encodePosition(entry.getKey(), 0));
      if (group != null) {
        return group.previousEnd;
      }
    }
    return storedEnd != null && segment < storedEnd.nextSegment()
        ? storedEnd.position()
        : Long.MAX_VALUE;
  }

  /** Returns null unless a valid group starts at {@code position}, and records a failed read. */
  private @Nullable Group readGroup(DiskFile file, long position) throws IOException {
    try {
      return filterGroup(Group.readGroup(file, position));
    } catch (UnsupportedFormatException exception) {
      throw exception;
    } catch (IOException exception) {
      unreadablePosition = position;
      readFailure =
          new IOException(
              "cannot read offset %d of wal/%s: %s"
                  .formatted(
                      Positions.getOffset(position),
                      SegmentFiles.formatName(Positions.getSegment(position)),
                      exception.getMessage()),
              exception);
      return null;
    }
  }

  private @Nullable Group findGroup(DiskFile file, long position) {
    return filterGroup(Group.findGroup(file, position));
  }

  /** A recycled file can have valid groups of another log at the same positions. */
  private @Nullable Group filterGroup(@Nullable Group group) {
    return group != null && group.logId == logId ? group : null;
  }
}
