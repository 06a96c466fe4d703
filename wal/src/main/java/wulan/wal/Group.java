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
 *         length of the records (4), in version 2 the log ID (8),
 *         records, zeros up to a multiple of 4 KiB
 * record: checksum (4), length (4), bytes
 * </pre>
 *
 * <p>Each checksum is a CRC32C of the structure's own position and of what follows it in the group
 * header or the record, so old content of a recycled segment is never valid. A group has version 1
 * if its log ID is {@link WriteAheadLog#NO_LOG_ID}.
 */
final class Group {
  static final int BLOCK_BYTES = 4096;
  static final int RECORD_HEADER_BYTES = 8;
  private static final int BASE_HEADER_BYTES = 20;
  private static final int BASE_VERSION = 1;
  private static final int LOG_ID_VERSION = 2;
  private static final int MAX_REUSED_BYTES = 2 << 20;

  @FunctionalInterface
  interface RecordVisitor {
    void onRecord(long position, byte[] record) throws IOException;
  }

  final long logId;
  final long position;
  final long previousEnd;
  private final int headerBytes;
  private ByteBuffer buffer;

  /**
   * Takes over the buffer of {@code written}, a group that is no longer used, unless it is large.
   */
  Group(long logId, long position, long previousEnd, @Nullable Group written) {
    this(
        logId,
        position,
        previousEnd,
        written == null || written.buffer.capacity() > MAX_REUSED_BYTES
            ? ByteBuffer.allocate(BLOCK_BYTES)
            : written.buffer);
    buffer.position(headerBytes);
  }

  private Group(long logId, long position, long previousEnd, ByteBuffer buffer) {
    this.logId = logId;
    this.position = position;
    this.previousEnd = previousEnd;
    this.buffer = buffer;
    headerBytes = BASE_HEADER_BYTES + (logId == WriteAheadLog.NO_LOG_ID ? 0 : Long.BYTES);
  }

  /**
   * As {@link #readGroup}, but returns null also past the end of the file or after a failed read.
   */
  static @Nullable Group findGroup(DiskFile file, long position) {
    try {
      return Positions.getOffset(position) + BLOCK_BYTES <= file.getSize()
          ? readGroup(file, position)
          : null;
    } catch (IOException _) {
      return null;
    }
  }

  /** Returns the group that starts at {@code position}, or null unless all of it is intact. */
  static @Nullable Group readGroup(DiskFile file, long position) throws IOException {
    long offset = Positions.getOffset(position);
    ByteBuffer header = ByteBuffer.wrap(file.readBytes(offset, BASE_HEADER_BYTES + Long.BYTES));
    int version = header.getInt(4);
    int headerBytes = version == LOG_ID_VERSION ? header.capacity() : BASE_HEADER_BYTES;
    if (version == 0 || !hasValidChecksum(header, 0, headerBytes, position)) {
      return null;
    }
    if (version != BASE_VERSION && version != LOG_ID_VERSION) {
      throw new UnsupportedFormatException("the WAL", version, LOG_ID_VERSION);
    }
    int length = headerBytes + header.getInt(16);
    if (length < headerBytes || offset + padToBlock(length) > file.getSize()) {
      return null;
    }
    ByteBuffer buffer = ByteBuffer.wrap(file.readBytes(offset, padToBlock(length)));
    for (int start = headerBytes; start < length; ) {
      long end =
          start
              + RECORD_HEADER_BYTES
              + Integer.toUnsignedLong(buffer.getInt(Math.min(start + 4, length - 4)));
      if (end > length || !hasValidChecksum(buffer, start, (int) end, position + start)) {
        return null;
      }
      start = (int) end;
    }
    long logId = version == BASE_VERSION ? WriteAheadLog.NO_LOG_ID : header.getLong(20);
    return new Group(logId, position, header.getLong(8), buffer.position(length));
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
    for (int start = headerBytes; start < buffer.position(); ) {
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
    if (logId == WriteAheadLog.NO_LOG_ID) {
      buffer.putInt(4, BASE_VERSION);
    } else {
      buffer.putInt(4, LOG_ID_VERSION).putLong(20, logId);
    }
    buffer.putLong(8, previousEnd).putInt(16, buffer.position() - headerBytes);
    buffer.putInt(0, computeChecksum(buffer, 0, headerBytes, position));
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
