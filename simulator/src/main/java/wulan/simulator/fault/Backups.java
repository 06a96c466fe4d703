package wulan.simulator.fault;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.replication.ReplicationService;
import wulan.runtime.NodeIdentity;
import wulan.simulation.SimulatedDisk;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedCluster;
import wulan.simulator.cluster.SimulatedNode;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;
import wulan.state.node.NodeReport;

/**
 * Takes copies of disks at random times, and knows which of them the masters can tell from the
 * current disk.
 */
final class Backups {
  /** Observations are 500 ms apart; this many cover a heartbeat and the masters' storing of it. */
  private static final int FAULT_FREE_OBSERVATION_COUNT = 4;

  /**
   * A copy of a disk.
   *
   * @param processes those that had run on the machine by then
   * @param walPosition no less than the end of the WAL in the copy
   */
  record Backup(SimulatedDisk disk, List<NodeIdentity> processes, long walPosition) {}

  private final SimulatedCluster cluster;
  private final Map<SimulatedNode, Backup> backups = new HashMap<>();
  private final Deque<Map<NodeIdentity, Long>> faultFreeWalPositions = new ArrayDeque<>();
  private Map<NodeIdentity, Long> storedWalPositions = Map.of();

  Backups(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /**
   * {@code faultFree} is whether the cluster has been healthy and without faults since the previous
   * call.
   */
  void observeCluster(boolean faultFree) {
    Map<NodeIdentity, Long> positions = new HashMap<>();
    for (SimulatedNode node : cluster.listNodes()) {
      NodeProcess process = node.findProcess();
      ReplicationService replication =
          process == null ? null : process.services().getReplicationService();
      NodeReport report = replication == null ? null : replication.createNodeReport();
      if (process != null && report != null) {
        positions.put(process.getIdentity(), report.walPosition());
      }
      if (!node.listIdentities().isEmpty()
          && cluster.getSimulation().getRandom().nextInt(backups.containsKey(node) ? 40 : 2) == 0) {
        backups.put(
            node,
            new Backup(
                node.getMachine().getDisk().copyDisk(),
                node.listIdentities(),
                report != null && report.oldestPendingSyncNanos() == 0
                    ? report.walPosition()
                    : Long.MAX_VALUE));
      }
    }
    if (!faultFree) {
      faultFreeWalPositions.clear();
      return;
    }
    faultFreeWalPositions.add(positions);
    if (faultFreeWalPositions.size() > FAULT_FREE_OBSERVATION_COUNT) {
      storedWalPositions = faultFreeWalPositions.remove();
    }
  }

  /** Notes that a master has lost its disk, and with it the WAL positions that it had stored. */
  void forgetStoredPositions() {
    storedWalPositions = Map.of();
  }

  @Nullable Backup takeBackup(SimulatedNode node) {
    return backups.remove(node);
  }

  /**
   * Returns whether a later process of {@code node} is registered, or a later WAL position is
   * stored.
   */
  boolean isDetectable(SimulatedNode node, Backup backup, ClusterState state) {
    NodeInfo registered = state.getNode(node.listIdentities().getLast().id());
    return registered != null
        && registered.getId().equals(backup.processes.getLast().id())
        && (!backup.processes.contains(registered.identity())
            || storedWalPositions.getOrDefault(registered.identity(), 0L) > backup.walPosition);
  }
}
