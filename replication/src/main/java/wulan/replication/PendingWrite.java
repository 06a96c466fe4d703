package wulan.replication;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.api.write.RefreshPolicy;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.replication.protocol.WriteRequest;
import wulan.replication.protocol.WriteResponse;
import wulan.runtime.ResponseBudget;

/** One attempt of one request on one shard, from its arrival until its outcome. */
final class PendingWrite {
  private static final int ITEM_OVERHEAD_BYTES = 300;

  final long requestId;
  WriteRequest.Shard request;
  final RefreshPolicy refresh;
  final long deadlineNanos;
  long bytes;

  /** Counts the sources that the updates of all shards of the request return. */
  final ResponseBudget responseBudget;

  /** Results that need no resolution: recognized retries, and refused mapping changes. */
  final @Nullable WriteResult[] knownResults;

  private final Consumer<WriteResponse.Outcome> onOutcome;

  PendingWrite(
      WriteRequest parent,
      WriteRequest.Shard request,
      long deadlineNanos,
      ResponseBudget responseBudget,
      Consumer<WriteResponse.Outcome> onOutcome) {
    this.requestId = parent.requestId();
    this.request = request;
    this.refresh = parent.refresh();
    this.deadlineNanos = deadlineNanos;
    this.responseBudget = responseBudget;
    this.bytes = estimateBytes(request);
    this.knownResults = new WriteResult[request.items().size()];
    this.onOutcome = onOutcome;
  }

  /** Drops the items of a committed write, and returns by how much that lowers {@link #bytes}. */
  long releaseItems() {
    long sourceBytes = bytes - (long) ITEM_OVERHEAD_BYTES * knownResults.length;
    bytes -= sourceBytes;
    request =
        new WriteRequest.Shard(
            request.shardId(),
            request.primaryTerm(),
            request.attempt(),
            request.retry(),
            request.knownCommitPoint(),
            List.of());
    return sourceBytes;
  }

  void completeWrite(WriteResponse.Outcome outcome) {
    onOutcome.accept(outcome);
  }

  static long estimateBytes(WriteRequest.Shard request) {
    long bytes = 0;
    for (WriteItem item : request.items()) {
      bytes +=
          ITEM_OVERHEAD_BYTES
              + switch (item.action()) {
                case WriteItem.Index(byte[] source) -> source.length;
                case WriteItem.Create(byte[] source) -> source.length;
                case WriteItem.Update update ->
                    update.partial().length
                        + (update.upsert() == null ? 0 : update.upsert().length);
                case WriteItem.Delete _ -> 0;
              };
    }
    return bytes;
  }
}
