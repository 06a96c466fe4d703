package wulan.simulator.fault;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.Nanos;
import wulan.runtime.network.Message;
import wulan.runtime.network.NodeAddress;
import wulan.simulation.Simulation;
import wulan.simulator.check.GuaranteeChecker;
import wulan.simulator.client.RandomWorkload;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedCluster;
import wulan.simulator.cluster.SimulatedNode;

/**
 * Injects overlapping faults of random lengths. Each run enables its own random subset of the
 * faults (swarm testing), because a fault that is always present hides the effects of others.
 */
public final class FaultInjector {
  private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);
  private static final List<Integer> MAX_DURATIONS_MILLIS =
      List.of(20, 500, 3_000, 3_000, 8_000, 15_000, 40_000);

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final RandomWorkload workload;
  private final MessageKinds messageKinds = new MessageKinds();
  private final DestructiveFaults destructiveFaults;
  private final Map<String, Fault> faults = new LinkedHashMap<>();
  private final List<String> enabledNames = new ArrayList<>();
  private final List<Runnable> activeFaultEndings = new ArrayList<>();
  private final long meanIntervalNanos;
  private final boolean destructive;

  /** The kind of message whose next use starts a fault on its sender or its receiver, or null. */
  private @Nullable String triggerKind;

  /** Whether no fault has been active since the last observation. */
  private boolean faultFree;

  private boolean stopped;

  public FaultInjector(
      SimulatedCluster cluster,
      NodeSupervisor supervisor,
      GuaranteeChecker checker,
      RandomWorkload workload,
      Consumer<String> eventCounter) {
    this.cluster = cluster;
    this.simulation = cluster.getSimulation();
    this.random = simulation.getRandom();
    this.workload = workload;
    destructiveFaults = new DestructiveFaults(cluster, supervisor, checker, eventCounter);
    new ProcessFaults(cluster, supervisor).addFaults(faults);
    new NetworkFaults(cluster, messageKinds).addFaults(faults);
    new DiskFaults(supervisor, random).addFaults(faults);
    List<String> harmlessNames = List.copyOf(faults.keySet());
    destructiveFaults.addFaults(faults);
    List<String> destructiveNames = faults.keySet().stream().skip(harmlessNames.size()).toList();
    for (int i = cluster.drawElement(List.of(1, 2, 3, 5, 10, 30)); i > 0; i--) {
      enabledNames.add(cluster.drawElement(harmlessNames));
    }
    destructive = random.nextBoolean();
    for (int i = destructive ? random.nextInt(1, 2 + enabledNames.size() / 2) : 0; i > 0; i--) {
      enabledNames.add(cluster.drawElement(destructiveNames));
    }
    meanIntervalNanos = Nanos.ofMillis(cluster.drawElement(List.of(700, 1_500, 4_000)));
    simulation.getNetwork().addFilter(this::observeMessage);
  }

  /** Returns the kinds of message that have been sent between nodes. */
  public List<String> listMessageKinds() {
    return messageKinds.listKinds();
  }

  public void startFaults() {
    LOG.warn("enabled faults: {}", enabledNames);
    simulation.scheduleEvent(
        destructive ? random.nextLong(Nanos.ofSeconds(5)) : 0, this::scheduleNextFault);
    observeCluster();
  }

  /** Ends all active faults, and starts no more. */
  public void stopFaults() {
    stopped = true;
    List.copyOf(activeFaultEndings).forEach(Runnable::run);
  }

  private void observeCluster() {
    if (!stopped) {
      destructiveFaults.observeCluster(faultFree);
      faultFree =
          activeFaultEndings.isEmpty()
              && simulation.getNetwork().getLastArrivalNanos()
                  < simulation.getNanos() + Nanos.ofMillis(10);
      simulation.scheduleEvent(Nanos.ofMillis(500), this::observeCluster);
    }
  }

  private void scheduleNextFault() {
    simulation.scheduleEvent(
        (long) (random.nextExponential() * meanIntervalNanos),
        () -> {
          if (stopped) {
            return;
          }
          long burstNanos = Nanos.ofMillis(random.nextInt(1, 10));
          workload.sendBurst(burstNanos);
          if (random.nextInt(3) == 0 && !listMessageKinds().isEmpty()) {
            triggerKind = cluster.drawElement(listMessageKinds());
          } else {
            simulation.scheduleEvent(burstNanos, () -> injectFault(drawTarget()));
          }
          scheduleNextFault();
        });
  }

  private boolean observeMessage(NodeAddress source, NodeAddress destination, Message message) {
    messageKinds.recordMessage(message);
    if (triggerKind != null && triggerKind.equals(MessageKinds.computeKind(message))) {
      triggerKind = null;
      SimulatedNode node = cluster.getNode(random.nextBoolean() ? source : destination);
      simulation.scheduleEvent(
          random.nextBoolean() ? 0 : random.nextLong(Nanos.ofMillis(3)), () -> injectFault(node));
    }
    return true;
  }

  private SimulatedNode drawTarget() {
    NodeProcess leader = cluster.findLeader();
    return switch (random.nextInt(5)) {
      case 0 -> leader != null ? leader.node() : cluster.drawElement(cluster.listMasters());
      case 1, 2 -> cluster.drawElement(cluster.listNodes());
      default -> cluster.drawElement(cluster.listDataNodes());
    };
  }

  private void injectFault(SimulatedNode node) {
    if (stopped) {
      return;
    }
    faultFree = false;
    String name = cluster.drawElement(enabledNames);
    LOG.warn("fault begins: {} on {}", name, node);
    Runnable undo = requireNonNull(faults.get(name)).injectFault(node);
    Runnable ending =
        new Runnable() {
          @Override
          public void run() {
            if (activeFaultEndings.remove(this)) {
              LOG.warn("fault ends: {} on {}", name, node);
              undo.run();
              workload.sendBurst(Nanos.ofMillis(20));
            }
          }
        };
    activeFaultEndings.add(ending);
    simulation.scheduleEvent(
        random.nextLong(Nanos.ofMillis(cluster.drawElement(MAX_DURATIONS_MILLIS))), ending);
    if (random.nextInt(5) == 0) {
      simulation.scheduleEvent(
          random.nextLong(Nanos.ofMillis(30)), () -> injectFault(drawTarget()));
    }
  }
}
