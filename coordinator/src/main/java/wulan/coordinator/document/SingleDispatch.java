package wulan.coordinator.document;

import java.util.List;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.ShardId;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;
import wulan.runtime.network.Rpc;
import wulan.state.index.IndexResolver;
import wulan.state.index.IndexState;

/** Delivers one request that is safe to repeat to the primary of one shard. */
final class SingleDispatch<R extends Message> extends PrimaryDispatch<Unit, R> {
  private final DocumentCoordinator.RequestFactory<R> requests;
  private final Callback<R> callback;
  private Runnable completion = () -> {};

  SingleDispatch(
      DispatchContext context,
      long deadlineNanos,
      DocumentCoordinator.RequestFactory<R> requests,
      Callback<R> callback) {
    super(context, deadlineNanos);
    this.requests = requests;
    this.callback = callback;
  }

  void startCall(ShardId shardId) {
    IndexState index = context.clusterView().getState().getIndex(shardId.index());
    if (index == null) {
      callback.onFailure(IndexResolver.createIndexNotFound(shardId.index().toString()));
      return;
    }
    addShard(index.metadata(), shardId.number());
    startDelivery();
  }

  @Override
  protected Request<R> createRequest(
      long stateVersion, long timeoutNanos, List<ShardBatch<Unit>> nodeBatches) {
    return requests.createRequest(stateVersion, timeoutNanos);
  }

  /** The handler's own failures are the caller's to judge. */
  @Override
  protected boolean isFinalFailure(WulanException failure) {
    return !Rpc.isTransportFailure(failure);
  }

  @Override
  protected void handleOutcome(ShardBatch<Unit> batch, R response, int outcomeIndex) {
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
