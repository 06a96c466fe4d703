package wulan.replication.shard;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.StoredDocument;
import wulan.replication.ReplicationContext;
import wulan.replication.group.StreamMessage;
import wulan.replication.protocol.CopyStats;
import wulan.replication.protocol.CopyStatsRequest;
import wulan.replication.protocol.CopyStatsResponse;
import wulan.replication.protocol.GetRequest;
import wulan.replication.protocol.GetResponse;
import wulan.replication.protocol.MaintenanceRequest;
import wulan.replication.protocol.MaintenanceResponse;
import wulan.replication.protocol.ScanRequest;
import wulan.replication.protocol.ScanResponse;
import wulan.replication.protocol.ShardFailures;
import wulan.replication.protocol.SummaryRequest;
import wulan.replication.protocol.WriteRequest;
import wulan.replication.protocol.WriteResponse;
import wulan.replication.recovery.DocumentRepair;
import wulan.replication.recovery.RecoveryMessages;
import wulan.replication.recovery.RecoverySource;
import wulan.replication.store.StoreDriver;
import wulan.replication.write.AttemptTable;
import wulan.replication.write.PendingWrite;
import wulan.replication.write.WriteCall;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.IndexUuid;
import wulan.runtime.NodeIdentity;
import wulan.runtime.ShardId;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.runtime.memory.ResponseBudget;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Rpc;
import wulan.state.node.NodeInfo;

/** Serves the requests of coordinators and recovering copies. Data loop only. */
public final class ShardRequestHandlers {
  private static final int MAX_QUEUED_MERGES = 10_000;

  private final ReplicationContext context;
  private final LocalCopies copies;

  /** The running force merge, followed by the waiting ones. */
  private final Deque<Runnable> merges = new ArrayDeque<>();

  public ShardRequestHandlers(ReplicationContext context, LocalCopies copies) {
    this.context = context;
    this.copies = copies;
  }

  public void registerHandlers(Rpc dataRpc) {
    dataRpc.registerOrderedHandler(WriteRequest.class, this::handleWrite);
    dataRpc.registerHandler(GetRequest.class, this::handleGet);
    dataRpc.registerHandler(ScanRequest.class, this::handleScan);
    dataRpc.registerHandler(SummaryRequest.class, this::handleSummary);
    dataRpc.registerHandler(MaintenanceRequest.class, this::handleMaintenance);
    dataRpc.registerHandler(CopyStatsRequest.class, this::handleStats);
    context.streamChannel.registerHandler(this::handleStreamMessage);
    registerRecoveryHandlers(context.recoveryLane);
  }

  private void registerRecoveryHandlers(Lane lane) {
    Rpc rpc = lane.rpc();
    rpc.registerHandler(
        RecoveryMessages.OpenChanges.class,
        (_, request, reply) -> requireSource(request.header()).openChanges(request, reply));
    rpc.registerHandler(
        RecoveryMessages.ReadChanges.class,
        (_, request, reply) -> requireSource(request.header()).readChanges(request, reply));
    rpc.registerHandler(
        RecoveryMessages.ListFiles.class,
        (_, request, reply) -> requireSource(request.header()).listFiles(request, reply));
    rpc.registerHandler(
        RecoveryMessages.ReadChunk.class,
        (_, request, reply) -> requireSource(request.header()).readChunk(request, reply));
    rpc.registerHandler(
        RecoveryMessages.FetchHistory.class,
        (sender, request, reply) -> {
          Primary primary = requirePrimary(request.shardId(), request.primaryTerm());
          primary.repair.addSource(sender);
          primary.recoveries.fetchHistory(sender.id(), request, reply);
        });
    rpc.registerHandler(
        RecoveryMessages.FetchDocument.class,
        (_, request, reply) -> {
          LocalCopy copy = copies.findCopy(request.shardId());
          DocumentRepair.serveFetch(context, copy == null ? null : copy.log, request, reply);
        });
  }

