package wulan.replication.job;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import wulan.api.document.SourceFilter;
import wulan.api.job.JobPosition;
import wulan.api.write.VersionHistory;
import wulan.api.write.VersionMarker;
import wulan.api.write.WriteFilter;
import wulan.engineapi.document.FilterCompiler;
import wulan.engineapi.source.PartialSource;
import wulan.engineapi.source.ValueSelector;
import wulan.engineapi.store.JobRecordIds;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ShardClock;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.StoredDocument;
import wulan.replication.protocol.ScanRequest;
import wulan.replication.protocol.ScanResponse;
import wulan.state.index.DocumentRouting;
import wulan.state.index.IndexMetadata;

/** Reads the selection of one {@link ScanRequest} from a store. Single use; off the loop. */
final class BatchReader {
  private static final int MAX_BATCH_BYTES = 2 << 20;

  /** Omitted values count in part, because the destination can lack them or have to index them. */
  private static final int OMITTED_DIVISOR = 16;

  private final ShardStore store;
  private final Supplier<IndexMetadata> latestIndex;
  private final IndexMetadata index;
  private final ScanRequest request;
  private final long lastSeqNo;
  private final FilterCompiler filters;
  private final UnaryOperator<WriteFilter> timeResolver;
  private final long expiryMillis;
  private FilterCompiler.@Nullable Matcher matcher;

  /** {@code lastSeqNo} was the end of the log before this call. */
  BatchReader(
      ShardStore store,
      Supplier<IndexMetadata> latestIndex,
      ScanRequest request,
      long lastSeqNo,
      FilterCompiler filters,
      UnaryOperator<WriteFilter> timeResolver) {
    this.store = store;
    this.latestIndex = latestIndex;
    index = latestIndex.get();
    this.request = request;
    this.lastSeqNo = lastSeqNo;
    this.filters = filters;
    this.timeResolver = timeResolver;
    expiryMillis = ShardClock.computeExpiryMillis(index, store.getElapsedMillis());
  }

  ScanResponse readBatch() throws IOException {
    return switch (request.selection()) {
      case ScanRequest.Tombstones(long afterSeqNo, boolean includesMarkers) ->
          readVersions(
              new ScanRequest.Versions(afterSeqNo, Long.MAX_VALUE, includesMarkers),
              BatchReader::createMarker);
      case ScanRequest.Versions versions -> readVersions(versions, ScanResponse::createHeader);
      case ScanRequest.Changes changes ->
          readChanges(
              changes.omitsValues()
                  ? store.openHeadScan(changes.afterSeqNo())
                  : store.openScan(changes.afterSeqNo(), false),
              changes.startSeqNo(),
              Long.MAX_VALUE,
              _ -> true,
              document -> filterSource(document, changes.sourceFilter()));
      case ScanRequest.Documents documents -> readDocuments(documents);
      case ScanRequest.Records records -> readRecords(records);
    };
  }

  /** Up to the start of the job, a scan without markers reads no header of a document. */
  private ScanResponse readVersions(
      ScanRequest.Versions selection, UnaryOperator<Operation> converter) throws IOException {
    long startSeqNo = selection.startSeqNo();
    boolean tombstonesOnly = !selection.includesMarkers() && selection.afterSeqNo() < startSeqNo;
    return readChanges(
        tombstonesOnly
            ? store.openScan(selection.afterSeqNo(), true)
            : store.openVersionScan(selection.afterSeqNo()),
        startSeqNo,
        tombstonesOnly ? startSeqNo : Long.MAX_VALUE,
        document ->
            document.isRecreatedAfter(startSeqNo)
                || (selection.includesMarkers() && document.externalVersion() >= 0),
        converter);
  }

  /**
   * Reads the operations up to {@code maxSeqNo}, and passes the documents to {@code selector} and
   * {@code converter}. An expired delete after {@code startSeqNo} can still have to remove a
   * document that an earlier request has read.
   */
  private ScanResponse readChanges(
      ShardStore.OperationReader reader,
      long startSeqNo,
      long maxSeqNo,
      Predicate<Operation> selector,
      UnaryOperator<Operation> converter)
      throws IOException {
    try (reader) {
      List<Operation> operations = new ArrayList<>();
      long endSeqNo = Math.min(maxSeqNo, reader.getLastSeqNo());
      long seqNo = -1;
      long byteCount = 0;
      while (seqNo < endSeqNo
          && operations.size() < request.maxCount()
          && byteCount < MAX_BATCH_BYTES) {
        List<Operation> next = reader.readOperations(1);
        seqNo = next.isEmpty() ? endSeqNo : Math.min(endSeqNo, next.getLast().seqNo());
        for (Operation operation : next) {
          byteCount += operation.estimateBytes() + countOmittedBytes(operation) / OMITTED_DIVISOR;
          long minMillis = operation.seqNo() > startSeqNo ? Long.MIN_VALUE : expiryMillis;
          if (operation.seqNo() > endSeqNo || JobRecordIds.isRecordId(operation.id())) {
            continue;
          }
          if (operation.isDelete()) {
            if (isEffective(
                operation.id(), operation.routing(), operation.elapsedMillis(), minMillis)) {
              operations.add(filterHistory(operation, minMillis));
            }
          } else if (selector.test(operation)) {
            operations.add(converter.apply(filterHistory(operation, minMillis)));
          }
        }
      }
      return new ScanResponse(
          operations,
          JobPosition.ofSeqNo(seqNo),
          seqNo >= reader.getLastSeqNo(),
          reader.getDroppedSeqNo(),
          lastSeqNo);
    }
  }

