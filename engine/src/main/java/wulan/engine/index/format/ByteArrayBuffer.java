package wulan.engine.index.format;

import java.io.IOException;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;

/**
 * A reusable output into one growing array. Most terms write a few bytes, for which resetting and
 * copying Lucene's {@code ByteBuffersDataOutput} took longer than encoding them. One thread.
 */
final class ByteArrayBuffer extends DataOutput {
  private static final long CONTINUATION_BITS = 0x8080_8080_8080_8080L;

  private static final int DOUBLING_LIMIT_BYTES = 2 * IndexLayout.MIN_CHUNK_BYTES;

  private byte[] bytes = new byte[64];
  private int length;

  int getLength() {
    return length;
  }

  void clearBytes() {
    length = 0;
  }

  void copyTo(DataOutput output) throws IOException {
    output.writeBytes(bytes, 0, length);
  }

  /** Writes what {@link #writeVLong} does, for at most 56 bits, without a branch on the length. */
  void writeVarLong(long value) {
    int byteCount = (Long.SIZE + 6 - Long.numberOfLeadingZeros(value | 1)) / 7;
    long continuationBits = CONTINUATION_BITS & ((1L << (Byte.SIZE * (byteCount - 1))) - 1);
    writeLowBytes(Long.expand(value, ~CONTINUATION_BITS) | continuationBits, byteCount);
  }

  /** Writes the lowest {@code byteCount} bytes of {@code word}. */
  void writeLowBytes(long word, int byteCount) {
    writeLong(word);
    length -= Long.BYTES - byteCount;
  }

  @Override
  public void writeByte(byte value) {
    int offset = extendLength(Byte.BYTES);
    bytes[offset] = value;
  }

  @Override
  public void writeLong(long value) {
    int offset = extendLength(Long.BYTES);
    BitUtil.VH_LE_LONG.set(bytes, offset, value);
  }

  @Override
  public void writeBytes(byte[] source, int sourceOffset, int count) {
    int offset = extendLength(count);
    System.arraycopy(source, sourceOffset, bytes, offset, count);
  }

  /** Returns the previous length. */
  private int extendLength(int count) {
    int offset = length;
    length = Math.addExact(offset, count);
    if (length > bytes.length) {
      bytes =
          ArrayUtil.grow(
              bytes, (int) Math.max(length, Math.min(2L * length, DOUBLING_LIMIT_BYTES)));
    }
    return offset;
  }
}
