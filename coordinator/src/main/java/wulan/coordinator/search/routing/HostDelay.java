package wulan.coordinator.search.routing;

import wulan.runtime.Nanos;

/**
 * How long recent requests to the nodes of one host spent in queues and on the network. A large
 * cluster's coordinator hears from one node too rarely to tell that it is slow. Search loop only.
 */
public final class HostDelay {
  /** One pause does not count for more than this plus the mean, so only a lasting delay can. */
  private static final long MAX_SAMPLE_NANOS = Nanos.ofMillis(200);

  /** Without samples the delay fades, so that an avoided host is tried again. */
  private static final long HALF_LIFE_NANOS = Nanos.ofSeconds(2);

  private long meanNanos;
  private long lastSampleNanos;

  long getNanos(long nowNanos) {
    return meanNanos >> Math.min(Long.SIZE - 1, (nowNanos - lastSampleNanos) / HALF_LIFE_NANOS);
  }

  void recordDelay(long delayNanos, long nowNanos) {
    meanNanos = getNanos(nowNanos);
    meanNanos += (Math.clamp(delayNanos, 0, MAX_SAMPLE_NANOS + meanNanos) - meanNanos) / 4;
    lastSampleNanos = nowNanos;
  }
}
