package wulan.coordinator.document;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import wulan.api.document.DocumentRead;
import wulan.api.document.DocumentWrite;
import wulan.api.document.RequestAuthorization;
import wulan.api.document.WriteOptions;
import wulan.api.document.WriteOutcome;
import wulan.api.write.WriteItem;
import wulan.coordinator.admission.AdmissionController;
import wulan.coordinator.admission.RequestKind;
import wulan.replication.protocol.MaintenanceRequest;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.NodeRuntime;
import wulan.runtime.ShardId;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.MasterClient;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexResolver;
import wulan.state.node.NodeInfo;

/**
 * Routes writes and gets to their primaries, and retries them across failovers. Data loop only.
 *
 * <p>A callback fails only if the request as a whole was refused, and then nothing was written.
 * Otherwise it gets one outcome for each item, in order.
 */
public final class DocumentCoordinator {
  private static final long DEFAULT_MAX_IN_FLIGHT_BYTES = 256L << 20;
  public static final long READ_TIMEOUT_NANOS = Nanos.ofSeconds(15);

  /** A request of several items with this many items or bytes of sources is an import. */
  public static final int MIN_IMPORT_ITEM_COUNT = 64;

  private static final int MIN_IMPORT_BYTES = 48 << 10;

  /** An estimate of the heap that an item holds, besides its source, while it is in flight. */
  private static final int ITEM_OVERHEAD_BYTES = 512;

  /** The same while it waits for admission, without a batch, a message or a result. */
  private static final int WAITING_ITEM_OVERHEAD_BYTES = 192;

  /** One flow gets three quarters of the memory. */
  private static final int SHARE_FACTOR = 3;

  /** A source of this size is about as much work as a further item. */
  private static final int BYTES_PER_ITEM = 2048;

  private final ClusterView clusterView;
  private final DispatchContext context;
  private final IndexAutoCreator autoCreator;
  private final NewIndexGate newIndexGate;
  private final AdmissionController admission;

  public DocumentCoordinator(
      NodeRuntime runtime, ClusterView clusterView, MasterClient masterClient) {
    this(runtime, clusterView, masterClient, DEFAULT_MAX_IN_FLIGHT_BYTES);
  }

  /** {@code maxInFlightBytes} is the capacity of the {@link AdmissionController}. */
  public DocumentCoordinator(
      NodeRuntime runtime,
      ClusterView clusterView,
      MasterClient masterClient,
      long maxInFlightBytes) {
    Lane lane = runtime.getLane(Lane.Kind.DATA);
    this.clusterView = clusterView;
    admission =
        new AdmissionController(lane, clusterView::getState, maxInFlightBytes, SHARE_FACTOR);
    newIndexGate = new NewIndexGate(lane.scheduler(), clusterView, masterClient);
    context =
        new DispatchContext(
            lane.scheduler(),
            lane.rpc(),
            runtime.getMemory(),
            clusterView,
            new RequestClock(lane.scheduler()),
            newIndexGate,
            new LinkedHashSet<>(),
            new AtomicBoolean());
    autoCreator = new IndexAutoCreator(lane.scheduler(), masterClient);
    clusterView.addListener(
        (previous, current, _) -> {
          if (previous.nodes() != current.nodes()
              && countOnlineNodes(previous) != countOnlineNodes(current)) {
            admission.recordFailover();
          }
          List.copyOf(context.activeDispatches()).forEach(PrimaryDispatch::handleNewState);
        });
  }

  private static long countOnlineNodes(ClusterState state) {
    return state.nodes().values().stream().filter(NodeInfo::online).count();
  }

  /**
   * Throws a 429 if a request of about {@code itemCount} items and {@code byteCount} bytes, whose
   * first item addresses {@code index}, would be refused. That saves the caller parsing it.
   * Thread-safe.
   */
  public void precheckWrites(String index, int itemCount, long byteCount) {
    admission.precheckRequest(
        isImport(itemCount, byteCount) ? RequestKind.IMPORT : RequestKind.WRITE, index);
  }

  private static AdmissionController.Request describeRequest(
      RequestKind kind, String index, int itemCount, long sourceBytes, long timeoutNanos) {
    return new AdmissionController.Request(
        kind,
        index,
        (int) Math.max(itemCount, sourceBytes / BYTES_PER_ITEM),
        sourceBytes + (long) ITEM_OVERHEAD_BYTES * itemCount,
        sourceBytes + (long) WAITING_ITEM_OVERHEAD_BYTES * itemCount,
        timeoutNanos / 2);
  }

  private static boolean isImport(int itemCount, long byteCount) {
    return itemCount >= MIN_IMPORT_ITEM_COUNT || (itemCount > 1 && byteCount >= MIN_IMPORT_BYTES);
  }

