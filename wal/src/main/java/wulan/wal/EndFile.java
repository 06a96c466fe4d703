package wulan.wal;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import wulan.runtime.disk.Disk;
import wulan.runtime.disk.RecordFile;

/**
 * The file {@code wal/end}, which stores where the last start found the end of the log. Without it,
 * a later start could replay a group that this one has discarded as a torn tail. Its space is
 * reserved, so it can be replaced on a full disk. Every method blocks; one caller at a time.
 */
final class EndFile {
  /**
   * In the log {@code logId}, the segments before {@code nextSegment} end at {@code position}. A
   * valid first group of a later segment takes precedence, because release 0.3.0 appends without
   * updating this record.
   */
  record ReplayedEnd(long logId, long nextSegment, long position) {}

  private final RecordFile<ReplayedEnd> file;
  private @Nullable ReplayedEnd storedEnd;

  /** Counts a corrupt or unreadable file as absent, because the segments are valid without it. */
  EndFile(Disk directory) throws IOException {
    file = new RecordFile<>(directory, "end", ReplayedEnd.class);
    storedEnd = file.readRecordIfIntact();
  }

  @Nullable ReplayedEnd findEnd() {
    return storedEnd;
  }

  /** Makes {@code end} durable, and reserves the space of the next value. */
  void storeEnd(ReplayedEnd end) throws IOException {
    if (!end.equals(storedEnd)) {
      file.writeRecord(end);
      storedEnd = end;
    }
    file.reserveNextWrite();
  }
}
