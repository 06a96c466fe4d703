package wulan.coordinator.admission;

import wulan.runtime.Nanos;

/**
 * The number of running requests at which the data nodes' queues delay each by about the target.
 *
 * <p>There is no limit until most requests of a round are delayed by more than the target. From
 * then on it follows Little's law: the measured throughput, times the service time plus the target
 * delay, plus a headroom. Requests that are slow without being queued therefore do not lower it.
 * Competing flows converge to a throughput in proportion to their headrooms, and a flow that needs
 * less is not limited.
 */
final class ConcurrencyLimit {
  private static final long MIN_ROUND_NANOS = Nanos.ofMillis(50);

  /** A flow with at most this many running requests is not what fills a queue. */
  static final int MAX_UNLIMITED_COUNT = 2;

  /** The weight that a round keeps in the sums with each later round. */
  private static final double DECAY_FACTOR = 0.5;

  /** Applies in a round that has reached the limit although most requests were not delayed. */
  private static final double GROWTH_FACTOR = 1.125;

  /** The limit doubles instead once no request has been half as delayed for this long. */
  private static final long MIN_IDLE_QUEUE_NANOS = Nanos.ofMillis(300);

  private double limit = Double.POSITIVE_INFINITY;
  private long roundStartNanos;
  private int roundRequestCount;
  private int roundDelayedCount;
  private boolean isReachedInRound;
  private boolean isQueuedInRound;
  private long queuedNanos;

  // Decaying sums over the served requests, and over the length of the rounds.
  private double servedCount;
  private double latencyNanos;
  private double serviceNanos;
  private double elapsedNanos;

  ConcurrencyLimit(long nowNanos) {
    roundStartNanos = nowNanos;
  }

  /** Returns the limit, which can be below 1 and is infinite while there is none. */
  double getLimit() {
    return limit;
  }

  boolean isLimited() {
    return limit != Double.POSITIVE_INFINITY;
  }

  long getMeanLatencyNanos() {
    return servedCount == 0 ? 0 : (long) (latencyNanos / servedCount);
  }

  /** Returns the mean latency without the delay; at least 1. */
  double getMeanServiceNanos() {
    return servedCount == 0 ? 1 : Math.max(1, serviceNanos / servedCount);
  }

  void removeLimit() {
    limit = Double.POSITIVE_INFINITY;
  }

  void recordLimitReached() {
    isReachedInRound = true;
  }

  void recordServed(long requestLatencyNanos, long delayNanos, long targetDelayNanos) {
    roundRequestCount++;
    roundDelayedCount += delayNanos > targetDelayNanos ? 1 : 0;
    isQueuedInRound |= delayNanos > targetDelayNanos / 2;
    servedCount++;
    latencyNanos += (double) requestLatencyNanos;
    serviceNanos += (double) Math.max(0, requestLatencyNanos - delayNanos);
  }

  void recordRejected() {
    roundRequestCount++;
    roundDelayedCount++;
    isQueuedInRound = true;
  }

  boolean isRoundOver(long nowNanos) {
    return nowNanos - roundStartNanos >= MIN_ROUND_NANOS;
  }

  /** {@code headroom} is the number of requests that the limit allows beyond Little's law. */
  void finishRound(long nowNanos, int runningCount, long targetDelayNanos, double headroom) {
    elapsedNanos += (double) (nowNanos - roundStartNanos);
    double estimate =
        (serviceNanos + servedCount * (double) targetDelayNanos) / elapsedNanos + headroom;
    queuedNanos = isQueuedInRound ? nowNanos : queuedNanos;
    if (2 * roundDelayedCount > roundRequestCount) {
      if (isLimited() || runningCount > Math.max(estimate, MAX_UNLIMITED_COUNT)) {
        // While a backlog drains, many slow requests end in one round and overstate the estimate.
        limit = Math.min(estimate, 2 * limit + headroom);
      }
    } else if (isLimited()) {
      double factor = nowNanos - queuedNanos < MIN_IDLE_QUEUE_NANOS ? GROWTH_FACTOR : 2;
      limit = Math.max(estimate, isReachedInRound ? limit * factor : limit);
    }
    roundStartNanos = nowNanos;
    roundRequestCount = 0;
    roundDelayedCount = 0;
    isReachedInRound = false;
    isQueuedInRound = false;
    servedCount *= DECAY_FACTOR;
    latencyNanos *= DECAY_FACTOR;
    serviceNanos *= DECAY_FACTOR;
    elapsedNanos *= DECAY_FACTOR;
  }
}
