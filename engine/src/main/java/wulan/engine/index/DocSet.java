package wulan.engine.index;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.ArrayUtil;

/**
 * A mutable set of one segment's doc IDs, with one word for each <em>block</em> of 64 documents.
 * Only the blocks in its <em>span</em>, {@code [start, end)}, can have members, and all other words
 * are 0. No operation reads those, which is how a filter on a segment's sort keys limits all later
 * work to a range.
 *
 * <p>A set that was built from single documents, or whose {@link #listBlocks} has been called, also
 * knows which blocks can have members. Filtering, copying and clearing it then cost those blocks
 * and not the span. Reusable; used by one thread.
 */
public final class DocSet {
  public static final int BLOCK_SHIFT = 6;
  public static final int BLOCK_SIZE = 1 << BLOCK_SHIFT;

  /** The sets of a window of this many blocks stay in the processor's cache between passes. */
  public static final int MAX_WINDOW_LENGTH = 4096;

  /** The {@link #blockCount} of a set in which any block of the span can have members. */
  private static final int UNLISTED = -1;

  /** The {@link #blockCount} of a set whose blocks with members are among the {@link #marks}. */
  private static final int MARKED = -2;

  /** A loop over listed blocks takes this many times longer for each than one over the span. */
  private static final int LISTED_BLOCK_COST = 6;

  /** Marking the block of a document costs as much as scanning this many blocks for members. */
  private static final int MIN_BLOCKS_PER_MARKED_DOC = 3;

  private long[] words = {};

  /** One bit for each block. All are 0 unless the set is {@link #MARKED}. */
  private long[] marks = {};

  /** The first {@link #blockCount} are ascending blocks of the span, and include all members. */
  private int[] blocks = {};

  private int blockCount;
  private int start;
  private int end;

  /** Returns the number of blocks of a segment with {@code maxDoc} documents. */
  public static int countBlocks(int maxDoc) {
    return Math.ceilDiv(maxDoc, BLOCK_SIZE);
  }

  /** Returns 1 unless {@code word} is 0, without a branch. */
  public static int countIfNonZero(long word) {
    return (int) ((word | -word) >>> 63);
  }

  /**
   * Returns the words by block number. The caller may modify those in the span, but may add members
   * only until it passes this set to another method.
   */
  public long[] getWords() {
    if (blockCount == MARKED) {
      Arrays.fill(marks, start >> BLOCK_SHIFT, countBlocks(end), 0);
    }
    blockCount = UNLISTED;
    return words;
  }

  /** As {@link #getWords} for a caller that adds no member, which keeps the list of blocks. */
  public long[] getShrinkableWords() {
    return words;
  }

  /** Lists the blocks with members in {@link #getBlocks}, and returns their number. */
  public int listBlocks() {
    if (blockCount == UNLISTED) {
      blockCount = BlockKernels.INSTANCE.listBlocks(words, start, end, blocks);
    } else {
      listMarks();
      int count = 0;
      for (int i = 0; i < blockCount; i++) {
        int block = blocks[i];
        blocks[count] = block;
        count += countIfNonZero(words[block]);
      }
      blockCount = count;
    }
    start = blockCount == 0 ? start : blocks[0];
    end = blockCount == 0 ? start : blocks[blockCount - 1] + 1;
    return blockCount;
  }

  /** Replaces the marks with a list, and keeps the span. */
  private void listMarks() {
    if (blockCount != MARKED) {
      return;
    }
    int count = 0;
    for (int index = start >> BLOCK_SHIFT, limit = countBlocks(end); index < limit; index++) {
      long bits = marks[index];
      if (bits != 0) {
        marks[index] = 0;
        count = DocCursor.appendBits(index, bits, blocks, count);
      }
    }
    blockCount = count;
  }

  /** Returns false if the set is unlisted, and so keeps no marks. */
  private boolean beginMarks() {
    for (int i = 0; i < blockCount; i++) {
      marks[blocks[i] >> BLOCK_SHIFT] |= 1L << blocks[i];
    }
    blockCount = blockCount == UNLISTED ? UNLISTED : MARKED;
    return blockCount == MARKED;
  }

