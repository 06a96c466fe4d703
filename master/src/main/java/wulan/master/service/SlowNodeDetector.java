package wulan.master.service;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.master.MasterComponent;
import wulan.master.MasterContext;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.state.ClusterState;
import wulan.state.MasterRequest;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.node.NodeInfo;
import wulan.state.node.NodeReport;
import wulan.state.settings.ClusterSettings;

/**
 * Marks data nodes as slow, and clears the mark when they have recovered. A slow node stays online,
 * so it keeps serving the shards that have no other copy. Its load moves to other nodes, so each
 * cause of a mark has a limit. See journal/decisions/congested-hosts.md.
 */
final class SlowNodeDetector implements MasterComponent {
  private static final Logger LOGGER = LoggerFactory.getLogger(SlowNodeDetector.class);
  private static final long CHECK_INTERVAL_NANOS = Nanos.ofMillis(500);

  /** A late node has at least this multiple of the median delay. */
  private static final int OUTLIER_FACTOR = 4;

  /** The time by which a node's late periods must exceed its timely ones. */
  private static final long NODE_MARK_NANOS = Nanos.ofSeconds(15);

  /** The same for a host, whose lateness one busy node cannot cause. */
  private static final long HOST_MARK_NANOS = Nanos.ofSeconds(5);

  /** The time by which a slow node's timely periods must exceed its late ones. */
  private static final long CLEAR_NANOS = Nanos.ofSeconds(30);

  /** The same after the isolation or a short stall of a node that is not late. */
  private static final long ISOLATION_CLEAR_NANOS = Nanos.ofSeconds(5);

  /** A host can be late only under load, so each repeated mark doubles its time to clear. */
  private static final long MAX_HOST_CLEAR_NANOS = Nanos.ofSeconds(240);

  private static final long HOST_MARK_MEMORY_NANOS = Nanos.ofSeconds(600);

  /** For this long after its restart, a process is late because it is still compiling. */
  private static final long WARM_UP_NANOS = Nanos.ofSeconds(90);

  // The shares of slow nodes below which a node or a host is marked at once, and their maximum.
  private static final int NODES_PER_NODE_MARK = 100;
  private static final int NODES_PER_HOST_MARK = 10;
  private static final int MIN_NODES_PER_SLOW_NODE = 3;

  /** Beyond its share, one more node is marked this long after the last, once the effect shows. */
  private static final long EXTRA_MARK_INTERVAL_NANOS = Nanos.ofSeconds(30);

  /** What is known of one process. It outlasts an offline mark, as the slow mark does. */
  private static final class NodeRecord {
    /** Without a mark, it rises to the time to mark. With one, the mark is cleared at 0. */
    long lateNanos;

    long clearNanos = CLEAR_NANOS;
    long coldUntilNanos;

    /** The further lateness after which the copies of the slow node are rebuilt. */
    long rebuildDelayNanos;
  }

  private static final class HostRecord {
    long lateNanos;

    // Of its latest mark.
    long markNanos;
    long clearNanos;
  }

  private final MasterContext context;
  private final Map<NodeIdentity, NodeRecord> nodeRecords = new HashMap<>();
  private final Map<String, HostRecord> hostRecords = new HashMap<>();
  private final SlowCopyPolicy copyPolicy = new SlowCopyPolicy();

  /** The processes that the failure detector has reported since the previous batch. */
  private final Set<NodeIdentity> isolatedProcesses = new HashSet<>();

  private long checkNanos;
  private long lastMarkNanos;

  SlowNodeDetector(MasterContext context) {
    this.context = context;
    lastMarkNanos = context.getScheduler().getNanos();
  }

  /** Reports online {@code processes} that several data nodes cannot exchange messages with. */
  void addIsolatedProcesses(Set<NodeIdentity> processes) {
    isolatedProcesses.addAll(processes);
  }

  /** See {@link MasterContext#getRebuildDelayNanos}. */
  long getRebuildDelayNanos(NodeInfo node) {
    return getRecord(node).rebuildDelayNanos;
  }

  @Override
  public boolean executeRequest(StateBuilder builder, NodeIdentity sender, MasterRequest request) {
    return false;
  }

  @Override
  public void reconcileState(StateBuilder builder) {
    long nowNanos = context.getScheduler().getNanos();
    if (nowNanos - checkNanos >= CHECK_INTERVAL_NANOS) {
      // A pause of the master is no evidence.
      checkDelays(builder, Math.min(nowNanos - checkNanos, 2 * CHECK_INTERVAL_NANOS));
      checkNanos = nowNanos;
      markNodesAtOnce(
          builder,
          node -> node.problems().isStalled(),
          node -> "it has the stalled components " + node.problems().stalledComponents());
    }
    if (!isolatedProcesses.isEmpty()) {
      markNodesAtOnce(
          builder,
          node -> isolatedProcesses.contains(node.identity()),
          _ -> "several data nodes cannot exchange messages with it");
      isolatedProcesses.clear();
    }
  }

