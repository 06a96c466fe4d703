package wulan.rest.ui;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.replication.protocol.CopyStats;
import wulan.replication.protocol.CopyStatsResponse;
import wulan.rest.admin.ClusterWarnings;
import wulan.rest.admin.FinalizationGuard;
import wulan.rest.admin.Health;
import wulan.rest.admin.NodeStats;
import wulan.rest.admin.Nodes;
import wulan.rest.admin.WriteStalls;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;

/**
 * The body of {@code /_ui/status}. A node that did not answer is absent from the maps.
 *
 * @param isolation why the serving node lacks a master or the state lease, or null
 * @param nowMillis the wall time of the report
 */
record StatusReport(
    ShardMap map,
    NodeId localNodeId,
    boolean masterReachable,
    @Nullable String isolation,
    Health health,
    WriteStalls writeStalls,
    Map<NodeId, StatusCollector.AppliedVersion> versions,
    Map<NodeId, CopyStatsResponse> copyStats,
    Map<NodeId, NodeStats> nodeStats,
    long nowMillis) {
  private static final int MAX_LISTED_NAME_COUNT = 5;

  ObjectNode renderJson() {
    ClusterState state = map.state();
    // Without a master, the state keeps a failed node online and its copies active.
    List<NodeInfo> unresponsiveNodes =
        Nodes.listOnlineNodes(state).stream()
            .filter(node -> !versions.containsKey(node.getId()))
            .toList();
    int unreachableCount =
        unresponsiveNodes.stream()
            .mapToInt(node -> map.activeCounts().getOrDefault(node.getId(), 0))
            .sum();
    Health shownHealth = unresponsiveNodes.isEmpty() ? health : health.addHealth(Health.DEGRADED);
    ObjectNode json =
        Json.createObject()
            .put("localNode", findNodeName(localNodeId))
            .put("master", masterReachable ? findNodeName(state.masterId()) : null)
            .put("term", state.term())
            .put("version", state.version())
            .put("health", shownHealth.status().getLabel())
            .put("activeCount", health.activeCount() - unreachableCount)
            .put("unreachableCount", unreachableCount)
            .put("recoveringCount", health.initializingCount() + health.relocatingCount())
            .put("unassignedCount", health.unassignedCount());
    listWarnings(unresponsiveNodes).forEach(json.putArray("warnings")::add);
    ArrayNode nodes = json.putArray("nodes");
    for (NodeInfo node : state.nodes().values()) {
      StatusCollector.AppliedVersion applied = versions.get(node.getId());
      nodes
          .addObject()
          .put("name", node.name())
          .put("zone", node.zone())
          .put("masterEligible", node.masterEligible())
          .put("online", node.online())
          .put("version", applied == null ? null : Long.valueOf(applied.version()));
    }
    ArrayNode recoveries = json.putArray("recoveries");
    map.recoveries().forEach(recovery -> renderRecovery(recoveries.addObject(), recovery));
    return json;
  }

  /** Returns one or two sentences for each condition that the panels do not explain. */
  private List<String> listWarnings(List<NodeInfo> unresponsiveNodes) {
    ClusterState state = map.state();
    List<String> warnings = new ArrayList<>();
    if (!masterReachable) {
      warnings.add("No failover is possible: " + isolation + ".");
    } else if (isolation != null) {
      warnings.add("This node serves no client: " + isolation + ".");
    }
    warnings.addAll(writeStalls.reasons());
    addWarning(
        warnings,
        "These nodes did not respond within 1 s, so requests that need their copies wait or fail: %s.",
        unresponsiveNodes.stream().filter(NodeInfo::dataNode).map(NodeInfo::name).toList());
    addMasterWarnings(warnings, unresponsiveNodes);
    for (var shard :
        ClusterWarnings.listRetainingShards(
            state, state.indices().values(), MAX_LISTED_NAME_COUNT)) {
      warnings.add(
          "%s[%d] awaits an operator: %s."
              .formatted(shard.index(), shard.number(), shard.reason()));
    }
    addWarning(
        warnings,
        "These nodes are replaying their logs, so their copies do not serve yet: %s.",
        Nodes.listOnlineNodes(state).stream()
            .filter(NodeInfo::replaying)
            .map(NodeInfo::name)
            .toList());
    if (state.awaitsFinalization()) {
      warnings.add("The upgrade has not ended: " + FinalizationGuard.describeWait(state) + ".");
    }
    addWarning(
        warnings,
        "A disk or an event loop of these nodes is stalled: %s. Check their disks, and restart them.",
        ClusterWarnings.listStalledNodes(state).stream().map(NodeInfo::name).toList());
    addWarning(
        warnings,
        "These shards have lost or corrupt documents: %s. Overwrite or delete those that their nodes' logs name.",
        ClusterWarnings.listDamagedShards(state, state.indices().values()).stream()
            .map(shard -> shard.index() + "[" + shard.number() + "]")
            .toList());
    addWarning(
        warnings,
        "These nodes are slow, and other copies have taken over: %s.",
        Nodes.listOnlineNodes(state).stream().filter(NodeInfo::slow).map(NodeInfo::name).toList());
    addWarning(
        warnings,
        "The disks of these nodes are over 90%% full: %s. Writes are refused at the flood-stage watermark.",
        ClusterWarnings.listNodesWithFullDisk(state, nodeStats));
    addWarning(
        warnings,
        "These policies have no recent complete snapshot: %s.",
        ClusterWarnings.listPoliciesWithOldSnapshot(state, nowMillis));
    if (ClusterWarnings.isUpgradeUnfinalized(state)) {
      warnings.add(
          "The upgrade is not finalized. Some fixes are off until `wulan admin finalize-upgrade`.");
    }
    addWarning(
        warnings,
        "These indices keep the analysis rules of an earlier release until they are reindexed: %s.",
        ClusterWarnings.listIndicesWithOldAnalysis(state.indices().values()));
    return warnings;
  }

  private void addMasterWarnings(List<String> warnings, List<NodeInfo> unresponsiveNodes) {
    List<String> missingNames = ClusterWarnings.listMissingVoters(map.state());
    List<String> unresponsiveNames =
        unresponsiveNodes.stream().filter(NodeInfo::masterEligible).map(NodeInfo::name).toList();
    if (masterReachable) {
      addWarning(
          warnings,
          "These masters are offline or cannot vote: %s. Stop no other master.",
          missingNames);
      addWarning(warnings, "These masters did not respond within 1 s: %s.", unresponsiveNames);
    } else {
      addWarning(
          warnings,
          "These masters do not respond or cannot vote: %s. Start them, or repair their network. Only if most masters have lost their disks, use `force-master`.",
          Stream.concat(missingNames.stream(), unresponsiveNames.stream())
              .distinct()
              .sorted()
              .toList());
    }
  }

  private static void addWarning(List<String> warnings, String format, List<String> names) {
    int omittedCount = names.size() - MAX_LISTED_NAME_COUNT;
    if (!names.isEmpty()) {
      warnings.add(
          format.formatted(
              String.join(", ", names.subList(0, Math.min(names.size(), MAX_LISTED_NAME_COUNT)))
                  + (omittedCount > 0 ? " and " + omittedCount + " more" : "")));
    }
  }

  private void renderRecovery(ObjectNode json, ShardMap.Recovery recovery) {
    CopyStats stats = findStats(recovery, recovery.target());
    CopyStats sourceStats = findStats(recovery, recovery.source());
    CopyStats.Recovery files = stats == null ? null : stats.recovery();
    json.put("index", recovery.view().index().name())
        .put("shard", recovery.view().shardNumber())
        .put("target", recovery.target().name())
        .put("source", files == null ? null : findNodeName(files.source()))
        .put("phase", stats == null ? "waiting" : stats.phase().name().toLowerCase(Locale.ROOT))
        .put("copiedBytes", files == null ? 0 : files.copiedBytes())
        .put("totalBytes", files == null ? 0 : files.totalBytes())
        .put("copiedOperations", stats == null ? 0 : stats.lastSeqNo() + 1)
        .put("totalOperations", sourceStats == null ? 0 : sourceStats.lastSeqNo() + 1)
        .put("elapsedMillis", files == null ? 0 : Nanos.toMillis(files.elapsedNanos()));
  }

  private @Nullable CopyStats findStats(ShardMap.Recovery recovery, @Nullable NodeInfo node) {
    CopyStatsResponse response = node == null ? null : copyStats.get(node.getId());
    return response == null
        ? null
        : response.copies().stream()
            .filter(stats -> stats.shardId().equals(recovery.view().getShardId()))
            .findFirst()
            .orElse(null);
  }

  private @Nullable String findNodeName(@Nullable NodeId nodeId) {
    NodeInfo node = nodeId == null ? null : map.state().getNode(nodeId);
    return node == null ? null : node.name();
  }
}
