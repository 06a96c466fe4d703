package wulan.replication.write;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.api.write.RefreshPolicy;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.engineapi.store.Operation;
import wulan.replication.ReplicationContext;
import wulan.replication.group.ReplicationGroup;
import wulan.replication.job.JobBatchResolver;
import wulan.replication.log.LogEntry;
import wulan.replication.protocol.WriteRequest;
import wulan.replication.protocol.WriteResponse;
import wulan.runtime.Failure;
import wulan.runtime.Ids;
import wulan.runtime.task.BlockingExecutor;

/** One attempt of one request on one shard, from its arrival until its outcome. */
public final class PendingWrite {
  private static final int ITEM_OVERHEAD_BYTES = 300;

  public final WriteCall call;

  /** The job whose batch this is, or 0. */
  final long jobId;

  WriteRequest.Shard request;
  long bytes;
  long arrivalNanos;

  /** The earlier write that the only item logs again, with the same versions; otherwise null. */
  @Nullable Operation repairedOperation;

  private boolean started;

  /**
   * The results so far: of the items before {@link #nextItemIndex}, of those that another attempt
   * has executed, and of refused mapping changes.
   */
  final @Nullable WriteResult[] knownResults;

  /** The first item that has not been resolved. */
  int nextItemIndex;

  /** How many operations this attempt has added to the log. */
  int writtenCount;

  /** The lowest sequence number of an operation of any attempt, or {@link Long#MAX_VALUE}. */
  long firstSeqNo = Long.MAX_VALUE;

  /** The log has been searched for the operations of other attempts up to here. */
  long filteredSeqNo = -1;

  /**
   * For each ID, the resolved items that wrote nothing and that no write of the ID has followed.
   */
  final Map<String, List<Integer>> unwrittenItemIndices = new HashMap<>();

  /** The result of every further item with a new field, once no master has answered for one. */
  @Nullable Failure mappingFailure;

  /** The script of the next item while that holds one of the {@link DocumentLocks}. */
  volatile @Nullable SlowScript slowScript;

  /** By item index, the time of its script's first run, or 0. Null until a script runs. */
  private long @Nullable [] scriptMillis;

  /** Read the logged operations of recognized updates that return their source, by item index. */
  final Map<Integer, BlockingExecutor.Task<List<LogEntry>>> loggedOperationReads = new HashMap<>(0);

  private final Consumer<WriteResponse.Outcome> onOutcome;

  public PendingWrite(
      WriteCall call, WriteRequest.Shard request, Consumer<WriteResponse.Outcome> onOutcome) {
    this.call = call;
    this.jobId = JobBatchResolver.findJobId(request.items());
    this.request = request;
    this.bytes = estimateBytes(request);
    this.knownResults = new WriteResult[request.items().size()];
    this.onOutcome = onOutcome;
  }

  /** Returns a write that logs {@code original} again, if that is still its ID's latest write. */
  public static PendingWrite createRepair(
      ReplicationContext context,
      ReplicationGroup group,
      Operation original,
      long timeoutNanos,
      Consumer<WriteResponse.Outcome> onOutcome) {
    WriteItem item =
        new WriteItem(
            original.id(),
            original.routing(),
            new WriteItem.Index(requireNonNull(original.source())),
            new WriteItem.IfSeqNo(original.seqNo(), original.primaryTerm()));
    WriteRequest.Shard shard =
        new WriteRequest.Shard(group.shardId, group.primaryTerm, 0, false, -1, List.of(item));
    long stateVersion = context.clusterView.getState().version();
    WriteCall call =
        new WriteCall(
            new WriteRequest(
                Ids.generateId(context.scheduler.getRandom()),
                stateVersion,
                timeoutNanos,
                RefreshPolicy.NONE,
                1,
                false,
                List.of(shard)),
            new AttemptTable.Origin(context.identity.bootId(), Long.MAX_VALUE, stateVersion),
            context.scheduler.getNanos() + timeoutNanos,
            context.memory.createResponseBudget());
    PendingWrite write = new PendingWrite(call, shard, onOutcome);
    write.repairedOperation = original;
    return write;
  }

  /**
   * Returns whether other items go on if one gets a retryable failure. A job's cursor has no gaps.
   */
  boolean canFailItemsAlone() {
    return jobId == 0 && knownResults.length > 1;
  }

  /**
   * Returns the {@code ctx._now} of an item, which is the same in each run of its script. A run
   * that is repeated after a mapping change could otherwise compute another new field each time.
   */
  long getScriptMillis(int itemIndex, long nowMillis) {
    if (scriptMillis == null) {
      scriptMillis = new long[knownResults.length];
    }
    if (scriptMillis[itemIndex] == 0) {
      scriptMillis[itemIndex] = nowMillis;
    }
    return scriptMillis[itemIndex];
  }

  public boolean isPartlyExecuted() {
    return nextItemIndex > 0 && !isExecuted();
  }

  public boolean isExecuted() {
    return nextItemIndex == knownResults.length;
  }

  List<WriteItem> listRemainingItems() {
    return request.items().subList(nextItemIndex, knownResults.length);
  }

  /** Gives {@code failure} to every item that has no result. */
  void failRemainingItems(Failure failure) {
    WriteResult failed = new WriteResult.Failed(failure);
    for (; nextItemIndex < knownResults.length; nextItemIndex++) {
      if (knownResults[nextItemIndex] == null) {
        knownResults[nextItemIndex] = failed;
      }
    }
  }

  /** Drops the items of a committed write, and returns by how much that lowers {@link #bytes}. */
  long releaseItems() {
    long sourceBytes = bytes - (long) ITEM_OVERHEAD_BYTES * knownResults.length;
    bytes -= sourceBytes;
    request =
        new WriteRequest.Shard(
            request.shardId(),
            request.primaryTerm(),
            request.attempt(),
            request.retry(),
            request.knownCommitPoint(),
            List.of(),
            null,
            null,
            request.firstAttempt());
    return sourceBytes;
  }

  void completeWrite(WriteResponse.Outcome outcome) {
    onOutcome.accept(outcome);
  }

  static long estimateBytes(WriteItem item) {
    return ITEM_OVERHEAD_BYTES + item.action().countSourceBytes();
  }

  static long estimateBytes(WriteRequest.Shard request) {
    long bytes = 0;
    for (WriteItem item : request.items()) {
      bytes += estimateBytes(item);
    }
    return bytes;
  }

  /**
   * Counts the wait for the first batch, in the shard's queue and for a thread, toward the call.
   */
  void recordBatchStart(long startNanos) {
    if (!started) {
      started = true;
      call.queueNanos = Math.max(call.queueNanos, startNanos - arrivalNanos);
    }
  }
}
