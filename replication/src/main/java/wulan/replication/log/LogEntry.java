package wulan.replication.log;

import wulan.replication.Operation;

/**
 * An operation with the request item that caused it.
 *
 * @param existed whether a live document had the ID before the operation
 */
public record LogEntry(Operation operation, long requestId, int itemIndex, boolean existed) {
  private static final int OVERHEAD_BYTES = 200;

  /** Returns the approximate heap size. */
  public int estimateBytes() {
    byte[] source = operation.source();
    return OVERHEAD_BYTES + (source == null ? 0 : source.length);
  }
}
