package wulan.replication;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.api.write.WriteResult.Kind;
import wulan.replication.log.LogEntry;
import wulan.runtime.Failure;
import wulan.runtime.Limit;
import wulan.runtime.MemoryPool;
import wulan.runtime.ResponseBudget;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;
import wulan.state.IndexMetadata;

/**
 * Turns the write items of one shard into operations: checks versions, merges partial updates and
 * validates documents. One instance resolves one batch of requests in order, off the loop.
 */
final class WriteResolver {
  /** What a request needs next. */
  sealed interface Resolution {}

  /** The results, valid once {@code entries} and all earlier operations are committed. */
  record Resolved(WriteResult[] results, List<LogEntry> entries) implements Resolution {}

  /** Nothing is written until the mapping has the new fields, given by item index and combined. */
  record MappingNeeded(SortedMap<Integer, JsonNode> patches, JsonNode combinedPatch)
      implements Resolution {}

  private final DocumentProcessor documents;
  private final IndexMetadata index;
  private final ShardId shardId;
  private final long primaryTerm;
  private final long wallMillis;

  /** The latest operation of each ID that the store may not have yet. */
  private final Map<String, Operation> unappliedOperations;

  private final long maxRewrittenBytes;
  private long nextSeqNo;

  /** The size of the documents that this batch has updated, which its requests' size omits. */
  private final MemoryPool.Reservation rewrittenBytes;

  /** Set once an update does not fit in memory. */
  private @Nullable WulanException rejection;

  WriteResolver(
      DocumentProcessor documents,
      IndexMetadata index,
      ShardId shardId,
      long primaryTerm,
      long nextSeqNo,
      long wallMillis,
      long maxRewrittenBytes,
      MemoryPool.Reservation rewrittenBytes,
      Map<String, Operation> unappliedOperations) {
    this.maxRewrittenBytes = maxRewrittenBytes;
    this.rewrittenBytes = rewrittenBytes;
    this.documents = documents;
    this.index = index;
    this.shardId = shardId;
    this.primaryTerm = primaryTerm;
    this.nextSeqNo = nextSeqNo;
    this.wallMillis = wallMillis;
    this.unappliedOperations = unappliedOperations;
  }

  /** Resolves the items that have no result in {@code knownResults}. */
  Resolution resolveRequest(
      ShardStore store,
      long requestId,
      List<WriteItem> items,
      @Nullable WriteResult[] knownResults,
      ResponseBudget responseBudget)
      throws IOException {
    RequestResolution request = new RequestResolution(store, requestId, responseBudget);
    WriteResult[] results = new WriteResult[items.size()];
    for (int itemIndex = 0; itemIndex < results.length; itemIndex++) {
      WriteResult known = knownResults[itemIndex];
      try {
        results[itemIndex] =
            known != null
                ? request.restoreSource(items.get(itemIndex), known)
                : request.resolveItem(items.get(itemIndex), itemIndex);
      } catch (WulanException failure) {
        results[itemIndex] = new WriteResult.Failed(failure.getFailure());
      }
    }
    if (!request.patches.isEmpty()) {
      return new MappingNeeded(
          request.patches,
          documents.combineMappingPatches(index, List.copyOf(request.patches.values())));
    }
    unappliedOperations.putAll(request.operations);
    nextSeqNo += request.entries.size();
    return new Resolved(results, request.entries);
  }

  static StoredDocument toDocument(Operation operation) {
    return new StoredDocument(
        operation.primaryTerm(),
        operation.seqNo(),
        operation.version(),
        operation.isDelete(),
        operation.routing(),
        operation.source());
  }

  static Kind getResultKind(WriteItem item, boolean existed) {
    if (item.action() instanceof WriteItem.Delete) {
      return existed ? Kind.DELETED : Kind.NOT_FOUND;
    }
    return existed ? Kind.UPDATED : Kind.CREATED;
  }

  /** The operations of one request, kept apart until it is known that the mapping covers them. */
  private final class RequestResolution {
    private final ShardStore store;
    private final long requestId;
    private final ResponseBudget responseBudget;
    private final List<LogEntry> entries = new ArrayList<>();
    private final Map<String, Operation> operations = new HashMap<>();
    private final SortedMap<Integer, JsonNode> patches = new TreeMap<>();

    RequestResolution(ShardStore store, long requestId, ResponseBudget responseBudget) {
      this.responseBudget = responseBudget;
      this.store = store;
      this.requestId = requestId;
    }

    WriteResult resolveItem(WriteItem item, int itemIndex) throws IOException {
      // Every later item is rejected too, so that a client's retry keeps their order.
      if (rejection != null) {
        throw rejection;
      } else if (rewrittenBytes.getHeldBytes() > maxRewrittenBytes) {
        throw WulanException.createRejection(
            "the updates before this item rewrite more than "
                + maxRewrittenBytes
                + " bytes of one shard; send the item again");
      }
      StoredDocument latest = findLatest(item.id(), item.action() instanceof WriteItem.Update);
      StoredDocument live = latest == null || latest.deleted() ? null : latest;
      return switch (item.action()) {
        case WriteItem.Index(byte[] source) ->
            resolveWrite(item, itemIndex, latest, item.routing(), source);
        case WriteItem.Create(byte[] source) -> {
          if (live != null) {
            throw createConflict(
                item, "document already exists (current version [" + live.version() + "])");
          }
          yield resolveWrite(item, itemIndex, latest, item.routing(), source);
        }
        case WriteItem.Delete _ -> resolveWrite(item, itemIndex, latest, item.routing(), null);
        case WriteItem.Update update when live != null ->
            resolveUpdate(item, itemIndex, update, live);
        case WriteItem.Update update -> {
          if (update.upsert() == null) {
            throw createFailure(
                404, "document_missing_exception", "[" + item.id() + "]: document missing");
          }
          yield resolveWrite(item, itemIndex, latest, item.routing(), update.upsert());
        }
      };
    }

