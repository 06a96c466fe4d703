package wulan.bench.vector;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import wulan.bench.http.HttpCall;
import wulan.bench.http.HttpResult;
import wulan.bench.vector.VectorCatalog.FilterKind;

/**
 * Sends searches and edits in an open loop. Of ten edits, eight change a price, one sells a recent
 * hit, and one writes a sold listing again. The state is confined to the client's event loop.
 */
public final class VectorRun {
  /** The outcome of one phase. Latencies count from the scheduled send time. */
  public static final class Outcome {
    public final Histogram latencyNanos = new Histogram(3);
    public final List<String> wrongAnswers = new ArrayList<>();
    public int errorCount;
    private double recallSum;

    public double getRecall() {
      return recallSum / latencyNanos.getTotalCount();
    }
  }

  /** A listing stays sold for this many further sales. */
  private static final int SOLD_COUNT = 100;

  private final VectorIndex index;
  private final NeighborChecker checker;
  private final SplittableRandom random = new SplittableRandom();
  private final Deque<Integer> soldIds = new ArrayDeque<>();
  private final Set<Integer> updatedIds = new HashSet<>();
  private final Semaphore completions = new Semaphore(0);
  private Outcome outcome = new Outcome();
  private int recentHitId;
  private int nextQuery;

  /** Computes the exact answers. */
  public VectorRun(VectorIndex index, double scoreTolerance) {
    this.index = index;
    checker = new NeighborChecker(index.catalog(), scoreTolerance);
  }

  /** Returns when every request has a response. With a null {@code kind}, it sends only edits. */
  public Outcome runPhase(
      @Nullable FilterKind kind,
      int efSearch,
      double searchRate,
      double editRate,
      Duration duration) {
    outcome = new Outcome();
    double rate = editRate + (kind == null ? 0 : searchRate);
    int operationCount = (int) (rate * duration.toNanos() / 1e9);
    long startNanos = System.nanoTime();
    int editCount = 0;
    for (int i = 0; i < operationCount; i++) {
      long scheduledNanos = startNanos + (long) (i * 1e9 / rate);
      while (System.nanoTime() < scheduledNanos) {
        LockSupport.parkNanos(scheduledNanos - System.nanoTime());
      }
      if (kind == null || editCount < i * editRate / rate) {
        int editNumber = editCount++;
        index.client().getEventLoop().execute(() -> sendEdit(editNumber));
      } else {
        index.client().getEventLoop().execute(() -> sendSearch(kind, efSearch, scheduledNanos));
      }
    }
    completions.acquireUninterruptibly(operationCount);
    return outcome;
  }

  /** Writes the sold listings again, so that another run can follow. */
  public void relistAll() {
    soldIds.forEach(id -> index.client().fetchJson(index.createWrite(id)));
  }

  private void sendSearch(FilterKind kind, int efSearch, long scheduledNanos) {
    int query = nextQuery++ % VectorCatalog.QUERY_COUNT;
    String body = index.catalog().formatSearch(kind, query, NeighborChecker.HIT_COUNT, efSearch);
    long sentNanos = System.nanoTime();
    sendRequest(
        HttpCall.createCall(
            "POST", "/" + index.name() + "/_search?allow_partial_search_results=false", body),
        result -> {
          outcome.latencyNanos.recordValue(System.nanoTime() - scheduledNanos);
          JsonNode response = result.parseJson();
          NeighborChecker.Verdict verdict = checker.checkResponse(kind, query, sentNanos, response);
          outcome.recallSum += verdict.recall();
          if (verdict.problem() != null) {
            outcome.wrongAnswers.add("query " + query + ": " + verdict.problem());
          }
          recentHitId = response.at("/hits/hits/0/_id").asInt();
        });
  }

  private void sendEdit(int editNumber) {
    if (editNumber % 10 == 0 && isEditable(recentHitId)) {
      int id = recentHitId;
      checker.recordDeleteSent(id);
      sendWrite(
          index.createDelete(id),
          nanos -> {
            checker.recordDeleted(id, nanos);
            soldIds.add(id);
          });
    } else if (editNumber % 10 == 5 && soldIds.size() > SOLD_COUNT) {
      int id = soldIds.remove();
      checker.recordRelistingSent(id);
      // A peer shows a write only after its next refresh.
      long refreshNanos = Duration.ofSeconds(2).toNanos();
      sendWrite(index.createWrite(id), nanos -> checker.recordRelisted(id, nanos + refreshNanos));
    } else {
      sendPriceUpdate(random.nextInt(index.catalog().getListingCount()));
    }
  }

  private void sendPriceUpdate(int id) {
    if (!isEditable(id)) {
      completions.release();
      return;
    }
    updatedIds.add(id);
    int price = index.catalog().getMinPrice(id) + random.nextInt(VectorCatalog.BAND_WIDTH);
    sendWrite(index.createPriceUpdate(id, price), _ -> updatedIds.remove(id));
  }

  private boolean isEditable(int id) {
    return checker.isListed(id, System.nanoTime()) && !updatedIds.contains(id);
  }

  private void sendWrite(HttpCall call, LongConsumer onAcknowledged) {
    sendRequest(call, _ -> onAcknowledged.accept(System.nanoTime()));
  }

  private void sendRequest(HttpCall call, Consumer<HttpResult> onSuccess) {
    index
        .client()
        .sendRequest(
            call,
            result -> {
              try {
                if (result.isSuccess()) {
                  onSuccess.accept(result);
                } else {
                  outcome.errorCount++;
                }
              } finally {
                completions.release();
              }
            });
  }
}
