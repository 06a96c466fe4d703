package wulan.jobs;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import wulan.api.job.JobPosition;
import wulan.api.query.Query;
import wulan.api.search.HitsRequest;
import wulan.api.search.SearchBody;
import wulan.api.write.WriteFilter;
import wulan.coordinator.search.SearchRequest;
import wulan.coordinator.search.SearchScope;
import wulan.engineapi.store.Operation;
import wulan.jobs.DocumentJob.JobStream;
import wulan.replication.protocol.ScanRequest;
import wulan.replication.protocol.ScanResponse;
import wulan.runtime.Callback;
import wulan.runtime.ShardId;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.state.index.IndexMetadata;

/**
 * Reads one batch of the second pass of a reindex that is not live: a shard's tombstones, its
 * version markers, and the documents that the first pass can have missed.
 *
 * <p>The first pass misses a document that exists throughout only if its shard has had a tombstone
 * of it meanwhile. That shard now has the tombstone or a recreated document. For each of those, the
 * batch reads the ID from all shards, and copies its live document together with the delete. So it
 * does not matter when the document moves, or which shards have completed the pass. Single use;
 * data loop only.
 */
final class SecondPassReader {
  private final JobContext context;
  private final DocumentJob job;
  private final LongSupplier clock;
  private final JobAction.Copy action;
  private final IndexMetadata destination;
  private final JobMessages.RunBatch request;
  private final JobStream stream;
  private final Callback<ItemBatch> callback;
  private final Map<ShardId, JobStream> indexStreams;
  private final @Nullable WriteFilter filter;

  SecondPassReader(
      JobContext context,
      DocumentJob job,
      IndexMetadata destination,
      JobMessages.RunBatch request,
      LongSupplier clock,
      Callback<ItemBatch> callback) {
    this.context = context;
    this.job = job;
    this.clock = clock;
    this.destination = destination;
    this.request = request;
    this.callback = callback;
    action = (JobAction.Copy) job.parameters().action();
    stream = job.streams().get(request.streamIndex());
    indexStreams = job.findShardStreams(stream.shardId().index());
    filter = job.findFilter(stream.shardId().index(), 0);
  }

  void readBatch() {
    ShardCalls.scanShard(
        context,
        stream.shardId(),
        new ScanRequest.Versions(
            request.after().seqNo(),
            stream.startSeqNo(),
            job.parameters().excludesDocuments(job.aliasFilters())),
        request.maxCount(),
        JobContext.continueWith(
            callback,
            scan ->
                checkDroppedTombstones(
                    scan, JobContext.continueWith(callback, _ -> locateRecords(scan)))));
  }

  /** A dropped tombstone can be that of a moved document, unless the index has no routings. */
  private void checkDroppedTombstones(ScanResponse scan, Callback<Unit> next) {
    if (request.copyLimit() == 0
        || indexStreams.size() == 1
        || scan.droppedSeqNo() <= Math.max(request.after().seqNo(), stream.startSeqNo())) {
      next.onSuccess(Unit.INSTANCE);
      return;
    }
    String indexName = context.requireIndex(stream.shardId().index()).name();
    context
        .searches()
        .executeSearch(
            new SearchRequest(
                SearchScope.createScope(List.of(indexName)),
                SearchBody.createBody(new Query.Exists("_routing"), HitsRequest.NONE),
                SearchRequest.DEFAULT_TIMEOUT_NANOS,
                false,
                false),
            JobContext.continueWith(
                next,
                response -> {
                  if (response.hits().totalCount() > 0) {
                    throw ShardCalls.createDroppedTombstoneFailure(stream.shardId());
                  }
                  next.onSuccess(Unit.INSTANCE);
                }));
  }

  private void locateRecords(ScanResponse scan) {
    new RecordLocator(
            context,
            indexStreams,
            filter == null || filter.query() instanceof Query.MatchAll ? null : filter.query(),
            clock,
            action.sourceFilter(),
            JobContext.continueWith(callback, located -> buildBatch(scan, located)))
        .locateRecords(
            scan.operations().stream()
                .filter(this::needsLookup)
                .map(operation -> new SourceRecord(stream, operation))
                .toList());
  }

  private boolean needsLookup(Operation operation) {
    return request.copyLimit() > 0
        && (operation.isDelete()
            ? operation.seqNo() > stream.startSeqNo() && indexStreams.size() > 1
            : operation.isRecreatedAfter(stream.startSeqNo())
                && (canSelectChanges() || new SourceRecord(stream, operation).hasFormerRouting()));
  }

  /** Neither a rank by {@code sort} nor an undecidable query can be evaluated on one document. */
  private boolean canSelectChanges() {
    return filter != null && !job.selectsFirstMatches();
  }

  /** The batch ends before an ID that was not located, or that exceeds {@code copyLimit}. */
  private void buildBatch(ScanResponse scan, Map<String, List<SourceRecord>> located) {
    List<CopyBatchBuilder.Entry> entries = new ArrayList<>();
    JobPosition end = scan.end();
    boolean complete = scan.complete();
    long documentCount = 0;
    for (Operation operation : scan.operations()) {
      List<SourceRecord> records = List.of(new SourceRecord(stream, operation));
      List<SourceRecord> changes = List.of();
      if (needsLookup(operation)) {
        List<SourceRecord> found = located.get(operation.id());
        if (found == null || documentCount == request.copyLimit()) {
          end = JobPosition.ofSeqNo(operation.seqNo() - 1);
          complete = false;
          break;
        }
        records = selectRecords(records.getFirst(), found, request.copyLimit() - documentCount);
        documentCount += records.stream().filter(SourceRecord::isDocument).count();
        if (found.stream().noneMatch(SourceRecord::isDocument)) {
          changes = found.stream().filter(SourceRecord::isChanged).toList();
        }
      }
      entries.add(new CopyBatchBuilder.Entry(records, operation.seqNo(), changes));
    }
    new CopyBatchBuilder(context, job, request, destination, entries)
        .buildBatch(end, complete, callback);
  }

  /**
   * Returns the live records of an ID in all shards and its deletes since the start, with at most
   * {@code maxDocumentCount} documents. Without a document, each shard copies its own record.
   */
  private List<SourceRecord> selectRecords(
      SourceRecord scanned, List<SourceRecord> found, long maxDocumentCount) {
    List<SourceRecord> documents =
        found.stream()
            .filter(SourceRecord::isDocument)
            .sorted(Comparator.comparing(record -> !record.isChanged()))
            .limit(maxDocumentCount)
            .toList();
    if (!documents.isEmpty() && !canSelectChanges()) {
      throw new WulanException(
          409,
          "illegal_state_exception",
          "document [%s] changed its routing while the job ran, and the job cannot evaluate its %s on that document again; the copy can lack it, so start the job again"
              .formatted(scanned.operation().id(), filter == null ? "[query]" : "[sort]"));
    }
    List<SourceRecord> selected = new ArrayList<>(documents);
    for (SourceRecord record : found) {
      boolean isOwn = record.stream().shardId().equals(stream.shardId());
      boolean isNeeded = isOwn || !documents.isEmpty() || !record.operation().isDelete();
      if (!record.isDocument() && record.isChanged() && isNeeded) {
        selected.add(record);
      }
    }
    return selected.isEmpty() ? List.of(scanned) : selected;
  }
}
