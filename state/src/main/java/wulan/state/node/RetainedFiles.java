package wulan.state.node;

import wulan.runtime.NodeId;

/**
 * Files of a shard that a node keeps because they hold operations that the primary lacks. Those can
 * be acknowledged writes, so only an operator promotes or discards them.
 *
 * @param bootId the process that has reported them. The next one can have another disk, so it
 *     reports them again before they can be promoted, and a permission to discard them ends
 * @param lastTerm with {@code lastSeqNo}, the end of their log, if the node has reported it
 * @param discardBeforeTerm 0, or an operator's permission to discard files whose log ends in an
 *     earlier term than this
 */
public record RetainedFiles(
    NodeId nodeId, long bootId, long lastTerm, long lastSeqNo, long discardBeforeTerm) {
  public boolean awaitsOperator() {
    return discardBeforeTerm == 0;
  }
}
