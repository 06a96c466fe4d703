package wulan.api.document;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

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

  /** Returns the offset of the first line feed from {@code start}, or the length of {@code bytes}. */
  public static int findLineEnd(byte[] bytes, int start) {
    return findEither(bytes, start, '\n', '\n');
  }

  /** Sets the high bit of the lowest zero byte, of no byte below it, and possibly of higher ones. */
  private static long markZeros(long word) {
    return (word - LOW_BITS) & ~word & HIGH_BITS;
  }
}
