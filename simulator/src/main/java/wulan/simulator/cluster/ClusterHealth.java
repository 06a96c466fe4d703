package wulan.simulator.cluster;

import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import wulan.coordinator.cluster.ClusterStats;
import wulan.master.service.MasterStats;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.state.ClusterState;
import wulan.state.index.IndexState;
import wulan.state.node.NodeInfo;
import wulan.state.shard.ShardRouting;

/**
 * Says what keeps a simulated cluster from being fully recovered. Each method returns null if
 * nothing does.
 */
public final class ClusterHealth {
  private final SimulatedCluster cluster;

  public ClusterHealth(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /**
   * Requires every master to run, to be one of exactly these voters, and to have the latest state.
   */
  public @Nullable String findMasterProblem() {
    NodeProcess leader = cluster.findLeader();
    Set<NodeId> masterIds = new TreeSet<>();
    for (SimulatedNode master : cluster.listMasters()) {
      if (master.findProcess() == null) {
        return master + " is not running";
      }
      masterIds.add(master.getProcess().getIdentity().id());
    }
    for (SimulatedNode master : cluster.listMasters()) {
      MasterStats stats = master.getProcess().getMasterStats();
      if (leader == null
          || !leader.getIdentity().id().equals(stats.masterId())
          || stats.committedVersion() != leader.getMasterStats().committedVersion()
          || !masterIds.equals(new TreeSet<>(stats.voters()))) {
        return master
            + " has not caught up with a leader: "
            + stats.status()
            + ", voters "
            + stats.voters();
      }
    }
    return null;
  }

  /** Requires every running node to be online, with a state lease and the leader's latest state. */
  public @Nullable String findNodeProblem() {
    NodeProcess leader = cluster.findLeader();
    if (leader == null) {
      return "there is no leader";
    }
    for (NodeProcess process : cluster.listProcesses()) {
      NodeInfo info = process.getState().getNode(process.getIdentity().id());
      if (info == null || !info.online() || !info.identity().equals(process.getIdentity())) {
        return process.node() + " has not joined";
      }
      ClusterStats stats = process.services().getClusterService().getStats();
      if (!stats.leaseValid()
          || process.getState().version() != leader.getMasterStats().committedVersion()) {
        return process.node() + " has no lease on the latest state: " + stats;
      }
    }
    return null;
  }

  /** Requires every online node to have replayed its logs. */
  public static @Nullable String findReplayProblem(ClusterState state) {
    return state.nodes().values().stream()
        .filter(node -> node.online() && node.replaying())
        .map(node -> node.name() + " has not replayed its logs")
        .findFirst()
        .orElse(null);
  }

  /** Requires the shards that {@code required} selects to have exactly their copies, all active. */
  public static @Nullable String findShardProblem(ClusterState state, Predicate<ShardId> required) {
    for (IndexState index : state.indices().values()) {
      for (int number = 0; number < index.shards().size(); number++) {
        ShardId shardId = new ShardId(index.metadata().uuid(), number);
        ShardRouting routing = index.shards().get(number);
        int copyCount = 1 + index.metadata().replicaCount();
        if (required.test(shardId)
            && (routing.findActivePrimary(state) == null
                || routing.copies().size() != copyCount
                || routing.listActiveCopies(state).size() != copyCount)) {
          return "shard " + shardId + " lacks " + copyCount + " active copies: " + routing;
        }
      }
    }
    return null;
  }
}
