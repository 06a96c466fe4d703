package wulan.bench.run;

import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import wulan.bench.workload.Traffic;

/**
 * Sends one thread's share of a run as a Poisson process, whether or not earlier requests were
 * answered. Confined to the event loop of its sender.
 */
final class Worker {
  /** Bounds the time for which a late worker does not read responses. */
  private static final int MAX_REQUESTS_PER_TICK = 64;

  private static final long PAUSE_POLL_MILLIS = 20;

  private final RunState run;
  private final OperationSender sender;
  private final OperationSampler sampler;
  private final Traffic traffic;
  private final SplittableRandom random;
  private final double meanIntervalNanos;
  private long scheduledNanos;

  Worker(
      RunState run,
      OperationSender sender,
      OperationSampler sampler,
      Traffic traffic,
      double rate,
      SplittableRandom random) {
    this.run = run;
    this.sender = sender;
    this.sampler = sampler;
    this.traffic = traffic;
    this.random = random;
    meanIntervalNanos = 1e9 / (rate * traffic.getRequestsPerOperation());
    scheduledNanos = run.startNanos;
  }

  /** May be called from any thread. */
  void startSending() {
    run.outstandingCount.incrementAndGet();
    sender.getEventLoop().execute(this::scheduleFirstRequest);
  }

  /** Starts the Poisson process at {@code scheduledNanos}, or when the current pause ends. */
  private void scheduleFirstRequest() {
    double rateFactor = run.rateFactor;
    if (rateFactor > 0) {
      scheduledNanos += sampleIntervalNanos(rateFactor);
      sendDueRequests();
    } else if (run.hasTimeLeft(System.nanoTime())) {
      scheduledNanos =
          Math.max(
              scheduledNanos, System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(PAUSE_POLL_MILLIS));
      sender
          .getEventLoop()
          .schedule(this::scheduleFirstRequest, PAUSE_POLL_MILLIS, TimeUnit.MILLISECONDS);
    } else {
      run.outstandingCount.decrementAndGet();
    }
  }

  private void sendDueRequests() {
    for (int count = 0; run.hasTimeLeft(scheduledNanos); count++) {
      long lagNanos = System.nanoTime() - scheduledNanos;
      if (lagNanos < 0 || count == MAX_REQUESTS_PER_TICK) {
        sender
            .getEventLoop()
            .schedule(this::sendDueRequests, Math.max(1000, -lagNanos), TimeUnit.NANOSECONDS);
        return;
      }
      if (run.isMeasured(scheduledNanos)) {
        run.measurement.recordGeneratorLag(run.getSecondIndex(scheduledNanos), lagNanos);
      }
      sendRequest();
      double rateFactor = run.rateFactor;
      if (rateFactor == 0) {
        scheduleFirstRequest();
        return;
      }
      scheduledNanos += sampleIntervalNanos(rateFactor);
    }
    run.outstandingCount.decrementAndGet();
  }

  private void sendRequest() {
    double draw =
        random.nextDouble(traffic.getRequestsPerOperation())
            - traffic.getWriteRequestsPerOperation();
    if (draw < 0) {
      sender.sendWrites(
          Stream.generate(() -> sampler.beginWrite(random)).limit(traffic.bulkSize()).toList(),
          scheduledNanos);
    } else if (draw < traffic.getSearchesPerOperation()) {
      sender.sendSearch(sampler.sampleQuery(random), scheduledNanos);
    } else {
      int index = sampler.sampleIndex(random);
      sender.sendGet(index, sampler.sampleSlot(index, random), scheduledNanos);
    }
  }

  private long sampleIntervalNanos(double rateFactor) {
    return Math.round(random.nextExponential() * meanIntervalNanos / rateFactor);
  }
}
