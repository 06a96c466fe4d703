package wulan.runtime.memory;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Divides the memory of one node among its purposes.
 *
 * <p>Request bodies, responses, aggregations, updates and tail segments reserve from the {@link
 * MemoryBudgets} tree. The rest is for the writes on the node's primaries. The verified blocks and
 * the recently fetched hits are outside the heap.
 *
 * @param heapBytes the maximum size of the heap
 * @param blockCacheBytes the memory for verified index blocks
 */
public record NodeMemory(long heapBytes, long blockCacheBytes) {
  /** What the JVM needs beside its heap: code, thread stacks and network buffers. */
  private static final long RUNTIME_BYTES = 256 << 20;

  public static final long MIN_BLOCK_CACHE_BYTES = 32 << 20;
  private static final long MAX_BACKLOG_BYTES = 48 << 20;
  private static final long MAX_WORD_CACHE_BYTES = 64 << 20;

  /**
   * Returns the budgets of this process. In a container, the JVM reports its limit as the total.
   */
  public static NodeMemory measureProcess() {
    return divideMemory(Runtime.getRuntime().maxMemory(), measureTotalBytes());
  }

  /** Returns the memory of the machine, or the limit of the container. */
  public static long measureTotalBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  /**
   * Gives the block cache 60% of the memory outside the JVM, and leaves the rest to the page cache,
   * which holds the sources.
   */
  public static NodeMemory divideMemory(long heapBytes, long totalBytes) {
    return new NodeMemory(
        heapBytes,
        Math.max(MIN_BLOCK_CACHE_BYTES, (totalBytes - heapBytes - RUNTIME_BYTES) / 5 * 3));
  }

  /** Returns the heap above which tail segments are flushed. Writers wait at twice as much. */
  public long getTailBytes() {
    return heapBytes / 8;
  }

  /** Returns the memory outside the heap for the contents of recently fetched hits. */
  public long getHitCacheBytes() {
    return Math.min(heapBytes / 8, blockCacheBytes / 4);
  }

  /** Returns the most heap that the uploads of snapshots take for their lists of large values. */
  public long getSnapshotBytes() {
    return heapBytes / 5;
  }

  /** Returns the limit of the writes that the node coordinates, which are also request bodies. */
  public long getCoordinatedWriteBytes() {
    return heapBytes / 8;
  }

  /** Returns the most heap that the matches take which the node has listed for all jobs. */
  public long getJobMatchBytes() {
    return heapBytes / 5;
  }

  /** Returns the limit of the unanswered writes on the node's primaries. */
  public long getInFlightWriteBytes() {
    return heapBytes / 5;
  }

  /** Returns the most heap that the tokens of recently analyzed words can take. */
  public long getWordCacheBytes() {
    return Math.min(MAX_WORD_CACHE_BYTES, heapBytes / 32);
  }

  /** Returns the most heap that indexing one committed document can take. */
  public long getDocumentIndexingBytes() {
    return heapBytes / 2;
  }

  /** Returns the most heap for the characters that a character filter adds to one text. */
  public long getCharFilterBytes() {
    return heapBytes / 16;
  }

  /** Returns the limit of the logged operations that are not yet in a store. */
  public long getBacklogBytes() {
    return Math.min(MAX_BACKLOG_BYTES, heapBytes / 12);
  }
}
