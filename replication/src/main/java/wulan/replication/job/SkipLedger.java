package wulan.replication.job;

import static wulan.engineapi.store.JobRecordIds.COUNTED_ROUTING;

import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.api.write.WriteItem;
import wulan.engineapi.store.JobRecordIds;
import wulan.engineapi.store.StoredDocument;
import wulan.replication.job.CursorRecord.Outcome;
import wulan.replication.version.CopyDecision;
import wulan.replication.version.CopyDecision.Counting;

/**
 * Counts each document that the script of a reindex skips once, although the job reads it again
 * when it is moved or recreated.
 *
 * <p>The destination's own record of a skipped ID can belong to a client, so the ledger has its own
 * tombstone for each source index, routing and ID. That tombstone says whether the document is in
 * the job's no-ops, as of a sequence number of the source. Every update is idempotent, so it can
 * precede the operation of its item in the log, and be repeated after a failover.
 */
final class SkipLedger {
  /** Maps the lowest source sequence number, -1, to the lowest version of a record. */
  private static final long VERSION_OFFSET = 2;

  private final WriteItem.AdvanceCursor batch;
  private final JobBatchResolver.ItemResolver resolver;
  private final Consumer<Outcome> writeListener;

  /** {@code writeListener} gets the outcome of each operation that the ledger appends. */
  SkipLedger(
      WriteItem.AdvanceCursor batch,
      JobBatchResolver.ItemResolver resolver,
      Consumer<Outcome> writeListener) {
    this.batch = batch;
    this.resolver = resolver;
    this.writeListener = writeListener;
  }

  /**
   * Records the document and the deletes of {@code item}.
   *
   * @param skipped whether the script has skipped the document
   * @param live the destination's live document with this ID before the item
   */
  void recordItem(
      WriteItem item, boolean skipped, CopyDecision decision, @Nullable StoredDocument live)
      throws IOException {
    WriteItem.Merged copy = (WriteItem.Merged) item.condition();
    boolean hasDocument = item.action() instanceof WriteItem.Index;
    if (!hasDocument && !copy.moved() && !copy.duplicate()) {
      keepOneCount(item, copy);
      return;
    }
    for (WriteItem.RoutingDelete delete : copy.deletes()) {
      if (delete.sourceSeqNo() >= 0
          && !(hasDocument && Objects.equals(delete.routing(), copy.sourceRouting()))) {
        updateRecord(createId(item, delete.routing()), delete.sourceSeqNo(), false);
      }
    }
    if (!hasDocument) {
      return;
    }
    String recordId = createId(item, copy.sourceRouting());
    Counting counting = decision instanceof CopyDecision.Write write ? write.counting() : null;
    if (counting == Counting.BY_RESULT) {
      retractSkip(recordId, copy.sourceSeqNo());
    } else if (skipped
        && !(decision instanceof CopyDecision.Conflict)
        && (counting == Counting.RETRACTION || !isCountedCopy(copy, live))) {
      updateRecord(recordId, copy.sourceSeqNo(), true);
    }
  }

  /** A deleted document keeps the count of its record with the lowest ID, and loses the others. */
  private void keepOneCount(WriteItem item, WriteItem.Merged copy) throws IOException {
    if (copy.deletes().size() < 2) {
      return;
    }
    SortedMap<String, Long> countedSeqNosById = new TreeMap<>();
    for (WriteItem.RoutingDelete delete : copy.deletes()) {
      String recordId = createId(item, delete.routing());
      StoredDocument record = resolver.findRecord(recordId);
      if (delete.sourceSeqNo() >= 0 && record != null && COUNTED_ROUTING.equals(record.routing())) {
        countedSeqNosById.put(recordId, delete.sourceSeqNo());
      }
    }
    countedSeqNosById.pollFirstEntry();
    for (Map.Entry<String, Long> surplus : countedSeqNosById.entrySet()) {
      updateRecord(surplus.getKey(), surplus.getValue(), false);
    }
  }

  /** Returns whether the job has copied, and so counted, an earlier version of the document. */
  private boolean isCountedCopy(WriteItem.Merged copy, @Nullable StoredDocument live) {
    return copy.sourceSeqNo() >= 0
        && (batch.seqNos().length > 0 || copy.rules().readsOneIndex())
        && live != null
        && live.findCopy() != null
        && Objects.requireNonNull(live.findCopy()).jobId() == batch.jobId();
  }

  /** Only a document that has changed during the job can have been read before. */
  private void retractSkip(String recordId, long sourceSeqNo) throws IOException {
    StoredDocument record = sourceSeqNo < 0 ? null : resolver.findRecord(recordId);
    if (record != null && COUNTED_ROUTING.equals(record.routing())) {
      resolver.appendRecord(recordId, null, record.version());
      writeListener.accept(Outcome.EXCLUSION_RETRACTED);
    }
  }

  private void updateRecord(String recordId, long sourceSeqNo, boolean counted) throws IOException {
    StoredDocument record = resolver.findRecord(recordId);
    long version = sourceSeqNo + VERSION_OFFSET;
    if (record != null && record.version() >= version) {
      return;
    }
    resolver.appendRecord(recordId, counted ? COUNTED_ROUTING : null, version);
    boolean wasCounted = record != null && COUNTED_ROUTING.equals(record.routing());
    writeListener.accept(
        counted == wasCounted
            ? Outcome.UNCOUNTED
            : counted ? Outcome.EXCLUDED : Outcome.EXCLUSION_RETRACTED);
  }

  private String createId(WriteItem item, @Nullable String routing) {
    return JobRecordIds.createSkipId(
        batch.jobId(), Objects.requireNonNull(batch.source()).index(), routing, item.id());
  }
}
