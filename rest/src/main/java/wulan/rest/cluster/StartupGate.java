package wulan.rest.cluster;

import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.rest.admin.AdminContext;
import wulan.runtime.Nanos;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;

/**
 * Delays the first readiness of a process until the next node can be stopped: its copies are in
 * sync and its master can vote, or they cannot get there without another node or an operator. An
 * open gate stays open, so that no later recovery removes a node from a load balancer. Data loop
 * only.
 */
final class StartupGate {
  private static final Logger LOG = LoggerFactory.getLogger(StartupGate.class);
  private static final long CHECK_INTERVAL_NANOS = Nanos.ofMillis(250);
  private static final int CHECKS_PER_LOG_LINE = 40;

  /**
   * Bounds the wait for an election or a promotion, which may need a node that is not started, and
   * for the shared indexes.
   */
  private static final long STALL_TIMEOUT_NANOS = Nanos.ofSeconds(10);

  private final AdminContext context;
  private long lastProgressNanos;
  private int checkCount;
  private boolean open;

  StartupGate(AdminContext context) {
    this.context = context;
    lastProgressNanos = context.getScheduler().getNanos();
  }

  /** Opens the gate also if no client probes the node. */
  void checkUntilOpen() {
    String reason = findWaitReason();
    if (reason != null) {
      if (++checkCount % CHECKS_PER_LOG_LINE == 0) {
        LOG.info("not ready yet: {}", reason);
      }
      context.getScheduler().scheduleTask(CHECK_INTERVAL_NANOS, this::checkUntilOpen);
    }
  }

  /** Returns what the node waits for, or null once the gate is open. */
  @Nullable String findWaitReason() {
    if (open) {
      return null;
    }
    long nowNanos = context.getScheduler().getNanos();
    ClusterState state = context.clusterView().getState();
    NodeInfo node = state.findProcess(context.runtime().getIdentity());
    if (node == null || !node.online() || !context.hasStateLease()) {
      lastProgressNanos = nowNanos;
      return "the node is joining the cluster";
    }
    String reason = findCatchUp(state, node);
    if (reason != null && context.hasMaster()) {
      lastProgressNanos = nowNanos;
    } else if (reason == null) {
      reason = RestartRules.findPendingPromotion(state, node);
    }
    if (reason == null && context.hasReturningShard().getAsBoolean()) {
      reason = "the node is restoring its shared indexes";
    }
    if (reason != null && nowNanos - lastProgressNanos < STALL_TIMEOUT_NANOS) {
      return reason;
    }
    open = true;
    LOG.info("ready for traffic");
    return null;
  }

  private @Nullable String findCatchUp(ClusterState state, NodeInfo node) {
    String voterWaitReason = context.clusterStats().get().voterWaitReason();
    if (node.replaying()) {
      return "the node is replaying its log";
    } else if (voterWaitReason != null) {
      return "this master cannot vote yet: " + voterWaitReason;
    } else if (RestartRules.replacesVoter(state, node)) {
      return "this master has yet to replace its predecessor as a voter";
    }
    return RestartRules.findMissingCopy(state, node);
  }
}
