package wulan.engine.index;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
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
  private static final int CODE_BLOCK_BYTES = DocSet.BLOCK_SIZE * Short.BYTES;
  private static final ScalarKernels SCALAR = new ScalarKernels();

  /** For each byte, 8 elements that start with the indexes of its set bits. */
  private static final int[] BIT_INDEXES = new int[Byte.SIZE << Byte.SIZE];

  static {
    for (int mask = 0; mask < 1 << Byte.SIZE; mask++) {
      DocCursor.appendBits(0, mask, BIT_INDEXES, mask * Byte.SIZE);
    }
  }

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
      if (nonZero != 0) {
        count = appendBits(block, nonZero, blocks, count);
      }
    }
    return ScalarKernels.appendBlocks(words, block, end, blocks, count);
  }

  /** Writes {@code base} plus the index of each set bit, without a branch on the bits. */
  private static int appendBits(int base, long bits, int[] blocks, int listedCount) {
    int count = listedCount;
    for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
      int mask = (int) (bits >>> shift) & 0xFF;
      IntVector.fromArray(IntVector.SPECIES_256, BIT_INDEXES, mask * Byte.SIZE)
          .add(base + shift)
          .intoArray(blocks, count);
      count += Integer.bitCount(mask);
    }
    return count;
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
    // A bias of 2^15 makes a signed comparison, which AVX2 has, order the unsigned distances.
    ShortVector starts = broadcastBiased(minCode);
    ShortVector lengths = broadcastBiased(maxCode - minCode + 1);
    ShortVector innerStarts = broadcastBiased(minCode + 1);
    ShortVector innerLengths = broadcastBiased(Math.max(0, maxCode - minCode - 1));
    for (int i = 0; i < count; i++) {
      long start = offset + (long) blocks[i] * CODE_BLOCK_BYTES;
      long inclusive = 0;
      long exclusive = 0;
      for (int lane = 0; lane < DocSet.BLOCK_SIZE; lane += SHORTS.length()) {
        ShortVector codes = ShortVector.fromMemorySegment(SHORTS, memory, start + 2L * lane, ORDER);
        inclusive |= lengths.compare(VectorOperators.GT, codes.sub(starts)).toLong() << lane;
        exclusive |=
            innerLengths.compare(VectorOperators.GT, codes.sub(innerStarts)).toLong() << lane;
      }
      long matches = words[i] & inclusive;
      words[i] = matches;
      edges[i] = matches & ~exclusive;
    }
  }

  private static ShortVector broadcastBiased(int value) {
    return ShortVector.broadcast(SHORTS, (short) (value + Short.MIN_VALUE));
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
    ShortVector limits = ShortVector.broadcast(SHORTS, (short) code);
    int lowerCount = 0;
    for (int i = 0; i < count; i++) {
      long start = offset + (long) blocks[i] * CODE_BLOCK_BYTES;
      long lower = 0;
      long equal = 0;
      for (int lane = 0; lane < DocSet.BLOCK_SIZE; lane += SHORTS.length()) {
        ShortVector codes = ShortVector.fromMemorySegment(SHORTS, memory, start + 2L * lane, ORDER);
        lower |= limits.compare(VectorOperators.GT, codes).toLong() << lane;
        equal |= limits.eq(codes).toLong() << lane;
      }
      lowerCount += Long.bitCount(words[i] & lower);
      edges[i] = words[i] & equal;
    }
    return lowerCount;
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
    LongVector latitudes = LongVector.broadcast(LONGS, (long) circle.latitude());
    LongVector longitudes = LongVector.broadcast(LONGS, (long) circle.longitude());
    LongVector scales = LongVector.broadcast(LONGS, circle.longitudeScale());
    LongVector outerLimits = LongVector.broadcast(LONGS, circle.outerLimit());
    LongVector innerLimits = LongVector.broadcast(LONGS, circle.innerLimit());
    for (int i = 0; i < count; i++) {
      long start = offset + (long) blocks[i] * DocSet.BLOCK_SIZE * Long.BYTES;
      long outside = 0;
      long beyondInner = 0;
      for (int lane = 0; lane < DocSet.BLOCK_SIZE; lane += LONGS.length()) {
        LongVector points =
            LongVector.fromMemorySegment(LONGS, memory, start + (long) Long.BYTES * lane, ORDER);
        LongVector y =
            points
                .lanewise(VectorOperators.ASHR, Integer.SIZE)
                .sub(latitudes)
                .lanewise(VectorOperators.ASHR, 1);
        LongVector x =
            points
                .sub(longitudes)
                .lanewise(VectorOperators.LSHL, Integer.SIZE)
                .lanewise(VectorOperators.ASHR, Integer.SIZE)
                .mul(scales)
                .lanewise(VectorOperators.ASHR, PlanarCircle.SCALE_SHIFT);
        LongVector squares = x.mul(x).add(y.mul(y));
        outside |= squares.compare(VectorOperators.GT, outerLimits).toLong() << lane;
        beyondInner |= squares.compare(VectorOperators.GT, innerLimits).toLong() << lane;
      }
      words[i] &= ~outside;
      edges[i] = words[i] & beyondInner;
    }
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
