package wulan.coordinator.document;

import java.util.List;
import wulan.replication.protocol.ScanRequest;
import wulan.replication.protocol.ScanResponse;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.Unit;
import wulan.state.IndexMetadata;

/** Delivers one scan of one shard to its primary. It is safe to repeat. */
final class ScanDispatch extends PrimaryDispatch<Unit, ScanResponse> {
  private final ScanRequest.Selection selection;
  private final int maxCount;
  private final Callback<ScanResponse> callback;
  private Runnable completion = () -> {};

  ScanDispatch(
      DispatchContext context,
      long deadlineNanos,
      ScanRequest.Selection selection,
      int maxCount,
      Callback<ScanResponse> callback) {
    super(context, deadlineNanos);
    this.selection = selection;
    this.maxCount = maxCount;
    this.callback = callback;
  }

  void startScan(IndexMetadata index, int shardNumber) {
    addShard(index, shardNumber);
    startDelivery();
  }

  @Override
  protected ScanRequest createRequest(
      long stateVersion, long timeoutNanos, List<ShardBatch<Unit>> nodeBatches) {
    return new ScanRequest(
        stateVersion, timeoutNanos, nodeBatches.getFirst().shardId, selection, maxCount);
  }

  @Override
  protected void handleOutcome(ShardBatch<Unit> batch, ScanResponse response, int outcomeIndex) {
    completion = () -> callback.onSuccess(response);
    finishBatch(batch);
  }

  @Override
  protected void recordFailure(ShardBatch<Unit> batch, Failure failure) {
    completion = () -> callback.onFailure(failure.toException());
  }

  @Override
  protected void completeRequest() {
    completion.run();
  }
}
