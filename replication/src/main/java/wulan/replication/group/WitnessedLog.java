package wulan.replication.group;

import wulan.replication.log.ShardLog;

/**
 * How much of a primary's log the node's witnesses cover. They take the place of a replica while
 * the primary is the only in-sync copy. Data loop only.
 */
final class WitnessedLog {
  private final WalMarkWriter marks;
  private final ShardLog log;
  private final Runnable onProgress;
  private long requestedSeqNo = -1;
  private long markedSeqNo = -1;

  WitnessedLog(WalMarkWriter marks, ShardLog log, Runnable onProgress) {
    this.marks = marks;
    this.log = log;
    this.onProgress = onProgress;
  }

  /**
   * Requests a mark for the durable end of the log, and returns the highest sequence number that
   * may be committed meanwhile.
   */
  long advanceMark() {
    long durableSeqNo = log.getDurableSeqNo();
    if (durableSeqNo > requestedSeqNo) {
      requestedSeqNo = durableSeqNo;
      marks.awaitMark(
          () -> {
            markedSeqNo = durableSeqNo;
            onProgress.run();
          });
    }
    return markedSeqNo;
  }
}
