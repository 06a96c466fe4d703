package wulan.coordinator.document;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.api.document.DocumentRead;
import wulan.api.document.DocumentWrite;
import wulan.api.document.RequestAuthorization;
import wulan.api.document.SourceFilter;
import wulan.api.document.WriteOutcome;
import wulan.api.write.RefreshPolicy;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.replication.protocol.RequiredCopies;
import wulan.replication.protocol.ResolvedAliases;
import wulan.replication.protocol.ShardFailures;
import wulan.replication.protocol.WriteRequest;
import wulan.replication.protocol.WriteResponse;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.FailureKind;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.index.IndexBlock;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexResolver;
import wulan.state.index.Rerouting;
import wulan.state.job.IndexSwap;
import wulan.state.shard.ShardRouting;

/**
 * Delivers one round of a {@link WriteExecution}. Every attempt carries the same request ID and
 * items, by which a primary recognizes a retry, and the same {@link WriteRequest.FirstAttempt}, by
 * which it knows whether it can have forgotten one. After an attempt that may have been executed, a
 * failure is reported as an unknown outcome.
 */
final class WriteDispatch extends PrimaryDispatch<WriteItem, WriteResponse> {
  private static final int GENERATED_ID_BYTES = 15;
  private static final long MAX_REFRESH_WAIT_NANOS = Nanos.ofSeconds(30);

  private final ClientWrite request;
  private final ReturnedSources sources;
  private final List<DocumentWrite> writes;
  private final Consumer<List<WriteOutcome>> onOutcomes;
  private final WriteOutcome[] outcomes;

  /** The version of the state in which the names of {@link #writes} are resolved. */
  private final long routingVersion;

  /** The size of the sources that earlier rounds have returned. */
  private final long earlierSourceBytes;

  private final long requestId;
  private int attemptCount;
  private boolean awaitingLease;
  private boolean leaseConfirmed;
  private boolean leaseTimedOut;

  /** The indices of the routed items that return a source. */
  private final BitSet sourceItems = new BitSet(0);

  /** By item index, the gets for the executed updates whose primary no longer has their source. */
  private final Map<Integer, DocumentRead> substituteReads = new TreeMap<>();

  /** An item that must be routed again gets the failure of {@link Rerouting}. */
  WriteDispatch(
      DispatchContext context,
      ClientWrite request,
      ReturnedSources sources,
      List<DocumentWrite> writes,
      Consumer<List<WriteOutcome>> onOutcomes) {
    super(context, request.deadlineNanos());
    this.request = request;
    this.sources = sources;
    this.writes = writes;
    this.onOutcomes = onOutcomes;
    outcomes = new WriteOutcome[writes.size()];
    ClusterState state = context.clusterView().getState();
    routingVersion = state.version();

    earlierSourceBytes = sources.getHeldBytes();
    requestId = context.scheduler().getRandom().nextLong() | 1;
  }

