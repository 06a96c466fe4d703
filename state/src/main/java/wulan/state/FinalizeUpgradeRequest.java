package wulan.state;

import wulan.runtime.codec.TypeId;

/** Raises the cluster's format version to the highest that every registered node supports. */
@TypeId(290)
public record FinalizeUpgradeRequest() implements MasterRequest {}
