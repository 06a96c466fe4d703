package wulan.api.document;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import wulan.runtime.Json;

/** Searches byte arrays eight bytes at a time. */
public final class ByteSearch {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private ByteSearch() {}

  /**
   * Returns the first offset from {@code start} that has one of two ASCII characters, or the length
   * of {@code bytes}.
   */
  public static int findEither(byte[] bytes, int start, char first, char second) {
    int offset = start;
    for (; offset <= bytes.length - Long.BYTES; offset += Long.BYTES) {
      long word = (long) LONG.get(bytes, offset);
      long matches = markZeros(word ^ (first * LOW_BITS)) | markZeros(word ^ (second * LOW_BITS));
      if (matches != 0) {
        return offset + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
      }
    }
    while (offset < bytes.length && bytes[offset] != first && bytes[offset] != second) {
      offset++;
    }
    return offset;
  }

  /**
   * Returns the offset of the first line feed from {@code start}, or the length of {@code bytes}.
   */
  public static int findLineEnd(byte[] bytes, int start) {
    return findEither(bytes, start, '\n', '\n');
  }

  /**
   * Counts the words, numbers, commas and opening brackets in {@code [start, end)}. Every byte
   * outside ASCII counts as a letter.
   */
  public static int countTokens(byte[] bytes, int start, int end) {
    int tokenCount = 0;
    long previousInWord = 0;
    for (int offset = start; offset < end; offset += Long.BYTES) {
      long word = readWord(bytes, offset, end);
      // '[' differs from '{' only in the case bit.
      long lowerCase = word | (0x20 * LOW_BITS);
      long inWord = (word & HIGH_BITS) | markRange(lowerCase, 'a', 'z') | markRange(word, '0', '9');
      long wordStarts =
          inWord & ~((inWord << Byte.SIZE) | (previousInWord >>> (Long.SIZE - Byte.SIZE)));
      tokenCount +=
          Long.bitCount(wordStarts | markRange(lowerCase, '{', '{') | markRange(word, ',', ','));
      previousInWord = inWord;
    }
    return tokenCount;
  }

  /** Returns the eight bytes at {@code offset}, with zeros from {@code end} on. */
  public static long readWord(byte[] bytes, int offset, int end) {
    if (offset <= bytes.length - Long.BYTES) {
      long word = (long) LONG.get(bytes, offset);
      return end - offset >= Long.BYTES ? word : word & ~(-1L << (Byte.SIZE * (end - offset)));
    }
    long word = 0;
    for (int index = end - 1; index >= offset; index--) {
      word = (word << Byte.SIZE) | Byte.toUnsignedLong(bytes[index]);
    }
    return word;
  }

  /**
   * Sets the high bit of each byte that is in the ASCII range from {@code first} to {@code last}.
   */
  private static long markRange(long word, char first, char last) {
    long lowBits = word & ~HIGH_BITS;
    return (lowBits + (0x80 - first) * LOW_BITS)
        & ~(lowBits + (0x7F - last) * LOW_BITS)
        & ~word
        & HIGH_BITS;
  }

  /**
   * Sets the high bit of the lowest zero byte, of no byte below it, and possibly of higher ones.
   */
  private static long markZeros(long word) {
    return (word - LOW_BITS) & ~word & HIGH_BITS;
  }

  /** Estimates the heap that {@code json} takes as a tree, without parsing it. */
  public static long estimateTreeBytes(byte[] json) {
    return 2L * json.length + (long) Json.HEAP_BYTES_PER_NODE * countTokens(json, 0, json.length);
  }
}
