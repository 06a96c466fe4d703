package wulan.simulator.cluster;

import wulan.master.service.MasterService;
import wulan.replication.ReplicationOptions;
import wulan.replication.testing.StoreModel;

/**
 * The nodes of a simulated cluster and their limits.
 *
 * @param dataNodeCount the data nodes, including the masters if {@code mastersHoldData}
 */
public record ClusterShape(
    int masterCount,
    int dataNodeCount,
    boolean mastersHoldData,
    int zoneCount,
    ReplicationOptions replication,
    StoreModel storeModel,
    int entriesPerSnapshot,
    int dataNodesPerHost) {
  /** Describes a cluster with one node on each host. */
  public ClusterShape(
      int masterCount,
      int dataNodeCount,
      boolean mastersHoldData,
      int zoneCount,
      ReplicationOptions replication,
      StoreModel storeModel,
      int entriesPerSnapshot) {
    this(
        masterCount,
        dataNodeCount,
        mastersHoldData,
        zoneCount,
        replication,
        storeModel,
        entriesPerSnapshot,
        1);
  }

  /** Returns this shape with {@code count} dedicated data nodes on each host. */
  public ClusterShape withDataNodesPerHost(int count) {
    return new ClusterShape(
        masterCount,
        dataNodeCount,
        mastersHoldData,
        zoneCount,
        replication,
        storeModel,
        entriesPerSnapshot,
        count);
  }

  /** Returns this shape with {@code count} masters, which are data nodes if {@code holdData}. */
  public ClusterShape withMasters(int count, boolean holdData) {
    return new ClusterShape(
        count,
        dataNodeCount,
        holdData,
        zoneCount,
        replication,
        storeModel,
        entriesPerSnapshot,
        dataNodesPerHost);
  }

  /**
   * Returns three dedicated masters and {@code dataNodeCount} data nodes with small WAL segments.
   */
  public static ClusterShape createShape(int dataNodeCount, int zoneCount) {
    return new ClusterShape(
        3,
        dataNodeCount,
        false,
        zoneCount,
        new ReplicationOptions(16 << 10, 4, 1 << 20, 1 << 20, 24_000, 16_384),
        StoreModel.FREE,
        MasterService.DEFAULT_ENTRIES_PER_SNAPSHOT);
  }
}
