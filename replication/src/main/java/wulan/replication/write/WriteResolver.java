package wulan.replication.write;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import wulan.api.document.SourceFilter;
import wulan.api.query.Query;
import wulan.api.write.WriteFilter;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.api.write.WriteResult.Kind;
import wulan.engineapi.document.DocumentProcessor;
import wulan.engineapi.document.FilterCompiler;
import wulan.engineapi.source.OmittedValue;
import wulan.engineapi.source.PartialSource;
import wulan.engineapi.source.ValueSelector;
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
import wulan.replication.version.CopyDecision;
import wulan.replication.version.DocumentVersions;
import wulan.replication.version.ReplacedRecord;
import wulan.replication.version.VersionPolicy;
import wulan.runtime.Failure;
import wulan.runtime.Limit;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;
import wulan.runtime.codec.Feature;
import wulan.runtime.memory.MemoryBudget;
import wulan.runtime.task.BlockingExecutor;
import wulan.state.ClusterState;
import wulan.state.index.IndexMetadata;

/**
 * Turns the write items of one shard into operations: checks versions, merges partial updates and
 * validates documents. One instance resolves one batch of requests in order, off the loop, and
 * changes none of them.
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
      boolean lastCopy) {}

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
   * @param memoryExhausted whether it ended because the node's update memory is in use
   * @param indexingBytes the estimated cost of indexing its operations
   */
  public record BatchResult(
      List<Resolution> resolutions, boolean memoryExhausted, long indexingBytes) {}

  /**
   * An item and the record that it replaces.
   *
   * @param copiedVersions the versions that a reindex has decided on, or null for any other write
   */
  private record Target(
      WriteItem item,
      int itemIndex,
      ReplacedRecord replaced,
      @Nullable DocumentVersions copiedVersions) {
    /** An update without a routing keeps that of its document. */
    @Nullable String findRouting() {
      StoredDocument live = replaced.findLive();
      return item.routing() == null && live != null && item.action() instanceof WriteItem.Update
          ? live.routing()
          : item.routing();
    }
  }

  private interface RecordRead<T> {
    @Nullable T readRecord() throws IOException;
  }

  /** What matching a query adds to the bytes read, so that other requests wait only briefly. */
  private static final int MATCH_COST_BYTES = 16 << 10;

  /** Matching analyzes the source, which costs several times as much as reading it. */
  private static final int MATCH_COST_FACTOR = 4;

  /** A write keeps no value of a previous version that is over this many times its own size. */
  private static final int MAX_VERIFIED_SIZE_FACTOR = 4;

  private final DocumentProcessor documents;
  private final FilterCompiler filters;
  private final ShardView shard;
  private final IndexMetadata index;
  private final long maxBytes;
  private final ReplacedRecord.Times times;

  /** The size of the documents that this batch has updated, which its requests' size omits. */
  private final MemoryBudget.Reservation rewrittenBytes;

  /** Of the log with this batch, which can hold the first operations of the term. */
  private final TermHistory terms;

  private long nextSeqNo;

  /** The size of the items that were resolved, and of the stored sources that were read. */
  private long processedBytes;

  private long indexingBytes;
  private boolean memoryExhausted;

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
    this.maxBytes = maxBytes;
    this.times =
        new ReplacedRecord.Times(
            shard.elapsedMillis(),
            ShardClock.computeExpiryMillis(index, shard.elapsedMillis()),
            ShardClock.computeDropMillis(index, shard.elapsedMillis()));
    this.rewrittenBytes = rewrittenBytes;
  }

  public BatchResult resolveBatch(List<PendingWrite> batch) throws IOException {
    List<Resolution> resolutions = new ArrayList<>(batch.size());
    while (resolutions.size() < batch.size() && hasRoom()) {
      resolutions.add(new RequestResolution(batch.get(resolutions.size())).resolveRequest());
    }
    return new BatchResult(resolutions, memoryExhausted, indexingBytes);
  }

  static Kind getResultKind(WriteItem item, boolean existed) {
    if (item.action() instanceof WriteItem.Delete) {
      return existed ? Kind.DELETED : Kind.NOT_FOUND;
    }
    return existed ? Kind.UPDATED : Kind.CREATED;
  }

  private boolean hasRoom() {
    return !memoryExhausted
        && processedBytes < maxBytes
        && indexingBytes < UnappliedOperations.MAX_INDEXING_BYTES;
  }

  /** The operations of one request, kept apart until it is known that the mapping covers them. */
  private final class RequestResolution implements JobBatchResolver.ItemResolver {
    private final PendingWrite write;
    private final List<LogEntry> entries = new ArrayList<>();
    private final Map<String, Operation> operations = new HashMap<>();
    private final SortedMap<Integer, JsonNode> patches = new TreeMap<>();
    private final Set<String> unmappedIds = new HashSet<>(0);
    private long responseBytes;
    private FilterCompiler.@Nullable Matcher matcher;

    /** Set once an item has a retryable failure, as when the response is full. */
    private @Nullable Failure rejection;

    /** The index with {@link #patches} applied, which later items are validated against. */
    private IndexMetadata patchedIndex = index;

    RequestResolution(PendingWrite write) {
      this.write = write;
    }

    Resolution resolveRequest() throws IOException {
      if (write.jobId != 0) {
        return resolveJobPart();
      }
      List<WriteItem> items = write.request.items();
      List<WriteResult> results = new ArrayList<>();
      for (int itemIndex = write.nextItemIndex;
          itemIndex < items.size() && (rejection != null || hasRoom());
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
      long recordSeqNo = nextSeqNo;
      JobBatchResolver.Resolution part =
          new JobBatchResolver(shard.state(), index, this)
              .resolvePart(write.request.items(), write.nextItemIndex, terms, recordSeqNo - 1);
      List<LogEntry> records = new ArrayList<>();
      Map<String, String> routingsById = patches.isEmpty() ? part.routingsById() : Map.of();
      nextSeqNo = recordSeqNo;
      for (Map.Entry<String, String> routing : routingsById.entrySet()) {
        Operation record =
            new Operation(
                shard.primaryTerm(),
                nextSeqNo++,
                routing.getKey(),
                routing.getValue(),
                1,
                null,
                index.mapping().version(),
                Operation.NO_EXTERNAL_VERSION,
                shard.elapsedMillis());
        operations.put(record.id(), record);
        records.add(new LogEntry(record, 0, 0, false));
      }
      return completeResolution(part.results(), new CursorUpdate(records, part.firstResult()));
    }

    @Override
    public void reserveSeqNos(int recordCount) {
      nextSeqNo += recordCount;
    }

    @Override
    public @Nullable StoredDocument findRecord(String id) throws IOException {
      Operation operation = findUnapplied(id);
      return operation != null
          ? StoredDocument.fromOperation(operation, false)
          : shard.store().findReplacedVersion(id);
    }

    @Override
    public @Nullable WriteResult resolveJobItem(
        WriteItem item, int itemIndex, JobBatchResolver.@Nullable CopyPolicy policy)
        throws IOException {
      WriteResult result = hasRoom() ? computeResult(item, itemIndex, policy) : null;
      countItemBytes(item);
      return result;
    }

    /** A part with a new field goes on, so that one mapping change has those of all items. */
    private void countItemBytes(WriteItem item) {
      processedBytes += patches.isEmpty() ? PendingWrite.estimateBytes(item) : 0;
    }

    private Resolution completeResolution(
        List<WriteResult> results, @Nullable CursorUpdate cursor) {
      if (!patches.isEmpty()) {
        write.call.responseBudget.releaseBytes(responseBytes);
        return new MappingNeeded(patches, MappingUpdater.combinePatches(patches.values()));
      }
      shard.unappliedOperations().putAll(operations);
      nextSeqNo += entries.size();
      return new Resolved(results, entries, cursor);
    }

    /** Returns null if the item has to wait for memory. */
    private @Nullable WriteResult computeResult(
        WriteItem item, int itemIndex, JobBatchResolver.@Nullable CopyPolicy policy)
        throws IOException {
      WriteResult known = write.knownResults[itemIndex];
      if (known != null) {
        return rejection == null ? restoreSource(item, itemIndex, known) : known;
      }
      // Every later item is rejected too, so that a client's retry keeps their order.
      if (rejection != null) {
        return new WriteResult.Failed(rejection);
      }
      if (followsMappingFailure(item.id())) {
        return new WriteResult.Failed(requireNonNull(write.mappingFailure));
      }
      WriteFilter filter = write.request.filter();
      try {
        if (policy != null) {
          return resolveCopy(item, itemIndex, policy);
        }
        return filter == null
            ? resolveItem(item, itemIndex)
            : resolveFilteredItem(item, itemIndex, filter);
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

    /** A client sends the item with the new field again, which must not undo a later one. */
    private boolean followsMappingFailure(String id) {
      return write.mappingFailure != null
          && (unmappedIds.contains(id)
              || write.unwrittenItemIndices.getOrDefault(id, List.of()).stream()
                  .anyMatch(
                      earlier ->
                          write.knownResults[earlier] instanceof WriteResult.Failed(Failure failure)
                              && failure.isRetryable()));
    }

    /**
     * A document that a search has matched is matched again only if it has changed since. It keeps
     * its current routing, which can differ from the one that the search saw.
     */
    private @Nullable WriteResult resolveFilteredItem(
        WriteItem item, int itemIndex, WriteFilter filter) throws IOException {
      StoredDocument latest = findLatest(item.id(), false);
      if (latest == null || latest.deleted()) {
        return new WriteResult.Success(Kind.NOOP, 0, -1, 0, 0, 0, null);
      }
      boolean unchanged =
          item.condition().equals(new WriteItem.IfSeqNo(latest.seqNo(), latest.primaryTerm()));
      if (!unchanged
          && !(filter.query() instanceof Query.MatchAll)
          && !matchesFilter(filter, item.id(), requireNonNull(findLatest(item.id(), true)))) {
        return createSuccess(item, Kind.NOOP, latest);
      }
      return resolveItem(
          new WriteItem(item.id(), latest.routing(), item.action(), WriteItem.Condition.NONE),
          itemIndex);
    }

    private @Nullable WriteResult resolveCopy(
        WriteItem item, int itemIndex, JobBatchResolver.CopyPolicy policy) throws IOException {
      ReplacedRecord replaced = readReplacedRecord(item.id(), null);
      return switch (policy.decideItem(replaced, () -> findReadableSource(item.id()))) {
        case CopyDecision.Skip _ -> JobBatchResolver.SKIPPED;
        case CopyDecision.Conflict(String reason) -> throw createConflict(item, reason);
        case CopyDecision.Write copy -> {
          Target target =
              new Target(
                  new WriteItem(item.id(), copy.routing(), copy.action(), WriteItem.Condition.NONE),
                  itemIndex,
                  replaced,
                  copy.versions());
          yield item.condition() instanceof WriteItem.Merged merged
                  && !merged.omittedValues().isEmpty()
                  && copy.action() instanceof WriteItem.Index(byte[] json)
              ? resolvePatch(
                  target,
                  new PartialSource(
                      json,
                      merged.omittedValues().stream().map(OmittedValue::fromPlaceholder).toList()))
              : resolveAction(target, readUpdatedHead(item.id(), copy.action()));
        }
      };
    }

    /** A job repeats its batch if the document has lost a value since the job compared them. */
    private WriteResult resolvePatch(Target target, PartialSource patch) throws IOException {
      Operation head = readLatest(target.item.id(), ValueSelector.NONE);
      if (head == null || !head.omitsValues(patch.omittedValues())) {
        throw WulanException.createRejection(
            "document [" + target.item.id() + "] lacks a large value that its copy omits");
      }
      ValueSelector indexed = documents.selectIndexedValues(patchedIndex);
      PartialSource source =
          patch.selectValues(indexed).isEmpty()
              ? patch
              : patch.restoreValuesFrom(
                  indexed, restoreValues(head, ValueSelector.ALL).getPartialSource());
      return resolveWrite(target, source, head);
    }

    private @Nullable WriteResult resolveItem(WriteItem item, int itemIndex) throws IOException {
      Operation head = readUpdatedHead(item.id(), item.action());
      return resolveAction(
          new Target(item, itemIndex, readReplacedRecord(item.id(), head), null), head);
    }

    /** Returns the latest operation without its large values if {@code action} is an update. */
    private @Nullable Operation readUpdatedHead(String id, WriteItem.Action action)
        throws IOException {
      return action instanceof WriteItem.Update ? readLatest(id, ValueSelector.NONE) : null;
    }

    private ReplacedRecord readReplacedRecord(String id, @Nullable Operation head)
        throws IOException {
      return new ReplacedRecord(
          head != null
              ? StoredDocument.fromOperation(head, false)
              : readUnlessExpired(id, () -> findRecord(id)),
          nextSeqNo + entries.size(),
          times);
    }

    private @Nullable WriteResult resolveAction(Target target, @Nullable Operation head)
        throws IOException {
      WriteItem item = target.item;
      StoredDocument live = target.replaced.findLive();
      return switch (item.action()) {
        case WriteItem.Index(byte[] source) ->
            resolveWrite(
                target,
                PartialSource.wrapWhole(source),
                live != null && PartialSource.canHaveLargeValues(source)
                    ? findReusableHead(item.id(), source.length)
                    : null);
        case WriteItem.Create(byte[] source) -> {
          if (live != null) {
            throw createConflict(
                item, "document already exists (current version [" + live.version() + "])");
          }
          yield resolveWrite(target, PartialSource.wrapWhole(source), null);
        }
        case WriteItem.Delete _ -> resolveWrite(target, null, null);
        case WriteItem.Update update when live != null ->
            resolveUpdate(target, update, requireNonNull(head));
        case WriteItem.Update update when update.upsert() != null ->
            resolveWrite(target, PartialSource.wrapWhole(update.upsert()), null);
        case WriteItem.Update _ -> {
          if (item.condition() instanceof WriteItem.ExternalVersion) {
            checkCondition(target);
          }
          throw createFailure(
              404, "document_missing_exception", "[" + item.id() + "]: document missing");
        }
      };
    }

    private byte @Nullable [] findReadableSource(String id) throws IOException {
      try {
        StoredDocument stored = findLatest(id, true);
        return stored == null ? null : stored.source();
      } catch (CorruptRecordException | ReadFailedException | WulanException _) {
        return null;
      }
    }

    private boolean matchesFilter(WriteFilter filter, String id, StoredDocument live) {
      if (matcher == null) {
        matcher = filters.compileFilter(index, new WriteFilter(filter.query(), shard.wallMillis()));
      }
      processedBytes +=
          MATCH_COST_BYTES + (long) MATCH_COST_FACTOR * StoredDocument.countSourceBytes(live);
      return matcher.matchesDocument(live.toOperation(id));
    }

    /**
     * Adds the source to the result of a recognized retry, if the store or the log still has it.
     */
    private WriteResult restoreSource(WriteItem item, int itemIndex, WriteResult known)
        throws IOException {
      if (getReturnedSource(item).enabled() && known instanceof WriteResult.Success success) {
        StoredDocument latest = findLatest(item.id(), true);
        if (latest != null && latest.seqNo() == success.seqNo()) {
          return createSuccess(item, success.kind(), latest);
        }
        Operation logged =
            readLoggedOperation(itemIndex, getReturnedSource(item)::maySelectValue, latest);
        if (logged != null) {
          return createSuccess(item, success.kind(), StoredDocument.fromOperation(logged, true));
        }
      }
      return known;
    }

    /** Returns null if the WAL has released the operation, or a selected large value is gone. */
    private @Nullable Operation readLoggedOperation(
        int itemIndex, ValueSelector selector, @Nullable StoredDocument latest) throws IOException {
      BlockingExecutor.Task<List<LogEntry>> read = write.loggedOperationReads.get(itemIndex);
      if (read == null) {
        return null;
      }
      Operation logged;
      try {
        logged = read.runTask().getFirst().operation();
      } catch (IOException | WulanException _) {
        return null;
      }
      countReadBytes(logged);
      PartialSource source = logged.getPartialSource();
      if (logged.isPatch() && latest != null && latest.source() != null) {
        source = source.restoreValuesFrom(selector, PartialSource.wrapWhole(latest.source()));
      }
      return source.selectValues(selector).isEmpty() ? logged.withSource(source) : null;
    }

    /** Reads only the large values that the update changes or returns, or that are indexed. */
    private @Nullable WriteResult resolveUpdate(
        Target target, WriteItem.Update update, Operation head) throws IOException {
      WriteItem item = target.item;
      checkCondition(target);
      Operation base =
          head.isPatch()
              ? restoreValues(
                  head,
                  documents
                      .selectIndexedValues(patchedIndex)
                      .addSelector(documents.selectUpdatedValues(update.partial()))
                      .addSelector(update.returnedSource()::maySelectValue))
              : head;
      PartialSource source = base.getPartialSource();
      // Capped, so that every stored document can be updated by itself.
      if (!rewrittenBytes.tryReserveBytes(
          Math.min(source.json().length, Limit.UPDATE_MEMORY.getValue()))) {
        memoryExhausted = true;
        return null;
      }

      PartialSource merged =
          source.editJson(
              update.partial(),
              json -> documents.mergeSource(patchedIndex, json, update.partial()));
      // An event that changes nothing still has to store its version, or an older one would win.
      if (merged == null
          && update.detectNoop()
          && !(item.condition() instanceof WriteItem.ExternalVersion)) {
        return reserveResponse(
            createSuccess(item, Kind.NOOP, StoredDocument.fromOperation(base, true)));
      }
      if (merged != null) {
        DocumentSizes.checkGrowth(
            item.id(),
            source.computeWholeLength(),
            merged.computeWholeLength(),
            DocumentSizes.MAX_SOURCE_BYTES);
      }
      return resolveWrite(target, merged != null ? merged : source, head);
    }

    /** Returns {@code result}, or throws a 429 if the response has no room for its source. */
    private WriteResult reserveResponse(WriteResult.Success result) {
      byte[] source = result.source();
      if (source == null) {
        return result;
      }
      try {
        write.call.reserveSource(source.length);
      } catch (WulanException failure) {
        throw WulanException.createRejection(failure.getFailure().reason());
      }
      responseBytes += source.length;
      return result;
    }

    /**
     * Returns the live version without its large values, or null if a write must not keep those. A
     * write of the whole document is the way to replace a corrupt value, so each value is verified,
     * unless that would read much more than the {@code sourceLength} bytes that the write has.
     */
    private @Nullable Operation findReusableHead(String id, long sourceLength) throws IOException {
      try {
        Operation head = readLatest(id, ValueSelector.NONE);
        if (head != null && head.isPatch()) {
          if (head.getPartialSource().computeWholeLength()
              > MAX_VERIFIED_SIZE_FACTOR * sourceLength) {
            return null;
          }
          restoreValues(head, ValueSelector.ALL);
        }
        return shard.store().findFault() == null ? head : null;
      } catch (CorruptRecordException | ReadFailedException | WulanException _) {
        return null;
      }
    }

    /**
     * The logged operation omits the values of {@code source} that {@code previousHead} omits,
     * except those that {@code item} returns, which a retry reads from the log.
     */
    private WriteResult resolveWrite(
        Target target, @Nullable PartialSource source, @Nullable Operation previousHead)
        throws IOException {
      WriteItem item = target.item;
      int itemIndex = target.itemIndex;
      boolean validEdit =
          source != null
              && previousHead != null
              && item.action() instanceof WriteItem.Update update
              && documents.isValidEdit(patchedIndex, previousHead, update.partial(), source.json());
      JsonNode patch =
          source == null || validEdit
              ? null
              : documents.validateDocument(
                  patchedIndex, item.id(), source.json(), () -> findLiveSource(item.id()));
      checkCondition(target);
      if (patch != null && write.mappingFailure != null) {
        unmappedIds.add(item.id());
        return new WriteResult.Failed(write.mappingFailure);
      }

      Operation operation =
          computeVersions(target)
              .createOperation(
                  shard.primaryTerm(),
                  target.replaced.seqNo(),
                  item.id(),
                  target.findRouting(),
                  source == null ? null : source.json(),
                  index.mapping().version(),
                  shard.elapsedMillis());
      boolean existed = target.replaced.findLive() != null;
      WriteResult result =
          reserveResponse(
              createSuccess(
                  item,
                  getResultKind(item, existed),
                  StoredDocument.fromOperation(operation, true)));
      if (patch != null) {
        patchedIndex = patchedIndex.withMapping(patchedIndex.mapping().mergePatch(patch));
        patches.put(itemIndex, patch);
      }
      if (source != null && previousHead != null && previousHead.isPatch()) {
        operation =
            operation.withSource(
                source
                    .omitValuesOf(previousHead.getPartialSource())
                    .restoreValuesFrom(selectReturnedValues(item), source));
      }
      indexingBytes +=
          Math.min(
              documents.estimateIndexingBytes(index, operation),
              UnappliedOperations.MAX_INDEXING_BYTES);
      entries.add(new LogEntry(operation, write.call.requestId, itemIndex, existed));
      operations.put(item.id(), operation);
      return result;
    }

    private DocumentVersions computeVersions(Target target) {
      if (target.copiedVersions != null) {
        return target.copiedVersions;
      }
      StoredDocument live = target.replaced.findLive();
      DocumentVersions versions =
          write.jobId != 0 && live != null && target.item.action() instanceof WriteItem.Update
              ? VersionPolicy.computeRewrite(live)
              : VersionPolicy.computeVersions(target.item, target.findRouting(), target.replaced);
      return Feature.VERSION_STAMPS.isEnabled(shard.state().formatVersion())
          ? versions
          : versions.removeHistory();
    }

    private void checkCondition(Target target) {
      String conflict =
          target.copiedVersions != null
              ? null
              : VersionPolicy.findConflict(
                  target.item.condition(), target.findRouting(), target.replaced);
      if (conflict != null) {
        throw createConflict(target.item, conflict);
      }
    }

    private DocumentProcessor.@Nullable StoredSource findLiveSource(String id) {
      try {
        StoredDocument latest = findLatest(id, true);
        return latest == null || latest.source() == null
            ? null
            : new DocumentProcessor.StoredSource(latest.source(), latest.mappingVersion());
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }

    /** Ignores an expired tombstone, so that the answer does not depend on when merges run. */
    private @Nullable StoredDocument findLatest(String id, boolean includeSource)
        throws IOException {
      Operation operation = includeSource ? readLatest(id, ValueSelector.ALL) : null;
      StoredDocument latest =
          operation != null
              ? StoredDocument.fromOperation(operation, true)
              : includeSource ? null : readUnlessExpired(id, () -> findRecord(id));
      return latest != null && latest.deleted() && isExpired(latest.elapsedMillis())
          ? null
          : latest;
    }

    private boolean isExpired(long deleteMillis) {
      return deleteMillis < times.expiryMillis();
    }

    /** Returns null if {@code read} fails on a corrupt tombstone of {@code id} that has expired. */
    private <T> @Nullable T readUnlessExpired(String id, RecordRead<T> read) throws IOException {
      try {
        return read.readRecord();
      } catch (CorruptRecordException exception) {
        if (findUnapplied(id) == null && isExpired(shard.store().findMaxDeleteMillis(id))) {
          return null;
        }
        throw exception;
      }
    }

    private @Nullable Operation findUnapplied(String id) {
      Operation operation = operations.get(id);
      return operation != null ? operation : shard.unappliedOperations().get(id);
    }

    private @Nullable Operation readLatest(String id, ValueSelector selector) throws IOException {
      return countReadBytes(
          readUnlessExpired(
              id,
              () -> LatestVersions.readOperation(shard.store(), id, findUnapplied(id), selector)));
    }

    private Operation restoreValues(Operation head, ValueSelector selector) throws IOException {
      return requireNonNull(
          countReadBytes(LatestVersions.readOperation(shard.store(), head.id(), head, selector)));
    }

    private @Nullable Operation countReadBytes(@Nullable Operation operation) {
      byte[] source = operation == null ? null : operation.source();
      processedBytes += source == null ? 0 : source.length;
      return operation;
    }
  }

  static SourceFilter getReturnedSource(WriteItem item) {
    return item.action() instanceof WriteItem.Update update
        ? update.returnedSource()
        : SourceFilter.NONE;
  }

  private static ValueSelector selectReturnedValues(WriteItem item) {
    SourceFilter returned = getReturnedSource(item);
    return returned.enabled() ? returned::maySelectValue : ValueSelector.NONE;
  }

  /** The copy counts are filled in at the acknowledgement. */
  private static WriteResult.Success createSuccess(
      WriteItem item, Kind kind, StoredDocument document) {
    SourceFilter returned = getReturnedSource(item);
    return new WriteResult.Success(
        kind,
        document.version(),
        document.seqNo(),
        document.primaryTerm(),
        0,
        0,
        returned.enabled() ? returned.filterSource(requireNonNull(document.source())) : null);
  }

  private WulanException createConflict(WriteItem item, String reason) {
    return createFailure(
        409,
        "version_conflict_engine_exception",
        "[" + item.id() + "]: version conflict, " + reason);
  }

  private WulanException createFailure(int status, String type, String reason) {
    return new Failure(status, type, reason)
        .withDetail("index", index.name())
        .withDetail("shard", Integer.toString(shard.shardId().number()))
        .withDetail("index_uuid", index.uuid().toString())
        .toException();
  }
}
