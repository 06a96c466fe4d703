package wulan.replication.job;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.store.StoredDocument;
import wulan.replication.ReplicationContext;
import wulan.replication.group.ReplicationGroup;
import wulan.replication.log.TermHistory;
import wulan.replication.protocol.ScanRequest;
import wulan.replication.protocol.ScanResponse;
import wulan.replication.protocol.SummaryRequest;
import wulan.replication.store.StoreDriver;
import wulan.runtime.Callback;
import wulan.runtime.Unit;
import wulan.runtime.memory.ResponseBudget;

/** Serves the reads of jobs on one primary. Data loop only. */
public record ShardScanner(ReplicationContext context, ReplicationGroup group, StoreDriver store) {
  /** The response counts in {@code budget} from the end of its read, which reserves for itself. */
  public void scanShard(
      ScanRequest request,
      ResponseBudget budget,
      long deadlineNanos,
      Callback<ScanResponse> callback) {
    long arrivalNanos = context.scheduler.getNanos();
    if (request.selection() instanceof ScanRequest.Changes changes) {
      group.writeLimiter.setLimit(
          changes.writeLimit(), group.log.getLastSeqNo(), context.scheduler.getNanos());
    }
    awaitAppliedLog(
        deadlineNanos,
        callback.onResult(
            _ -> {
              long lastSeqNo = group.log.getLastSeqNo();
              store.runTask(
                  context.writeExecutor,
                  shardStore -> {
                    ScanResponse response =
                        new BatchReader(
                                shardStore,
                                store::getIndex,
                                request,
                                lastSeqNo,
                                context.filters,
                                filter ->
                                    filter.resolveTime(
                                        context.scheduler.getNanos() - arrivalNanos,
                                        context.scheduler.getWallMillis()))
                            .readBatch();
                    // The cap keeps every stored document readable.
                    budget.reserveBytes(
                        Math.min(
                            response.estimateBytes(),
                            context.memory.responses.getLimitBytes() / 2));
                    return response;
                  },
                  callback);
            }));
  }

  public void summarizeShard(
      long jobId, long deadlineNanos, Callback<SummaryRequest.Summary> callback) {
    long lastSeqNo = group.log.getLastSeqNo();
    record Reading(
        @Nullable StoredDocument record, Map<String, StoredDocument> pages, long documentCount) {}
    // A cursor acknowledges the job's batches in place of a response that was lost.
    Callback<SummaryRequest.Summary> acknowledge =
        callback.onResult(
            summary -> {
              if (summary.cursors().isEmpty()) {
                callback.onSuccess(summary);
              } else {
                group.awaitVisibility(
                    group.log.getCommitPoint(),
                    deadlineNanos,
                    callback.onResult(_ -> callback.onSuccess(summary)));
              }
            });
    Callback<Reading> summarize =
        callback.onResult(
            reading -> {
              TermHistory terms = group.log.getTerms();
              long endSeqNo = group.log.getLastSeqNo();
              store.runTask(
                  context.batchingExecutor,
                  _ ->
                      new SummaryRequest.Summary(
                          new CursorTable(reading.record, terms, endSeqNo, reading.pages::get)
                              .listCursors(jobId),
                          lastSeqNo,
                          reading.documentCount),
                  acknowledge);
            });
    awaitAppliedLog(
        deadlineNanos,
        callback.onResult(
            _ ->
                store.runTask(
                    context.writeExecutor,
                    shardStore -> {
                      StoredDocument root = shardStore.getDocument(CursorRecord.ID, false);
                      return new Reading(
                          root,
                          CursorTable.readPages(root, id -> shardStore.getDocument(id, false)),
                          shardStore.getStats().documentCount());
                    },
                    summarize)));
  }

  /** The barrier shows that no later term has acknowledged a write that this primary lacks. */
  private void awaitAppliedLog(long deadlineNanos, Callback<Unit> callback) {
    long barrier = group.startBarrier();
    long seqNo = group.log.getLastSeqNo();
    store.requestApply(seqNo);
    group.awaitCondition(
        () -> group.isActive() && group.isConfirmed(barrier) && store.getAppliedSeqNo() >= seqNo,
        deadlineNanos,
        callback);
  }
}
