package wulan.simulator.check;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import wulan.runtime.NodeId;
import wulan.simulator.cluster.NodeProcess;

/** Checks that a disk which no fault has destroyed keeps what was synced. */
final class DiskChecker {
  private final DamageTracker damage;
  private final Map<NodeId, NodeProcess> processes = new HashMap<>();

  DiskChecker(DamageTracker damage) {
    this.damage = damage;
  }

  void forgetProcess(NodeId nodeId) {
    processes.remove(nodeId);
  }

  void checkRestart(NodeProcess process) {
    NodeProcess previous = processes.put(process.getIdentity().id(), process);
    if (previous != null
        && process.node().isDataNode()
        && !damage.isDamaged(previous.getIdentity().bootId())) {
      Checks.checkCondition(
          getWalPosition(process) >= getWalPosition(previous),
          () -> "P1: " + process.node() + " has lost synced WAL records");
    }
  }

  private static long getWalPosition(NodeProcess process) {
    return requireNonNull(process.services().getReplicationService())
        .createNodeReport()
        .walPosition();
  }
}
