package wulan.lease;

import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;
import wulan.state.StateLineage;

/**
 * From a holder to a grantor, on the control lane.
 *
 * @param sentNanos the start of the round, by the holder's clock
 * @param position the holder's applied state
 */
@TypeId(4701)
@Since(4)
public record LeaseRequest(long clusterUuid, long sentNanos, StateLineage.Position position)
    implements Message {}
