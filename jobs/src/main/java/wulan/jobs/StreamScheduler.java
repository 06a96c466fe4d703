package wulan.jobs;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import wulan.api.job.JobCounts;
import wulan.api.job.JobCursor;
import wulan.api.job.JobDelays;
import wulan.api.job.JobPosition;
import wulan.jobs.JobMessages.BatchResult;
import wulan.replication.protocol.ShardFailures;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexState;
import wulan.state.job.IndexSwap;
import wulan.state.job.Job;

/**
 * Runs the streams of one job: asks the nodes of their source primaries for one batch after
 * another, within the job's throttle and limit. Data loop only.
 */
final class StreamScheduler {
  /** What a pass over the streams reads, and how many batches it runs on one node at a time. */
  enum Pass {
    DOCUMENTS(8),
    /** The first round of the second pass. */
    TOMBSTONES(4),
    /** Its later rounds, which ignore the throttle and the batch size. */
    LATER_TOMBSTONES(4),
    /** The few operations of a live reindex since its last pass. */
    TAIL(32),
    /** The same while writes wait: it ignores the throttle, and repeats no batch. */
    DRAIN(32);

    private final int nodeBatchCount;

    Pass(int nodeBatchCount) {
      this.nodeBatchCount = nodeBatchCount;
    }

    boolean readsTombstones() {
      return this == TOMBSTONES || this == LATER_TOMBSTONES;
    }
  }

  /** The fewest records that a batch of {@link Pass#LATER_TOMBSTONES} may read. */
  private static final int MIN_LATER_BATCH_SIZE = 10_000;

  /**
   * A short {@code timeout} limits the wait for a shard, but leaves a busy one the time to answer.
   */
  private static final long MIN_CURSOR_TIMEOUT_NANOS = Nanos.ofSeconds(5);

  final JobLedger ledger;
  final Throttle throttle;
  final Retrier retrier;

  /** Null unless the job is a live reindex. */
  final @Nullable CatchUpTracker catchUp;

  private final JobContext context;
  private final long jobId;
  private final int startCount;
  private final long startMillis;
  private final long startNanos;
  private final DocumentJob job;

  private final ReadyStreams readyStreams;
  private final Map<Optional<NodeId>, Integer> batchCounts = new HashMap<>();

  /** Where the incomplete streams of a round of the second pass stop, by stream index. */
  private final Map<Integer, Long> endSeqNos = new TreeMap<>();

  private Pass pass = Pass.DOCUMENTS;
  private @Nullable Callback<Unit> passCallback;
  private @Nullable WulanException passFailure;
  private Cancellable timer = () -> {};
  private int runningCount;
  private boolean cancelled;

  /** Whether a shard can have executed writes that the ledger lacks. */
  private boolean ledgerStale;

  /** Whether a batch whose result was lost can still write after the cursors have been read. */
  private boolean hasLostBatch;

  /** See {@link DocumentJob#historySums}. */
  private final Map<IndexUuid, Long> historySums;

  private long checkedStateVersion;

  /** The delays of the former owners, which the cursors have until this one sends a batch. */
  private JobDelays inheritedDelays = JobDelays.ZERO;

  private boolean hasSentBatch;

  /** {@code startNanos} is the start of the job by the scheduler's clock. */
  StreamScheduler(JobContext context, Job record, DocumentJob job, long startNanos) {
    this.context = context;
    this.jobId = record.getId();
    this.startCount = record.startCount();
    this.job = job;
    this.startMillis = record.header().startMillis();
    this.startNanos = startNanos;
    readyStreams = new ReadyStreams(context.clusterView(), job);
    ledger = new JobLedger(job);
    throttle = new Throttle(context.scheduler(), record.rate());
    retrier = new Retrier(context.scheduler(), job.parameters().timeoutNanos());
    catchUp =
        record.header().swap() == null
            ? null
            : new CatchUpTracker(
                job.streams(), job.totalCount(), startNanos, context.scheduler()::getNanos);
    cancelled = record.cancelled();
    if (record.startCount() > 1) {
      markBatchLost();
    }
    historySums =
        job.historySums().isEmpty()
            ? DocumentJob.readHistorySums(
                context.clusterView().getState(), job.streams(), job.destination())
            : job.historySums();
  }