  /** Executes {@code writes} for a client whose privileges cannot change. */
  public void writeDocuments(
      List<DocumentWrite> writes, WriteOptions options, Callback<List<WriteOutcome>> callback) {
    writeDocuments(writes, options, RequestAuthorization.IRREVOCABLE, callback);
  }

  /**
   * Executes {@code writes}; those of one ID in the given order. Each applies at most once. {@code
   * authorization} is checked before an index is created, and before each attempt.
   */
  public void writeDocuments(
      List<DocumentWrite> writes,
      WriteOptions options,
      RequestAuthorization authorization,
      Callback<List<WriteOutcome>> callback) {
    long sourceBytes = 0;
    for (DocumentWrite write : writes) {
      sourceBytes += write.action().countSourceBytes();
    }
    boolean imported = isImport(writes.size(), sourceBytes);
    long deadlineNanos = context.scheduler().getNanos() + options.timeoutNanos();
    admission.admitRequest(
        describeRequest(
            imported ? RequestKind.IMPORT : RequestKind.WRITE,
            writes.isEmpty() ? "" : writes.getFirst().index(),
            writes.size(),
            sourceBytes,
            options.timeoutNanos()),
        callback,
        (permit, admitted) ->
            prepareIndices(
                writes,
                authorization,
                Math.max(0, deadlineNanos - context.scheduler().getNanos()),
                admitted.onResult(
                    creationFailures ->
                        new WriteExecution(
                                context,
                                new ClientWrite(
                                    options,
                                    deadlineNanos,
                                    // An overloaded index yields to the others, whatever the size
                                    // of its requests.
                                    imported || permit.isOverloaded(),
                                    permit,
                                    authorization,
                                    creationFailures),
                                writes,
                                admitted)
                            .startExecution())));
  }

  /** Calls back with the failure of each index that is missing and could not be created. */
  private void prepareIndices(
      List<DocumentWrite> writes,
      RequestAuthorization authorization,
      long timeoutNanos,
      Callback<Map<String, Failure>> callback) {
    long deadlineNanos = context.scheduler().getNanos() + timeoutNanos;
    clusterView.awaitLease(
        timeoutNanos,
        callback.onResult(
            state -> {
              Failure refusal = WriteDispatch.findAuthorizationFailure(authorization);
              if (refusal != null) {
                callback.onFailure(refusal.toException());
                return;
              }
              autoCreator.createMissingIndices(
                  state,
                  writes,
                  authorization.findCredentialName(),
                  deadlineNanos,
                  creationFailures ->
                      newIndexGate.awaitKnownIndices(
                          writes,
                          DocumentWrite::index,
                          deadlineNanos,
                          callback.onResult(_ -> callback.onSuccess(creationFailures))));
            }));
  }

  /** Calls back once the last change of each of {@code aliases} is acknowledged. */
  public void awaitKnownAliases(List<String> aliases, Callback<Unit> callback) {
    newIndexGate.awaitKnownIndices(
        aliases,
        alias -> alias,
        context.scheduler().getNanos() + WriteOptions.DEFAULT.timeoutNanos(),
        callback);
  }

  /** Reads the latest acknowledged value of each document. */
  public void readDocuments(List<DocumentRead> reads, Callback<List<ReadOutcome>> callback) {
    long deadlineNanos = context.scheduler().getNanos() + READ_TIMEOUT_NANOS;
    admission.admitRequest(
        describeRequest(
            RequestKind.GET,
            reads.isEmpty() ? "" : reads.getFirst().index(),
            reads.size(),
            0,
            READ_TIMEOUT_NANOS),
        callback,
        (permit, admitted) ->
            clusterView.awaitLease(
                READ_TIMEOUT_NANOS,
                admitted.onResult(
                    _ ->
                        new ReadDispatch(context, deadlineNanos, permit, admitted)
                            .startReads(reads))));
  }

  /** Creates a request for the current attempt of a call. */
  @FunctionalInterface
  public interface RequestFactory<R extends Message> {
    Request<R> createRequest(long stateVersion, long timeoutNanos);
  }

  /** Sends a request that is safe to repeat to the primary of a shard, across failovers. */
  public <R extends Message> void callPrimary(
      ShardId shardId, long timeoutNanos, RequestFactory<R> requests, Callback<R> callback) {
    new SingleDispatch<>(context, context.scheduler().getNanos() + timeoutNanos, requests, callback)
        .startCall(shardId);
  }

  /**
   * Succeeds once every shard has executed its items. After a failure, some can have.
   *
   * @param primaryWaitNanos the part of {@code timeoutNanos} for which a shard can lack a primary
   */
  public void writeJobBatch(
      JobWrite write,
      long timeoutNanos,
      long primaryWaitNanos,
      Callback<JobWrite.Result> callback) {
    long sourceBytes =
        write.items().stream().mapToLong(item -> item.write().action().countSourceBytes()).sum();
    new JobWriteDispatch(
            context,
            context.scheduler().getNanos() + Math.min(timeoutNanos, primaryWaitNanos),
            context.scheduler().getNanos() + timeoutNanos,
            write,
            isImport(write.items().size(), sourceBytes),
            callback)
        .startWrites();
  }