  /** As {@link #trimSpan}, and lists the blocks unless they are listed. */
  public boolean trimToList() {
    return blockCount == UNLISTED ? listBlocks() > 0 : trimSpan();
  }

  /** Returns the ascending result of {@link #listBlocks}. The caller does not modify it. */
  public int[] getBlocks() {
    return blocks;
  }

  /** Returns whether the blocks are listed, and are a small part of the span. */
  public boolean isSparse() {
    listMarks();
    return blockCount != UNLISTED && blockCount * LISTED_BLOCK_COST < end - start;
  }

  public int getStart() {
    return start;
  }

  public int getEnd() {
    return end;
  }

  /** Makes this an empty set with the given span. */
  public void resetSpan(int newStart, int newEnd) {
    if (isSparse()) {
      clearListed(0, blockCount);
    } else {
      Arrays.fill(words, start, end, 0);
    }
    if (words.length < newEnd) {
      words = new long[ArrayUtil.oversize(newEnd, Long.BYTES)];
      marks = new long[countBlocks(words.length)];
      blocks = new int[words.length + BlockKernels.LIST_PADDING];
    }
    blockCount = 0;
    start = newStart;
    end = newEnd;
  }

  private void clearListed(int fromIndex, int toIndex) {
    for (int i = fromIndex; i < toIndex; i++) {
      words[blocks[i]] = 0;
    }
  }

  /** Makes this an empty set with the span of {@code other}. */
  public DocSet clearWithSpan(DocSet other) {
    resetSpan(other.start, other.end);
    return this;
  }

  /** Makes every document of the span's blocks a member. */
  public void fillSpan() {
    Arrays.fill(getWords(), start, end, -1L);
  }

  public DocSet copyFrom(DocSet other) {
    return copyBlocks(other, other.start, other.end);
  }

  /** Makes this the blocks {@code [fromBlock, toBlock)} of {@code other}, which are in its span. */
  public DocSet copyBlocks(DocSet other, int fromBlock, int toBlock) {
    resetSpan(fromBlock, toBlock);
    boolean isSparse = other.isSparse();
    blockCount = UNLISTED;
    if (other.blockCount != UNLISTED) {
      copyList(other);
    }
    if (isSparse) {
      for (int i = 0; i < blockCount; i++) {
        words[blocks[i]] = other.words[blocks[i]];
      }
    } else {
      System.arraycopy(other.words, start, words, start, end - start);
    }
    return this;
  }

  /** Lists the blocks that {@code other} lists in this set's span. */
  private void copyList(DocSet other) {
    int first = SortedDocs.findIndex(other.blocks, 0, other.blockCount, 1, start);
    blockCount = SortedDocs.findIndex(other.blocks, first, other.blockCount, 1, end) - first;
    System.arraycopy(other.blocks, first, blocks, 0, blockCount);
  }

  /** Removes the blocks outside {@code [fromBlock, toBlock)} from the span. */
  public void narrowSpan(int fromBlock, int toBlock) {
    if (fromBlock <= start && toBlock >= end) {
      return;
    }
    int newStart = Math.max(start, Math.min(fromBlock, end));
    int newEnd = Math.max(newStart, Math.min(toBlock, end));
    if (blockCount != 0) {
      removeOutside(newStart, newEnd);
    }
    start = newStart;
    end = newEnd;
  }

  private void removeOutside(int newStart, int newEnd) {
    listMarks();
    if (blockCount == UNLISTED) {
      Arrays.fill(words, start, newStart, 0);
      Arrays.fill(words, newEnd, end, 0);
      return;
    }
    int first = SortedDocs.findIndex(blocks, 0, blockCount, 1, newStart);
    int limit = SortedDocs.findIndex(blocks, first, blockCount, 1, newEnd);
    clearListed(0, first);
    clearListed(limit, blockCount);
    blockCount = limit - first;
    System.arraycopy(blocks, first, blocks, 0, blockCount);
  }

