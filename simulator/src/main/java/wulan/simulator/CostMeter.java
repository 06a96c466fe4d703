package wulan.simulator;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.codec.MessageTypes;
import wulan.runtime.network.Message;
import wulan.runtime.network.NodeAddress;
import wulan.simulation.SimulatedMachine;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.SimulatedCluster;
import wulan.simulator.cluster.SimulatedNode;
import wulan.simulator.fault.MessageKinds;

/**
 * Attributes the real CPU time of events, and the encoded size of messages, to masters and data
 * nodes.
 */
final class CostMeter {
  private static final int REPORTED_KIND_COUNT = 4;

  /** The costs of one phase. */
  static final class Costs {
    long masterCpuNanos;
    long longestMasterTaskNanos;
    long dataCpuNanos;
    long longestDataTaskNanos;
    long messageCount;
    final Map<String, Long> masterBytesByKind = new TreeMap<>();

    long getMasterBytes() {
      return masterBytesByKind.values().stream().mapToLong(Long::longValue).sum();
    }

    String describeLargestKinds() {
      return masterBytesByKind.entrySet().stream()
          .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
          .limit(REPORTED_KIND_COUNT)
          .map(
              entry ->
                  entry.getKey().replaceAll(".*\\.", "") + " " + entry.getValue() / 1000 + " kB")
          .collect(Collectors.joining(", "));
    }
  }

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final Simulation simulation;
  private final Set<NodeAddress> masters;
  private Costs costs = new Costs();
  private long lastCpuNanos;

  CostMeter(SimulatedCluster cluster) {
    simulation = cluster.getSimulation();
    masters =
        cluster.listMasters().stream().map(SimulatedNode::getAddress).collect(Collectors.toSet());
    simulation.addInvariant(this::recordEvent);
    simulation.getNetwork().addFilter(this::recordMessage);
  }

  /** Returns the costs from now until the next call. */
  Costs startPhase() {
    costs = new Costs();
    skipElapsedTime();
    return costs;
  }

  /** Keeps the time since the last event from being attributed to the next one. */
  void skipElapsedTime() {
    lastCpuNanos = threads.getCurrentThreadCpuTime();
  }

  private void recordEvent() {
    long previousCpuNanos = lastCpuNanos;
    skipElapsedTime();
    long nanos = lastCpuNanos - previousCpuNanos;
    SimulatedMachine machine = simulation.getActiveMachine();
    if (machine != null && masters.contains(machine.getAddress())) {
      costs.masterCpuNanos += nanos;
      costs.longestMasterTaskNanos = Math.max(costs.longestMasterTaskNanos, nanos);
    } else if (machine != null) {
      costs.dataCpuNanos += nanos;
      costs.longestDataTaskNanos = Math.max(costs.longestDataTaskNanos, nanos);
    }
  }

  private boolean recordMessage(
      NodeAddress source, NodeAddress unusedDestination, Message message) {
    costs.messageCount++;
    if (masters.contains(source)) {
      costs.masterBytesByKind.merge(
          MessageKinds.computeKind(message),
          (long) MessageTypes.CODEC.encodeValue(message, FormatVersions.getLatest()).length,
          Long::sum);
    }
    return true;
  }
}
