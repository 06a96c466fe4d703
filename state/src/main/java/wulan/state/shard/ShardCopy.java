package wulan.state.shard;

import org.jspecify.annotations.Nullable;
import wulan.runtime.NodeId;
import wulan.runtime.codec.Since;
import wulan.state.ClusterState;
import wulan.state.node.EarlierBoot;
import wulan.state.node.NodeInfo;
import wulan.state.witness.WalWitnesses;

/**
 * One copy of a shard on one node.
 *
 * @param allocationId unique among all copies that the shard has ever had
 * @param inSyncBootId the stored form of {@link #getSyncState} (its sign) and {@link
 *     #getInSyncBootId} (its magnitude). Only this class interprets it
 * @param replacedAllocationId the copy to retire once this one is in sync (a relocation), or 0
 * @param retiring whether the primary must remove this in-sync copy, which is then dropped
 * @param unconfirmed whether this first and only primary of a shard has yet to confirm its
 *     assignment, before which it commits nothing
 */
public record ShardCopy(
    long allocationId,
    NodeId nodeId,
    long inSyncBootId,
    long replacedAllocationId,
    @Since(3) boolean retiring,
    @Since(3) boolean unconfirmed) {
  /** A copy's membership in the in-sync set. */
  public enum SyncState {
    /** The copy can lack acknowledged writes. */
    OUT_OF_SYNC,
    /** The process {@link #getInSyncBootId} has stored every acknowledged write. */
    IN_SYNC,
    /** In sync, but inactive until the failed store of this last copy is open again. */
    STORE_FAILED
  }

  /** Describes a copy that is neither retiring nor unconfirmed. */
  public ShardCopy(long allocationId, NodeId nodeId, long inSyncBootId, long replacedAllocationId) {
    this(allocationId, nodeId, inSyncBootId, replacedAllocationId, false, false);
  }

  public SyncState getSyncState() {
    if (inSyncBootId == 0) {
      return SyncState.OUT_OF_SYNC;
    }
    return inSyncBootId > 0 ? SyncState.IN_SYNC : SyncState.STORE_FAILED;
  }

  /** Returns the boot ID under which the copy entered the in-sync set, or 0 if it is not in it. */
  public long getInSyncBootId() {
    return Math.abs(inSyncBootId);
  }

  public boolean isInSync() {
    return getSyncState() != SyncState.OUT_OF_SYNC;
  }

  /** Returns whether the copy has been in sync without a restart of the process {@code bootId}. */
  public boolean isInSyncSince(long bootId) {
    return getInSyncBootId() == bootId;
  }

  /** Returns whether the copy is in sync in the process {@code bootId}, with a working store. */
  public boolean isVerifiedIn(long bootId) {
    return getSyncState() == SyncState.IN_SYNC && isInSyncSince(bootId);
  }

  /** Returns whether the copy is verified in the process that is online on its node. */
  public boolean isActive(ClusterState state) {
    NodeInfo node = state.getNode(nodeId);
    return node != null && node.online() && isVerifiedIn(node.identity().bootId());
  }

  /** Returns whether the registered process of its node lacks what this in-sync copy has stored. */
  public boolean isOnOldDisk(ClusterState state) {
    NodeInfo node = state.getNode(nodeId);
    return node != null
        && isInSync()
        && node.getDiskStatus(getInSyncBootId()) == EarlierBoot.DiskStatus.OLD;
  }

  /**
   * Returns the witnesses that can know of more writes than this in-sync copy has after a restart.
   * Returns null if there are none, or if a clean shutdown or a comparison has made them needless.
   */
  public @Nullable WalWitnesses findUnreadWitnesses(ClusterState state) {
    NodeInfo node = state.getNode(nodeId);
    if (node == null) {
      return null;
    }
    boolean stoppedCleanly =
        isInSyncSince(node.identity().bootId())
            ? node.hasStoppedCleanly()
            : node.getDiskStatus(getInSyncBootId()) == EarlierBoot.DiskStatus.COMPLETE;
    return stoppedCleanly ? null : node.findWalWitnesses(getInSyncBootId());
  }

  /** Returns this copy as {@link SyncState#IN_SYNC} in the process {@code bootId}. */
  public ShardCopy markInSync(long bootId) {
    return new ShardCopy(allocationId, nodeId, bootId, replacedAllocationId);
  }

  public ShardCopy markOutOfSync() {
    return new ShardCopy(allocationId, nodeId, 0, replacedAllocationId);
  }

  /** Returns this in-sync copy as {@link SyncState#STORE_FAILED}. */
  public ShardCopy markStoreFailed() {
    return new ShardCopy(
        allocationId, nodeId, -getInSyncBootId(), replacedAllocationId, retiring, unconfirmed);
  }

  public ShardCopy withRetiring(boolean newRetiring) {
    return new ShardCopy(
        allocationId, nodeId, inSyncBootId, replacedAllocationId, newRetiring, unconfirmed);
  }

  public ShardCopy withUnconfirmed(boolean newUnconfirmed) {
    return new ShardCopy(
        allocationId, nodeId, inSyncBootId, replacedAllocationId, retiring, newUnconfirmed);
  }

  /** Returns this copy as one that replaces no other. */
  public ShardCopy endRelocation() {
    return withReplacedAllocationId(0);
  }

  public ShardCopy withReplacedAllocationId(long replacedId) {
    return new ShardCopy(allocationId, nodeId, inSyncBootId, replacedId, retiring, unconfirmed);
  }
}
