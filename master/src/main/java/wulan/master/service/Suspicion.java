package wulan.master.service;

import wulan.runtime.NodeId;

/**
 * The failure detector's report that a node has failed. Invalid once the node's status version has
 * changed.
 */
record Suspicion(NodeId nodeId, long statusVersion, String reason) {}
