package wulan.engine.store;

import java.util.concurrent.atomic.AtomicLong;
import wulan.runtime.NodeMemory;

/**
 * The heap that one store's tail segments use, as a part of the node's total. Updates come from one
 * thread at a time; any thread reads.
 */
final class TailUsage {
  private final AtomicLong nodeBytes;
  private final AtomicLong nodePinnedBytes;
  private final AtomicLong sealedBytes = new AtomicLong();
  private volatile long activeBytes;
  private volatile int activeDocCount;

  TailUsage(AtomicLong nodeBytes, AtomicLong nodePinnedBytes) {
    this.nodePinnedBytes = nodePinnedBytes;
    this.nodeBytes = nodeBytes;
  }

  long getActiveBytes() {
    return activeBytes;
  }

  /** Returns the heap of the active tail, and of sealed ones that no flush has written yet. */
  long getUnflushedBytes() {
    return activeBytes + sealedBytes.get();
  }

  int getActiveDocCount() {
    return activeDocCount;
  }

  void updateTail(long bytes, int docCount) {
    addNodeBytes(bytes - activeBytes);
    activeBytes = bytes;
    activeDocCount = docCount;
  }

  /**
   * Keeps counting the active tail, which is about to be flushed, until {@link #releaseSealed}, and
   * counts it as pinned until the returned action runs.
   */
  Runnable sealTail() {
    long bytes = activeBytes;
    sealedBytes.addAndGet(bytes);
    nodePinnedBytes.addAndGet(bytes);
    activeBytes = 0;
    activeDocCount = 0;
    return () -> nodePinnedBytes.addAndGet(-bytes);
  }

  void releaseSealed() {
    addNodeBytes(-sealedBytes.getAndSet(0));
  }

  /** A committed operation cannot be refused, so tails leave less to requests instead. */
  private void addNodeBytes(long byteCount) {
    nodeBytes.addAndGet(byteCount);
    NodeMemory.addReservedBytes(byteCount);
  }
}