    /** Adds the source to the result of a recognized retry, if the document still has it. */
    WriteResult restoreSource(WriteItem item, WriteResult known) throws IOException {
      if (returnsSource(item) && known instanceof WriteResult.Success success) {
        StoredDocument latest = findLatest(item.id(), true);
        if (latest != null && latest.seqNo() == success.seqNo()) {
          return createSuccess(item, success.kind(), latest);
        }
      }
      return known;
    }

    private WriteResult resolveUpdate(
        WriteItem item, int itemIndex, WriteItem.Update update, StoredDocument live) {
      computeVersion(item, live);
      byte[] source = requireNonNull(live.source());
      try {
        // Capped, so that every stored document can be updated by itself.
        rewrittenBytes.reserveBytes(Math.min(source.length, Limit.UPDATE_MEMORY.getValue()));
        if (update.returnSource()) {
          responseBudget.reserveBytes(source.length);
        }
      } catch (WulanException failure) {
        rejection = WulanException.createRejection(failure.getFailure().reason());
        throw rejection;
      }
      byte[] merged = documents.mergeSource(source, update.partial());
      if (merged == null && update.detectNoop()) {
        return createSuccess(item, Kind.NOOP, live);
      }
      String routing = item.routing() != null ? item.routing() : live.routing();
      return resolveWrite(item, itemIndex, live, routing, merged != null ? merged : source);
    }

    private WriteResult resolveWrite(
        WriteItem item,
        int itemIndex,
        @Nullable StoredDocument latest,
        @Nullable String routing,
        byte @Nullable [] source) {
      JsonNode patch = source == null ? null : documents.validateDocument(index, item.id(), source);
      long version = computeVersion(item, latest);
      if (patch != null) {
        patches.put(itemIndex, patch);
      }
      Operation operation =
          new Operation(
              primaryTerm,
              nextSeqNo + entries.size(),
              item.id(),
              routing,
              version,
              source,
              index.mapping().version(),
              wallMillis);
      boolean existed = latest != null && !latest.deleted();
      entries.add(new LogEntry(operation, requestId, itemIndex, existed));
      operations.put(item.id(), operation);
      return createSuccess(item, getResultKind(item, existed), toDocument(operation));
    }

    private @Nullable StoredDocument findLatest(String id, boolean includeSource)
        throws IOException {
      Operation operation = operations.get(id);
      operation = operation != null ? operation : unappliedOperations.get(id);
      return operation != null ? toDocument(operation) : store.getDocument(id, includeSource);
    }
  }

  /** Checks the item's condition, and returns the version that it writes. */
  private long computeVersion(WriteItem item, @Nullable StoredDocument latest) {
    switch (item.condition()) {
      case WriteItem.Unconditional _ -> {}
      case WriteItem.IfSeqNo(long seqNo, long term) -> {
        if (latest == null
            || latest.deleted()
            || latest.seqNo() != seqNo
            || latest.primaryTerm() != term) {
          throw createConflict(
              item,
              "required seqNo ["
                  + seqNo
                  + "], primary term ["
                  + term
                  + "]. "
                  + (latest == null || latest.deleted()
                      ? "but no document was found"
                      : "current document has seqNo ["
                          + latest.seqNo()
                          + "] and primary term ["
                          + latest.primaryTerm()
                          + "]"));
        }
      }
      case WriteItem.ExternalVersion(long version, boolean allowEqual) -> {
        if (latest != null
            && (allowEqual ? latest.version() > version : latest.version() >= version)) {
          throw createConflict(
              item,
              "current version ["
                  + latest.version()
                  + "] is higher "
                  + (allowEqual ? "than" : "or equal to")
                  + " the one provided ["
                  + version
                  + "]");
        }
        return version;
      }
    }
    if (latest != null && latest.version() == Long.MAX_VALUE) {
      throw createConflict(item, "current version [" + Long.MAX_VALUE + "] cannot be incremented");
    }
    return latest == null ? 1 : latest.version() + 1;
  }

  private static boolean returnsSource(WriteItem item) {
    return item.action() instanceof WriteItem.Update update && update.returnSource();
  }

  /** The copy counts are filled in at the acknowledgement. */
  private static WriteResult createSuccess(WriteItem item, Kind kind, StoredDocument document) {
    return new WriteResult.Success(
        kind,
        document.version(),
        document.seqNo(),
        document.primaryTerm(),
        0,
        0,
        returnsSource(item) ? document.source() : null);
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
        .withDetail("shard", Integer.toString(shardId.number()))
        .withDetail("index_uuid", index.uuid().toString())
        .toException();
  }
}
