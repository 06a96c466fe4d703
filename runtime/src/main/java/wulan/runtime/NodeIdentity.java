package wulan.runtime;

import wulan.runtime.network.NodeAddress;

/**
 * One run of one node process.
 *
 * @param bootId random for each start of the process, never 0
 * @param address the transport address
 */
public record NodeIdentity(NodeId id, long bootId, NodeAddress address) {}