  private ScanResponse readDocuments(ScanRequest.Documents selection) throws IOException {
    List<Operation> operations = new ArrayList<>();
    int readCount = 0;
    for (long byteCount = 0;
        readCount < selection.matches().size() && byteCount < MAX_BATCH_BYTES; ) {
      ScanRequest.Match match = selection.matches().get(readCount++);
      Operation operation = store.readOperation(match.id(), ValueSelector.ALL);
      if (operation == null || operation.isDelete()) {
        continue;
      }
      byteCount += operation.estimateBytes();
      if (operation.seqNo() == match.seqNo() || matchesFilter(selection.filter(), operation)) {
        operations.add(
            filterSource(filterHistory(operation, expiryMillis), selection.sourceFilter()));
      }
    }
    return new ScanResponse(
        operations,
        JobPosition.ofId(selection.matches().get(readCount - 1).id()),
        readCount == selection.matches().size(),
        -1,
        lastSeqNo);
  }

  private ScanResponse readRecords(ScanRequest.Records selection) throws IOException {
    List<Operation> operations = new ArrayList<>();
    int readCount = 0;
    for (long byteCount = 0;
        readCount < selection.ids().size() && byteCount <= selection.maxBytes(); ) {
      Operation stored =
          store.readOperation(
              selection.ids().get(readCount++),
              selection.omitsValues() ? ValueSelector.NONE : ValueSelector.ALL);
      if (stored != null) {
        Operation operation = filterHistory(stored, expiryMillis);
        byteCount += operation.estimateBytes();
        operations.add(
            operation.isDelete() || matchesFilter(selection.filter(), operation)
                ? filterSource(operation, selection.sourceFilter())
                : ScanResponse.createHeader(operation));
      }
    }
    return new ScanResponse(
        operations,
        JobPosition.ofId(selection.ids().get(readCount - 1)),
        readCount == selection.ids().size(),
        -1,
        lastSeqNo);
  }

  /**
   * The mapping and the {@code now} of {@code filter} must follow the write that it evaluates, so
   * they are read again for a write after {@link #lastSeqNo}.
   */
  private boolean matchesFilter(@Nullable WriteFilter filter, Operation document) {
    if (filter == null) {
      return true;
    }
    if (matcher == null || document.seqNo() > lastSeqNo) {
      matcher = filters.compileFilter(latestIndex.get(), timeResolver.apply(filter));
    }
    return matcher.matchesDocument(document);
  }

  /**
   * A delete whose routing belongs to another shard would remove that shard's live document from
   * the copy. A reindex with {@code dest.routing} stores such deletes, and so did a live reindex of
   * release 0.2.0.
   */
  private boolean isEffective(
      String id, @Nullable String routing, long deleteMillis, long minMillis) {
    return deleteMillis >= minMillis
        && DocumentRouting.computeShardNumber(index, requireNonNullElse(routing, id))
            == request.shardId().number();
  }

  /** Returns {@code operation} with only those former routings that are {@link #isEffective}. */
  private Operation filterHistory(Operation operation, long minMillis) {
    VersionHistory history = operation.history();
    if (history == null || history.formerRoutings().isEmpty()) {
      return operation;
    }
    return operation.withVersionDetails(
        operation.externalWrite(),
        operation.marker(),
        new VersionHistory(
            history.editCount(),
            history.repeatCount(),
            history.recreatedSeqNo(),
            history.formerRoutings().stream()
                .filter(
                    former ->
                        isEffective(
                            operation.id(), former.routing(), former.elapsedMillis(), minMillis))
                .toList(),
            history.copy()));
  }

  /** Returns a tombstone with only the marker of {@code document}. */
  private static Operation createMarker(Operation document) {
    return new Operation(
            document.primaryTerm(),
            document.seqNo(),
            document.id(),
            document.routing(),
            0,
            null,
            document.mappingVersion(),
            Operation.NO_EXTERNAL_VERSION,
            document.elapsedMillis())
        .withVersionDetails(
            false,
            VersionMarker.ofStamp(StoredDocument.fromOperation(document, false).getStamp()),
            null);
  }

  private static long countOmittedBytes(Operation operation) {
    return operation.omittedValues().stream().mapToLong(value -> value.digest().length()).sum();
  }

  private static Operation filterSource(Operation operation, SourceFilter filter) {
    byte[] source = operation.source();
    return source == null || operation.isPatch()
        ? operation
        : operation.withSource(PartialSource.wrapWhole(filter.filterSource(source)));
  }
}
