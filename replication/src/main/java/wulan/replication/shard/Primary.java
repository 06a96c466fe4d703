package wulan.replication.shard;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import wulan.api.document.SourceFilter;
import wulan.api.write.RefreshPolicy;
import wulan.engineapi.source.ValueSelector;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.StoredDocument;
import wulan.replication.ReplicationContext;
import wulan.replication.group.ReplicationGroup;
import wulan.replication.job.ShardScanner;
import wulan.replication.protocol.GetRequest;
import wulan.replication.protocol.ShardFailures;
import wulan.replication.recovery.DocumentRepair;
import wulan.replication.recovery.RecoverySource;
import wulan.replication.store.StoreDriver;
import wulan.replication.write.LatestVersions;
import wulan.replication.write.PendingWrite;
import wulan.replication.write.WritePipeline;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.Unit;
import wulan.runtime.memory.ResponseBudget;
import wulan.state.ClusterState;
import wulan.state.MasterClient;
import wulan.state.node.NodeInfo;
import wulan.state.shard.HandOverRequest;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/**
 * A copy's role as the primary of one term. It serves gets and refreshes, hands the role over to
 * another copy, and owns the objects that execute writes and recoveries. Data loop only.
 */
public final class Primary {
  private static final long HAND_OVER_TIMEOUT_NANOS = Nanos.ofSeconds(1);
  private static final long HAND_OVER_RETRY_NANOS = Nanos.ofSeconds(3);
  private static final long SHUTDOWN_POSTPONEMENT_NANOS = Nanos.ofSeconds(2);
  private static final int MAX_SHARED_TASK_IDS = 32;

  public final ReplicationGroup group;
  final WritePipeline writes;
  public final RecoverySource recoveries;
  final DocumentRepair repair;
  final ShardScanner scanner;

  private final ReplicationContext context;
  private final StoreDriver store;

  /** The active copy that should become the primary, or 0. */
  private long successorAllocationId;

  private long nextHandOverNanos;

  /** When a node that is shutting down stops postponing its hand-over for unanswered writes. */
  private long postponementDeadlineNanos = Long.MAX_VALUE;

  Primary(ReplicationContext context, ReplicationGroup group, StoreDriver store) {
    this.context = context;
    this.group = group;
    this.store = store;
    this.writes = new WritePipeline(context, group, store, () -> handOverTo(successorAllocationId));
    this.recoveries = new RecoverySource(context, group, store);
    this.repair = new DocumentRepair(context, group, store, writes);
    this.scanner = new ShardScanner(context, group, store);
  }

  void applyRouting(ClusterState state, ShardRouting routing) {
    group.applyRouting(state, routing);
    successorAllocationId = findSuccessor(state, routing);
    if (isShuttingDown(state, context.identity.id())) {
      postponementDeadlineNanos =
          Math.min(
              postponementDeadlineNanos,
              context.scheduler.getNanos() + SHUTDOWN_POSTPONEMENT_NANOS);
    }
    handOverTo(successorAllocationId);
    writes.handleNewState();
  }

  void handleStoreProgress() {
    writes.handleStoreProgress();
    group.updateProgress();
  }

  void handleTick() {
    long nowNanos = context.scheduler.getNanos();
    group.handleTick();
    writes.refuseExpired(nowNanos, "timed out waiting for the in-sync copies or the store");
    recoveries.handleTick();
    repair.handleTick();
    handOverTo(successorAllocationId);
  }

  void close() {
    group.close();
    writes.releaseRewrittenBatches(Long.MAX_VALUE);
    writes.refuseExpired(Long.MAX_VALUE, "the term has ended on this node");
    recoveries.close();
  }

  /**
   * Reads the latest value of each ID of {@code request}, committed or not. Calls back once those
   * values are committed, and a read barrier has shown that no later term had begun.
   */
  void getDocuments(
      GetRequest.Shard request,
      ResponseBudget budget,
      long deadlineNanos,
      LongConsumer queueNanosListener,
      Callback<List<@Nullable StoredDocument>> callback) {
    group.awaitCondition(
        group::isActive,
        deadlineNanos,
        callback.onResult(
            _ -> readDocuments(request, budget, deadlineNanos, queueNanosListener, callback)));
  }

  /**
   * Refreshes every required copy, and calls back with the number of in-sync copies. It waits for
   * the whole log, because a sole primary rejoins in the same term with uncommitted operations.
   */
  void refreshCopies(long deadlineNanos, Callback<Integer> callback) {
    long barrier = group.startBarrier();
    long lastSeqNo = group.log.getLastSeqNo();
    group.awaitCondition(
        () ->
            group.isActive()
                && group.isConfirmed(barrier)
                && group.log.getCommitPoint() >= lastSeqNo,
        deadlineNanos,
        callback.onResult(
            _ ->
                group.awaitRefresh(
                    group.log.getCommitPoint(),
                    true,
                    deadlineNanos,
                    callback.onResult(_ -> callback.onSuccess(group.inSync.countInSyncCopies())))));
  }

