package wulan.lease;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import wulan.state.ClusterState;
import wulan.state.lease.Grantor;
import wulan.state.node.NodeInfo;

/** Chooses the data nodes that grant leases while the voters do not (rule 10). */
final class WitnessSelector {
  /**
   * Acknowledgements stall if more than half of the witnesses fail at once. If a random tenth of
   * the nodes does, that has a probability of 0.003% with 15 witnesses, and of 0.09% with 9.
   */
  static final int MAX_WITNESS_COUNT = 15;

  /** Half of two witnesses survive any one failure, and a single witness does not. */
  private static final int MIN_WITNESS_COUNT = 2;

  private WitnessSelector() {}

  /**
   * Returns witnesses in as many zones and hosts as possible, and among those the {@code current}
   * ones, and then nodes that are not slow. The order is that of their IDs.
   *
   * @param isReplaceable whether an offline witness can leave the group
   * @param needsBalancing whether the given nodes must be balanced even if only two then remain
   */
  static List<Grantor> selectWitnesses(
      ClusterState state,
      List<Grantor> current,
      Predicate<NodeInfo> isReplaceable,
      Predicate<List<NodeInfo>> needsBalancing) {
    Set<Grantor> members = Set.copyOf(current);
    Predicate<NodeInfo> isMember = node -> members.contains(Grantor.createGrantor(node.identity()));
    List<NodeInfo> candidates =
        state.nodes().values().stream()
            .filter(NodeInfo::dataNode)
            .filter(
                node ->
                    isMember.test(node)
                        ? node.online() || !isReplaceable.test(node)
                        : node.online() && !node.shuttingDown())
            .sorted(
                Comparator.comparing(NodeInfo::masterEligible)
                    .thenComparing(isMember.negate()::test)
                    .thenComparing(node -> node.slow() && !isMember.test(node)))
            .toList();
    List<NodeInfo> selected = spreadNodes(candidates);
    if (canBalance(selected, candidates)
        && (listMinority(selected).size() > 1 || needsBalancing.test(selected))) {
      limitLargestDomain(selected);
    }
    current.stream()
        .map(member -> member.findNode(state))
        .filter(Objects::nonNull)
        .filter(node -> node.dataNode() && !selected.contains(node))
        .sorted(Comparator.comparingLong(NodeInfo::statusVersion).reversed())
        .limit(Math.max(0, MIN_WITNESS_COUNT - selected.size()))
        .toList()
        .forEach(selected::add);
    return selected.stream()
        .sorted(Comparator.comparing(NodeInfo::getId))
        .map(node -> Grantor.createGrantor(node.identity()))
        .toList();
  }

  /**
   * Repeatedly takes the first of {@code candidates} whose zone and host have the fewest so far.
   */
  private static List<NodeInfo> spreadNodes(List<NodeInfo> candidates) {
    List<NodeInfo> remaining = new ArrayList<>(candidates);
    List<NodeInfo> selected = new ArrayList<>();
    Map<String, Integer> zoneCounts = new HashMap<>();
    Map<String, Integer> hostCounts = new HashMap<>();
    Comparator<NodeInfo> order =
        Comparator.<NodeInfo>comparingInt(node -> zoneCounts.getOrDefault(node.zone(), 0))
            .thenComparingInt(node -> hostCounts.getOrDefault(getHost(node), 0));
    while (!remaining.isEmpty() && selected.size() < MAX_WITNESS_COUNT) {
      NodeInfo node = Collections.min(remaining, order);
      remaining.remove(node);
      selected.add(node);
      zoneCounts.merge(node.zone(), 1, Integer::sum);
      hostCounts.merge(getHost(node), 1, Integer::sum);
    }
    return selected;
  }

  /**
   * Returns whether one domain has over half of {@code selected}, and its surplus is at most a
   * third of them or {@code candidates} are in two comparable zones.
   */
  static boolean canBalance(List<NodeInfo> selected, List<NodeInfo> candidates) {
    int minorityCount = listMinority(selected).size();
    int surplusCount = selected.size() - 2 * minorityCount;
    return minorityCount > 0
        && (3 * surplusCount <= selected.size() || hasTwoComparableZones(candidates));
  }

  /** Leaves half of {@code selected} in the largest domain, so that its loss stalls nothing. */
  private static void limitLargestDomain(List<NodeInfo> selected) {
    List<NodeInfo> minority = listMinority(selected);
    selected.removeAll(
        selected.stream().filter(node -> !minority.contains(node)).skip(minority.size()).toList());
  }

  /** Returns the {@code nodes} outside a domain that has more than half of them, if one has. */
  static List<NodeInfo> listMinority(List<NodeInfo> nodes) {
    return nodes.stream()
        .collect(Collectors.groupingBy(selectDomainFunction(nodes)))
        .values()
        .stream()
        .filter(domain -> 2 * domain.size() > nodes.size())
        .flatMap(domain -> nodes.stream().filter(node -> !domain.contains(node)))
        .toList();
  }

  /** A node's <em>domain</em> is its zone, or its host if all {@code nodes} are in one zone. */
  static Function<NodeInfo, String> selectDomainFunction(List<NodeInfo> nodes) {
    return nodes.stream().map(NodeInfo::zone).distinct().count() > 1
        ? NodeInfo::zone
        : WitnessSelector::getHost;
  }

  /**
   * Returns whether {@code candidates} are in two zones, and the smaller has at least a quarter of
   * them. Balancing with a smaller zone, such as one node with a mistyped zone, would let two
   * failures stall a cluster of any size.
   */
  private static boolean hasTwoComparableZones(List<NodeInfo> candidates) {
    Map<String, Long> nodeCounts =
        candidates.stream().collect(Collectors.groupingBy(NodeInfo::zone, Collectors.counting()));
    return nodeCounts.size() == 2 && 4 * Collections.min(nodeCounts.values()) >= candidates.size();
  }

  private static String getHost(NodeInfo node) {
    return node.getAddress().host();
  }
}
