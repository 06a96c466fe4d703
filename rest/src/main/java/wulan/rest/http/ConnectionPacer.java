package wulan.rest.http;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Starts the requests of one connection, at once or with the next {@link RequestBatch}. A
 * <em>sequential</em> connection, whose requests directly follow the previous response, never
 * waits. The connection's loop only.
 */
final class ConnectionPacer {
  static final Set<String> PACED_ROUTES =
      Set.of(
          "/_bulk",
          "/_count",
          "/_mget",
          "/_msearch",
          "/_search",
          "/{index}/_bulk",
          "/{index}/_count",
          "/{index}/_create/{id}",
          "/{index}/_doc",
          "/{index}/_doc/{id}",
          "/{index}/_mget",
          "/{index}/_msearch",
          "/{index}/_search",
          "/{index}/_source/{id}",
          "/{index}/_update/{id}");

  /**
   * A request within this time of the previous response adds 1 to the connection's score. The loop
   * reads even an immediate request only at its next tick.
   */
  private static final long MAX_SEQUENTIAL_GAP_NANOS = RequestPacer.MAX_TICK_NANOS * 3 / 2;

  /** A later request subtracts this, because a busy pool often reuses a connection at once. */
  private static final int LONG_GAP_PENALTY = 5;

  private static final int MIN_SEQUENTIAL_SCORE = 6;
  private static final int MAX_SCORE = 2 * MIN_SEQUENTIAL_SCORE;

  private final RequestPacer pacer;
  private final RequestBatch batch;
  private int score = MIN_SEQUENTIAL_SCORE;
  private boolean hasResponded;
  private long responseNanos;
  private boolean isRequestCounted;
  private @Nullable Runnable waitingStart;

  ConnectionPacer(RequestPacer pacer, RequestBatch batch) {
    this.pacer = pacer;
    this.batch = batch;
  }

  /** Runs {@code start} once, maybe inline. Follow it with {@link #recordResponse}. */
  void startRequest(boolean isPaceable, Runnable start, long nowNanos) {
    if (hasResponded) {
      boolean isGapShort = nowNanos - responseNanos <= MAX_SEQUENTIAL_GAP_NANOS;
      score = Math.clamp(score + (isGapShort ? 1L : -LONG_GAP_PENALTY), 0, MAX_SCORE);
    }
    isRequestCounted = isPaceable;
    long delayNanos = isRequestCounted ? pacer.recordArrival() : 0;
    if (delayNanos == 0 || score >= MIN_SEQUENTIAL_SCORE) {
      start.run();
    } else {
      waitingStart = start;
      batch.addRequest(this::startWaitingRequest, delayNanos);
    }
  }

  /** Starts the request that waits for its batch, if there is one. */
  void startWaitingRequest() {
    Runnable start = waitingStart;
    waitingStart = null;
    if (start != null) {
      start.run();
    }
  }

  void recordResponse(long nowNanos) {
    hasResponded = true;
    responseNanos = nowNanos;
    if (isRequestCounted) {
      pacer.recordCompletion();
    }
  }
}
