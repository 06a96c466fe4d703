package wulan.simulator;

import java.util.function.BooleanSupplier;
import wulan.master.service.MasterService;
import wulan.rest.cluster.RestartRules;
import wulan.rest.cluster.StopPrecedence;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.NodeProcess;
import wulan.state.ClusterState;
import wulan.state.MasterClient;
import wulan.state.node.MarkShuttingDownRequest;
import wulan.state.shard.ShardCopy;

/**
 * The steps of the server's {@code GracefulStop} that concern other nodes, in virtual time, for a
 * stop that leaves most voters.
 */
record SimulatedStop(Simulation simulation, NodeProcess process) {
  private static final long STEP_TIMEOUT_NANOS = Nanos.ofSeconds(10);
  private static final long RECORD_TIMEOUT_NANOS = Nanos.ofSeconds(2);
  private static final long POLL_INTERVAL_NANOS = Nanos.ofMillis(1);

  /** Starts the stop, which ends with the exit of the process. */
  void startStop() {
    StopPrecedence precedence = new StopPrecedence(getLocalId());
    process.getClusterView().addListener(precedence);
    BooleanSupplier isBlocked =
        () ->
            RestartRules.findStopBlocker(process.getState(), getLocalId(), precedence::stopsEarlier)
                != null;
    Runnable leave = () -> process.executeTask(() -> transferMastership(this::recordShutdown));
    Runnable leaveAfterDelay =
        () -> simulation.scheduleEvent(precedence.getFinalDelayNanos(), leave);
    Runnable handOver =
        () -> waitWhile(() -> holdsPrimary() || isBlocked.getAsBoolean(), leaveAfterDelay);
    waitWhile(isBlocked, () -> announceStop(handOver));
  }

  private void announceStop(Runnable next) {
    process
        .getMasterClient()
        .submitRequest(
            new MarkShuttingDownRequest(),
            MasterClient.Completion.APPLIED_LOCALLY,
            STEP_TIMEOUT_NANOS,
            Callback.createCallback(_ -> next.run(), _ -> next.run()));
  }

  private void transferMastership(Runnable next) {
    MasterService master = process.services().getMasterService();
    if (master == null) {
      next.run();
    } else {
      master.transferMastership(() -> process.executeTask(next));
    }
  }

  private void recordShutdown() {
    Runnable exit = () -> simulation.scheduleEvent(0, process.node().getMachine()::killProcess);
    process
        .services()
        .recordCleanShutdown(
            RECORD_TIMEOUT_NANOS, Callback.createCallback(_ -> exit.run(), _ -> exit.run()));
  }

  private boolean holdsPrimary() {
    ClusterState state = process.getState();
    return state.indices().values().stream()
        .flatMap(index -> index.shards().stream())
        .anyMatch(
            routing -> {
              ShardCopy primary = routing.findActivePrimary(state);
              return primary != null && primary.nodeId().equals(getLocalId());
            });
  }

  private void waitWhile(BooleanSupplier condition, Runnable next) {
    pollCondition(condition, simulation.getNanos() + STEP_TIMEOUT_NANOS, next);
  }

  private void pollCondition(BooleanSupplier condition, long deadlineNanos, Runnable next) {
    if (condition.getAsBoolean() && simulation.getNanos() < deadlineNanos) {
      simulation.scheduleEvent(
          POLL_INTERVAL_NANOS, () -> pollCondition(condition, deadlineNanos, next));
    } else {
      process.executeTask(next);
    }
  }

  private NodeId getLocalId() {
    return process.getIdentity().id();
  }
}
