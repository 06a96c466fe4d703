package wulan.wal;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.codec.UnsupportedFormatException;
import wulan.runtime.disk.DiskFile;
import wulan.wal.EndFile.ReplayedEnd;

/**
 * Reads the segments of one log at startup. Groups are written one fsync at a time and name their
 * predecessor's end. So an invalid group at the end is a torn tail, and a valid group or a {@link
 * ReplayedEnd} that follows a gap proves corruption. A group with parity is invalid only if two of
 * its blocks are. Every method blocks.
 */
final class SegmentReplay {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentReplay.class);

  private final NavigableMap<Long, DiskFile> segments;
  private final long logId;
  private final @Nullable ReplayedEnd storedEnd;
  private final WriteAheadLog.Visitor visitor;
  private @Nullable Group lastGroup;
  private @Nullable IOException readFailure;

  /** The number of positions after {@link #lastGroup} at which a read has failed. */
  private int unreadableCount;

  /** Whether a read has failed at a position before {@link #lastGroup}. */
  private boolean hasUnreadableRange;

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
      // One block hides no group with parity, which every group after the first such one has.
      if (lastGroup == null || unreadableCount > (lastGroup.hasParity() ? 1 : 0)) {
        throw readFailure; // It can hide the end of the log, which would look like a torn write.
      } else if (hasUnreadableRange) {
        visitor.onReadFailure(readFailure);
      }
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
      hasUnreadableRange |= unreadableCount > 0;
      unreadableCount = 0;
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
  private long findContinuedPosition(long segment) throws IOException {
    for (Map.Entry<Long, DiskFile> entry : segments.tailMap(segment, false).entrySet()) {
      Group group =
          filterGroup(
              Group.findOrRestoreGroup(
                  entry.getValue(), Positions.encodePosition(entry.getKey(), 0)));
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
      Group group = Group.readGroup(file, position);
      return group != null ? filterGroup(group) : restoreGroup(file, position);
    } catch (UnsupportedFormatException exception) {
      throw exception;
    } catch (IOException exception) {
      Group restored = restoreGroup(file, position);
      if (restored != null) {
        return restored;
      }
      unreadableCount++;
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

  /**
   * Restores a group from its parity, and writes it again, if one can start at {@code position}.
   */
  private @Nullable Group restoreGroup(DiskFile file, long position) throws IOException {
    Group group =
        Positions.getOffset(position) == 0 || position == getIntactEnd()
            ? filterGroup(Group.restoreGroup(file, position))
            : null;
    if (group != null) {
      LOG.warn("the WAL group at position {} is restored from its parity", position);
      try {
        group.writeTo(file);
        file.syncFile();
      } catch (IOException exception) {
        LOG.warn("cannot write the restored group: {}", exception.toString());
      }
    }
    return group;
  }

  private @Nullable Group findGroup(DiskFile file, long position) {
    return filterGroup(Group.findGroup(file, position));
  }

  /** A recycled file can have valid groups of another log at the same positions. */
  private @Nullable Group filterGroup(@Nullable Group group) {
    return group != null && group.logId == logId ? group : null;
  }
}
