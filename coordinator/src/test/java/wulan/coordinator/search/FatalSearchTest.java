package wulan.coordinator.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wulan.coordinator.search.SimulatedSearchCluster.createPageRequest;

import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.api.search.SearchResponse;
import wulan.coordinator.search.SimulatedSearchCluster.Node;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.memory.HeapGuard;
import wulan.runtime.network.Rpc;

/** A search that fills the heap of its node reaches no other copy, unlike any other search. */
class FatalSearchTest {
  private static final long MEBIBYTE = 1 << 20;

  private static final class FakeHeap implements HeapGuard.Heap {
    long allocatedBytes;
    long tenuredBytes;

    @Override
    public long getCapacityBytes() {
      return 1000 * MEBIBYTE;
    }

    @Override
    public long getTenuredBytes() {
      return tenuredBytes;
    }

    @Override
    public void collectGarbage() {}

    @Override
    public void compactHeap() {}

    @Override
    public long getAllocatedBytes(Thread thread) {
      return allocatedBytes;
    }

    @Override
    public void recordTaskStart() {}
  }

  private final SimulatedSearchCluster cluster =
      new SimulatedSearchCluster(1, 3, _ -> List.of(0, 1, 2));
  private int exitCount;
  private BiConsumer<FakeHeap, HeapGuard> beforeExit = (_, _) -> {};

  /** Each of the first {@code maxExitCount} nodes exits one second after its search has begun. */
  private SearchResponse searchUntilExit(int maxExitCount, long allocatedBytes, long keptBytes) {
    Node client = cluster.getClientNode();
    for (Node node : cluster.listHolders(0)) {
      node.runtime.getFormat().raiseVersion(1, FormatVersions.getLatest());
      FakeHeap heap = new FakeHeap();
      HeapGuard guard = node.runtime.getMemory().guard;
      guard.attachHeap(heap);
      node.searchListener =
          () -> {
            if (heap.allocatedBytes == 0 && exitCount < maxExitCount) {
              exitCount++;
              heap.allocatedBytes = allocatedBytes;
              heap.tenuredBytes = keptBytes;
              guard.checkHeap(0);
              beforeExit.accept(heap, guard);
              node.machine.prolongCurrentTask(Nanos.ofSeconds(60));
              cluster.simulation.scheduleEvent(Nanos.ofSeconds(1), node.machine::killProcess);
            }
          };
    }
    return client.searchShards(createPageRequest(20));
  }

  @Test
  void neitherHedgesNorRetriesASearchThatHasFilledTheHeapOfItsNode() {
    assertThatThrownBy(() -> searchUntilExit(3, 800 * MEBIBYTE, 800 * MEBIBYTE))
        .isInstanceOfSatisfying(
            WulanException.class,
            failure -> assertThat(failure.getFailure().cause().type()).isEqualTo(Rpc.ENDED_NODE));

    assertThat(exitCount).isOne();
  }

  @Test
  @ExpectedToFail(
      value = "An exit at a search's first allocation looks like any other loss of a node.",
      withExceptions = AssertionError.class)
  void doesNotRetryASearchThatEndsItsNodeWithoutAReport() {
    assertThatThrownBy(() -> searchUntilExit(3, 1, 0)).isInstanceOf(WulanException.class);

    assertThat(exitCount).isOne();
  }

  @Test
  void retriesASearchThatTheGuardCanStopWhileOtherWorkFillsTheHeap() {
    beforeExit =
        (heap, guard) -> {
          heap.allocatedBytes += 500 * MEBIBYTE;
          guard.checkTask();
          guard.checkHeap(0);
        };

    assertThat(searchUntilExit(1, 100 * MEBIBYTE, 800 * MEBIBYTE).failures()).isEmpty();
  }

  @Test
  void retriesASearchThatAllocatesGarbageWithoutACheckWhileOtherWorkFillsTheHeap() {
    assertThat(searchUntilExit(1, 200 * MEBIBYTE, 800 * MEBIBYTE).failures()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "Between two checks, a task's garbage looks like the growth that other work causes.",
      withExceptions = WulanException.class)
  void retriesASearchWhoseUncheckedGarbageExceedsHalfOfTheGrowthOfOtherWork() {
    assertThat(searchUntilExit(1, 500 * MEBIBYTE, 800 * MEBIBYTE).failures()).isEmpty();
  }

  @Test
  void retriesASearchAfterACollectionHasFreedTheHeap() {
    beforeExit =
        (heap, guard) -> {
          heap.tenuredBytes = 100 * MEBIBYTE;
          guard.checkHeap(0);
        };

    assertThat(searchUntilExit(1, 800 * MEBIBYTE, 800 * MEBIBYTE).failures()).isEmpty();
  }

  @Test
  void retriesASearchThatHasAllocatedOnlyGarbage() {
    SearchResponse response = searchUntilExit(1, 800 * MEBIBYTE, MEBIBYTE);

    assertThat(response.failures()).isEmpty();
  }
}
