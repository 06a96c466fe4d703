package wulan.consensus;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.NodeId;

/**
 * One atomic write to the log file.
 *
 * @param sequence increases with each record; it is the witness mark of this record
 * @param targets where marks are stored from this record on, or null if that is unchanged
 * @param previousTargets the replaced targets, while they may still lack a mark past the change
 * @param snapshot present only in the first record of a file
 * @param entries replace the log from {@code firstIndex} on
 */
record LogRecord(
    long sequence,
    long term,
    @Nullable NodeId votedFor,
    @Nullable MarkTargets targets,
    @Nullable MarkTargets previousTargets,
    @Nullable Snapshot snapshot,
    long firstIndex,
    List<LogEntry> entries) {}
