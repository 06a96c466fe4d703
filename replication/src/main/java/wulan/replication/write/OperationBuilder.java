package wulan.replication.write;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import wulan.api.document.SourceFilter;
import wulan.api.job.JobScript;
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
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.StoredDocument;
import wulan.replication.job.JobBatchResolver;
import wulan.replication.log.LogEntry;
import wulan.replication.version.CopyDecision;
import wulan.replication.version.DocumentVersions;
import wulan.replication.version.ReplacedRecord;
import wulan.replication.version.VersionPolicy;
import wulan.replication.write.UpdateScriptRunner.Decision;
import wulan.runtime.Failure;
import wulan.runtime.WulanException;
import wulan.state.index.IndexMetadata;

/**
 * Turns the items of one request into operations: checks versions, merges partial updates and
 * validates documents. A method that resolves an item returns null if the item has a {@link
 * Deferral}, and throws a {@link WulanException} that fails only the item.
 */
final class OperationBuilder {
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

  /** What matching a query adds to the bytes read, so that other requests wait only briefly. */
  private static final int MATCH_COST_BYTES = 16 << 10;

  /** Matching analyzes the source, which costs several times as much as reading it. */
  private static final int MATCH_COST_FACTOR = 4;

  /** The result of a script that writes nothing, and whose document is missing or was not read. */
  private static final WriteResult NOOP_WITHOUT_DOCUMENT =
      new WriteResult.Success(Kind.NOOP, -1, -1, 0, 0, 0, null);

  /** The operations so far, which are valid only if {@link #patches} is empty. */
  final List<LogEntry> entries = new ArrayList<>();

  /** The new fields that the items need in the mapping, by item index. */
  final SortedMap<Integer, JsonNode> patches = new TreeMap<>();

  private final DocumentProcessor documents;
  private final FilterCompiler filters;
  private final WriteResolver.ShardView shard;
  private final IndexMetadata index;
  private final PendingWrite write;
  private final RecordView records;
  private final ItemResults results;
  private final BatchBudget budget;
  private final UpdateScriptRunner scripts;
  private final @Nullable JobScript jobScript;
  private final Set<String> unmappedIds = new HashSet<>(0);
  private long firstSeqNo;
  private FilterCompiler.@Nullable Matcher matcher;

  /** The index with {@link #patches} applied, which later items are validated against. */
  private IndexMetadata patchedIndex;

  OperationBuilder(
      DocumentProcessor documents,
      FilterCompiler filters,
      WriteResolver.ShardView shard,
      PendingWrite write,
      RecordView records,
      ItemResults results,
      BatchBudget budget,
      long firstSeqNo) {
    this.documents = documents;
    this.filters = filters;
    this.shard = shard;
    this.write = write;
    this.records = records;
    this.results = results;
    this.budget = budget;
    this.firstSeqNo = firstSeqNo;
    scripts = new UpdateScriptRunner(write, shard.wallMillis(), budget, shard.clock());
    jobScript =
        write.jobId != 0
                && write.request.items().getFirst().condition()
                    instanceof WriteItem.AdvanceCursor advance
            ? advance.script()
            : null;
    index = shard.index();
    patchedIndex = index;
  }

  /** Leaves {@code recordCount} sequence numbers before the first operation to the caller. */
  void reserveSeqNos(int recordCount) {
    firstSeqNo += recordCount;
  }

  /** Appends a record of a job to the operations. */
  void appendRecord(String id, @Nullable String routing, long version) {
    entries.add(createRecordEntry(getNextSeqNo(), id, routing, version));
  }

  /** Returns the tombstone that stores a record of a job, which later items can then read. */
  LogEntry createRecordEntry(long seqNo, String id, @Nullable String routing, long version) {
    Operation record =
        new Operation(
            shard.primaryTerm(),
            seqNo,
            id,
            routing,
            version,
            null,
            index.mapping().version(),
            Operation.NO_EXTERNAL_VERSION,
            shard.elapsedMillis());
    records.addOperation(record);
    return new LogEntry(record, 0, 0, false);
  }

  private long getNextSeqNo() {
    return firstSeqNo + entries.size();
  }

