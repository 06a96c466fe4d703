package wulan.replication.protocol;

import java.util.List;
import wulan.api.job.JobPosition;
import wulan.engineapi.source.PartialSource;
import wulan.engineapi.store.Operation;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;

/**
 * The result of a {@link ScanRequest}.
 *
 * @param operations with whole sources, unless they are headers
 * @param end where the next request continues
 * @param complete whether the scan has reached the end of its selection
 * @param droppedSeqNo the store has dropped no tombstone above this sequence number; -1 for a
 *     selection of documents
 */
@TypeId(7342)
public record ScanResponse(
    List<Operation> operations, JobPosition end, boolean complete, long droppedSeqNo)
    implements Message {
  /** Returns {@code document} with an empty source. */
  public static Operation createHeader(Operation document) {
    return document.withSource(PartialSource.wrapWhole(new byte[0]));
  }

  /** Returns whether {@code operation} is a live document whose source was not requested. */
  public static boolean isHeader(Operation operation) {
    byte[] source = operation.source();
    return source != null && source.length == 0;
  }
}
