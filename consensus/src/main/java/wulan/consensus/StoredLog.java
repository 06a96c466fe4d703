package wulan.consensus;

import java.io.IOException;
import java.util.List;
import wulan.runtime.disk.Disk;

/** The content of a stopped voter's log file. Its last entries need not be committed. */
public record StoredLog(Snapshot snapshot, List<LogEntry> entries) {
  /** Reads the log in {@code dataDirectory}, and changes no file. Blocks. */
  public static StoredLog readLog(Disk dataDirectory) throws IOException {
    RaftLog log = new RaftLog();
    RaftStorage.openFile(dataDirectory).readRecords().records().forEach(log::replayRecord);
    return new StoredLog(
        log.getSnapshot(),
        log.copyEntries(log.getSnapshotIndex() + 1, log.getLastIndex(), Long.MAX_VALUE));
  }
}
