package wulan.replication.protocol;

import java.util.List;
import wulan.replication.Operation;
import wulan.runtime.Message;
import wulan.runtime.codec.TypeId;

/**
 * The result of a {@link ScanRequest}.
 *
 * @param operations with whole sources
 * @param scannedSeqNo where the next request continues
 * @param lastSeqNo the last operation of the store. The scan is complete once {@code scannedSeqNo}
 *     has reached it
 * @param droppedSeqNo the store has dropped no tombstone above this sequence number
 */
@TypeId(7342)
public record ScanResponse(
    List<Operation> operations, long scannedSeqNo, long lastSeqNo, long droppedSeqNo)
    implements Message {}
