package wulan.engine.index;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Postings in an array on the heap: the ascending doc IDs {@code entries[start]}, {@code
 * entries[start + stride]} and so on, before the index {@code end}.
 */
public class ArrayPostings implements Postings {
  private static final int[] UNBOUNDED_IMPACTS = {Impacts.toImpact(Impacts.MAX_FREQUENCY, 0)};

  private final int[] entries;
  private final int start;
  private final int end;
  private final int stride;
  private final long @Nullable [] docSet;

  /**
   * @param docSet the same documents as bits, or null; it can have more bits after the last one
   */
  public ArrayPostings(int[] entries, int start, int end, int stride, long @Nullable [] docSet) {
    this.docSet = docSet;
    this.entries = entries;
    this.start = start;
    this.end = end;
    this.stride = stride;
  }

  /** Returns the term's frequency in the document {@code entries[index]}. */
  protected int getFrequency(int index) {
    return 1;
  }

  @Override
  public final int getDocFreq() {
    return (end - start) / stride;
  }

  @Override
  public final int getFirstDoc() {
    return entries[start];
  }

  @Override
  public final int getLastDoc() {
    return entries[end - stride];
  }

  @Override
  public final int countMembers(long[] words) {
    int count = 0;
    int index = start;
    if (docSet != null) {
      // The last word of the bits can have later documents.
      int lastBlock = getLastDoc() >> DocSet.BLOCK_SHIFT;
      for (int block = 0; block < lastBlock; block++) {
        count += Long.bitCount(docSet[block] & words[block]);
      }
      index = findBlockStart(lastBlock);
    }
    for (; index < end; index += stride) {
      count += (int) (words[entries[index] >> DocSet.BLOCK_SHIFT] >>> entries[index]) & 1;
    }
    return count;
  }

  @Override
  public final int readDocs(int firstDoc, int[] docs) {
    int first = SortedDocs.findIndex(entries, start, end, stride, firstDoc);
    int count = Math.min(docs.length, (end - first) / stride);
    for (int i = 0; i < count; i++) {
      docs[i] = entries[first + i * stride];
    }
    return count;
  }

  @Override
  public final void retainIn(DocSet docs) {
    docs.retainRange(getFirstDoc(), getLastDoc());
    if (docSet != null) {
      docs.intersectWords(docSet);
      return;
    }
    long[] words = docs.getShrinkableWords();
    int nextBlock = docs.getStart();
    int endIndex = findBlockStart(docs.getEnd());
    for (int index = findBlockStart(nextBlock); index < endIndex; ) {
      int block = entries[index] >> DocSet.BLOCK_SHIFT;
      long mask = 0;
      for (; index < endIndex && entries[index] >> DocSet.BLOCK_SHIFT == block; index += stride) {
        mask |= 1L << entries[index];
      }
      Arrays.fill(words, nextBlock, block, 0);
      words[block] &= mask;
      nextBlock = block + 1;
    }
    docs.narrowSpan(0, nextBlock);
  }

  @Override
  public final void addTo(DocSet docs) {
    int firstListedBlock = docs.getStart();
    if (docSet != null) {
      // The last word of the bits can have later documents.
      firstListedBlock = Math.max(firstListedBlock, getLastDoc() >> DocSet.BLOCK_SHIFT);
      docs.unionWords(docSet, 0, firstListedBlock);
    }
    int endIndex = findBlockStart(docs.getEnd());
    for (int index = findBlockStart(firstListedBlock); index < endIndex; index += stride) {
      docs.addDoc(entries[index]);
    }
  }

  @Override
  public final void readFrequencies(int[] docs, int count, int[] frequencies) {
    int index = start;
    for (int i = 0; i < count; i++) {
      index = SortedDocs.findIndex(entries, index, end, stride, docs[i]);
      frequencies[i] = index < end && entries[index] == docs[i] ? getFrequency(index) : 0;
    }
  }

  @Override
  public int[] getBestImpacts() {
    return UNBOUNDED_IMPACTS;
  }

  private int findBlockStart(int block) {
    return SortedDocs.findIndex(entries, start, end, stride, block << DocSet.BLOCK_SHIFT);
  }
}