  private void handleStreamMessage(NodeIdentity sender, StreamMessage message) {
    StreamMessage.Header header = message.header();
    LocalCopy copy = copies.findCopy(header.shardId());
    switch (message) {
      case StreamMessage.ToPrimary reply -> {
        Primary primary = copy == null ? null : copy.getPrimary();
        if (primary != null && primary.group.primaryTerm == header.primaryTerm()) {
          primary.group.handleMessage(reply);
        }
      }
      case StreamMessage.ToReplica _ when header.bootId() != context.identity.bootId() -> {}
      case StreamMessage.ToReplica request when copy != null -> copy.handleMessage(sender, request);
      case StreamMessage.ToReplica _ ->
          context.streamChannel.sendMessage(
              sender.address(),
              new StreamMessage.Unmatched(header, StreamMessage.Reason.NOT_READY));
    }
  }

  private void handleWrite(
      NodeIdentity sender, long callId, WriteRequest request, Callback<WriteResponse> reply) {
    WriteCall call =
        new WriteCall(
            request,
            new AttemptTable.Origin(sender.bootId(), callId, request.stateVersion()),
            computeDeadline(request.timeoutNanos()),
            context.memory.createResponseBudget());
    gatherOutcomes(
        request.shards(),
        (WriteRequest.Shard shard, Consumer<WriteResponse.Outcome> done) -> {
          awaitWritablePrimary(
              shard,
              request.stateVersion(),
              call.deadlineNanos,
              Callback.createCallback(
                  primary -> {
                    if (primary.group.primaryTerm == shard.primaryTerm()) {
                      primary.writes.submitWrite(new PendingWrite(call, shard, done));
                    } else {
                      refuseWrite(
                          request,
                          shard,
                          ShardFailures.createNotPrimary(
                              shard.shardId(), "term " + shard.primaryTerm() + " has ended"),
                          done);
                    }
                  },
                  failure -> refuseWrite(request, shard, failure.getFailure(), done)));
        },
        outcomes -> {
          call.responseBudget
              .closeAfterReply(context.dataLane, sender.address(), reply)
              .onSuccess(
                  new WriteResponse(
                      outcomes, call.latestRequestTime, addLoopLag(sender, call.queueNanos)));
        });
  }

  /**
   * With the state lease, this node has applied every alias change that was acknowledged before the
   * write arrived. Without it, a primary that is cut off could execute the write in a former index.
   */
  private void awaitWritablePrimary(
      WriteRequest.Shard shard, long stateVersion, long deadlineNanos, Callback<Primary> callback) {
    if (shard.aliases() == null) {
      awaitPrimary(shard.shardId(), stateVersion, deadlineNanos, callback);
      return;
    }
    context.clusterView.awaitLeaseUntilTimeout(
        Math.max(1, deadlineNanos - context.scheduler.getNanos()),
        callback.onResult(
            _ -> awaitPrimary(shard.shardId(), stateVersion, deadlineNanos, callback)));
  }

  /** The network can repeat an attempt that an earlier term or process of this node executed. */
  private void refuseWrite(
      WriteRequest request,
      WriteRequest.Shard shard,
      Failure failure,
      Consumer<WriteResponse.Outcome> done) {
    LocalCopy copy = copies.findCopy(shard.shardId());
    NodeInfo node = context.clusterView.getState().getNode(context.identity.id());
    boolean addressedToThisProcess =
        node != null
            && node.identity().equals(context.identity)
            && node.statusVersion() <= request.stateVersion();
    done.accept(
        addressedToThisProcess
                && (copy == null
                    || copy.log.getRequests().findMatches(request.requestId()).isEmpty())
            ? new WriteResponse.NotExecuted(failure)
            : new WriteResponse.Unknown(
                ShardFailures.createUnknownOutcome(shard.shardId(), failure.reason())));
  }

  private void handleGet(NodeIdentity sender, GetRequest request, Callback<GetResponse> reply) {
    ResponseBudget budget = context.memory.createResponseBudget();
    long deadlineNanos = computeDeadline(request.timeoutNanos());
    LongAccumulator queueNanos = new LongAccumulator(Math::max, 0);
    gatherOutcomes(
        request.shards(),
        (GetRequest.Shard shard, Consumer<GetResponse.Outcome> done) -> {
          Callback<List<@Nullable StoredDocument>> callback =
              Callback.createCallback(
                  documents -> done.accept(new GetResponse.Completed(documents)),
                  failure -> done.accept(new GetResponse.Failed(failure.getFailure())));
          awaitPrimary(
              shard.shardId(),
              request.stateVersion(),
              deadlineNanos,
              callback.onResult(
                  primary ->
                      primary.getDocuments(
                          shard, budget, deadlineNanos, queueNanos::accumulate, callback)));
        },
        outcomes ->
            budget
                .closeAfterReply(context.dataLane, sender.address(), reply)
                .onSuccess(new GetResponse(outcomes, addLoopLag(sender, queueNanos.get()))));
  }

