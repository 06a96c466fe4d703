package wulan.rest.admin;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.master.shard.ShardDescriptions;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.snapshot.service.SnapshotSchedules;
import wulan.state.ClusterState;
import wulan.state.UpgradeBlockers;
import wulan.state.backup.SnapshotPolicy;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexState;
import wulan.state.lease.Grantor;
import wulan.state.lease.GrantorGroup;
import wulan.state.node.NodeInfo;

/**
 * Finds the conditions of a cluster state that the counts of copies do not show. Health, the status
 * page and the metrics all report them from here.
 */
public final class ClusterWarnings {
  /** A shard whose copies on {@code nodeNames} have a lost or corrupt document. */
  public record DamagedShard(String index, int number, List<String> nodeNames) {}

  /** A shard with retained files. {@code reason} names the nodes and the operator's commands. */
  public record RetainingShard(String index, int number, String reason) {}

  /** The threshold of the alert WulanDiskFull in deploy/prometheus/alerts.yml. */
  private static final double MIN_FREE_DISK_SHARE = 0.1;

  private ClusterWarnings() {}

  /**
   * Returns the sorted names of the voters that are offline, and of the online masters that cannot
   * vote. A voter that has been forgotten is named by its address.
   */
  public static List<String> listMissingVoters(ClusterState state) {
    Stream<String> offlineNames =
        listVoters(state).stream()
            .filter(voter -> !isOnline(voter.findNode(state)))
            .map(
                voter -> {
                  NodeInfo node = state.getNode(voter.id());
                  return node == null ? voter.address().toString() : node.name();
                });
    Stream<String> waitingNames =
        state.nodes().values().stream()
            .filter(node -> node.online() && node.problems().cannotVote())
            .map(NodeInfo::name);
    return Stream.concat(offlineNames, waitingNames).distinct().sorted().toList();
  }

  /** Returns the online nodes with a stalled component, sorted by name. */
  public static List<NodeInfo> listStalledNodes(ClusterState state) {
    return state.nodes().values().stream()
        .filter(node -> node.online() && node.problems().isStalled())
        .sorted(Comparator.comparing(NodeInfo::name))
        .toList();
  }

  public static List<Grantor> listVoters(ClusterState state) {
    return state.grantors().listCurrentMembers(GrantorGroup.Kind.VOTERS);
  }

  private static boolean isOnline(@Nullable NodeInfo node) {
    return node != null && node.online();
  }

  /** Returns the voters that are online and can vote. */
  public static List<NodeInfo> listAvailableVoters(ClusterState state) {
    return listVoters(state).stream()
        .flatMap(voter -> Stream.ofNullable(voter.findNode(state)))
        .filter(node -> node.online() && !node.problems().cannotVote())
        .toList();
  }

  public static List<DamagedShard> listDamagedShards(
      ClusterState state, Collection<IndexState> indices) {
    List<DamagedShard> shards = new ArrayList<>();
    if (state.nodes().values().stream()
        .allMatch(node -> node.problems().damagedShards().isEmpty())) {
      return shards;
    }
    for (IndexState index : indices) {
      for (int number = 0; number < index.shards().size(); number++) {
        List<NodeInfo> nodes = Health.listDamagedNodes(state, index, number);
        if (!nodes.isEmpty()) {
          shards.add(
              new DamagedShard(
                  index.metadata().name(), number, nodes.stream().map(NodeInfo::name).toList()));
        }
      }
    }
    return shards;
  }

  /** Returns the first {@code maxCount} shards whose retained files await an operator. */
  public static List<RetainingShard> listRetainingShards(
      ClusterState state, Collection<IndexState> indices, int maxCount) {
    List<RetainingShard> shards = new ArrayList<>();
    for (IndexState index : indices) {
      for (int number = 0; number < index.shards().size() && shards.size() < maxCount; number++) {
        if (index.shards().get(number).retainedFiles().isEmpty()) {
          continue;
        }
        String reason =
            ShardDescriptions.explainRetainedFiles(
                state, new ShardId(index.metadata().uuid(), number));
        if (reason != null) {
          shards.add(new RetainingShard(index.metadata().name(), number, reason));
        }
      }
    }
    return shards;
  }

  /** Returns the sorted names of the online nodes whose {@code stats} show a nearly full disk. */
  public static List<String> listNodesWithFullDisk(
      ClusterState state, Map<NodeId, NodeStats> stats) {
    return state.nodes().values().stream()
        .filter(
            node -> {
              NodeStats nodeStats = stats.get(node.getId());
              return node.online()
                  && nodeStats != null
                  && nodeStats.diskUsage().freeBytes()
                      < MIN_FREE_DISK_SHARE * nodeStats.diskUsage().totalBytes();
            })
        .map(NodeInfo::name)
        .sorted()
        .toList();
  }

  /** Returns the names of the policies whose last snapshot has failed or is overdue. */
  public static List<String> listPoliciesWithOldSnapshot(ClusterState state, long nowMillis) {
    return state.backups().policies().values().stream()
        .filter(
            policy ->
                policy.lastFailure() != null
                    || nowMillis > SnapshotSchedules.computeOverdueMillis(policy))
        .map(SnapshotPolicy::name)
        .toList();
  }

  /** Returns whether the cluster still writes an earlier format version than this release's. */
  public static boolean isUpgradeUnfinalized(ClusterState state) {
    return state.version() > 0 && state.formatVersion() < UpgradeBlockers.findTargetVersion(state);
  }

  /** Returns the sorted names of those {@code indices} that keep an earlier release's analysis. */
  public static List<String> listIndicesWithOldAnalysis(Collection<IndexState> indices) {
    return indices.stream()
        .map(IndexState::metadata)
        .filter(IndexMetadata::hasOutdatedAnalysis)
        .map(IndexMetadata::name)
        .sorted()
        .toList();
  }
}
