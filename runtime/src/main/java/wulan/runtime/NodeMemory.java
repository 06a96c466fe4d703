package wulan.runtime;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Divides the memory of one node among its purposes.
 *
 * @param heapBytes the maximum size of the heap
 * @param totalBytes the memory of the container, or else of the machine
 */
public record NodeMemory(long heapBytes, long totalBytes) {
  /** What the JVM needs beside its heap: code, thread stacks and network buffers. */
  private static final long RUNTIME_BYTES = 256 << 20;

  private static final long MIN_BLOCK_CACHE_BYTES = 32 << 20;

  /** Returns the memory of this process. The JVM reports a container's limit as the total. */
  public static NodeMemory measureProcess() {
    return new NodeMemory(
        Runtime.getRuntime().maxMemory(),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize());
  }

  /** Returns the heap for the tail segments of all stores. */
  public long getTailBytes() {
    return heapBytes / 8;
  }

  /**
   * Returns the memory outside the heap for verified index blocks. The rest of that memory is left
   * to the page cache, which holds the sources.
   */
  public long getBlockCacheBytes() {
    return Math.max(MIN_BLOCK_CACHE_BYTES, (totalBytes - heapBytes - RUNTIME_BYTES) / 5 * 3);
  }
}