  /**
   * Ends the span with the block in which the number of members reaches {@code docCount}, and
   * returns whether there is such a block.
   */
  public boolean truncateDocs(int docCount) {
    boolean isSparse = isSparse();
    int remainingCount = docCount;
    for (int i = 0, length = isSparse ? blockCount : end - start; i < length; i++) {
      int block = isSparse ? blocks[i] : start + i;
      remainingCount -= Long.bitCount(words[block]);
      if (remainingCount <= 0) {
        narrowSpan(0, block + 1);
        return true;
      }
    }
    return false;
  }

  /** Removes the empty blocks at both ends of the span, and returns whether a member remains. */
  public boolean trimSpan() {
    listMarks();
    if (blockCount != UNLISTED) {
      boolean isTrimmed =
          blockCount > 0 && words[blocks[0]] != 0 && words[blocks[blockCount - 1]] != 0;
      if (!isTrimmed) {
        return listBlocks() > 0;
      }
      start = blocks[0];
      end = blocks[blockCount - 1] + 1;
      return true;
    }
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
    int block = doc >> BLOCK_SHIFT;
    if (beginMarks()) {
      marks[block >> BLOCK_SHIFT] |= 1L << block;
    }
    words[block] |= 1L << doc;
  }

  /** Adds the first {@code count} of {@code docs}, which are in the span, in any order. */
  public void addDocs(int[] docs, int count) {
    long[] target = words;
    for (int i = 0; i < count; i++) {
      target[docs[i] >> BLOCK_SHIFT] |= 1L << docs[i];
    }
    if (beginMarks()) {
      long[] marked = marks;
      for (int i = 0; i < count; i++) {
        marked[docs[i] >> (2 * BLOCK_SHIFT)] |= 1L << (docs[i] >> BLOCK_SHIFT);
      }
    }
  }

  /** As {@link #addDocs} for at least one ascending document. */
  public void addAscendingDocs(int[] docs, int count) {
    int listedCount = blockCount;
    int lastBlock = listedCount > 0 ? blocks[listedCount - 1] : -1;
    if (listedCount < 0 || docs[0] >> BLOCK_SHIFT < lastBlock) {
      addDocs(docs, count);
      return;
    }
    long[] target = words;
    int[] listed = blocks;
    for (int i = 0; i < count; i++) {
      int block = docs[i] >> BLOCK_SHIFT;
      target[block] |= 1L << docs[i];
      listed[listedCount] = block;
      listedCount += (lastBlock - block) >>> 31;
      lastBlock = block;
    }
    blockCount = listedCount;
  }

  /** Adds all documents of the blocks {@code [fromBlock, toBlock)}, which are in the span. */
  public void addBlocks(int fromBlock, int toBlock) {
    Arrays.fill(words, fromBlock, toBlock, -1L);
    for (int block = beginMarks() ? fromBlock : toBlock; block < toBlock; block++) {
      marks[block >> BLOCK_SHIFT] |= 1L << block;
    }
  }

  /** Stops tracking the blocks if {@code docCount} additions would fill too many of them. */
  public void expectDocs(long docCount) {
    if (docCount * MIN_BLOCKS_PER_MARKED_DOC > end - start) {
      getWords();
    }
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
    if (isSparse()) {
      for (int i = 0; i < blockCount; i++) {
        count += Long.bitCount(words[blocks[i]]);
      }
      return count;
    }
    for (int block = start; block < end; block++) {
      count += Long.bitCount(words[block]);
    }
    return count;
  }

  /** Returns the number of members that are set in {@code other}, which covers the span. */
  public int countMembers(long[] other) {
    int count = 0;
    if (isSparse()) {
      for (int i = 0; i < blockCount; i++) {
        count += Long.bitCount(words[blocks[i]] & other[blocks[i]]);
      }
      return count;
    }
    for (int block = start; block < end; block++) {
      count += Long.bitCount(words[block] & other[block]);
    }
    return count;
  }

