package wulan.replication.recovery;

import wulan.replication.group.ReplicaProgress;

/**
 * Slows the writes of a shard to half of the rate at which one recovering copy advances, so that
 * the copy catches up even with an import that saturates the primary. It is a token bucket of
 * operations, which ordinary traffic never empties. A copy that does not advance slows nothing.
 * Data loop only.
 */
public final class RecoveryBackpressure {
  public static final long BURST_OPERATION_COUNT = ReplicaProgress.MAX_APPLY_LAG;
  public static final int MAX_IDLE_TICKS = 30;

  private long copySeqNo = -1;
  private int idleTicks = MAX_IDLE_TICKS;

  /** The end of the primary's log at which further writes wait. */
  private long limitSeqNo;

  /**
   * Records how far the copy is, or -1 if that is unknown, while the log ends at {@code lastSeqNo}.
   */
  public void recordTick(long reachedSeqNo, long lastSeqNo) {
    long maxLimitSeqNo = lastSeqNo + BURST_OPERATION_COUNT;
    long gainedCount = Math.max(0, reachedSeqNo - copySeqNo);
    limitSeqNo =
        idleTicks >= MAX_IDLE_TICKS
            ? maxLimitSeqNo
            : Math.min(maxLimitSeqNo, limitSeqNo + gainedCount / 2);
    copySeqNo += gainedCount;
    idleTicks = gainedCount > 0 ? 0 : Math.min(MAX_IDLE_TICKS, idleTicks + 1);
  }

  /** Returns whether writes must wait while the primary's log ends at {@code lastSeqNo}. */
  public boolean delaysWrites(long lastSeqNo) {
    return idleTicks < MAX_IDLE_TICKS && lastSeqNo >= limitSeqNo;
  }

  /** Forgets the copy's progress, once it has caught up. */
  void resetProgress() {
    idleTicks = MAX_IDLE_TICKS;
  }
}
