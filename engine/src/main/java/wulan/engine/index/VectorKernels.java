package wulan.engine.index;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.apache.lucene.util.Constants;

/**
 * The Vector API, which is fast only once the JIT has compiled it. Each method is therefore a short
 * loop that gets hot within a few searches.
 */
final class VectorKernels implements BlockKernels {
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Short> SHORTS = ShortVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;
  private static final ByteOrder ORDER = ByteOrder.LITTLE_ENDIAN;
  private static final int HALF_BLOCK_SIZE = DocSet.BLOCK_SIZE / 2;
  private static final int HALF_BLOCK_BYTES = HALF_BLOCK_SIZE * Short.BYTES;
  private static final ScalarKernels SCALAR = new ScalarKernels();

  /** Returns false for vectors outside 256 to 512 bits, and without the optimizing compiler. */
  static boolean isSupported() {
    return LONGS.vectorBitSize() >= 256
        && LONGS.vectorBitSize() <= 512
        && Constants.IS_HOTSPOT_VM
        && !Constants.IS_CLIENT_VM
        && !Constants.IS_JVMCI_VM;
  }

  @Override
  public int listBlocks(long[] words, int start, int end, int[] blocks) {
    int count = 0;
    int block = start;
    for (; block + Long.SIZE <= end; block += Long.SIZE) {
      long nonZero = 0;
      for (int lane = 0; lane < Long.SIZE; lane += LONGS.length()) {
        nonZero |=
            LongVector.fromArray(LONGS, words, block + lane)
                    .compare(VectorOperators.NE, 0L)
                    .toLong()
                << lane;
      }
      for (; nonZero != 0; nonZero &= nonZero - 1) {
        blocks[count++] = block + Long.numberOfTrailingZeros(nonZero);
      }
    }
    return ScalarKernels.appendBlocks(words, block, end, blocks, count);
  }

  @Override
  public void intersectWords(long[] words, int start, int end, MemorySegment memory, long offset) {
    int block = start;
    for (; block + LONGS.length() <= end; block += LONGS.length()) {
      LongVector.fromMemorySegment(LONGS, memory, offset + (long) Long.BYTES * block, ORDER)
          .and(LongVector.fromArray(LONGS, words, block))
          .intoArray(words, block);
    }
    SCALAR.intersectWords(words, block, end, memory, offset);
  }

  @Override
  public void intersectArray(
      long[] words, int start, int end, long[] other, int firstBlock, long inversion) {
    LongVector inversions = LongVector.broadcast(LONGS, inversion);
    int block = start;
    for (; block + LONGS.length() <= end; block += LONGS.length()) {
      LongVector.fromArray(LONGS, other, block - firstBlock)
          .lanewise(VectorOperators.XOR, inversions)
          .and(LongVector.fromArray(LONGS, words, block))
          .intoArray(words, block);
    }
    SCALAR.intersectArray(words, block, end, other, firstBlock, inversion);
  }

  @Override
  public void unionWords(long[] words, int start, int end, MemorySegment memory, long offset) {
    int block = start;
    for (; block + LONGS.length() <= end; block += LONGS.length()) {
      LongVector.fromMemorySegment(LONGS, memory, offset + (long) Long.BYTES * block, ORDER)
          .or(LongVector.fromArray(LONGS, words, block))
          .intoArray(words, block);
    }
    SCALAR.unionWords(words, block, end, memory, offset);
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
    ShortVector minimums = ShortVector.broadcast(SHORTS, (short) minCode);
    ShortVector widths = ShortVector.broadcast(SHORTS, (short) (maxCode - minCode));
    ShortVector innerMinimums = ShortVector.broadcast(SHORTS, (short) (minCode + 1));
    ShortVector innerCounts =
        ShortVector.broadcast(SHORTS, (short) Math.max(0, maxCode - minCode - 1));
    for (int i = 0; i < count; i++) {
      long word = words[i];
      long start = offset + (long) blocks[i] * 2 * HALF_BLOCK_BYTES;
      long lowStart = selectLowHalf(start, word);
      long highStart = selectHighHalf(start, word);
      long inclusive = 0;
      long exclusive = 0;
      for (int lane = 0; lane < HALF_BLOCK_SIZE; lane += SHORTS.length()) {
        ShortVector low =
            ShortVector.fromMemorySegment(SHORTS, memory, lowStart + 2L * lane, ORDER);
        ShortVector high =
            ShortVector.fromMemorySegment(SHORTS, memory, highStart + 2L * lane, ORDER);
        inclusive |=
            (low.sub(minimums).compare(VectorOperators.ULE, widths).toLong()
                    | high.sub(minimums).compare(VectorOperators.ULE, widths).toLong()
                        << HALF_BLOCK_SIZE)
                << lane;
        exclusive |=
            (low.sub(innerMinimums).compare(VectorOperators.ULT, innerCounts).toLong()
                    | high.sub(innerMinimums).compare(VectorOperators.ULT, innerCounts).toLong()
                        << HALF_BLOCK_SIZE)
                << lane;
      }
      words[i] = word & inclusive;
      edges[i] = word & inclusive & ~exclusive;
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
    ShortVector codes = ShortVector.broadcast(SHORTS, (short) code);
    int lowerCount = 0;
    for (int i = 0; i < count; i++) {
      long word = words[i];
      long start = offset + (long) blocks[i] * 2 * HALF_BLOCK_BYTES;
      long lower = 0;
      long equal = 0;
      for (int lane = 0; lane < HALF_BLOCK_SIZE; lane += SHORTS.length()) {
        ShortVector low =
            ShortVector.fromMemorySegment(
                SHORTS, memory, selectLowHalf(start, word) + 2L * lane, ORDER);
        ShortVector high =
            ShortVector.fromMemorySegment(
                SHORTS, memory, selectHighHalf(start, word) + 2L * lane, ORDER);
        lower |= (low.lt(codes).toLong() | high.lt(codes).toLong() << HALF_BLOCK_SIZE) << lane;
        equal |= (low.eq(codes).toLong() | high.eq(codes).toLong() << HALF_BLOCK_SIZE) << lane;
      }
      lowerCount += Long.bitCount(word & lower);
      edges[i] = word & equal;
    }
    return lowerCount;
  }

  /** A half of a block without candidates reads the other half's cache line again. */
  private static long selectLowHalf(long blockStart, long word) {
    return blockStart + HALF_BLOCK_BYTES * (1L - DocSet.countIfNonZero(word << HALF_BLOCK_SIZE));
  }

  private static long selectHighHalf(long blockStart, long word) {
    return blockStart + (long) HALF_BLOCK_BYTES * DocSet.countIfNonZero(word >>> HALF_BLOCK_SIZE);
  }

  @Override
  public void matchBytes(
      MemorySegment memory, long offset, int[] blocks, int count, int min, int max, long[] words) {
    ByteVector minimums = ByteVector.broadcast(BYTES, (byte) min);
    ByteVector widths = ByteVector.broadcast(BYTES, (byte) (max - min));
    for (int i = 0; i < count; i++) {
      long start = offset + (long) blocks[i] * DocSet.BLOCK_SIZE;
      long matches = 0;
      for (int lane = 0; lane < DocSet.BLOCK_SIZE; lane += BYTES.length()) {
        ByteVector bytes = ByteVector.fromMemorySegment(BYTES, memory, start + lane, ORDER);
        matches |= bytes.sub(minimums).compare(VectorOperators.ULE, widths).toLong() << lane;
      }
      words[i] &= matches;
    }
  }
}
