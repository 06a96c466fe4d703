package wulan.coordinator.document;

import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.NodeId;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.MasterClient;
import wulan.state.MasterRequest;
import wulan.state.admin.MetadataRequest;
import wulan.state.index.IndexBlock;

/**
 * The master client for clients' metadata changes. A change that blocks writes counts as
 * acknowledged only once the primaries of its indices have drained, so that the indices do not
 * change afterwards. That also holds if the block was already set. Data loop only.
 */
public record DrainingMasterClient(
    Scheduler scheduler, MasterClient delegate, DocumentCoordinator documents)
    implements MasterClient {
  @Override
  public void submitRequest(
      MasterRequest request,
      Completion completion,
      long timeoutNanos,
      Callback<ClusterState> callback) {
    if (completion != Completion.ACKNOWLEDGED
        || !(request instanceof MetadataRequest.UpdateIndexSettings update)
        || !IndexBlock.setsWriteBlock(update.changes())) {
      delegate.submitRequest(request, completion, timeoutNanos, callback);
      return;
    }
    long startNanos = scheduler.getNanos();
    delegate.submitRequest(
        request,
        completion,
        timeoutNanos,
        callback.onResult(
            state ->
                documents.drainIndices(
                    update.indices(),
                    timeoutNanos - (scheduler.getNanos() - startNanos),
                    Callback.createCallback(
                        _ -> callback.onSuccess(state),
                        failure ->
                            callback.onFailure(
                                new Failure(
                                        503,
                                        NOT_ACKNOWLEDGED,
                                        "the block is set, but a shard may still have writes in flight")
                                    .withCause(failure.getFailure())
                                    .toException())))));
  }

  @Override
  public void awaitAcknowledgement(
      long version, long timeoutNanos, Callback<ClusterState> callback) {
    delegate.awaitAcknowledgement(version, timeoutNanos, callback);
  }

  @Override
  public void awaitNodeAcknowledgement(
      NodeId nodeId, long version, long timeoutNanos, Callback<ClusterState> callback) {
    delegate.awaitNodeAcknowledgement(nodeId, version, timeoutNanos, callback);
  }

  @Override
  public <R extends Message> void queryMaster(
      Request<R> request, long timeoutNanos, Callback<R> callback) {
    delegate.queryMaster(request, timeoutNanos, callback);
  }
}
