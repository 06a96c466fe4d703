package wulan.coordinator.document;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.api.document.DocumentWrite;
import wulan.api.document.RequestAuthorization;
import wulan.api.document.WriteOptions;
import wulan.api.document.WriteOutcome;
import wulan.api.write.RefreshPolicy;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.replication.protocol.RequiredCopies;
import wulan.replication.protocol.ShardFailures;
import wulan.replication.protocol.WriteRequest;
import wulan.replication.protocol.WriteResponse;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.FailureKind;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.runtime.memory.MemoryPool;
import wulan.runtime.memory.ResponseBudget;
import wulan.state.ClusterState;
import wulan.state.index.Alias;
import wulan.state.index.IndexBlock;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexResolver;
import wulan.state.index.IndexState;
import wulan.state.job.IndexSwap;
import wulan.state.job.JobRequest;
import wulan.state.shard.ShardRouting;

/**
 * Delivers the writes of one request. Every attempt carries the same request ID and the same items,
 * by which a primary recognizes a retry, and a commit point from before the first, by which it
 * knows whether it remembers enough. After an attempt that may have been executed, a failure is
 * reported as an unknown outcome.
 */
final class WriteDispatch extends PrimaryDispatch<WriteItem, WriteResponse> {
  private static final int GENERATED_ID_BYTES = 15;
  private static final long MAX_REFRESH_WAIT_NANOS = Nanos.ofSeconds(30);

  private final WriteOptions options;
  private final Callback<List<WriteOutcome>> callback;
  private final boolean imported;

  /** The state on which the request's credential can have been checked, or null. */
  private final @Nullable ClusterState authorizedState;

  private final RequestAuthorization authorization;

  /**
   * False in format version 2, where the nodes' monotonic clocks bound the first attempt instead.
   */
  private final boolean usesCommitPoints;

  private final long requestId;
  private int attemptCount;
  private final long startNanos;
  private List<DocumentWrite> writes = List.of();
  private WriteOutcome[] outcomes = {};

  /** The shard of each item, or null if it was refused without one. */
  private @Nullable ShardId[] shardIds = {};

  /** Counts the sources that updates have returned. */
  private final MemoryPool.Reservation sourceMemory = MemoryPool.RESPONSES.createReservation();

  /** The indices of the routed items that return a source. */
  private final BitSet sourceItems = new BitSet(0);

  /**
   * The indices of the unexecuted items whose index was deleted and whose alias has another one.
   */
  private final BitSet reroutedItems = new BitSet(0);

  WriteDispatch(
      DispatchContext context,
      long deadlineNanos,
      WriteOptions options,
      boolean imported,
      @Nullable ClusterState authorizedState,
      RequestAuthorization authorization,
      Callback<List<WriteOutcome>> callback) {
    super(context, deadlineNanos);
    this.options = options;
    this.imported = imported;
    this.authorizedState = authorizedState;
    this.authorization = authorization;
    this.callback = callback.runBefore(sourceMemory::close);
    requestId = context.scheduler().getRandom().nextLong() | 1;
    startNanos = context.scheduler().getNanos();
    usesCommitPoints = context.clusterView().getState().formatVersion() >= 3;
  }

  /** {@code creationFailures} tells why each index that is still missing was not created. */
  void startWrites(List<DocumentWrite> newWrites, Map<String, Failure> creationFailures) {
    writes = newWrites;
    ClusterState state = context.clusterView().getState();
    outcomes = new WriteOutcome[writes.size()];
    shardIds = new ShardId[writes.size()];
    for (int i = 0; i < outcomes.length; i++) {
      DocumentWrite write = writes.get(i);
      try {
        IndexResolver.DocumentTarget target = resolveTarget(state, write, creationFailures);
        checkAliasFilter(write.index(), target.index());
        String id = write.id() != null ? write.id() : generateId();
        shardIds[i] =
            addItem(
                target,
                id,
                i,
                new WriteItem(id, target.routing(), write.action(), write.condition()));
        if (write.action() instanceof WriteItem.Update update
            && update.returnedSource().enabled()) {
          sourceItems.set(i);
        }
      } catch (WulanException failure) {
        outcomes[i] =
            new WriteOutcome(
                write.index(), write.id(), new WriteResult.Failed(failure.getFailure()));
      }
    }
    startDelivery();
  }

