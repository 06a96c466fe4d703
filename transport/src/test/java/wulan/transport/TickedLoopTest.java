package wulan.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import wulan.runtime.Nanos;
import wulan.transport.EventLoops.Polling;

/** The loop asks for the next delay at each tick, so {@link #tickCount} counts its ticks. */
@Timeout(120)
class TickedLoopTest {
  private static final int ROUND_COUNT = 20;

  private final List<Throwable> defects = new CopyOnWriteArrayList<>();
  private final AtomicInteger tickCount = new AtomicInteger();
  private volatile long tickDelayNanos = Nanos.ofMillis(20);
  private final LoopScheduler loop =
      new LoopScheduler(
          "ticked",
          Polling.createTicked(
              () -> {
                tickCount.incrementAndGet();
                return tickDelayNanos;
              }),
          UnaryOperator.identity(),
          1,
          defects::add);

  @AfterEach
  void stopLoop() throws Exception {
    loop.shutDown().get();
    assertThat(defects).isEmpty();
  }

  @Test
  void runsEachTimerAtALaterTick() {
    CompletableFuture<Void> completion = new CompletableFuture<>();

    loop.executeTask(() -> chainTimers(ROUND_COUNT, completion));

    completion.join();
    assertThat(tickCount).hasValueGreaterThanOrEqualTo(ROUND_COUNT / 2);
  }

  @Test
  void runsTheTasksOfAnotherThreadAtTicks() throws InterruptedException {
    for (int i = 0; i < ROUND_COUNT; i++) {
      CompletableFuture.runAsync(() -> {}, loop::executeTask).join();
      Thread.sleep(2);
    }

    assertThat(tickCount).hasValueGreaterThanOrEqualTo(ROUND_COUNT / 2);
  }

  @Test
  void losesNoTaskWhileTheTicksStartAndStop() {
    for (int i = 0; i < 2000; i++) {
      tickDelayNanos = i % 3 == 0 ? 0 : 20_000;
      CompletableFuture.runAsync(() -> {}, loop::executeTask).join();
    }
  }

  private void chainTimers(int remainingCount, CompletableFuture<Void> completion) {
    if (remainingCount == 0) {
      completion.complete(null);
    } else {
      loop.scheduleTask(Nanos.ofMillis(3), () -> chainTimers(remainingCount - 1, completion));
    }
  }
}
