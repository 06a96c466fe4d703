package wulan.rest.admin;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import wulan.api.document.WriteOptions;
import wulan.replication.protocol.RequiredCopies;
import wulan.runtime.NodeId;
import wulan.state.ClusterState;
import wulan.state.index.IndexState;
import wulan.state.lease.RemovalFence;
import wulan.state.lease.RollbackBarrier;
import wulan.state.node.NodeInfo;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/**
 * The shards that have a primary, but whose writes time out. Health, the status page and the
 * metrics all report them from here.
 *
 * @param reasons one text for each cause, with its remedy
 */
public record WriteStalls(int shardCount, List<String> reasons) {
  private static final int MAX_LISTED_NAME_COUNT = 10;

  /** {@code stalledVersion} is that of {@link wulan.coordinator.cluster.ClusterStats}. */
  public static WriteStalls findStalls(
      ClusterState state, Collection<IndexState> indices, long stalledVersion) {
    List<String> rollbackNames =
        stalledVersion > 0
            ? RollbackBarrier.listOfflineNames(state, stalledVersion - 1)
            : List.of();
    if (!rollbackNames.isEmpty()) {
      return describeRollbackStall(state, indices, rollbackNames);
    }
    Map<NodeId, String> unfencedNames =
        state.nodes().values().stream()
            .filter(node -> mayHoldLease(node, stalledVersion))
            .collect(Collectors.toMap(NodeInfo::getId, NodeInfo::name));
    SortedSet<String> nodeNames = new TreeSet<>();
    SortedSet<String> indexNames = new TreeSet<>();
    int unfencedCount = 0;
    int shortCount = 0;
    for (IndexState index : indices) {
      int requiredCount = RequiredCopies.resolveCount(WriteOptions.INDEX_DEFAULT, index.metadata());
      if (unfencedNames.isEmpty() && requiredCount <= 1) {
        continue;
      }
      for (ShardRouting routing : index.shards()) {
        if (routing.findActivePrimary(state) == null) {
          continue;
        }
        List<String> names =
            streamAwaitedNodes(routing, stalledVersion)
                .map(unfencedNames::get)
                .filter(Objects::nonNull)
                .toList();
        if (!names.isEmpty()) {
          unfencedCount++;
          nodeNames.addAll(names);
        } else if (routing.listActiveCopies(state).size() < requiredCount) {
          shortCount++;
          indexNames.add(index.metadata().name());
        }
      }
    }
    List<String> reasons = new ArrayList<>();
    if (unfencedCount > 0) {
      reasons.add(
          ("Writes or refreshes of %d shards time out, because their copies on the nodes %s may still"
                  + " answer searches, and too few lease witnesses remain to end that. %s.")
              .formatted(unfencedCount, formatNames(nodeNames), RemovalFence.REMEDY));
    }
    if (shortCount > 0) {
      reasons.add(
          ("Writes to %d shards of the indices %s time out, because they have not enough active"
                  + " copies. Add or start nodes, or lower [index.write.wait_for_active_shards].")
              .formatted(shortCount, formatNames(indexNames)));
    }
    return new WriteStalls(unfencedCount + shortCount, reasons);
  }

  private static WriteStalls describeRollbackStall(
      ClusterState state, Collection<IndexState> indices, List<String> nodeNames) {
    long shardCount =
        indices.stream()
            .flatMap(index -> index.shards().stream())
            .filter(routing -> routing.findActivePrimary(state) != null)
            .count();
    return new WriteStalls(
        (int) shardCount,
        List.of(
            ("Writes or refreshes of %d shards time out, because the nodes %s may still answer searches"
                    + " from a state that force-master has discarded. %s.")
                .formatted(
                    shardCount, formatNames(new TreeSet<>(nodeNames)), RemovalFence.REMEDY)));
  }

  /**
   * Returns whether {@code node} is offline, and neither its mark nor its stop is confirmed. Only
   * the master knows whether a successor at its address proves a stop.
   */
  private static boolean mayHoldLease(NodeInfo node, long stalledVersion) {
    return stalledVersion > 0
        && !node.online()
        && node.cleanShutdown() == null
        && node.statusVersion() >= stalledVersion;
  }

  /** An in-sync copy on an offline node gets its fence at the next write. */
  private static Stream<NodeId> streamAwaitedNodes(ShardRouting routing, long stalledVersion) {
    return Stream.concat(
        routing.copies().stream().filter(ShardCopy::isInSync).map(ShardCopy::nodeId),
        routing.fences().stream()
            .filter(fence -> fence.version() >= stalledVersion)
            .map(RemovalFence::nodeId));
  }

  private static String formatNames(SortedSet<String> names) {
    int omittedCount = names.size() - MAX_LISTED_NAME_COUNT;
    return names.stream().limit(MAX_LISTED_NAME_COUNT).toList()
        + (omittedCount > 0 ? " and " + omittedCount + " more" : "");
  }
}
