package wulan.engine.store.transfer;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import wulan.runtime.Nanos;

/**
 * Samples free memory once a second, because the JVM parses cgroup files for each reading.
 * Thread-safe.
 */
final class MemoryGauge {
  private static final long SAMPLE_INTERVAL_NANOS = Nanos.ofSeconds(1);

  private long nextSampleNanos = System.nanoTime();
  private boolean low;

  /** Returns whether less than a tenth of the machine's or container's memory is free. */
  synchronized boolean isMemoryLow() {
    long nowNanos = System.nanoTime();
    if (nowNanos - nextSampleNanos >= 0) {
      nextSampleNanos = nowNanos + SAMPLE_INTERVAL_NANOS;
      low =
          !(ManagementFactory.getOperatingSystemMXBean() instanceof OperatingSystemMXBean system)
              || system.getFreeMemorySize() < system.getTotalMemorySize() / 10;
    }
    return low;
  }
}
