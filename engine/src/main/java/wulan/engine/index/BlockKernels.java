package wulan.engine.index;

import java.lang.foreign.MemorySegment;

/**
 * The loops over a {@link DocSet}'s words that vector instructions make faster. In each, {@code
 * offset} is the position in {@code memory} of the data of block 0. Stateless.
 */
public sealed interface BlockKernels permits ScalarKernels, VectorKernels {
  /** The vector kernels where the JVM has the incubator module and compiles them well. */
  BlockKernels INSTANCE =
      ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent()
              && VectorKernels.isSupported()
          ? new VectorKernels()
          : new ScalarKernels();

  /** Returns whether other kernels can use the Vector API too. */
  static boolean usesVectorApi() {
    return !(INSTANCE instanceof ScalarKernels);
  }

  /** A list of blocks has this many elements beyond its length, which may be overwritten. */
  int LIST_PADDING = 8;

  /**
   * Writes the indexes of the non-zero words in {@code [start, end)} to {@code blocks}, and returns
   * their number.
   */
  int listBlocks(long[] words, int start, int end, int[] blocks);

  /** Intersects the words {@code [start, end)} with a bitmap. */
  void intersectWords(long[] words, int start, int end, MemorySegment memory, long offset);

  /**
   * Intersects the words {@code [start, end)} with those of {@code other}, which start at {@code
   * firstBlock}, after an exclusive or with {@code inversion}. The JIT does not vectorize a plain
   * loop over two arrays at different indexes, because they could overlap.
   */
  void intersectArray(
      long[] words, int start, int end, long[] other, int firstBlock, long inversion);

  /** Adds a bitmap to the words {@code [start, end)}. */
  void unionWords(long[] words, int start, int end, MemorySegment memory, long offset);

  /**
   * Compares the 16-bit codes of {@code count} blocks with an inclusive range of codes below
   * 2<sup>15</sup>. It keeps in {@code words[i]} the documents of {@code blocks[i]} that are in the
   * range, and sets {@code edges[i]} to those of them whose code equals one of its ends.
   */
  void matchCodes(
      MemorySegment memory,
      long offset,
      int[] blocks,
      int count,
      int minCode,
      int maxCode,
      long[] words,
      long[] edges);

  /**
   * Returns how many documents of {@code words[i]}, which are in {@code blocks[i]}, have a code
   * below {@code code}, and sets {@code edges[i]} to those that have that code.
   */
  int countLowerCodes(
      MemorySegment memory,
      long offset,
      int[] blocks,
      int count,
      int code,
      long[] words,
      long[] edges);

  /** See {@link Column#matchCircle}. Every document of the blocks has 8 bytes in {@code memory}. */
  void matchCircle(
      MemorySegment memory,
      long offset,
      int[] blocks,
      int count,
      PlanarCircle circle,
      long[] words,
      long[] edges);

  /** As {@link #matchCodes} for unsigned bytes, without the edges. */
  void matchBytes(
      MemorySegment memory, long offset, int[] blocks, int count, int min, int max, long[] words);
}