  /** A credential that may write through an alias need not be allowed to once that has a filter. */
  private void checkAliasFilter(String name, IndexState index) {
    if (authorizedState != null
        && hasAliasFilter(index, name)
        && authorizedState.getAliasedIndices(name).stream()
            .noneMatch(aliased -> hasAliasFilter(aliased, name))) {
      throw new WulanException(
          503,
          "cluster_block_exception",
          "alias [" + name + "] got a filter while the write waited; send the write again");
    }
  }

  private static boolean hasAliasFilter(IndexState index, String name) {
    Alias alias = index.metadata().aliases().get(name);
    return alias != null && alias.filter() != null;
  }

  static IndexResolver.DocumentTarget resolveTarget(
      ClusterState state, DocumentWrite write, Map<String, Failure> creationFailures) {
    String name = write.index();
    // As in OpenSearch, a delete can name an index that exists.
    if (write.requireAlias()
        && !(write.action() instanceof WriteItem.Delete)
        && state.getAliasedIndices(name).isEmpty()) {
      throw new Failure(
              404,
              IndexResolver.INDEX_NOT_FOUND,
              "no such index ["
                  + name
                  + "] and [require_alias] request flag is [true] and ["
                  + name
                  + "] is not an alias")
          .withDetail("index", name)
          .toException();
    }
    IndexResolver.DocumentTarget target =
        IndexResolver.findWriteTarget(state, name, write.routing());

    if (target == null) {
      Failure creationFailure = creationFailures.get(name);
      throw creationFailure != null
          ? creationFailure.toException()
          : IndexResolver.createIndexNotFound(name);
    }
    // The primary decides; this only spares it the request.
    Failure block = IndexBlock.findWriteBlock(target.index().metadata());
    if (block != null) {
      throw block.toException();
    }
    return target;
  }

  /** Returns the shards whose results can be waiting for a periodic refresh. */
  List<ShardId> listShardsAwaitingRefresh() {
    return options.refresh() == RefreshPolicy.WAIT_FOR ? listUnfinishedShards() : List.of();
  }

  private String generateId() {
    byte[] bytes = new byte[GENERATED_ID_BYTES];
    context.scheduler().getRandom().nextBytes(bytes);
    return Base64.getUrlEncoder().encodeToString(bytes);
  }

  /**
   * Returns why {@code authorization} no longer holds, or null. A 403 can concern a single alias of
   * the request, so it becomes a 503, after which the client sends the other items again.
   */
  static @Nullable Failure findAuthorizationFailure(RequestAuthorization authorization) {
    try {
      authorization.repeatChecks();
      return null;
    } catch (WulanException exception) {
      Failure failure = exception.getFailure();
      return failure.getKind() == FailureKind.FORBIDDEN
          ? new Failure(
                  503,
                  "cluster_block_exception",
                  "an alias of the request changed while the write waited; send the write again")
              .withCause(failure)
          : failure;
    }
  }

  @Override
  protected @Nullable Failure findRefusal() {
    return findAuthorizationFailure(authorization);
  }

  @Override
  protected @Nullable String findDelayReason(
      ShardBatch<WriteItem> batch, ShardRouting shard, ClusterState state) {
    if (!authorization.isCurrent()) {
      return "the credential cannot be checked without the state lease";
    }
    IndexMetadata index = requireNonNull(state.getIndex(batch.shardId.index())).metadata();
    int requiredCount = RequiredCopies.resolveCount(options.requiredCopyCount(), index);
    // A blocked index refuses the write without its copies.
    if (requiredCount <= 1 || IndexBlock.findWriteBlock(index) != null) {
      return null;
    }
    long activeCount = shard.copies().stream().filter(copy -> copy.isActive(state)).count();
    return activeCount >= requiredCount
        ? null
        : RequiredCopies.describeShortage(requiredCount, activeCount);
  }

  @Override
  protected long getExtraWaitNanos() {
    return options.refresh() == RefreshPolicy.NONE ? 0 : MAX_REFRESH_WAIT_NANOS;
  }

  @Override
  protected WriteRequest createRequest(
      long stateVersion, long timeoutNanos, List<ShardBatch<WriteItem>> nodeBatches) {
    List<WriteRequest.Shard> shards = new ArrayList<>(nodeBatches.size());
    boolean lacksCommitPoint = false;
    for (ShardBatch<WriteItem> batch : nodeBatches) {
      if (needsCommitPoint(batch)) {
        batch.commitPoint = context.commitPoints().findEntry(batch.shardId, batch.primaryTerm);
        lacksCommitPoint |= batch.commitPoint == null;
      }
    }
    for (ShardBatch<WriteItem> batch : nodeBatches) {
      // A node answers for all of its shards together, so a write would delay the others' answers.
      batch.preparing = lacksCommitPoint && needsCommitPoint(batch);
      batch.prepared = false;
      batch.sentNanos = context.scheduler().getNanos();
      shards.add(
          new WriteRequest.Shard(
              batch.shardId,
              batch.primaryTerm,
              ++attemptCount,
              batch.possiblyExecuted,
              getKnownCommitPoint(batch),
              batch.preparing ? List.of() : batch.items));
    }
    return new WriteRequest(
        requestId,
        stateVersion,
        timeoutNanos,
        options.refresh(),
        options.requiredCopyCount(),
        imported,
        shards,
        sourceItems.isEmpty() ? null : computeSourceLimit(nodeBatches));
  }

