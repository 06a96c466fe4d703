package wulan.runtime.codec;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wulan.runtime.LosslessUtf8;

/** Reads what {@link BinaryWriter} wrote. Lengths and nesting are checked before allocation. */
public final class BinaryReader {
  private static final int MAX_DEPTH = 600;

  private final byte[] bytes;
  private final int limit;
  private int offset;
  private int depth;
  private int formatVersion;
  private SharedValues.@Nullable Reader sharedValues;

  /** Creates a reader of {@link FormatVersions#BASE}. */
  public BinaryReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public BinaryReader(byte[] bytes, int offset, int length) {
    this(bytes, offset, length, FormatVersions.BASE);
  }

  public BinaryReader(byte[] bytes, int offset, int length, int formatVersion) {
    this.formatVersion = formatVersion;
    this.bytes = bytes;
    this.offset = offset;
    this.limit = offset + length;
  }

  public void setSharedValues(SharedValues.Reader interceptor) {
    sharedValues = interceptor;
  }

  SharedValues.@Nullable Reader getSharedValues() {
    return sharedValues;
  }

  /** Returns the format version in which codecs read from this reader. */
  public int getFormatVersion() {
    return formatVersion;
  }

  /** Sets the version of the remaining input. {@code subject} names it in the exception. */
  public void setFormatVersion(int newFormatVersion, String subject)
      throws UnsupportedFormatException {
    formatVersion = FormatVersions.checkReadable(newFormatVersion, subject);
  }

  /** Returns the array index of the next byte. */
  public int getOffset() {
    return offset;
  }

  public byte readByte() {
    return bytes[Objects.checkIndex(offset++, limit)];
  }

  public int readFixedInt() {
    return (int) BinaryWriter.INT_HANDLE.get(bytes, skipBytes(Integer.BYTES));
  }

  public long readFixedLong() {
    return (long) BinaryWriter.LONG_HANDLE.get(bytes, skipBytes(Long.BYTES));
  }

  public long readLong() {
    long zigzag = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = readByte();
      zigzag |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return (zigzag >>> 1) ^ -(zigzag & 1);
      }
    }
    throw new IllegalArgumentException("varint is longer than 10 bytes at offset " + offset);
  }

  /** Returns the next varint without consuming it. */
  public long peekLong() {
    int start = offset;
    long value = readLong();
    offset = start;
    return value;
  }

  public int readInt() {
    return Math.toIntExact(readLong());
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public float readFloat() {
    return Float.intBitsToFloat(readFixedInt());
  }

  public double readDouble() {
    return Double.longBitsToDouble(readFixedLong());
  }

  /** Reads a count of elements that take at least one byte each. */
  public int readLength() {
    int length = readInt();
    Objects.checkFromIndexSize(offset, length, limit);
    return length;
  }

  public byte[] readBytes() {
    int length = readLength();
    offset += length;
    return Arrays.copyOfRange(bytes, offset - length, offset);
  }

  public String readString() {
    int length = readLength();
    offset += length;
    return LosslessUtf8.decodeString(bytes, offset - length, length);
  }

  /** Returns the array index of the first of the {@code length} skipped bytes. */
  private int skipBytes(int length) {
    offset = Objects.checkFromIndexSize(offset, length, limit) + length;
    return offset - length;
  }

  void checkEndOfInput() {
    if (offset != limit) {
      throw new IllegalArgumentException((limit - offset) + " bytes remain after the last value");
    }
  }

  void enterNestedValue() {
    if (++depth > MAX_DEPTH) {
      throw new IllegalArgumentException("values are nested deeper than " + MAX_DEPTH);
    }
  }

  void exitNestedValue() {
    depth--;
  }
}
