package wulan.consensus;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.NodeId;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.codec.Since;
import wulan.runtime.disk.Disk;
import wulan.runtime.disk.RecordFile;
import wulan.runtime.network.NodeAddress;

/**
 * An operator's confirmation, on the disk of a stopped sole voter, that no process runs on another
 * copy of that disk. Without it, the voter is not admitted at a new address.
 *
 * @param sequence that of the log's last record. An admitted voter writes the next one, so the
 *     consent covers one move, and no later copy of the directory
 */
@Since(4)
public record MoveConsent(long sequence) {
  /** Stores the consent of the sole voter {@code nodeId}, and returns its last address. Blocks. */
  public static Member confirmMove(Disk dataDirectory, NodeId nodeId) throws IOException {
    List<LogRecord> records = RaftStorage.openFile(dataDirectory).readRecords().records();
    Configuration configuration = findConfiguration(records);
    Member voter = configuration == null ? null : configuration.findVoter(nodeId);
    if (configuration == null || voter == null || configuration.voters().size() > 1) {
      throw new IOException(
          "the data directory must be that of a cluster's only master; for any other node, pass its name and --url instead of --data-dir");
    }
    openFile(dataDirectory)
        .writeRecord(new MoveConsent(records.getLast().sequence()), FormatVersions.MIN_CLUSTER);
    return voter;
  }

  /**
   * Returns the address at which the stopped voter {@code nodeId} needs no consent, or null if its
   * log is damaged or lacks it. Blocks, and changes no file.
   */
  public static @Nullable NodeAddress readVoterAddress(Disk dataDirectory, NodeId nodeId)
      throws IOException {
    FrameFile.Content<LogRecord> content = RaftStorage.openFile(dataDirectory).readRecords();
    Configuration configuration = content.damaged() ? null : findConfiguration(content.records());
    Member voter = configuration == null ? null : configuration.findVoter(nodeId);
    return voter == null ? null : voter.address();
  }

  /** Returns whether the disk has a consent for the log that ends in {@code sequence}. Blocks. */
  static boolean isConfirmed(Disk dataDirectory, long sequence) throws IOException {
    return new MoveConsent(sequence).equals(openFile(dataDirectory).readRecord());
  }

  private static @Nullable Configuration findConfiguration(List<LogRecord> records) {
    RaftLog log = new RaftLog();
    records.forEach(log::replayRecord);
    return log.getConfiguration();
  }

  private static RecordFile<MoveConsent> openFile(Disk dataDirectory) throws IOException {
    return new RecordFile<>(dataDirectory.openDirectory("master"), "move", MoveConsent.class);
  }
}
