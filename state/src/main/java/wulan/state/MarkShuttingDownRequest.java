package wulan.state;

import wulan.runtime.codec.TypeId;

/** Asks the master to set {@link NodeInfo#shuttingDown} for the sending process. */
@TypeId(203)
public record MarkShuttingDownRequest() implements MasterRequest {}
