package wulan.runtime.budget;

import java.util.function.LongSupplier;
import wulan.runtime.RunQueueClock;

/**
 * The bytes and the CPU time that all background work of a node shares. A limit applies only while
 * the node serves the requests that it protects. Thread-safe. See
 * journal/decisions/background-budget.md.
 *
 * <p>The charge for CPU time depends on how long the work has waited for a processor, which shows
 * whether other threads need it, also those of other processes. So work on idle processors gets
 * several times the limit, and routine work on saturated ones a part of it. See
 * journal/decisions/yielding-background-work.md.
 */
public final class BackgroundBudget {
  /** The rate of a budget whose limits have not been set. */
  public static final long DEFAULT_BYTES_PER_SECOND = 112 << 20;

  /** The requests that the node has served recently. */
  public enum Traffic {
    /** Only {@link WorkClass#SCRUB} is limited. */
    NONE,
    /** Bytes are limited, because writes wait for the disk. CPU time is left to imports' merges. */
    WRITES,
    /** Bytes and CPU time are limited. */
    SEARCHES
  }

  /** CPU time without a wait is charged at this fraction. */
  private static final int IDLE_CPU_DIVISOR = 3;

  /** The time in a run queue is charged at this multiple. */
  private static final int WAIT_FACTOR = 4;

  /** Routine work is charged at most this multiple of its CPU time, and other work at most once. */
  private static final int MAX_ROUTINE_CPU_FACTOR = 6;

  private final LongSupplier clock;
  private final PriorityBucket byteBucket = new PriorityBucket();
  private final PriorityBucket cpuBucket = new PriorityBucket();
  private volatile Traffic traffic = Traffic.NONE;

  /** {@code clock} returns monotonic nanoseconds on any thread. */
  public BackgroundBudget(LongSupplier clock) {
    this.clock = clock;
    byteBucket.setRate(clock.getAsLong(), DEFAULT_BYTES_PER_SECOND);
  }

  /**
   * @param bytesPerSecond the sum of the bytes read, written, sent and received; above 0
   * @param processorCount the CPU seconds of each second; above 0
   */
  public synchronized void setLimits(Traffic traffic, long bytesPerSecond, double processorCount) {
    this.traffic = traffic;
    long nowNanos = clock.getAsLong();
    byteBucket.setRate(nowNanos, bytesPerSecond);
    cpuBucket.setRate(nowNanos, traffic == Traffic.SEARCHES ? (long) (processorCount * 1e9) : 0);
  }

  /** Returns whether CPU time is limited, so that work should also pass on its processor often. */
  public boolean isLimitingCpu() {
    return traffic == Traffic.SEARCHES;
  }

  /** Records the bytes that {@code workClass} has transferred, or starts to. */
  public synchronized void chargeBytes(WorkClass workClass, long byteCount) {
    if (isLimited(workClass)) {
      byteBucket.chargeUnits(clock.getAsLong(), getByteClass(workClass), byteCount);
    }
  }

  /**
   * Records CPU time that {@code workClass} has used.
   *
   * @param waitNanos the thread's time in a run queue meanwhile, or {@link RunQueueClock#UNKNOWN}
   */
  public synchronized void chargeCpu(WorkClass workClass, long cpuNanos, long waitNanos) {
    long maxNanos = workClass.isRoutine() ? MAX_ROUTINE_CPU_FACTOR * cpuNanos : cpuNanos;
    cpuBucket.chargeUnits(
        clock.getAsLong(),
        workClass,
        waitNanos == RunQueueClock.UNKNOWN
            ? cpuNanos
            : Math.min(maxNanos, cpuNanos / IDLE_CPU_DIVISOR + WAIT_FACTOR * waitNanos));
  }

  /** Returns 0 if {@code workClass} may work now, and otherwise the time until it asks again. */
  public synchronized long computeDelayNanos(WorkClass workClass) {
    long nowNanos = clock.getAsLong();
    return isLimited(workClass)
        ? Math.max(
            byteBucket.computeDelayNanos(nowNanos, getByteClass(workClass)),
            cpuBucket.computeDelayNanos(nowNanos, workClass))
        : 0;
  }

  private static WorkClass getByteClass(WorkClass workClass) {
    return workClass == WorkClass.FLUSH ? WorkClass.URGENT : workClass;
  }

  private boolean isLimited(WorkClass workClass) {
    return traffic != Traffic.NONE || workClass == WorkClass.SCRUB;
  }
}
