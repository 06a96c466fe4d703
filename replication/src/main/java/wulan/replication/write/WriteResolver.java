package wulan.replication.write;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import wulan.api.write.WriteFilter;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.engineapi.document.DocumentProcessor;
import wulan.engineapi.document.FilterCompiler;
import wulan.engineapi.store.CorruptRecordException;
import wulan.engineapi.store.LostDocumentException;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ReadFailedException;
import wulan.engineapi.store.ShardClock;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.StoredDocument;
import wulan.replication.job.JobBatchResolver;
import wulan.replication.log.LogEntry;
import wulan.replication.log.TermHistory;
import wulan.replication.store.StoreFailures;
import wulan.replication.version.ReplacedRecord;
import wulan.runtime.Failure;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;
import wulan.runtime.memory.MemoryBudget;
import wulan.state.ClusterState;
import wulan.state.index.IndexMetadata;

/**
 * Resolves one batch of a shard's write requests in order, off the loop, and changes none of them.
 * It decides which items run now and how a failure affects the later ones. {@link OperationBuilder}
 * turns each item into an operation.
 */
public final class WriteResolver {
  /**
   * What a batch is resolved against.
   *
   * @param elapsedMillis the time of the {@link ShardClock}
   * @param wallMillis the value of {@code now} in a filter, read after every write of the batch and
   *     of the log had arrived
   * @param unappliedOperations the latest operation of each ID that the store may not have yet
   * @param lastCopy whether no other copy is active, so that an unreadable record fails only its
   *     item instead of the copy
   * @param logsWholeSources whether another copy can have a lost value, so that no write omits one
   * @param lockOwners see {@link DocumentLocks}
   * @param clock returns monotonic nanoseconds, on any thread
   */
  public record ShardView(
      ShardId shardId,
      IndexMetadata index,
      long primaryTerm,
      long elapsedMillis,
      long wallMillis,
      ShardStore store,
      Map<String, Operation> unappliedOperations,
      ClusterState state,
      TermHistory terms,
      boolean lastCopy,
      boolean logsWholeSources,
      Map<String, PendingWrite> lockOwners,
      LongSupplier clock) {}

  /** What a request needs next. */
  sealed interface Resolution {}

  /**
   * The results of the request's next items, which need not be all that remain. They are valid once
   * {@code entries} and all earlier operations are committed.
   *
   * @param cursor null unless the request is the batch of a job
   */
  public record Resolved(
      List<WriteResult> results, List<LogEntry> entries, @Nullable CursorUpdate cursor)
      implements Resolution {}

  /** The entries that precede those of a job's items, and the result of its first item. */
  public record CursorUpdate(List<LogEntry> entries, WriteResult firstResult) {}

  /** Nothing is written until the mapping has the new fields, given by item index and combined. */
  record MappingNeeded(SortedMap<Integer, JsonNode> patches, JsonNode combinedPatch)
      implements Resolution {}

  /**
   * The outcome of a batch.
   *
   * @param resolutions one for each of the first requests; the batch had no room for the others
   * @param deferral why the last resolved request cannot continue at once, or null
   * @param indexingBytes the estimated cost of indexing its operations
   */
  public record BatchResult(
      List<Resolution> resolutions, @Nullable Deferral deferral, long indexingBytes) {}

  private final DocumentProcessor documents;
  private final FilterCompiler filters;
  private final ShardView shard;
  private final IndexMetadata index;
  private final BatchBudget budget;
  private final ReplacedRecord.Times times;

  /** Of the log with this batch, which can hold the first operations of the term. */
  private final TermHistory terms;

  private long nextSeqNo;

  /** The batch ends once its items and the sources that they read reach {@code maxBytes}. */
  public WriteResolver(
      DocumentProcessor documents,
      FilterCompiler filters,
      ShardView shard,
      long nextSeqNo,
      long maxBytes,
      MemoryBudget.Reservation rewrittenBytes) {
    this.documents = documents;
    this.filters = filters;
    this.shard = shard;
    this.index = shard.index();
    this.terms = shard.terms().extendHistory(shard.primaryTerm(), nextSeqNo);
    this.nextSeqNo = nextSeqNo;
    this.times =
        new ReplacedRecord.Times(
            shard.elapsedMillis(),
            ShardClock.computeExpiryMillis(index, shard.elapsedMillis()),
            ShardClock.computeDropMillis(index, shard.elapsedMillis()));
    this.budget = new BatchBudget(maxBytes, rewrittenBytes);
  }

  public BatchResult resolveBatch(List<PendingWrite> batch) throws IOException {
    List<Resolution> resolutions = new ArrayList<>(batch.size());
    while (resolutions.size() < batch.size() && budget.hasRoom()) {
      resolutions.add(new RequestResolution(batch.get(resolutions.size())).resolveRequest());
    }
    return new BatchResult(resolutions, budget.getDeferral(), budget.getIndexingBytes());
  }

  /** The operations of one request, kept apart until it is known that the mapping covers them. */
  private final class RequestResolution implements JobBatchResolver.ItemResolver {
    private final PendingWrite write;
    private final RecordView records = new RecordView(shard, times, budget);
    private final ItemResults itemResults;
    private final OperationBuilder builder;

