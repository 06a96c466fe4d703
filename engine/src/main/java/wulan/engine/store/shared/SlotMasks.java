package wulan.engine.store.shared;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Cancellation;
import wulan.engine.index.DocSet;
import wulan.engine.index.Workspace;
import wulan.engine.index.format.StoredIndex;

/**
 * The documents of one segment without those of some slots, for the last few such sets.
 * Thread-safe.
 */
final class SlotMasks {
  static final int MAX_MASK_COUNT = 8;

  private record Mask(SharedSegment.Content content, BitSet excludedSlots, long[] words) {}

  /** Newest first. A lost race only repeats a computation. */
  private volatile List<Mask> masks = List.of();

  /** Returns the documents outside {@code slots} as bits, or null if those are all. */
  long @Nullable [] findOtherDocs(SharedSegment.Content content, BitSet slots) {
    if (!slots.intersects(content.slotSet())) {
      return null;
    }
    BitSet excludedSlots = (BitSet) slots.clone();
    excludedSlots.and(content.slotSet());
    List<Mask> known = masks;
    for (Mask mask : known) {
      if (mask.content == content && mask.excludedSlots.equals(excludedSlots)) {
        return mask.words;
      }
    }
    Mask mask = new Mask(content, excludedSlots, computeWords(content, excludedSlots));
    masks = Stream.concat(Stream.of(mask), known.stream()).limit(MAX_MASK_COUNT).toList();
    return mask.words;
  }

  /** Computes the masks of {@code content} that {@code predecessor} has. */
  void inheritMasks(SlotMasks predecessor, SharedSegment.Content content) {
    for (Mask mask : predecessor.masks.reversed()) {
      long[] _ = findOtherDocs(content, mask.excludedSlots);
      Cancellation.getCurrent().checkNow();
    }
  }

  private static long[] computeWords(SharedSegment.Content content, BitSet excludedSlots) {
    long[] words = new long[DocSet.countBlocks(content.index().getMaxDoc())];
    Arrays.fill(words, -1L);
    DocSet docs = Workspace.getCurrent().acquireSet();
    if (!(content.index() instanceof StoredIndex)) {
      // The column of a tail has no vector kernel, so one pass is faster than one for each range.
      content.findDocs(0, SharedFields.SLOT_COUNT, docs);
      content.slots().retainMatching(docs, slot -> excludedSlots.get((int) slot));
      removeDocs(words, docs);
    } else {
      for (int start = excludedSlots.nextSetBit(0), end;
          start >= 0;
          start = excludedSlots.nextSetBit(end)) {
        end = excludedSlots.nextClearBit(start);
        content.findDocs(start, end - 1, docs);
        removeDocs(words, docs);
      }
    }
    Workspace.getCurrent().returnSet(docs);
    return words;
  }

  private static void removeDocs(long[] words, DocSet docs) {
    long[] excludedWords = docs.getShrinkableWords();
    for (int block = docs.getStart(); block < docs.getEnd(); block++) {
      words[block] &= ~excludedWords[block];
    }
  }
}
