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

  /** {@code words} has the documents below {@code maxDoc}, and every later bit. */
  private record Mask(BitSet excludedSlots, int maxDoc, long[] words) {}

  /** Newest first. A lost race only repeats a computation. */
  private volatile List<Mask> masks = List.of();

  /**
   * Returns the documents outside {@code slots} as bits, or null if those are all. The result can
   * be longer than {@code content}. The caller does not modify {@code slots} afterwards.
   */
  long @Nullable [] findOtherDocs(SharedSegment.Content content, BitSet slots) {
    if (!slots.intersects(content.slotSet())) {
      return null;
    }
    int maxDoc = content.index().getMaxDoc();
    List<Mask> known = masks;
    Mask previous = null;
    for (Mask mask : known) {
      if (mask.excludedSlots.equals(slots)) {
        previous = mask;
        break;
      }
    }
    if (previous != null && previous.maxDoc >= maxDoc) {
      return previous.words;
    }
    long[] words =
        content.index() instanceof StoredIndex
            ? computeWords(content, slots)
            : extendWords(content, slots, previous);
    masks =
        Stream.concat(
                Stream.of(new Mask(slots, maxDoc, words)),
                known.stream().filter(mask -> !mask.excludedSlots.equals(slots)))
            .limit(MAX_MASK_COUNT)
            .toList();
    return words;
  }

  /** Computes the masks of {@code content} that {@code predecessor} has. */
  void inheritMasks(SlotMasks predecessor, SharedSegment.Content content) {
    for (Mask mask : predecessor.masks.reversed()) {
      long[] _ = findOtherDocs(content, mask.excludedSlots);
      Cancellation.getCurrent().checkNow();
    }
  }

  /** A tail only grows, so only the documents that {@code previous} lacks are read. */
  private static long[] extendWords(
      SharedSegment.Content content, BitSet excludedSlots, @Nullable Mask previous) {
    int maxDoc = content.index().getMaxDoc();
    long[] previousWords = previous == null ? new long[0] : previous.words;
    long[] words = Arrays.copyOf(previousWords, DocSet.countBlocks(maxDoc));
    Arrays.fill(words, previousWords.length, words.length, -1L);
    for (int doc = previous == null ? 0 : previous.maxDoc; doc < maxDoc; doc++) {
      long excludedBit = excludedSlots.get((int) content.slots().readValue(doc)) ? 1 : 0;
      words[doc >> DocSet.BLOCK_SHIFT] &= ~(excludedBit << doc);
    }
    return words;
  }

  private static long[] computeWords(SharedSegment.Content content, BitSet slots) {
    BitSet excludedSlots = (BitSet) slots.clone();
    excludedSlots.and(content.slotSet());
    long[] words = new long[DocSet.countBlocks(content.index().getMaxDoc())];
    Arrays.fill(words, -1L);
    DocSet docs = Workspace.getCurrent().acquireSet();
    for (int start = excludedSlots.nextSetBit(0), end;
        start >= 0;
        start = excludedSlots.nextSetBit(end)) {
      end = excludedSlots.nextClearBit(start);
      content.findDocs(start, end - 1, docs);
      removeDocs(words, docs);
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