  @Nullable WriteResult resolveItem(WriteItem requested, int itemIndex) throws IOException {
    if (write.repairedOperation != null) {
      return resolveRepair(requested, write.repairedOperation);
    }
    WriteItem item =
        jobScript != null && requested.action() instanceof WriteItem.Update
            ? new WriteItem(
                requested.id(),
                requested.routing(),
                WriteItem.Update.createScripted(jobScript.script(), null, false, SourceFilter.NONE),
                requested.condition())
            : requested;
    Operation head = records.readUpdatedHead(item.id(), item.action());
    return resolveAction(
        new Target(
            item, itemIndex, records.readReplacedRecord(item.id(), head, getNextSeqNo()), null),
        head);
  }

  /** An earlier primary has validated {@code original}, so today's limits do not apply to it. */
  private WriteResult resolveRepair(WriteItem item, Operation original) throws IOException {
    long seqNo = getNextSeqNo();
    checkCondition(new Target(item, 0, records.readReplacedRecord(item.id(), null, seqNo), null));
    Operation operation = original.withPosition(shard.primaryTerm(), seqNo, shard.elapsedMillis());
    addOperation(operation, 0, true);
    return ItemResults.createSuccess(
        item, Kind.UPDATED, StoredDocument.fromOperation(operation, false));
  }

  /**
   * A document that a search has matched is matched again only if it has changed since. It keeps
   * its current routing, which can differ from the one that the search saw.
   */
  @Nullable WriteResult resolveFilteredItem(WriteItem item, int itemIndex, WriteFilter filter)
      throws IOException {
    StoredDocument latest = records.findLatest(item.id(), false);
    if (latest == null || latest.deleted()) {
      return new WriteResult.Success(Kind.NOOP, 0, -1, 0, 0, 0, null);
    }
    boolean unchanged =
        item.condition().equals(new WriteItem.IfSeqNo(latest.seqNo(), latest.primaryTerm()));
    if (!unchanged
        && !(filter.query() instanceof Query.MatchAll)
        && !matchesFilter(filter, item.id(), requireNonNull(records.findLatest(item.id(), true)))) {
      return ItemResults.createSuccess(item, Kind.NOOP, latest);
    }
    return resolveItem(
        new WriteItem(item.id(), latest.routing(), item.action(), WriteItem.Condition.NONE),
        itemIndex);
  }

  /** The script of a reindex runs first, so that a document that it skips is no conflict. */
  @Nullable WriteResult resolveCopy(
      WriteItem item, int itemIndex, JobBatchResolver.CopyPolicy policy) throws IOException {
    if (jobScript == null
        || !(item.action() instanceof WriteItem.Index(byte[] source)
            && item.condition() instanceof WriteItem.Merged merged)) {
      return applyPolicy(item, itemIndex, policy, item.action());
    }
    UpdateScriptRunner.Output output =
        scripts.runScript(
            jobScript.script(),
            itemIndex,
            new UpdateScriptRunner.Input(
                jobScript.sourceIndex(),
                item.id(),
                merged.sourceRouting(),
                merged.version(),
                source));
    if (output == null) {
      return null;
    }
    return switch (output.decision()) {
      case INDEX -> applyPolicy(item, itemIndex, policy, new WriteItem.Index(output.source()));
      case NOOP -> applyPolicy(item, itemIndex, policy, null);
      case DELETE -> applyPolicy(item, itemIndex, policy, new WriteItem.Delete());
    };
  }

