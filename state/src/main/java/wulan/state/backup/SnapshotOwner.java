package wulan.state.backup;

import java.util.SortedMap;
import wulan.runtime.NodeId;
import wulan.state.ClusterState;

/**
 * The identity of a cluster in its repositories, as release 0.3.0 recorded it.
 *
 * @param id replaces the cluster's UUID, unless it is 0
 * @param fingerprints ignored; {@link RetentionState} detects a copied cluster
 */
public record SnapshotOwner(long id, SortedMap<NodeId, Long> fingerprints) {

  /** Returns the ID under which the cluster of {@code state} registers its snapshots. */
  public static long getId(ClusterState state) {
    long id = state.backups().retention().ownerId();
    return id == 0 ? state.clusterUuid() : id;
  }
}