  /** An executed update can no longer be rejected, so each node gets its share in advance. */
  private WriteRequest.SourceLimit computeSourceLimit(List<ShardBatch<WriteItem>> nodeBatches) {
    IntSummaryStatistics itemIndices =
        nodeBatches.stream()
            .flatMap(batch -> batch.itemIndices.stream())
            .mapToInt(Integer::intValue)
            .filter(sourceItems::get)
            .summaryStatistics();
    long freeBytes = MemoryPool.RESPONSES.getFreeBytes();
    long maxBytes =
        Math.min(
            ResponseBudget.getMaxResponseBytes(), Math.max(freeBytes, MemoryPool.UNPOOLED_BYTES));
    return new WriteRequest.SourceLimit(
        maxBytes * itemIndices.getCount() / sourceItems.cardinality(),
        freeBytes > 0 && itemIndices.getMin() == sourceItems.nextSetBit(0));
  }

  private boolean needsCommitPoint(ShardBatch<WriteItem> batch) {
    return usesCommitPoints && !batch.possiblyExecuted && !batch.prepared;
  }

  /** The promotion of a stale copy assigns committed sequence numbers again. */
  private long getKnownCommitPoint(ShardBatch<WriteItem> batch) {
    ShardRouting shard = requireNonNull(context.clusterView().getState().getShard(batch.shardId));
    CommitPointCache.Entry known = batch.commitPoint;
    return known == null || known.primaryTerm() < shard.historyId() ? -1 : known.seqNo();
  }

  private static CommitPointCache.Entry createCommitPoint(ShardBatch<WriteItem> batch, long seqNo) {
    return new CommitPointCache.Entry(batch.primaryTerm, seqNo, batch.sentNanos);
  }

  @Override
  protected void handleOutcome(
      ShardBatch<WriteItem> batch, WriteResponse response, int outcomeIndex) {
    switch (response.shards().get(outcomeIndex)) {
      case WriteResponse.Completed(List<WriteResult> results) -> {
        for (int i = 0; i < results.size(); i++) {
          recordResult(batch, i, results.get(i));
        }
        // The sequence number of a no-op or of a recognized retry can be old.
        if (!batch.possiblyExecuted
            && results.getLast() instanceof WriteResult.Success success
            && success.kind() != WriteResult.Kind.NOOP) {
          context.commitPoints().putEntry(batch.shardId, createCommitPoint(batch, success.seqNo()));
        }
        finishBatch(batch);
      }
      case WriteResponse.CommitPoint(long seqNo) -> {
        batch.commitPoint = createCommitPoint(batch, seqNo);
        batch.prepared = true;
        context.commitPoints().putEntry(batch.shardId, batch.commitPoint);
      }
      case WriteResponse.NotExecuted(Failure failure) -> handleRefusal(batch, failure);
      case WriteResponse.Unknown(Failure failure) -> markAttemptLost(batch, failure.reason());
      case WriteResponse.RetryUnverified unverified -> {
        if (!usesCommitPoints
            && unverified.precedesFirstAttempt(context.scheduler().getNanos() - startNanos)) {
          batch.commitPoint = createCommitPoint(batch, unverified.seqNo());
          // The primary keeps evicting request IDs, so the answer is soon out of date.
          resetBackoff();
        } else if (!resumeAbandonedAttempt(batch)) {
          failBatch(
              batch,
              new Failure(
                  503,
                  ShardFailures.NOT_PRIMARY,
                  "the primary cannot tell whether an earlier attempt was executed"));
        }
      }
    }
  }

  /** A primary of release 0.2.0 can report an unverified retry of which it has executed a part. */
  @Override
  protected boolean keepsAbandonedCalls() {
    return usesCommitPoints;
  }

