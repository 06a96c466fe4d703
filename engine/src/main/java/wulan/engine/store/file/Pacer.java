package wulan.engine.store.file;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.apache.lucene.util.IORunnable;
import wulan.runtime.Nanos;
import wulan.runtime.budget.BackgroundBudget;
import wulan.runtime.budget.WorkClass;

/**
 * Charges the CPU time and the bytes of one background task to the node's {@link BackgroundBudget},
 * and blocks the task while its class has a debt. So a task that holds a lock that a write, a flush
 * or a search needs must become urgent when one of those waits. Beside searches, a task that is not
 * urgent also leaves its processor every 2 ms, so that a thread in the run queue gets it. Used only
 * by the thread that has created it.
 */
public final class Pacer {
  /** The CPU clock and the yield take system calls, so they are made only this often. */
  private static final long CHARGE_INTERVAL_NANOS = Nanos.ofMillis(2);

  private static final long MAX_UNCHARGED_BYTES = 256 << 10;

  /** Bounds the time until a blocked task notices an abort, or a change of its class. */
  private static final long MAX_SLEEP_NANOS = Nanos.ofMillis(50);

  private static final long YIELD_NANOS = 10_000;

  private static final ThreadMXBean THREAD_CLOCK = ManagementFactory.getThreadMXBean();

  private final BackgroundBudget budget;
  private final Supplier<WorkClass> workClass;
  private final IORunnable abortCheck;
  private long chargeNanos = System.nanoTime();
  private long chargedCpuNanos = THREAD_CLOCK.getCurrentThreadCpuTime();
  private long unchargedBytes;

  /**
   * @param workClass returns the current class of the task, which can rise while it runs
   * @param abortCheck is called regularly, and throws to stop the task
   */
  public Pacer(BackgroundBudget budget, Supplier<WorkClass> workClass, IORunnable abortCheck) {
    this.budget = budget;
    this.workClass = workClass;
    this.abortCheck = abortCheck;
  }

  /** Runs the abort check, and waits for the budget. It is cheap enough for each record. */
  public void paceWork() throws IOException {
    abortCheck.run();
    if (unchargedBytes < MAX_UNCHARGED_BYTES
        && System.nanoTime() - chargeNanos < CHARGE_INTERVAL_NANOS) {
      return;
    }
    chargeBytes(0);
    if (budget.isLimitingCpu() && workClass.get() != WorkClass.URGENT) {
      // Thread.yield would pass the processor only to a thread of the same scheduling group.
      LockSupport.parkNanos(YIELD_NANOS);
    }
    for (long delayNanos; (delayNanos = budget.computeDelayNanos(workClass.get())) > 0; ) {
      LockSupport.parkNanos(Math.min(delayNanos, MAX_SLEEP_NANOS));
      abortCheck.run();
    }
    chargeNanos = System.nanoTime();
  }

  /** Like {@link #paceWork}, after the task has read or written {@code byteCount} bytes. */
  public void paceBytes(long byteCount) throws IOException {
    unchargedBytes += byteCount;
    paceWork();
  }

  /** Charges {@code byteCount} and the work so far without waiting, so later work waits for it. */
  public void chargeBytes(long byteCount) {
    long cpuNanos = THREAD_CLOCK.getCurrentThreadCpuTime();
    WorkClass currentClass = workClass.get();
    budget.chargeBytes(currentClass, unchargedBytes + byteCount);
    budget.chargeCpu(currentClass, cpuNanos - chargedCpuNanos);
    chargedCpuNanos = cpuNanos;
    unchargedBytes = 0;
  }
}
