package wulan.master.allocation;

import java.util.List;
import java.util.function.Predicate;
import wulan.master.MasterContext;
import wulan.runtime.Nanos;
import wulan.state.admin.CapacityReport;
import wulan.state.node.NodeReport;

/** Decides whether the cluster can afford the moves that only improve its layout. */
final class ClusterCondition {
  /** A node is overloaded if its data loop, its disk or half of its searches are this late. */
  private static final long OVERLOAD_DELAY_NANOS = Nanos.ofMillis(100);

  private static final long OVERLOAD_MEMORY_NANOS = Nanos.ofSeconds(30);

  /** A few hot nodes are what regrouping is for, so only more than this share prevents it. */
  private static final double MAX_AFFECTED_SHARE = 0.1;

  private final MasterContext context;
  private final PlacementTracker tracker;
  private final PlacementRules rules;
  private boolean strained;

  ClusterCondition(MasterContext context, PlacementTracker tracker, PlacementRules rules) {
    this.context = context;
    this.tracker = tracker;
    this.rules = rules;
  }

  void recordReport(TrackedNode node, CapacityReport report) {
    recordDelay(node, report.medianSearchNanos());
    node.sustainedSearchNanos = Math.min(node.latestSearchNanos, report.medianSearchNanos());
    node.latestSearchNanos = report.medianSearchNanos();
  }

  /** Examines every node. */
  void updateCondition() {
    long nowNanos = context.getScheduler().getNanos();
    List<TrackedNode> nodes = rules.getAvailableNodes();
    for (TrackedNode node : nodes) {
      NodeReport report = context.getNodeReport(node.getId());
      if (report != null) {
        recordDelay(node, report.delayNanos());
        node.recordUptime(report.uptimeNanos(), nowNanos);
      }
    }
    Predicate<TrackedNode> isAffected =
        node -> node.isCold(nowNanos) || nowNanos < node.overloadedUntilNanos;
    strained = nodes.stream().filter(isAffected).count() > MAX_AFFECTED_SHARE * nodes.size();
  }

  /** Returns whether a shard has no primary. */
  boolean isRed() {
    return tracker.getUnavailableShardCount() > 0;
  }

  /** Returns false while the cluster is red, cold or overloaded. */
  boolean allowsRegrouping() {
    return !isRed() && !strained;
  }

  private void recordDelay(TrackedNode node, long delayNanos) {
    if (delayNanos >= OVERLOAD_DELAY_NANOS) {
      node.overloadedUntilNanos = context.getScheduler().getNanos() + OVERLOAD_MEMORY_NANOS;
    }
  }
}
