package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.DoubleSupplier;
import org.junit.jupiter.api.Test;
import wulan.replication.recovery.RateController;
import wulan.replication.recovery.RecoveryThrottle;
import wulan.runtime.Nanos;
import wulan.runtime.network.Lane;
import wulan.runtime.task.Scheduler;
import wulan.simulation.Simulation;

/** The pauses tell latency that a recovery causes from latency that only coincides with it. */
final class RecoveryThrottleTest {
  private static final int RECOVERY_SECONDS = 120;

  private final Simulation simulation = new Simulation(1);
  private final Scheduler scheduler =
      simulation.addMachine("node").startProcess().getLane(Lane.Kind.DATA).scheduler();
  private final RecoveryThrottle throttle = new RecoveryThrottle(scheduler);
  private long lastPermitNanos;

  @Test
  void keepsItsRateWhileLatencyRisesForAnotherReason() {
    assertThat(measureRate(() -> Math.pow(2, simulation.getNanos() / 1e9 / RECOVERY_SECONDS)))
        .isGreaterThan(96L << 20);
  }

  @Test
  void staysNearTheFloorWhileCopyingDoublesLatency() {
    assertThat(
            measureRate(() -> scheduler.getNanos() - lastPermitNanos < Nanos.ofMillis(20) ? 2 : 1))
        .isBetween(
            RateController.MIN_BYTES_PER_SECOND * 3 / 4,
            3 * RateController.MIN_BYTES_PER_SECOND / 2);
  }

  /** Returns the bytes per second of a recovery during which searches take {@code slowdown}. */
  private long measureRate(DoubleSupplier slowdown) {
    scheduler.executeTask(
        () -> {
          scheduler.scheduleRepeating(ReplicationContext.TICK_NANOS, throttle::handleTick);
          scheduler.scheduleRepeating(
              Nanos.ofMillis(1),
              () -> {
                double noise = Math.exp(simulation.getRandom().nextGaussian() / 2);
                throttle.recordSearchLatency((long) (5e6 * noise * slowdown.getAsDouble()));
              });
          scheduler.scheduleTask(Nanos.ofSeconds(10), this::copyChunk);
        });
    simulation.runFor(Nanos.ofSeconds(10 + RECOVERY_SECONDS));
    return throttle.getReceivedBytes() / RECOVERY_SECONDS;
  }

  private void copyChunk() {
    throttle.awaitReceivePermit(
        256 << 10,
        () -> {
          lastPermitNanos = scheduler.getNanos();
          scheduler.scheduleTask(Nanos.ofMillis(1), this::copyChunk);
        });
  }
}
