package wulan.replication.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import wulan.runtime.NodeRuntime;
import wulan.runtime.disk.CorruptDataException;
import wulan.runtime.disk.RecordFile;

/**
 * Remembers which processes started with all the corruption that the WAL has now. Whatever such a
 * process wrote is intact, so a copy that it received and that has no record is empty, not damaged.
 */
final class CorruptRangeFile {
  private static final int MAX_BOOT_COUNT = 64;

  /** Unreadable WAL positions. */
  record Range(long start, long end) {}

  record Content(List<Range> ranges, List<Long> bootIds) {}

  private CorruptRangeFile() {}

  /**
   * Durably adds this process, and returns the boot IDs that started with {@code ranges}. Blocks.
   */
  static List<Long> recordBoot(NodeRuntime runtime, List<Range> ranges) throws IOException {
    RecordFile<Content> file =
        new RecordFile<>(runtime.getDisk().openDirectory("wal"), "corruption", Content.class);
    List<Long> bootIds = new ArrayList<>(readBootIds(file, ranges));
    bootIds.add(runtime.getIdentity().bootId());
    if (bootIds.size() > MAX_BOOT_COUNT) {
      bootIds.removeFirst();
    }
    file.writeRecord(new Content(ranges, bootIds));
    return bootIds;
  }

  private static List<Long> readBootIds(RecordFile<Content> file, List<Range> ranges)
      throws IOException {
    try {
      Content content = file.readRecord();
      return content != null && content.ranges.containsAll(ranges) ? content.bootIds : List.of();
    } catch (CorruptDataException _) {
      return List.of(); // Every copy without records then counts as damaged, which is safe.
    }
  }
}
