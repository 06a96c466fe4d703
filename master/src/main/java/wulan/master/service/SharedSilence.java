package wulan.master.service;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import wulan.runtime.NodeIdentity;
import wulan.state.node.NodeInfo;

/**
 * Interprets the silence that a node shares with its host or with its zone. A host often pauses as
 * a whole and then continues, but the hosts of a zone do not pause together. Control loop only.
 */
final class SharedSilence {
  /** The silence of the nodes of a zone from which it has failed, however late they were. */
  private static final int ZONE_FAILURE_TICKS = 15;

  private static final int MIN_ZONE_HOST_COUNT = 3;

  private final NodeContacts contacts;

  /** The processes whose current silence most of their host has shared at some time. */
  private final Set<NodeIdentity> pausedProcesses = new HashSet<>();

  private final Set<NodeIdentity> zoneFailureProcesses = new HashSet<>();

  SharedSilence(NodeContacts contacts) {
    this.contacts = contacts;
  }

  /** Call it once a tick with all online {@code nodes}. */
  void updateSilences(List<NodeInfo> nodes) {
    Set<NodeIdentity> previouslyPaused = Set.copyOf(pausedProcesses);
    pausedProcesses.clear();
    zoneFailureProcesses.clear();
    for (List<NodeInfo> hostNodes : groupNodes(nodes, SharedSilence::getHost)) {
      List<NodeIdentity> silent =
          hostNodes.stream().map(NodeInfo::identity).filter(contacts::isPaused).toList();
      boolean shared = silent.size() >= 2 && 2 * silent.size() > hostNodes.size();
      silent.stream()
          .filter(process -> shared || previouslyPaused.contains(process))
          .forEach(pausedProcesses::add);
    }
    for (List<NodeInfo> zoneNodes : groupNodes(nodes, NodeInfo::zone)) {
      List<NodeInfo> silent =
          zoneNodes.stream()
              .filter(node -> contacts.getSilenceTicks(node.identity()) > ZONE_FAILURE_TICKS)
              .toList();
      if (4 * silent.size() > 3 * zoneNodes.size()
          && groupNodes(silent, SharedSilence::getHost).size() >= MIN_ZONE_HOST_COUNT) {
        silent.forEach(node -> zoneFailureProcesses.add(node.identity()));
      }
    }
  }

  /** Returns whether a pause of its host still explains the silence of {@code node}. */
  boolean isHostPaused(NodeInfo node) {
    return pausedProcesses.contains(node.identity());
  }

  /** Returns whether {@code node} has failed together with its zone. */
  boolean hasZoneFailed(NodeInfo node) {
    return zoneFailureProcesses.contains(node.identity());
  }

  private static List<List<NodeInfo>> groupNodes(
      List<NodeInfo> nodes, Function<NodeInfo, String> getDomain) {
    return List.copyOf(nodes.stream().collect(Collectors.groupingBy(getDomain)).values());
  }

  private static String getHost(NodeInfo node) {
    return node.getAddress().host();
  }
}