  private void readDocuments(
      GetRequest.Shard request,
      ResponseBudget budget,
      long deadlineNanos,
      LongConsumer queueNanosListener,
      Callback<List<@Nullable StoredDocument>> callback) {
    long barrier = group.startBarrier();
    List<@Nullable Operation> unapplied = new ArrayList<>(request.ids().size());
    long latestSeqNo = -1;
    for (String id : request.ids()) {
      Operation operation = writes.findUnapplied(id);
      unapplied.add(operation);
      latestSeqNo = operation == null ? latestSeqNo : Math.max(latestSeqNo, operation.seqNo());
    }
    long seqNo = latestSeqNo;
    long submitNanos = context.scheduler.getNanos();
    store.runTask(
        request.ids().size() <= MAX_SHARED_TASK_IDS
            ? context.batchingExecutor
            : context.writeExecutor,
        shardStore -> {
          queueNanosListener.accept(context.scheduler.getNanos() - submitNanos);
          return lookUpDocuments(shardStore, request, budget, unapplied);
        },
        Callback.createCallback(
            documents ->
                group.awaitCondition(
                    () -> group.log.getCommitPoint() >= seqNo && group.isConfirmed(barrier),
                    deadlineNanos,
                    callback.onResult(_ -> callback.onSuccess(documents))),
            failure ->
                callback.onFailure(
                    group.isClosed()
                        ? ShardFailures.createNotPrimary(
                                group.shardId, failure.getFailure().reason())
                            .toException()
                        : failure)));
  }

  private static List<@Nullable StoredDocument> lookUpDocuments(
      ShardStore store,
      GetRequest.Shard request,
      ResponseBudget budget,
      List<@Nullable Operation> unapplied)
      throws IOException {
    List<SourceFilter> filters = request.sourceFilters();
    ValueSelector selector =
        filters.contains(SourceFilter.ALL)
            ? ValueSelector.ALL
            : (keys, firstByte) ->
                filters.stream().anyMatch(filter -> filter.maySelectValue(keys, firstByte));
    List<@Nullable StoredDocument> documents = new ArrayList<>(unapplied.size());
    for (int i = 0; i < unapplied.size(); i++) {
      Operation operation = unapplied.get(i);
      String id = request.ids().get(i);
      StoredDocument document;
      if (operation == null && filters.isEmpty()) {
        document = store.getDocument(id, false);
      } else {
        Operation latest = LatestVersions.readOperation(store, id, operation, selector);
        document = latest == null ? null : StoredDocument.fromOperation(latest, !filters.isEmpty());
      }
      budget.reserveBytes(StoredDocument.countSourceBytes(document));
      documents.add(document == null || document.deleted() ? null : document);
    }
    return documents;
  }

  /** Returns the target of a relocation or, on a node that is shutting down, any other copy. */
  private long findSuccessor(ClusterState state, ShardRouting routing) {
    boolean leaving = isShuttingDown(state, context.identity.id());
    for (ShardCopy copy : routing.copies()) {
      if (copy.allocationId() != routing.primaryAllocationId()
          && (leaving || copy.replacedAllocationId() == routing.primaryAllocationId())
          && copy.isActive(state)
          && !isShuttingDown(state, copy.nodeId())) {
        return copy.allocationId();
      }
    }
    return 0;
  }

  private static boolean isShuttingDown(ClusterState state, NodeId nodeId) {
    NodeInfo node = state.getNode(nodeId);
    return node != null && node.shuttingDown();
  }

  /**
   * Pauses writes, waits until the log is committed, and asks the master to promote the copy {@code
   * allocationId}, unless that is 0 or the last attempt is recent. A promotion is safe at any time;
   * the pause only prevents unknown outcomes. So writes resume if a step takes longer than {@link
   * #HAND_OVER_TIMEOUT_NANOS}.
   *
   * <p>The successor cannot verify the retry of a request whose operations have left its request
   * table. So such a request is answered first. Meanwhile requests run one at a time, and the
   * hand-over is tried again after each batch, so it starts between two requests.
   */
  void handOverTo(long allocationId) {
    long nowNanos = context.scheduler.getNanos();
    writes.setCompletingRequests(allocationId != 0);
    if (allocationId == 0 || nowNanos < nextHandOverNanos || group.isClosed()) {
      return;
    }

    boolean postponable = nowNanos < postponementDeadlineNanos;
    if (postponable && writes.hasUnverifiableWrite(PendingWrite::isPartlyExecuted)) {
      return;
    }
    nextHandOverNanos = nowNanos + HAND_OVER_RETRY_NANOS;
    long deadlineNanos = nowNanos + HAND_OVER_TIMEOUT_NANOS;
    HandOverRequest request = new HandOverRequest(group.shardId, group.primaryTerm, allocationId);
    Callback<ClusterState> resume =
        Callback.createCallback(_ -> writes.setPaused(false), _ -> writes.setPaused(false));
    Callback<Unit> promote =
        resume.onResult(
            _ ->
                context.masterClient.submitRequest(
                    request,
                    MasterClient.Completion.APPLIED_LOCALLY,
                    HAND_OVER_TIMEOUT_NANOS,
                    resume));
    writes.setPaused(true);
    group.awaitCondition(
        () -> group.isActive() && writes.isDrained(),
        deadlineNanos,
        resume.onResult(
            _ -> {
              if (!postponable) {
                promote.onSuccess(Unit.INSTANCE);
              } else if (writes.hasUnverifiableWrite(PendingWrite::isPartlyExecuted)) {
                nextHandOverNanos = nowNanos;
                writes.setPaused(false);
              } else {
                answerExecutedWrites(deadlineNanos, promote);
              }
            }));
  }

  /** Waits for the visibility of the unverifiable writes, and forces the refresh that they need. */
  private void answerExecutedWrites(long deadlineNanos, Callback<Unit> callback) {
    if (!writes.hasUnverifiableWrite(PendingWrite::isExecuted)) {
      callback.onSuccess(Unit.INSTANCE);
      return;
    }
    writes.awaitDrain(
        deadlineNanos,
        callback.onResult(
            done -> {
              if (writes.hasUnverifiableWrite(
                  write -> write.isExecuted() && write.call.refresh != RefreshPolicy.NONE)) {
                group.awaitRefresh(group.log.getCommitPoint(), true, deadlineNanos, callback);
              } else {
                callback.onSuccess(done);
              }
            }));
  }
}
