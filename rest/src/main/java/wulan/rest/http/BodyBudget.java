package wulan.rest.http;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import wulan.api.document.ByteSearch;
import wulan.runtime.Limit;
import wulan.runtime.WulanException;
import wulan.runtime.memory.MemoryBudget;
import wulan.runtime.memory.MemoryBudgets;

/**
 * Bounds the size of one request body, and the heap that all bodies take once they are parsed. A
 * body of tiny values takes up to 60 times its size, so the bound is on an estimate that is made
 * before parsing; see journal/decisions/request-memory.md. Thread-safe.
 */
final class BodyBudget {
  /** The received bytes, the copies of the documents, and the messages that carry them. */
  static final int HEAP_BYTES_PER_BODY_BYTE = 3;

  /** A JSON node, a Lucene field or an indexed term. */
  private static final int HEAP_BYTES_PER_PARSED_TOKEN = 128;

  /** A token of a bulk line that is not being parsed at the moment. */
  private static final int HEAP_BYTES_PER_RETAINED_TOKEN = 8;

  /** A bulk item with its outcome. */
  private static final int HEAP_BYTES_PER_LINE = 512;

  /** Clients that hold little can exceed the limit by this part of it, so no client takes all. */
  private static final int RESERVE_DIVISOR = 8;

  final IndexShares indexShares = new IndexShares();

  private final MemoryBudgets memory;
  private final long maxContentLength;

  private final Map<String, AtomicLong> heapBytesByClient = new ConcurrentHashMap<>();

  BodyBudget(MemoryBudgets memory, long maxContentLength) {
    this.memory = memory;
    this.maxContentLength = maxContentLength;
  }

  /**
   * Estimates the heap that {@code body} takes besides {@link #HEAP_BYTES_PER_BODY_BYTE}. A token
   * is a word, a number, a comma or an opening bracket.
   */
  static long estimateParsedBytes(byte[] body, boolean parsedByLine) {
    if (!parsedByLine) {
      return (long) ByteSearch.countTokens(body, 0, body.length) * HEAP_BYTES_PER_PARSED_TOKEN;
    }
    long tokenCount = 0;
    long lineCount = 0;
    long maxLineTokenCount = 0;
    for (int start = 0, end; start < body.length; start = end + 1) {
      end = ByteSearch.findLineEnd(body, start);
      int lineTokenCount = ByteSearch.countTokens(body, start, end);
      lineCount++;
      tokenCount += lineTokenCount;
      maxLineTokenCount = Math.max(maxLineTokenCount, lineTokenCount);
    }
    return lineCount * HEAP_BYTES_PER_LINE
        + tokenCount * HEAP_BYTES_PER_RETAINED_TOKEN
        + maxLineTokenCount * HEAP_BYTES_PER_PARSED_TOKEN;
  }

  /** Throws a 413 if one body cannot have {@code bodyBytes}. */
  void checkBodySize(long bodyBytes) {
    long maxBodyBytes =
        Math.min(maxContentLength, Limit.REQUEST_MEMORY.getValue() / HEAP_BYTES_PER_BODY_BYTE);
    if (bodyBytes > maxBodyBytes) {
      throw createTooLong(
          "request body exceeds "
              + maxBodyBytes
              + " bytes, the smaller of [--max-content-length] and a third of "
              + Limit.REQUEST_MEMORY);
    }
  }

  /**
   * Reserves {@code heapBytes} more for a request that holds {@code heldBytes}. Throws a 413 if the
   * request can never fit, and a 429 if it does not fit beside the others.
   */
  void reserveBytes(String clientName, long heldBytes, long heapBytes) {
    long maxHeapBytes = Limit.REQUEST_MEMORY.getValue();
    if (heldBytes + heapBytes > maxHeapBytes) {
      throw createTooLong(
          "the parsed request body would take about "
              + (heldBytes + heapBytes)
              + " bytes of heap, more than the "
              + maxHeapBytes
              + " of "
              + Limit.REQUEST_MEMORY
              + "; send smaller requests");
    }
    memory.bodies.addBytes(heapBytes);
    long reserveBytes = maxHeapBytes / RESERVE_DIVISOR;
    boolean holdsLittle = getClientBytes(clientName).addAndGet(heapBytes) <= reserveBytes;
    if (memory.bodies.getFreeBytes() + (holdsLittle ? reserveBytes : 0) < 0) {
      releaseBytes(clientName, heapBytes);
      throw WulanException.createRejection(
          "the request bodies in flight would take more than the "
              + maxHeapBytes
              + " bytes of "
              + Limit.REQUEST_MEMORY);
    }
    if (memory.heap.isExceeded() && heldBytes + heapBytes > MemoryBudget.UNCOUNTED_BYTES) {
      releaseBytes(clientName, heapBytes);
      throw memory.heap.createRejection(heldBytes + heapBytes);
    }
  }

  void releaseBytes(String clientName, long heapBytes) {
    getClientBytes(clientName).addAndGet(-heapBytes);
    memory.bodies.addBytes(-heapBytes);
  }

  private AtomicLong getClientBytes(String clientName) {
    return heapBytesByClient.computeIfAbsent(clientName, _ -> new AtomicLong());
  }

  private static WulanException createTooLong(String reason) {
    return new WulanException(413, "content_too_long_exception", reason);
  }
}
