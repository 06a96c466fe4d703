package wulan.engine.index.format;

import java.lang.foreign.MemorySegment;
import wulan.engine.index.DocSet;
import wulan.engine.store.file.Section;

/**
 * The 16-bit code of each document's value, padded to whole blocks. A range filter compares the 128
 * bytes of a block's codes, and reads a value only if its code equals that of a bound. In a column
 * whose values span at most 15 bits, the codes are the array of values itself.
 */
record RangeCodes(CodeScale scale, PackedArray array) {

  private static final int CODES_PER_WORD = Long.SIZE / Short.SIZE;

  private static final long LOW_BITS = 0x0001_0001_0001_0001L;
  private static final long HIGH_BITS = LOW_BITS << CodeScale.CODE_BITS;

  MemorySegment loadBlocks(Section section, int startBlock, int endBlock) {
    return array.loadElements(
        section, startBlock << DocSet.BLOCK_SHIFT, endBlock << DocSet.BLOCK_SHIFT);
  }

  /** Returns a bit for each document of {@code block} whose code is in the inclusive range. */
  long matchBlock(MemorySegment memory, int block, int minCode, int maxCode) {
    if (minCode > maxCode) {
      return 0;
    }
    long offset = array.offset() + (long) block * DocSet.BLOCK_SIZE * Short.BYTES;
    // A lane's highest bit absorbs its borrow, and survives if the subtrahend is not greater.
    long minimums = minCode * LOW_BITS;
    long maximums = maxCode * LOW_BITS | HIGH_BITS;

    long matches = 0;
    for (int i = 0; i < DocSet.BLOCK_SIZE / CODES_PER_WORD; i++) {
      long codes = memory.get(PackedArray.WORD, offset + (long) i * Long.BYTES);
      long lanes = ((codes | HIGH_BITS) - minimums) & (maximums - codes);
      matches |= Long.compress(lanes, HIGH_BITS) << (i * CODES_PER_WORD);
    }
    return matches;
  }
}
