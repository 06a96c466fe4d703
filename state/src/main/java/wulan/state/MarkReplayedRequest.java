package wulan.state;

import wulan.runtime.codec.TypeId;

/** Asks the master to clear {@link NodeInfo#replaying} for the sending process. */
@TypeId(28420)
public record MarkReplayedRequest() implements MasterRequest {}
