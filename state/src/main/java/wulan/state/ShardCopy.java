package wulan.state;

import wulan.runtime.NodeId;

/**
 * One copy of a shard on one node.
 *
 * @param allocationId unique among all copies that the shard has ever had
 * @param inSyncBootId the boot ID under which the copy entered the in-sync set, or 0 if it is not
 *     in the set. Negated while the last copy's store is failed: in sync, but not active
 * @param replacedAllocationId the copy to retire once this one is in sync (a relocation), or 0
 */
public record ShardCopy(
    long allocationId, NodeId nodeId, long inSyncBootId, long replacedAllocationId) {
  public boolean isInSync() {
    return inSyncBootId != 0;
  }

  /** Returns whether the copy has been in sync without a restart of the process {@code bootId}. */
  public boolean isInSyncSince(long bootId) {
    return Math.abs(inSyncBootId) == bootId;
  }

  /** Returns whether the copy is in sync, and its node is online and has not restarted since. */
  public boolean isActive(ClusterState state) {
    NodeInfo node = state.getNode(nodeId);
    return node != null && node.online() && node.identity().bootId() == inSyncBootId;
  }
}
