package wulan.coordinator.search.admission;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import wulan.coordinator.search.protocol.DelegationMessages.LoopLag;
import wulan.coordinator.search.protocol.DelegationMessages.ReadLoopLag;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.runtime.codec.Feature;
import wulan.runtime.network.Lane;
import wulan.runtime.network.NodeAddress;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterView;
import wulan.state.node.NodeInfo;

/**
 * Finds out, without a master, whether this node is <em>starved</em>: its search loop keeps running
 * late while those of most other nodes do not. The comparison keeps an overloaded cluster from
 * moving its work in circles. A timely node sends no message. Search loop only, unless noted. See
 * journal/decisions/starved-coordinators.md.
 */
public final class StarvationDetector {
  private static final long WINDOW_NANOS = Nanos.ofMillis(250);

  /** A window is late if the timers of the loop ran this late on average. */
  private static final long MIN_LATE_NANOS = Nanos.ofMillis(15);

  /**
   * A loop that gets this share of a core is late from its own clients, who can have no other node.
   */
  private static final double MAX_STARVED_CPU_SHARE = 0.8;

  /** Starvation takes this many late windows in a row. One pause makes at most one late. */
  private static final int MIN_LATE_WINDOW_COUNT = 3;

  /** A node is healthy if the lag of this one is at least this multiple of its own. */
  private static final int MIN_LAG_RATIO = 4;

  /** The number of random nodes that are asked after each window. */
  private static final int PROBED_NODE_COUNT = 4;

  private static final long MAX_REPORT_AGE_NANOS = Nanos.ofSeconds(2);

  /** Includes the lag of this node, which reads the answers late. */
  private static final long PROBE_TIMEOUT_NANOS = Nanos.ofSeconds(5);

  /** A node that has shed its work runs on time, so the finding outlasts the late windows. */
  private static final long STARVATION_MEMORY_NANOS = Nanos.ofSeconds(5);

  /** Starvation ends after this many comparisons in a row without a healthy majority. */
  private static final int MAX_FAILED_COMPARISON_COUNT = 3;

  /** Moving clients costs more than delegating searches, so it needs a longer starvation. */
  private static final long MIN_SHEDDING_NANOS = Nanos.ofMillis(750);

  private final Lane lane;
  private final Scheduler scheduler;
  private final ClusterView clusterView;
  private final NodeAddress localAddress;

  private long windowStartNanos;
  private long windowStartCpuNanos;
  private long windowLagNanos;
  private int windowSampleCount;
  private long meanLagNanos;
  private int lateWindowCount;

  /** The mean lag and the end of the last window that completed a series of late ones. */
  private long lateLagNanos;

  private long lateNanos;
  private boolean comparing;
  private int failedComparisonCount;
  private List<NodeAddress> healthyNodes = new ArrayList<>();

  /** 0 unless this node is starved. */
  private volatile long starvedSinceNanos;

  public StarvationDetector(Lane lane, ClusterView clusterView, NodeAddress localAddress) {
    this.lane = lane;
    this.scheduler = lane.scheduler();
    this.clusterView = clusterView;
    this.localAddress = localAddress;
    lane.lagMeter().setListener(this::recordLag);
    lane.rpc()
        .registerHandler(
            ReadLoopLag.class,
            (_, _, reply) -> {
              lane.lagMeter().sampleBacklogNanos();
              if (clusterView.hasLease()) {
                reply.onSuccess(new LoopLag(getReportedLagNanos()));
              } else {
                reply.onFailure(
                    new WulanException(
                        503, "cluster_block_exception", "the node has no state lease"));
              }
            });
  }

  /** Thread-safe. */
  public boolean isStarved() {
    return starvedSinceNanos != 0;
  }

  /**
   * Returns whether clients should use other nodes, and starts a measurement, which a node that
   * gets only writes would lack. Thread-safe.
   */
  public boolean shouldShedClients() {
    scheduler.executeTask(lane.lagMeter()::sampleBacklogNanos);
    long sinceNanos = starvedSinceNanos;
    return sinceNanos != 0 && scheduler.getNanos() - sinceNanos >= MIN_SHEDDING_NANOS;
  }

  /** Returns a random healthy node, or null unless this one is starved and knows one. */
  @Nullable NodeAddress selectHealthyNode() {
    return !isStarved() || healthyNodes.isEmpty()
        ? null
        : healthyNodes.get(scheduler.getRandom().nextInt(healthyNodes.size()));
  }

  /** Returns the mean lag of the search loop in the latest window. */
  long getMeanLagNanos() {
    return meanLagNanos;
  }

