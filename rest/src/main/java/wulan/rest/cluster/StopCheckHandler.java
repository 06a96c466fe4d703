package wulan.rest.cluster;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import wulan.api.document.WriteOptions;
import wulan.replication.protocol.RequiredCopies;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.ClusterWarnings;
import wulan.rest.admin.Nodes;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.runtime.Json;
import wulan.runtime.NodeId;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.index.IndexState;
import wulan.state.node.NodeInfo;
import wulan.state.shard.ShardCopy;

/**
 * {@code GET /_cluster/stop_check}: whether the cluster keeps its master and every shard keeps
 * serving if the selected nodes are stopped together with SIGTERM. It reserves nothing.
 */
public record StopCheckHandler(AdminContext context) implements RestHandler {
  private static final int MAX_LISTED_SHARDS = 10;

  @Override
  public Action prepareAction(RestRequest request) {
    List<String> nodePatterns = request.getList("nodes");
    List<String> zones = request.getList("zones");
    if (nodePatterns.isEmpty() && zones.isEmpty()) {
      throw WulanException.createIllegalArgument("[nodes] or [zones] must list at least one name");
    }
    return context.prepareAction(
        request,
        true,
        (state, callback) ->
            callback.onSuccess(
                RestResponse.ofJson(
                    200, renderCheck(state, selectNodes(state, nodePatterns, zones)))));
  }

  private static List<NodeInfo> selectNodes(
      ClusterState state, List<String> nodePatterns, List<String> zones) {
    List<NodeInfo> nodes = new ArrayList<>();
    for (String pattern : nodePatterns) {
      nodes.addAll(
          requireMatches(
              state,
              "node [" + pattern + "]",
              node ->
                  Wildcards.matchesPattern(pattern, node.name())
                      || node.getId().toString().equals(pattern)));
    }
    for (String zone : zones) {
      nodes.addAll(requireMatches(state, "zone [" + zone + "]", node -> node.zone().equals(zone)));
    }
    return nodes;
  }

  /** A mistyped name selects nothing, which must not pass as safe. */
  private static List<NodeInfo> requireMatches(
      ClusterState state, String subject, Predicate<NodeInfo> condition) {
    List<NodeInfo> matches = state.nodes().values().stream().filter(condition).toList();
    if (matches.isEmpty()) {
      throw WulanException.createIllegalArgument(subject + " matches no registered node");
    }
    return matches;
  }

  /** Returns the body of the response for {@code selectedNodes}. */
  public static ObjectNode renderCheck(ClusterState state, List<NodeInfo> selectedNodes) {
    Set<NodeId> selectedIds =
        selectedNodes.stream().map(NodeInfo::getId).collect(Collectors.toSet());
    Set<NodeId> remainingIds =
        Nodes.listOnlineNodes(state).stream()
            .filter(node -> !selectedIds.contains(node.getId()) && !node.shuttingDown())
            .map(NodeInfo::getId)
            .collect(Collectors.toSet());
    List<String> reasons =
        Stream.of(
                checkVoters(state, selectedIds, remainingIds),
                checkWitnesses(state, selectedIds, remainingIds),
                checkShards(state, selectedIds, remainingIds))
            .flatMap(stream -> stream)
            .toList();
    ObjectNode json = Json.createObject().put("safe", reasons.isEmpty());
    selectedNodes.stream()
        .map(NodeInfo::name)
        .distinct()
        .sorted()
        .forEach(json.putArray("nodes")::add);
    reasons.forEach(json.putArray("reasons")::add);
    return json;
  }

  private static Stream<String> checkVoters(
      ClusterState state, Set<NodeId> selectedIds, Set<NodeId> remainingIds) {
    List<NodeId> availableIds =
        ClusterWarnings.listAvailableVoters(state).stream().map(NodeInfo::getId).toList();
    long remainingCount = availableIds.stream().filter(remainingIds::contains).count();
    int voterCount = ClusterWarnings.listVoters(state).size();
    return availableIds.stream().anyMatch(selectedIds::contains) && 2 * remainingCount <= voterCount
        ? Stream.of(
            "%d of %d voters would remain, so no master could be elected"
                .formatted(remainingCount, voterCount))
        : Stream.empty();
  }

  private static Stream<String> checkWitnesses(
      ClusterState state, Set<NodeId> selectedIds, Set<NodeId> remainingIds) {
    boolean stopsOnlineNode =
        Nodes.listOnlineNodes(state).stream().anyMatch(node -> selectedIds.contains(node.getId()));
    return stopsOnlineNode && RestartRules.lacksWitnesses(state, remainingIds)
        ? Stream.of(
            "a voter and most of the data nodes that are witnesses of the others would be down, so"
                + " no master could be elected; stop the data nodes first, one at a time")
        : Stream.empty();
  }

  private static Stream<String> checkShards(
      ClusterState state, Set<NodeId> selectedIds, Set<NodeId> remainingIds) {
    List<String> unavailableShards = new ArrayList<>();
    List<String> unwritableShards = new ArrayList<>();
    for (IndexState index : state.indices().values()) {
      int requiredCount = RequiredCopies.resolveCount(WriteOptions.INDEX_DEFAULT, index.metadata());
      for (int number = 0; number < index.shards().size(); number++) {
        List<ShardCopy> copies = index.shards().get(number).listActiveCopies(state);
        if (copies.stream().anyMatch(copy -> selectedIds.contains(copy.nodeId()))) {
          // A primary removes a copy on a slow node at its next long delay, and does not add it
          // again.
          long remainingCount =
              copies.stream()
                  .filter(
                      copy ->
                          remainingIds.contains(copy.nodeId())
                              && RestartRules.canTakeOver(state, copy)
                              && !RestartRules.isOnSlowNode(state, copy))
                  .count();
          if (remainingCount < Math.max(1, requiredCount)) {
            (remainingCount == 0 ? unavailableShards : unwritableShards)
                .add("[" + index.metadata().name() + "][" + number + "]");
          }
        }
      }
    }
    return Stream.concat(
        describeShards(unavailableShards, "no copy that is ready to serve"),
        describeShards(
            unwritableShards, "fewer copies than their [index.write.wait_for_active_shards]"));
  }

  private static Stream<String> describeShards(List<String> shards, String shortage) {
    return shards.isEmpty()
        ? Stream.empty()
        : Stream.of(
            "%d shards would have %s: %s%s"
                .formatted(
                    shards.size(),
                    shortage,
                    shards.stream()
                        .sorted()
                        .limit(MAX_LISTED_SHARDS)
                        .collect(Collectors.joining(", ")),
                    shards.size() > MAX_LISTED_SHARDS ? ", ..." : ""));
  }
}
