package wulan.state.node;

/**
 * How far one process of a node has written. The masters and the node's disk each hold a summary,
 * and comparing the two shows whether the disk is old.
 *
 * @param walPosition the durable end of the WAL, as far as it is known
 * @param shutdownToken a random number that the process chose after its last acknowledgement, or 0
 *     if it did not shut down cleanly
 */
public record BootSummary(long bootId, long walPosition, long shutdownToken) {}
