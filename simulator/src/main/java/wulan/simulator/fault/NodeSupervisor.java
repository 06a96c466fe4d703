package wulan.simulator.fault;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import wulan.runtime.Nanos;
import wulan.simulation.SimulatedDisk;
import wulan.simulation.Simulation;
import wulan.simulator.check.Checks;
import wulan.simulator.cluster.SimulatedCluster;
import wulan.simulator.cluster.SimulatedNode;

/**
 * Restarts stopped nodes as a service manager does, and fails the run if one halts without a disk
 * fault.
 */
public final class NodeSupervisor {
  /** Writes resume this soon after a full disk has space again. */
  static final long FLOOD_STAGE_DELAY_NANOS = Nanos.ofSeconds(1);

  private final SimulatedCluster cluster;
  private final List<SimulatedNode> heldNodes = new ArrayList<>();
  private final Set<SimulatedNode> nodesWithDiskErrors = new LinkedHashSet<>();

  private final Set<SimulatedNode> nodesWithCorruptMetadata = new LinkedHashSet<>();

  private long lateEffectEndNanos;

  public NodeSupervisor(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Starts all nodes now, and keeps them running. */
  public void superviseNodes() {
    cluster.listNodes().forEach(this::startNode);
    Simulation simulation = cluster.getSimulation();
    simulation.scheduleEvent(
        simulation.getRandom().nextLong(Nanos.ofSeconds(3)), this::superviseNodes);
  }

  /** Returns the time by which the stopping nodes have exited, and freed disk space is noticed. */
  public long getLateEffectEndNanos() {
    return lateEffectEndNanos;
  }

  void recordFreedDisk() {
    recordLateEffect(FLOOD_STAGE_DELAY_NANOS);
  }

  /** Records that a fault which has ended still has an effect {@code delayNanos} from now. */
  void recordLateEffect(long delayNanos) {
    lateEffectEndNanos =
        Math.max(lateEffectEndNanos, cluster.getSimulation().getNanos() + delayNanos);
  }

  /** Keeps {@code node} from being restarted until the result is run. */
  public Runnable holdNode(SimulatedNode node) {
    heldNodes.add(node);
    return () -> {
      heldNodes.remove(node);
      startNode(node);
    };
  }

  /** Permits {@code node} to halt because it cannot write or sync a file. */
  void expectDiskErrors(SimulatedNode node) {
    nodesWithDiskErrors.add(node);
  }

  /** Permits {@code node} to refuse to start; its disk is then replaced, as an operator would. */
  void expectCorruptMetadata(SimulatedNode node) {
    nodesWithCorruptMetadata.add(node);
  }

  private void startNode(SimulatedNode node) {
    String haltReason = node.getMachine().getHaltReason();
    Checks.checkCondition(
        haltReason == null
            || (nodesWithDiskErrors.contains(node) && haltReason.contains("IOException")),
        () -> node + " halted: " + haltReason);
    if (node.isDiskUnreadable()) {
      Checks.checkCondition(
          nodesWithCorruptMetadata.contains(node), () -> node + " cannot read its disk");
      node.getMachine().replaceDisk(new SimulatedDisk());
    }
    if (!heldNodes.contains(node)) {
      node.startNode();
    }
  }
}
