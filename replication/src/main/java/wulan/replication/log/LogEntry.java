package wulan.replication.log;

import java.util.List;
import wulan.engineapi.store.Operation;
import wulan.runtime.codec.Since;

/**
 * An operation with the request item that caused it.
 *
 * @param existed whether a live document had the ID before the operation
 * @param unwrittenItems the request's items for this ID since the last one that wrote it
 * @param requestTime the time that the coordinator gave the request, or 0
 */
public record LogEntry(
    Operation operation,
    long requestId,
    int itemIndex,
    boolean existed,
    @Since(2) List<UnwrittenItem> unwrittenItems,
    @Since(4) long requestTime) {
  private static final int OVERHEAD_BYTES = 200;
  private static final int OMITTED_VALUE_BYTES = 64;
  private static final int UNWRITTEN_ITEM_BYTES = 400;

  public LogEntry(Operation operation, long requestId, int itemIndex, boolean existed) {
    this(operation, requestId, itemIndex, existed, List.of(), 0);
  }

  /** Returns the approximate heap size. */
  public int estimateBytes() {
    byte[] source = operation.source();
    return OVERHEAD_BYTES
        + (source == null ? 0 : source.length)
        + operation.countKeyLength()
        + OMITTED_VALUE_BYTES * operation.omittedValues().size()
        + UNWRITTEN_ITEM_BYTES * unwrittenItems.size();
  }
}
