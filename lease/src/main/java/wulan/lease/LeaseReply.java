package wulan.lease;

import org.jspecify.annotations.Nullable;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;
import wulan.state.StateLineage;

/**
 * A grantor's answer to the {@link LeaseRequest} that the process {@code receiverBootId} sent at
 * {@code sentNanos}.
 *
 * @param requiredVersion the state version that the holder must apply before this reply counts
 * @param position the grantor's applied state
 * @param openedVersion the grantor is open for each witness group up to this version
 * @param openWitnesses the witnesses that the grantor knows to be open, or null if it knows none
 */
@TypeId(4702)
@Since(4)
public record LeaseReply(
    long receiverBootId,
    long sentNanos,
    long requiredVersion,
    StateLineage.Position position,
    @Since(value = 5, droppable = true) long openedVersion,
    @Since(value = 5, droppable = true) @Nullable OpenWitnesses openWitnesses)
    implements Message {}