  /**
   * Throws a 409 if the alias that the job writes to no longer selects its documents, or if an
   * operator has accepted data loss in a shard of the job. Such a shard assigns sequence numbers
   * again that a stream has passed, and lacks writes that the ledger has counted.
   */
  void checkIndices() {
    ClusterState state = context.clusterView().getState();
    if (state.version() == checkedStateVersion) {
      return;
    }
    new JobScope(jobId, job, context.searches()::parseAliasFilter).checkScope(state);
    historySums.forEach(
        (uuid, sum) -> {
          IndexState index = state.getIndex(uuid);
          if (index != null && DocumentJob.sumHistoryIds(index) > sum) {
            throw new WulanException(
                409,
                "illegal_state_exception",
                "data loss was accepted in a shard of [%s] while the job ran; start it again"
                    .formatted(index.metadata().name()));
          }
        });
    checkedStateVersion = state.version();
  }

  /** Returns whether the throttle has changed. */
  boolean updateJob(Job record) {
    cancelled = record.cancelled();
    boolean changed = throttle.changeRate(record.rate());
    advancePass();
    return changed;
  }

  void stopStreams() {
    retrier.stopRetries();
    timer.cancelTask();
    passCallback = null;
  }

  JobDelays getDelays() {
    return new JobDelays(
        inheritedDelays.retryCount() + retrier.getRetryCount(),
        inheritedDelays.throttledMillis() + Nanos.toMillis(throttle.getThrottledNanos()));
  }

  boolean isCancelled() {
    return cancelled;
  }

  /**
   * Returns whether the pass must write no more: the job is cancelled, has failed or is at its
   * limit.
   */
  boolean isEnded() {
    return isAborted() || countRemainingWrites() <= 0;
  }

  /** Returns whether the job is cancelled or has failed. */
  boolean isAborted() {
    return cancelled || !ledger.listFailures().isEmpty();
  }

  /**
   * {@code max_docs} does not end the pass over the tombstones, which has a {@link
   * #computeCopyLimit}.
   */
  private boolean isPassLimited() {
    return job.parameters().isLimited() && !pass.readsTombstones();
  }

  /** A limit needs the exact count of the previous batch. */
  private boolean runsOneBatch() {
    return isPassLimited() || (job.parameters().isLimited() && computeCopyLimit() > 0);
  }

  /** See {@link JobMessages.RunBatch#copyLimit}. No other document replaces a sorted conflict. */
  private long computeCopyLimit() {
    JobCounts counts = ledger.getTotalCounts();
    long usedCount = job.selectsFirstMatches() ? counts.countProcessed() : counts.countWritten();
    return Math.max(0, job.parameters().maxDocumentCount() - usedCount);
  }

  /** A rate that suits the selected documents could take days for the versions of all others. */
  private boolean isPassThrottled() {
    return pass != Pass.DRAIN
        && pass != Pass.LATER_TOMBSTONES
        && !(pass == Pass.TOMBSTONES && job.parameters().excludesDocuments(job.aliasFilters()));
  }

  /** Runs every stream to its current end, or until {@link #isEnded}. The ledger is then exact. */
  void runPass(Pass newPass, Callback<Unit> callback) {
    pass = newPass;
    passFailure = null;
    syncLedger(
        callback.onResult(
            _ -> {
              readyStreams.clear();
              IntStream.range(0, job.streams().size())
                  .filter(this::belongsToPass)
                  .forEach(readyStreams::addStream);
              passCallback = callback;
              if (catchUp != null) {
                catchUp.startPass();
              }
              advancePass();
            }));
  }

  /**
   * Runs each stream of {@code roundEndSeqNos} until it has passed that sequence number, and passes
   * on the indices of those that have not reached the end of their shard.
   */
  void runRound(Pass newPass, Map<Integer, Long> roundEndSeqNos, Callback<List<Integer>> callback) {
    endSeqNos.clear();
    endSeqNos.putAll(roundEndSeqNos);
    runPass(newPass, callback.onResult(_ -> callback.onSuccess(List.copyOf(endSeqNos.keySet()))));
  }

  private boolean belongsToPass(int streamIndex) {
    if (pass.readsTombstones()) {
      return endSeqNos.containsKey(streamIndex);
    }
    return job.parameters().action() instanceof JobAction.Mirror
        || ledger.getPosition(streamIndex).seqNo() < 0;
  }

