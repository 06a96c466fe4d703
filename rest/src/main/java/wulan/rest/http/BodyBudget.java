package wulan.rest.http;

import java.util.concurrent.atomic.AtomicLong;
import wulan.runtime.WulanException;

/** Bounds the size of one request body, and of all bodies that a node holds. Thread-safe. */
final class BodyBudget {
  private final long maxBodyBytes;
  private final long maxTotalBytes;
  private final AtomicLong totalBytes = new AtomicLong();

  BodyBudget(long maxBodyBytes, long maxTotalBytes) {
    this.maxBodyBytes = Math.min(maxBodyBytes, maxTotalBytes);
    this.maxTotalBytes = maxTotalBytes;
  }

  /** Throws a 413 if one body cannot have {@code bodyBytes}. */
  void checkBodySize(long bodyBytes) {
    if (bodyBytes > maxBodyBytes) {
      throw new WulanException(
          413,
          "content_too_long_exception",
          "request body exceeds "
              + maxBodyBytes
              + " bytes, the smaller of [--max-content-length] and a quarter of the heap");
    }
  }

  /** Reserves {@code byteCount}, or throws a 429. */
  void reserve(long byteCount) {
    if (totalBytes.addAndGet(byteCount) > maxTotalBytes) {
      release(byteCount);
      throw WulanException.rejected(
          "request bodies in flight exceed " + maxTotalBytes + " bytes, a quarter of the heap");
    }
  }

  void release(long byteCount) {
    totalBytes.addAndGet(-byteCount);
  }
}
