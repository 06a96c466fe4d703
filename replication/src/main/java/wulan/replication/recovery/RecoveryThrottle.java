package wulan.replication.recovery;

import java.util.ArrayDeque;
import java.util.Deque;
import wulan.engineapi.store.StoreFile;
import wulan.replication.ReplicationContext;
import wulan.runtime.Nanos;
import wulan.runtime.network.ByteChunk;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.settings.ClusterSettings;

/** Limits the bytes per second of all recoveries from and to this node. Data loop only. */
public final class RecoveryThrottle {
  private static final long WINDOW_NANOS = Nanos.ofMillis(500);
  private static final long MAX_WINDOW_NANOS = Nanos.ofSeconds(2);
  private static final int TARGET_SAMPLE_COUNT = 100;
  private static final int CHUNKS_PER_SECOND = 16;

  /**
   * While latency holds the rate below the nominal one, copying pauses for {@link #PAUSE_MILLIS} of
   * each period, to measure requests without it. The wall clock makes the nodes pause together;
   * skew only blurs the measurement.
   */
  private static final long PAUSE_PERIOD_MILLIS = 3200;

  private static final long PAUSE_MILLIS = 500;
  private static final long MAX_PAUSING_BYTES_PER_SECOND =
      RateController.NOMINAL_BYTES_PER_SECOND * 7 / 8;

  /** Unused time up to this long is made up for, so that late timers do not lower the rate. */
  private static final long MAX_BURST_NANOS = Nanos.ofMillis(10);

  private record Permit(int bytes, Runnable action) {}

  private final Scheduler scheduler;
  private final RateController controller = new RateController();
  private final Deque<Permit> waitingPermits = new ArrayDeque<>();
  private String mode = "feedback";
  private long ceiling;

  /** The granted bytes that the rate had not yet covered at {@link #lastGrantNanos}. */
  private double debtBytes;

  private long lastGrantNanos;
  private boolean timerSet;
  private boolean paused;
  private boolean competesWithRequests;
  private long windowStartNanos;
  private long windowBytes;
  private long sentBytes;
  private long receivedBytes;

  public RecoveryThrottle(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public void applySettings(ClusterState state) {
    mode = ClusterSettings.RECOVERY_THROTTLE.getValue(state);
    ceiling = Math.max(0, ClusterSettings.RECOVERY_MAX_BYTES_PER_SECOND.getValue(state));
  }

  /** Thread-safe. */
  public void recordSearchLatency(long nanos) {
    controller.searches.recordLatency(nanos);
  }

  /** Thread-safe. */
  public void recordWriteLatency(long nanos) {
    controller.writes.recordLatency(nanos);
  }

  /** Returns the current limit, or 0 for none. */
  public long getBytesPerSecond() {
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

  /** Returns the median latency of the recent searches, or 0 if there were few. */
  public long getMedianSearchNanos() {
    return controller.searches.getMedianNanos();
  }

  public long getSentBytes() {
    return sentBytes;
  }

  public long getReceivedBytes() {
    return receivedBytes;
  }

  /**
   * Counts {@code bytes} as sent, and runs {@code action} once the rate allows {@code
   * throttledBytes}.
   */
  public void awaitSendPermit(long bytes, int throttledBytes, Runnable action) {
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

  public void awaitReceivePermit(int bytes, Runnable action) {
    awaitReceivePermit(bytes, bytes, action);
  }

  /** Counts bytes that only their sender throttles. */
  public void countReceivedBytes(long bytes) {
    receivedBytes += bytes;
  }

  public void handleTick() {
    long elapsedNanos = scheduler.getNanos() - windowStartNanos;
    int count = Math.max(controller.searches.getSampleCount(), controller.writes.getSampleCount());
    boolean pauseDue =
        mode.equals("feedback")
            && competesWithRequests
            && controller.getBytesPerSecond() < MAX_PAUSING_BYTES_PER_SECOND
            && Math.floorMod(scheduler.getWallMillis(), PAUSE_PERIOD_MILLIS) < PAUSE_MILLIS;
    if (paused != pauseDue) {
      closeWindow();
      if (paused) {
        controller.addWindowToBaseline();
      }
      paused = pauseDue;
      scheduleGrants();
      return;
    }
    // A percentile of few requests is mostly noise, so a window stretches to collect more.
    if (!paused
        && elapsedNanos
            >= (count > 0 && count < TARGET_SAMPLE_COUNT ? MAX_WINDOW_NANOS : WINDOW_NANOS)) {
      long usedBytesPerSecond = windowBytes * 1000 / Nanos.toMillis(elapsedNanos);
      competesWithRequests = usedBytesPerSecond > 0 && count >= TARGET_SAMPLE_COUNT;
      closeWindow();
      if (!competesWithRequests
          && controller.getBytesPerSecond() == RateController.MIN_BYTES_PER_SECOND) {
        // A pause would see too few requests, so latency at the floor counts as due to the load.
        controller.addWindowToBaseline();
      }
      controller.updateRate(usedBytesPerSecond);
    }
  }

  private void closeWindow() {
    controller.closeWindow();
    windowStartNanos = scheduler.getNanos();
    windowBytes = 0;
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
    double bytesPerNano = getBytesPerSecond() / 1e9;
    debtBytes =
        Math.max(
            debtBytes - bytesPerNano * (nowNanos - lastGrantNanos),
            -bytesPerNano * MAX_BURST_NANOS);
    lastGrantNanos = nowNanos;
    while (!waitingPermits.isEmpty() && (bytesPerNano == 0 || debtBytes <= 0)) {
      Permit permit = waitingPermits.removeFirst();
      windowBytes += permit.bytes;
      debtBytes = bytesPerNano == 0 ? 0 : debtBytes + permit.bytes;
      permit.action.run();
    }
    timerSet = !waitingPermits.isEmpty();
    if (timerSet) {
      // The debt is in bytes, so a changed limit applies from the next tick on.
      scheduler.scheduleTask(
          Math.min(ReplicationContext.TICK_NANOS, 1 + (long) (debtBytes / bytesPerNano)),
          this::grantPermits);
    }
  }
}
