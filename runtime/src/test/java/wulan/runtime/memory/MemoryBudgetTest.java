package wulan.runtime.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  private static final long MEBIBYTE = 1 << 20;

  @Test
  void releaseNotifiesEachWaiterThatFitsOnceAndNoCancelledOne() {
    MemoryBudget budget = new MemoryBudgets().updates;
    List<String> notified = new ArrayList<>();
    try (MemoryBudget.Reservation holder = budget.createReservation()) {
      holder.adjustBytes(budget.getFreeBytes() + MemoryBudget.UNCOUNTED_BYTES);
      budget.awaitFreeBytes(8 * MEBIBYTE, () -> notified.add("large"));
      budget.awaitFreeBytes(MEBIBYTE, () -> notified.add("small"));
      budget.awaitFreeBytes(MEBIBYTE, () -> notified.add("cancelled")).cancelTask();
      budget.awaitFreeBytes(MemoryBudget.UNCOUNTED_BYTES, () -> notified.add("uncounted"));
      assertThat(notified).containsExactly("uncounted");

      holder.adjustBytes(-2 * MEBIBYTE);
      assertThat(notified).containsExactly("uncounted", "small");
    }

    assertThat(notified).containsExactly("uncounted", "small", "large");
  }
}
