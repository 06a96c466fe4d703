package wulan.master.service;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
 * Marks the data nodes that are lastingly much later than the others as slow, and clears the mark
 * when they have recovered. A slow node stays online, so it keeps serving the shards that have no
 * other copy. Its load moves to other nodes, so only a few are marked at a time.
 */
final class SlowNodeDetector implements MasterComponent {
  private static final Logger LOGGER = LoggerFactory.getLogger(SlowNodeDetector.class);
  private static final long CHECK_INTERVAL_NANOS = Nanos.ofMillis(500);

  /** A late node has at least this multiple of the median delay. */
  private static final int OUTLIER_FACTOR = 4;

  /** The time by which a node's late periods must exceed its timely ones. */
  private static final long MARK_NANOS = Nanos.ofSeconds(15);

  /** The same, in reverse, to clear a mark. */
  private static final long CLEAR_NANOS = Nanos.ofSeconds(30);

  private static final int NODES_PER_SLOW_NODE = 100;

  /**
   * Beyond that share, one more mark is allowed this long after the last, once its effect shows.
   */
  private static final long EXTRA_MARK_INTERVAL_NANOS = Nanos.ofSeconds(30);

  private static final int MIN_NODES_PER_SLOW_NODE = 3;

  private final MasterContext context;

  /** For each process, the time in which it has contradicted its mark, less that in which not. */
  private Map<NodeIdentity, Long> evidenceNanos = Map.of();

  private long checkNanos;
  private long lastMarkNanos;

  SlowNodeDetector(MasterContext context) {
    this.context = context;
    lastMarkNanos = context.getScheduler().getNanos();
  }

  @Override
  public boolean executeRequest(StateBuilder builder, NodeIdentity sender, MasterRequest request) {
    return false;
  }

  @Override
  public void reconcileState(StateBuilder builder) {
    long nowNanos = context.getScheduler().getNanos();
    if (nowNanos - checkNanos < CHECK_INTERVAL_NANOS) {
      return;
    }
    // A pause of the master is no evidence.
    long elapsedNanos = Math.min(nowNanos - checkNanos, 2 * CHECK_INTERVAL_NANOS);
    checkNanos = nowNanos;
    List<NodeInfo> nodes =
        builder.getState().nodes().values().stream()
            .filter(node -> node.online() && node.dataNode())
            .toList();
    long thresholdNanos = computeThresholdNanos(builder.getState(), nodes);
    long freeMarkCount = countFreeMarks(nodes);
    Map<NodeIdentity, Long> previousNanos = evidenceNanos;
    evidenceNanos = new HashMap<>();
    // The latest nodes get the marks first.
    for (NodeInfo node :
        nodes.stream().sorted(Comparator.comparingLong(this::getDelayNanos).reversed()).toList()) {
      boolean late = getDelayNanos(node) >= thresholdNanos;
      long requiredNanos = node.slow() ? CLEAR_NANOS : MARK_NANOS;
      long nanos =
          Math.clamp(
              previousNanos.getOrDefault(node.identity(), 0L)
                  + (late == node.slow() ? -elapsedNanos : elapsedNanos),
              0,
              requiredNanos);
      if (nanos == requiredNanos && (node.slow() || freeMarkCount-- > 0)) {
        toggleMark(builder, node);
      } else {
        evidenceNanos.put(node.identity(), nanos);
      }
    }
  }

  private long countFreeMarks(List<NodeInfo> nodes) {
    long markCount = nodes.stream().filter(NodeInfo::slow).count();
    boolean allowsExtraMark =
        markCount < nodes.size() / MIN_NODES_PER_SLOW_NODE
            && checkNanos - lastMarkNanos >= EXTRA_MARK_INTERVAL_NANOS;
    return Math.max(
        Math.max(1, nodes.size() / NODES_PER_SLOW_NODE) - markCount, allowsExtraMark ? 1 : 0);
  }

  /** Returns the delay from which a node is late. If most nodes have it, none is an outlier. */
  private long computeThresholdNanos(ClusterState state, List<NodeInfo> nodes) {
    long minimumNanos = ClusterSettings.SLOW_NODE_THRESHOLD.getValue(state);
    if (minimumNanos < 0 || nodes.isEmpty()) {
      return Long.MAX_VALUE;
    }
    long[] delays = nodes.stream().mapToLong(this::getDelayNanos).sorted().toArray();
    return Math.max(minimumNanos, OUTLIER_FACTOR * delays[(delays.length - 1) / 2] + 1);
  }

  private long getDelayNanos(NodeInfo node) {
    NodeReport report = context.getNodeReport(node.getId());
    return report == null ? 0 : report.delayNanos();
  }

  private void toggleMark(StateBuilder builder, NodeInfo node) {
    if (node.slow()) {
      LOGGER.info("node {} ({}) is no longer slow", node.name(), node.getId());
    } else {
      lastMarkNanos = checkNanos;
      LOGGER.warn(
          "marking node {} ({}) as slow: its data loop, disk or link has been late for {} s, now by {}"
              + " ms; other copies take over its shards",
          node.name(),
          node.getId(),
          Nanos.toMillis(MARK_NANOS) / 1000,
          Nanos.toMillis(getDelayNanos(node)));
    }
    builder.applyChange(new StateChange.PutNode(node.withSlow(!node.slow())));
  }
}
