package wulan.simulator.check;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.simulator.cluster.NodeProcess;
import wulan.state.ShardCopy;
import wulan.state.ShardRouting;

/**
 * Checks that a disk which no fault has destroyed keeps what was synced, and is never taken for an
 * old or damaged one.
 */
final class DiskChecker {
  private final DamageTracker damage;
  private final Map<NodeId, NodeProcess> processes = new HashMap<>();

  DiskChecker(DamageTracker damage) {
    this.damage = damage;
  }

  void checkRestart(NodeProcess process) {
    NodeProcess previous = processes.put(process.getIdentity().id(), process);
    if (previous != null
        && process.node().isDataNode()
        && !damage.isDamaged(previous.getIdentity().bootId())) {
      Checks.check(
          getWalPosition(process) >= getWalPosition(previous),
          () -> "P1: " + process.node() + " has lost synced WAL records");
    }
  }

  /** A restarted copy that leaves the in-sync set without a primary was found old or damaged. */
  void checkRouting(ShardId shardId, ShardRouting before, ShardRouting after) {
    for (ShardCopy copy : before.copies()) {
      Checks.check(
          !damage.isIntact(copy) || after.copies().stream().anyMatch(ShardCopy::isInSync),
          () ->
              "P2: shard "
                  + shardId
                  + " lost its last in-sync copy, whose disk is intact: "
                  + copy);
    }
  }

  private static long getWalPosition(NodeProcess process) {
    return requireNonNull(process.services().getReplicationService())
        .createNodeReport()
        .walPosition();
  }
}
