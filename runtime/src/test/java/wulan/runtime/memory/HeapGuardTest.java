package wulan.runtime.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wulan.runtime.Nanos;
import wulan.runtime.Unit;

class HeapGuardTest {
  private static final long MEBIBYTE = 1 << 20;

  private static final class FakeHeap implements HeapGuard.Heap {
    final Map<Thread, Long> allocatedBytes = new ConcurrentHashMap<>();
    long tenuredBytes;
    long liveBytes;
    boolean isFragmented;
    int collectionCount;
    int compactionCount;

    @Override
    public long getCapacityBytes() {
      return 1000 * MEBIBYTE;
    }

    @Override
    public long getTenuredBytes() {
      return tenuredBytes;
    }

    @Override
    public void collectGarbage() {
      collectionCount++;
      tenuredBytes = isFragmented ? tenuredBytes : liveBytes;
    }

    @Override
    public void compactHeap() {
      compactionCount++;
      tenuredBytes = liveBytes;
    }

    @Override
    public long getAllocatedBytes(Thread thread) {
      return allocatedBytes.getOrDefault(thread, 0L);
    }

    @Override
    public void recordTaskStart() {}
  }

  /** A task on a thread of its own, which allocates at once and reserves a byte on request. */
  private final class RunningTask {
    final List<HeapUsage> reports = new ArrayList<>();
    final CompletableFuture<Unit> started = new CompletableFuture<>();
    final CompletableFuture<Unit> resumed = new CompletableFuture<>();
    final CompletableFuture<Unit> result;

    RunningTask(long allocatedMebibytes) {
      result =
          CompletableFuture.supplyAsync(
              () ->
                  memory.guard.runTask(
                      reports::add, () -> TaskMemory.runTask(() -> runSteps(allocatedMebibytes))),
              task -> Thread.ofPlatform().daemon().start(memory.bindTask(task)));
      started.join();
    }

    private Unit runSteps(long allocatedMebibytes) {
      heap.allocatedBytes.put(Thread.currentThread(), allocatedMebibytes * MEBIBYTE);
      started.complete(Unit.INSTANCE);
      resumed.join();
      TaskMemory.reserveBytes(1);
      return Unit.INSTANCE;
    }

    void awaitEnd() {
      resumed.complete(Unit.INSTANCE);
      result.join();
    }
  }

  private final MemoryBudgets memory = new MemoryBudgets();
  private final FakeHeap heap = new FakeHeap();

  @BeforeEach
  void attachHeap() {
    memory.guard.attachHeap(heap);
  }

  private void checkHeap(long tenuredMebibytes, long liveMebibytes, long nowNanos) {
    heap.tenuredBytes = tenuredMebibytes * MEBIBYTE;
    heap.liveBytes = liveMebibytes * MEBIBYTE;
    memory.guard.checkHeap(nowNanos);
  }

  private boolean tryReserveMebibyte() {
    try (MemoryBudget.Reservation reservation = memory.responses.createReservation()) {
      return reservation.tryReserveBytes(MEBIBYTE);
    }
  }

  @Test
  void stopsNothingWhileTheHeapIsFullOfGarbage() {
    RunningTask task = new RunningTask(5000);

    checkHeap(890, 890, 0);
    assertThat(heap.collectionCount).isZero();
    checkHeap(990, 840, 0);

    assertThat(heap.collectionCount).isOne();
    assertThat(tryReserveMebibyte()).isTrue();
    task.awaitEnd();
  }

  @Test
  void compactsAFragmentedHeapBeforeItStopsAnOrdinaryTask() {
    heap.isFragmented = true;
    RunningTask task = new RunningTask(100);

    checkHeap(950, 600, 0);

    assertThat(tryReserveMebibyte()).isTrue();
    task.awaitEnd();
  }

  @Test
  void compactsAHeapThatStaysFullRarely() {
    for (int second = 0; second <= 30; second++) {
      checkHeap(950, 900, Nanos.ofSeconds(second));
    }

    assertThat(heap.compactionCount).isEqualTo(2);
  }

  @Test
  void rejectsTheLargestTasksAndLetsTheOthersContinue() {
    RunningTask largest = new RunningTask(600);
    RunningTask medium = new RunningTask(100);
    RunningTask small = new RunningTask(1);

    checkHeap(950, 900, 0);
    small.awaitEnd();
    checkHeap(900, 300, 0);

    medium.awaitEnd();
    assertThat(heap.compactionCount).isZero();
    assertThatThrownBy(largest::awaitEnd).hasMessageContaining("85% full");
  }

  @Test
  void rejectsTheNextTasksWhileTheHeapStaysFull() {
    RunningTask largest = new RunningTask(600);
    RunningTask medium = new RunningTask(100);

    checkHeap(950, 900, 0);
    checkHeap(900, 900, 0);

    assertThatThrownBy(largest::awaitEnd).hasMessageContaining("85% full");
    assertThatThrownBy(medium::awaitEnd).hasMessageContaining("85% full");
  }

  @Test
  void refusesLargeReservationsUntilACollectionFindsRoom() {
    checkHeap(950, 900, 0);
    assertThat(tryReserveMebibyte()).isFalse();
    assertThat(memory.heap.isExceeded()).isTrue();
    assertThat(memory.responses.createReservation().tryReserveBytes(1000)).isTrue();

    checkHeap(900, 500, Nanos.ofSeconds(2));

    assertThat(tryReserveMebibyte()).isTrue();
  }

  @Test
  void reportsThatATaskEndangersTheNodeOnlyIfTheHeapHasGrownWithIt() {
    checkHeap(600, 600, 0);
    RunningTask task = new RunningTask(200);
    checkHeap(610, 610, 0);
    checkHeap(620, 620, 0);
    heap.allocatedBytes.replaceAll((_, _) -> 300 * MEBIBYTE);
    checkHeap(800, 800, 0);

    assertThat(task.reports)
        .containsExactly(new HeapUsage(200 * MEBIBYTE, false), new HeapUsage(300 * MEBIBYTE, true));
    task.awaitEnd();
  }
}
