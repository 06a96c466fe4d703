package wulan.jobs;

import wulan.api.write.VersionHistory;
import wulan.engineapi.store.Operation;
import wulan.replication.protocol.ScanResponse;

/**
 * What one source shard has of an ID: a document, the header of one that the job does not copy, or
 * a tombstone.
 *
 * @param stream a stream of the shard
 */
record SourceRecord(DocumentJob.JobStream stream, Operation operation) {
  boolean isDocument() {
    return !operation.isDelete() && !ScanResponse.isHeader(operation);
  }

  /** A move within one shard leaves no tombstone, but only a former routing in its record. */
  boolean hasFormerRouting() {
    VersionHistory history = operation.history();
    return history != null && !history.formerRoutings().isEmpty();
  }

  /** Returns whether the record was written after the start of the job. */
  boolean isChanged() {
    return operation.seqNo() > stream.startSeqNo();
  }

  /** Returns the sequence number if the record {@link #isChanged}, or else -1. */
  long getChangeSeqNo() {
    return isChanged() ? operation.seqNo() : -1;
  }
}
