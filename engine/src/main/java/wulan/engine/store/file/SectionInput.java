package wulan.engine.store.file;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.Objects;
import java.util.Optional;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.RandomAccessInput;

/**
 * Reads a range of a {@link Section}. It keeps no reference to the section's memory, because Lucene
 * keeps inputs for as long as a segment is open. The positional methods are thread-safe.
 */
final class SectionInput extends IndexInput implements RandomAccessInput {
  private static final ValueLayout.OfShort SHORT =
      ValueLayout.JAVA_SHORT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  private static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  private static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private final Section section;
  private final long startOffset;
  private final long length;
  private long position;

  SectionInput(String description, Section section, long startOffset, long length) {
    super(description);
    this.section = section;
    this.startOffset = startOffset;
    this.length = length;
  }

  @Override
  public byte readByte(long offset) throws IOException {
    return loadRange(offset, Byte.BYTES).get(ValueLayout.JAVA_BYTE, startOffset + offset);
  }

  @Override
  public short readShort(long offset) throws IOException {
    return loadRange(offset, Short.BYTES).get(SHORT, startOffset + offset);
  }

  @Override
  public int readInt(long offset) throws IOException {
    return loadRange(offset, Integer.BYTES).get(INT, startOffset + offset);
  }

  @Override
  public long readLong(long offset) throws IOException {
    return loadRange(offset, Long.BYTES).get(LONG, startOffset + offset);
  }

  @Override
  public void readBytes(long offset, byte[] target, int targetOffset, int count)
      throws IOException {
    MemorySegment memory = loadRange(offset, count);
    MemorySegment.copy(
        memory, ValueLayout.JAVA_BYTE, startOffset + offset, target, targetOffset, count);
  }

  @Override
  public byte readByte() throws IOException {
    return readByte(advancePosition(Byte.BYTES));
  }

  @Override
  public short readShort() throws IOException {
    return readShort(advancePosition(Short.BYTES));
  }

  @Override
  public int readInt() throws IOException {
    return readInt(advancePosition(Integer.BYTES));
  }

  @Override
  public long readLong() throws IOException {
    return readLong(advancePosition(Long.BYTES));
  }

  @Override
  public void readBytes(byte[] target, int targetOffset, int count) throws IOException {
    readBytes(advancePosition(count), target, targetOffset, count);
  }

  @Override
  public void readInts(int[] target, int targetOffset, int count) throws IOException {
    long byteCount = (long) count * Integer.BYTES;
    long offset = advancePosition(byteCount);
    MemorySegment.copy(
        loadRange(offset, byteCount), INT, startOffset + offset, target, targetOffset, count);
  }

  @Override
  public void readLongs(long[] target, int targetOffset, int count) throws IOException {
    long byteCount = (long) count * Long.BYTES;
    long offset = advancePosition(byteCount);
    MemorySegment.copy(
        loadRange(offset, byteCount), LONG, startOffset + offset, target, targetOffset, count);
  }

  @Override
  public long getFilePointer() {
    return position;
  }

  @Override
  public void seek(long offset) throws IOException {
    checkRange(offset, 0);
    position = offset;
  }

  @Override
  public long length() {
    return length;
  }

  @Override
  public IndexInput slice(String description, long offset, long sliceLength) {
    Objects.checkFromIndexSize(offset, sliceLength, length);
    return new SectionInput(toString(), section, startOffset + offset, sliceLength);
  }

  @Override
  public void prefetch(long offset, long byteCount) {}

  @Override
  public Optional<Boolean> isLoaded() {
    return Optional.empty();
  }

  @Override
  public void close() {}

  private long advancePosition(long byteCount) {
    long offset = position;
    position = offset + byteCount;
    return offset;
  }

  private MemorySegment loadRange(long offset, long byteCount) throws IOException {
    checkRange(offset, byteCount);
    try {
      return section.loadRange(startOffset + offset, byteCount);
    } catch (UncheckedIOException exception) {
      throw exception.getCause();
    }
  }

  private void checkRange(long offset, long byteCount) throws EOFException {
    if (offset < 0 || offset > length - byteCount) {
      throw new EOFException(
          "cannot read %d bytes at offset %d of %d in %s"
              .formatted(byteCount, offset, length, this));
    }
  }
}
