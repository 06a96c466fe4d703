package wulan.coordinator.document;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.document.DocumentRead;
import wulan.replication.protocol.MaintenanceRequest;
import wulan.replication.protocol.MaintenanceResponse;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.state.IndexResolver;

/** Refreshes the shards that some gets address, for their {@code refresh} parameter. */
final class RefreshDispatch extends PrimaryDispatch<DocumentRead, MaintenanceResponse> {
  private final Callback<Unit> callback;
  private @Nullable Failure lastFailure;

  RefreshDispatch(DispatchContext context, long deadlineNanos, Callback<Unit> callback) {
    super(context, deadlineNanos);
    this.callback = callback;
  }

  void startRefresh(List<DocumentRead> reads) {
    for (DocumentRead read : reads) {
      try {
        addItem(
            IndexResolver.resolveReadTarget(
                context.clusterView().getState(), read.index(), read.routing()),
            read.id(),
            0,
            read);
      } catch (WulanException _) {
        // The get that follows reports the same failure for this item alone.
      }
    }
    startDelivery();
  }

  @Override
  protected MaintenanceRequest createRequest(
      long stateVersion, long timeoutNanos, List<ShardBatch<DocumentRead>> nodeBatches) {
    return new MaintenanceRequest(
        stateVersion,
        timeoutNanos,
        new MaintenanceRequest.Refresh(),
        nodeBatches.stream().map(batch -> batch.shardId).toList());
  }

  @Override
  protected void handleOutcome(
      ShardBatch<DocumentRead> batch, MaintenanceResponse response, int outcomeIndex) {
    Failure failure = response.shards().get(outcomeIndex).failure();
    if (failure == null) {
      finishBatch(batch);
    } else {
      handleRefusal(batch, failure);
    }
  }

  @Override
  protected void recordFailure(ShardBatch<DocumentRead> batch, Failure failure) {
    lastFailure = failure;
  }

  @Override
  protected void completeRequest() {
    if (lastFailure == null) {
      callback.onSuccess(Unit.INSTANCE);
    } else {
      callback.onFailure(lastFailure.toException());
    }
  }
}
