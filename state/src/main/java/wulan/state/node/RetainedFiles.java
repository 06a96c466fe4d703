package wulan.state.node;

import wulan.runtime.NodeId;

/**
 * Files of a shard that a node keeps because they hold operations that the primary lacks. Those can
 * be acknowledged writes, so only an operator promotes or discards them.
 *
 * @param bootId the process that holds them. The entry ends with it, because the next process can
 *     have another disk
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