  private void checkDelays(StateBuilder builder, long elapsedNanos) {
    ClusterState state = builder.getState();
    List<NodeInfo> nodes = state.nodes().values().stream().filter(NodeInfo::dataNode).toList();
    List<NodeInfo> onlineNodes = nodes.stream().filter(NodeInfo::online).toList();
    Map<String, List<NodeInfo>> nodesByHost =
        nodes.stream()
            .collect(
                Collectors.groupingBy(
                    node -> node.getAddress().host(), TreeMap::new, Collectors.toList()));
    nodeRecords.keySet().removeIf(process -> state.findProcess(process) == null);
    hostRecords.keySet().retainAll(nodesByHost.keySet());
    long thresholdNanos = computeThresholdNanos(state, onlineNodes);
    nodesByHost.forEach(
        (host, hostNodes) -> {
          boolean hostLate = computeHostDelayNanos(hostNodes) >= thresholdNanos;
          HostRecord record = hostRecords.computeIfAbsent(host, _ -> new HostRecord());
          record.lateNanos =
              Math.clamp(
                  record.lateNanos + (hostLate ? elapsedNanos : -elapsedNanos), 0, HOST_MARK_NANOS);
          for (NodeInfo node : hostNodes) {
            boolean late =
                hostLate
                    || getDelayNanos(node) >= thresholdNanos
                    || (node.online() && node.problems().isStalled());
            recordLateness(builder, node, late ? elapsedNanos : -elapsedNanos);
          }
        });
    // After a restart of most nodes, a mark would move load to nodes that are as cold.
    if (2 * onlineNodes.stream().filter(this::isCold).count() <= onlineNodes.size()) {
      markLateHosts(builder, nodesByHost, onlineNodes.size());
      markLateNodes(builder, onlineNodes.size());
    }
  }

  /** The uptime covers the processes that have joined under an earlier master. */
  private boolean isCold(NodeInfo node) {
    NodeReport report = context.getNodeReport(node.getId());
    return context.getScheduler().getNanos() < getRecord(node).coldUntilNanos
        || (report != null
            && report.uptimeNanos() < WARM_UP_NANOS
            && !node.earlierBoots().isEmpty());
  }

  /** {@code lateNanos} is negative for a timely period. Clears the mark if that is due. */
  private void recordLateness(StateBuilder builder, NodeInfo node, long lateNanos) {
    NodeRecord record = getRecord(node);
    long maxNanos = node.slow() ? record.clearNanos : NODE_MARK_NANOS;
    record.lateNanos = Math.clamp(record.lateNanos + lateNanos, 0, maxNanos);
    if (record.rebuildDelayNanos > 0) {
      record.rebuildDelayNanos =
          Math.clamp(
              record.rebuildDelayNanos - lateNanos, 0, SlowCopyPolicy.LASTING_LATENESS_NANOS);
    }
    if (node.slow() && record.lateNanos == 0) {
      LOGGER.info("node {} ({}) is no longer slow", node.name(), node.getId());
      record.clearNanos = CLEAR_NANOS;
      builder.applyChange(new StateChange.PutNode(node.withSlow(false)));
    }
  }

  private void markLateHosts(
      StateBuilder builder, Map<String, List<NodeInfo>> nodesByHost, int onlineCount) {
    long nowNanos = context.getScheduler().getNanos();
    for (Map.Entry<String, List<NodeInfo>> entry : nodesByHost.entrySet()) {
      HostRecord record = hostRecords.computeIfAbsent(entry.getKey(), _ -> new HostRecord());
      if (record.lateNanos < HOST_MARK_NANOS) {
        continue;
      }
      List<NodeInfo> nodes =
          listUnmarkedNodes(builder).stream()
              .filter(node -> node.getAddress().host().equals(entry.getKey()))
              .toList();
      long markCount = countMarks(builder);
      // The marks that its nodes already have do not count against a host.
      long otherMarkCount = markCount - entry.getValue().stream().filter(NodeInfo::slow).count();
      if (nodes.isEmpty()
          || otherMarkCount >= Math.max(1, onlineCount / NODES_PER_HOST_MARK)
          || markCount + nodes.size() > onlineCount / MIN_NODES_PER_SLOW_NODE) {
        continue;
      }
      record.clearNanos =
          Math.clamp(
              nowNanos - record.markNanos < HOST_MARK_MEMORY_NANOS ? 2 * record.clearNanos : 0,
              CLEAR_NANOS,
              MAX_HOST_CLEAR_NANOS);
      record.markNanos = nowNanos;
      String reason =
          "half of the nodes of its host have been late for %d s, now by %d ms"
              .formatted(
                  Nanos.toMillis(HOST_MARK_NANOS) / 1000,
                  Nanos.toMillis(computeHostDelayNanos(entry.getValue())));
      nodes.forEach(node -> markNode(builder, node, record.clearNanos, reason));
    }
  }

