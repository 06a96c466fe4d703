package wulan.coordinator.document;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wulan.replication.protocol.ShardFailures;
import wulan.runtime.Backoff;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Failure;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;
import wulan.state.ClusterState;
import wulan.state.index.DocumentRouting;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexResolver;
import wulan.state.node.NodeInfo;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/**
 * Delivers the items of one client request to their primaries, with one call for each node, until
 * every shard has an outcome or the deadline passes. A shard is retried after a backoff, or at once
 * when a state names another primary, even while its call is unanswered. Data loop only.
 *
 * @param <I> the type of an item
 * @param <R> the response of a node
 */
abstract class PrimaryDispatch<I, R extends Message> {
  private static final Backoff BACKOFF = new Backoff(Nanos.ofMillis(10), Nanos.ofMillis(500));

  /** A short client timeout limits the wait for a primary; it does not cut off a healthy one. */
  static final long MIN_EXECUTION_NANOS = Nanos.ofSeconds(1);

  /** The time for a node's own timeout response, which is more exact than ours, to arrive. */
  private static final long RESPONSE_MARGIN_NANOS = Nanos.ofMillis(500);

  /** An unanswered call, which is cancelled when no shard waits for it any more. */
  static final class Call {
    private final NodeId nodeId;
    private Cancellable handle = () -> {};
    private int batchCount;

    private Call(NodeId nodeId) {
      this.nodeId = nodeId;
    }
  }

  /** An attempt whose call is kept after its primary was replaced. */
  static final class AbandonedAttempt {
    private final Call call;

    /** The value of {@link ShardBatch#possiblyExecuted} before this attempt. */
    private final boolean retry;

    /** Handles the response; null until that has arrived. */
    private @Nullable Runnable outcomeHandler;

    private AbandonedAttempt(Call call, boolean retry) {
      this.call = call;
      this.retry = retry;
    }
  }

  protected final DispatchContext context;
  protected final long deadlineNanos;
  private final Map<ShardId, ShardBatch<I>> batches = new LinkedHashMap<>();
  private final List<Call> abandonedCalls = new ArrayList<>(0);
  private int finishedCount;
  private boolean completed;
  private int backoffCount;
  private @Nullable Cancellable retryTimer;

  PrimaryDispatch(DispatchContext context, long deadlineNanos) {
    this.context = context;
    this.deadlineNanos = deadlineNanos;
  }

  protected abstract Request<R> createRequest(
      long stateVersion, long timeoutNanos, List<ShardBatch<I>> nodeBatches);

  /** Handles the outcome at {@code outcomeIndex}. A batch that it leaves unfinished is retried. */
  protected abstract void handleOutcome(ShardBatch<I> batch, R response, int outcomeIndex);

  /** Gives every item of {@code batch} the outcome {@code failure}. */
  protected abstract void recordFailure(ShardBatch<I> batch, Failure failure);

  /** Reports the outcomes to the client. Called once. */
  protected abstract void completeRequest();

  /** Returns the failure that ends {@code batch} without a further attempt, or null. */
  protected @Nullable Failure findRefusal(ShardBatch<I> batch, ClusterState state) {
    return null;
  }

  /** Returns whether a shard that is deleted or has no active primary counts as finished. */
  protected boolean skipsInactiveShards() {
    return false;
  }

  /** Returns why a shard with an active primary cannot be sent to yet, or null. */
  protected @Nullable String findDelayReason(
      ShardBatch<I> batch, ShardRouting shard, ClusterState state) {
    return null;
  }

  /**
   * Returns whether the waiting shards wait for an event that has its own timeout, and after which
   * the subclass calls {@link #handleNewState}. Until then they neither expire nor are retried.
   */
  protected boolean isSuspended() {
    return false;
  }

  /** Returns whether {@link #resumeAbandonedAttempt} can be used. */
  protected boolean keepsAbandonedCalls() {
    return false;
  }

  /**
   * As {@link #handleOutcome}, for the latest attempt that can have been executed. If {@code retry}
   * is set, an earlier one can have been too.
   */
  protected void handleLateOutcome(
      ShardBatch<I> batch, R response, int outcomeIndex, boolean retry) {
    handleOutcome(batch, response, outcomeIndex);
  }

