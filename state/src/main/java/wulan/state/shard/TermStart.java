package wulan.state.shard;

/**
 * The start of a term whose primary became the only in-sync copy before it had logged an operation.
 * No log shows such a term, although it proves that the operations of earlier terms after {@code
 * inheritedSeqNo} were never acknowledged.
 *
 * @param inheritedSeqNo the end of the log with which the primary of {@code term} was promoted
 */
public record TermStart(long term, long inheritedSeqNo) {}
