package wulan.simulator;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import wulan.master.protocol.FetchSnapshot;
import wulan.master.protocol.Publication;
import wulan.runtime.Nanos;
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
 * nodes. Deltas and snapshots queue for their sender's link, and other messages pass them.
 */
final class CostMeter {
  private static final int REPORTED_KIND_COUNT = 4;

  private static final long MAX_SHORT_EVENT_NANOS = 200_000;

  /** 1 Gbit/s. */
  private static final long LINK_NANOS_PER_BYTE = 8;

  private static final Set<String> STATE_KINDS =
      Set.of(
          Publication.Deltas.class.getName(),
          Publication.RelayFetch.Response.class.getName(),
          FetchSnapshot.Chunk.class.getName());

  /** The costs of one phase. */
  static final class Costs {
    long masterCpuNanos;
    long longestMasterTaskNanos;
    long dataCpuNanos;
    long longestDataTaskNanos;
    long messageCount;

    /** The most bytes that one master has sent within a second. */
    long peakMasterBytesPerSecond;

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

  private record Transmission(long nanos, long byteCount) {}

  /** The outgoing link of one machine. */
  private static final class Uplink {
    final Deque<Transmission> lastSecond = new ArrayDeque<>();
    long lastSecondBytes;
    long busyUntilNanos;

    void recordBytes(long byteCount, long nowNanos) {
      lastSecond.add(new Transmission(nowNanos, byteCount));
      lastSecondBytes += byteCount;
      while (lastSecond.element().nanos() <= nowNanos - Nanos.ofSeconds(1)) {
        lastSecondBytes -= lastSecond.remove().byteCount();
      }
    }
  }

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final Simulation simulation;
  private final Set<NodeAddress> masters;
  private final Map<NodeAddress, Uplink> uplinks = new HashMap<>();
  private Costs costs = new Costs();
  private long lastCpuNanos;
  private long lastWallNanos = System.nanoTime();

  CostMeter(SimulatedCluster cluster) {
    simulation = cluster.getSimulation();
    masters =
        cluster.listMasters().stream().map(SimulatedNode::getAddress).collect(Collectors.toSet());
    simulation.addInvariant(this::recordEvent);
    simulation.getNetwork().addFilter(this::recordMessage);
    simulation.getNetwork().addRetransmissionRule(this::computeLinkDelayNanos);
  }

  /** Returns the costs from now until the next call. */
  Costs startPhase() {
    costs = new Costs();
    skipElapsedTime();
    return costs;
  }

  /** Keeps the time since the last event from being attributed to the next one. */
  void skipElapsedTime() {
    measureElapsedNanos();
  }

  /**
   * Returns the CPU time since the last call. Reading the CPU clock costs more than a short event,
   * in which the thread has hardly been descheduled, so those are measured by the wall clock.
   */
  private long measureElapsedNanos() {
    long nowNanos = System.nanoTime();
    long nanos = nowNanos - lastWallNanos;
    lastWallNanos = nowNanos;
    if (nanos < MAX_SHORT_EVENT_NANOS) {
      lastCpuNanos += nanos;
      return nanos;
    }
    long previousCpuNanos = lastCpuNanos;
    lastCpuNanos = threads.getCurrentThreadCpuTime();
    lastWallNanos = System.nanoTime();
    return Math.clamp(lastCpuNanos - previousCpuNanos, 0, nanos);
  }

  private void recordEvent() {
    long nanos = measureElapsedNanos();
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
      long byteCount = measureBytes(message);
      costs.masterBytesByKind.merge(MessageKinds.computeKind(message), byteCount, Long::sum);
      Uplink uplink = uplinks.computeIfAbsent(source, _ -> new Uplink());
      uplink.recordBytes(byteCount, simulation.getNanos());
      costs.peakMasterBytesPerSecond =
          Math.max(costs.peakMasterBytesPerSecond, uplink.lastSecondBytes);
    }
    return true;
  }

  private long computeLinkDelayNanos(
      NodeAddress source, NodeAddress unusedDestination, Message message) {
    if (!STATE_KINDS.contains(MessageKinds.computeKind(message))) {
      return 0;
    }
    Uplink uplink = uplinks.computeIfAbsent(source, _ -> new Uplink());
    uplink.busyUntilNanos =
        Math.max(uplink.busyUntilNanos, simulation.getNanos())
            + measureBytes(message) * LINK_NANOS_PER_BYTE;
    return uplink.busyUntilNanos - simulation.getNanos();
  }

  private static long measureBytes(Message message) {
    return MessageTypes.CODEC.encodeValue(message, FormatVersions.getLatest()).length;
  }
}