  void startWrites() {
    ClusterState state = context.clusterView().getState();
    for (int i = 0; i < outcomes.length; i++) {
      DocumentWrite write = writes.get(i);
      try {
        IndexResolver.DocumentTarget target =
            resolveTarget(state, write, request.creationFailures());
        if (write.action() instanceof WriteItem.Update update && update.script() != null) {
          ExcludedValues.authorizeAccess(request.authorization(), target.index().metadata());
        }
        String id = write.id() != null ? write.id() : generateId();
        addItem(
            target, id, i, new WriteItem(id, target.routing(), write.action(), write.condition()));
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
    return request.options().refresh() == RefreshPolicy.WAIT_FOR
        ? listUnfinishedShards()
        : List.of();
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

  /** A retry still goes to its first index, because only that knows which items were executed. */
  @Override
  protected @Nullable Failure findRefusal(ShardBatch<WriteItem> batch, ClusterState state) {
    if (context.writesAborted().get()) {
      return WulanException.createRejection("this node is stopping; send the write to another node")
          .getFailure();
    }
    Failure refusal = findAuthorizationFailure(request.authorization());
    if (refusal != null || batch.possiblyExecuted || state.version() == routingVersion) {
      return refusal;
    }
    ResolvedAliases aliases = collectAliases(batch);
    return aliases == null ? null : aliases.findChange(state, batch.index.uuid());
  }

  private @Nullable ResolvedAliases collectAliases(ShardBatch<WriteItem> batch) {
    Set<String> names = new TreeSet<>();
    for (int itemIndex : batch.itemIndices) {
      String name = writes.get(itemIndex).index();
      if (!name.equals(batch.index.name())) {
        names.add(name);
      }
    }
    return names.isEmpty() ? null : new ResolvedAliases(routingVersion, List.copyOf(names));
  }

  @Override
  protected @Nullable String findDelayReason(
      ShardBatch<WriteItem> batch, ShardRouting shard, ClusterState state) {
    if (!leaseConfirmed && !request.authorization().isCurrent()) {
      awaitLease();
      return "the credential cannot be checked without the state lease";
    }
    IndexMetadata index = requireNonNull(state.getIndex(batch.shardId.index())).metadata();
    int requiredCount = RequiredCopies.resolveCount(request.options().requiredCopyCount(), index);
    // A blocked index refuses the write without its copies.
    if (requiredCount <= 1 || IndexBlock.findWriteBlock(index) != null) {
      return null;
    }
    long activeCount = shard.copies().stream().filter(copy -> copy.isActive(state)).count();
    return activeCount >= requiredCount
        ? null
        : RequiredCopies.describeShortage(requiredCount, activeCount);
  }

  /**
   * Sends the waiting batches once a lease covers this moment, even if that lease has ended by
   * then.
   */
  private void awaitLease() {
    if (awaitingLease || leaseTimedOut) {
      return;
    }
    awaitingLease = true;
    Callback<ClusterState> callback =
        Callback.createCallback(
            _ -> {
              awaitingLease = false;
              leaseConfirmed = true;
              handleNewState();
              leaseConfirmed = false;
            },
            _ -> {
              awaitingLease = false;
              leaseTimedOut = true;
              handleNewState();
            });
    context
        .clusterView()
        .awaitLease(
            Math.max(0, deadlineNanos - context.scheduler().getNanos()),
            callback.dispatchOn(context.scheduler()));
  }

  @Override
  protected boolean isSuspended() {
    return awaitingLease;
  }

  @Override
  protected long getExtraWaitNanos() {
    return request.options().refresh() == RefreshPolicy.NONE ? 0 : MAX_REFRESH_WAIT_NANOS;
  }

  @Override
  protected WriteRequest createRequest(
      long stateVersion, long timeoutNanos, List<ShardBatch<WriteItem>> nodeBatches) {
    List<WriteRequest.Shard> shards = new ArrayList<>(nodeBatches.size());
    for (ShardBatch<WriteItem> batch : nodeBatches) {
      if (batch.firstAttempt == null) {
        batch.firstAttempt =
            new WriteRequest.FirstAttempt(batch.primaryTerm, context.requestClock().readTime());
      }

      shards.add(
          new WriteRequest.Shard(
              batch.shardId,
              batch.primaryTerm,
              ++attemptCount,
              batch.possiblyExecuted,
              -1,
              batch.items,
              null,
              collectAliases(batch),
              batch.firstAttempt));
    }
    return new WriteRequest(
        requestId,
        stateVersion,
        timeoutNanos,
        request.options().refresh(),
        request.options().requiredCopyCount(),
        request.imported(),
        shards,
        sourceItems.isEmpty() ? null : computeSourceLimit(nodeBatches));
  }

  private WriteRequest.SourceLimit computeSourceLimit(List<ShardBatch<WriteItem>> nodeBatches) {
    IntSummaryStatistics itemIndices =
        nodeBatches.stream()
            .flatMap(batch -> batch.itemIndices.stream())
            .mapToInt(Integer::intValue)
            .filter(sourceItems::get)
            .summaryStatistics();
    return ReturnedSources.computeLimit(
        context.memory().responses.getFreeBytes(),
        earlierSourceBytes,
        itemIndices.getCount(),
        sourceItems.cardinality(),
        itemIndices.getMin() == sourceItems.nextSetBit(0));
  }

  @Override
  protected void handleOutcome(
      ShardBatch<WriteItem> batch, WriteResponse response, int outcomeIndex) {
    request.permit().recordDelay(response.queueNanos());
    context.requestClock().advanceTo(response.latestRequestTime());
    switch (response.shards().get(outcomeIndex)) {
      case WriteResponse.Completed(List<WriteResult> results) -> {
        for (int i = 0; i < results.size(); i++) {
          recordResult(batch, i, results.get(i));
        }
        finishBatch(batch);
      }

      case WriteResponse.NotExecuted(Failure failure) -> {
        if (ShardFailures.isOverloaded(failure)) {
          request.permit().recordRejection();
        }
        handleRefusal(batch, failure);
      }
      case WriteResponse.Unknown(Failure failure) -> markAttemptLost(batch, failure.reason());
      case WriteResponse.RetryUnverified _ -> {
        if (!resumeAbandonedAttempt(batch)) {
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

  @Override
  protected boolean keepsAbandonedCalls() {
    return true;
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
    ClusterState state = context.clusterView().getState();
    Failure reported = failure;
    if (batch.possiblyExecuted) {
      reported =
          ShardFailures.createUnknownOutcome(batch.shardId, batch.lastProblem)
              .withDetail("index", batch.index.name())
              .withCause(failure);
    } else if (isIndexRemoved(batch)) {
      reported =
          Rerouting.createFailure(
              "index [" + batch.index.name() + "] was removed", state.version());
    }
    for (int i = 0; i < batch.items.size(); i++) {
      boolean discarded =
          batch.possiblyExecuted
              && failure.type().equals(IndexResolver.INDEX_NOT_FOUND)
              && !canOutliveIndex(writes.get(batch.itemIndices.get(i)), batch.index, state);
      recordResult(batch, i, new WriteResult.Failed(discarded ? failure : reported));
    }
  }

  /**
   * Returns whether {@code write}, if the deleted {@code index} has executed it, can be in a copy:
   * a snapshot, the destination of a live reindex, or the index to which its name now resolves.
   */
  private static boolean canOutliveIndex(
      DocumentWrite write, IndexMetadata index, ClusterState state) {
    return !state.backups().repositories().isEmpty()
        || IndexSwap.retainsTombstones(index)
        || state.getIndex(index.name()) != null
        || !state.getAliasedIndices(write.index()).isEmpty();
  }

  private void recordResult(ShardBatch<WriteItem> batch, int batchIndex, WriteResult result) {
    int itemIndex = batch.itemIndices.get(batchIndex);
    WriteItem item = batch.items.get(batchIndex);
    outcomes[itemIndex] = new WriteOutcome(batch.index.name(), item.id(), result);
    if (result instanceof WriteResult.Success success && sourceItems.get(itemIndex)) {
      if (success.source() != null) {
        outcomes[itemIndex] =
            sources.acceptSource(outcomes[itemIndex], batch.index, success.source());
      } else if (success.kind() == WriteResult.Kind.DELETED || success.seqNo() < 0) {
        // A script has deleted the document, or has declined to create it.
        outcomes[itemIndex] =
            new WriteOutcome(
                batch.index.name(), item.id(), result, new WriteOutcome.DeletedDocument());
      } else {
        SourceFilter filter = ((WriteItem.Update) item.action()).returnedSource();
        substituteReads.put(
            itemIndex,
            new DocumentRead(batch.index.name(), item.id(), item.routing(), filter, false));
      }
    }
  }

  @Override
  protected void completeRequest() {
    if (substituteReads.isEmpty()) {
      onOutcomes.accept(Arrays.asList(outcomes));
    } else {
      sources.readSubstitutes(
          substituteReads, outcomes, () -> onOutcomes.accept(Arrays.asList(outcomes)));
    }
  }
}
