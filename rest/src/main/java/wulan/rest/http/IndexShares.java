package wulan.rest.http;

import wulan.runtime.Limit;
import wulan.runtime.WulanException;
import wulan.runtime.memory.FairShares;

/**
 * Keeps the requests of one index from holding all the memory for bodies or for responses, as they
 * would while they wait for an unavailable shard or for clients that read slowly. Thread-safe.
 */
final class IndexShares {
  /** One index can hold seven eighths of {@link Limit#REQUEST_MEMORY}. */
  private static final int BODY_SHARE_FACTOR = 7;

  /**
   * Searches also gather their results in {@link Limit#RESPONSE_MEMORY}, so a quarter stays free.
   */
  private static final int RESPONSE_SHARE_FACTOR = 3;

  private final FairShares<String> bodies =
      new FairShares<>(Limit.REQUEST_MEMORY::getValue, BODY_SHARE_FACTOR);
  private final FairShares<String> responses =
      new FairShares<>(Limit.RESPONSE_MEMORY::getValue, RESPONSE_SHARE_FACTOR);

  /** Counts a parsed body of {@code heapBytes} toward {@code index}, or throws a 429. */
  FairShares<String>.Claim claimBody(String index, long heapBytes) {
    checkCapacity(bodies, index, heapBytes, "unanswered requests", Limit.REQUEST_MEMORY);
    return bodies.claimAmount(index, heapBytes);
  }

  /** Counts a rendered response toward {@code index}, or throws a 429 if {@code isRejectable}. */
  FairShares<String>.Claim claimResponse(String index, long byteCount, boolean isRejectable) {
    if (isRejectable) {
      checkCapacity(responses, index, byteCount, "unread responses", Limit.RESPONSE_MEMORY);
    }
    return responses.claimAmount(index, byteCount);
  }

  private static void checkCapacity(
      FairShares<String> shares, String index, long byteCount, String holders, Limit limit) {
    if (!shares.hasCapacity(index, byteCount)) {
      throw WulanException.createRejection(
          "the %s of [%s] hold %d bytes, and %d more exceed that index's share of the %d bytes of %s"
              .formatted(
                  holders, index, shares.getHeldAmount(index), byteCount, limit.getValue(), limit));
    }
  }
}