  /** Returns whether the failure of a call ends its shards, instead of being retried. */
  protected boolean isFinalFailure(WulanException failure) {
    return !failure.getKind().isServerError();
  }

  /** Returns when an attempt that was sent before the deadline must have been executed. */
  protected long getExecutionDeadlineNanos() {
    return deadlineNanos;
  }

  /** Returns how much longer than its timeout a healthy node can take to answer. */
  protected long getExtraWaitNanos() {
    return 0;
  }

  /** Returns the custom routing value or the ID. Throws a 400 if the index requires the former. */
  static String getRoutingValue(IndexResolver.DocumentTarget target, String id) {
    IndexMetadata index = target.index().metadata();
    if (target.routing() == null && index.mapping().isRoutingRequired()) {
      throw DocumentCoordinator.createRoutingMissing(index, id);
    }
    return target.routing() == null ? id : target.routing();
  }

  /** Adds an item to its shard's batch, or throws as {@link #getRoutingValue} does. */
  protected final void addItem(
      IndexResolver.DocumentTarget target, String id, int itemIndex, I item) {
    IndexMetadata index = target.index().metadata();
    ShardBatch<I> batch =
        addShard(index, DocumentRouting.computeShardNumber(index, getRoutingValue(target, id)));
    batch.items.add(item);
    batch.itemIndices.add(itemIndex);
  }

  /** Returns the batch of a shard, which is delivered even if it gets no item. */
  protected final ShardBatch<I> addShard(IndexMetadata index, int shardNumber) {
    return batches.computeIfAbsent(
        new ShardId(index.uuid(), shardNumber), shardId -> new ShardBatch<>(shardId, index));
  }

  /** Starts the delivery, after all items have been added. */
  protected final void startDelivery() {
    context.activeDispatches().add(this);
    sendWaitingBatches();
  }

  protected final List<ShardId> listUnfinishedShards() {
    return batches.values().stream()
        .filter(batch -> !batch.finished)
        .map(batch -> batch.shardId)
        .toList();
  }

  protected final void finishBatch(ShardBatch<I> batch) {
    batch.finished = true;
    finishedCount++;
  }

  protected final void failBatch(ShardBatch<I> batch, Failure failure) {
    recordFailure(batch, failure);
    finishBatch(batch);
  }

  /** Returns whether the index of {@code batch} was deleted, or replaced by a restore. */
  protected final boolean isIndexRemoved(ShardBatch<I> batch) {
    return context.clusterView().getState().getIndex(batch.index.uuid()) == null;
  }

  /** Leaves the batch for a retry if the node was not its primary, and fails it otherwise. */
  protected final void handleRefusal(ShardBatch<I> batch, Failure failure) {
    if (failure.type().equals(ShardFailures.NOT_PRIMARY)) {
      batch.lastProblem = failure.reason();
    } else {
      failBatch(batch, failure);
    }
  }

  /** Abandons the attempts whose primary has been replaced, and retries every waiting shard. */
  final void handleNewState() {
    ClusterState state = context.clusterView().getState();
    boolean anyWaiting = false;
    for (ShardBatch<I> batch : batches.values()) {
      Call call = batch.call;
      if (call != null) {
        ShardRouting shard = state.getShard(batch.shardId);
        if (findAbandonedAttempt(batch, call) != null
            ? !isOnline(call)
            : shard == null
                || shard.primaryTerm() != batch.primaryTerm
                || isSkipped(shard, state)) {
          abandonAttempt(batch, call);
        }
      }
      anyWaiting |= isWaiting(batch);
    }
    if (anyWaiting) {
      backoffCount = 0;
      sendWaitingBatches();
    }
  }

  final boolean hasUnansweredCall() {
    return batches.values().stream().anyMatch(batch -> batch.call != null);
  }

  /** Treats each unanswered attempt as lost to {@code problem}, and retries every waiting shard. */
  final void abandonCalls(String problem) {
    for (ShardBatch<I> batch : batches.values()) {
      if (batch.call != null) {
        batch.call.handle.cancelTask();
        markAttemptLost(batch, problem);
      }
    }
    sendWaitingBatches();
  }

