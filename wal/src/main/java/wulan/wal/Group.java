package wulan.wal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import wulan.runtime.codec.UnsupportedFormatException;
import wulan.runtime.disk.CorruptDataException;
import wulan.runtime.disk.DiskFile;

/**
 * The records that share one fsync, in their stored layout (big-endian):
 *
 * <pre>
 * group:  checksum (4), format version (4), end position of the previous group (8),
 *         length of the records (4), records, zeros up to a multiple of 4 KiB
 * record: checksum (4), length (4), bytes
 * </pre>
 *
 * <p>Each checksum is a CRC32C of the structure's own position and of what follows it in the group
 * header or the record, so old content of a recycled segment is never valid.
 */
final class Group {
  static final int BLOCK_BYTES = 4096;
  static final int HEADER_BYTES = 20;
  static final int RECORD_HEADER_BYTES = 8;
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_REUSED_BYTES = 2 << 20;

  @FunctionalInterface
  interface RecordVisitor {
    void onRecord(long position, byte[] record) throws IOException;
  }

  final long position;
  final long previousEnd;
  private ByteBuffer buffer;

  /**
   * Takes over the buffer of {@code written}, a group that is no longer used, unless it is large.
   */
  Group(long position, long previousEnd, @Nullable Group written) {
    this(
        position,
        previousEnd,
        (written == null || written.buffer.capacity() > MAX_REUSED_BYTES
                ? ByteBuffer.allocate(BLOCK_BYTES)
                : written.buffer)
            .position(HEADER_BYTES));
  }

  private Group(long position, long previousEnd, ByteBuffer buffer) {
    this.position = position;
    this.previousEnd = previousEnd;
    this.buffer = buffer;
  }

  /** Returns the group that starts at {@code position}, or null unless all of it is intact. */
  static @Nullable Group readGroup(DiskFile file, long position) throws IOException {
    long offset = Positions.getOffset(position);
    ByteBuffer header = ByteBuffer.wrap(file.readBytes(offset, HEADER_BYTES));
    if (header.getInt(4) == 0 || !hasValidChecksum(header, 0, HEADER_BYTES, position)) {
      return null;
    }
    if (header.getInt(4) != FORMAT_VERSION) {
      throw new UnsupportedFormatException("the WAL", header.getInt(4), FORMAT_VERSION);
    }
    int length = HEADER_BYTES + header.getInt(16);
    if (length < HEADER_BYTES || offset + padToBlock(length) > file.getSize()) {
      return null;
    }
    ByteBuffer buffer = ByteBuffer.wrap(file.readBytes(offset, padToBlock(length)));
    for (int start = HEADER_BYTES; start < length; ) {
      long end =
          start
              + RECORD_HEADER_BYTES
              + Integer.toUnsignedLong(buffer.getInt(Math.min(start + 4, length - 4)));
      if (end > length || !hasValidChecksum(buffer, start, (int) end, position + start)) {
        return null;
      }
      start = (int) end;
    }
    return new Group(position, header.getLong(8), buffer.position(length));
  }

  /** Reads and verifies the one record at {@code position}. */
  static byte[] readRecord(DiskFile file, long position) throws IOException {
    long offset = Positions.getOffset(position);
    int length = ByteBuffer.wrap(file.readBytes(offset, RECORD_HEADER_BYTES)).getInt(4);
    if (length >= 0 && offset + RECORD_HEADER_BYTES + length <= file.getSize()) {
      byte[] stored = file.readBytes(offset, RECORD_HEADER_BYTES + length);
      if (hasValidChecksum(ByteBuffer.wrap(stored), 0, stored.length, position)) {
        return Arrays.copyOfRange(stored, RECORD_HEADER_BYTES, stored.length);
      }
    }
    throw new CorruptDataException(
        "the WAL record at position " + position + " fails its checksum");
  }

  /** Adds a record and returns its position. */
  long addRecord(ByteBuffer record) {
    int start = buffer.position();
    int end = Math.addExact(start + RECORD_HEADER_BYTES, record.remaining());
    if (end > buffer.capacity()) {
      buffer =
          ByteBuffer.allocate(Math.max(padToBlock(end), 2 * buffer.capacity())).put(buffer.flip());
    }
    buffer.putInt(0).putInt(record.remaining()).put(record);
    buffer.putInt(start, computeChecksum(buffer, start, end, position + start));
    return position + start;
  }

  void visitRecords(RecordVisitor visitor) throws IOException {
    for (int start = HEADER_BYTES; start < buffer.position(); ) {
      int end = start + RECORD_HEADER_BYTES + buffer.getInt(start + 4);
      visitor.onRecord(
          position + start, Arrays.copyOfRange(buffer.array(), start + RECORD_HEADER_BYTES, end));
      start = end;
    }
  }

  int getLength() {
    return buffer.position();
  }

  long getEndPosition() {
    return position + padToBlock(buffer.position());
  }

  void writeTo(DiskFile file) throws IOException {
    buffer
        .putInt(4, FORMAT_VERSION)
        .putLong(8, previousEnd)
        .putInt(16, buffer.position() - HEADER_BYTES);
    buffer.putInt(0, computeChecksum(buffer, 0, HEADER_BYTES, position));
    Arrays.fill(buffer.array(), buffer.position(), padToBlock(buffer.position()), (byte) 0);
    file.writeBytes(
        Positions.getOffset(position),
        ByteBuffer.wrap(buffer.array(), 0, padToBlock(buffer.position())));
  }

  private static int padToBlock(int length) {
    return Math.ceilDiv(length, BLOCK_BYTES) * BLOCK_BYTES;
  }

  private static boolean hasValidChecksum(ByteBuffer buffer, int start, int end, long position) {
    return buffer.getInt(start) == computeChecksum(buffer, start, end, position);
  }

  private static int computeChecksum(ByteBuffer buffer, int start, int end, long position) {
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(position).array());
    checksum.update(
        buffer.array(), buffer.arrayOffset() + start + Integer.BYTES, end - start - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
