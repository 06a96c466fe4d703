package wulan.engine.index;

import java.util.Arrays;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.ArrayUtil;

/**
 * A mutable set of one segment's doc IDs, with one word for each <em>block</em> of 64 documents.
 * Only the blocks in its <em>span</em>, {@code [start, end)}, can have members. The other words are
 * undefined and cost nothing, which is how a filter on a segment's first sort key limits all later
 * work to a range. Reusable; used by one thread.
 */
public final class DocSet {
  public static final int BLOCK_SHIFT = 6;
  public static final int BLOCK_SIZE = 1 << BLOCK_SHIFT;

  private long[] words = {};
  private int start;
  private int end;

  /** Returns the number of blocks of a segment with {@code maxDoc} documents. */
  public static int countBlocks(int maxDoc) {
    return Math.ceilDiv(maxDoc, BLOCK_SIZE);
  }

  /** Returns the words by block number. The caller may modify those in the span. */
  public long[] getWords() {
    return words;
  }

  public int getStart() {
    return start;
  }

  public int getEnd() {
    return end;
  }

  /** Sets the span, whose words are undefined until the caller writes them. */
  public void resetSpan(int newStart, int newEnd) {
    if (words.length < newEnd) {
      words = new long[ArrayUtil.oversize(newEnd, Long.BYTES)];
    }
    start = newStart;
    end = newEnd;
  }

  /** Makes this an empty set with the span of {@code other}. */
  public DocSet clearWithSpan(DocSet other) {
    resetSpan(other.start, other.end);
    Arrays.fill(words, start, end, 0);
    return this;
  }

  public DocSet copyFrom(DocSet other) {
    return copyBlocks(other, other.start, other.end);
  }

  /** Makes this the blocks {@code [fromBlock, toBlock)} of {@code other}, which are in its span. */
  public DocSet copyBlocks(DocSet other, int fromBlock, int toBlock) {
    resetSpan(fromBlock, toBlock);
    System.arraycopy(other.words, start, words, start, end - start);
    return this;
  }

  /** Removes the blocks outside {@code [fromBlock, toBlock)} from the span. Reads no word. */
  public void narrowSpan(int fromBlock, int toBlock) {
    start = Math.clamp(fromBlock, start, end);
    end = Math.clamp(toBlock, start, end);
  }

  /** Removes the empty blocks at both ends of the span, and returns whether a member remains. */
  public boolean trimSpan() {
    while (start < end && words[start] == 0) {
      start++;
    }
    while (start < end && words[end - 1] == 0) {
      end--;
    }
    return start < end;
  }

  public boolean containsDoc(int doc) {
    int block = doc >> BLOCK_SHIFT;
    return block >= start && block < end && (words[block] & (1L << doc)) != 0;
  }

  /** Adds {@code doc}, which is in the span. */
  public void addDoc(int doc) {
    words[doc >> BLOCK_SHIFT] |= 1L << doc;
  }

  /** Removes {@code doc}, which is in the span. */
  public void removeDoc(int doc) {
    words[doc >> BLOCK_SHIFT] &= ~(1L << doc);
  }

  /** Keeps only the members from {@code firstDoc} to {@code lastDoc}, inclusive. */
  public void retainRange(int firstDoc, int lastDoc) {
    narrowSpan(firstDoc >> BLOCK_SHIFT, (lastDoc >> BLOCK_SHIFT) + 1);
    if (start < end && start == firstDoc >> BLOCK_SHIFT) {
      words[start] &= -1L << firstDoc;
    }
    if (start < end && end - 1 == lastDoc >> BLOCK_SHIFT) {
      words[end - 1] &= -1L >>> ~lastDoc;
    }
  }

  public int countDocs() {
    int count = 0;
    for (int block = start; block < end; block++) {
      count += Long.bitCount(words[block]);
    }
    return count;
  }

  /** Returns whether the span has on average at least {@code docsPerBlock} members in a block. */
  public boolean isDense(int docsPerBlock) {
    return countDocs() >= (long) docsPerBlock * (end - start);
  }

  /** Returns the lowest member from {@code doc} on, or {@link DocIdSetIterator#NO_MORE_DOCS}. */
  public int findNextDoc(int doc) {
    int block = Math.max(start, doc >> BLOCK_SHIFT);
    for (long mask = block == doc >> BLOCK_SHIFT ? -1L << doc : -1L;
        block < end;
        block++, mask = -1L) {
      if ((words[block] & mask) != 0) {
        return (block << BLOCK_SHIFT) + Long.numberOfTrailingZeros(words[block] & mask);
      }
    }
    return DocIdSetIterator.NO_MORE_DOCS;
  }

  public void intersectSet(DocSet other) {
    narrowSpan(other.start, other.end);
    intersectWords(other.words);
  }

  /** Intersects with a bit set that starts at block 0 and is empty after its last word. */
  public void intersectWords(long[] other) {
    narrowSpan(0, other.length);
    long[] target = words;
    for (int block = start; block < end; block++) {
      target[block] &= other[block];
    }
  }

  /** Adds the members of {@code other} that are in this set's span. */
  public void unionSet(DocSet other) {
    unionWords(other.words, other.start, other.end);
  }

  /** Adds the members of the words {@code [fromBlock, toBlock)} that are in this set's span. */
  public void unionWords(long[] other, int fromBlock, int toBlock) {
    long[] target = words;
    for (int block = Math.max(start, fromBlock); block < Math.min(end, toBlock); block++) {
      target[block] |= other[block];
    }
  }

  public void subtractSet(DocSet other) {
    long[] target = words;
    long[] removed = other.words;
    for (int block = Math.max(start, other.start); block < Math.min(end, other.end); block++) {
      target[block] &= ~removed[block];
    }
  }
}
