package wulan.rest.admin;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import wulan.runtime.network.NodeAddress;
import wulan.state.ClusterState;
import wulan.state.UpgradeBlockers;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexState;
import wulan.state.node.NodeInfo;

/**
 * Finds the conditions of a cluster state that the counts of copies do not show. Health, the status
 * page and the metrics all report them from here.
 */
public final class ClusterWarnings {
  /** A shard whose copies on {@code nodeNames} have a lost or corrupt document. */
  public record DamagedShard(String index, int number, List<String> nodeNames) {}

  private ClusterWarnings() {}

  /**
   * Returns the sorted names of the masters that cannot vote. An offline master counts until it is
   * forgotten, or another one runs at its address.
   */
  public static List<String> listMissingVoters(ClusterState state) {
    List<NodeInfo> masters =
        state.nodes().values().stream().filter(NodeInfo::masterEligible).toList();
    Set<NodeAddress> onlineAddresses =
        masters.stream()
            .filter(NodeInfo::online)
            .map(NodeInfo::getAddress)
            .collect(Collectors.toSet());
    return masters.stream()
        .filter(
            node ->
                node.online()
                    ? node.problems().cannotVote()
                    : !onlineAddresses.contains(node.getAddress()))
        .map(NodeInfo::name)
        .distinct()
        .sorted()
        .toList();
  }

  public static long countAvailableVoters(ClusterState state) {
    return state.nodes().values().stream()
        .filter(node -> node.masterEligible() && node.online() && !node.problems().cannotVote())
        .count();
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

  /** Returns whether the cluster still writes an earlier format version than this release's. */
  public static boolean isUpgradeUnfinalized(ClusterState state) {
    return state.version() > 0 && state.formatVersion() < UpgradeBlockers.findTargetVersion(state);
  }

  /** Returns the sorted names of those {@code indices} that keep an earlier release's analysis. */
  public static List<String> listIndicesWithOldAnalysis(Collection<IndexState> indices) {
    return indices.stream()
        .map(IndexState::metadata)
        .filter(index -> index.analysisVersion() < IndexMetadata.LATEST_ANALYSIS_VERSION)
        .map(IndexMetadata::name)
        .sorted()
        .toList();
  }
}