  private void abandonAttempt(ShardBatch<I> batch, Call call) {
    String problem = "the primary was replaced before it answered";
    if (keepsAbandonedCalls() && isOnline(call)) {
      batch.abandonedAttempts.add(new AbandonedAttempt(call, batch.possiblyExecuted));
      abandonedCalls.add(call);
      markAttemptUnanswered(batch, problem);
    } else {
      markAttemptLost(batch, problem);
      if (--call.batchCount == 0) {
        call.handle.cancelTask();
      }
    }
  }

  /**
   * Takes the outcome of {@code batch} from its latest former primary, now or when that answers.
   * Requires that the latest attempt has executed nothing. Returns false if no such answer can
   * decide it.
   */
  protected final boolean resumeAbandonedAttempt(ShardBatch<I> batch) {
    if (batch.abandonedAttempts.isEmpty()) {
      return false;
    }
    AbandonedAttempt attempt = batch.abandonedAttempts.getLast();
    if (attempt.outcomeHandler != null) {
      batch.abandonedAttempts.removeLast();
      attempt.outcomeHandler.run();
      return true;
    }
    if (!isOnline(attempt.call)) {
      return false;
    }
    batch.call = attempt.call;
    return true;
  }

  private static @Nullable AbandonedAttempt findAbandonedAttempt(ShardBatch<?> batch, Call call) {
    for (AbandonedAttempt attempt : batch.abandonedAttempts) {
      if (attempt.call == call) {
        return attempt;
      }
    }
    return null;
  }

  private boolean isOnline(Call call) {
    NodeInfo node = context.clusterView().getState().getNode(call.nodeId);
    return node != null && node.online();
  }

  private void sendWaitingBatches() {
    ClusterState state = context.clusterView().getState();
    long remainingNanos = deadlineNanos - context.scheduler().getNanos();
    Map<NodeId, List<ShardBatch<I>>> batchesByNode = new LinkedHashMap<>();
    for (ShardBatch<I> batch : batches.values()) {
      NodeId nodeId = isWaiting(batch) ? selectPrimary(batch, state, remainingNanos <= 0) : null;
      if (nodeId != null) {
        batchesByNode.computeIfAbsent(nodeId, _ -> new ArrayList<>(1)).add(batch);
      }
    }
    long executionNanos = getExecutionDeadlineNanos() - context.scheduler().getNanos();
    batchesByNode.forEach(
        (nodeId, nodeBatches) ->
            sendCall(state, nodeId, nodeBatches, Math.max(executionNanos, MIN_EXECUTION_NANOS)));
    completeOrScheduleRetry();
  }

  /** Returns the node to send {@code batch} to, or null if it has to wait or has now failed. */
  private @Nullable NodeId selectPrimary(ShardBatch<I> batch, ClusterState state, boolean expired) {
    ShardRouting shard = state.getShard(batch.shardId);
    if (isSkipped(shard, state)) {
      finishBatch(batch);
      return null;
    } else if (shard == null) {
      failBatch(batch, IndexResolver.createIndexNotFound(batch.index.name()).getFailure());
      return null;
    }
    ShardCopy primary = shard.findActivePrimary(state);
    String delayReason =
        primary == null ? "primary shard is not active" : findDelayReason(batch, shard, state);
    Failure refusal = findRefusal(batch, state);
    if (refusal != null) {
      failBatch(batch, refusal);
      return null;
    }
    if (primary != null
        && delayReason == null
        && (!expired || batch.primaryTerm == 0 || batch.prepared)) {
      batch.primaryTerm = shard.primaryTerm();
      return primary.nodeId();
    }
    batch.prepared = false;
    if (expired && !isSuspended()) {
      failBatch(
          batch,
          new Failure(
                  503,
                  ShardFailures.NOT_PRIMARY,
                  batch.describeShard()
                      + " "
                      + Objects.requireNonNullElse(delayReason, batch.lastProblem)
                      + ", and the timeout has elapsed")
              .withDetail("index", batch.index.name()));
    }
    return null;
  }

