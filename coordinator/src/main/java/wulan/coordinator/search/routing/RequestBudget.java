package wulan.coordinator.search.routing;

/**
 * Limits optional requests to a burst, and beyond that to a tenth of the responses, so that they
 * cannot feed an overload. Search loop only.
 */
final class RequestBudget {
  private static final int RESPONSES_PER_REQUEST = 10;

  /** Covers the requests that are in flight to a node when it stops. */
  private static final int MAX_BURST_COUNT = 200;

  private static final int MAX_CREDIT = MAX_BURST_COUNT * RESPONSES_PER_REQUEST;

  /** In responses. */
  private int credit = MAX_CREDIT;

  void recordResponse() {
    credit = Math.min(credit + 1, MAX_CREDIT);
  }

  /** Charges {@code requestCount} requests, unless not even one is left. */
  boolean tryChargeRequests(int requestCount) {
    if (credit < RESPONSES_PER_REQUEST) {
      return false;
    }
    chargeRequests(requestCount);
    return true;
  }

  /** Charges {@code requestCount} requests, up to a debt of one burst. */
  void chargeRequests(int requestCount) {
    credit = Math.max(credit - requestCount * RESPONSES_PER_REQUEST, -MAX_CREDIT);
  }
}
