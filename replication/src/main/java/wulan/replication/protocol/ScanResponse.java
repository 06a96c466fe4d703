package wulan.replication.protocol;

import java.util.List;
import wulan.api.job.JobPosition;
import wulan.engineapi.source.PartialSource;
import wulan.engineapi.store.Operation;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;

/**
 * The result of a {@link ScanRequest}.
 *
 * @param operations with whole sources, unless they are headers or the selection omits values
 * @param end where the next request continues
 * @param complete whether the scan has reached the end of its selection
 * @param droppedSeqNo the store has dropped no tombstone above this sequence number; -1 for a
 *     selection of documents
 * @param lastSeqNo the end of the shard's log before the scan
 */
@TypeId(7342)
public record ScanResponse(
    List<Operation> operations,
    JobPosition end,
    boolean complete,
    long droppedSeqNo,
    @Since(value = 4, defaultValue = "9223372036854775807", droppable = true) long lastSeqNo)
    implements Message {
  public ScanResponse withOperations(
      List<Operation> newOperations, JobPosition newEnd, boolean newComplete) {
    return new ScanResponse(newOperations, newEnd, newComplete, droppedSeqNo, lastSeqNo);
  }

  /** Returns {@code document} with an empty source. */
  public static Operation createHeader(Operation document) {
    return document.withSource(PartialSource.wrapWhole(new byte[0]));
  }

  /** Returns whether {@code operation} is a live document whose source was not requested. */
  public static boolean isHeader(Operation operation) {
    byte[] source = operation.source();
    return source != null && source.length == 0;
  }

  /** Estimates the heap of the operations. */
  public long estimateBytes() {
    return operations.stream().mapToLong(Operation::estimateBytes).sum();
  }
}
