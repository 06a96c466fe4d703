package wulan.replication.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wulan.runtime.Nanos;
import wulan.runtime.network.Lane;
import wulan.runtime.task.Scheduler;
import wulan.simulation.Simulation;

final class RefreshBatcherTest {
  private static final long INTERVAL_MILLIS = 20;

  private final Simulation simulation = new Simulation(1);
  private final Scheduler loop =
      simulation.addMachine("node").startProcess().getLane(Lane.Kind.DATA).scheduler();
  private final RefreshBatcher batcher = new RefreshBatcher(loop);

  /** The position of each refresh in its interval. */
  private final List<Long> refreshMillis = new ArrayList<>();

  @BeforeEach
  void setInterval() {
    batcher.setInterval(Nanos.ofMillis(INTERVAL_MILLIS));
  }

  @Test
  void runsTheRefreshesOfAnIntervalTogetherBeforeItsEnd() {
    runUntilMillis(2);
    assertThat(tryDeferRefresh()).isTrue();
    runUntilMillis(9);
    assertThat(tryDeferRefresh()).isTrue();
    assertThat(refreshMillis).isEmpty();

    runUntilMillis(19);

    assertThat(refreshMillis)
        .hasSize(2)
        .allMatch(millis -> millis >= INTERVAL_MILLIS - RefreshBatcher.LEAD_MILLIS);
    assertThat(tryDeferRefresh()).isFalse();
  }

  @Test
  void defersNothingWithoutAnInterval() {
    batcher.setInterval(0);
    runUntilMillis(2);

    assertThat(tryDeferRefresh()).isFalse();
  }

  @Test
  void runsAFullBatchAtOnceAndOnlyOnce() {
    runUntilMillis(2);
    for (int count = 0; count < RefreshBatcher.MAX_BATCH_SIZE; count++) {
      tryDeferRefresh();
    }

    runUntilMillis(19);

    assertThat(refreshMillis).hasSize(RefreshBatcher.MAX_BATCH_SIZE).allMatch(millis -> millis < 9);
  }

  @Test
  void pausesWhileSearchesStartMostBatches() {
    assertThat(countBlockedBatches()).isEqualTo(RefreshBatcher.MAX_BLOCKED_EXCESS);
    simulation.runFor(RefreshBatcher.PAUSE_NANOS);
    assertThat(countBlockedBatches()).isEqualTo(RefreshBatcher.PROBE_BATCH_COUNT);
    simulation.runFor(RefreshBatcher.PAUSE_NANOS);

    for (int round = 0; round < 4 * RefreshBatcher.MAX_BLOCKED_EXCESS; round++) {
      runUntilMillis(2);
      assertThat(tryDeferRefresh()).isTrue();
      if (round % 2 == 0) {
        batcher.handleBlockedSearch();
      }
      runUntilMillis(19);
    }
  }

  private int countBlockedBatches() {
    runUntilMillis(2);
    refreshMillis.clear();
    while (tryDeferRefresh()) {
      batcher.handleBlockedSearch();
    }
    return refreshMillis.size();
  }

  private boolean tryDeferRefresh() {
    return batcher.tryDeferRefresh(() -> refreshMillis.add(getIntervalMillis()));
  }

  private long getIntervalMillis() {
    return Math.floorMod(loop.getWallMillis(), INTERVAL_MILLIS);
  }

  private void runUntilMillis(long millis) {
    simulation.runFor(Nanos.ofMillis(Math.floorMod(millis - getIntervalMillis(), INTERVAL_MILLIS)));
  }
}
