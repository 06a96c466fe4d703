package wulan.simulator.fault;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import wulan.runtime.Nanos;
import wulan.runtime.network.NodeAddress;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.SimulatedCluster;
import wulan.simulator.cluster.SimulatedNode;

/**
 * Lets other tenants take CPU time from the hosts of a cluster. Each host draws a new level about
 * once a minute. All of its processes pause together, and its packets are delayed and lost.
 */
public final class NoisyHosts {
  private static final long MEAN_LEVEL_NANOS = Nanos.ofSeconds(60);
  private static final long MAX_PAUSE_NANOS = Nanos.ofMillis(1400);
  private static final long RETRANSMISSION_NANOS = Nanos.ofMillis(200);
  private static final int MAX_LOSS_COUNT = 3;

  /** Pauses, the periods between them and packet delays are exponentially distributed. */
  private enum Level {
    QUIET(15, 1500, 2, 0),
    BUSY(60, 200, 10, 0.002),
    CONGESTED(250, 300, 30, 0.03);

    final long pauseNanos;
    final long runNanos;
    final long packetDelayNanos;
    final double lossProbability;

    Level(long pauseMillis, long runMillis, long packetDelayMillis, double lossProbability) {
      pauseNanos = Nanos.ofMillis(pauseMillis);
      runNanos = Nanos.ofMillis(runMillis);
      packetDelayNanos = Nanos.ofMillis(packetDelayMillis);
      this.lossProbability = lossProbability;
    }
  }

  private static final class Host {
    final List<SimulatedNode> nodes = new ArrayList<>();
    Level level = Level.QUIET;
  }

  private final Simulation simulation;
  private final RandomGenerator random;
  private final int congestedPercent;
  private final Map<String, Host> hosts = new TreeMap<>();
  private final Set<SimulatedNode> frozenNodes = new HashSet<>();

  /**
   * Starts the noise. On average, {@code congestedPercent} of the data hosts are congested, and
   * twice that share of all hosts is busy. {@code random} draws only levels and pauses, so that
   * they do not depend on the cluster's messages.
   */
  public NoisyHosts(SimulatedCluster cluster, int congestedPercent, RandomGenerator random) {
    this.simulation = cluster.getSimulation();
    this.random = random;
    this.congestedPercent = congestedPercent;
    for (SimulatedNode node : cluster.listNodes()) {
      hosts.computeIfAbsent(node.getAddress().host(), _ -> new Host()).nodes.add(node);
    }
    for (Host host : hosts.values()) {
      changeLevel(host);
      resumeHost(host);
    }
    simulation
        .getNetwork()
        .addRetransmissionRule(
            (source, destination, _) ->
                source.host().equals(destination.host())
                    ? 0
                    : drawPacketDelayNanos(source) + drawPacketDelayNanos(destination));
  }

  /** Keeps {@code nodes} paused regardless of their hosts' pauses, or ends that. */
  public void setFrozen(List<SimulatedNode> nodes, boolean frozen) {
    nodes.forEach(frozen ? frozenNodes::add : frozenNodes::remove);
    nodes.forEach(node -> node.getMachine().setPaused(frozen));
  }

  private void changeLevel(Host host) {
    int percentile = random.nextInt(100);
    if (percentile < congestedPercent && host.nodes.getFirst().isDataNode()) {
      host.level = Level.CONGESTED;
    } else {
      host.level = percentile < 3 * congestedPercent ? Level.BUSY : Level.QUIET;
    }
    simulation.scheduleEvent(
        random.nextLong(MEAN_LEVEL_NANOS / 2, 3 * MEAN_LEVEL_NANOS / 2), () -> changeLevel(host));
  }

  private void pauseHost(Host host) {
    host.nodes.forEach(node -> node.getMachine().setPaused(true));
    simulation.scheduleEvent(
        Math.min(MAX_PAUSE_NANOS, drawNanos(random, host.level.pauseNanos)),
        () -> resumeHost(host));
  }

  private void resumeHost(Host host) {
    host.nodes.forEach(node -> node.getMachine().setPaused(frozenNodes.contains(node)));
    simulation.scheduleEvent(drawNanos(random, host.level.runNanos), () -> pauseHost(host));
  }

  /** TCP doubles its retransmission timeout after each loss of the same packet. */
  private long drawPacketDelayNanos(NodeAddress address) {
    Host host = hosts.get(address.host());
    Level level = host == null ? Level.QUIET : host.level;
    int lossCount = 0;
    while (lossCount < MAX_LOSS_COUNT
        && simulation.getRandom().nextDouble() < level.lossProbability) {
      lossCount++;
    }
    return drawNanos(simulation.getRandom(), level.packetDelayNanos)
        + RETRANSMISSION_NANOS * ((1 << lossCount) - 1);
  }

  private static long drawNanos(RandomGenerator random, long meanNanos) {
    return (long) (random.nextExponential() * meanNanos);
  }
}
