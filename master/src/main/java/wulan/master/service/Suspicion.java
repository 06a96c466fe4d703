package wulan.master.service;

import wulan.runtime.NodeId;

/** The failure detector's verdict on a node. Void once the node's status version has changed. */
record Suspicion(NodeId nodeId, long statusVersion, String reason) {}
