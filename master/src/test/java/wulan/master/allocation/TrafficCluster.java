package wulan.master.allocation;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import wulan.runtime.IndexUuid;
import wulan.runtime.NodeId;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.admin.ReplicaAdviceRequest;
import wulan.state.index.IndexSettings;
import wulan.state.node.NodeInfo;
import wulan.state.settings.ClusterSettings;

/** Three zones with 60 copies a node, in indices of 100 shards and one replica, under traffic. */
record TrafficCluster(ModelMaster master, List<NodeInfo> nodes, ZipfTraffic traffic) {
  static final int FULL_SHARD_SIZE = 170_000;
  static final int SMALL_SHARD_SIZE = 850;

  /** With fewer samples, their noise raises the maximum over the nodes by up to a third. */
  private static final int SAMPLE_FACTOR = 10;

  static final long DOCUMENT_BYTES = 7000;

  static TrafficCluster createCluster(int nodeCount, int nodesPerHost, int documentsPerShard) {
    return createCluster(new ModelMaster(1), nodeCount, nodesPerHost, documentsPerShard);
  }

  /** Has the grids that an earlier release gives to small shards, and keeps them until traffic. */
  static TrafficCluster createGridCluster(int nodeCount, int nodesPerHost, int documentsPerShard) {
    ModelMaster master = new ModelMaster(1);
    List<NodeInfo> nodes = master.addNodes(nodeCount, 3, nodesPerHost);
    List<IndexUuid> indices = new ArrayList<>();
    for (int i = 0; i < nodeCount * 60 / 200; i++) {
      indices.add(master.createGridIndex("listings-" + i));
    }
    master.setShardBytes(documentsPerShard * DOCUMENT_BYTES);
    Collections.shuffle(indices, new SplittableRandom(1));
    return new TrafficCluster(master, nodes, new ZipfTraffic(indices, documentsPerShard));
  }

  /**
   * The shards have reached their size before the traffic, and the moves for that are forgotten.
   */
  static TrafficCluster createCluster(
      ModelMaster master, int nodeCount, int nodesPerHost, int documentsPerShard) {
    master.setShardBytes(documentsPerShard * DOCUMENT_BYTES);
    List<NodeInfo> nodes = master.addNodes(nodeCount, 3, nodesPerHost);
    List<IndexUuid> indices = new ArrayList<>();
    for (int i = 0; i < nodeCount * 60 / 200; i++) {
      indices.add(master.createIndex("listings-" + i, 100, 1));
    }
    master.runUntilSettled();
    master.recoveryCount = 0;
    Collections.shuffle(indices, new SplittableRandom(1));
    return new TrafficCluster(master, nodes, new ZipfTraffic(indices, documentsPerShard));
  }

  /** Returns the number of copies that have moved until the placement has settled. */
  int runUntilSettled() {
    traffic.runUntilSettled(master);
    return takeMoveCount();
  }

  /** Returns the number of copies that have moved since the last call. */
  int takeMoveCount() {
    int moveCount = master.recoveryCount;
    master.recoveryCount = 0;
    return moveCount;
  }

  ZipfTraffic.Outcome measureLoad() {
    return traffic.measureLoad(master.getState(), SAMPLE_FACTOR);
  }

  /** Returns the hottest node's load after the worst loss of one of the 10 hottest nodes. */
  double measureMaxLoadAfterLoss() {
    double maxLoad = 0;
    for (NodeId nodeId : measureLoad().nodesByLoad().subList(0, 10)) {
      StateBuilder loss = new StateBuilder(master.getState());
      loss.applyChange(
          new StateChange.PutNode(
              requireNonNull(master.getState().getNode(nodeId)).withStatus(false, 0)));
      maxLoad = Math.max(maxLoad, traffic.measureLoad(loss.getState(), SAMPLE_FACTOR).maxLoad());
    }
    return maxLoad;
  }

  long countCopies(List<NodeInfo> holders) {
    return holders.stream()
        .mapToLong(node -> Placements.countCopies(master.getState(), node))
        .sum();
  }

  List<NodeInfo> listZoneNodes(String zone) {
    return nodes.stream().filter(node -> node.zone().equals(zone)).toList();
  }

  void drainNodes(List<NodeInfo> drainedNodes) {
    master.putClusterSetting(
        ClusterSettings.EXCLUDED_NAMES.key(),
        drainedNodes.stream().map(NodeInfo::name).collect(Collectors.joining(",")));
  }

  List<ReplicaAdviceRequest.Advice> listAdvice() {
    return master.queryMaster(new ReplicaAdviceRequest()).advice();
  }

  void followAdvice() {
    listAdvice()
        .forEach(
            advice ->
                master.putIndexSetting(
                    advice.index(),
                    IndexSettings.REPLICA_COUNT.key(),
                    advice.recommendedReplicaCount()));
  }
}
