package wulan.coordinator.search.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.runtime.Callback;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.runtime.network.Lane;
import wulan.runtime.task.BlockingExecutor;
import wulan.runtime.task.PriorityExecutor;
import wulan.simulation.Simulation;

class SearchQueueTest {
  private static final IndexUuid BUSY_INDEX = new IndexUuid(1);
  private static final IndexUuid OTHER_INDEX = new IndexUuid(2);

  private final Simulation simulation = new Simulation(1);
  private final List<Long> ranks = new ArrayList<>();

  private final List<Runnable> completions = new ArrayList<>();

  /** Its tasks never start. */
  private final SearchQueue queue =
      new SearchQueue(
          simulation.addMachine("node").startProcess().getLane(Lane.Kind.SEARCH).scheduler(),
          new PriorityExecutor() {
            @Override
            public int getThreadCount() {
              return 2;
            }

            @Override
            public <T> void submitTask(
                long rank, BlockingExecutor.Task<T> task, Callback<T> callback) {
              ranks.add(rank);
              completions.add(() -> callback.onFailure(WulanException.createRejection("test")));
            }

            @Override
            public long yieldThread() {
              return 0;
            }
          });

  private void submitSearch(IndexUuid index) {
    queue.checkCapacity(index);
    queue.submitTask(index, false, () -> Unit.INSTANCE, Callback.createCallback(_ -> {}, _ -> {}));
  }

  @Test
  void refusesOnlyTheIndexWithALastingBacklog() {
    for (int i = 0; i < 100; i++) {
      submitSearch(BUSY_INDEX);
    }
    simulation.runFor(Nanos.ofMillis(300));
    submitSearch(BUSY_INDEX);
    simulation.runFor(Nanos.ofMillis(300));

    assertThatThrownBy(() -> submitSearch(BUSY_INDEX))
        .hasMessageContaining("101 wait for this index");
    submitSearch(OTHER_INDEX);
    assertThat(queue.getLength()).isEqualTo(102);
  }

  @Test
  void refusesAShortQueueWhoseWaitStaysAboveASecondButNotDirectlyAfterAPause() {
    for (int i = 0; i < 4; i++) {
      submitSearch(BUSY_INDEX);
    }
    simulation.runFor(Nanos.ofMillis(1200));
    submitSearch(BUSY_INDEX);
    simulation.runFor(Nanos.ofMillis(600));

    assertThatThrownBy(() -> submitSearch(BUSY_INDEX))
        .hasMessageContaining("5 wait for this index");
    submitSearch(OTHER_INDEX);
  }

  @Test
  void refusesTheUsualRateOfSearchesOnlyIfItsBacklogLasts() {
    for (int i = 0; i < 600; i++) {
      queue.recordRunTime(BUSY_INDEX, 1, Nanos.ofMillis(1));
      simulation.runFor(Nanos.ofMillis(5));
    }
    for (int i = 0; i < 600; i++) {
      submitSearch(BUSY_INDEX);
      simulation.runFor(Nanos.ofMillis(5));
    }
    simulation.runFor(Nanos.ofMillis(100));

    assertThatThrownBy(() -> submitSearch(BUSY_INDEX))
        .hasMessageContaining("600 wait for this index");
  }

  @Test
  void splitsOnlySearchesOfAnExpensiveShape() {
    for (int i = 0; i < 20; i++) {
      queue.recordRunTime(BUSY_INDEX, 1, Nanos.ofMillis(5));
      queue.recordRunTime(BUSY_INDEX, 2, Nanos.ofMillis(1) / 5);
    }
    assertThat(queue.chooseTaskCount(BUSY_INDEX, 1, 2)).isEqualTo(2);
    assertThat(queue.chooseTaskCount(BUSY_INDEX, 2, 2)).isOne();
    assertThat(queue.chooseTaskCount(OTHER_INDEX, 1, 2)).isOne();
    submitSearch(OTHER_INDEX);
    assertThat(queue.chooseTaskCount(BUSY_INDEX, 1, 2)).as("with a busy pool").isOne();
  }

  @Test
  void splitsOnlySlowSearchesShortlyAfterTwoHaveOverlapped() {
    for (int i = 0; i < 20; i++) {
      queue.recordRunTime(BUSY_INDEX, 1, Nanos.ofMillis(5));
      queue.recordRunTime(BUSY_INDEX, 2, Nanos.ofMillis(50));
    }
    submitSearch(OTHER_INDEX);
    assertThat(queue.chooseTaskCount(BUSY_INDEX, 2, 2)).isOne();
    completions.forEach(Runnable::run);

    assertThat(queue.chooseTaskCount(BUSY_INDEX, 1, 2)).isOne();
    assertThat(queue.chooseTaskCount(BUSY_INDEX, 2, 2)).isEqualTo(2);
    simulation.runFor(Nanos.ofMillis(101));
    assertThat(queue.chooseTaskCount(BUSY_INDEX, 1, 2)).isEqualTo(2);
  }

  @Test
  void ranksASearchAheadOfTheBacklogOfAnotherIndex() {
    queue.recordRunTime(BUSY_INDEX, 0, Nanos.ofMillis(8));
    for (int i = 0; i < 100; i++) {
      submitSearch(BUSY_INDEX);
    }
    assertThat(ranks).isSorted();
    simulation.runFor(Nanos.ofMillis(2));
    submitSearch(OTHER_INDEX);

    assertThat(ranks.getLast()).isLessThan(ranks.get(4));
  }
}
