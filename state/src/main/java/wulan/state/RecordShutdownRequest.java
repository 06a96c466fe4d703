package wulan.state;

import wulan.runtime.codec.TypeId;

/** Stores the summary of the sending process, which acknowledges no further write. */
@TypeId(4127)
public record RecordShutdownRequest(BootSummary summary) implements MasterRequest {}
