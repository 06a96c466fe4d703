package wulan.replication;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import wulan.runtime.ByteChunk;
import wulan.runtime.Nanos;
import wulan.runtime.Scheduler;
import wulan.state.ClusterSettings;
import wulan.state.ClusterState;

/**
 * Limits the bytes per second of all file copies and catch-ups from and to this node. Data loop
 * only.
 */
final class RecoveryThrottle {
  private static final long WINDOW_NANOS = Nanos.ofMillis(500);
  private static final long MAX_WINDOW_NANOS = Nanos.ofSeconds(2);
  private static final int TARGET_SAMPLE_COUNT = 100;
  private static final int MAX_SAMPLE_COUNT = 1024;
  private static final int CHUNKS_PER_SECOND = 25;

  /**
   * Copying pauses for {@link #PAUSE_MILLIS} of each period, to measure searches without it. The
   * wall clock makes the nodes pause together; skew only blurs the measurement.
   */
  private static final long PAUSE_PERIOD_MILLIS = 3200;

  private static final long PAUSE_MILLIS = 500;

  /** Unused time up to this long is made up for, so that late timers do not lower the rate. */
  private static final long MAX_BURST_NANOS = Nanos.ofMillis(10);

  private record Permit(int bytes, Runnable action) {}

  private final Scheduler scheduler;
  private final RateController controller = new RateController();
  private final Deque<Permit> waitingPermits = new ArrayDeque<>();
  private final AtomicLongArray samples = new AtomicLongArray(MAX_SAMPLE_COUNT);
  private final AtomicInteger sampleCount = new AtomicInteger();
  private String mode = "feedback";
  private long ceiling;
  private long nextPermitNanos;
  private boolean timerSet;
  private boolean paused;
  private boolean competesWithSearches;
  private long windowStartNanos;
  private long windowBytes;
  private long sentBytes;
  private long receivedBytes;

  RecoveryThrottle(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void applySettings(ClusterState state) {
    mode = ClusterSettings.RECOVERY_THROTTLE.getValue(state);
    ceiling = Math.max(0, ClusterSettings.RECOVERY_MAX_BYTES_PER_SECOND.getValue(state));
  }

  /** Thread-safe. A window keeps its latest samples. */
  void recordSearchLatency(long nanos) {
    samples.lazySet(sampleCount.getAndIncrement() & (MAX_SAMPLE_COUNT - 1), nanos);
  }

  /** Returns the current limit, or 0 for none. */
  long getBytesPerSecond() {
    return switch (mode) {
      case "none" -> 0;
      case "fixed" -> ceiling;
      default -> Math.min(controller.getBytesPerSecond(), ceiling == 0 ? Long.MAX_VALUE : ceiling);
    };
  }

  /**
   * Returns the length, in whole blocks, of the chunks that suit the current limit. They are as
   * large as possible without making a slow transfer a series of bursts.
   */
  int getChunkBytes() {
    long bytesPerSecond = getBytesPerSecond();
    return bytesPerSecond == 0
        ? ByteChunk.MAX_BYTES
        : StoreFile.BLOCK_BYTES
            * Math.clamp(
                bytesPerSecond / CHUNKS_PER_SECOND / StoreFile.BLOCK_BYTES,
                1,
                ByteChunk.MAX_BYTES / StoreFile.BLOCK_BYTES);
  }

  long getSentBytes() {
    return sentBytes;
  }

  long getReceivedBytes() {
    return receivedBytes;
  }

  /**
   * Counts {@code bytes} as sent, and runs {@code action} once the rate allows {@code
   * throttledBytes}.
   */
  void awaitSendPermit(long bytes, int throttledBytes, Runnable action) {
    sentBytes += bytes;
    awaitPermit(throttledBytes, action);
  }

  void awaitSendPermit(int bytes, Runnable action) {
    awaitSendPermit(bytes, bytes, action);
  }

  /** Like {@link #awaitSendPermit(long, int, Runnable)}, for received bytes. */
  void awaitReceivePermit(long bytes, int throttledBytes, Runnable action) {
    receivedBytes += bytes;
    awaitPermit(throttledBytes, action);
  }

  void awaitReceivePermit(int bytes, Runnable action) {
    awaitReceivePermit(bytes, bytes, action);
  }

  void handleTick() {
    long elapsedNanos = scheduler.getNanos() - windowStartNanos;
    int count = sampleCount.get();
    boolean pauseDue =
        mode.equals("feedback")
            && competesWithSearches
            && Math.floorMod(scheduler.getWallMillis(), PAUSE_PERIOD_MILLIS) < PAUSE_MILLIS;
    if (paused != pauseDue) {
      long[] latencies = closeWindow();
      if (paused) {
        controller.addToBaseline(latencies);
      }
      paused = pauseDue;
      scheduleGrants();
      return;
    }
    // A percentile of few searches is mostly noise, so a window stretches to collect more.
    if (!paused
        && elapsedNanos
            >= (count > 0 && count < TARGET_SAMPLE_COUNT ? MAX_WINDOW_NANOS : WINDOW_NANOS)) {
      long usedBytesPerSecond = windowBytes * 1000 / Nanos.toMillis(elapsedNanos);
      competesWithSearches = usedBytesPerSecond > 0 && count >= TARGET_SAMPLE_COUNT;
      long[] latencies = closeWindow();
      if (!competesWithSearches
          && controller.getBytesPerSecond() == RateController.MIN_BYTES_PER_SECOND) {
        // A pause would see too few searches, so latency at the floor counts as due to the load.
        controller.addToBaseline(latencies);
      }
      controller.updateRate(latencies, usedBytesPerSecond);
    }
  }

  /** Starts a new window, and returns the sorted latencies of the previous one. */
  private long[] closeWindow() {
    long[] latencies = new long[Math.min(MAX_SAMPLE_COUNT, sampleCount.getAndSet(0))];
    Arrays.setAll(latencies, samples::get);
    Arrays.sort(latencies);
    windowStartNanos = scheduler.getNanos();
    windowBytes = 0;
    return latencies;
  }

  private void awaitPermit(int bytes, Runnable action) {
    if (bytes == 0) {
      action.run();
      return;
    }
    waitingPermits.add(new Permit(bytes, action));
    scheduleGrants();
  }

  private void scheduleGrants() {
    if (!timerSet) {
      timerSet = true;
      scheduler.executeTask(this::grantPermits);
    }
  }

  private void grantPermits() {
    if (paused) {
      timerSet = false;
      return;
    }
    long nowNanos = scheduler.getNanos();
    long bytesPerSecond = getBytesPerSecond();
    while (!waitingPermits.isEmpty() && (bytesPerSecond == 0 || nextPermitNanos <= nowNanos)) {
      Permit permit = waitingPermits.removeFirst();
      windowBytes += permit.bytes;
      nextPermitNanos =
          bytesPerSecond == 0
              ? nowNanos
              : Math.max(nextPermitNanos, nowNanos - MAX_BURST_NANOS)
                  + Nanos.ofSeconds(permit.bytes) / bytesPerSecond;
      permit.action.run();
    }
    timerSet = !waitingPermits.isEmpty();
    if (timerSet) {
      scheduler.scheduleTask(
          Math.min(WINDOW_NANOS, nextPermitNanos - nowNanos), this::grantPermits);
    }
  }
}
