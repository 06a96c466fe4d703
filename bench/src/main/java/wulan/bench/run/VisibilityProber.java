package wulan.bench.run;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import wulan.bench.check.Model;
import wulan.bench.check.ResponseParser;
import wulan.bench.check.SearchAnswer;
import wulan.bench.check.Violation;
import wulan.bench.http.HttpCall;
import wulan.bench.http.HttpClient;
import wulan.bench.http.HttpResult;
import wulan.bench.report.Counter;
import wulan.bench.report.Latency;
import wulan.bench.workload.OperationKind;
import wulan.bench.workload.Write;

/**
 * Measures the delay until sampled writes are searchable, by polling the listing's shard: every 10
 * ms for the first 100 ms, then at intervals of 40% of the elapsed time. The delay ends with the
 * first response that shows the write, so it is an upper bound. Confined to the client's event
 * loop.
 */
final class VisibilityProber {
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long FINE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final double BACKOFF_FRACTION = 0.4;

  private final RunState run;
  private final HttpClient client;
  private final Model model;
  private final long nanosPerSearch;
  private final long timeoutNanos;

  /** No probe starts before this time, which each probe search advances. */
  private long nextStartNanos = System.nanoTime();

  private boolean isSaleNext;

  /**
   * @param searchesPerSecond the average rate of probe searches
   * @param timeoutNanos the delay at which a probe stops, and which it then records
   */
  VisibilityProber(
      RunState run, HttpClient client, Model model, double searchesPerSecond, long timeoutNanos) {
    this.run = run;
    this.client = client;
    this.model = model;
    this.nanosPerSearch = (long) (1e9 / searchesPerSecond);
    this.timeoutNanos = timeoutNanos;
  }

  /** Starts a probe if the budget allows. Every second probe is of a sale. */
  void offerWrite(Write write, long acknowledgedNanos) {
    if (acknowledgedNanos - nextStartNanos < 0
        || (isSaleNext && write.kind() != OperationKind.SOLD)) {
      return;
    }
    isSaleNext = !isSaleNext;
    nextStartNanos = acknowledgedNanos;
    int id = write.listing().id();
    HttpCall call =
        HttpCall.createCall(
            "POST",
            "/" + model.getDataset().getIndexName(write.index()) + "/_search?routing=" + id,
            "{\"query\":{\"bool\":{\"filter\":[{\"term\":{\"id\":" + id + "}}]}}}");
    run.outstandingCount.incrementAndGet();
    sendProbeSearch(write, call, acknowledgedNanos);
  }

  private void sendProbeSearch(Write write, HttpCall call, long acknowledgedNanos) {
    nextStartNanos += nanosPerSearch;
    run.measurement.addCount(Counter.PROBE_SEARCHES, 1);
    long sentDelayNanos = System.nanoTime() - acknowledgedNanos;
    client.sendRequest(
        call,
        result -> {
          long delayNanos = System.nanoTime() - acknowledgedNanos;
          if (isVisible(write, result) || delayNanos > timeoutNanos) {
            run.measurement.recordLatency(Latency.SEARCHABLE, delayNanos);
            if (write.kind() == OperationKind.SOLD) {
              run.measurement.recordLatency(Latency.SALE_GONE, delayNanos);
            }
            run.outstandingCount.decrementAndGet();
            return;
          }
          long intervalNanos =
              sentDelayNanos < FINE_PERIOD_NANOS
                  ? MIN_INTERVAL_NANOS
                  : (long) (sentDelayNanos * BACKOFF_FRACTION);
          client
              .getEventLoop()
              .schedule(
                  () -> sendProbeSearch(write, call, acknowledgedNanos),
                  sentDelayNanos + intervalNanos - delayNanos,
                  TimeUnit.NANOSECONDS);
        });
  }

  private boolean isVisible(Write write, HttpResult result) {
    if (!result.isSuccess()) {
      run.measurement.recordErrorExample("visibility probe: " + result);
      return false;
    }
    SearchAnswer answer;
    try {
      answer = ResponseParser.parseSearch(result.body());
    } catch (IOException e) {
      run.measurement.recordViolation(
          new Violation(Violation.Reason.MALFORMED_RESPONSE, e + ": " + result));
      return false;
    }
    int revision = write.listing().revision();
    if (answer.isPartial()) {
      return false;
    }
    int slot = model.getPartition().findSlot(write.listing().id());
    boolean isVisible =
        answer.getHits().isEmpty()
            ? model.getIndex(write.index()).mayBeAbsent(slot, revision)
            : answer.getHits().getFirst().listing().revision() >= revision;
    if (!isVisible && model.isImmediatelyVisible()) {
      run.measurement.recordViolation(
          new Violation(
              Violation.Reason.STALE_HIT,
              "a search missed the acknowledged revision %d of listing %d"
                  .formatted(revision, write.listing().id())));
    }
    return isVisible;
  }
}
