package wulan.runtime.network;

import wulan.runtime.Nanos;
import wulan.runtime.memory.HeapUsage;

/** What the destination of one call has reported about the call's allocations. One thread. */
final class ReportedHeapUsage {
  /** A report lasts through a collection that copies all that the call has allocated. */
  private static final long PAUSE_NANOS_PER_BYTE = 10;

  private static final long MIN_VALIDITY_NANOS = Nanos.ofMillis(100);
  private static final long MAX_VALIDITY_NANOS = Nanos.ofSeconds(10);

  private boolean endangersNode;

  /** How long the call counts as allocating after {@link #reportNanos}. */
  private long validityNanos;

  private long reportNanos;

  void recordUsage(HeapUsage usage, long nowNanos) {
    if (endangersNode && !usage.endangersNode()) {
      validityNanos = 0;
    }
    endangersNode = usage.endangersNode();
    reportNanos = nowNanos;
    long newValidityNanos =
        endangersNode
            ? MAX_VALIDITY_NANOS
            : MIN_VALIDITY_NANOS + usage.allocatedBytes() * PAUSE_NANOS_PER_BYTE;
    validityNanos = Math.clamp(newValidityNanos, validityNanos, MAX_VALIDITY_NANOS);
  }

  boolean isAllocating(long nowNanos) {
    return nowNanos - reportNanos < validityNanos;
  }

  boolean endangersNode() {
    return endangersNode;
  }
}
