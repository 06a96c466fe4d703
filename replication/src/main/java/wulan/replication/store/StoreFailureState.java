package wulan.replication.store;

import wulan.replication.log.ShardLog;
import wulan.runtime.Backoff;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/**
 * The failures of one copy's store, and the rules for when it is opened again or discarded. Data
 * loop only.
 */
public final class StoreFailureState {
  private static final Backoff BACKOFF = new Backoff(Nanos.ofMillis(500), Nanos.ofSeconds(10));

  /** A store whose reads fail for this long, without a successful open, counts as damaged. */
  private static final long PERSISTENT_READ_FAILURE_NANOS = Nanos.ofSeconds(30);

  private final long bootId;

  /** The allocation under which the store last failed, or 0. */
  private long failedAllocationId;

  /** While {@link #unopenable}, the allocation under which that was first found. */
  private long unopenableAllocationId;

  private boolean failing;

  /** Whether the last failure found the store's files damaged. */
  private boolean corrupt;

  /** Whether the last attempt to open the store found its files corrupt. */
  private boolean unopenable;

  /** Whether the store failed on a corrupt WAL record, and has not been opened since. */
  private boolean logCorrupt;

  /** When the read failures since the last successful open become persistent. */
  private long persistentFromNanos = Long.MAX_VALUE;

  private int retryCount;
  private long retryNanos;

  public StoreFailureState(long bootId) {
    this.bootId = bootId;
  }

  public boolean isFailing() {
    return failing;
  }

  public boolean isFailingAs(ShardCopy copy) {
    return failing && failedAllocationId == copy.allocationId();
  }

  public boolean isUnopenable() {
    return unopenable;
  }

  /** Returns whether {@code failure} is corruption, or a read error that has become persistent. */
  boolean showsDamage(WulanException failure, long nowNanos) {
    return StoreFailures.isCorruption(failure)
        || (failure.hasType(StoreFailures.READ_FAILED) && nowNanos >= persistentFromNanos);
  }

  public void recordFailure(WulanException failure, long allocationId, long nowNanos) {
    failing = true;
    corrupt |= showsDamage(failure, nowNanos);
    if (failure.hasType(StoreFailures.READ_FAILED)) {
      persistentFromNanos = Math.min(persistentFromNanos, nowNanos + PERSISTENT_READ_FAILURE_NANOS);
    }
    logCorrupt |= failure.hasType(ShardLog.CORRUPT_LOG);
    failedAllocationId = allocationId;
    unopenableAllocationId = unopenableAllocationId == 0 ? allocationId : unopenableAllocationId;
    delayRetry(nowNanos);
  }

  void setUnopenable(boolean filesCorrupt) {
    unopenableAllocationId = unopenable ? unopenableAllocationId : 0;
    unopenable = filesCorrupt;
  }

  /** Records that the store is open, and returns whether its log must be marked as damaged. */
  boolean recordOpen() {
    boolean logDamaged = logCorrupt;
    clearFailure();
    return logDamaged;
  }

  /** Records that the failed store has been opened again, or deleted. */
  void clearFailure() {
    failing = false;
    corrupt = false;
    unopenable = false;
    logCorrupt = false;
    persistentFromNanos = Long.MAX_VALUE;
  }

  /** Records that the copy has recovered, so that its next failure is retried quickly. */
  void resetRetryDelay() {
    retryCount = 0;
  }

  void delayRetry(long nowNanos) {
    retryNanos = nowNanos + BACKOFF.computeDelayNanos(retryCount++);
  }

  public boolean isRetryDelayed(long nowNanos) {
    return nowNanos < retryNanos;
  }

  /** Returns true once for each delay that has ended. */
  public boolean pollDueRetry(long nowNanos) {
    if (retryNanos == 0 || isRetryDelayed(nowNanos)) {
      return false;
    }
    retryNanos = 0;
    return true;
  }

  /**
   * A failed store can reopen with less than it acknowledged, and a primary cannot resume its term.
   * So it stays closed until the master has dropped the copy or made it inactive.
   */
  public boolean mustStayClosed(ClusterState state, ShardRouting routing, ShardCopy copy) {
    return isFailingAs(copy)
        && (copy.isVerifiedIn(bootId)
            || !copy.isInSync()
            || routing.findActivePrimary(state) != null);
  }

  /**
   * Returns whether an operator has made this copy the primary although its files were already
   * reported as corrupt, which is a request to start empty. If only the promotion finds the
   * corruption, the operator has asked for these files, and must choose again.
   *
   * @param commitCorrupt whether the files, while unassigned, had no readable commit
   */
  public boolean isAbandonedByOperator(
      ShardRouting routing, ShardCopy copy, boolean commitCorrupt) {
    return (commitCorrupt || (unopenable && unopenableAllocationId != copy.allocationId()))
        && routing.historyId() == routing.primaryTerm()
        && copy.allocationId() == routing.primaryAllocationId()
        && copy.isInSyncSince(bootId);
  }

  /**
   * Returns whether the store is corrupt, and the master has assigned a new copy in its place.
   * After any other failure the files are opened again, and catch up.
   */
  public boolean needsReplacement(ShardCopy copy) {
    return corrupt && !copy.isInSync() && failedAllocationId != copy.allocationId();
  }
}