  @Override
  protected void handleLateOutcome(
      ShardBatch<WriteItem> batch, WriteResponse response, int outcomeIndex, boolean retry) {
    batch.possiblyExecuted =
        retry || !(response.shards().get(outcomeIndex) instanceof WriteResponse.NotExecuted);
    handleOutcome(batch, response, outcomeIndex);
  }

  @Override
  protected void recordFailure(ShardBatch<WriteItem> batch, Failure failure) {
    boolean deleted = failure.type().equals(IndexResolver.INDEX_NOT_FOUND);
    // The source of a live reindex can be deleted as soon as its documents are in the destination.
    boolean replaced = deleted && IndexSwap.retainsTombstones(batch.index);
    // A snapshot that has the write can be restored later, or can be the index of the same name.
    ClusterState state = context.clusterView().getState();
    boolean restorable =
        !state.backups().repositories().isEmpty() || state.getIndex(batch.index.name()) != null;
    Failure unknown =
        ShardFailures.createUnknownOutcome(batch.shardId, batch.lastProblem)
            .withDetail("index", batch.index.name())
            .withCause(failure);
    Failure refusal =
        replaced ? requireNonNull(batch.index.swap()).createReplacedFailure(batch.index) : failure;
    for (int i = 0; i < batch.items.size(); i++) {
      int itemIndex = batch.itemIndices.get(i);
      // Any reindex can have copied an executed item to the alias's new index.
      boolean moved = hasSuccessor(writes.get(itemIndex).index(), failure);
      if (batch.possiblyExecuted && (!deleted || replaced || restorable || moved)) {
        recordResult(batch, i, new WriteResult.Failed(unknown));
      } else {
        recordResult(batch, i, new WriteResult.Failed(refusal));
        reroutedItems.set(itemIndex, moved);
      }
    }
  }

  private void recordResult(ShardBatch<WriteItem> batch, int batchIndex, WriteResult result) {
    if (result instanceof WriteResult.Success success && success.source() != null) {
      sourceMemory.adjustBytes(success.source().length);
    }
    outcomes[batch.itemIndices.get(batchIndex)] =
        new WriteOutcome(batch.index.name(), batch.items.get(batchIndex).id(), result);
  }

  /**
   * Removes from {@code itemIndices} each item whose ID a later item has addressed in the alias's
   * new index, and leaves it a status that is not retryable. An item whose external version is
   * above that of every such later item stays, because it prevails in either order.
   */
  private void excludeOvertakenItems(List<Integer> itemIndices) {
    record DocumentKey(@Nullable ShardId shardId, String id) {}
    Map<DocumentKey, Long> laterVersions = new HashMap<>();
    for (int i = outcomes.length - 1; i >= 0; i--) {
      String id = writes.get(i).id();
      if (id == null || shardIds[i] == null) {
        continue;
      }
      if (needsRerouting(i)) {
        Long laterVersion =
            laterVersions.get(new DocumentKey(findCurrentShard(writes.get(i), id), id));
        if (laterVersion != null && laterVersion >= getExternalVersion(i, 0)) {
          failOvertakenItem(i);
        }
      } else if (dependsOnItemOrder(outcomes[i].result())) {
        laterVersions.merge(
            new DocumentKey(shardIds[i], id), getExternalVersion(i, Long.MAX_VALUE), Math::max);
      }
    }
    itemIndices.removeIf(i -> !needsRerouting(i));
  }

  /** Returns the shard to which {@code write} would be sent now, or null if it would be refused. */
  private @Nullable ShardId findCurrentShard(DocumentWrite write, String id) {
    try {
      IndexResolver.DocumentTarget target =
          IndexResolver.findWriteTarget(
              context.clusterView().getState(), write.index(), write.routing());
      return target == null
          ? null
          : new ShardId(target.index().metadata().uuid(), computeShardNumber(target, id));
    } catch (WulanException _) {
      return null;
    }
  }

  private long getExternalVersion(int itemIndex, long defaultVersion) {
    return writes.get(itemIndex).condition() instanceof WriteItem.ExternalVersion external
        ? external.version()
        : defaultVersion;
  }

  /** Returns whether an item with {@code result} can have read or written its document. */
  private static boolean dependsOnItemOrder(WriteResult result) {
    return !(result instanceof WriteResult.Failed(Failure failure))
        || failure.getKind() == FailureKind.NOT_FOUND
        || failure.getKind() == FailureKind.CONFLICT
        || failure.type().equals(ShardFailures.UNKNOWN_OUTCOME);
  }

