package wulan.replication;

import wulan.runtime.Nanos;
import wulan.state.ClusterState;
import wulan.state.ShardCopy;
import wulan.state.ShardRouting;
import wulan.state.shard.ReportCopiesRequest;

/**
 * The failures of one copy's store, and the rules for when it is opened again or discarded. Data
 * loop only.
 */
final class StoreFailureState {
  private static final long MIN_RETRY_NANOS = Nanos.ofMillis(500);
  private static final long MAX_RETRY_NANOS = Nanos.ofSeconds(10);

  private final long bootId;

  /** The allocation under which the store last failed, or 0. */
  private long failedAllocationId;

  /** The allocation under which this process last was the primary, or 0. */
  private long servedAllocationId;

  private boolean failing;

  /** Whether the last attempt to open the store found its files corrupt. */
  private boolean corrupt;

  private long retryDelayNanos = MIN_RETRY_NANOS;
  private long retryNanos;

  StoreFailureState(long bootId) {
    this.bootId = bootId;
  }

  boolean isFailing() {
    return failing;
  }

  boolean isFailingAs(ShardCopy copy) {
    return failing && failedAllocationId == copy.allocationId();
  }

  /** Returns how a failing store is reported to the master. */
  ReportCopiesRequest.Status getReportStatus() {
    return corrupt ? ReportCopiesRequest.Status.CORRUPT : ReportCopiesRequest.Status.FAILED;
  }

  void recordFailure(long allocationId, long nowNanos) {
    failing = true;
    failedAllocationId = allocationId;
    delayRetry(nowNanos);
  }

  /** Records that the store was opened or deleted. */
  void recordSuccess() {
    failing = false;
  }

  void setCorrupt(boolean filesCorrupt) {
    corrupt = filesCorrupt;
  }

  void recordPrimaryRole(ShardCopy copy) {
    servedAllocationId = copy.allocationId();
  }

  /** Records that the failed store is being discarded, so that its successor is not. */
  void recordReplacement() {
    failedAllocationId = 0;
    corrupt = false;
  }

  void delayRetry(long nowNanos) {
    retryNanos = nowNanos + retryDelayNanos;
    retryDelayNanos = Math.min(MAX_RETRY_NANOS, retryDelayNanos * 2);
  }

  boolean isRetryDelayed(long nowNanos) {
    return nowNanos < retryNanos;
  }

  /** Returns true once for each delay that has ended. */
  boolean pollDueRetry(long nowNanos) {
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
  boolean mustStayClosed(ClusterState state, ShardRouting routing, ShardCopy copy) {
    return isFailingAs(copy)
        && (copy.inSyncBootId() == bootId
            || !copy.isInSync()
            || routing.findActivePrimary(state) != null);
  }

  /**
   * A failed store is discarded once the master has dropped its copy and another primary serves, or
   * if it is corrupt and an operator has accepted the loss.
   */
  boolean isReplaceable(ClusterState state, ShardRouting routing, ShardCopy copy) {
    if (copy.isInSync()) {
      // The new history is empty until this process, which the operator chose, has been its
      // primary.
      return corrupt
          && routing.historyId() == routing.primaryTerm()
          && servedAllocationId != copy.allocationId()
          && copy.allocationId() == routing.primaryAllocationId()
          && copy.isInSyncSince(bootId);
    }
    return failedAllocationId != 0
        && failedAllocationId != copy.allocationId()
        && routing.findActivePrimary(state) != null;
  }
}