  private void advancePass() {
    timer.cancelTask();
    Callback<Unit> callback = passCallback;
    if (callback == null) {
      return;
    }
    boolean ends = passFailure != null || isEnded() || readyStreams.isEmpty();
    if (!ends) {
      startBatches();
    }
    if (runningCount == 0 && (ends || readyStreams.isEmpty())) {
      passCallback = null;
      WulanException failure = passFailure;
      ledgerStale |= hasLostBatch && (pass == Pass.DOCUMENTS || pass.readsTombstones());
      if (failure == null) {
        if (catchUp != null && !isEnded()) {
          catchUp.finishPass(throttle.isLimited(), ledger.getTotalCounts().createdCount());
        }
        syncLedger(
            JobContext.continueWith(
                callback,
                done -> {
                  checkIndices();
                  callback.onSuccess(done);
                }));
      } else if (pass == Pass.DRAIN) {
        callback.onFailure(failure);
      } else {
        loadCursors(
            Callback.createCallback(
                _ -> callback.onFailure(failure), _ -> callback.onFailure(failure)));
      }
    }
  }

  private void startBatches() {
    while (!readyStreams.isEmpty() && (runningCount == 0 || !runsOneBatch())) {
      if (isPassThrottled() && throttle.getDelayNanos() > 0) {
        timer = context.scheduler().scheduleTask(throttle.getDelayNanos(), this::advancePass);
        return;
      }
      ReadyStreams.Selection next =
          readyStreams.takeFirst(node -> batchCounts.getOrDefault(node, 0) < pass.nodeBatchCount);
      if (next == null) {
        return;
      }
      startBatch(next.streamIndex(), next.node());
    }
  }

  private void startBatch(int streamIndex, Optional<NodeId> node) {
    int batchSize = job.parameters().batchSize();
    // The batches of a tail are mostly small, so they are charged only afterwards.
    int chargedCount = !isPassThrottled() || pass == Pass.TAIL ? 0 : batchSize;
    int maxChargedCount = pass.readsTombstones() ? chargedCount : batchSize;
    runningCount++;
    batchCounts.merge(node, 1, Integer::sum);
    throttle.chargeDocuments(chargedCount);
    IntConsumer finishBatch =
        itemCount -> {
          runningCount--;
          batchCounts.merge(node, -1, Integer::sum);
          throttle.chargeDocuments(Math.min(itemCount, maxChargedCount) - chargedCount);
          advancePass();
        };
    retrier.<BatchResult>runStep(
        reply -> {
          if (ledgerStale && runsOneBatch()) {
            loadCursors(JobContext.continueWith(reply, _ -> requestBatch(streamIndex, reply)));
          } else {
            requestBatch(streamIndex, reply);
          }
        },
        () -> passFailure != null || isEnded() || pass == Pass.DRAIN,
        Callback.createCallback(
            result -> {
              ledger.recordBatch(streamIndex, result);

              boolean reachedEnd =
                  catchUp != null
                      ? catchUp.recordBatch(streamIndex, result.end().seqNo(), result.lastSeqNo())
                          && pass != Pass.DRAIN
                      : result.end().seqNo() >= endSeqNos.getOrDefault(streamIndex, Long.MAX_VALUE);
              if (result.complete()) {
                endSeqNos.remove(streamIndex);
              } else if (!reachedEnd) {
                readyStreams.addStream(streamIndex);
              }
              finishBatch.accept(result.itemCount());
            },
            failure -> {
              passFailure = passFailure != null || isEnded() ? passFailure : failure;
              finishBatch.accept(0);
            }));
  }

