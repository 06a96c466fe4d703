package wulan.bench.run;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicInteger;
import wulan.bench.report.Measurement;

/** What the workers of one run share. Times are {@code System.nanoTime} values. Thread-safe. */
final class RunState {
  final Measurement measurement;
  final long startNanos;
  final long measurementStartNanos;

  /** Unanswered requests and unfinished probes, plus one for each worker that is still sending. */
  final AtomicInteger outstandingCount = new AtomicInteger();

  /** The current rate as a multiple of the scheduled one. At 0, no operation is scheduled. */
  volatile double rateFactor = 1;

  private volatile long endNanos;

  RunState(Schedule schedule, Measurement measurement) {
    this.measurement = measurement;
    startNanos = System.nanoTime() + Duration.between(Instant.now(), schedule.start()).toNanos();
    measurementStartNanos = startNanos + schedule.warmup().toNanos();
    endNanos = measurementStartNanos + schedule.duration().toNanos();
  }

  long getEndNanos() {
    return endNanos;
  }

  /** Ends the run now, unless it has ended already. Only one thread may call it. */
  void stopSending() {
    long nowNanos = System.nanoTime();
    if (hasTimeLeft(nowNanos)) {
      endNanos = nowNanos;
    }
  }

  boolean hasTimeLeft(long nanos) {
    return nanos - endNanos < 0;
  }

  boolean isMeasured(long scheduledNanos) {
    return scheduledNanos - measurementStartNanos >= 0;
  }

  int getSecondIndex(long scheduledNanos) {
    return (int) ((scheduledNanos - measurementStartNanos) / 1_000_000_000);
  }
}
