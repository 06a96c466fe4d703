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
      bytes = ArrayUtil.grow(bytes, length);
    }
    return offset;
  }
}
