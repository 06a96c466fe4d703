package wulan.runtime;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the documents that one request gathers on one node. The first reservation always succeeds,
 * so that every stored document can be read by itself. Thread-safe.
 */
public final class ResponseBudget {
  private static final long MAX_BYTES =
      Long.getLong("wulan.response.max_bytes", Runtime.getRuntime().maxMemory() / 8);

  private final AtomicLong reservedBytes = new AtomicLong();

  /** Counts {@code byteCount} more; throws a 400 if the total exceeds the limit. */
  public void reserveBytes(long byteCount) {
    long previousBytes = reservedBytes.getAndAdd(byteCount);
    if (previousBytes > 0 && previousBytes + byteCount > MAX_BYTES) {
      throw WulanException.createIllegalArgument(
          "the documents of the response take more than the "
              + MAX_BYTES
              + " bytes of [wulan.response.max_bytes]; request fewer documents at a time");
    }
  }
}
