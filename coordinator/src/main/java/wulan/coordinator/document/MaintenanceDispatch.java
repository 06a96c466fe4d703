package wulan.coordinator.document;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.document.DocumentRead;
import wulan.replication.protocol.MaintenanceRequest;
import wulan.replication.protocol.MaintenanceResponse;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.state.index.IndexResolver;
import wulan.state.index.IndexState;

/** Runs an action that is safe to repeat on the primaries of some shards. */
final class MaintenanceDispatch extends PrimaryDispatch<DocumentRead, MaintenanceResponse> {
  private final MaintenanceRequest.Action action;
  private final Callback<Unit> callback;
  private @Nullable Failure lastFailure;
  private boolean skipsInactiveShards;

  /** {@code callback} fails if any shard does. */
  MaintenanceDispatch(
      DispatchContext context,
      long deadlineNanos,
      MaintenanceRequest.Action action,
      Callback<Unit> callback) {
    super(context, deadlineNanos);
    this.action = action;
    this.callback = callback;
  }

  /** Addresses every shard of those of {@code indices} that exist. */
  void startForIndices(List<IndexUuid> indices) {
    for (IndexUuid uuid : indices) {
      IndexState index = context.clusterView().getState().getIndex(uuid);
      for (int number = 0; index != null && number < index.shards().size(); number++) {
        addShard(index.metadata(), number);
      }
    }
    startDelivery();
  }

  /** As {@link #startForIndices}, but succeeds without the shards that have no active primary. */
  void startForActivePrimaries(List<IndexUuid> indices) {
    skipsInactiveShards = true;
    startForIndices(indices);
  }

  /** Addresses those of {@code shardIds} that exist. */
  void startForShards(List<ShardId> shardIds) {
    for (ShardId shardId : shardIds) {
      IndexState index = context.clusterView().getState().getIndex(shardId.index());
      if (index != null) {
        addShard(index.metadata(), shardId.number());
      }
    }
    startDelivery();
  }

  /** Addresses the shards of {@code reads}. */
  void startForReads(List<DocumentRead> reads) {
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
  protected boolean skipsInactiveShards() {
    return skipsInactiveShards;
  }

  @Override
  protected MaintenanceRequest createRequest(
      long stateVersion, long timeoutNanos, List<ShardBatch<DocumentRead>> nodeBatches) {
    return new MaintenanceRequest(
        stateVersion,
        timeoutNanos,
        action,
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
