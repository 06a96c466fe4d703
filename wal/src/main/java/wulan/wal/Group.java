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
 *         length of the records (4), from version 2 on the log ID (8),
 *         records, zeros up to a multiple of 4 KiB or in version 3 the {@link GroupParity}
 * record: checksum (4), length (4), bytes
 * </pre>
 *
 * <p>Each checksum is a CRC32C of the structure's own position and of what follows it in the group
 * header or the record, so old content of a recycled segment is never valid. A group without parity
 * has version 1 if its log ID is {@link WriteAheadLog#NO_LOG_ID}.
 */
final class Group {
  static final int BLOCK_BYTES = 4096;
  static final int RECORD_HEADER_BYTES = 8;
  private static final int BASE_HEADER_BYTES = 20;
  private static final int BASE_VERSION = 1;
  private static final int LOG_ID_VERSION = 2;
  private static final int PARITY_VERSION = 3;
  private static final int MAX_HEADER_BYTES = BASE_HEADER_BYTES + Long.BYTES;
  private static final int MAX_REUSED_BYTES = 2 << 20;

  @FunctionalInterface
  interface RecordVisitor {
    void onRecord(long position, byte[] record) throws IOException;
  }

  final long logId;
  final long position;
  final long previousEnd;
  private final int version;
  private final int headerBytes;

  /** Has the capacity for the stored group, and its position at the end of the records. */
  private ByteBuffer buffer;

  /**
   * Takes over the buffer of {@code written}, a group that is no longer used, unless it is large.
   */
  Group(long logId, long position, long previousEnd, boolean hasParity, @Nullable Group written) {
    this(
        hasParity
            ? PARITY_VERSION
            : logId == WriteAheadLog.NO_LOG_ID ? BASE_VERSION : LOG_ID_VERSION,
        logId,
        position,
        previousEnd,
        written == null || written.buffer.capacity() > MAX_REUSED_BYTES
            ? ByteBuffer.allocate(2 * BLOCK_BYTES)
            : written.buffer);
    buffer.position(headerBytes);
  }

  private Group(int version, long logId, long position, long previousEnd, ByteBuffer buffer) {
    this.version = version;
    this.logId = logId;
    this.position = position;
    this.previousEnd = previousEnd;
    this.buffer = buffer;
    headerBytes = getHeaderBytes(version);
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

  /** As {@link #findGroup}, and then {@link #restoreGroup}. */
  static @Nullable Group findOrRestoreGroup(DiskFile file, long position) throws IOException {
    Group group = findGroup(file, position);
    return group != null ? group : restoreGroup(file, position);
  }

  /** Returns the group that starts at {@code position}, or null unless its records are intact. */
  static @Nullable Group readGroup(DiskFile file, long position) throws IOException {
    long offset = Positions.getOffset(position);
    byte[] header = file.readBytes(offset, MAX_HEADER_BYTES);
    int length = readLength(header, position);
    if (length < 0) {
      return null;
    }
    long storedBytes = computeStoredBytes(getVersion(header), length);
    return offset + storedBytes > file.getSize()
        ? null
        : decodeGroup(Arrays.copyOf(file.readBytes(offset, length), (int) storedBytes), position);
  }

  /**
   * Returns the group with parity that starts at {@code position}, or null unless at most one of
   * its blocks is corrupt or unreadable. It can read the start of every later block of the file.
   */
  static @Nullable Group restoreGroup(DiskFile file, long position) throws IOException {
    long offset = Positions.getOffset(position);
    long fileSize = file.getSize();
    int length = readLengthWithParity(readOrZeros(file, offset, MAX_HEADER_BYTES), position);
    boolean headerDamaged = length < 0;
    // The XOR of the blocks after the first one is the header once it includes the parity.
    byte[] header = new byte[MAX_HEADER_BYTES];
    for (long next = offset + BLOCK_BYTES; length < 0 && next < fileSize; next += BLOCK_BYTES) {
      byte[] blockStart = readOrZeros(file, next, MAX_HEADER_BYTES);
      for (int index = 0; index < header.length; index++) {
        header[index] ^= blockStart[index];
      }
      length = readLengthWithParity(header, position);
    }
    if (length < 0 || offset + GroupParity.computeStoredBytes(length) > fileSize) {
      return null;
    }
    ByteBuffer stored = ByteBuffer.allocate((int) GroupParity.computeStoredBytes(length));
    while (stored.hasRemaining()) {
      stored.put(readOrZeros(file, offset + stored.position(), BLOCK_BYTES));
    }
    for (int block :
        headerDamaged ? new int[] {0} : GroupParity.listSuspectBlocks(stored.array(), length)) {
      byte[] restored = stored.array().clone();
      GroupParity.restoreBlock(restored, block);
      Group group = decodeGroup(restored, position);
      if (group != null) {
        return group;
      }
    }
    return null;
  }

  /** Returns the record at {@code position} from its restored group, or null. */
  static byte @Nullable [] restoreRecord(DiskFile file, long position) throws IOException {
    long groupPosition = position - Positions.getOffset(position);
    boolean followsGroup = true;
    while (groupPosition < position) {
      Group group =
          followsGroup ? findOrRestoreGroup(file, groupPosition) : findGroup(file, groupPosition);
      if (group != null && group.getEndPosition() > position) {
        return group.copyRecord((int) (position - groupPosition));
      }
      followsGroup = group != null;
      groupPosition = group != null ? group.getEndPosition() : groupPosition + BLOCK_BYTES;
    }
    return null;
  }

  private static byte[] readOrZeros(DiskFile file, long offset, int length) {
    try {
      return file.readBytes(offset, length);
    } catch (IOException _) {
      return new byte[length]; // The checksums decide whether the result is valid.
    }
  }

  /** Returns the length of the header and the records, or -1 if {@code header} is invalid. */
  private static int readLength(byte[] header, long position) throws UnsupportedFormatException {
    int version = getVersion(header);
    int headerBytes = getHeaderBytes(version);
    ByteBuffer buffer = ByteBuffer.wrap(header);
    if (version == 0 || !hasValidChecksum(buffer, 0, headerBytes, position)) {
      return -1;
    }
    if (version < BASE_VERSION || version > PARITY_VERSION) {
      throw new UnsupportedFormatException("the WAL", version, PARITY_VERSION);
    }
    int length = headerBytes + buffer.getInt(16);
    return length < headerBytes ? -1 : length;
  }

  private static int readLengthWithParity(byte[] header, long position) throws IOException {
    return getVersion(header) == PARITY_VERSION ? readLength(header, position) : -1;
  }

  /** Returns null unless the header and all records of {@code stored} are intact. */
  private static @Nullable Group decodeGroup(byte[] stored, long position) throws IOException {
    int length = readLength(stored, position);
    if (length < 0) {
      return null;
    }
    int version = getVersion(stored);
    ByteBuffer buffer = ByteBuffer.wrap(stored);
    for (int start = getHeaderBytes(version); start < length; ) {
      long end =
          start
              + RECORD_HEADER_BYTES
              + Integer.toUnsignedLong(buffer.getInt(Math.min(start + 4, length - 4)));
      if (end > length || !hasValidChecksum(buffer, start, (int) end, position + start)) {
        return null;
      }
      start = (int) end;
    }
    long logId = version == BASE_VERSION ? WriteAheadLog.NO_LOG_ID : buffer.getLong(20);
    return new Group(version, logId, position, buffer.getLong(8), buffer.position(length));
  }

  private static int getVersion(byte[] header) {
    return ByteBuffer.wrap(header).getInt(4);
  }

  private static int getHeaderBytes(int version) {
    return version == LOG_ID_VERSION || version == PARITY_VERSION
        ? MAX_HEADER_BYTES
        : BASE_HEADER_BYTES;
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
    int storedBytes = Math.toIntExact(computeStoredBytes(version, end));
    if (storedBytes > buffer.capacity()) {
      buffer = ByteBuffer.allocate(Math.max(storedBytes, 2 * buffer.capacity())).put(buffer.flip());
    }
    buffer.putInt(0).putInt(record.remaining()).put(record);
    buffer.putInt(start, computeChecksum(buffer, start, end, position + start));
    return position + start;
  }

  void visitRecords(RecordVisitor visitor) throws IOException {
    for (int start = headerBytes; start < buffer.position(); ) {
      byte[] record = copyRecord(start);
      visitor.onRecord(position + start, record);
      start += RECORD_HEADER_BYTES + record.length;
    }
  }

  int getLength() {
    return buffer.position();
  }

  boolean hasParity() {
    return version == PARITY_VERSION;
  }

  long getEndPosition() {
    return position + computeStoredBytes(version, buffer.position());
  }

  void writeTo(DiskFile file) throws IOException {
    int length = buffer.position();
    int storedBytes = (int) computeStoredBytes(version, length);
    if (version != BASE_VERSION) {
      buffer.putLong(20, logId);
    }
    buffer.putInt(4, version).putLong(8, previousEnd).putInt(16, length - headerBytes);
    buffer.putInt(0, computeChecksum(buffer, 0, headerBytes, position));
    Arrays.fill(buffer.array(), length, storedBytes, (byte) 0);
    if (hasParity()) {
      GroupParity.writeParity(buffer.array(), length);
    }
    file.writeBytes(Positions.getOffset(position), ByteBuffer.wrap(buffer.array(), 0, storedBytes));
  }

  private byte[] copyRecord(int start) {
    int from = start + RECORD_HEADER_BYTES;
    return Arrays.copyOfRange(buffer.array(), from, from + buffer.getInt(start + 4));
  }

  private static long computeStoredBytes(int version, int length) {
    return version == PARITY_VERSION
        ? GroupParity.computeStoredBytes(length)
        : (long) Math.ceilDiv(length, BLOCK_BYTES) * BLOCK_BYTES;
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
