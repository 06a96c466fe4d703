package wulan.runtime.budget;

import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.DoubleSupplier;
import wulan.runtime.Nanos;

/**
 * Finds how much CPU time a node's background work can take before requests queue for the
 * processors. The allowance follows what the work has used, so it does not grow while there is no
 * work. Thread-safe, and never blocks.
 */
final class IdleController {
  /** Linux reports idle time in units of 10 ms. */
  private static final long INTERVAL_NANOS = Nanos.ofMillis(100);

  /** With less idle time than this, the queues of requests grow steeply. */
  private static final double TARGET_IDLE_SHARE = 0.17;

  /** At the default limit, a step takes or returns half of the idle time beyond the target. */
  private static final double GAIN = 2;

  private final DoubleSupplier idleMeter;
  private final LongAdder usedNanos = new LongAdder();
  private final ReentrantLock sampleLock = new ReentrantLock();
  private volatile long sampleNanos;
  private volatile double allowance = 1;

  /** {@code idleMeter} is as {@link IdleMeter#measureIdleShare}. */
  IdleController(DoubleSupplier idleMeter, long nowNanos) {
    this.idleMeter = idleMeter;
    sampleNanos = nowNanos;
  }

  /** Records {@code cpuNanos} of work, and returns the allowance as a multiple of {@code limit}. */
  double updateAllowance(long nowNanos, long cpuNanos, double limit) {
    usedNanos.add(cpuNanos);
    if (nowNanos - sampleNanos >= INTERVAL_NANOS && sampleLock.tryLock()) {
      try {
        long elapsedNanos = nowNanos - sampleNanos;
        if (elapsedNanos >= INTERVAL_NANOS) {
          sampleNanos = nowNanos;
          double usedShare = usedNanos.sumThenReset() / (limit * elapsedNanos);
          double idleShare = idleMeter.getAsDouble();
          allowance =
              Double.isNaN(idleShare) ? 1 : usedShare + GAIN * (idleShare - TARGET_IDLE_SHARE);
        }
      } finally {
        sampleLock.unlock();
      }
    }
    return allowance;
  }
}
