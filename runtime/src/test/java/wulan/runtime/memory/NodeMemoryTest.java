package wulan.runtime.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import wulan.runtime.Limit;
import wulan.runtime.WulanException;

class NodeMemoryTest {
  private static final long GIBIBYTE = 1L << 30;

  @Test
  void budgetsFitInTheHeapAndTheContainer() {
    long heapBytes = Runtime.getRuntime().maxMemory();
    NodeMemory memory = NodeMemory.divideMemory(heapBytes, heapBytes + 2 * GIBIBYTE);

    assertThat(
            Limit.RESERVED_MEMORY.getValue()
                + memory.getInFlightWriteBytes()
                + memory.getBacklogBytes())
        .isLessThan(heapBytes);
    assertThat(memory.blockCacheBytes() + memory.getHitCacheBytes()).isLessThan(GIBIBYTE / 2 * 3);
    assertThat(memory.blockCacheBytes()).isBetween(GIBIBYTE, GIBIBYTE / 4 * 5);
    assertThat(NodeMemory.divideMemory(heapBytes, heapBytes).blockCacheBytes())
        .isEqualTo(NodeMemory.MIN_BLOCK_CACHE_BYTES);
  }

  @Test
  void poolWithinItsOwnLimitIsRefusedWhenOthersHoldTheHeap() {
    MemoryBudgets budgets = new MemoryBudgets();
    long otherBytes = Limit.RESERVED_MEMORY.getValue();
    long initialBytes = budgets.heap.getUsedBytes();
    budgets.heap.addBytes(otherBytes);
    try (MemoryBudget.Reservation aggregation = budgets.aggregations.createReservation();
        MemoryBudget.Reservation update = budgets.updates.createReservation()) {
      aggregation.reserveBytes(MemoryBudget.UNCOUNTED_BYTES);
      assertThatThrownBy(() -> aggregation.reserveBytes(1 << 20))
          .isInstanceOf(WulanException.class)
          .hasMessageContaining("[node.max_reserved_memory]");
      assertThat(update.tryReserveBytes(1 << 20)).isTrue();
    } finally {
      budgets.heap.addBytes(-otherBytes);
    }

    assertThat(budgets.heap.getUsedBytes()).isEqualTo(initialBytes);
  }
}
