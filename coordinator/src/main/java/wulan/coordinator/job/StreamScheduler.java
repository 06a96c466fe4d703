package wulan.coordinator.job;

import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import wulan.api.job.JobCounts;
import wulan.api.job.JobPosition;
import wulan.coordinator.job.JobMessages.BatchResult;
import wulan.replication.protocol.ShardFailures;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.IndexUuid;
import wulan.runtime.NodeId;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.IndexMetadata;
import wulan.state.IndexState;
import wulan.state.ShardCopy;
import wulan.state.ShardRouting;
import wulan.state.job.Job;

/**
 * Runs the streams of one job: asks the nodes of their source primaries for one batch after
 * another, within the job's throttle and limit. Data loop only.
 */
final class StreamScheduler {
  /** What a pass over the streams reads, and how many batches it runs on one node at a time. */
  enum Pass {
    DOCUMENTS(8),
    TOMBSTONES(4),
    /** The few operations of a live reindex since its last pass. */
    TAIL(32),
    /** The same while writes wait: it ignores the throttle, and repeats no batch. */
    DRAIN(32);

    private final int nodeBatchCount;

    Pass(int nodeBatchCount) {
      this.nodeBatchCount = nodeBatchCount;
    }
  }

  final JobLedger ledger;
  final Throttle throttle;
  final Retrier retrier;
  private final JobContext context;
  private final long jobId;
  private final DocumentJob job;

  /** The streams that have more to read and no running batch. */
  private final TreeSet<Integer> readyStreams = new TreeSet<>();

  private final Map<Optional<NodeId>, Integer> batchCounts = new HashMap<>();
  private Pass pass = Pass.DOCUMENTS;
  private @Nullable Callback<Unit> passCallback;
  private @Nullable WulanException passFailure;
  private Cancellable timer = () -> {};
  private int runningCount;
  private boolean cancelled;

  /** Whether a shard can have executed writes that the ledger lacks. */
  private boolean ledgerStale;

  /** See {@link DocumentJob#historySums}. */
  private final Map<IndexUuid, Long> historySums;

  private long checkedStateVersion;

  StreamScheduler(JobContext context, Job record, DocumentJob job) {
    this.context = context;
    this.jobId = record.getId();
    this.job = job;
    ledger = new JobLedger(job);
    throttle = new Throttle(context.scheduler(), record.rate());
    retrier = new Retrier(context.scheduler(), job.parameters().timeoutNanos());
    cancelled = record.cancelled();
    ledgerStale = record.startCount() > 1;
    historySums =
        job.historySums().isEmpty()
            ? DocumentJob.readHistorySums(
                context.clusterView().getState(), job.streams(), job.destination())
            : job.historySums();
  }