  /** Adds the wait in the socket. A coordinator adds the lag of its own loop itself. */
  private long addLoopLag(NodeIdentity sender, long queueNanos) {
    return sender.bootId() == context.identity.bootId()
        ? queueNanos
        : queueNanos + context.dataLane.lagMeter().sampleBacklogNanos();
  }

  private void handleScan(NodeIdentity sender, ScanRequest request, Callback<ScanResponse> reply) {
    long deadlineNanos = computeDeadline(request.timeoutNanos());
    ResponseBudget budget = context.memory.createResponseBudget();
    Callback<ScanResponse> done = budget.closeAfterReply(context.dataLane, sender.address(), reply);
    awaitPrimary(
        request.shardId(),
        request.stateVersion(),
        deadlineNanos,
        done.onResult(primary -> primary.scanner.scanShard(request, budget, deadlineNanos, done)));
  }

  private void handleSummary(
      NodeIdentity sender, SummaryRequest request, Callback<SummaryRequest.Summary> reply) {
    long deadlineNanos = computeDeadline(request.timeoutNanos());
    awaitPrimary(
        request.shardId(),
        request.stateVersion(),
        deadlineNanos,
        reply.onResult(
            primary -> primary.scanner.summarizeShard(request.jobId(), deadlineNanos, reply)));
  }

  private void handleMaintenance(
      NodeIdentity sender, MaintenanceRequest request, Callback<MaintenanceResponse> reply) {
    long deadlineNanos = computeDeadline(request.timeoutNanos());
    gatherOutcomes(
        request.shards(),
        (ShardId shardId, Consumer<MaintenanceResponse.Outcome> done) -> {
          Callback<Integer> callback =
              Callback.createCallback(
                  copyCount -> done.accept(new MaintenanceResponse.Outcome(copyCount, null)),
                  failure -> done.accept(new MaintenanceResponse.Outcome(0, failure.getFailure())));
          awaitCopy(
              shardId,
              request.stateVersion(),
              deadlineNanos,
              callback.onResult(
                  copy -> maintainCopy(copy, request.action(), deadlineNanos, callback)));
        },
        outcomes -> reply.onSuccess(new MaintenanceResponse(outcomes)));
  }

  private void maintainCopy(
      LocalCopy copy,
      MaintenanceRequest.Action action,
      long deadlineNanos,
      Callback<Integer> callback) {
    Callback<Unit> oneCopy = callback.onResult(_ -> callback.onSuccess(1));
    switch (action) {
      case MaintenanceRequest.Refresh _ ->
          copy.awaitPrimary(
              deadlineNanos,
              callback.onResult(primary -> primary.refreshCopies(deadlineNanos, callback)));
      case MaintenanceRequest.Drain _ ->
          copy.awaitPrimary(
              deadlineNanos,
              callback.onResult(primary -> primary.writes.awaitDrain(deadlineNanos, oneCopy)));
      case MaintenanceRequest.Flush _ ->
          copy.awaitStore(deadlineNanos, callback.onResult(store -> store.awaitFlush(oneCopy)));
      case MaintenanceRequest.ForceMerge(int maxSegmentCount) ->
          copy.awaitStore(
              deadlineNanos,
              callback.onResult(store -> queueMerge(store, Math.max(1, maxSegmentCount), oneCopy)));
    }
  }

  /** Merges run one at a time, so that flushes and file copies keep their background threads. */
  private void queueMerge(StoreDriver store, int maxSegmentCount, Callback<Unit> callback) {
    if (merges.size() >= MAX_QUEUED_MERGES) {
      callback.onFailure(
          WulanException.createRejection(
              "this node already has " + MAX_QUEUED_MERGES + " force merges queued"));
      return;
    }
    merges.add(
        () ->
            store.forceMerge(
                maxSegmentCount,
                Callback.createCallback(
                    _ -> {
                      finishMerge();
                      callback.onSuccess(Unit.INSTANCE);
                    },
                    failure -> {
                      finishMerge();
                      callback.onFailure(failure);
                    })));
    if (merges.size() == 1) {
      merges.getFirst().run();
    }
  }

