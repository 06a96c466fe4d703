package wulan.replication.write;

import org.jspecify.annotations.Nullable;
import wulan.replication.ReplicationContext;
import wulan.replication.protocol.WriteRequest;
import wulan.runtime.Failure;
import wulan.runtime.WulanException;

/**
 * Bounds the bytes of one primary's unanswered writes. A shard gets at most half of the node's
 * budget, so that a stalled one leaves room. Only other requests count against a request, so an
 * idle node rejects none. Imports cannot take the last quarter of a budget from small writes. Data
 * loop only.
 */
final class WriteAdmission {
  private final ReplicationContext context;
  private long inFlightBytes;
  private long importBytes;

  WriteAdmission(ReplicationContext context) {
    this.context = context;
  }

  /** Counts the bytes of {@code write} and returns null, or returns a 429. */
  @Nullable Failure admitWrite(PendingWrite write) {
    long limit = context.options.maxInFlightBytes();
    long callBytes = write.call.inFlightBytes;
    long nodeBytes = context.inFlightWriteBytes - callBytes;
    long shardBytes = inFlightBytes;
    if (!write.call.imported) {
      nodeBytes -= WriteRequest.computeExcessImportBytes(context.inFlightImportBytes, limit);
      shardBytes -= WriteRequest.computeExcessImportBytes(importBytes, limit / 2);
    }
    if (exceedsBudget(nodeBytes, callBytes + write.bytes, limit)
        || exceedsBudget(shardBytes, write.bytes, limit / 2)) {
      context.rejectedWriteCount++;
      return WulanException.createRejection(
              "a write of %d bytes was rejected: the shard has %d bytes in flight, and the node %d of at most %d"
                  .formatted(write.bytes, inFlightBytes, context.inFlightWriteBytes, limit))
          .getFailure();
    }
    addBytes(write, write.bytes);
    return null;
  }

  void releaseBytes(PendingWrite write, long byteCount) {
    addBytes(write, -byteCount);
  }

  private void addBytes(PendingWrite write, long byteCount) {
    inFlightBytes += byteCount;
    write.call.inFlightBytes += byteCount;
    context.inFlightWriteBytes += byteCount;
    if (write.call.imported) {
      importBytes += byteCount;
      context.inFlightImportBytes += byteCount;
    }
  }

  private static boolean exceedsBudget(long usedBytes, long requestedBytes, long limit) {
    return usedBytes > 0 && usedBytes + requestedBytes > limit;
  }
}
