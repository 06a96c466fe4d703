package wulan.simulator.check;

import static wulan.simulator.check.Checks.checkCondition;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.master.service.MasterService;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.runtime.network.NodeAddress;
import wulan.simulation.SimulatedMachine;
import wulan.simulator.cluster.NodeProcess;
import wulan.state.ClusterState;
import wulan.state.index.IndexState;
import wulan.state.node.NodeInfo;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/**
 * Checks after every event that no process holds a state lease without an acknowledged change that
 * concerns it. A search finds such a lease only if it arrives within it, which is unlikely. The
 * changes are found by comparing states, independently of the grantors' rule.
 */
public final class LeaseChecker {
  private final Map<NodeAddress, NodeProcess> processes = new LinkedHashMap<>();

  /** The versions that changed metadata or the grantors. */
  private final NavigableSet<Long> commonVersions = new TreeSet<>(Set.of(0L));

  /** The versions that marked a node offline or removed one of its copies. */
  private final Map<NodeId, NavigableSet<Long>> nodeVersions = new HashMap<>();

  private long acknowledgedVersion;

  public long getAcknowledgedVersion() {
    return acknowledgedVersion;
  }

  void addProcess(NodeProcess process) {
    processes.put(process.node().getAddress(), process);
  }

  /** Takes the first application of {@code current}, which directly follows {@code previous}. */
  void recordChanges(ClusterState previous, ClusterState current) {
    if (!describeMetadata(previous).equals(describeMetadata(current))) {
      commonVersions.add(current.version());
    }
    for (NodeInfo node : previous.nodes().values()) {
      NodeInfo successor = current.getNode(node.getId());
      if (node.online() && (successor == null || !successor.online())) {
        recordNodeChange(node.getId(), current);
      }
    }
    if (previous.indices() == current.indices()) {
      return;
    }
    for (ShardId shardId : previous.listShardIds()) {
      Set<NodeId> removedIds = listInSyncNodes(previous.getShard(shardId));
      removedIds.removeAll(listInSyncNodes(current.getShard(shardId)));
      removedIds.forEach(nodeId -> recordNodeChange(nodeId, current));
    }
  }

  /**
   * The invariant, after an event of {@code machine}, or of none if that is null. Such an event
   * affects other machines only through the acknowledged version.
   */
  public void checkLeases(@Nullable SimulatedMachine machine) {
    Collection<NodeProcess> changedProcesses =
        machine == null
            ? processes.values()
            : Stream.ofNullable(processes.get(machine.getAddress())).toList();
    long previousVersion = acknowledgedVersion;
    for (NodeProcess process : changedProcesses) {
      MasterService master = process.services().getMasterService();
      if (master != null) {
        acknowledgedVersion = Math.max(acknowledgedVersion, master.getAcknowledgedVersion());
      }
    }
    for (NodeProcess process :
        acknowledgedVersion > previousVersion ? processes.values() : changedProcesses) {
      long version = process.getState().version();
      if (version < acknowledgedVersion
          && process.isRunning()
          && process.getClusterView().hasLease()) {
        checkApplied(process, commonVersions);
        checkApplied(
            process, nodeVersions.getOrDefault(process.getIdentity().id(), commonVersions));
      }
    }
  }

  private void checkApplied(NodeProcess process, NavigableSet<Long> versions) {
    Long missedVersion = versions.higher(process.getState().version());
    checkCondition(
        missedVersion == null || missedVersion > acknowledgedVersion,
        () ->
            "P4: %s holds a lease without version %d, although version %d is acknowledged"
                .formatted(process.node(), missedVersion, acknowledgedVersion));
  }

  private void recordNodeChange(NodeId nodeId, ClusterState state) {
    nodeVersions.computeIfAbsent(nodeId, _ -> new TreeSet<>()).add(state.version());
  }

  private static List<Object> describeMetadata(ClusterState state) {
    return List.of(
        state.indices().values().stream().map(IndexState::metadata).toList(),
        state.persistentSettings(),
        state.transientSettings(),
        state.credentials(),
        state.templates(),
        state.grantors());
  }

  private static Set<NodeId> listInSyncNodes(@Nullable ShardRouting routing) {
    return Stream.ofNullable(routing)
        .flatMap(present -> present.copies().stream())
        .filter(ShardCopy::isInSync)
        .map(ShardCopy::nodeId)
        .collect(Collectors.toCollection(HashSet::new));
  }
}
