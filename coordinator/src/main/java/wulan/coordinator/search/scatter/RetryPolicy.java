package wulan.coordinator.search.scatter;

import wulan.coordinator.search.SearchFailures;
import wulan.runtime.Backoff;
import wulan.runtime.Failure;
import wulan.runtime.FailureKind;
import wulan.runtime.Invariants;
import wulan.runtime.Nanos;
import wulan.runtime.memory.MemoryBudget;
import wulan.runtime.memory.ResponseBudget;
import wulan.runtime.network.Rpc;

/**
 * Decides what a search repeats after a failure: one shard, the query of one node, or the whole
 * search. An instance counts the repetitions of one search; the static methods apply to each shard
 * of a round. Performs no I/O. Search loop only.
 */
public final class RetryPolicy {
  /** The reaction to a failure. */
  public enum Action {
    /** Reports the failure. */
    FAIL,
    /** Queries the shards again, on the same node if possible. */
    SAME_COPY,
    /** Queries the shards again, on other nodes if possible. */
    OTHER_COPY,
    /** Starts the search again at once. */
    RESTART,
    /** Starts the search again after a delay, while the coordinator restarts no other search. */
    RESTART_SERIALLY
  }

  /** The delay before a further pass over a shard's copies, which lets a routing change arrive. */
  static final Backoff PASS_BACKOFF = new Backoff(Nanos.ofMillis(50), Nanos.ofMillis(400));

  /**
   * The interval at which a shard with a stalled request is sent again to the copies that refused
   * it. It grows, because all stalled searches of a cluster go to the same few copies.
   */
  static final Backoff REFUSAL_BACKOFF = new Backoff(Nanos.ofMillis(10), Nanos.ofSeconds(1));

  /** How long a node waits for a copy to become readable, in the first pass over the copies. */
  private static final long SHORT_READ_WAIT_NANOS = Nanos.ofMillis(10);

  /** The wait in later passes, which covers the promotion of a new primary. */
  private static final long LONG_READ_WAIT_NANOS = Nanos.ofSeconds(3);

  private static final Backoff FIRST_PASS_READ_WAITS =
      new Backoff(SHORT_READ_WAIT_NANOS, LONG_READ_WAIT_NANOS);

  /**
   * A restarted copy can need the master to remove a silent one, which is slower under overload.
   */
  private static final long MAX_COPY_WAIT_NANOS = Nanos.ofSeconds(30);

  private static final int MAX_DEFERRING_FETCH_FAILURE_COUNT = 4;
  private static final int MAX_RESTART_COUNT = 3;
  private static final int MAX_SERIAL_RESTART_COUNT = 5;
  private static final long MAX_SERIAL_RESTART_WAIT_NANOS = Nanos.ofSeconds(5);
  private static final long MIN_SERIAL_RESTART_BACKOFF_NANOS = Nanos.ofMillis(20);

  private final long serialRestartDeadlineNanos;
  private int fetchFailureCount;
  private int restartCount;
  private int serialRestartCount;

  public RetryPolicy(long startNanos, long timeoutNanos) {
    serialRestartDeadlineNanos =
        startNanos + Math.min(MAX_SERIAL_RESTART_WAIT_NANOS, timeoutNanos / 2);
  }

  /**
   * Every copy with the same mapping refuses an invalid request, and a request that has ended one
   * node would end the next. Only those failures are final.
   */
  static Action handleShardFailure(Failure failure) {
    return failure.getKind() == FailureKind.INVALID_REQUEST || failure.type().equals(Rpc.ENDED_NODE)
        ? Action.FAIL
        : Action.OTHER_COPY;
  }

  /**
   * Returns whether a shard whose copies have all failed is sent to them again.
   *
   * <p>A lost message or a failed connection need not mean that a node has failed. So after the
   * second pass the shard still waits for an unavailable copy, until the master marks its node
   * offline. If another copy is overloaded, the search is rejected instead.
   *
   * @param mayWait whether a master is known, and {@link #computeCopyWaitNanos} has not passed
   */
  static boolean repeatsPass(ShardProgress shard, boolean mayWait) {
    return shard.passNumber == 0
        ? shard.hasUnavailableCopy
        : mayWait && shard.hasUnavailableOnlineCopy && shard.rejection == null;
  }

