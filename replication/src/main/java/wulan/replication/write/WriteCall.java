package wulan.replication.write;

import org.jspecify.annotations.Nullable;
import wulan.api.write.RefreshPolicy;
import wulan.replication.protocol.WriteRequest;
import wulan.runtime.Limit;
import wulan.runtime.Nanos;
import wulan.runtime.Units;
import wulan.runtime.WulanException;
import wulan.runtime.memory.ResponseBudget;

/** What the shards of one {@link WriteRequest} share. It does not retain their items. */
public final class WriteCall {
  /** A longer timeout of any request to a primary counts as this, so that no deadline overflows. */
  public static final long MAX_TIMEOUT_NANOS = Units.MAX_NANOS / 100;

  private static final long MAX_COMMIT_NANOS = Nanos.ofSeconds(5);

  final long requestId;
  final AttemptTable.Origin origin;
  public final RefreshPolicy refresh;
  final int requiredCopyCount;
  final boolean imported;
  public final long deadlineNanos;
  final long arrivalNanos;

  /** No further part of a request starts after this, so that it has the time to be committed. */
  final long lastPartNanos;

  /** Counts the sources that the updates return. */
  public final ResponseBudget responseBudget;

  private final WriteRequest.@Nullable SourceLimit sourceLimit;

  /** The part of the node's in-flight bytes that this call holds. Data loop only. */
  long inFlightBytes;

  /** The highest request time in the logs of the call's shards. Data loop only. */
  public long latestRequestTime;

  /** The longest wait of one of the call's shards for its first batch. Data loop only. */
  public long queueNanos;

  public WriteCall(
      WriteRequest request,
      AttemptTable.Origin origin,
      long deadlineNanos,
      ResponseBudget responseBudget) {
    this.responseBudget = responseBudget;
    this.origin = origin;
    this.requestId = request.requestId();
    this.imported = request.imported();
    this.refresh = request.refresh();
    this.requiredCopyCount = request.requiredCopyCount();
    this.deadlineNanos = deadlineNanos;
    this.arrivalNanos = deadlineNanos - Math.min(request.timeoutNanos(), MAX_TIMEOUT_NANOS);
    this.lastPartNanos = deadlineNanos - Math.min(request.timeoutNanos() / 10, MAX_COMMIT_NANOS);
    this.sourceLimit = request.sourceLimit();
  }

  /**
   * Counts a returned source, or throws if this node or the coordinator has no room. Thread-safe.
   */
  synchronized void reserveSource(long byteCount) {
    long heldBytes = responseBudget.getHeldBytes();
    if (sourceLimit != null
        && heldBytes + byteCount > sourceLimit.maxBytes()
        && (heldBytes > 0 || !sourceLimit.admitsFirst())) {
      throw WulanException.createRejection(
          "the returned sources exceed %d bytes, this node's share of %s and %s; send the rejected items again"
              .formatted(sourceLimit.maxBytes(), Limit.RESPONSE_SIZE, Limit.RESPONSE_MEMORY));
    }
    responseBudget.reserveBytes(byteCount);
  }
}