  private void requestBatch(int streamIndex, Callback<BatchResult> callback) {
    DocumentJob.JobStream stream = job.streams().get(streamIndex);
    IndexMetadata index = context.requireIndex(stream.shardId().index());
    checkIndices();
    if (pass == Pass.DRAIN && !IndexSwap.hasPhase(index, IndexSwap.Phase.HELD)) {
      throw WulanException.createRejection("the source no longer holds its writes");
    }
    if (readyStreams.findPrimaryNode(streamIndex).isEmpty()) {
      throw new WulanException(
          503,
          ShardFailures.NOT_PRIMARY,
          "[%s][%d] primary shard is not active"
              .formatted(index.name(), stream.shardId().number()));
    }
    JobPosition after = ledger.getPosition(streamIndex);
    JobCounts counts = ledger.getStreamCounts(streamIndex);
    boolean tombstones = pass.readsTombstones();
    long remainingCount =
        Math.min(
            countRemainingWrites(),
            tombstones ? Long.MAX_VALUE : stream.quota() - counts.countProcessed());
    if (remainingCount <= 0) {
      callback.onSuccess(
          new BatchResult(after, true, 0, Map.of(), List.of(), false, Long.MAX_VALUE));
      return;
    }
    int minBatchSize = pass == Pass.LATER_TOMBSTONES ? MIN_LATER_BATCH_SIZE : 1;
    int maxCount =
        Math.clamp(remainingCount, 1, Math.max(job.parameters().batchSize(), minBatchSize));
    long copyLimit = computeCopyLimit();
    int[] attemptCount = {0};
    hasSentBatch = true;
    context
        .documents()
        .callPrimary(
            stream.shardId(),
            JobContext.CALL_TIMEOUT_NANOS,
            (version, _) -> {
              if (attemptCount[0]++ > 0) {
                markBatchLost();
              }
              long quota = stream.quota() - (job.destination() == null ? counts.deletedCount() : 0);
              return new JobMessages.RunBatch(
                  version,
                  jobId,
                  streamIndex,
                  after,
                  maxCount,
                  quota,
                  tombstones,
                  false,
                  getDelays(),
                  copyLimit,
                  catchUp == null || throttle.isLimited() ? null : catchUp.findWriteLimit(),
                  startMillis + Nanos.toMillis(context.scheduler().getNanos() - startNanos),
                  startCount);
            },
            Callback.createCallback(
                callback::onSuccess,
                failure -> {
                  markBatchLost();
                  callback.onFailure(failure);
                }));
  }

  /** Reads the cursors of the shards, if the ledger can be behind them. No batch may be running. */
  void syncLedger(Callback<Unit> callback) {
    retrier.runStep(this::loadCursors, () -> cancelled || pass == Pass.DRAIN, callback);
  }

  private void loadCursors(Callback<Unit> callback) {
    loadCursors(
        Math.clamp(
            job.parameters().timeoutNanos(),
            MIN_CURSOR_TIMEOUT_NANOS,
            JobContext.CALL_TIMEOUT_NANOS),
        callback);
  }

  /** One attempt of {@link #syncLedger}. If it fails, the ledger has the shards that answered. */
  void loadCursors(long timeoutNanos, Callback<Unit> callback) {
    if (!ledgerStale) {
      callback.onSuccess(Unit.INSTANCE);
      return;
    }
    long deadlineNanos = context.scheduler().getNanos() + timeoutNanos;
    ShardCalls.<Optional<WulanException>>callShards(
        job.listWrittenShards(context.clusterView().getState()),
        (shardId, reply) ->
            ShardCalls.summarizeShard(
                context,
                shardId,
                jobId,
                deadlineNanos - context.scheduler().getNanos(),
                Callback.createCallback(
                    summary -> {
                      summary.cursors().forEach(cursor -> recordCursor(shardId.number(), cursor));
                      reply.onSuccess(Optional.empty());
                    },
                    // An inline failure would nest the calls of all remaining shards.
                    failure ->
                        context
                            .scheduler()
                            .executeTask(() -> reply.onSuccess(Optional.of(failure))))),
        callback.onResult(
            failures -> {
              Optional<WulanException> failure =
                  failures.values().stream().flatMap(Optional::stream).findFirst();
              ledgerStale = failure.isPresent();
              failure.ifPresentOrElse(callback::onFailure, () -> callback.onSuccess(Unit.INSTANCE));
            }));
  }

  private void recordCursor(int shardNumber, JobCursor cursor) {
    ledger.recordCursor(shardNumber, cursor);
    if (!hasSentBatch && cursor.delays() != null) {
      inheritedDelays = inheritedDelays.computeMaximum(cursor.delays());
    }
  }

  private void markBatchLost() {
    ledgerStale = true;
    hasLostBatch = true;
  }

  private long countRemainingWrites() {
    return isPassLimited()
        ? job.parameters().maxDocumentCount() - ledger.getTotalCounts().countWritten()
        : Long.MAX_VALUE;
  }
}
