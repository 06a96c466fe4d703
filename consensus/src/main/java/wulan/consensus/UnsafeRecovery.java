package wulan.consensus;

import java.io.IOException;
import java.util.List;
import wulan.runtime.NodeId;
import wulan.runtime.disk.Disk;

/** Restores a group whose quorum of disks is gone for good, at the risk of losing entries. */
public final class UnsafeRecovery {
  /** Puts the new term past any that the lost voters can have reached. */
  private static final long TERM_INCREMENT = 1000;

  private UnsafeRecovery() {}

  /**
   * Makes the stopped node {@code nodeId} the only voter, and returns the last index that it had.
   * Committed entries that it lacks are lost. The other voters must only return with empty disks.
   */
  public static long forceSoleVoter(Disk dataDirectory, NodeId nodeId) throws IOException {
    FrameFile<LogRecord> file = RaftStorage.openFile(dataDirectory);
    List<LogRecord> records = file.readRecords().records();
    RaftLog log = new RaftLog();
    records.forEach(log::replayRecord);
    Configuration configuration = log.getConfiguration();
    if (configuration == null || !configuration.containsNode(nodeId)) {
      throw new IOException("the data directory does not hold the Raft log of a voter");
    }
    long lastIndex = log.getLastIndex();
    long term = records.getLast().term() + TERM_INCREMENT;
    List<Member> voters =
        configuration.voters().stream().filter(voter -> voter.id().equals(nodeId)).toList();
    log.appendEntry(
        new LogEntry(
            term, lastIndex + 1, new Configuration(configuration.groupId(), voters), new byte[0]));
    long firstIndex = log.getSnapshotIndex() + 1;
    file.writeRecord(
        new LogRecord(
            RaftStorage.computeNextSequence(records.getLast().sequence(), term, 0),
            term,
            nodeId,
            MarkTargets.NONE,
            null,
            log.getSnapshot(),
            firstIndex,
            log.copyEntries(firstIndex, log.getLastIndex(), Long.MAX_VALUE)),
        true);
    return lastIndex;
  }
}
