package wulan.runtime.budget;

import java.util.function.LongSupplier;

/**
 * The bytes and the CPU time that all background work of a node shares. A limit applies only while
 * the node serves the requests that it protects. Thread-safe. See
 * journal/decisions/background-budget.md.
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
    SEARCHES,
    /** As {@link #SEARCHES} with a fifth of the CPU time, because most searches are slow. */
    SLOW_SEARCHES
  }

  private static final int SLOW_SEARCHES_CPU_DIVISOR = 5;
  private static final int ROUTINE_MERGE_CPU_FACTOR = 3;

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
    long cpuNanosPerSecond = (long) (processorCount * 1e9);
    cpuBucket.setRate(
        nowNanos,
        switch (traffic) {
          case NONE, WRITES -> 0;
          case SEARCHES -> cpuNanosPerSecond;
          case SLOW_SEARCHES -> cpuNanosPerSecond / SLOW_SEARCHES_CPU_DIVISOR;
        });
  }

  /** Returns whether work that can wait should leave the processors to searches. */
  public boolean isDeferringWork() {
    return traffic == Traffic.SLOW_SEARCHES;
  }

  /** Records work that {@code workClass} has done, or starts now. */
  public synchronized void chargeWork(WorkClass workClass, long byteCount, long cpuNanos) {
    if (isLimited(workClass)) {
      long nowNanos = clock.getAsLong();
      byteBucket.chargeUnits(nowNanos, workClass, byteCount);
      cpuBucket.chargeUnits(
          nowNanos,
          workClass,
          workClass == WorkClass.ROUTINE_MERGE ? ROUTINE_MERGE_CPU_FACTOR * cpuNanos : cpuNanos);
    }
  }

  /** Returns 0 if {@code workClass} may work now, and otherwise the time until it asks again. */
  public synchronized long computeDelayNanos(WorkClass workClass) {
    long nowNanos = clock.getAsLong();
    return isLimited(workClass)
        ? Math.max(
            byteBucket.computeDelayNanos(nowNanos, workClass),
            cpuBucket.computeDelayNanos(nowNanos, workClass))
        : 0;
  }

  private boolean isLimited(WorkClass workClass) {
    return traffic != Traffic.NONE || workClass == WorkClass.SCRUB;
  }
}
