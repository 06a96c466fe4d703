package wulan.bench.run;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.bench.check.AnswerChecker;
import wulan.bench.check.IndexModel;
import wulan.bench.check.Model;
import wulan.bench.check.ResponseParser;
import wulan.bench.check.ResponseParser.GetAnswer;
import wulan.bench.check.SearchAnswer;
import wulan.bench.check.Violation;
import wulan.bench.http.HttpCall;
import wulan.bench.http.HttpClient;
import wulan.bench.http.HttpResult;
import wulan.bench.report.Counter;
import wulan.bench.workload.OperationKind;
import wulan.bench.workload.Query;
import wulan.bench.workload.Write;

/**
 * Sends operations, checks their answers, updates the model and records latency from the scheduled
 * time. Confined to the client's event loop.
 */
final class OperationSender {
  /** A request's scheduled time and outcome. */
  private record Completion(
      long scheduledNanos, long endNanos, HttpResult result, FailureKinds failureKinds) {}

  private interface CompletionHandler {
    void handleCompletion(Completion completion) throws IOException;
  }

  private final RunState run;
  private final HttpClient client;
  private final Model model;
  private final AnswerChecker checker;
  private final VisibilityProber prober;

  OperationSender(RunState run, HttpClient client, Model model, VisibilityProber prober) {
    this.run = run;
    this.client = client;
    this.model = model;
    this.checker = new AnswerChecker(model);
    this.prober = prober;
  }

  EventLoop getEventLoop() {
    return client.getEventLoop();
  }

  /** Sends one write as a single-document request, or several as a bulk request. */
  void sendWrites(List<Write> writes, long scheduledNanos) {
    boolean isBulk = writes.size() > 1;
    sendRequest(
        isBulk
            ? Write.createBulkCall(model.getDataset(), writes)
            : writes.getFirst().createCall(model.getDataset()),
        scheduledNanos,
        completion -> {
          HttpResult result = completion.result();
          List<Integer> statuses =
              isBulk && result.isSuccess() ? ResponseParser.parseBulkStatuses(result.body()) : null;
          if (statuses != null && statuses.size() != writes.size()) {
            throw new IOException(
                "expected " + writes.size() + " bulk items, but there were " + statuses.size());
          }
          for (int position = 0; position < writes.size(); position++) {
            completeWrite(
                writes.get(position),
                position,
                statuses == null ? result.status() : statuses.get(position),
                completion);
          }
        });
  }

  void sendSearch(Query query, long scheduledNanos) {
    int startMillis = model.convertToMillis(System.nanoTime());
    sendRequest(
        query.createCall(model.getDataset(), false),
        scheduledNanos,
        completion -> {
          HttpResult result = completion.result();
          if (!result.isSuccess()) {
            recordOperation(query.kind(), classifyFailure(result.status()), completion);
            return;
          }
          SearchAnswer answer = ResponseParser.parseSearch(result.body());
          recordOperation(
              query.kind(),
              answer.isPartial() ? Counter.PARTIAL_SEARCHES : Counter.SUCCESSFUL,
              completion);
          Violation violation = checker.checkSearch(query, answer, startMillis);
          // Staleness is a timing bound and, like latency, does not apply to the warm-up.
          boolean isStale = violation != null && violation.reason() == Violation.Reason.STALE_HIT;
          if (!isStale || run.isMeasured(scheduledNanos)) {
            recordViolation(violation);
          }
        });
  }

  void sendGet(int index, int slot, long scheduledNanos) {
    int minimumRevision = model.getIndex(index).getAcknowledgedRevision(slot);
    sendRequest(
        HttpCall.createCall(
            "GET",
            "/"
                + model.getDataset().getIndexName(index)
                + "/_doc/"
                + model.getPartition().getId(slot)),
        scheduledNanos,
        completion -> {
          HttpResult result = completion.result();
          GetAnswer answer =
              result.isSuccess() || result.status() == 404
                  ? ResponseParser.parseGet(result.body())
                  : null;
          if (answer == null || !answer.isAnswered()) {
            recordOperation(OperationKind.GET, classifyFailure(result.status()), completion);
            return;
          }
          recordOperation(OperationKind.GET, Counter.SUCCESSFUL, completion);
          recordViolation(checker.checkGet(index, slot, minimumRevision, answer.listing()));
        });
  }

  private void completeWrite(Write write, int itemIndex, int status, Completion completion) {
    IndexModel indexModel = model.getIndex(write.index());
    if (status == 200 || status == 201) {
      indexModel.acknowledgeWrite(write.listing(), model.convertToMillis(completion.endNanos()));
      recordOperation(write.kind(), Counter.SUCCESSFUL, completion);
      if (run.isMeasured(completion.scheduledNanos())) {
        prober.offerWrite(write, completion.endNanos());
      }
      return;
    }
    recordOperation(write.kind(), itemIndex, classifyFailure(status), completion);
    if (status == 404) {
      // The write stays pending, so that a missing listing is reported once.
      recordViolation(
          new Violation(
              Violation.Reason.STALE_READ,
              "%s of %s/%d at revision %d: expected the listing to exist, but the status was 404"
                  .formatted(
                      write.kind(),
                      model.getDataset().getIndexName(write.index()),
                      write.listing().id(),
                      write.listing().revision())));
    } else if (status == HttpResult.NOT_SENT || (status >= 400 && status < 500 && status != 408)) {
      indexModel.cancelWrite(write.listing().id());
    } else if (run.isMeasured(completion.scheduledNanos())) {
      run.measurement.addCount(Counter.UNKNOWN_WRITES, 1);
    }
  }

  private void sendRequest(HttpCall call, long scheduledNanos, CompletionHandler handler) {
    run.outstandingCount.incrementAndGet();
    client.sendRequest(
        call,
        result -> {
          try {
            handler.handleCompletion(
                new Completion(
                    scheduledNanos, System.nanoTime(), result, new FailureKinds(result)));
          } catch (IOException | RuntimeException e) {
            recordViolation(
                new Violation(
                    Violation.Reason.MALFORMED_RESPONSE, call.path() + ": " + e + ": " + result));
          } finally {
            run.outstandingCount.decrementAndGet();
          }
        });
  }

  private void recordOperation(OperationKind kind, Counter outcome, Completion completion) {
    recordOperation(kind, 0, outcome, completion);
  }

  private void recordOperation(
      OperationKind kind, int itemIndex, Counter outcome, Completion completion) {
    long scheduledNanos = completion.scheduledNanos();
    if (run.isMeasured(scheduledNanos)) {
      run.measurement.recordOperation(
          kind,
          outcome,
          run.getSecondIndex(scheduledNanos),
          completion.endNanos() - scheduledNanos);
      if (outcome != Counter.SUCCESSFUL) {
        run.measurement.recordFailureKind(
            run.getSecondIndex(scheduledNanos),
            completion.failureKinds().describeFailure(kind, itemIndex));
        run.measurement.recordErrorExample(completion.result());
      }
    }
  }

  private void recordViolation(@Nullable Violation violation) {
    if (violation != null) {
      run.measurement.recordViolation(violation);
    }
  }

  private static Counter classifyFailure(int status) {
    return status == 429 ? Counter.REJECTED : Counter.ERRORS;
  }
}
