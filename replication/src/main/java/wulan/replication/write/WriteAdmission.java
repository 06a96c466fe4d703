package wulan.replication.write;

import org.jspecify.annotations.Nullable;
import wulan.replication.ReplicationContext;
import wulan.runtime.Failure;
import wulan.runtime.WulanException;
import wulan.runtime.memory.MemoryBudget;

/**
 * Bounds the bytes of one primary's unanswered writes. A shard gets at most half of the node's
 * budget, so that a stalled one leaves room. Only other requests count against a request, so an
 * idle node rejects none. Imports cannot take the last quarter of a budget from small writes. Data
 * loop only.
 */
final class WriteAdmission {
  private final ReplicationContext context;
  private final MemoryBudget shardWrites;
  private final MemoryBudget shardImports;

  WriteAdmission(ReplicationContext context) {
    this.context = context;
    this.shardWrites = context.inFlightWrites.createShare(2);
    this.shardImports = context.inFlightImports.createShare(2);
  }

  /** Counts the bytes of {@code write} and returns null, or returns a 429. */
  @Nullable Failure admitWrite(PendingWrite write) {
    MemoryBudget nodeWrites = context.inFlightWrites;
    if (hasCapacity(nodeWrites, context.inFlightImports, write, write.call.inFlightBytes)
        && hasCapacity(shardWrites, shardImports, write, 0)) {
      addBytes(write, write.bytes);
      return null;
    }
    context.rejectedWriteCount++;
    return WulanException.createRejection(
            "a write of %d bytes was rejected: the shard has %d bytes in flight, and the node %d of at most %d"
                .formatted(
                    write.bytes,
                    shardWrites.getUsedBytes(),
                    nodeWrites.getUsedBytes(),
                    nodeWrites.getLimitBytes()))
        .getFailure();
  }

  void releaseBytes(PendingWrite write, long byteCount) {
    addBytes(write, -byteCount);
  }

  private void addBytes(PendingWrite write, long byteCount) {
    write.call.inFlightBytes += byteCount;
    shardWrites.addBytes(byteCount);
    if (write.call.imported) {
      shardImports.addBytes(byteCount);
    }
  }

  /** {@code ownBytes} is the part of {@code writes} that the request of {@code write} holds. */
  private static boolean hasCapacity(
      MemoryBudget writes, MemoryBudget imports, PendingWrite write, long ownBytes) {
    long ignoredBytes = write.call.imported ? 0 : Math.max(0, -imports.getFreeBytes());
    return writes.getUsedBytes() <= ownBytes + ignoredBytes
        || write.bytes <= writes.getFreeBytes() + ignoredBytes;
  }
}
