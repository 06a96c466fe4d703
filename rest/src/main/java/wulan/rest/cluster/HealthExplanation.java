package wulan.rest.cluster;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import wulan.master.shard.ShardDescriptions;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.ClusterWarnings;
import wulan.rest.admin.CopyView;
import wulan.rest.admin.FinalizationGuard;
import wulan.rest.admin.Health;
import wulan.rest.admin.Nodes;
import wulan.state.ClusterState;
import wulan.state.UpgradeBlockers;
import wulan.state.index.IndexState;
import wulan.state.node.NodeInfo;

/**
 * The fields of {@code _cluster/health} that OpenSearch lacks. Each is absent unless it applies.
 */
record HealthExplanation(AdminContext context, ClusterState state, List<IndexState> indices) {
  private static final int MAX_EXPLAINED_SHARDS = 10;
  private static final int MAX_LISTED_INDICES = 100;

  void renderReasons(ObjectNode json, Health.Status status) {
    renderWaits(json, status);
    context
        .findWriteStalls(state, indices)
        .reasons()
        .forEach(reason -> json.withArrayProperty("stalled_writes").add(reason));
    renderRetainedFiles(json);
    renderLostDocuments(json);
    ClusterWarnings.listMissingVoters(state)
        .forEach(name -> json.withArrayProperty("missing_voters").add(name));
    for (NodeInfo node : ClusterWarnings.listStalledNodes(state)) {
      ObjectNode entry =
          json.withArrayProperty("stalled_nodes").addObject().put("node", node.name());
      node.problems().stalledComponents().forEach(entry.putArray("components")::add);
    }
    for (NodeInfo node : Nodes.listOnlineNodes(state)) {
      if (node.slow()) {
        json.withArrayProperty("slow_nodes").add(node.name());
      }
      if (node.replaying()) {
        json.withArrayProperty("replaying_nodes").add(node.name());
      }
    }
    renderUpgrade(json);
  }

  private void renderWaits(ObjectNode json, Health.Status status) {
    if (!context.hasStateLease() || !context.hasMaster()) {
      addWait(json).put("reason", context.describeIsolation());
    }
    if (context.hasStateLease() && status == Health.Status.RED) {
      CopyView.listCopies(state, indices).stream()
          .filter(copy -> copy.primary() && copy.state() == CopyView.State.UNASSIGNED)
          .limit(MAX_EXPLAINED_SHARDS)
          .forEach(
              copy ->
                  addWait(json)
                      .put("index", copy.index().name())
                      .put("shard", copy.shardNumber())
                      .put(
                          "reason",
                          ShardDescriptions.explainMissingPrimary(state, copy.getShardId())));
    }
    if (state.awaitsFinalization()) {
      addWait(json).put("reason", FinalizationGuard.describeWait(state));
    }
    String voterWaitReason = context.clusterStats().get().voterWaitReason();
    if (voterWaitReason != null && context.hasMaster()) {
      addWait(json).put("reason", "this master cannot vote yet: " + voterWaitReason);
    }
  }

  private static ObjectNode addWait(ObjectNode json) {
    return json.withArrayProperty("waiting_for").addObject();
  }

  private void renderRetainedFiles(ObjectNode json) {
    for (var shard : ClusterWarnings.listRetainingShards(state, indices, MAX_EXPLAINED_SHARDS)) {
      json.withArrayProperty("retained_files")
          .addObject()
          .put("index", shard.index())
          .put("shard", shard.number())
          .put("reason", shard.reason());
    }
  }

  private void renderLostDocuments(ObjectNode json) {
    ClusterWarnings.listDamagedShards(state, indices).stream()
        .limit(MAX_EXPLAINED_SHARDS)
        .forEach(
            shard ->
                json.withArrayProperty("lost_documents")
                    .addObject()
                    .put("index", shard.index())
                    .put("shard", shard.number())
                    .put(
                        "reason",
                        "the copies on the nodes "
                            + shard.nodeNames()
                            + " have lost or corrupt documents; overwrite or delete those that their logs name"));
  }

  /** Neither field changes the status, because a rolling upgrade waits for green at each node. */
  private void renderUpgrade(ObjectNode json) {
    if (ClusterWarnings.isUpgradeUnfinalized(state)) {
      ObjectNode upgrade = json.putObject("unfinalized_upgrade");
      upgrade
          .put("format_version", state.formatVersion())
          .put("max_format_version", UpgradeBlockers.findTargetVersion(state))
          .put(
              "reason",
              "fixes and features that change a format are off until `wulan admin finalize-upgrade`");
      UpgradeBlockers.listBlockers(state).forEach(upgrade.putArray("blockers")::add);
    }
    List<String> names = ClusterWarnings.listIndicesWithOldAnalysis(indices);
    if (!names.isEmpty()) {
      ObjectNode analysis = json.putObject("old_analysis").put("index_count", names.size());
      names.stream().limit(MAX_LISTED_INDICES).forEach(analysis.putArray("indices")::add);
      analysis.put(
          "reason",
          "these indices keep the analysis rules of an earlier release; reindex them to get the current ones");
    }
  }
}
