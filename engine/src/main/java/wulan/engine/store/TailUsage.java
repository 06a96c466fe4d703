package wulan.engine.store;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import wulan.runtime.memory.MemoryBudget;
import wulan.runtime.memory.NodeMemory;

/** The heap that one store's tail segments use, as a part of the node's total. Thread-safe. */
final class TailUsage {
  /** Old snapshots also keep the arrays that a tail has outgrown, and their orders of its terms. */
  private static final int PINNED_SIZE_FACTOR = 2;

  private final Queue<PinnedTail> unflushedTails = new ConcurrentLinkedQueue<>();
  private final MemoryBudget heap;
  private final AtomicLong nodeBytes;
  private final AtomicLong nodePinnedBytes;
  private final AtomicLong sealedBytes = new AtomicLong();
  private volatile long activeBytes;
  private volatile int activeDocCount;
  private GrowthListener growthListener = new GrowthListener();

  /** Counts what searches add to the active tail, until that is sealed or dropped. */
  private final class GrowthListener implements LongConsumer {
    @Override
    public void accept(long byteCount) {
      synchronized (TailUsage.this) {
        if (growthListener == this) {
          updateTail(activeBytes + byteCount, activeDocCount);
        }
      }
    }
  }

  TailUsage(MemoryBudget heap, AtomicLong nodeBytes, AtomicLong nodePinnedBytes) {
    this.heap = heap;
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

  /** Returns the listener for the tail that is now active. */
  synchronized LongConsumer getGrowthListener() {
    return growthListener;
  }

  /** Ends the count of the active tail of a store that applies no more operations. */
  synchronized void dropTail() {
    updateTail(0, 0);
    growthListener = new GrowthListener();
  }

  synchronized void updateTail(long bytes, int docCount) {
    addNodeBytes(bytes - activeBytes);
    activeBytes = bytes;
    activeDocCount = docCount;
  }

  /**
   * Keeps counting the active tail, which is about to be flushed, until {@link #releaseSealed}, and
   * counts it as pinned until the returned action runs.
   */
  synchronized Runnable sealTail() {
    growthListener = new GrowthListener();
    PinnedTail tail = new PinnedTail(activeBytes);
    unflushedTails.add(tail);
    sealedBytes.addAndGet(tail.byteCount);
    nodePinnedBytes.addAndGet(tail.byteCount);
    activeBytes = 0;
    activeDocCount = 0;
    return tail::releaseTail;
  }

  /** Ends the count of the sealed tails, except for those that snapshots still use. */
  void releaseSealed() {
    addNodeBytes(-sealedBytes.getAndSet(0));
    for (PinnedTail tail = unflushedTails.poll(); tail != null; tail = unflushedTails.poll()) {
      tail.markFlushed();
    }
  }

  /** A sealed tail, which counts in {@link NodeMemory} from its flush to its last reference. */
  private final class PinnedTail {
    final long byteCount;
    private long reservedBytes;
    private boolean released;

    PinnedTail(long byteCount) {
      this.byteCount = byteCount;
    }

    synchronized void markFlushed() {
      reservedBytes = released ? 0 : PINNED_SIZE_FACTOR * byteCount;
      heap.addBytes(reservedBytes);
    }

    synchronized void releaseTail() {
      released = true;
      nodePinnedBytes.addAndGet(-byteCount);
      heap.addBytes(-reservedBytes);
    }
  }

  /** A committed operation cannot be refused, so tails leave less to requests instead. */
  private void addNodeBytes(long byteCount) {
    nodeBytes.addAndGet(byteCount);
    heap.addBytes(byteCount);
  }
}
