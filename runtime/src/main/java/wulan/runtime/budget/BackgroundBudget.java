package wulan.runtime.budget;

import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * The bytes and the CPU time that all background work of a node shares. A limit applies only while
 * the node serves the requests that it protects. Thread-safe. See
 * journal/decisions/background-budget.md.
 *
 * <p>The charge for CPU time follows the idle time of the processors, which other processes can
 * share. So work on idle processors gets several times the limit, and on saturated ones its {@link
 * WorkClass#getMinCpuShare}. See journal/decisions/yielding-background-work.md.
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

  /** Work on idle processors gets this multiple of the limit. */
  private static final double MAX_CPU_SHARE = 3;

  private final LongSupplier clock;
  private final PriorityBucket byteBucket = new PriorityBucket();
  private final PriorityBucket cpuBucket = new PriorityBucket();
  private final IdleController idleController;
  private volatile double cpuLimit = 1;
  private volatile Traffic traffic = Traffic.NONE;

  /** {@code clock} returns monotonic nanoseconds on any thread. */
  public BackgroundBudget(LongSupplier clock) {
    this(clock, new IdleMeter()::measureIdleShare);
  }

  BackgroundBudget(LongSupplier clock, DoubleSupplier idleMeter) {
    idleController = new IdleController(idleMeter, clock.getAsLong());
    this.clock = clock;
    byteBucket.setRate(clock.getAsLong(), DEFAULT_BYTES_PER_SECOND);
  }

  /**
   * @param bytesPerSecond the sum of the bytes read, written, sent and received; above 0
   * @param processorCount the CPU seconds of each second; above 0
   */
  public synchronized void setLimits(Traffic traffic, long bytesPerSecond, double processorCount) {
    this.traffic = traffic;
    cpuLimit = processorCount;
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

  /** Records CPU time that {@code workClass} has used. It can read files of the kernel. */
  public void chargeCpu(WorkClass workClass, long cpuNanos) {
    if (isLimitingCpu()) {
      double allowance = idleController.updateAllowance(clock.getAsLong(), cpuNanos, cpuLimit);
      double share = Math.clamp(allowance, workClass.getMinCpuShare(), MAX_CPU_SHARE);
      synchronized (this) {
        cpuBucket.chargeUnits(clock.getAsLong(), workClass, (long) (cpuNanos / share));
      }
    }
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
