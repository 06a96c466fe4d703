package wulan.replication.protocol;

import java.util.List;
import wulan.api.job.JobPosition;
import wulan.engineapi.store.Operation;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;

/**
 * The result of a {@link ScanRequest}.
 *
 * @param operations with whole sources
 * @param end where the next request continues
 * @param complete whether the scan has reached the end of its selection
 * @param droppedSeqNo the store has dropped no tombstone above this sequence number; -1 for a
 *     selection of documents
 */
@TypeId(7342)
public record ScanResponse(
    List<Operation> operations, JobPosition end, boolean complete, long droppedSeqNo)
    implements Message {}
