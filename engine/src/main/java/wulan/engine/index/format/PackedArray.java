package wulan.engine.index.format;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.IndexOutput;
import wulan.engine.index.Cancellation;
import wulan.engine.index.Prefetcher;
import wulan.engine.store.file.Section;

/**
 * {@code length} unsigned integers of {@code width} bits each, from the lowest bit of the byte at
 * {@code offset} on. A read takes 8 bytes, which the section's trailer keeps within its bounds.
 */
record PackedArray(long offset, int width, int length) {
  private static final int ELEMENTS_PER_CHECK = 1 << 14;

  @FunctionalInterface
  interface Elements {
    long getElement(int index) throws IOException;
  }

  static final ValueLayout.OfLong WORD =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  /** A wider element could span 9 bytes. */
  private static final int MAX_UNALIGNED_WIDTH = 57;

  /** For each width of an int, the lowest bit of each element that one read is sure to hold. */
  private static final long[] LOWEST_BITS_BY_WIDTH = new long[Integer.SIZE + 1];

  static {
    for (int width = 1; width <= Integer.SIZE; width++) {
      for (int bit = 0; bit + width <= MAX_UNALIGNED_WIDTH; bit += width) {
        LOWEST_BITS_BY_WIDTH[width] |= 1L << bit;
      }
    }
  }

  /** Returns the width for elements up to the unsigned {@code maxValue}. */
  static int computeWidth(long maxValue) {
    int width = Long.SIZE - Long.numberOfLeadingZeros(maxValue);
    return width > MAX_UNALIGNED_WIDTH ? Long.SIZE : width;
  }

  /** Appends an array to the section. */
  static PackedArray writeArray(IndexOutput output, int width, int length, Elements elements)
      throws IOException {
    PackedArray array = new PackedArray(output.getFilePointer(), width, length);
    writeElements(output, width, length, elements);
    return array;
  }

  /** Calls {@code elements} once for each index, in order, unless {@code width} is 0. */
  static void writeElements(DataOutput output, int width, int length, Elements elements)
      throws IOException {
    PackedWriter writer = new PackedWriter(output, width);
    for (int index = 0; index < length && width > 0; index++) {
      writer.addElement(elements.getElement(index));
      if ((index + 1) % ELEMENTS_PER_CHECK == 0) {
        Cancellation.getCurrent().checkNow();
      }
    }
    writer.finishArray();
  }

  long getEndOffset() {
    return offset + (((long) length * width + 7) >>> 3);
  }

  /** Returns the section's memory, in which the elements {@code [from, to)} can be read. */
  MemorySegment loadElements(Section section, int from, int to) {
    long start = ((long) from * width) >>> 3;
    return section.loadRange(offset + start, (((long) to * width + 7) >>> 3) - start);
  }

  /** Returns an element that has been loaded into {@code memory}. */
  long getElement(MemorySegment memory, int index) {
    long bit = (long) index * width;
    long mask = width == Long.SIZE ? -1L : (1L << width) - 1;
    return (memory.get(WORD, offset + (bit >>> 3)) >>> (bit & 7)) & mask;
  }

  long readElement(Section section, int index) {
    return getElement(loadElements(section, index, index + 1), index);
  }

  void prefetchElements(Section section, int from, int to, Prefetcher prefetcher) {
    prefetcher.addRange(
        loadElements(section, from, to),
        offset + (((long) from * width) >>> 3),
        offset + (((long) to * width + 7) >>> 3));
  }

  /**
   * Sets {@code result[i]} to {@code base} plus the element at the ascending {@code indexes[i]}.
   */
  void readElements(Section section, int[] indexes, int count, long base, long[] result) {
    MemorySegment memory = loadElements(section, indexes[0], indexes[count - 1] + 1);
    if (width == Byte.SIZE) {
      for (int i = 0; i < count; i++) {
        result[i] =
            base + Byte.toUnsignedLong(memory.get(ValueLayout.JAVA_BYTE, offset + indexes[i]));
      }
      return;
    }
    long mask = width == Long.SIZE ? -1L : (1L << width) - 1;
    long firstBit = offset * Byte.SIZE;
    for (int i = 0; i < count; i++) {
      long bit = firstBit + (long) indexes[i] * width;
      result[i] = base + ((memory.get(WORD, bit >>> 3) >>> (bit & 7)) & mask);
    }
  }

  /** Copies {@code count} loaded elements, which are ints, from {@code from} on. */
  void unpackInts(MemorySegment memory, int from, int count, int[] result) {
    long bit = offset * Byte.SIZE + (long) from * width;
    int mask = (int) ((1L << width) - 1);
    int i = 0;
    for (; 2 * width <= MAX_UNALIGNED_WIDTH && i + 2 <= count; i += 2, bit += 2L * width) {
      long pair = memory.get(WORD, bit >>> 3) >>> (bit & 7);
      result[i] = (int) pair & mask;
      result[i + 1] = (int) (pair >>> width) & mask;
    }
    for (; i < count; i++, bit += width) {
      result[i] = (int) (memory.get(WORD, bit >>> 3) >>> (bit & 7)) & mask;
    }
  }

  /** Returns the sum of the loaded elements {@code [from, to)}, which are ints. */
  int sumElements(MemorySegment memory, int from, int to) {
    if (width == 0) {
      return 0;
    }
    // The elements of a word are summed one bit plane at a time.
    long lowestBits = LOWEST_BITS_BY_WIDTH[width];
    int elementsPerWord = Long.bitCount(lowestBits);
    int sum = 0;
    for (int index = from; index < to; index += elementsPerWord) {
      long bit = (long) index * width;
      long word = memory.get(WORD, offset + (bit >>> 3)) >>> (bit & 7);
      word &= (1L << (Math.min(elementsPerWord, to - index) * width)) - 1;
      for (int plane = 0; plane < width; plane++) {
        sum += Long.bitCount((word >>> plane) & lowestBits) << plane;
      }
    }
    return sum;
  }
}
