package wulan.bench.run;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import wulan.bench.workload.Write;

/**
 * Sends one thread's share of the bursts of a run, which alternate between a dealer's import and a
 * mass expiry. Confined to the event loop of its sender.
 */
final class BurstSender {
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int MAX_BULK_SIZE = 500;

  private final RunState run;
  private final OperationSender sender;
  private final OperationSampler sampler;
  private final SplittableRandom random;
  private final int bulksPerBurst;
  private final int bulkSize;
  private int sentBulkCount;

  /** {@code rate} is the positive mean number of burst writes per second. */
  BurstSender(
      RunState run,
      OperationSender sender,
      OperationSampler sampler,
      double rate,
      SplittableRandom random) {
    this.run = run;
    this.sender = sender;
    this.sampler = sampler;
    this.random = random;
    int writeCount = (int) Math.ceil(rate * PERIOD_NANOS / 1e9);
    bulksPerBurst = Math.ceilDiv(writeCount, MAX_BULK_SIZE);
    bulkSize = writeCount / bulksPerBurst;
  }

  /** May be called from any thread. */
  void startSending() {
    run.outstandingCount.incrementAndGet();
    sender.getEventLoop().execute(this::sendDueBulks);
  }

  private void sendDueBulks() {
    while (run.hasTimeLeft(getScheduledNanos())) {
      long delayNanos = getScheduledNanos() - System.nanoTime();
      if (delayNanos > 0) {
        sender.getEventLoop().schedule(this::sendDueBulks, delayNanos, TimeUnit.NANOSECONDS);
        return;
      }
      boolean isImport = sentBulkCount / bulksPerBurst % 2 == 0;
      int writeCount = (int) Math.round(bulkSize * run.rateFactor);
      List<Write> writes =
          isImport
              ? sampler.beginImport(writeCount, random)
              : sampler.beginExpiry(writeCount, random);
      if (!writes.isEmpty()) {
        sender.sendWrites(writes, getScheduledNanos());
      }
      sentBulkCount++;
    }
    run.outstandingCount.decrementAndGet();
  }

  /** Returns the time of the next bulk request. A burst starts in the middle of its period. */
  private long getScheduledNanos() {
    return run.startNanos
        + PERIOD_NANOS / 2
        + sentBulkCount / bulksPerBurst * PERIOD_NANOS
        + sentBulkCount % bulksPerBurst * BURST_NANOS / bulksPerBurst;
  }
}
