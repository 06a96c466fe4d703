package wulan.master.allocation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import wulan.master.MasterContext;
import wulan.runtime.Nanos;
import wulan.state.admin.AllocationExplanation;
import wulan.state.admin.AllocationExplanation.NodeDecision;
import wulan.state.admin.ExplainAllocationRequest;
import wulan.state.index.IndexResolver;
import wulan.state.node.NodeReport;
import wulan.state.settings.ClusterSettings;

/** Answers {@code _cluster/allocation/explain} with the rules that the allocator itself applies. */
final class AllocationExplainer {
  private final MasterContext context;
  private final PlacementTracker tracker;
  private final PlacementRules rules;
  private final DemandAssessor assessor;

  AllocationExplainer(
      MasterContext context,
      PlacementTracker tracker,
      PlacementRules rules,
      DemandAssessor assessor) {
    this.context = context;
    this.tracker = tracker;
    this.rules = rules;
    this.assessor = assessor;
  }

  AllocationExplanation explainAllocation(ExplainAllocationRequest request) {
    TrackedShard shard = tracker.findShard(request.shardId());
    if (shard == null) {
      throw IndexResolver.createIndexNotFound(request.shardId().index().toString());
    }
    TrackedShard.Copy copy =
        shard.findCopy(other -> other.node().getId().equals(request.currentNode()));
    var targetTest = rules.createTargetTest(shard, copy);
    List<NodeDecision> nodes = new ArrayList<>();
    for (TrackedNode node :
        tracker.getNodes().stream()
            .sorted(Comparator.comparingInt(other -> other.copyCount))
            .toList()) {
      NodeReport report = context.getNodeReport(node.getId());
      if (node.info.dataNode() && node.info.online()) {
        nodes.add(
            new NodeDecision(
                node.getId(), targetTest.apply(node), report == null ? null : report.diskUsage()));
      }
    }
    boolean hasTarget = nodes.stream().anyMatch(node -> node.rejection() == null);
    ShardDemand.Blocked outcome =
        switch (assessor.assessShard(shard)) {
          case ShardDemand.Blocked blocked -> blocked;
          case ShardDemand.Deferred(long dueNanos, String decision, String reason) ->
              new ShardDemand.Blocked(
                  decision,
                  reason
                      + "; "
                      + Math.ceilDiv(
                          dueNanos - context.getScheduler().getNanos(), Nanos.ofSeconds(1))
                      + " s remain");
          case ShardDemand.AddCopy _ when hasTarget ->
              new ShardDemand.Blocked(
                  "throttled",
                  "waiting for other recoveries, see ["
                      + ClusterSettings.NODE_CONCURRENT_RECOVERIES.key()
                      + "]");
          default ->
              hasTarget
                  ? new ShardDemand.Blocked("yes", "another node can take a copy")
                  : new ShardDemand.Blocked("no", "no node is allowed to take another copy");
        };
    return new AllocationExplanation(
        outcome.decision(),
        outcome.reason(),
        shard.failureCount,
        shard.lastChangeMillis,
        copy == null ? null : rules.findEvictionReason(shard, copy),
        nodes);
  }
}
