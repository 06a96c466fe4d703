package wulan.replication.write;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The latest operations of a primary that a replica may have unapplied, measured by their estimated
 * indexing cost. It advances in steps, so its memory does not grow with the number of batches. Data
 * loop only.
 */
public final class IndexingCostWindow {
  private static final int STEP_COUNT = 16;

  /**
   * The window is twice the primary's own limit, so that an equally fast replica stays inside it.
   */
  private static final long MAX_BYTES = 2 * UnappliedOperations.MAX_INDEXING_BYTES;

  private record Step(long lastSeqNo, long indexingBytes) {}

  private final Deque<Step> steps = new ArrayDeque<>();
  private long stepBytes;
  private long pendingBytes;
  private long requiredSeqNo = -1;

  /** Adds the batch that ends at {@code lastSeqNo}. */
  public void addBatch(long lastSeqNo, long indexingBytes) {
    pendingBytes += indexingBytes;
    if (pendingBytes < MAX_BYTES / STEP_COUNT) {
      return;
    }
    steps.add(new Step(lastSeqNo, pendingBytes));
    stepBytes += pendingBytes;
    pendingBytes = 0;
    while (stepBytes - steps.getFirst().indexingBytes() >= MAX_BYTES) {
      Step oldest = steps.removeFirst();
      stepBytes -= oldest.indexingBytes();
      requiredSeqNo = oldest.lastSeqNo();
    }
  }

  /** Returns the last sequence number before the window, or -1 if there is none. */
  public long getRequiredSeqNo() {
    return requiredSeqNo;
  }
}