  /**
   * Throws a 409 if an operator has accepted data loss in a shard of the job. Such a shard assigns
   * sequence numbers again that a stream has passed, and lacks writes that the ledger has counted.
   */
  void checkHistories() {
    ClusterState state = context.clusterView().getState();
    if (state.version() == checkedStateVersion) {
      return;
    }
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

  boolean isCancelled() {
    return cancelled;
  }

  /** Returns whether the job must write no more: it is cancelled, has failed or is at its limit. */
  boolean isEnded() {
    return cancelled || !ledger.listFailures().isEmpty() || countRemainingWrites() <= 0;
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
                  .forEach(readyStreams::add);
              passCallback = callback;
              advancePass();
            }));
  }

  private boolean belongsToPass(int streamIndex) {
    if (pass == Pass.TOMBSTONES) {
      return job.streams().get(streamIndex).part().sliceIndex() == 0;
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
      if (failure == null) {
        syncLedger(
            JobContext.continueWith(
                callback,
                done -> {
                  checkHistories();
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

  /** Earlier streams go first, so that nodes hold the matches of only a few. */
  private void startBatches() {
    for (Iterator<Integer> streams = readyStreams.iterator(); streams.hasNext(); ) {
      int streamIndex = streams.next();
      // A limit needs the exact count of the previous batch.
      if (runningCount > 0 && job.parameters().isLimited()) {
        return;
      }
      if (pass != Pass.DRAIN && throttle.getDelayNanos() > 0) {
        timer = context.scheduler().scheduleTask(throttle.getDelayNanos(), this::advancePass);
        return;
      }
      Optional<NodeId> node = findPrimaryNode(streamIndex);
      if (batchCounts.getOrDefault(node, 0) < pass.nodeBatchCount) {
        streams.remove();
        startBatch(streamIndex, node);
      }
    }
  }

  private void startBatch(int streamIndex, Optional<NodeId> node) {
    int batchSize = job.parameters().batchSize();
    // The batches of a tail are mostly small, so they are charged only afterwards.
    int chargedCount = pass == Pass.DRAIN || pass == Pass.TAIL ? 0 : batchSize;
    runningCount++;
    batchCounts.merge(node, 1, Integer::sum);
    throttle.chargeDocuments(chargedCount);
    IntConsumer finishBatch =
        itemCount -> {
          runningCount--;
          batchCounts.merge(node, -1, Integer::sum);
          throttle.chargeDocuments(Math.min(itemCount, batchSize) - chargedCount);
          advancePass();
        };
    retrier.<BatchResult>runStep(
        reply -> {
          if (ledgerStale && job.parameters().isLimited()) {
            loadCursors(JobContext.continueWith(reply, _ -> requestBatch(streamIndex, reply)));
          } else {
            requestBatch(streamIndex, reply);
          }
        },
        () -> passFailure != null || isEnded() || pass == Pass.DRAIN,
        Callback.createCallback(
            result -> {
              ledger.recordBatch(streamIndex, result);
              if (!result.complete()) {
                readyStreams.add(streamIndex);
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
    checkHistories();
    if (findPrimaryNode(streamIndex).isEmpty()) {
      throw new WulanException(
          503,
          ShardFailures.NOT_PRIMARY,
          "[%s][%d] primary shard is not active"
              .formatted(index.name(), stream.shardId().number()));
    }
    JobPosition after = ledger.getPosition(streamIndex);
    JobCounts counts = ledger.getStreamCounts(streamIndex);
    boolean tombstones = pass == Pass.TOMBSTONES;
    long remainingCount =
        Math.min(
            countRemainingWrites(),
            tombstones ? Long.MAX_VALUE : stream.quota() - counts.countProcessed());
    if (remainingCount <= 0) {
      callback.onSuccess(new BatchResult(after, true, 0, Map.of(), List.of()));
      return;
    }
    int maxCount = (int) Math.min(job.parameters().batchSize(), remainingCount);
    int[] attemptCount = {0};
    context
        .documents()
        .callPrimary(
            stream.shardId(),
            JobContext.CALL_TIMEOUT_NANOS,
            (version, _) -> {
              ledgerStale |= attemptCount[0]++ > 0;
              long quota = stream.quota() - (job.destination() == null ? counts.deletedCount() : 0);
              return new JobMessages.RunBatch(
                  version, jobId, streamIndex, after, maxCount, quota, tombstones);
            },
            Callback.createCallback(
                callback::onSuccess,
                failure -> {
                  ledgerStale = true;
                  callback.onFailure(failure);
                }));
  }

  /** Reads the cursors of the shards, if the ledger can be behind them. No batch may be running. */
  void syncLedger(Callback<Unit> callback) {
    retrier.runStep(this::loadCursors, () -> cancelled || pass == Pass.DRAIN, callback);
  }

  /** One attempt of {@link #syncLedger}. */
  void loadCursors(Callback<Unit> callback) {
    if (!ledgerStale) {
      callback.onSuccess(Unit.INSTANCE);
      return;
    }
    ShardCalls.summarizeShards(
        context,
        job.listWrittenShards(context.clusterView().getState()),
        jobId,
        callback.onResult(
            summaries -> {
              summaries.forEach(
                  (shardId, summary) ->
                      summary
                          .cursors()
                          .forEach(cursor -> ledger.recordCursor(shardId.number(), cursor)));
              ledgerStale = false;
              callback.onSuccess(Unit.INSTANCE);
            }));
  }

  private long countRemainingWrites() {
    return job.parameters().maxDocumentCount() - ledger.getTotalCounts().countWritten();
  }

  private Optional<NodeId> findPrimaryNode(int streamIndex) {
    ClusterState state = context.clusterView().getState();
    ShardRouting shard = state.getShard(job.streams().get(streamIndex).shardId());
    return Optional.ofNullable(shard == null ? null : shard.findActivePrimary(state))
        .map(ShardCopy::nodeId);
  }
}