  /**
   * Returns whether a shard with a stalled request is sent again to the copies that refused it. One
   * that is being promoted, for example, can respond before the stalled one.
   *
   * @param mayWait as in {@link #repeatsPass}
   */
  static boolean repeatsRefusedRequests(ShardProgress shard, boolean mayWait) {
    FailureKind kind = shard.lastFailure == null ? null : shard.lastFailure.reason().getKind();
    return kind == FailureKind.REJECTED
        || (kind == FailureKind.UNAVAILABLE && (shard.passNumber == 0 || mayWait));
  }

  /**
   * Returns how long a round waits for unavailable copies. The wait ends before {@code
   * timeoutNanos}, so that the failure names its cause instead of the timeout.
   */
  static long computeCopyWaitNanos(long timeoutNanos) {
    return Math.min(MAX_COPY_WAIT_NANOS, timeoutNanos / 4 * 3);
  }

  /**
   * Returns how long a node waits for its copies to become readable in one request. A stalled
   * request keeps the first pass from ending, so each repetition of refused ones doubles the wait.
   */
  static long computeReadWaitNanos(int passNumber, int refusalRetryCount, long timeoutNanos) {
    return Math.min(
        timeoutNanos / 4,
        passNumber == 0
            ? FIRST_PASS_READ_WAITS.computeDelayNanos(refusalRetryCount)
            : LONG_READ_WAIT_NANOS);
  }

  /** A node whose readers have only expired is asked again, which keeps its scores. */
  public Action handleFetchFailure(Failure failure) {
    if (ResponseBudget.isSizeFailure(failure) || failure.type().equals(Rpc.ENDED_NODE)) {
      return Action.FAIL;
    }
    fetchFailureCount++;
    return SearchFailures.isContextMissing(failure) ? Action.SAME_COPY : Action.OTHER_COPY;
  }

  /** Returns false after repeated failures of fetches, so that a query needs no further one. */
  public boolean mayDeferTopHits() {
    return fetchFailureCount < MAX_DEFERRING_FETCH_FAILURE_COUNT;
  }

  /** Readers that the search itself has pinned cannot move, but a restart can use other copies. */
  public Action handlePinnedReaderFailure(Failure failure) {
    if (restartCount == MAX_RESTART_COUNT
        || handleShardFailure(failure) == Action.FAIL
        || failure.getKind() == FailureKind.REJECTED
        || SearchFailures.isTimeout(failure)) {
      return Action.FAIL;
    }
    restartCount++;
    return Action.RESTART;
  }

  /**
   * Searches reserve memory part by part, so concurrent large ones can all be rejected although
   * each fits alone. Those are restarted one at a time.
   */
  public Action handleSearchFailure(Failure failure, long nowNanos) {
    if (!MemoryBudget.isTransientRejection(failure)
        || nowNanos >= serialRestartDeadlineNanos
        || serialRestartCount == MAX_SERIAL_RESTART_COUNT) {
      return Action.FAIL;
    }
    serialRestartCount++;
    return Action.RESTART_SERIALLY;
  }

  /** Returns the time at which a search that still waits for its serial restart fails. */
  public long getSerialRestartDeadlineNanos() {
    return serialRestartDeadlineNanos;
  }

  /**
   * Returns the positive upper bound of the random delay of a serial restart. A restart that fails
   * has collided with a search of another coordinator, which can take {@code attemptNanos} too.
   */
  public long computeMaxRestartDelayNanos(long attemptNanos, long nowNanos) {
    Invariants.checkInvariant(serialRestartCount > 0, "no serial restart was decided");
    long firstNanos =
        Math.max(MIN_SERIAL_RESTART_BACKOFF_NANOS, serialRestartCount == 1 ? 0 : attemptNanos);
    return new Backoff(firstNanos, Math.max(1, serialRestartDeadlineNanos - nowNanos))
        .computeDelayNanos(serialRestartCount);
  }
}
