package wulan.coordinator.document;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import wulan.api.job.ItemFailure;
import wulan.api.job.JobCursor;
import wulan.api.write.RefreshPolicy;
import wulan.api.write.WriteFilter;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.replication.job.CursorRecord;
import wulan.replication.job.JobBatchResolver;
import wulan.replication.protocol.WriteRequest;
import wulan.replication.protocol.WriteResponse;
import wulan.runtime.Callback;
import wulan.runtime.Failure;

/**
 * Delivers one batch of a job. The shards' cursors recognize a retry, so each attempt is a new
 * request, and no outcome stays unknown. A refusal fails the batch, which the job's owner repeats.
 */
final class JobWriteDispatch extends PrimaryDispatch<JobWrite.Item, WriteResponse> {
  private final long executionDeadlineNanos;
  private final long startNanos;
  private final JobWrite write;
  private final boolean imported;
  private final Callback<JobWrite.Result> callback;
  private final Map<Integer, JobCursor> cursors = new TreeMap<>();
  private final List<ItemFailure> failures = new ArrayList<>();
  private final Set<Integer> partlyWrittenShards = new TreeSet<>();
  private @Nullable Failure refusal;

  JobWriteDispatch(
      DispatchContext context,
      long deadlineNanos,
      long executionDeadlineNanos,
      JobWrite write,
      boolean imported,
      Callback<JobWrite.Result> callback) {
    super(context, deadlineNanos);
    this.executionDeadlineNanos = executionDeadlineNanos;
    this.startNanos = context.scheduler().getNanos();
    this.write = write;
    this.imported = imported;
    this.callback = callback;
  }

  void startWrites() {
    write.items().forEach(item -> addShard(write.index(), item.shardNumber()).items.add(item));
    startDelivery();
  }

  @Override
  protected long getExecutionDeadlineNanos() {
    return executionDeadlineNanos;
  }

  @Override
  protected WriteRequest createRequest(
      long stateVersion, long timeoutNanos, List<ShardBatch<JobWrite.Item>> nodeBatches) {
    WriteFilter filter =
        write.filter() == null
            ? null
            : write.filter().advanceTime(context.scheduler().getNanos() - startNanos);
    List<WriteRequest.Shard> shards = new ArrayList<>(nodeBatches.size());
    for (ShardBatch<JobWrite.Item> batch : nodeBatches) {
      long[] seqNos =
          batch.items.stream()
              .mapToLong(JobWrite.Item::seqNo)
              .filter(seqNo -> seqNo >= 0)
              .toArray();
      List<WriteItem> items = new ArrayList<>(batch.items.size() + 1);
      items.add(
          new WriteItem(
              CursorRecord.ID,
              null,
              new WriteItem.Delete(),
              new WriteItem.AdvanceCursor(
                  write.jobId(),
                  write.streamIndex(),
                  write.confirmed(),
                  seqNos,
                  write.delays(),
                  write.source(),
                  write.script(),
                  write.startCount())));
      batch.items.forEach(item -> items.add(item.write()));
      shards.add(
          new WriteRequest.Shard(
              batch.shardId,
              batch.primaryTerm,
              1,
              false,
              -1,
              items,
              filter,
              write.aliases(),
              null));
    }
    return new WriteRequest(
        context.scheduler().getRandom().nextLong() | 1,
        stateVersion,
        timeoutNanos,
        RefreshPolicy.NONE,
        write.requiredCopyCount(),
        imported,
        shards);
  }

  @Override
  protected void handleOutcome(
      ShardBatch<JobWrite.Item> batch, WriteResponse response, int outcomeIndex) {
    switch (response.shards().get(outcomeIndex)) {
      case WriteResponse.Completed(List<WriteResult> results) -> handleResults(batch, results);
      case WriteResponse.NotExecuted(Failure failure) -> failBatch(batch, failure);
      case WriteResponse.Unknown(Failure failure) -> failBatch(batch, failure);
      case WriteResponse.RetryUnverified _ ->
          markAttemptLost(batch, "the primary took the batch for another kind of attempt");
    }
  }

  /** Leaves the items from the first retryable failure on in {@code batch}, to be sent again. */
  private void handleResults(ShardBatch<JobWrite.Item> batch, List<WriteResult> results) {
    if (results.getFirst() instanceof WriteResult.Failed(Failure failure)) {
      failBatch(batch, failure);
      return;
    }
    cursors.put(
        batch.shardId.number(),
        JobBatchResolver.decodeCursor((WriteResult.Success) results.getFirst()));
    for (int i = 0; i < batch.items.size(); i++) {
      if (results.get(i + 1) instanceof WriteResult.Failed(Failure failure)) {
        if (!failure.isRetryable()) {
          failures.add(
              new ItemFailure(batch.index.name(), batch.items.get(i).write().id(), failure));
        } else if (i == 0) {
          failBatch(batch, failure);
          return;
        } else {
          batch.items.subList(0, i).clear();
          partlyWrittenShards.add(batch.shardId.number());
          resetBackoff();
          return;
        }
      }
    }
    finishBatch(batch);
  }

  @Override
  protected void recordFailure(ShardBatch<JobWrite.Item> batch, Failure failure) {
    if (refusal == null || refusal.isRetryable()) {
      refusal =
          failure.isRetryable() && partlyWrittenShards.contains(batch.shardId.number())
              ? failure.withDetail(JobWrite.REMAINING_ITEMS, String.valueOf(batch.items.size()))
              : failure;
    }
  }

  @Override
  protected void completeRequest() {
    if (refusal == null) {
      callback.onSuccess(new JobWrite.Result(cursors, failures));
    } else {
      callback.onFailure(refusal.toException());
    }
  }
}
