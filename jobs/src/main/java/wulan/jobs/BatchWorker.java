package wulan.jobs;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import wulan.api.document.SourceFilter;
import wulan.api.job.JobCursor;
import wulan.api.job.JobPosition;
import wulan.api.job.JobScript;
import wulan.api.query.Query;
import wulan.api.script.Script;
import wulan.api.write.WriteFilter;
import wulan.api.write.WriteItem;
import wulan.coordinator.document.JobWrite;
import wulan.engineapi.store.Operation;
import wulan.jobs.JobMessages.BatchResult;
import wulan.jobs.JobMessages.RunBatch;
import wulan.replication.job.JobBatchResolver;
import wulan.replication.protocol.ResolvedAliases;
import wulan.replication.protocol.ScanRequest;
import wulan.replication.protocol.ScanResponse;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.runtime.memory.MemoryBudget;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.index.IndexBlock;
import wulan.state.index.IndexMetadata;
import wulan.state.job.Job;

/**
 * Reads and writes the batches of the source shards whose primary is on this node, so that
 * documents do not pass through a job's owner. Data loop only.
 */
final class BatchWorker {
  private static final int MAX_BATCH_COUNT = 48;

  private final JobContext context;
  private final MatchLists matchLists;

  /** What the batches have read and not yet written. It leaves searches half of their memory. */
  private final MemoryBudget batchMemory;

  private int batchCount;

  BatchWorker(JobContext context, long maxMatchBytes, MemoryBudget responseMemory) {
    batchMemory = responseMemory.createShare(2);
    this.context = context;
    this.matchLists = new MatchLists(context, maxMatchBytes);
  }

  void dropEndedJobs(ClusterState state) {
    matchLists.dropEndedJobs(state);
  }

  void runBatch(RunBatch request, Callback<BatchResult> reply) {
    if (batchCount >= MAX_BATCH_COUNT) {
      throw WulanException.createRejection(
          "this node already runs " + MAX_BATCH_COUNT + " batches of jobs");
    }
    batchCount++;
    LongSupplier clock = createClock(request);
    MemoryBudget.Reservation reservation = batchMemory.createReservation();
    Callback<BatchResult> done =
        Callback.createCallback(
            result -> {
              batchCount--;
              reservation.close();
              if (result.complete()) {
                matchLists.dropList(request);
              }
              reply.onSuccess(result);
            },
            failure -> {
              batchCount--;
              reservation.close();
              reply.onFailure(failure);
            });
    context
        .clusterView()
        .awaitState(
            state -> state.version() >= request.stateVersion(),
            JobContext.CALL_TIMEOUT_NANOS,
            JobContext.continueWith(
                done,
                state ->
                    new Batch(
                            getDefinition(state, request.jobId()),
                            request,
                            reservation,
                            clock,
                            done)
                        .readItems()));
  }

  /**
   * Returns the source of {@code now} for a request that has just arrived. Callable on any thread.
   */
  private LongSupplier createClock(RunBatch request) {
    Scheduler scheduler = context.scheduler();
    long arrivalNanos = scheduler.getNanos();
    return request.jobMillis() == 0
        ? scheduler::getWallMillis
        : () ->
            WriteFilter.selectNow(
                request.jobMillis() + Nanos.toMillis(scheduler.getNanos() - arrivalNanos),
                scheduler.getWallMillis());
  }

  private DocumentJob getDefinition(ClusterState state, long jobId) {
    Job job = state.jobs().running().get(jobId);
    if (job == null) {
      throw JobService.createMissingFailure(Long.toString(jobId));
    }
    return context.getDefinition(job);
  }

  /** One request, from its read until every shard has executed its writes. */
  private final class Batch {
    private final JobContext context;
    private final LongSupplier clock;
    private final DocumentJob job;
    private final RunBatch request;
    private final Callback<BatchResult> callback;
    private final DocumentJob.JobStream stream;

    private long lastSeqNo = Long.MAX_VALUE;

    Batch(
        DocumentJob job,
        RunBatch request,
        MemoryBudget.Reservation reservation,
        LongSupplier clock,
        Callback<BatchResult> callback) {
      // With the cap, a batch that runs alone fits whatever the size of its documents.
      context =
          BatchWorker.this.context.withScanListener(
              byteCount ->
                  reservation.reserveBytes(
                      Math.min(
                          byteCount,
                          Math.max(0, batchMemory.getLimitBytes() - reservation.getHeldBytes()))));
      this.clock = clock;
      this.job = job;
      this.request = request;
      this.callback = callback;
      this.stream = job.streams().get(request.streamIndex());
    }

    void readItems() {
      if (job.destination() != null && job.copyRules() == null) {
        throw JobBatchResolver.createEarlierJobFailure();
      }
      IndexBlock.checkReadable(context.requireIndex(stream.shardId().index()));
      long afterSeqNo = request.after().seqNo();
      if (job.parameters().action() instanceof JobAction.Mirror mirror) {
        boolean omitsValues =
            afterSeqNo >= stream.startSeqNo() && mirror.sourceFilter().equals(SourceFilter.ALL);
        copyOperations(
            new ScanRequest.Changes(
                afterSeqNo,
                mirror.sourceFilter(),
                stream.startSeqNo(),
                omitsValues,
                request.writeLimit()),
            true);
      } else if (request.tombstones()) {
        new SecondPassReader(
                context,
                job,
                requireDestination(),
                request,
                clock,
                JobContext.continueWith(callback, batch -> writeItems(batch, null)))
            .readBatch();
      } else {
        matchLists.readPage(
            job, request, clock, JobContext.continueWith(callback, this::handleMatches));
      }
    }

