package wulan.replication.store;

import wulan.replication.ReplicationContext;
import wulan.replication.recovery.RecoveryMessages.CommittedHistory;
import wulan.runtime.Nanos;
import wulan.state.shard.ShardRouting;

/**
 * Fails a replica that cannot become a complete copy where it is, so that the master assigns a new
 * one. The files stay until {@link FileRetention} has evidence. Data loop only.
 */
public final class ReplicaMonitor {
  /** How long a copy that is out of sync waits for its node to leave the flood stage. */
  private static final int MAX_FLOOD_STAGE_TICKS =
      (int) (Nanos.ofSeconds(30) / ReplicationContext.TICK_NANOS);

  private final ReplicationContext context;
  private final FileRetention retention;
  private int floodStageTicks;

  public ReplicaMonitor(ReplicationContext context, FileRetention retention) {
    this.context = context;
    this.retention = retention;
  }

  /** Called on each tick while the copy is a replica. */
  public void checkReplica(ShardRouting routing, boolean inSync, StoreDriver driver) {
    boolean blocked =
        !inSync
            && context.diskMonitor.isAtFloodStage()
            && routing.findActivePrimary(context.clusterView.getState()) != null;
    floodStageTicks = blocked ? floodStageTicks + 1 : 0;
    if (floodStageTicks > MAX_FLOOD_STAGE_TICKS) {
      floodStageTicks = 0;
      driver.reportFailure(
          StoreFailures.createRefusal("the copy cannot catch up at the flood stage of its disk"));
    } else if (driver.losses.getLostDocumentCount() > 0 && isEveryCopyActive(routing)) {
      CommittedHistory history = retention.findIntactHistory();
      if (history != null) {
        driver.losses.failIfLostAfter(history.commitPoint());
      }
    }
  }

  /** The replicas are rebuilt one at a time, because each has all other documents intact. */
  private boolean isEveryCopyActive(ShardRouting routing) {
    return routing.listActiveCopies(context.clusterView.getState()).size()
        == routing.copies().size();
  }
}
