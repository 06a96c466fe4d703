package wulan.state.admin;

import wulan.runtime.codec.TypeId;
import wulan.state.MasterRequest;

/** Raises the cluster's format version to the highest that every registered node supports. */
@TypeId(290)
public record FinalizeUpgradeRequest() implements MasterRequest {}
