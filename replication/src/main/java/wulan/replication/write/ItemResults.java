package wulan.replication.write;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.document.SourceFilter;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.api.write.WriteResult.Kind;
import wulan.engineapi.source.PartialSource;
import wulan.engineapi.source.ValueSelector;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.StoredDocument;
import wulan.replication.log.LogEntry;
import wulan.runtime.WulanException;
import wulan.runtime.task.BlockingExecutor;

/** Creates the results of one request's items, and reserves memory for the sources in them. */
final class ItemResults {
  private final PendingWrite write;
  private final RecordView records;
  private final BatchBudget budget;
  private long responseBytes;

  ItemResults(PendingWrite write, RecordView records, BatchBudget budget) {
    this.write = write;
    this.records = records;
    this.budget = budget;
  }

  /** Releases the memory of all results, which the caller discards. */
  void releaseResponse() {
    write.call.responseBudget.releaseBytes(responseBytes);
  }

  /** Adds the source to the result of a recognized retry, if the store or the log still has it. */
  WriteResult restoreSource(WriteItem item, int itemIndex, WriteResult known) throws IOException {
    if (getReturnedSource(item).enabled()
        && known instanceof WriteResult.Success success
        && success.kind() != Kind.DELETED) {
      StoredDocument latest = records.findLatest(item.id(), true);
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
    budget.addReadSource(logged);
    PartialSource source = logged.getPartialSource();
    if (logged.isPatch() && latest != null && latest.source() != null) {
      source = source.restoreValuesFrom(selector, PartialSource.wrapWhole(latest.source()));
    }
    return source.selectValues(selector).isEmpty() ? logged.withSource(source) : null;
  }

  /** Returns {@code result}, or throws a 429 if the response has no room for its source. */
  WriteResult reserveResponse(WriteResult.Success result) {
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
   * {@code deleted} is true if the item's operation is known to be a delete, as a script's can be.
   * An update that leaves a tombstone has succeeded, also if the document has not {@code existed}.
   */
  static Kind getResultKind(WriteItem item, boolean deleted, boolean existed) {
    if (deleted || item.action() instanceof WriteItem.Delete) {
      return existed || item.action() instanceof WriteItem.Update ? Kind.DELETED : Kind.NOT_FOUND;
    }
    return existed ? Kind.UPDATED : Kind.CREATED;
  }

  static SourceFilter getReturnedSource(WriteItem item) {
    return item.action() instanceof WriteItem.Update update
        ? update.returnedSource()
        : SourceFilter.NONE;
  }

  static ValueSelector selectReturnedValues(WriteItem item) {
    SourceFilter returned = getReturnedSource(item);
    return returned.enabled() ? returned::maySelectValue : ValueSelector.NONE;
  }

  /** The copy counts are filled in at the acknowledgement. */
  static WriteResult.Success createSuccess(WriteItem item, Kind kind, StoredDocument document) {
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
}
