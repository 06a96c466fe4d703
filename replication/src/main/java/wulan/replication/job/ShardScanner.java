package wulan.replication.job;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import wulan.api.document.SourceFilter;
import wulan.api.job.JobPosition;
import wulan.api.write.WriteFilter;
import wulan.engineapi.document.FilterCompiler;
import wulan.engineapi.source.PartialSource;
import wulan.engineapi.source.ValueSelector;
import wulan.engineapi.store.JobRecordIds;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ShardClock;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.StoredDocument;
import wulan.replication.ReplicationContext;
import wulan.replication.group.ReplicationGroup;
import wulan.replication.log.TermHistory;
import wulan.replication.protocol.ScanRequest;
import wulan.replication.protocol.ScanResponse;
import wulan.replication.protocol.SummaryRequest;
import wulan.replication.store.StoreDriver;
import wulan.replication.write.DocumentVersions;
import wulan.runtime.Callback;
import wulan.runtime.Unit;
import wulan.state.index.DocumentRouting;
import wulan.state.index.IndexMetadata;

/** Serves the reads of jobs on one primary. Data loop only. */
public record ShardScanner(ReplicationContext context, ReplicationGroup group, StoreDriver store) {
  private static final int MAX_BATCH_BYTES = 2 << 20;

  public void scanShard(ScanRequest request, long deadlineNanos, Callback<ScanResponse> callback) {
    awaitAppliedLog(
        deadlineNanos,
        callback.onResult(
            _ -> {
              IndexMetadata index = store.getIndex();
              long lastSeqNo = group.log.getLastSeqNo();
              store.runTask(
                  context.writeExecutor,
                  shardStore -> readBatch(shardStore, index, lastSeqNo, request),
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

  private ScanResponse readBatch(
      ShardStore shardStore, IndexMetadata index, long lastSeqNo, ScanRequest request)
      throws IOException {
    long expiryMillis = ShardClock.computeExpiryMillis(index, shardStore.getElapsedMillis());
    // A live reindex of release 0.2.0 left tombstones whose routing belongs to another shard. In
    // a copy, such a tombstone would delete that shard's live document.
    Predicate<Operation> isEffective =
        tombstone ->
            tombstone.elapsedMillis() >= expiryMillis
                && DocumentRouting.computeShardNumber(
                        index, requireNonNullElse(tombstone.routing(), tombstone.id()))
                    == request.shardId().number();
    return switch (request.selection()) {
      case ScanRequest.Tombstones(long afterSeqNo, boolean includesMarkers) ->
          readChanges(
              includesMarkers
                  ? shardStore.openVersionScan(afterSeqNo)
                  : shardStore.openScan(afterSeqNo, true),
              request.maxCount(),
              operation ->
                  operation.isDelete()
                      ? isEffective.test(operation)
                      : operation.externalVersion() >= 0,
              operation ->
                  operation.isDelete() ? operation : DocumentVersions.createMarker(operation));
      case ScanRequest.Changes(long afterSeqNo, SourceFilter sourceFilter, long startSeqNo) ->
          readChanges(
              shardStore.openScan(afterSeqNo, false),
              request.maxCount(),
              operation ->
                  !operation.isDelete()
                      || operation.seqNo() > startSeqNo
                      || isEffective.test(operation),
              operation -> filterSource(operation, sourceFilter));
      case ScanRequest.Documents documents ->
          readDocuments(shardStore, index, lastSeqNo, documents);
    };
  }

  private static ScanResponse readChanges(
      ShardStore.OperationReader reader,
      int maxCount,
      Predicate<Operation> selector,
      UnaryOperator<Operation> converter)
      throws IOException {
    try (reader) {
      List<Operation> operations = new ArrayList<>();
      long seqNo = -1;
      long byteCount = 0;
      while (seqNo < reader.getLastSeqNo()
          && operations.size() < maxCount
          && byteCount < MAX_BATCH_BYTES) {
        List<Operation> next = reader.readOperations(1);
        seqNo = next.isEmpty() ? reader.getLastSeqNo() : next.getLast().seqNo();
        for (Operation operation : next) {
          byteCount += operation.estimateBytes();
          if (!JobRecordIds.isRecordId(operation.id()) && selector.test(operation)) {
            operations.add(converter.apply(operation));
          }
        }
      }
      return new ScanResponse(
          operations,
          JobPosition.ofSeqNo(seqNo),
          seqNo >= reader.getLastSeqNo(),
          reader.getDroppedSeqNo());
    }
  }

  /**
   * The filter's {@code now} must follow the write that it evaluates, so it is read again for a
   * write after {@code lastSeqNo}, which was the end of the log before this call.
   */
  private ScanResponse readDocuments(
      ShardStore shardStore, IndexMetadata index, long lastSeqNo, ScanRequest.Documents selection)
      throws IOException {
    WriteFilter filter = selection.filter();
    FilterCompiler.Matcher matcher = null;
    List<Operation> operations = new ArrayList<>();
    int readCount = 0;
    for (long byteCount = 0;
        readCount < selection.matches().size() && byteCount < MAX_BATCH_BYTES; ) {
      ScanRequest.Match match = selection.matches().get(readCount++);
      Operation operation = shardStore.readOperation(match.id(), ValueSelector.ALL);
      if (operation == null || operation.isDelete()) {
        continue;
      }
      byteCount += operation.estimateBytes();
      if (filter != null && operation.seqNo() != match.seqNo()) {
        if (matcher == null || operation.seqNo() > lastSeqNo) {
          matcher =
              context.filters.compileFilter(
                  index, new WriteFilter(filter.query(), context.scheduler.getWallMillis()));
        }
        if (!matcher.matchesDocument(operation)) {
          continue;
        }
      }
      operations.add(filterSource(operation, selection.sourceFilter()));
    }
    return new ScanResponse(
        operations,
        JobPosition.ofId(selection.matches().get(readCount - 1).id()),
        readCount == selection.matches().size(),
        -1);
  }

  private static Operation filterSource(Operation operation, SourceFilter filter) {
    byte[] source = operation.source();
    return source == null
        ? operation
        : operation.withSource(PartialSource.wrapWhole(filter.filterSource(source)));
  }
}
