package wulan.rest.http;

import java.time.Instant;
import java.util.function.LongSupplier;
import wulan.runtime.Nanos;

/**
 * Decides whether a node starts its client requests in batches. A batch runs each stage of its
 * requests on warm caches, and shares wake-ups, frames and fsyncs. Batches start at multiples of
 * the interval on the wall clock, so the messages of all coordinators reach a node together; a
 * wrong clock costs only speed. See journal/decisions/request-batches.md. Thread-safe.
 *
 * <p>Pacing would throttle clients that send a request only after the previous response. So some
 * cycles begin with a short <em>probe</em>, which inverts the current mode. Pacing is on only while
 * the arrival rate does not depend on the mode.
 */
public final class RequestPacer {
  private static final long CYCLE_NANOS = Nanos.ofSeconds(1);
  private static final long PROBE_NANOS = Nanos.ofMillis(120);

  /** A node whose last probes have confirmed its mode probes once in this many cycles. */
  private static final int CYCLES_PER_PROBE = 4;

  /** The mode changes after this many equal results in a row, because a pause can distort one. */
  private static final int DECISIVE_PROBE_COUNT = 2;

  private static final double MIN_RELATIVE_DIFFERENCE = 0.15;
  private static final double MIN_STANDARD_DEVIATIONS = 3;

  /**
   * At a low rate, a paced probe with less of the expected requests fails even within the noise.
   */
  private static final double MIN_PASSING_SHARE = 0.6;

  /** Below this many requests in a cycle, too few would share a batch. */
  private static final int MIN_CYCLE_REQUEST_COUNT = 80;

  private static final long MAX_INTERVAL_NANOS = Nanos.ofMillis(100);

  /** While requests are paced, an event loop wakes about this often, which each hop waits for. */
  static final long MAX_TICK_NANOS = Nanos.ofMillis(3);

  private final LongSupplier wallClock;
  private volatile long maxIntervalNanos;

  // Guarded by this.
  private long cycle;

  /** The interval in the first {@link #PROBE_NANOS} of the cycle, and afterwards; 0 is unpaced. */
  private long probeIntervalNanos;

  private long mainIntervalNanos;
  private int inFlightCount;
  private int probeRequestCount;
  private int otherRequestCount;
  private boolean concurrent;

  /** The latest probes in a row that have shown an independent rate, or a dependent one. */
  private long passedProbeCount;

  private long failedProbeCount;

  public RequestPacer() {
    this(RequestPacer::readWallNanos);
  }

  /** {@code wallClock} returns nanoseconds since the epoch. */
  RequestPacer(LongSupplier wallClock) {
    this.wallClock = wallClock;
  }

  private static long readWallNanos() {
    Instant now = Instant.now();
    return Nanos.ofSeconds(now.getEpochSecond()) + now.getNano();
  }

  /** Sets the interval, from the next cycle on. With 0, no request waits. */
  public void setMaxInterval(long intervalNanos) {
    maxIntervalNanos = Math.clamp(intervalNanos, 0, MAX_INTERVAL_NANOS);
  }

  /**
   * Records a request, and returns the time until its batch starts, or 0 if it starts at once.
   * Follow it with {@link #recordCompletion}.
   */
  public synchronized long recordArrival() {
    long wallNanos = wallClock.getAsLong();
    if (wallNanos / CYCLE_NANOS != cycle) {
      startCycle(wallNanos / CYCLE_NANOS);
    }
    if (wallNanos % CYCLE_NANOS < PROBE_NANOS) {
      probeRequestCount++;
    } else {
      otherRequestCount++;
    }
    concurrent |= inFlightCount++ > 0;
    long intervalNanos = getIntervalNanos(wallNanos);
    return intervalNanos == 0 ? 0 : intervalNanos - wallNanos % intervalNanos;
  }

  public synchronized void recordCompletion() {
    inFlightCount--;
  }

  /**
   * Returns the time until the next <em>tick</em>, at which an event loop handles all its events,
   * or 0 if requests are not paced. The ticks divide the interval evenly.
   *
   * @param phase the offset of the loop's ticks from the start of a batch, as a fraction of a tick
   */
  public synchronized long computeTickDelayNanos(double phase) {
    long wallNanos = wallClock.getAsLong();
    long intervalNanos = getIntervalNanos(wallNanos);
    if (intervalNanos == 0) {
      return 0;
    }
    long tickNanos = intervalNanos / Math.ceilDiv(intervalNanos, MAX_TICK_NANOS);
    return tickNanos
        - Math.floorMod(wallNanos % intervalNanos - (long) (phase * tickNanos), tickNanos);
  }

  /** Only a request starts a cycle, so the main interval lasts a little into the next one. */
  private long getIntervalNanos(long wallNanos) {
    long offsetNanos = wallNanos - cycle * CYCLE_NANOS;
    if (offsetNanos < 0 || offsetNanos >= CYCLE_NANOS + PROBE_NANOS) {
      return 0;
    }
    return offsetNanos < PROBE_NANOS ? probeIntervalNanos : mainIntervalNanos;
  }

  private void startCycle(long newCycle) {
    int requestCount = probeRequestCount + otherRequestCount;
    boolean wasPacing = mainIntervalNanos > 0;
    long intervalNanos = 0;
    if (newCycle != cycle + 1 || !concurrent || requestCount < MIN_CYCLE_REQUEST_COUNT) {
      passedProbeCount = 0;
      failedProbeCount = 0;
    } else {
      intervalNanos = maxIntervalNanos;
      if (probeIntervalNanos != mainIntervalNanos) {
        boolean isDependent = isRateDependent(wasPacing);
        passedProbeCount = isDependent ? 0 : passedProbeCount + 1;
        failedProbeCount = isDependent ? failedProbeCount + 1 : 0;
      }
    }
    boolean isDecided = Math.max(passedProbeCount, failedProbeCount) >= DECISIVE_PROBE_COUNT;
    boolean pacing = isDecided ? passedProbeCount > 0 : wasPacing;
    boolean probing = newCycle % CYCLES_PER_PROBE == 0 || !isDecided;
    cycle = newCycle;
    probeIntervalNanos = pacing != probing ? intervalNanos : 0;
    mainIntervalNanos = pacing ? intervalNanos : 0;
    probeRequestCount = 0;
    otherRequestCount = 0;
    concurrent = false;
  }

  /** Returns whether significantly more requests have arrived while they were not paced. */
  private boolean isRateDependent(boolean wasPacing) {
    double expectedCount = (double) otherRequestCount * PROBE_NANOS / (CYCLE_NANOS - PROBE_NANOS);
    double noiseCount =
        Math.max(
            MIN_RELATIVE_DIFFERENCE * expectedCount,
            MIN_STANDARD_DEVIATIONS * Math.sqrt(expectedCount));
    return wasPacing
        ? probeRequestCount > expectedCount + noiseCount
        : probeRequestCount
            < Math.max(expectedCount - noiseCount, MIN_PASSING_SHARE * expectedCount);
  }
}