  /** The latest nodes get the marks first. */
  private void markLateNodes(StateBuilder builder, int onlineCount) {
    long markCount = countMarks(builder);
    boolean allowsExtraMark =
        markCount < onlineCount / MIN_NODES_PER_SLOW_NODE
            && context.getScheduler().getNanos() - lastMarkNanos >= EXTRA_MARK_INTERVAL_NANOS;
    long freeMarkCount =
        Math.max(
            Math.max(1, onlineCount / NODES_PER_NODE_MARK) - markCount, allowsExtraMark ? 1 : 0);
    listUnmarkedNodes(builder).stream()
        .filter(node -> getRecord(node).lateNanos == NODE_MARK_NANOS)
        .sorted(Comparator.comparingLong(this::getDelayNanos).reversed())
        .limit(freeMarkCount)
        .forEachOrdered(
            node ->
                markNode(
                    builder,
                    node,
                    CLEAR_NANOS,
                    "its data loop, disk or link has been late for %d s, now by %d ms"
                        .formatted(
                            Nanos.toMillis(NODE_MARK_NANOS) / 1000,
                            Nanos.toMillis(getDelayNanos(node)))));
  }

  /** The limit is half of the data nodes, because one of two zones can be isolated. */
  private void markNodesAtOnce(
      StateBuilder builder, Predicate<NodeInfo> faulty, Function<NodeInfo, String> getReason) {
    List<NodeInfo> nodes =
        builder.getState().nodes().values().stream().filter(NodeInfo::dataNode).toList();
    for (NodeInfo node : nodes) {
      if (!node.online() || !faulty.test(node)) {
        continue;
      }
      NodeRecord record = getRecord(node);
      if (node.slow()) {
        record.lateNanos = Math.max(record.lateNanos, ISOLATION_CLEAR_NANOS);
      } else if (countMarks(builder) < nodes.size() / 2) {
        markNode(builder, node, CLEAR_NANOS, getReason.apply(node));
        record.lateNanos = ISOLATION_CLEAR_NANOS;
      }
    }
  }

  private void markNode(StateBuilder builder, NodeInfo node, long clearNanos, String reason) {
    LOGGER.warn(
        "marking node {} ({}) as slow: {}; other copies take over its shards",
        node.name(),
        node.getId(),
        reason);
    lastMarkNanos = context.getScheduler().getNanos();
    NodeRecord record = getRecord(node);
    record.clearNanos = clearNanos;
    record.lateNanos = clearNanos;
    String host = node.getAddress().host();
    List<NodeInfo> otherNodes =
        listUnmarkedNodes(builder).stream()
            .filter(other -> !other.getAddress().host().equals(host))
            .toList();
    record.rebuildDelayNanos = copyPolicy.recordMark(host, listDelays(otherNodes), lastMarkNanos);
    builder.applyChange(new StateChange.PutNode(node.withSlow(true)));
  }

  private NodeRecord getRecord(NodeInfo node) {
    return nodeRecords.computeIfAbsent(
        node.identity(),
        _ -> {
          NodeRecord record = new NodeRecord();
          if (node.slow()) {
            record.lateNanos = CLEAR_NANOS;
            record.rebuildDelayNanos =
                copyPolicy.recordMark(
                    node.getAddress().host(), new long[0], context.getScheduler().getNanos());
          }
          // The first check of a term finds the processes that have joined earlier.
          boolean restarted = checkNanos != 0 && !node.earlierBoots().isEmpty();
          record.coldUntilNanos = restarted ? checkNanos + WARM_UP_NANOS : Long.MIN_VALUE;
          return record;
        });
  }

  private static List<NodeInfo> listUnmarkedNodes(StateBuilder builder) {
    return builder.getState().nodes().values().stream()
        .filter(node -> node.online() && node.dataNode() && !node.slow())
        .toList();
  }

  private static long countMarks(StateBuilder builder) {
    return builder.getState().nodes().values().stream().filter(NodeInfo::slow).count();
  }

  /** Returns the delay from which a node is late. If most nodes have it, none is an outlier. */
  private long computeThresholdNanos(ClusterState state, List<NodeInfo> nodes) {
    long minimumNanos = ClusterSettings.SLOW_NODE_THRESHOLD.getValue(state);
    if (minimumNanos < 0 || nodes.isEmpty()) {
      return Long.MAX_VALUE;
    }
    long[] delays = listDelays(nodes);
    return Math.max(minimumNanos, OUTLIER_FACTOR * delays[(delays.length - 1) / 2] + 1);
  }

  /** Returns the delay that half of {@code hostNodes}, and at least two, have reached. */
  private long computeHostDelayNanos(List<NodeInfo> hostNodes) {
    long[] delays = listDelays(hostNodes);
    return delays.length < 2 ? 0 : delays[Math.min(delays.length / 2, delays.length - 2)];
  }

  private long[] listDelays(List<NodeInfo> nodes) {
    return nodes.stream().mapToLong(this::getDelayNanos).sorted().toArray();
  }

  /** An offline node counts as timely, so that a failed one does not keep its mark. */
  private long getDelayNanos(NodeInfo node) {
    NodeReport report = context.getNodeReport(node.getId());
    return report == null || !node.online() ? 0 : report.delayNanos();
  }
}
