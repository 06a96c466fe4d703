package wulan.replication.write;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.api.write.WriteItem;
import wulan.engineapi.document.DocumentProcessor;
import wulan.engineapi.source.PartialSource;
import wulan.engineapi.source.ValueSelector;
import wulan.engineapi.store.CorruptRecordException;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ReadFailedException;
import wulan.engineapi.store.StoredDocument;
import wulan.replication.version.ReplacedRecord;
import wulan.runtime.WulanException;

/**
 * Reads the latest record of an ID as one request sees it: its own operations, then the unapplied
 * operations of the shard, then the store. Each source that it reads counts toward the batch.
 */
final class RecordView {
  private interface RecordRead<T> {
    @Nullable T readRecord() throws IOException;
  }

  /** A write keeps no value of a previous version that is over this many times its own size. */
  private static final int MAX_VERIFIED_SIZE_FACTOR = 4;

  private final WriteResolver.ShardView shard;
  private final BatchBudget budget;
  private final ReplacedRecord.Times times;
  private final Map<String, Operation> operations = new HashMap<>();

  RecordView(WriteResolver.ShardView shard, ReplacedRecord.Times times, BatchBudget budget) {
    this.shard = shard;
    this.times = times;
    this.budget = budget;
  }

  /** Makes {@code operation} visible to the later items of this request. */
  void addOperation(Operation operation) {
    operations.put(operation.id(), operation);
  }

  /** Makes the operations of this request visible to the later requests. */
  void publishOperations() {
    shard.unappliedOperations().putAll(operations);
  }

  @Nullable StoredDocument findRecord(String id) throws IOException {
    Operation operation = findUnapplied(id);
    return operation != null
        ? StoredDocument.fromOperation(operation, false)
        : shard.store().findReplacedVersion(id);
  }

  /** Ignores an expired tombstone, so that the answer does not depend on when merges run. */
  @Nullable StoredDocument findLatest(String id, boolean includeSource) throws IOException {
    Operation operation = includeSource ? readLatest(id, ValueSelector.ALL) : null;
    StoredDocument latest =
        operation != null
            ? StoredDocument.fromOperation(operation, true)
            : includeSource ? null : readUnlessExpired(id, () -> findRecord(id));
    return latest != null && latest.deleted() && isExpired(latest.elapsedMillis()) ? null : latest;
  }

  ReplacedRecord readReplacedRecord(String id, @Nullable Operation head, long seqNo)
      throws IOException {
    return new ReplacedRecord(
        head != null
            ? StoredDocument.fromOperation(head, false)
            : readUnlessExpired(id, () -> findRecord(id)),
        seqNo,
        times);
  }

  @Nullable Operation readLatest(String id, ValueSelector selector) throws IOException {
    return countReadBytes(
        readUnlessExpired(
            id,
            () -> LatestVersions.readOperation(shard.store(), id, findUnapplied(id), selector)));
  }

  Operation restoreValues(Operation head, ValueSelector selector) throws IOException {
    return requireNonNull(
        countReadBytes(LatestVersions.readOperation(shard.store(), head.id(), head, selector)));
  }

  /** Returns the latest operation without its large values if {@code action} is an update. */
  @Nullable Operation readUpdatedHead(String id, WriteItem.Action action) throws IOException {
    return action instanceof WriteItem.Update ? readLatest(id, ValueSelector.NONE) : null;
  }

  /**
   * Returns the live version without its large values, or null if a write must not keep those. A
   * write of the whole document is the way to replace a corrupt value, so each value is verified,
   * unless that would read much more than the {@code sourceLength} bytes that the write has.
   */
  @Nullable Operation findReusableHead(String id, long sourceLength) throws IOException {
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

  DocumentProcessor.@Nullable StoredSource findLiveSource(String id) {
    try {
      StoredDocument latest = findLatest(id, true);
      return latest == null || latest.source() == null
          ? null
          : new DocumentProcessor.StoredSource(latest.source(), latest.mappingVersion());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /**
   * Returns {@code source} with the values that it keeps of {@code head}, or null if one is lost.
   */
  @Nullable PartialSource findWholeSource(PartialSource source, Operation head) throws IOException {
    try {
      return source.isWhole()
          ? source
          : source.restoreValuesFrom(
              ValueSelector.ALL, restoreValues(head, ValueSelector.ALL).getPartialSource());
    } catch (CorruptRecordException _) {
      return null;
    }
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

  private @Nullable Operation countReadBytes(@Nullable Operation operation) {
    budget.addReadSource(operation);
    return operation;
  }
}