  /** Keeps the 404 of a deleted index, and turns the 503 of a replaced one into a 409. */
  private void failOvertakenItem(int itemIndex) {
    reroutedItems.clear(itemIndex);
    if (needsRerouting(itemIndex)) {
      WriteOutcome outcome = outcomes[itemIndex];
      Failure conflict =
          new Failure(
              409,
              JobRequest.INDEX_REPLACED,
              "a live reindex has replaced index ["
                  + outcome.index()
                  + "], and a later item with this ID ran first; nothing was written");
      outcomes[itemIndex] =
          new WriteOutcome(outcome.index(), outcome.id(), new WriteResult.Failed(conflict));
    }
  }

  private boolean needsRerouting(int itemIndex) {
    return outcomes[itemIndex].result() instanceof WriteResult.Failed(Failure failure)
        && (reroutedItems.get(itemIndex) || IndexSwap.findReplacedVersion(failure) >= 0);
  }

  @Override
  protected void completeRequest() {
    List<Integer> replacedItems = new ArrayList<>(0);
    long swapVersion = -1;
    for (int i = 0; i < outcomes.length; i++) {
      if (outcomes[i].result() instanceof WriteResult.Failed(Failure failure)
          && needsRerouting(i)) {
        replacedItems.add(i);
        swapVersion = Math.max(swapVersion, IndexSwap.findReplacedVersion(failure));
      }
    }
    if (replacedItems.isEmpty()) {
      reportOutcomes();
    } else {
      routeAgain(replacedItems, swapVersion);
    }
  }

  /** A source is returned only after a check of the authorization under the state lease. */
  private void reportOutcomes() {
    if (authorization.isCurrent()
        || sourceItems.stream()
            .noneMatch(i -> outcomes[i].result() instanceof WriteResult.Success)) {
      reportOutcomes(true);
    } else {
      context
          .clusterView()
          .awaitLease(
              Math.max(MIN_EXECUTION_NANOS, deadlineNanos - context.scheduler().getNanos()),
              Callback.createCallback(_ -> reportOutcomes(true), _ -> reportOutcomes(false)));
    }
  }

  /** An executed item keeps its result if the authorization has ended, but returns no source. */
  private void reportOutcomes(boolean canCheckAuthorization) {
    if (!sourceItems.isEmpty() && (!canCheckAuthorization || findRefusal() != null)) {
      sourceItems.stream().forEach(i -> outcomes[i] = removeSource(outcomes[i]));
    }
    callback.onSuccess(Arrays.asList(outcomes));
  }

  private static WriteOutcome removeSource(WriteOutcome outcome) {
    return outcome.result() instanceof WriteResult.Success success
        ? new WriteOutcome(
            outcome.index(),
            outcome.id(),
            new WriteResult.Success(
                success.kind(),
                success.version(),
                success.seqNo(),
                success.primaryTerm(),
                success.totalCopyCount(),
                success.successfulCopyCount(),
                null))
        : outcome;
  }

  /**
   * Sends the items that a primary has refused after the swap of a live reindex to the index that
   * their name has now. That primary has checked that no earlier attempt executed them. The {@link
   * #reroutedItems} are sent with them.
   */
  private void routeAgain(List<Integer> itemIndices, long swapVersion) {
    Callback<List<WriteOutcome>> merge =
        Callback.createCallback(
            newOutcomes -> {
              for (int i = 0; i < itemIndices.size(); i++) {
                outcomes[itemIndices.get(i)] = newOutcomes.get(i);
              }
              reportOutcomes();
            },
            exception -> {
              excludeOvertakenItems(itemIndices);
              WriteResult refusal = new WriteResult.Failed(exception.getFailure());
              reroutedItems.stream()
                  .forEach(
                      i ->
                          outcomes[i] =
                              new WriteOutcome(outcomes[i].index(), outcomes[i].id(), refusal));
              reportOutcomes();
            });
    Callback<Unit> dispatch =
        merge.onResult(
            _ -> {
              excludeOvertakenItems(itemIndices);
              new WriteDispatch(
                      context,
                      deadlineNanos,
                      options,
                      imported,
                      authorizedState,
                      authorization,
                      merge)
                  .startWrites(itemIndices.stream().map(writes::get).toList(), Map.of());
            });
    context
        .clusterView()
        .awaitState(
            state -> state.version() >= swapVersion,
            Math.max(MIN_EXECUTION_NANOS, deadlineNanos - context.scheduler().getNanos()),
            merge.onResult(
                _ ->
                    context
                        .newIndexGate()
                        .awaitKnownIndices(
                            reroutedItems.stream().mapToObj(writes::get).toList(),
                            DocumentWrite::index,
                            deadlineNanos,
                            dispatch)));
  }
}
