package wulan.master.service;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import wulan.runtime.NodeId;

/** Recent reports that two nodes cannot reach each other, in ticks of the failure detector. */
final class UnreachablePairs {
  private static final int EXPIRY_TICKS = 100;

  /**
   * Both nodes must send a heartbeat this long after a report, or one of them has simply failed.
   */
  private static final int CONFIRMATION_TICKS = 5;

  private static final int FAULTY_NODE_PAIR_COUNT = 3;

  private record Pair(NodeId lower, NodeId higher) {}

  private final Map<Pair, Long> reportTicks = new LinkedHashMap<>();

  boolean isEmpty() {
    return reportTicks.isEmpty();
  }

  void addPair(NodeId first, NodeId second, long tick) {
    if (!first.equals(second)) {
      reportTicks.putIfAbsent(
          first.compareTo(second) < 0 ? new Pair(first, second) : new Pair(second, first), tick);
    }
  }

  /**
   * Returns the node in the most pairs of live nodes, if that is several, and drops its pairs.
   *
   * @param lastHeartbeatTick gives a negative value for a node that has failed or was paused
   */
  @Nullable NodeId takeFaultyNode(
      long tick, int dataNodeCount, ToLongFunction<NodeId> lastHeartbeatTick) {
    Map<NodeId, Integer> pairCounts = new TreeMap<>();
    reportTicks
        .entrySet()
        .removeIf(
            entry -> {
              Pair pair = entry.getKey();
              long heartbeatTick =
                  Math.min(
                      lastHeartbeatTick.applyAsLong(pair.lower()),
                      lastHeartbeatTick.applyAsLong(pair.higher()));
              if (heartbeatTick >= entry.getValue() + CONFIRMATION_TICKS) {
                pairCounts.merge(pair.lower(), 1, Integer::sum);
                pairCounts.merge(pair.higher(), 1, Integer::sum);
              }
              return heartbeatTick < 0 || tick - entry.getValue() > EXPIRY_TICKS;
            });
    int threshold = Math.clamp(dataNodeCount - 1, 2, FAULTY_NODE_PAIR_COUNT);
    NodeId faultyNode =
        pairCounts.entrySet().stream()
            .filter(entry -> entry.getValue() >= threshold)
            .max(Map.Entry.comparingByValue())
            .map(Map.Entry::getKey)
            .orElse(null);
    reportTicks
        .keySet()
        .removeIf(pair -> pair.lower().equals(faultyNode) || pair.higher().equals(faultyNode));
    return faultyNode;
  }
}
