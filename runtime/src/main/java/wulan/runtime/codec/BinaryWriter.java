package wulan.runtime.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import wulan.runtime.LosslessUtf8;

/** A growable byte buffer with the primitive encodings of {@link BinaryReader}. Not thread-safe. */
public final class BinaryWriter {
  static final VarHandle INT_HANDLE =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  static final VarHandle LONG_HANDLE =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private static final int MAX_ARRAY_LENGTH = Integer.MAX_VALUE - 8;
  private static final int DEFAULT_CAPACITY = 256;

  private byte[] bytes;
  private int size;
  private int formatVersion;
  private boolean refusingSurrogates;
  private SharedValues.@Nullable Writer sharedValues;

  /** Creates a writer of {@link FormatVersions#BASE}. */
  public BinaryWriter() {
    this(FormatVersions.BASE);
  }

  public BinaryWriter(int formatVersion) {
    this(formatVersion, DEFAULT_CAPACITY);
  }

  public BinaryWriter(int formatVersion, int initialCapacity) {
    bytes = new byte[initialCapacity];
    this.formatVersion = formatVersion;
  }

  public void setSharedValues(SharedValues.Writer interceptor) {
    sharedValues = interceptor;
  }

  SharedValues.@Nullable Writer getSharedValues() {
    return sharedValues;
  }

  /** Returns the format version in which codecs write to this writer. */
  public int getFormatVersion() {
    return formatVersion;
  }

  public void setFormatVersion(int newFormatVersion) {
    formatVersion = newFormatVersion;
  }

  public void writeByte(int value) {
    ensureCapacity(1);
    bytes[size++] = (byte) value;
  }

  /** Writes 4 bytes, big-endian. */
  public void writeFixedInt(int value) {
    ensureCapacity(Integer.BYTES);
    INT_HANDLE.set(bytes, size, value);
    size += Integer.BYTES;
  }

  /** Replaces the 4 bytes at {@code offset}, which have been written. */
  public void setFixedInt(int offset, int value) {
    INT_HANDLE.set(bytes, offset, value);
  }

  public void writeFixedLong(long value) {
    ensureCapacity(Long.BYTES);
    LONG_HANDLE.set(bytes, size, value);
    size += Long.BYTES;
  }

  /** Writes a zigzag varint of 1 to 10 bytes. */
  public void writeLong(long value) {
    ensureCapacity(10);
    long remaining = (value << 1) ^ (value >> 63);
    while ((remaining & ~0x7FL) != 0) {
      bytes[size++] = (byte) (remaining | 0x80);
      remaining >>>= 7;
    }
    bytes[size++] = (byte) remaining;
  }

  public void writeInt(int value) {
    writeLong(value);
  }

  public void writeBoolean(boolean value) {
    writeByte(value ? 1 : 0);
  }

  public void writeFloat(float value) {
    writeFixedInt(Float.floatToRawIntBits(value));
  }

  public void writeDouble(double value) {
    writeFixedLong(Double.doubleToRawLongBits(value));
  }

  /** Writes the length, then the bytes. */
  public void writeBytes(byte[] value) {
    writeLong(value.length);
    writeRawBytes(value, 0, value.length);
  }

  public void writeRawBytes(byte[] source, int offset, int length) {
    ensureCapacity(length);
    System.arraycopy(source, offset, bytes, size, length);
    size += length;
  }

  /** Makes {@link #writeString} throw a 400 for a string with an unpaired surrogate. */
  public void refuseUnpairedSurrogates() {
    refusingSurrogates = true;
  }

  public void writeString(String value) {
    if (refusingSurrogates) {
      LosslessUtf8.checkEncodable("until the upgrade is finalized, metadata", value);
    }
    writeBytes(LosslessUtf8.encodeString(value));
  }

  public int getSize() {
    return size;
  }

  /** Discards everything after the first {@code newSize} bytes. */
  public void truncateBuffer(int newSize) {
    size = Math.min(size, newSize);
  }

  /** Returns a view of the written bytes, valid until the next write. */
  public ByteBuffer asByteBuffer() {
    return ByteBuffer.wrap(bytes, 0, size);
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }

  private void ensureCapacity(int additionalBytes) {
    if (additionalBytes > bytes.length - size) {
      int doubledLength = (int) Math.min(MAX_ARRAY_LENGTH, 2L * bytes.length);
      bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size, additionalBytes), doubledLength));
    }
  }
}
