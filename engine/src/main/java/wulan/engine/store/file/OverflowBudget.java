package wulan.engine.store.file;

import java.util.concurrent.atomic.AtomicLong;
import wulan.engineapi.store.StoreRefusedException;
import wulan.runtime.memory.MemoryBudget;

/**
 * Bounds the heap in which a node's stores keep the segments and values that a full disk has
 * refused. With it, a node replays its WAL and serves reads without free space. Thread-safe.
 */
public final class OverflowBudget {
  private final MemoryBudget heap;
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public OverflowBudget(MemoryBudget heap, long limitBytes) {
    this.heap = heap;
    this.limitBytes = limitBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  public void reserveBytes(long byteCount) throws StoreRefusedException {
    if (usedBytes.addAndGet(byteCount) > limitBytes) {
      usedBytes.addAndGet(-byteCount);
      throw new StoreRefusedException(
          "the disk is full, and the unwritten files would exceed %d bytes of heap"
              .formatted(limitBytes));
    }
    heap.addBytes(byteCount);
  }

  public void releaseBytes(long byteCount) {
    usedBytes.addAndGet(-byteCount);
    heap.addBytes(-byteCount);
  }
}
