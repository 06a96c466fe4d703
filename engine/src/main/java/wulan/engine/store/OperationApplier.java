package wulan.engine.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wulan.engine.document.IndexSchema;
import wulan.engine.store.file.StoreDirectory;
import wulan.engine.store.segment.IndexedSourceReader;
import wulan.engine.store.segment.SegmentList;
import wulan.engine.store.segment.StoredRecord;
import wulan.engine.store.segment.StoredValue;
import wulan.engine.store.segment.TailSegment;
import wulan.engine.store.segment.UnchangedVectors;
import wulan.engine.store.shared.ShardFeed;
import wulan.engine.store.tail.AnalyzedDocument;
import wulan.engine.store.value.ValueAppender;
import wulan.engine.store.value.ValueReference;
import wulan.engine.store.value.ValueScanner;
import wulan.engineapi.source.OmittedValue;
import wulan.engineapi.source.PartialSource;
import wulan.engineapi.source.ValueDigest;
import wulan.engineapi.source.ValueSelector;
import wulan.engineapi.store.CorruptRecordException;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ReadFailedException;
import wulan.runtime.disk.CorruptDataException;

/**
 * Turns operations into records of the tail. It appends the large values that an operation
 * contains, and keeps the references of those that it omits.
 *
 * @param segments the store's current list, which changes when {@code appender} starts a file
 * @param skipsCorruptValues whether an operation is applied although the previous version of its
 *     document is corrupt; see {@link IndexedSourceReader}
 * @param isSoleCopy whether no other copy can have the values that a corrupt record refers to
 */
record OperationApplier(
    Supplier<SegmentList> segments,
    StoreDirectory directory,
    ValueAppender appender,
    boolean skipsCorruptValues,
    BooleanSupplier isSoleCopy,
    ShardFeed feed) {
  /**
   * What an operation keeps of the previous version of its document.
   *
   * @param source the operation's source, which omits only {@code values}; null for a delete
   * @param values the large values of the previous version
   */
  private record Base(
      @Nullable PartialSource source, List<StoredValue> values, UnchangedVectors vectors) {}

  /** Returns {@code operations} without those that the next one of their ID does not depend on. */
  static List<Operation> coalesceOperations(List<Operation> operations) {
    if (operations.size() == 1) {
      return operations;
    }
    Map<String, Operation> successors = HashMap.newHashMap(operations.size());
    List<Operation> required = new ArrayList<>(operations.size());
    for (Operation operation : operations.reversed()) {
      Operation successor = successors.get(operation.id());
      if (successor == null || !omitsAllValuesOf(operation, successor)) {
        successors.put(operation.id(), operation);
        required.add(operation);
      }
    }
    return required.reversed();
  }

  /** Returns the bytes of the values that {@code operation} has made garbage. */
  long applyOperation(Operation operation, TailSegment tail, IndexSchema schema)
      throws IOException {
    SegmentList.Location previous = segments.get().findRecord(operation.id());
    Base base;
    try {
      base = readBase(operation, previous, schema);
    } catch (CorruptRecordException | ReadFailedException exception) {
      boolean mayLoseValues =
          exception instanceof CorruptRecordException
              && skipsCorruptValues
              && isSoleCopy.getAsBoolean();
      if (operation.isPatch() && !mayLoseValues) {
        throw exception;
      }
      base = recoverBase(operation);
    }
    StoredRecord record;
    if (base.source() == null) {
      record = StoredRecord.createTombstone(operation);
      tail.addTombstone(record);
    } else {
      record = StoredRecord.storeSource(operation, base.source(), base.values(), appender);
      List<AnalyzedDocument> block =
          tail.addWrite(
              record,
              new IndexedSourceReader(
                  schema, segments.get().getValues(), skipsCorruptValues, base.vectors()));
      feed.recordWrite(operation, block, schema);
    }
    if (previous != null && previous.segment().deleteRecord(previous.record())) {
      feed.recordDeletion(previous.segment(), previous.record());
    }
    return countDroppedBytes(base.values(), record.getValues());
  }

  private Base readBase(
      Operation operation, SegmentList.@Nullable Location previous, IndexSchema schema)
      throws IOException {
    List<StoredValue> values =
        previous == null || segments.get().getValues().getFiles().isEmpty()
            ? List.of()
            : previous.readRecord(false).getValues();
    if (operation.isDelete()) {
      return new Base(null, values, UnchangedVectors.NONE);
    }
    PartialSource source = resolvePatch(operation, previous, values);
    return new Base(source, values, UnchangedVectors.findVectors(schema, source, previous));
  }

  /**
   * Searches the value files for the values that {@code operation} omits, because the record that
   * had or referenced them is corrupt. One that is not found is replaced by one whose reads fail.
   */
  private Base recoverBase(Operation operation) throws IOException {
    if (operation.isDelete()) {
      return new Base(null, List.of(), UnchangedVectors.NONE);
    }
    Map<ValueDigest, ValueReference> references =
        new ValueScanner(directory, appender, operation.getPartialSource().collectDigests())
            .copyValues(segments.get().getValues().getFiles());
    List<StoredValue> values = new ArrayList<>();
    for (OmittedValue omitted : operation.getPartialSource().omittedValues()) {
      ValueReference found = references.get(omitted.digest());
      ValueReference reference = found != null ? found : appender.appendLostValue(operation.id());
      values.add(new StoredValue(omitted, reference, operation.seqNo()));
    }
    return new Base(operation.getPartialSource(), values, UnchangedVectors.NONE);
  }

  private static boolean omitsAllValuesOf(Operation operation, Operation successor) {
    return !successor.isPatch()
        || (!operation.isDelete()
            && operation
                .getPartialSource()
                .collectDigests()
                .containsAll(successor.getPartialSource().collectDigests()));
  }

  /** Returns a source that omits only values among {@code previousValues}. */
  private PartialSource resolvePatch(
      Operation write, SegmentList.@Nullable Location previous, List<StoredValue> previousValues)
      throws IOException {
    PartialSource source = write.getPartialSource();
    if (source.isWhole()) {
      return source;
    }
    Set<ValueDigest> missing = source.collectDigests();
    previousValues.forEach(value -> missing.remove(value.omitted().digest()));
    if (missing.isEmpty()) {
      return source;
    }
    // In a segment of layout 2, the values are still inside the previous source.
    StoredRecord base = previous == null ? null : previous.readRecord(true);
    if (base != null && !base.getHeader().isDelete()) {
      source =
          source.restoreValuesFrom(
              ValueSelector.ALL, base.readSource(segments.get().getValues(), ValueSelector.ALL));
    }
    if (!source.isWhole()) {
      throw new CorruptDataException(
          "operation %d omits a value that the stored version of document [%s] lacks"
              .formatted(write.seqNo(), write.id()));
    }
    return source;
  }

  private static long countDroppedBytes(List<StoredValue> previous, List<StoredValue> current) {
    if (previous.isEmpty()) {
      return 0;
    }
    Set<ValueReference> dropped = new HashSet<>();
    previous.forEach(value -> dropped.add(value.reference()));
    current.forEach(value -> dropped.remove(value.reference()));
    return dropped.stream().mapToLong(ValueReference::frameLength).sum();
  }
}
