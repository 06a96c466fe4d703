package wulan.engine.store.shared;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class TailKeysTest {
  private final TailKeys keys = new TailKeys();

  @Test
  void findsEachBlockOnlyInItsSlot() {
    for (int doc = 0; doc < 1_000; doc++) {
      keys.addBlock(doc % 2, doc, 3 * doc);
    }

    for (int doc = 0; doc < 1_000; doc++) {
      assertThat(keys.findBlockStart(doc % 2, doc)).isEqualTo(3 * doc);
      assertThat(keys.findBlockStart(1 - doc % 2, doc)).isEqualTo(-1);
    }
    assertThat(keys.findBlockStart(2, 0)).isEqualTo(-1);
  }

  @Test
  void findsTheLatestBlockAfterTheKeysOfASlotHaveFallen() {
    keys.addBlock(0, 10, 0);
    keys.addBlock(0, 11, 1);
    keys.addBlock(0, 12, 2);

    keys.addBlock(0, 11, 3);

    assertThat(keys.findBlockStart(0, 10)).isZero();
    assertThat(keys.findBlockStart(0, 11)).isEqualTo(3);
    assertThat(keys.findBlockStart(0, 12)).isEqualTo(-1);

    keys.addBlock(0, 5, 4);

    assertThat(keys.findBlockStart(0, 5)).isEqualTo(4);
  }
}