    /** Set once an item has a retryable failure, as when the response is full. */
    private @Nullable Failure rejection;

    RequestResolution(PendingWrite write) {
      this.write = write;
      itemResults = new ItemResults(write, records, budget);
      builder =
          new OperationBuilder(
              documents, filters, shard, write, records, itemResults, budget, nextSeqNo);
    }

    Resolution resolveRequest() throws IOException {
      if (write.jobId != 0) {
        return resolveJobPart();
      }
      List<WriteItem> items = write.request.items();
      List<WriteResult> results = new ArrayList<>();
      for (int itemIndex = write.nextItemIndex;
          itemIndex < items.size() && (rejection != null || budget.hasRoom());
          itemIndex++) {
        WriteResult result = computeResult(items.get(itemIndex), itemIndex, null);
        if (result != null) {
          results.add(result);
          countItemBytes(items.get(itemIndex));
        }
      }
      return completeResolution(results, null);
    }

    /** The records of cursors take the first sequence numbers, before their content is known. */
    private Resolution resolveJobPart() throws IOException {
      JobBatchResolver.Resolution part =
          new JobBatchResolver(shard.state(), index, this)
              .resolvePart(write.request.items(), write.nextItemIndex, terms, nextSeqNo - 1);
      List<LogEntry> cursorEntries = new ArrayList<>();
      Map<String, String> routingsById = builder.patches.isEmpty() ? part.routingsById() : Map.of();
      for (Map.Entry<String, String> routing : routingsById.entrySet()) {
        cursorEntries.add(
            builder.createRecordEntry(nextSeqNo++, routing.getKey(), routing.getValue(), 1));
      }
      return completeResolution(
          part.results(), new CursorUpdate(cursorEntries, part.firstResult()));
    }

    @Override
    public void reserveSeqNos(int recordCount) {
      builder.reserveSeqNos(recordCount);
    }

    @Override
    public void appendRecord(String id, @Nullable String routing, long version) {
      builder.appendRecord(id, routing, version);
    }

    @Override
    public @Nullable StoredDocument findRecord(String id) throws IOException {
      return records.findRecord(id);
    }

    @Override
    public @Nullable WriteResult resolveJobItem(
        WriteItem item, int itemIndex, JobBatchResolver.@Nullable CopyPolicy policy)
        throws IOException {
      WriteResult result = budget.hasRoom() ? computeResult(item, itemIndex, policy) : null;
      countItemBytes(item);
      return result;
    }

    /** A part with a new field goes on, so that one mapping change has those of all items. */
    private void countItemBytes(WriteItem item) {
      budget.addProcessedBytes(builder.patches.isEmpty() ? PendingWrite.estimateBytes(item) : 0);
    }

    private Resolution completeResolution(
        List<WriteResult> results, @Nullable CursorUpdate cursor) {
      if (!builder.patches.isEmpty()) {
        itemResults.releaseResponse();
        return new MappingNeeded(
            builder.patches, MappingUpdater.combinePatches(builder.patches.values()));
      }
      records.publishOperations();
      nextSeqNo += builder.entries.size();
      return new Resolved(results, builder.entries, cursor);
    }

    /** Returns null if the item has a {@link Deferral}. */
    private @Nullable WriteResult computeResult(
        WriteItem item, int itemIndex, JobBatchResolver.@Nullable CopyPolicy policy)
        throws IOException {
      WriteResult known = write.knownResults[itemIndex];
      if (known != null) {
        return rejection == null ? itemResults.restoreSource(item, itemIndex, known) : known;
      }
      // Every later item is rejected too, so that a client's retry keeps their order.
      if (rejection != null) {
        return new WriteResult.Failed(rejection);
      }
      if (builder.followsMappingFailure(item.id())) {
        return new WriteResult.Failed(requireNonNull(write.mappingFailure));
      }
      if (shard.lockOwners().getOrDefault(item.id(), write) != write) {
        budget.deferItem(new Deferral.DocumentLocked(item.id()));
        return null;
      }
      WriteFilter filter = write.request.filter();
      try {
        if (policy != null) {
          return builder.resolveCopy(item, itemIndex, policy);
        }
        return filter == null
            ? builder.resolveItem(item, itemIndex)
            : builder.resolveFilteredItem(item, itemIndex, filter);
      } catch (WulanException failure) {
        if (failure.getFailure().isRetryable()) {
          rejection = failure.getFailure();
        }
        return new WriteResult.Failed(failure.getFailure());
      } catch (UncheckedIOException exception) {
        return failUnreadableItem(requireNonNull(exception.getCause()));
      } catch (IOException exception) {
        return failUnreadableItem(exception);
      }
    }

    /**
     * Throws {@code exception} if it has to fail the batch. A job repeats a read that has failed.
     */
    private WriteResult failUnreadableItem(IOException exception) throws IOException {
      if (exception instanceof LostDocumentException
          || (shard.lastCopy()
              && (exception instanceof CorruptRecordException
                  || (exception instanceof ReadFailedException && write.jobId == 0)))) {
        return new WriteResult.Failed(StoreFailures.convertThrowable(exception).getFailure());
      }
      throw exception;
    }
  }
}
