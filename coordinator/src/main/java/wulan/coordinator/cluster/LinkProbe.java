package wulan.coordinator.cluster;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.network.Lane;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;
import wulan.state.node.Ping;
import wulan.state.settings.ClusterSettings;

/**
 * Measures the delay of a data node's own link, as that of retransmissions. A late heartbeat can be
 * the master's fault, so the node then pings two data nodes, and takes the best of the three paths.
 * It sends nothing while heartbeats are on time. Control loop only.
 */
final class LinkProbe {
  private static final int PEER_COUNT = 2;
  private static final long PING_TIMEOUT_NANOS = Nanos.ofSeconds(3);

  /** A lossy link has recovered once all paths have been on time for this many samples. */
  private static final int LOSS_GAP_SAMPLE_COUNT = 7;

  /** The latest round-trip times of one path. */
  private static final class Window {
    private static final int MAX_SAMPLE_COUNT = 20;
    private static final int RECENT_SAMPLE_COUNT = 3;

    private final Deque<Long> samples = new ArrayDeque<>();

    void addSample(long nanos) {
      if (samples.size() == MAX_SAMPLE_COUNT) {
        samples.removeFirst();
      }
      samples.add(nanos);
    }

    long getMaxNanos() {
      return computeMaxNanos(0, MAX_SAMPLE_COUNT);
    }

    /**
     * Returns the maximum of the recent samples, or a higher delay that recurs: both halves of the
     * window contain it, in separate runs of samples. A single delay thus counts only while it
     * lasts.
     */
    long computeDelayNanos() {
      int halfCount = MAX_SAMPLE_COUNT / 2;
      long recurringNanos =
          Math.min(computeMaxNanos(0, halfCount), computeMaxNanos(halfCount, halfCount));
      return Math.max(
          computeMaxNanos(0, RECENT_SAMPLE_COUNT),
          countRunsAbove(recurringNanos / 2) > 1 ? recurringNanos : 0);
    }

    private long computeMaxNanos(int skippedCount, int sampleCount) {
      return samples.reversed().stream()
          .skip(skippedCount)
          .limit(sampleCount)
          .reduce(0L, Math::max);
    }

    /**
     * Counts the runs of samples above {@code thresholdNanos}. One lower sample ends no run,
     * because at the end of a delay it can overtake the last late one.
     */
    private int countRunsAbove(long thresholdNanos) {
      int runCount = 0;
      int timelyCount = MAX_SAMPLE_COUNT;
      for (long nanos : samples) {
        runCount += nanos > thresholdNanos && timelyCount > 1 ? 1 : 0;
        timelyCount = nanos > thresholdNanos ? 0 : timelyCount + 1;
      }
      return runCount;
    }
  }

  private final Lane lane;
  private final NodeIdentity identity;
  private final Window heartbeatWindow = new Window();
  private final Map<NodeIdentity, Window> peerWindows = new LinkedHashMap<>();

  /**
   * Whether the delay has reached the threshold. Losses are random, so one path can then be on time
   * for a whole window, and the second best counts.
   */
  private boolean late;

  private long thresholdNanos;

  LinkProbe(NodeRuntime runtime) {
    lane = runtime.getLane(Lane.Kind.CONTROL);
    identity = runtime.getIdentity();
  }

  /** Returns 0 if no peer is being pinged. */
  long getDelayNanos() {
    if (peerWindows.isEmpty()) {
      return 0;
    }
    List<Window> windows =
        Stream.concat(Stream.of(heartbeatWindow), peerWindows.values().stream()).toList();
    long[] delays = windows.stream().mapToLong(Window::computeDelayNanos).sorted().toArray();
    if (peerWindows.size() < PEER_COUNT) {
      return delays[0];
    }
    long[] maxima = windows.stream().mapToLong(Window::getMaxNanos).sorted().toArray();
    long delayNanos = isLossy(windows) ? maxima[1] : delays[1];
    // Random losses seldom recur on all paths at once, so one sample suffices on the best path.
    return late ? delayNanos : Math.min(delayNanos, maxima[0]);
  }

  /**
   * Returns whether delays have been repeated, and continue on some path. Each path alone often has
   * a long gap between its losses, which would end the lateness.
   */
  private boolean isLossy(List<Window> windows) {
    long repeatingCount =
        windows.stream().filter(window -> window.countRunsAbove(thresholdNanos) > 1).count();
    return repeatingCount >= (late ? 1 : 2)
        && windows.stream()
            .anyMatch(window -> window.computeMaxNanos(0, LOSS_GAP_SAMPLE_COUNT) > thresholdNanos);
  }

  void recordHeartbeat(long roundTripNanos, ClusterState state) {
    heartbeatWindow.addSample(roundTripNanos);
    thresholdNanos = ClusterSettings.SLOW_NODE_THRESHOLD.getValue(state);
    late = thresholdNanos >= 0 && getDelayNanos() >= thresholdNanos;
    List<NodeIdentity> peers =
        late || (thresholdNanos >= 0 && heartbeatWindow.getMaxNanos() >= thresholdNanos)
            ? selectPeers(state)
            : List.of();
    peerWindows.keySet().retainAll(peers);
    peers.forEach(this::sendPing);
  }

  private List<NodeIdentity> selectPeers(ClusterState state) {
    return listRingSuccessors(state, identity).stream()
        // The master's own delay would be in both paths.
        .filter(node -> !node.getId().equals(state.masterId()))
        .limit(PEER_COUNT)
        .map(NodeInfo::identity)
        .toList();
  }

  /**
   * Returns the other online data nodes in the ring of node IDs, starting after {@code process}, or
   * none if that is no data node.
   */
  static List<NodeInfo> listRingSuccessors(ClusterState state, NodeIdentity process) {
    NodeInfo localNode = state.findProcess(process);
    if (localNode == null || !localNode.dataNode()) {
      return List.of();
    }
    return state.nodes().values().stream()
        .filter(node -> node.online() && node.dataNode() && !node.getId().equals(process.id()))
        .sorted(Comparator.comparing(node -> node.getId().compareTo(process.id()) < 0))
        .toList();
  }

  /** A peer that does not answer gives no sample; the failure detector handles it. */
  private void sendPing(NodeIdentity peer) {
    Window window = peerWindows.computeIfAbsent(peer, _ -> new Window());
    long sentNanos = lane.scheduler().getNanos();
    lane.rpc()
        .callNode(
            peer.address(),
            new Ping(),
            PING_TIMEOUT_NANOS,
            Callback.createCallback(
                _ -> window.addSample(lane.scheduler().getNanos() - sentNanos), _ -> {}));
  }
}