  /** Keeps {@code node} from being selected until the next comparison. */
  void removeHealthyNode(NodeAddress node) {
    healthyNodes.remove(node);
  }

  /** A node without a recent window is not known to be healthy until it is asked again. */
  private long getReportedLagNanos() {
    if (isStarved()) {
      return lateLagNanos;
    }
    return scheduler.getNanos() - windowStartNanos > MAX_REPORT_AGE_NANOS
        ? Long.MAX_VALUE
        : meanLagNanos;
  }

  private void recordLag(long lagNanos) {
    long nowNanos = scheduler.getNanos();
    windowLagNanos += lagNanos;
    windowSampleCount++;
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      finishWindow(nowNanos);
    }
    if (lateWindowCount > 0 || windowLagNanos >= MIN_LATE_NANOS || isStarved()) {
      lane.lagMeter().sampleBacklogNanos();
    }
  }

  private void finishWindow(long nowNanos) {
    meanLagNanos = windowLagNanos / windowSampleCount;
    long cpuNanos = scheduler.getCpuNanos();
    boolean isLate =
        meanLagNanos >= MIN_LATE_NANOS
            && cpuNanos - windowStartCpuNanos
                < MAX_STARVED_CPU_SHARE * (nowNanos - windowStartNanos);
    windowStartCpuNanos = cpuNanos;
    windowStartNanos = nowNanos;
    windowLagNanos = 0;
    windowSampleCount = 0;
    lateWindowCount = isLate ? lateWindowCount + 1 : 0;
    if (lateWindowCount >= (isStarved() ? 1 : MIN_LATE_WINDOW_COUNT)) {
      lateLagNanos = meanLagNanos;
      lateNanos = nowNanos;
    } else if (!isStarved() || nowNanos - lateNanos > STARVATION_MEMORY_NANOS) {
      starvedSinceNanos = 0;
      return;
    }
    if (!comparing && Feature.SEARCH_DELEGATION.isEnabled(lane.network().getFormatVersion())) {
      compareWithOtherNodes();
    }
  }

  private void compareWithOtherNodes() {
    List<NodeInfo> probedNodes = drawOtherNodes();
    List<NodeAddress> timelyNodes = new ArrayList<>();
    int[] pendingCount = {probedNodes.size()};
    comparing = !probedNodes.isEmpty();
    if (!comparing) {
      starvedSinceNanos = 0;
    }
    for (NodeInfo node : probedNodes) {
      Runnable countAnswer =
          () -> {
            // A majority decides, so that a silent node delays nothing.
            if (pendingCount[0] > 0
                && (--pendingCount[0] == 0 || 2 * timelyNodes.size() > probedNodes.size())) {
              pendingCount[0] = 0;
              finishComparison(timelyNodes, probedNodes.size());
            }
          };
      lane.rpc()
          .callNode(
              node.getAddress(),
              new ReadLoopLag(),
              PROBE_TIMEOUT_NANOS,
              Callback.createCallback(
                  lag -> {
                    if (lag.meanNanos() < Math.min(MIN_LATE_NANOS, lateLagNanos / MIN_LAG_RATIO)) {
                      timelyNodes.add(node.getAddress());
                    }
                    countAnswer.run();
                  },
                  _ -> countAnswer.run()));
    }
  }

  private List<NodeInfo> drawOtherNodes() {
    List<NodeInfo> candidates = new ArrayList<>();
    for (NodeInfo node : clusterView.getState().nodes().values()) {
      if (node.dataNode()
          && node.online()
          && !node.shuttingDown()
          && !node.replaying()
          && !node.slow()
          && !node.getAddress().equals(localAddress)) {
        candidates.add(node);
      }
    }
    RandomGenerator random = scheduler.getRandom();
    List<NodeInfo> drawnNodes = new ArrayList<>();
    while (drawnNodes.size() < PROBED_NODE_COUNT && !candidates.isEmpty()) {
      drawnNodes.add(candidates.remove(random.nextInt(candidates.size())));
    }
    return drawnNodes;
  }

  private void finishComparison(List<NodeAddress> timelyNodes, int probedCount) {
    comparing = false;
    healthyNodes = timelyNodes;
    if (2 * timelyNodes.size() > probedCount) {
      failedComparisonCount = 0;
      if (!isStarved()) {
        starvedSinceNanos = scheduler.getNanos();
        lane.lagMeter().sampleBacklogNanos();
      }
    } else if (++failedComparisonCount >= MAX_FAILED_COMPARISON_COUNT) {
      starvedSinceNanos = 0;
    }
  }
}
