package wulan.replication;

import wulan.api.write.RefreshPolicy;
import wulan.replication.protocol.WriteRequest;
import wulan.runtime.Nanos;
import wulan.runtime.ResponseBudget;

/** What the shards of one {@link WriteRequest} share. It does not retain their items. */
final class WriteCall {
  private static final long MAX_COMMIT_NANOS = Nanos.ofSeconds(5);

  final long requestId;
  final RefreshPolicy refresh;
  final int requiredCopyCount;
  final boolean imported;
  final long deadlineNanos;

  /** No further part of a request starts after this, so that it has the time to be committed. */
  final long lastPartNanos;

  /** Counts the sources that the updates return. */
  final ResponseBudget responseBudget = new ResponseBudget();

  /** The part of the node's in-flight bytes that this call holds. Data loop only. */
  long inFlightBytes;

  WriteCall(WriteRequest request, long deadlineNanos) {
    this.requestId = request.requestId();
    this.imported = request.imported();
    this.refresh = request.refresh();
    this.requiredCopyCount = request.requiredCopyCount();
    this.deadlineNanos = deadlineNanos;
    this.lastPartNanos = deadlineNanos - Math.min(request.timeoutNanos() / 10, MAX_COMMIT_NANOS);
  }
}