    private void handleMatches(MatchLists.Page page) {
      WriteFilter filter = job.findFilter(stream.shardId().index(), clock.getAsLong());
      JobCursor cursor = page.laterCursor();
      if (cursor != null) {
        callback.onSuccess(
            new BatchResult(
                cursor.position(),
                false,
                0,
                Map.of(stream.shardId().number(), cursor),
                List.of(),
                false,
                lastSeqNo));
      } else if (page.matches().isEmpty()) {
        writeItems(new ItemBatch(List.of(), 0, request.after(), page.complete()), null);
      } else if (job.parameters().action() instanceof JobAction.Copy copy) {
        boolean matchesAll = filter != null && filter.query() instanceof Query.MatchAll;
        copyOperations(
            new ScanRequest.Documents(
                page.matches(), matchesAll ? null : filter, copy.sourceFilter()),
            page.complete());
      } else {
        List<JobWrite.Item> items = page.matches().stream().map(this::convertMatch).toList();
        JobPosition end = JobPosition.ofId(page.matches().getLast().id());
        writeItems(new ItemBatch(items, items.size(), end, page.complete()), filter);
      }
    }

    /**
     * Returns the write of a write by query. It names the version that the search saw; if the
     * document has another by then, the primary evaluates the query on that one.
     */
    private JobWrite.Item convertMatch(ScanRequest.Match match) {
      boolean deletes = job.parameters().action() instanceof JobAction.Delete;
      return new JobWrite.Item(
          stream.shardId().number(),
          -1,
          new WriteItem(
              match.id(),
              match.routing(),
              deletes ? new WriteItem.Delete() : WriteItem.Update.REWRITE,
              new WriteItem.IfSeqNo(match.seqNo(), match.primaryTerm())));
    }

    private void copyOperations(ScanRequest.Selection selection, boolean lastSelection) {
      Callback<ScanResponse> copy =
          JobContext.continueWith(callback, scan -> copyScan(selection, scan, lastSelection));
      ShardCalls.scanShard(
          context,
          stream.shardId(),
          selection,
          request.maxCount(),
          JobContext.continueWith(
              callback,
              scan ->
                  new PatchReader(context, stream.shardId(), requireDestination())
                      .completeScan(scan, copy)));
    }

    private void copyScan(
        ScanRequest.Selection selection, ScanResponse scan, boolean lastSelection) {
      if (selection instanceof ScanRequest.Changes
          && scan.droppedSeqNo() > Math.max(request.after().seqNo(), stream.startSeqNo())) {
        throw ShardCalls.createDroppedTombstoneFailure(stream.shardId());
      }
      if (selection instanceof ScanRequest.Documents) {
        copyDocuments(scan, scan.complete() && lastSelection);
        return;
      }
      List<JobWrite.Item> items = new ArrayList<>();
      int recordCount = 0;
      for (Operation operation : scan.operations()) {

        recordCount +=
            items.addAll(createItems(new SourceRecord(stream, operation), operation.seqNo()))
                ? 1
                : 0;
      }
      lastSeqNo = scan.lastSeqNo();
      writeItems(
          new ItemBatch(items, recordCount, scan.end(), scan.complete() && lastSelection), null);
    }

    private void copyDocuments(ScanResponse scan, boolean complete) {
      List<CopyBatchBuilder.Entry> entries =
          scan.operations().stream()
              .map(document -> List.of(new SourceRecord(stream, document)))
              .map(records -> new CopyBatchBuilder.Entry(records, -1, List.of()))
              .toList();
      new CopyBatchBuilder(context, job, request, requireDestination(), entries)
          .buildBatch(
              scan.end(),
              complete,
              JobContext.continueWith(callback, batch -> writeItems(batch, null)));
    }

    private List<JobWrite.Item> createItems(SourceRecord record, long seqNo) {
      return new CopyItems(
              job.parameters().action(), requireNonNull(job.copyRules()), requireDestination())
          .createItems(List.of(record), seqNo, CopyItems.Findings.NONE);
    }

    private IndexMetadata requireDestination() {
      return context.requireIndex(requireNonNull(job.destination()));
    }

    private void writeItems(ItemBatch batch, @Nullable WriteFilter filter) {
      Script script = job.parameters().action().script();
      IndexMetadata index =
          context.requireIndex(requireNonNullElse(job.destination(), stream.shardId().index()));
      ResolvedAliases aliases =
          new JobScope(request.jobId(), job, context.searches()::parseAliasFilter)
              .resolveAliases(context.clusterView().getState(), index);
      context
          .documents()
          .writeJobBatch(
              new JobWrite(
                  index,
                  request.jobId(),
                  request.startCount(),
                  request.streamIndex(),
                  request.after(),
                  batch.items(),
                  filter,
                  job.parameters().requiredCopyCount(),
                  request.delays(),
                  stream.shardId(),
                  script == null
                      ? null
                      : new JobScript(
                          script, context.requireIndex(stream.shardId().index()).name()),
                  aliases),
              JobContext.CALL_TIMEOUT_NANOS * 2 / 3,
              job.parameters().timeoutNanos(),
              callback.onResult(
                  result ->
                      callback.onSuccess(
                          new BatchResult(
                              request.after().advanceTo(batch.end()),
                              batch.complete(),
                              batch.recordCount(),
                              result.cursors(),
                              result.failures(),
                              false,
                              lastSeqNo))));
    }
  }
}