  private void finishMerge() {
    merges.removeFirst();
    if (!merges.isEmpty()) {
      context.scheduler.executeTask(merges.getFirst());
    }
  }

  private void handleStats(
      NodeIdentity sender, CopyStatsRequest request, Callback<CopyStatsResponse> reply) {
    Set<IndexUuid> indices = new HashSet<>(request.indices());
    gatherOutcomes(
        copies.listCopies().stream()
            .filter(copy -> request.includeUnassigned() || copy.getAssignment() != null)
            .filter(copy -> indices.isEmpty() || indices.contains(copy.shardId.index()))
            .toList(),
        (LocalCopy copy, Consumer<CopyStats> done) -> {
          StoreDriver store = copy.getStore();
          if (store == null) {
            done.accept(copy.createStats(null));
            return;
          }
          store.runTask(
              context.batchingExecutor,
              ShardStore::getStats,
              Callback.createCallback(
                  stats -> done.accept(copy.createStats(stats)),
                  _ -> done.accept(copy.createStats(null))));
        },
        stats -> reply.onSuccess(new CopyStatsResponse(stats)));
  }

  private RecoverySource requireSource(StreamMessage.Header header) {
    return requirePrimary(header.shardId(), header.primaryTerm()).recoveries;
  }

  private Primary requirePrimary(ShardId shardId, long primaryTerm) {
    LocalCopy copy = copies.findCopy(shardId);
    Primary primary = copy == null ? null : copy.getPrimary();
    if (primary == null || primary.group.primaryTerm != primaryTerm) {
      throw ShardFailures.createNotPrimary(shardId, "term " + primaryTerm + " has ended")
          .toException();
    }
    return primary;
  }

  private void awaitPrimary(
      ShardId shardId, long stateVersion, long deadlineNanos, Callback<Primary> callback) {
    awaitCopy(
        shardId,
        stateVersion,
        deadlineNanos,
        callback.onResult(copy -> copy.awaitPrimary(deadlineNanos, callback)));
  }

  /** Waits until this node knows what the coordinator knew. */
  private void awaitCopy(
      ShardId shardId, long stateVersion, long deadlineNanos, Callback<LocalCopy> callback) {
    Runnable findCopy =
        () -> {
          LocalCopy copy = copies.findCopy(shardId);
          if (copy != null) {
            callback.onSuccess(copy);
          } else {
            callback.onFailure(
                ShardFailures.createNotPrimary(shardId, "this node has no copy").toException());
          }
        };
    if (context.clusterView.getState().version() >= stateVersion) {
      findCopy.run();
      return;
    }
    context.clusterView.awaitState(
        state -> state.version() >= stateVersion,
        Math.max(1, deadlineNanos - context.scheduler.getNanos()),
        Callback.createCallback(
            _ -> findCopy.run(),
            _ ->
                callback.onFailure(
                    ShardFailures.createNotPrimary(
                            shardId, "this node has not applied state version " + stateVersion)
                        .toException())));
  }

  private long computeDeadline(long timeoutNanos) {
    return context.scheduler.getNanos() + Math.min(timeoutNanos, WriteCall.MAX_TIMEOUT_NANOS);
  }

  /** Runs {@code action} for all inputs at once, and passes on their outcomes in order. */
  private static <I, O> void gatherOutcomes(
      List<I> inputs, BiConsumer<I, Consumer<O>> action, Consumer<List<O>> onOutcomes) {
    if (inputs.isEmpty()) {
      onOutcomes.accept(List.of());
    } else if (inputs.size() == 1) {
      action.accept(inputs.getFirst(), outcome -> onOutcomes.accept(List.of(outcome)));
    } else {
      SortedMap<Integer, O> outcomes = new TreeMap<>();
      int inputCount = inputs.size(); // The callbacks must not retain the inputs.
      for (int i = 0; i < inputCount; i++) {
        int inputIndex = i;
        action.accept(
            inputs.get(i),
            outcome -> {
              outcomes.put(inputIndex, outcome);
              if (outcomes.size() == inputCount) {
                onOutcomes.accept(List.copyOf(outcomes.values()));
              }
            });
      }
    }
  }
}