  /** Creates the index {@code name} if a write would, and fails if a write could not address it. */
  public void prepareWriteTarget(
      String name,
      boolean requireAlias,
      RequestAuthorization authorization,
      Callback<Unit> callback) {
    DocumentWrite write =
        new DocumentWrite(
            name,
            null,
            null,
            new WriteItem.Index(new byte[0]),
            WriteItem.Condition.NONE,
            requireAlias);
    prepareIndices(
        List.of(write),
        authorization,
        WriteOptions.DEFAULT.timeoutNanos(),
        callback.onResult(
            creationFailures -> {
              try {
                WriteDispatch.resolveTarget(clusterView.getState(), write, creationFailures);
              } catch (WulanException failure) {
                callback.onFailure(failure);
                return;
              }
              callback.onSuccess(Unit.INSTANCE);
            }));
  }

  /** Returns the 400 for a document without a routing value in an index that requires one. */
  public static WulanException createRoutingMissing(IndexMetadata index, String id) {
    return new Failure(
            400,
            "routing_missing_exception",
            "routing is required for [" + index.name() + "]/[" + id + "]")
        .withDetail("index", index.name())
        .toException();
  }

  /** Refreshes the shards of {@code reads}, skipping those that cannot be resolved. */
  public void refreshShards(List<DocumentRead> reads, Callback<Unit> callback) {
    long deadlineNanos = context.scheduler().getNanos() + READ_TIMEOUT_NANOS;
    // The alias of an index that is deleted meanwhile can have another one.
    Callback<Unit> refreshed =
        Callback.createCallback(
            callback::onSuccess,
            failure -> {
              if (failure.hasType(IndexResolver.INDEX_NOT_FOUND)) {
                refreshShards(reads, callback);
              } else {
                callback.onFailure(failure);
              }
            });
    clusterView.awaitLease(
        READ_TIMEOUT_NANOS,
        callback.onResult(
            _ ->
                new MaintenanceDispatch(
                        context, deadlineNanos, new MaintenanceRequest.Refresh(), refreshed)
                    .startForReads(reads)));
  }

  /** Refreshes every copy of those of {@code shardIds} that exist. */
  public void refreshShardsById(List<ShardId> shardIds, Callback<Unit> callback) {
    long deadlineNanos = context.scheduler().getNanos() + READ_TIMEOUT_NANOS;
    new MaintenanceDispatch(context, deadlineNanos, new MaintenanceRequest.Refresh(), callback)
        .startForShards(shardIds);
  }

  /**
   * Calls back once every primary of {@code indices} has applied this node's state and committed
   * the writes that it began before. Fails if a shard cannot confirm that within the timeout.
   */
  public void drainIndices(List<IndexUuid> indices, long timeoutNanos, Callback<Unit> callback) {
    long deadlineNanos = context.scheduler().getNanos() + timeoutNanos;
    new MaintenanceDispatch(context, deadlineNanos, new MaintenanceRequest.Drain(), callback)
        .startForIndices(indices);
  }

  /**
   * As {@link #drainIndices}, without the shards that have no active primary. Their next primary
   * begins in a later state, and commits its inherited log before it serves.
   */
  public void drainActivePrimaries(
      List<IndexUuid> indices, long timeoutNanos, Callback<Unit> callback) {
    long deadlineNanos = context.scheduler().getNanos() + timeoutNanos;
    new MaintenanceDispatch(context, deadlineNanos, new MaintenanceRequest.Drain(), callback)
        .startForActivePrimaries(indices);
  }

  /** Refreshes the shards of the unanswered writes with {@code refresh=wait_for}. */
  public void refreshWaitingWrites() {
    refreshShardsById(
        listWriteDispatches().stream()
            .flatMap(write -> write.listShardsAwaitingRefresh().stream())
            .toList(),
        Callback.createCallback(_ -> {}, _ -> {}));
  }

  /** Returns whether a write of a client has been sent to a primary, which has not answered. */
  public boolean isExecutingWrites() {
    return listWriteDispatches().stream().anyMatch(PrimaryDispatch::hasUnansweredCall);
  }

  /**
   * Ends the current and all later writes of clients. An item without a result gets a 429 if no
   * primary can have executed it, and otherwise an unknown outcome.
   */
  public void abortWrites() {
    context.writesAborted().set(true);
    listWriteDispatches().forEach(write -> write.abandonCalls("the coordinating node is stopping"));
  }

  private List<WriteDispatch> listWriteDispatches() {
    return context.activeDispatches().stream()
        .filter(WriteDispatch.class::isInstance)
        .map(WriteDispatch.class::cast)
        .toList();
  }
}
