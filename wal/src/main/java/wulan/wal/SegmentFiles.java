package wulan.wal;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.disk.Disk;
import wulan.runtime.disk.DiskFile;

/**
 * The log's files: segments by sequence number, and a spare with allocated blocks, so that an fsync
 * of the next segment writes no file system metadata. Every method blocks and is thread-safe.
 */
final class SegmentFiles {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentFiles.class);
  private static final String SEGMENT_PREFIX = "segment-";
  private static final String SPARE_NAME = "spare";

  /**
   * A segment is released only after the spare has been replaced, so it waits under this name.
   * Otherwise every spare would be filled with zeros, which doubles the bytes that the log writes.
   */
  private static final String NEXT_SPARE_NAME = "spare.next";

  private static final String UNFINISHED_SPARE_NAME = "spare.tmp";
  private static final int ZERO_CHUNK_BYTES = 256 * 1024;

  private final Disk disk;
  private final int segmentBytes;
  private final NavigableMap<Long, DiskFile> segments = new ConcurrentSkipListMap<>();

  SegmentFiles(Disk disk, int segmentBytes) throws IOException {
    this.disk = disk;
    this.segmentBytes = segmentBytes;
    for (String name : disk.listFiles()) {
      if (name.startsWith(SEGMENT_PREFIX)) {
        segments.put(Long.parseLong(name.substring(SEGMENT_PREFIX.length())), disk.openFile(name));
      }
    }
    disk.syncDirectory();
  }

  NavigableMap<Long, DiskFile> getSegments() {
    return segments;
  }

  /**
   * Keeps the segments of the log with the lowest ID, and returns that ID, or nothing if no segment
   * has a valid group. A directory has several logs if an operator has copied the original one into
   * its replacement. The segments of the others are renamed, and never read or deleted.
   */
  OptionalLong selectOldestLog() throws IOException {
    Map<Long, Long> logIdsBySegment = new TreeMap<>();
    for (Map.Entry<Long, DiskFile> entry : segments.entrySet()) {
      findLogId(entry.getKey(), entry.getValue())
          .ifPresent(logId -> logIdsBySegment.put(entry.getKey(), logId));
    }
    if (logIdsBySegment.isEmpty()) {
      return OptionalLong.empty();
    }
    long oldestLogId = Collections.min(logIdsBySegment.values());
    for (Map.Entry<Long, Long> entry : logIdsBySegment.entrySet()) {
      if (entry.getValue() != oldestLogId) {
        String name = formatName(entry.getKey());
        String newName = "replaced-" + Long.toHexString(entry.getValue()) + "-" + name;
        LOG.warn(
            "wal/{} belongs to a later log than the segments that were copied into wal; it is renamed to {} and not replayed",
            name,
            newName);
        requireNonNull(segments.remove(entry.getKey())).close();
        disk.renameFile(name, newName);
        disk.syncDirectory();
      }
    }
    return OptionalLong.of(oldestLogId);
  }

  private static OptionalLong findLogId(long segment, DiskFile file) throws IOException {
    for (long offset = 0, size = file.getSize(); offset < size; offset += Group.BLOCK_BYTES) {
      long position = Positions.encodePosition(segment, offset);
      Group group =
          offset == 0 ? Group.findOrRestoreGroup(file, position) : Group.findGroup(file, position);
      if (group != null) {
        return OptionalLong.of(group.logId);
      }
    }
    return OptionalLong.empty();
  }

  /**
   * Returns a segment, first creating it, with a durable name, if it is new. One caller at a time.
   */
  DiskFile openSegment(long segment) throws IOException {
    DiskFile file = segments.get(segment);
    if (file == null) {
      if (hasSpare()) {
        disk.renameFile(SPARE_NAME, formatName(segment));
      }
      file = disk.openFile(formatName(segment));
      try {
        disk.syncDirectory();
      } catch (IOException exception) {
        file.close();
        throw exception;
      }
      segments.put(segment, file);
    }
    return file;
  }

  /**
   * Drops the segments before the last of {@code retainedSegments} that are not among them, and
   * leaves a spare. One caller at a time.
   */
  void recycleSegments(NavigableSet<Long> retainedSegments) throws IOException {
    for (Map.Entry<Long, DiskFile> entry : segments.headMap(retainedSegments.last()).entrySet()) {
      if (retainedSegments.contains(entry.getKey())) {
        continue;
      }
      long size = entry.getValue().getSize();
      String spareName = hasSpare() ? NEXT_SPARE_NAME : SPARE_NAME;
      if (size >= segmentBytes && size <= 2L * segmentBytes && !hasFile(spareName)) {
        disk.renameFile(formatName(entry.getKey()), spareName);
      } else {
        disk.deleteFile(formatName(entry.getKey()));
      }
      // Only now, so that the next call repeats a failed removal instead of skipping the file.
      segments.remove(entry.getKey());
      entry.getValue().close();
      // Oldest first, each one durably: a gap between surviving segments would read as corruption.
      disk.syncDirectory();
    }
    if (hasSpare()) {
      return;
    }
    if (hasFile(NEXT_SPARE_NAME)) {
      disk.renameFile(NEXT_SPARE_NAME, SPARE_NAME);
    } else {
      allocateSpare();
    }
  }

  void close() throws IOException {
    for (DiskFile file : segments.values()) {
      file.close();
    }
  }

  private void allocateSpare() throws IOException {
    try (DiskFile file = disk.openFile(UNFINISHED_SPARE_NAME)) {
      byte[] zeros = new byte[Math.min(segmentBytes, ZERO_CHUNK_BYTES)];
      for (long offset = 0; offset < segmentBytes; offset += zeros.length) {
        file.writeBytes(offset, ByteBuffer.wrap(zeros));
      }
      file.syncFile();
    } catch (IOException exception) {
      disk.deleteFile(UNFINISHED_SPARE_NAME); // It would take the last free bytes of a full disk.
      throw exception;
    }
    disk.renameFile(UNFINISHED_SPARE_NAME, SPARE_NAME);
  }

  private boolean hasSpare() throws IOException {
    return hasFile(SPARE_NAME);
  }

  private boolean hasFile(String name) throws IOException {
    return disk.listFiles().contains(name);
  }

  static String formatName(long segment) {
    return String.format(Locale.ROOT, "%s%010d", SEGMENT_PREFIX, segment);
  }
}
