package wulan.jobs;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import wulan.jobs.StreamScheduler.Pass;
import wulan.replication.protocol.SummaryRequest;
import wulan.runtime.Callback;
import wulan.runtime.ShardId;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;

/**
 * Runs the second pass of a reindex that is not live, in rounds. A stream cannot stop at a fixed
 * sequence number, because a later write of an ID removes its earlier record from the scan. It is
 * complete only once a batch reaches the end of its shard. So each round reads the operations up to
 * its own start, and the rounds after the first ignore the throttle and the batch size. Single use;
 * data loop only.
 */
final class SecondPassRounds {
  /** Fails a job whose rounds do not become shorter. */
  static final class BacklogTracker {
    static final int MAX_STALLED_ROUND_COUNT = 10;

    private long minOperationCount = Long.MAX_VALUE;
    private int stalledRoundCount;

    /**
     * Throws a 409 unless a recent round has had a lower {@code operationCount} than all before.
     */
    void recordRound(long operationCount) {
      stalledRoundCount = operationCount < minOperationCount ? 0 : stalledRoundCount + 1;
      minOperationCount = Math.min(minOperationCount, operationCount);
      if (stalledRoundCount >= MAX_STALLED_ROUND_COUNT) {
        throw new WulanException(
            409,
            "illegal_state_exception",
            "clients change the source faster than the job can read their deletes, and it is %d operations behind; the copy can lack moved documents, so start the job again under less load, or with [swap_alias]"
                .formatted(operationCount));
      }
    }
  }

  private final JobContext context;
  private final DocumentJob job;
  private final StreamScheduler streams;
  private final Callback<Unit> callback;
  private final BacklogTracker backlog = new BacklogTracker();

  SecondPassRounds(
      JobContext context, DocumentJob job, StreamScheduler streams, Callback<Unit> callback) {
    this.context = context;
    this.job = job;
    this.streams = streams;
    this.callback = callback;
  }

  /** Calls {@code onStart} once the operations of the first round are fixed. */
  void runRounds(Runnable onStart) {
    runRound(
        Pass.TOMBSTONES,
        IntStream.range(0, job.streams().size())
            .filter(streamIndex -> job.streams().get(streamIndex).part().sliceIndex() == 0)
            .boxed()
            .toList(),
        onStart);
  }

  private void runRound(Pass pass, List<Integer> streamIndices, Runnable onStart) {
    if (streamIndices.isEmpty() || streams.isAborted()) {
      callback.onSuccess(Unit.INSTANCE);
      return;
    }
    List<ShardId> shards = streamIndices.stream().map(this::getShard).toList();
    streams.retrier.<Map<ShardId, SummaryRequest.Summary>>runStep(
        reply -> {
          streams.checkIndices();
          ShardCalls.summarizeShards(context, shards, 0, reply);
        },
        streams::isCancelled,
        JobContext.continueWith(
            Callback.<Unit>createCallback(callback::onSuccess, this::handleFailure),
            summaries -> {
              onStart.run();
              readOperations(pass, streamIndices, summaries);
            }));
  }

  private void readOperations(
      Pass pass, List<Integer> streamIndices, Map<ShardId, SummaryRequest.Summary> summaries) {
    Map<Integer, Long> endSeqNos = new HashMap<>();
    long operationCount = 0;
    for (int streamIndex : streamIndices) {
      long lastSeqNo = requireNonNull(summaries.get(getShard(streamIndex))).lastSeqNo();
      endSeqNos.put(streamIndex, lastSeqNo);
      operationCount += Math.max(0, lastSeqNo - streams.ledger.getPosition(streamIndex).seqNo());
    }
    if (pass == Pass.LATER_TOMBSTONES) {
      backlog.recordRound(operationCount);
    }
    streams.runRound(
        pass,
        endSeqNos,
        callback.onResult(incomplete -> runRound(Pass.LATER_TOMBSTONES, incomplete, () -> {})));
  }

  /** A cancellation ends the wait for a shard without a failure, as it does for a batch. */
  private void handleFailure(WulanException failure) {
    if (streams.isCancelled()) {
      callback.onSuccess(Unit.INSTANCE);
    } else {
      callback.onFailure(failure);
    }
  }

  private ShardId getShard(int streamIndex) {
    return job.streams().get(streamIndex).shardId();
  }
}
