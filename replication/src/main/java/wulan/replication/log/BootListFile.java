package wulan.replication.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.NodeRuntime;
import wulan.runtime.disk.RecordFile;

/**
 * The file {@code wal/boots}, which lists the recent processes that started with this WAL and with
 * all the corruption that it has now. The records of such a process are intact, and it wrote one
 * for each store with data. So a copy that it received and that has no record is empty.
 */
final class BootListFile {
  private static final Logger LOG = LoggerFactory.getLogger(BootListFile.class);
  private static final int MAX_BOOT_COUNT = 64;

  /** Unreadable WAL positions. */
  record Range(long start, long end) {}

  record Content(List<Range> corruptRanges, List<Long> bootIds) {}

  private BootListFile() {}

  /**
   * Durably adds this process, and returns the earlier ones that started with {@code
   * corruptRanges}. A process that is omitted after a failure proves no copy empty, which is safe.
   * Blocks.
   */
  static List<Long> recordBoot(NodeRuntime runtime, List<Range> corruptRanges) throws IOException {
    RecordFile<Content> file =
        new RecordFile<>(runtime.getDisk().openDirectory("wal"), "boots", Content.class);
    List<Long> earlierBootIds = readBootIds(file, corruptRanges);
    List<Long> bootIds = new ArrayList<>(earlierBootIds);
    bootIds.add(runtime.getIdentity().bootId());
    if (bootIds.size() > MAX_BOOT_COUNT) {
      bootIds.removeFirst();
    }
    try {
      file.writeRecord(new Content(corruptRanges, bootIds));
      file.reserveNextWrite();
    } catch (IOException exception) {
      LOG.warn("cannot write wal/boots: {}", exception.toString());
    }
    return earlierBootIds;
  }

  private static List<Long> readBootIds(RecordFile<Content> file, List<Range> corruptRanges)
      throws IOException {
    Content content = file.readRecordIfIntact();
    return content != null && content.corruptRanges.containsAll(corruptRanges)
        ? content.bootIds
        : List.of();
  }
}
