package wulan.simulator.fault;

import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import wulan.master.service.MasterService;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.NodeRuntime;
import wulan.runtime.network.Lane;
import wulan.simulation.CpuModel;
import wulan.simulation.SimulatedDisk;
import wulan.simulation.SimulatedMachine;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedCluster;
import wulan.simulator.cluster.SimulatedNode;
import wulan.state.MasterClient;
import wulan.state.node.MarkShuttingDownRequest;

/** Faults that stop, pause or slow down processes, or change their clocks. */
final class ProcessFaults {
  private final SimulatedCluster cluster;
  private final NodeSupervisor supervisor;
  private final RandomGenerator random;

  ProcessFaults(SimulatedCluster cluster, NodeSupervisor supervisor) {
    this.cluster = cluster;
    this.supervisor = supervisor;
    this.random = cluster.getSimulation().getRandom();
  }

  void addFaults(Map<String, Fault> faults) {
    faults.put("kill", node -> stopNode(node, SimulatedMachine::killProcess));
    faults.put("power loss", node -> stopNode(node, SimulatedMachine::losePower));
    faults.put("power loss in a task", this::armPowerLoss);
    faults.put(
        "power loss of all nodes",
        _ -> stopNodes(cluster.listNodes(), SimulatedMachine::losePower));
    faults.put(
        "power loss of the data nodes",
        _ -> stopNodes(cluster.listDataNodes(), SimulatedMachine::losePower));
    faults.put(
        "kill of the masters",
        _ -> stopNodes(cluster.listMasters(), SimulatedMachine::killProcess));
    faults.put("graceful stop", this::stopGracefully);
    faults.put("pause", node -> toggleFault(node.getMachine()::setPaused));
    faults.put("CPU starvation", node -> starveNodes(List.of(node)));
    faults.put("CPU starvation of the data nodes", _ -> starveNodes(cluster.listDataNodes()));
    faults.put(
        "stalled loop",
        node -> {
          Lane.Kind lane = cluster.drawElement(List.of(Lane.Kind.values()));
          return toggleFault(stalled -> node.getMachine().setLoopStalled(lane, stalled));
        });
    faults.put(
        "stalled pool",
        node -> {
          // The random workloads have no slow scripts.
          NodeRuntime.Pool pool =
              cluster.drawElement(
                  List.copyOf(EnumSet.complementOf(EnumSet.of(NodeRuntime.Pool.SCRIPT))));
          return toggleFault(stalled -> node.getMachine().setPoolStalled(pool, stalled));
        });
    faults.put(
        "wall clock jump",
        node -> {
          node.getMachine().shiftWallClock(random.nextLong(-86_400_000, 86_400_000));
          return () -> {};
        });
  }

  /** Turns a condition on, and returns the action that turns it off. */
  static Runnable toggleFault(Consumer<Boolean> setter) {
    setter.accept(true);
    return () -> setter.accept(false);
  }

  private Runnable stopNode(SimulatedNode node, Consumer<SimulatedMachine> stop) {
    stop.accept(node.getMachine());
    return supervisor.holdNode(node);
  }

  /** The nodes return one by one. */
  private Runnable stopNodes(List<SimulatedNode> nodes, Consumer<SimulatedMachine> stop) {
    List<Runnable> restarts = nodes.stream().map(node -> stopNode(node, stop)).toList();
    long spanNanos = Nanos.ofMillis(cluster.drawElement(List.of(10, 1_000, 10_000)));
    return () ->
        restarts.forEach(
            restart -> cluster.getSimulation().scheduleEvent(random.nextLong(spanNanos), restart));
  }

  private Runnable starveNodes(List<SimulatedNode> nodes) {
    long maxTaskNanos = Nanos.ofMillis(cluster.drawElement(List.of(1, 5, 20)));
    long maxWakeUpNanos = Nanos.ofMillis(cluster.drawElement(List.of(10, 100, 700)));
    for (SimulatedNode node : nodes) {
      node.getMachine()
          .setCpuModel(CpuModel.createStarved(random.nextLong(maxTaskNanos), maxWakeUpNanos));
    }
    return () -> nodes.forEach(node -> node.getMachine().setCpuModel(CpuModel.FREE));
  }

  private Runnable armPowerLoss(SimulatedNode node) {
    SimulatedDisk disk = node.getMachine().getDisk();
    disk.losePowerAfter(random.nextInt(12));
    return () -> disk.losePowerAfter(-1);
  }

  /** Announces the stop as SIGTERM does; the process exits when the fault ends, and restarts. */
  private Runnable stopGracefully(SimulatedNode node) {
    NodeProcess process = node.findProcess();
    if (process == null) {
      return () -> {};
    }
    process.executeTask(
        () ->
            process
                .getMasterClient()
                .submitRequest(
                    new MarkShuttingDownRequest(),
                    MasterClient.Completion.APPLIED_LOCALLY,
                    Nanos.ofSeconds(5),
                    Callback.createCallback(_ -> {}, _ -> {})));
    MasterService master = process.services().getMasterService();
    if (master != null) {
      master.transferMastership(() -> {});
    }
    return () -> {
      process.executeTask(
          () ->
              process
                  .services()
                  .recordCleanShutdown(
                      Nanos.ofSeconds(2), Callback.createCallback(_ -> {}, _ -> {})));
      // The exit can come before, during or after the recording of the token.
      long exitNanos = random.nextLong(Nanos.ofMillis(cluster.drawElement(List.of(5, 100, 2_000))));
      supervisor.recordLateEffect(exitNanos);
      cluster
          .getSimulation()
          .scheduleEvent(exitNanos, () -> stopNode(node, SimulatedMachine::killProcess).run());
    };
  }
}