  private boolean isSkipped(@Nullable ShardRouting shard, ClusterState state) {
    return skipsInactiveShards() && (shard == null || shard.findActivePrimary(state) == null);
  }

  private void sendCall(
      ClusterState state, NodeId nodeId, List<ShardBatch<I>> nodeBatches, long timeoutNanos) {
    Call call = new Call(nodeId);
    call.batchCount = nodeBatches.size();
    nodeBatches.forEach(batch -> batch.call = call);
    call.handle =
        context
            .rpc()
            .callNode(
                requireNonNull(state.getNode(nodeId)).getAddress(),
                createRequest(state.version(), timeoutNanos, nodeBatches),
                timeoutNanos + RESPONSE_MARGIN_NANOS + getExtraWaitNanos(),
                Callback.createCallback(
                    response -> handleResponse(call, nodeBatches, response),
                    failure -> handleCallFailure(call, nodeBatches, failure)));
  }

  private void handleResponse(Call call, List<ShardBatch<I>> nodeBatches, R response) {
    boolean anyPrepared = false;
    for (int i = 0; i < nodeBatches.size(); i++) {
      ShardBatch<I> batch = nodeBatches.get(i);
      AbandonedAttempt abandoned = findAbandonedAttempt(batch, call);
      if (abandoned != null) {
        int outcomeIndex = i;
        abandoned.outcomeHandler =
            () -> handleLateOutcome(batch, response, outcomeIndex, abandoned.retry);
        if (batch.call == call) {
          batch.call = null;
          resumeAbandonedAttempt(batch);
        }
      } else if (batch.call == call) {
        batch.call = null;
        handleOutcome(batch, response, i);
        anyPrepared |= batch.prepared;
      }
    }
    if (anyPrepared) {
      sendWaitingBatches();
    } else {
      completeOrScheduleRetry();
    }
  }

  private void handleCallFailure(
      Call call, List<ShardBatch<I>> nodeBatches, WulanException exception) {
    Failure failure = exception.getFailure();
    for (ShardBatch<I> batch : nodeBatches) {
      AbandonedAttempt abandoned = findAbandonedAttempt(batch, call);
      if (batch.call == call && isFinalFailure(exception)) {
        batch.call = null;
        failBatch(batch, failure);
      } else if (batch.call == call) {
        markAttemptLost(batch, failure.reason());
      } else if (abandoned != null) {
        // No response to an earlier attempt can show that this one has executed nothing.
        batch.abandonedAttempts.subList(0, batch.abandonedAttempts.indexOf(abandoned) + 1).clear();
      }
    }
    completeOrScheduleRetry();
  }

  /** Shortens the delay of the next retry to the minimum. */
  protected final void resetBackoff() {
    backoffCount = 0;
    if (retryTimer != null) {
      retryTimer.cancelTask();
      retryTimer = null;
    }
  }

  protected final void markAttemptLost(ShardBatch<I> batch, String problem) {
    batch.abandonedAttempts.clear();
    markAttemptUnanswered(batch, problem);
  }

  private static void markAttemptUnanswered(ShardBatch<?> batch, String problem) {
    batch.call = null;
    batch.possiblyExecuted = true;
    batch.lastProblem = problem;
  }

  private void completeOrScheduleRetry() {
    if (completed) {
      return;
    }
    if (finishedCount == batches.size()) {
      completed = true;
      context.activeDispatches().remove(this);
      abandonedCalls.forEach(call -> call.handle.cancelTask());
      if (retryTimer != null) {
        retryTimer.cancelTask();
      }
      completeRequest();
    } else if (retryTimer == null && hasWaitingBatch() && !isSuspended()) {
      retryTimer =
          context
              .scheduler()
              .scheduleTask(
                  Math.clamp(
                      deadlineNanos - context.scheduler().getNanos(),
                      0,
                      BACKOFF.computeDelayNanos(backoffCount++)),
                  () -> {
                    retryTimer = null;
                    sendWaitingBatches();
                  });
    }
  }

  private boolean hasWaitingBatch() {
    for (ShardBatch<I> batch : batches.values()) {
      if (isWaiting(batch)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isWaiting(ShardBatch<?> batch) {
    return !batch.finished && batch.call == null;
  }
}
