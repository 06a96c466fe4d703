package wulan.coordinator.document;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.IndexUuid;
import wulan.runtime.NodeId;
import wulan.runtime.Unit;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.MasterClient;
import wulan.state.MasterRequest;
import wulan.state.admin.AliasAction;
import wulan.state.admin.MetadataRequest;
import wulan.state.index.CreateIndexRequest;
import wulan.state.index.IndexBlock;
import wulan.state.index.IndexOptions;
import wulan.state.index.IndexResolver;
import wulan.state.index.IndexState;
import wulan.state.job.Job;

/**
 * The master client for clients' metadata changes. A write block or a change of an alias counts as
 * acknowledged only once the affected primaries have applied it and committed their earlier writes.
 * That also holds for a request that changes nothing, so a client can repeat an unacknowledged one.
 * Data loop only.
 */
public record DrainingMasterClient(
    Scheduler scheduler, MasterClient delegate, DocumentCoordinator documents)
    implements MasterClient {
  @Override
  public boolean hasResponsiveMaster() {
    return delegate.hasResponsiveMaster();
  }

  @Override
  public MasterClient bindCredential(Job.@Nullable CredentialId newCredential) {
    return new DrainingMasterClient(scheduler, delegate.bindCredential(newCredential), documents);
  }

  @Override
  public void submitRequest(
      MasterRequest request,
      Completion completion,
      long timeoutNanos,
      Callback<ClusterState> callback) {
    long startNanos = scheduler.getNanos();
    delegate.submitRequest(
        request,
        completion,
        timeoutNanos,
        completion != Completion.ACKNOWLEDGED
            ? callback
            : callback.onResult(
                state ->
                    drainPrimaries(
                        request,
                        state,
                        timeoutNanos - (scheduler.getNanos() - startNanos),
                        callback)));
  }

  private void drainPrimaries(
      MasterRequest request,
      ClusterState state,
      long timeoutNanos,
      Callback<ClusterState> callback) {
    Callback<Unit> drained =
        Callback.createCallback(
            _ -> callback.onSuccess(state),
            failure ->
                callback.onFailure(
                    new Failure(
                            503,
                            NOT_ACKNOWLEDGED,
                            "the change is committed, but a shard may still have writes in flight")
                        .withCause(failure.getFailure())
                        .toException()));
    if (request instanceof MetadataRequest.UpdateIndexSettings update
        && IndexBlock.setsWriteBlock(update.changes())) {
      documents.drainIndices(update.indices(), timeoutNanos, drained);
    } else {
      documents.drainActivePrimaries(listFormerTargets(request, state), timeoutNanos, drained);
    }
  }

  /**
   * Returns the indices to which an alias that {@code request} changes can have routed a write.
   * {@code state} includes the change.
   */
  private static List<IndexUuid> listFormerTargets(MasterRequest request, ClusterState state) {
    Stream<IndexState> indices =
        switch (request) {
          case MetadataRequest.UpdateAliases update ->
              update.actions().stream().flatMap(action -> listAffectedIndices(action, state));
          case CreateIndexRequest create ->
              Stream.ofNullable(state.getIndex(create.uuid()))
                  .flatMap(created -> created.metadata().aliases().keySet().stream())
                  .flatMap(name -> state.getAliasedIndices(name).stream())
                  .filter(index -> !index.metadata().uuid().equals(create.uuid()));
          default -> Stream.empty();
        };
    return indices.map(index -> index.metadata().uuid()).distinct().toList();
  }

  private static Stream<IndexState> listAffectedIndices(AliasAction action, ClusterState state) {
    return switch (action) {
      case AliasAction.Add add -> state.getAliasedIndices(add.alias().name()).stream();
      case AliasAction.Remove remove ->
          IndexResolver.resolveIndices(state, listInclusions(remove), IndexOptions.LENIENT)
              .stream();
      case AliasAction.RemoveIndex _ -> Stream.empty();
    };
  }

  /** An exclusion could match an alias here, which it does not on the master. */
  private static List<String> listInclusions(AliasAction action) {
    return action.indexExpression().stream().filter(part -> !part.startsWith("-")).toList();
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