  /** Returns the number of members in the non-empty range {@code [fromDoc, toDoc)} of the span. */
  public int countRange(int fromDoc, int toDoc) {
    int firstBlock = fromDoc >> BLOCK_SHIFT;
    int lastBlock = (toDoc - 1) >> BLOCK_SHIFT;
    int count = 0;
    if (isSparse()) {
      int index = Arrays.binarySearch(blocks, 0, blockCount, firstBlock);
      for (int i = index < 0 ? -1 - index : index; i < blockCount && blocks[i] <= lastBlock; i++) {
        count += Long.bitCount(words[blocks[i]]);
      }
    } else {
      for (int block = firstBlock; block <= lastBlock; block++) {
        count += Long.bitCount(words[block]);
      }
    }
    return count
        - Long.bitCount(words[firstBlock] & ~(-1L << fromDoc))
        - Long.bitCount(words[lastBlock] & ~(-1L >>> -toDoc));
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
    if (blockCount == UNLISTED && other.isSparse()) {
      copyList(other);
    }
  }

  /** Intersects with a bit set that starts at block 0 and is empty after its last word. */
  public void intersectWords(long[] other) {
    intersectWords(other, 0);
  }

  /** Intersects with a bit set whose words start at {@code firstBlock}, and that has no others. */
  public void intersectWords(long[] other, int firstBlock) {
    narrowSpan(firstBlock, firstBlock + other.length);
    long[] target = words;
    if (isSparse()) {
      int count = 0;
      for (int i = 0; i < blockCount; i++) {
        count = retainWord(count, blocks[i], other[blocks[i] - firstBlock]);
      }
      blockCount = count;
      return;
    }
    BlockKernels.INSTANCE.intersectArray(target, start, end, other, firstBlock, 0);
  }

  /** Intersects with a bitmap that covers the span, and would have block 0 at {@code offset}. */
  public void intersectBitmap(MemorySegment memory, long offset) {
    if (!isSparse()) {
      BlockKernels.INSTANCE.intersectWords(words, start, end, memory, offset);
      return;
    }
    int count = 0;
    for (int i = 0; i < blockCount; i++) {
      int block = blocks[i];
      count =
          retainWord(
              count, block, memory.get(ScalarKernels.WORD, offset + (long) Long.BYTES * block));
    }
    blockCount = count;
  }

  /** Masks a block, and lists it at {@code index}. Returns the index of the next listed block. */
  private int retainWord(int index, int block, long mask) {
    long word = words[block] & mask;
    words[block] = word;
    blocks[index] = block;
    return index + countIfNonZero(word);
  }

  /** Adds the members of {@code other} that are in this set's span. */
  public void unionSet(DocSet other) {
    if (!other.isSparse()) {
      unionWords(other.words, other.start, other.end);
      return;
    }
    boolean isMarked = beginMarks();
    for (int i = 0; i < other.blockCount; i++) {
      int block = other.blocks[i];
      if (block >= start && block < end) {
        words[block] |= other.words[block];
        marks[block >> BLOCK_SHIFT] |= isMarked ? 1L << block : 0;
      }
    }
  }

  /** Adds the members of the words {@code [fromBlock, toBlock)} that are in this set's span. */
  public void unionWords(long[] other, int fromBlock, int toBlock) {
    long[] target = getWords();
    for (int block = Math.max(start, fromBlock), limit = Math.min(end, toBlock);
        block < limit;
        block++) {
      target[block] |= other[block];
    }
  }

  public void subtractSet(DocSet other) {
    long[] target = words;
    long[] removed = other.words;
    if (isSparse()) {
      for (int i = 0; i < blockCount && blocks[i] < other.end; i++) {
        target[blocks[i]] &= ~removed[blocks[i]];
      }
      return;
    }
    for (int block = Math.max(start, other.start), limit = Math.min(end, other.end);
        block < limit;
        block++) {
      target[block] &= ~removed[block];
    }
  }
}
