package wulan.state.backup;

import java.util.SortedMap;
import java.util.TreeMap;
import wulan.runtime.NodeId;
import wulan.state.ClusterState;

/**
 * The identity of a cluster in its repositories. A cluster that starts from copied data directories
 * has the UUID of the original, so it takes a new ID, and owns none of the earlier snapshots.
 *
 * @param id 0 until a fingerprint changes
 * @param fingerprints for each master, a hash of its address and the identity of its directory
 */
public record SnapshotOwner(long id, SortedMap<NodeId, Long> fingerprints) {

  static final SnapshotOwner INITIAL = new SnapshotOwner(0, new TreeMap<>());

  /** Returns the ID under which the cluster of {@code state} registers its snapshots. */
  public static long getId(ClusterState state) {
    long id = state.backups().owner().id;
    return id == 0 ? state.clusterUuid() : id;
  }

  /**
   * Returns whether a changed fingerprint of {@code nodeId} can be recorded. A follower waits while
   * a snapshot runs, so that it still ends that snapshot if it is elected.
   */
  public static boolean canRecordRelocation(ClusterState state, NodeId nodeId) {
    return nodeId.equals(state.masterId())
        || state.backups().listRuns(BackupRun.Snapshot.class).isEmpty();
  }
}
