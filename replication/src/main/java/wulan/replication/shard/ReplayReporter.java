package wulan.replication.shard;

import java.util.HashMap;
import java.util.Map;
import wulan.replication.ReplicationContext;
import wulan.replication.protocol.CopyStats;
import wulan.replication.store.StoreApplier;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.state.MasterClient;
import wulan.state.node.MarkReplayedRequest;
import wulan.state.node.NodeInfo;
import wulan.state.shard.ShardCopy;

/**
 * Tells the master when the in-sync copies of a restarted node can answer searches without waiting
 * for the replay of their logs. Until then their shards are not green. Data loop only.
 */
public final class ReplayReporter {
  private static final long REQUEST_TIMEOUT_NANOS = Nanos.ofSeconds(5);

  private final ReplicationContext context;
  private final LocalCopies copies;

  /** The commit point of each copy when its store was first seen open. */
  private final Map<ShardId, Long> targetSeqNos = new HashMap<>();

  private boolean requestInFlight;

  public ReplayReporter(ReplicationContext context, LocalCopies copies) {
    this.context = context;
    this.copies = copies;
  }

  public void handleTick() {
    NodeInfo node = context.clusterView.getState().findProcess(context.identity);
    if (node == null || !node.replaying() || requestInFlight) {
      return;
    }
    boolean replayed = true;
    for (LocalCopy copy : copies.listCopies()) {
      replayed &= advanceReplay(copy);
    }
    if (replayed) {
      requestInFlight = true;
      context.masterClient.submitRequest(
          new MarkReplayedRequest(),
          MasterClient.Completion.APPLIED_LOCALLY,
          REQUEST_TIMEOUT_NANOS,
          Callback.createCallback(_ -> requestInFlight = false, _ -> requestInFlight = false));
    }
  }

  /**
   * Returns whether the replay has ended. A copy that has failed or is out of sync is not active.
   */
  private boolean advanceReplay(LocalCopy copy) {
    ShardCopy assignment = copy.getAssignment();
    StoreApplier applier = copy.findApplier();
    if (assignment == null || !assignment.isInSync()) {
      return true;
    } else if (applier == null || copy.log.isDamaged()) {
      return copy.getPhase() != CopyStats.Phase.OPENING;
    }
    long seqNo = targetSeqNos.computeIfAbsent(copy.shardId, _ -> copy.log.getCommitPoint());
    applier.requestRefresh(Math.min(seqNo, copy.log.getCommitPoint()));
    return applier.getRefreshedSeqNo() >= Math.min(seqNo, copy.log.getCommitPoint());
  }
}