  /**
   * {@code action} replaces that of {@code item} if the policy decides to execute that, and so has
   * its conflicts and stores its versions. It is null if a script has skipped the document.
   */
  private @Nullable WriteResult applyPolicy(
      WriteItem item,
      int itemIndex,
      JobBatchResolver.CopyPolicy policy,
      WriteItem.@Nullable Action action)
      throws IOException {
    ReplacedRecord replaced = records.readReplacedRecord(item.id(), null, getNextSeqNo());
    CopyDecision decision = policy.decideItem(replaced, action == null);
    if (replaced.seqNo() != getNextSeqNo()) {
      // The policy has appended records of the job, and a decision depends on its sequence number.
      return applyPolicy(item, itemIndex, policy, action);
    }
    return switch (decision) {
      case CopyDecision.Skip _ -> JobBatchResolver.SKIPPED;
      case CopyDecision.Conflict(String reason) -> throw createConflict(item, reason);
      case CopyDecision.Write copy -> {
        Target target =
            new Target(
                new WriteItem(
                    item.id(),
                    copy.routing(),
                    copy.action() == item.action() ? requireNonNull(action) : copy.action(),
                    WriteItem.Condition.NONE),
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
            : resolveAction(target, records.readUpdatedHead(item.id(), copy.action()));
      }
    };
  }

  /** A client sends the item with the new field again, which must not undo a later one. */
  boolean followsMappingFailure(String id) {
    return write.mappingFailure != null
        && (unmappedIds.contains(id)
            || write.unwrittenItemIndices.getOrDefault(id, List.of()).stream()
                .anyMatch(
                    earlier ->
                        write.knownResults[earlier] instanceof WriteResult.Failed(Failure failure)
                            && failure.isRetryable()));
  }

  private boolean matchesFilter(WriteFilter filter, String id, StoredDocument live) {
    if (matcher == null) {
      matcher =
          filters.compileFilter(
              index,
              filter.resolveTime(
                  shard.clock().getAsLong() - write.call.arrivalNanos, shard.wallMillis()));
    }
    budget.addProcessedBytes(
        MATCH_COST_BYTES + (long) MATCH_COST_FACTOR * StoredDocument.countSourceBytes(live));
    return matcher.matchesDocument(live.toOperation(id));
  }

  /** A job repeats its batch if the document has lost a value since the job compared them. */
  private WriteResult resolvePatch(Target target, PartialSource patch) throws IOException {
    Operation head = records.readLatest(target.item.id(), ValueSelector.NONE);
    if (head == null || !head.omitsValues(patch.omittedValues())) {
      throw WulanException.createRejection(
          "document [" + target.item.id() + "] lacks a large value that its copy omits");
    }
    ValueSelector indexed = documents.selectIndexedValues(patchedIndex);
    PartialSource source =
        patch.selectValues(indexed).isEmpty()
            ? patch
            : patch.restoreValuesFrom(
                indexed, records.restoreValues(head, ValueSelector.ALL).getPartialSource());
    return resolveWrite(target, source, head);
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
                  ? records.findReusableHead(item.id(), source.length)
                  : null);
      case WriteItem.Create(byte[] source) -> {
        if (live != null) {
          throw createConflict(
              item, "document already exists (current version [" + live.version() + "])");
        }
        yield resolveWrite(target, PartialSource.wrapWhole(source), null);
      }
      case WriteItem.Delete _ -> resolveWrite(target, null, null);
      case WriteItem.Update update
          when update.script() != null
              && (live != null || (update.scriptedUpsert() && update.upsert() != null)) ->
          resolveScript(target, update, live == null ? null : head);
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

  /** Reads only the large values that the update changes or returns, or that are indexed. */
  private @Nullable WriteResult resolveUpdate(
      Target target, WriteItem.Update update, Operation head) throws IOException {
    WriteItem item = target.item;
    checkCondition(target);
    Operation base =
        head.isPatch()
            ? records.restoreValues(
                head,
                documents
                    .selectIndexedValues(patchedIndex)
                    .addSelector(documents.selectUpdatedValues(update.partial()))
                    .addSelector(update.returnedSource()::maySelectValue))
            : head;
    PartialSource source = base.getPartialSource();
    if (!budget.tryReserveUpdate(source.json().length)) {
      return null;
    }

    PartialSource merged =
        source.editJson(
            update.partial(), json -> documents.mergeSource(patchedIndex, json, update.partial()));
    // An event that changes nothing still has to store its version, or an older one would win.
    if (merged == null
        && update.detectNoop()
        && !(item.condition() instanceof WriteItem.ExternalVersion)) {
      return results.reserveResponse(
          ItemResults.createSuccess(item, Kind.NOOP, StoredDocument.fromOperation(base, true)));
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

  /** {@code head} is null for an upsert. A script can read any value, so all of them are read. */
  private @Nullable WriteResult resolveScript(
      Target target, WriteItem.Update update, @Nullable Operation head) throws IOException {
    WriteItem item = target.item;
    checkCondition(target);
    Operation base =
        head != null && head.isPatch() ? records.restoreValues(head, ValueSelector.ALL) : head;
    byte[] source = requireNonNull(base == null ? update.upsert() : base.source());
    SlowScript slowScript = write.slowScript;
    boolean reserved = slowScript != null && slowScript.itemIndex == target.itemIndex;
    if (!reserved && !budget.tryReserveUpdate(source.length)) {
      return null;
    }
    UpdateScriptRunner.Output output =
        scripts.runScript(
            requireNonNull(update.script()),
            target.itemIndex,
            new UpdateScriptRunner.Input(
                index.name(),
                item.id(),
                target.findRouting(),
                base == null ? null : base.version(),
                source));
    if (output == null) {
      return null;
    }
    boolean storesVersion = item.condition() instanceof WriteItem.ExternalVersion;
    boolean staysMissing = output.decision() != Decision.INDEX && base == null;
    if (staysMissing && !storesVersion) {
      return NOOP_WITHOUT_DOCUMENT;
    } else if (staysMissing || output.decision() == Decision.DELETE) {
      WriteItem delete =
          new WriteItem(item.id(), target.findRouting(), new WriteItem.Delete(), item.condition());
      return resolveWrite(new Target(delete, target.itemIndex, target.replaced, null), null, null);
    } else if (output.decision() == Decision.NOOP && !storesVersion) {
      return results.reserveResponse(
          ItemResults.createSuccess(
              item, Kind.NOOP, StoredDocument.fromOperation(requireNonNull(base), true)));
    }
    DocumentSizes.checkGrowth(
        item.id(), source.length, output.source().length, DocumentSizes.MAX_SOURCE_BYTES);
    return resolveWrite(target, PartialSource.wrapWhole(output.source()), head);
  }

  private @Nullable JsonNode validateSource(WriteItem item, byte[] json) {
    String id = item.id();
    return write.jobId != 0 && !(item.action() instanceof WriteItem.Update)
        ? documents.validateCopy(patchedIndex, id, json, () -> records.findLiveSource(id))
        : documents.validateDocument(patchedIndex, id, json, () -> records.findLiveSource(id));
  }

  /**
   * The logged operation omits the values of {@code source} that {@code previousHead} omits, except
   * those that {@code item} returns, which a retry reads from the log.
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
            && update.script() == null
            && documents.isValidEdit(patchedIndex, previousHead, update.partial(), source.json());
    JsonNode patch = source == null || validEdit ? null : validateSource(item, source.json());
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
        results.reserveResponse(
            ItemResults.createSuccess(
                item,
                ItemResults.getResultKind(
                    write.request.items().get(itemIndex), source == null, existed),
                StoredDocument.fromOperation(operation, true)));
    if (patch != null) {
      patchedIndex = patchedIndex.withMapping(patchedIndex.mapping().mergePatch(patch));
      patches.put(itemIndex, patch);
    }
    if (source != null && previousHead != null && previousHead.isPatch()) {
      PartialSource whole =
          shard.logsWholeSources() ? records.findWholeSource(source, previousHead) : null;
      operation =
          operation.withSource(
              whole != null
                  ? whole
                  : source
                      .omitValuesOf(previousHead.getPartialSource())
                      .restoreValuesFrom(ItemResults.selectReturnedValues(item), source));
    }
    addOperation(operation, itemIndex, existed);
    return result;
  }

  private void addOperation(Operation operation, int itemIndex, boolean existed) {
    budget.addIndexingBytes(documents.estimateIndexingBytes(index, operation));
    entries.add(new LogEntry(operation, write.call.requestId, itemIndex, existed));
    records.addOperation(operation);
  }

  private DocumentVersions computeVersions(Target target) {
    if (target.copiedVersions != null) {
      return target.copiedVersions;
    }
    StoredDocument live = target.replaced.findLive();
    return write.jobId != 0
            && live != null
            && target.item.action() instanceof WriteItem.Update update
            && update.script() == null
        ? VersionPolicy.computeRewrite(live)
        : VersionPolicy.computeVersions(target.item, target.findRouting(), target.replaced);
  }

  private void checkCondition(Target target) {
    if (target.copiedVersions != null) {
      return;
    }
    WriteItem item = target.item;
    String conflict =
        VersionPolicy.findConflict(item.condition(), target.findRouting(), target.replaced);
    if (conflict != null) {
      throw createConflict(item, conflict);
    }
    String ambiguity = VersionPolicy.findAmbiguity(item.condition(), target.replaced);
    if (ambiguity != null) {
      throw createFailure(400, "illegal_argument_exception", "[" + item.id() + "]: " + ambiguity);
    }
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
