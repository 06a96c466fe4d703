package wulan.engine.store.shared;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import wulan.engine.store.tail.TailIndex;

class SlotMasksTest {
  private static final int SLOT_COUNT = 4;

  /** There are more sets of slots than masks, and searches also read older views of the tail. */
  @Test
  void masksEveryViewOfAGrowingTail() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    SlotMasks masks = new SlotMasks();
    TailIndex tail = new TailIndex();
    BitSet allSlots = new BitSet();
    allSlots.set(0, SLOT_COUNT);
    List<Integer> slotsByDoc = new ArrayList<>();
    List<SharedSegment.Content> contents = new ArrayList<>();
    for (int step = 0; step < 300; step++) {
      for (int count = random.nextInt(1, 10); count > 0; count--) {
        slotsByDoc.add(random.nextInt(SLOT_COUNT));
        tail.addNumber(SharedFields.SLOT, slotsByDoc.getLast());
        tail.finishDocument();
      }
      contents.add(new SharedSegment.Content(tail.createView(), null, allSlots));
      SharedSegment.Content content =
          random.nextBoolean() ? contents.getLast() : contents.get(random.nextInt(contents.size()));
      BitSet excludedSlots = BitSet.valueOf(new long[] {random.nextInt(1, 1 << SLOT_COUNT)});
      int maxDoc = content.index().getMaxDoc();
      BitSet expected = new BitSet();
      for (int doc = 0; doc < maxDoc; doc++) {
        expected.set(doc, !excludedSlots.get(slotsByDoc.get(doc)));
      }

      long[] words = masks.findOtherDocs(content, excludedSlots);

      assertThat(BitSet.valueOf(words).get(0, maxDoc)).as("step %d", step).isEqualTo(expected);
    }
  }
}
