package wulan.simulator.check;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.simulator.cluster.NodeProcess;
import wulan.state.ClusterState;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/**
 * Checks that every copy in the latest in-sync set has each committed operation on disk (P1). This
 * finds an early commit at once, without waiting for the faults that would turn it into a loss.
 */
final class DurabilityChecker {
  private final Map<NodeId, NodeProcess> processes = new HashMap<>();
  private final Map<ShardId, Long> committedSeqNos = new HashMap<>();

  void addProcess(NodeProcess process) {
    processes.put(process.getIdentity().id(), process);
  }

  /** Raises the shard's known commit point to {@code seqNo}, and checks its running copies. */
  void checkCopies(ClusterState state, ShardId shardId, long seqNo) {
    long committedSeqNo = committedSeqNos.merge(shardId, seqNo, Math::max);
    ShardRouting routing = state.getShard(shardId);
    for (ShardCopy copy : routing == null ? List.<ShardCopy>of() : routing.copies()) {
      NodeProcess process = requireNonNull(processes.get(copy.nodeId()));
      if (process.isRunning() && copy.isVerifiedIn(process.getIdentity().bootId())) {
        long durableSeqNo =
            requireNonNull(process.services().getReplicationService()).getDurableSeqNo(shardId);
        Checks.checkCondition(
            durableSeqNo >= committedSeqNo,
            () ->
                "P1: shard %s has committed seqNo %d, but its in-sync copy on %s is durable only up to %d"
                    .formatted(shardId, committedSeqNo, process.node(), durableSeqNo));
      }
    }
  }
}
