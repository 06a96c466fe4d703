package wulan.replication.write;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import wulan.replication.log.ShardLog;
import wulan.runtime.Nanos;
import wulan.state.ClusterState;
import wulan.state.settings.ClusterSettings;

/**
 * The requests of one class, imports or small writes, that wait on one primary. It tells overload,
 * in which the queue is long although the log commits, from the backlog of a failover. Data loop
 * only.
 */
public final class WriteQueue {
  /** A pool of at most this many clients that wait for each response is never rejected. */
  public static final int MAX_UNSHED_COUNT = 64;

  /** Small writes can wait this many times as long as imports, before overload rejects them. */
  static final int SMALL_WRITE_DELAY_FACTOR = 20;

  /** A log that has not committed for this long was blocked, as by a silent replica. */
  private static final long BLOCKED_NANOS = Nanos.ofSeconds(1);

  /** The time that the backlog of a blocked or a promoted primary gets to drain. */
  private static final long GRACE_NANOS = Nanos.ofSeconds(5);

  private final Deque<PendingWrite> writes = new ArrayDeque<>();
  private final ShardLog log;
  private final int delayFactor;
  private long lastCommitPoint;
  private long lastProgressNanos;
  private long graceEndNanos;

  /** Writes can wait {@code delayFactor} times {@code cluster.write.max_queue_delay}. */
  WriteQueue(ShardLog log, int delayFactor, long nowNanos) {
    this.delayFactor = delayFactor;
    this.log = log;
    // Requests can have waited on their coordinators for the promotion.
    graceEndNanos = log.getLastSeqNo() >= 0 ? nowNanos + GRACE_NANOS : nowNanos;
  }

  boolean isEmpty() {
    return writes.isEmpty();
  }

  PendingWrite getFirst() {
    return writes.getFirst();
  }

  PendingWrite getLast() {
    return writes.getLast();
  }

  PendingWrite removeFirst() {
    return writes.removeFirst();
  }

  void addFirst(PendingWrite write) {
    writes.addFirst(write);
  }

  void addLast(PendingWrite write) {
    writes.addLast(write);
  }

  /** Removes and returns the writes that match {@code predicate}. */
  List<PendingWrite> removeMatching(Predicate<PendingWrite> predicate) {
    if (writes.isEmpty()) {
      return List.of();
    }
    List<PendingWrite> removed = new ArrayList<>();
    writes.removeIf(write -> predicate.test(write) && removed.add(write));
    return removed;
  }

  /**
   * Records the start of a batch. Under overload, removes and returns the first attempts that have
   * waited too long without starting.
   */
  List<PendingWrite> shedLoad(long nowNanos, ClusterState state) {
    if (log.getCommitPoint() == lastCommitPoint && lastCommitPoint < log.getLastSeqNo()) {
      return List.of();
    }
    lastCommitPoint = log.getCommitPoint();
    long delayNanos = nowNanos - writes.getFirst().arrivalNanos;
    if (Math.min(delayNanos, nowNanos - lastProgressNanos) > BLOCKED_NANOS) {
      graceEndNanos = nowNanos + GRACE_NANOS;
    }
    lastProgressNanos = nowNanos;
    if (writes.size() <= MAX_UNSHED_COUNT || nowNanos < graceEndNanos) {
      return List.of();
    }
    long maxDelayNanos = ClusterSettings.MAX_WRITE_QUEUE_DELAY.getValue(state);
    if (maxDelayNanos < 0 || delayNanos / delayFactor <= maxDelayNanos) {
      return List.of();
    }
    return removeMatching(
        write ->
            write.nextItemIndex == 0
                && !write.request.retry()
                && (nowNanos - write.arrivalNanos) / delayFactor > maxDelayNanos);
  }
}
