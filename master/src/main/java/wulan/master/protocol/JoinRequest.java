package wulan.master.protocol;

import wulan.runtime.codec.TypeId;
import wulan.state.MasterRequest;
import wulan.state.NodeInfo;

/**
 * Registers the sending process, or brings it online again.
 *
 * @param registeredBootId the boot that the sender saw registered under its node ID, or 0. The join
 *     is conditional on it, so that a delayed join of an earlier process cannot win.
 * @param diskHasRegisteredBoot whether the sender's disk records that boot
 * @param walPosition the end of the WAL as found at startup
 */
@TypeId(506)
public record JoinRequest(
    NodeInfo node,
    long clusterUuid,
    long registeredBootId,
    boolean diskHasRegisteredBoot,
    long walPosition)
    implements MasterRequest {}
