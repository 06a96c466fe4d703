package wulan.engine.index;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/** Plain Java, which compares the four codes or eight bytes of a long at a time. */
final class ScalarKernels implements BlockKernels {
  static final ValueLayout.OfLong WORD =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private static final long LOW_BITS = 0x0001_0001_0001_0001L;
  private static final long HIGH_BITS = LOW_BITS << (Short.SIZE - 1);
  private static final long EVEN_BYTES = 0xFF * LOW_BITS;

  @Override
  public int listBlocks(long[] words, int start, int end, int[] blocks) {
    return appendBlocks(words, start, end, blocks, 0);
  }

  /** As {@link #listBlocks}, behind the first {@code listedCount} of {@code blocks}. */
  static int appendBlocks(long[] words, int start, int end, int[] blocks, int listedCount) {
    int count = listedCount;
    for (int block = start; block < end; block++) {
      blocks[count] = block;
      count += DocSet.countIfNonZero(words[block]);
    }
    return count;
  }

  @Override
  public void intersectWords(long[] words, int start, int end, MemorySegment memory, long offset) {
    for (int block = start; block < end; block++) {
      words[block] &= memory.get(WORD, offset + (long) Long.BYTES * block);
    }
  }

  @Override
  public void intersectArray(
      long[] words, int start, int end, long[] other, int firstBlock, long inversion) {
    for (int block = start; block < end; block++) {
      words[block] &= other[block - firstBlock] ^ inversion;
    }
  }

  @Override
  public void unionWords(long[] words, int start, int end, MemorySegment memory, long offset) {
    for (int block = start; block < end; block++) {
      words[block] |= memory.get(WORD, offset + (long) Long.BYTES * block);
    }
  }

  @Override
  public void matchCodes(
      MemorySegment memory,
      long offset,
      int[] blocks,
      int count,
      int minCode,
      int maxCode,
      long[] words,
      long[] edges) {
    for (int i = 0; i < count; i++) {
      long start = offset + (long) blocks[i] * DocSet.BLOCK_SIZE * Short.BYTES;
      long inclusive = 0;
      long exclusive = 0;
      for (int doc = 0; doc < DocSet.BLOCK_SIZE; doc += Long.BYTES / Short.BYTES) {
        long codes = memory.get(WORD, start + (long) doc * Short.BYTES);
        inclusive |= Long.compress(matchLanes(codes, minCode, maxCode), HIGH_BITS) << doc;
        exclusive |= Long.compress(matchLanes(codes, minCode + 1, maxCode - 1), HIGH_BITS) << doc;
      }
      words[i] &= inclusive;
      edges[i] = maxCode - minCode < 2 ? words[i] : words[i] & ~exclusive;
    }
  }

  @Override
  public int countLowerCodes(
      MemorySegment memory,
      long offset,
      int[] blocks,
      int count,
      int code,
      long[] words,
      long[] edges) {
    int lowerCount = 0;
    for (int i = 0; i < count; i++) {
      long start = offset + (long) blocks[i] * DocSet.BLOCK_SIZE * Short.BYTES;
      long atLeast = 0;
      long atMost = 0;
      for (int doc = 0; doc < DocSet.BLOCK_SIZE; doc += Long.BYTES / Short.BYTES) {
        long codes = memory.get(WORD, start + (long) doc * Short.BYTES);
        atLeast |= Long.compress(matchLanes(codes, code, Short.MAX_VALUE), HIGH_BITS) << doc;
        atMost |= Long.compress(matchLanes(codes, 0, code), HIGH_BITS) << doc;
      }
      lowerCount += Long.bitCount(words[i] & ~atLeast);
      edges[i] = words[i] & atLeast & atMost;
    }
    return lowerCount;
  }

  @Override
  public void matchBytes(
      MemorySegment memory, long offset, int[] blocks, int count, int min, int max, long[] words) {
    for (int i = 0; i < count; i++) {
      long matches = 0;
      for (int doc = 0; doc < DocSet.BLOCK_SIZE; doc += Long.BYTES) {
        long bytes = memory.get(WORD, offset + (long) blocks[i] * DocSet.BLOCK_SIZE + doc);
        long even = matchLanes(bytes & EVEN_BYTES, min, max) >>> Byte.SIZE;
        long odd = matchLanes(bytes >>> Byte.SIZE & EVEN_BYTES, min, max);
        matches |= Long.compress(even | odd, HIGH_BITS | HIGH_BITS >>> Byte.SIZE) << doc;
      }
      words[i] &= matches;
    }
  }

  @Override
  public void matchCircle(
      MemorySegment memory,
      long offset,
      int[] blocks,
      int count,
      PlanarCircle circle,
      long[] words,
      long[] edges) {
    for (int i = 0; i < count; i++) {
      long start = offset + (long) blocks[i] * DocSet.BLOCK_SIZE * Long.BYTES;
      long outside = 0;
      long beyondInner = 0;
      for (int doc = 0; doc < DocSet.BLOCK_SIZE; doc++) {
        long squaredDistance =
            circle.computeSquaredDistance(memory.get(WORD, start + (long) doc * Long.BYTES));
        outside |= (circle.outerLimit() - squaredDistance) >>> 63 << doc;
        beyondInner |= (circle.innerLimit() - squaredDistance) >>> 63 << doc;
      }
      words[i] &= ~outside;
      edges[i] = words[i] & beyondInner;
    }
  }

  /** Returns the highest bit of each 16-bit lane that is in the inclusive range. */
  private static long matchLanes(long lanes, int min, int max) {
    // A lane's highest bit absorbs its borrow, and survives if the subtrahend is not greater.
    return ((lanes | HIGH_BITS) - min * LOW_BITS)
        & ((max * LOW_BITS | HIGH_BITS) - lanes)
        & HIGH_BITS;
  }
}
