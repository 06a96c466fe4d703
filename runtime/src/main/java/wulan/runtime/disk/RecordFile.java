package wulan.runtime.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.codec.Codec;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.codec.RecordCodec;
import wulan.runtime.codec.UnsupportedFormatException;

/**
 * A small file that holds one value and is replaced atomically. Layout: format version (4 bytes),
 * CRC32C of the version and the value (4 bytes; of the value alone in version 1), the encoded
 * value. Every method blocks.
 */
public final class RecordFile<T> {
  private static final Logger LOG = LoggerFactory.getLogger(RecordFile.class);
  private static final int HEADER_BYTES = 8;
  private static final String TEMPORARY_SUFFIX = ".tmp";

  /** How much larger than the current value a reserved one can be. */
  private static final int RESERVED_GROWTH_BYTES = 512;

  private static final int RESERVATION_STEP_BYTES = 64;

  private final Disk disk;
  private final String name;
  private final Codec<T> codec;

  public RecordFile(Disk disk, String name, Class<T> type) {
    this.disk = disk;
    this.name = name;
    this.codec = RecordCodec.getCodec(type);
  }

  /** Returns the stored value, or null if the file does not exist. */
  public @Nullable T readRecord() throws IOException {
    if (!disk.listFiles().contains(name)) {
      return null;
    }
    ByteBuffer content;
    try (DiskFile file = disk.openFile(name)) {
      content = ByteBuffer.wrap(file.readBytes(0, Math.toIntExact(file.getSize())));
    }
    if (content.remaining() < HEADER_BYTES) {
      throw new CorruptDataException(
          "file " + name + " is truncated to " + content.remaining() + " bytes");
    }
    int storedVersion = content.getInt();
    int storedChecksum = content.getInt();
    byte[] value = new byte[content.remaining()];
    content.get(value);
    if (storedChecksum != computeChecksum(storedVersion, value)) {
      throw new CorruptDataException("file " + name + " fails its checksum");
    }
    return codec.decodeValue(value, FormatVersions.checkReadable(storedVersion, "file " + name));
  }

  /** Like {@link #readRecord}, but logs a corrupt or unreadable file, and counts it as absent. */
  public @Nullable T readRecordIfIntact() throws UnsupportedFormatException {
    try {
      return readRecord();
    } catch (UnsupportedFormatException exception) {
      throw exception;
    } catch (IOException exception) {
      LOG.error("the content of the file {} is lost: {}", name, exception.getMessage());
      return null;
    }
  }

  /** Replaces the value, which needs nothing that is newer than {@link FormatVersions#BASE}. */
  public void writeRecord(T value) throws IOException {
    writeRecord(value, FormatVersions.BASE);
  }

  /** Replaces the value. It is durable on return. One caller at a time. */
  public void writeRecord(T value, int formatVersion) throws IOException {
    byte[] encoded = codec.encodeValue(value, formatVersion);
    ByteBuffer content = ByteBuffer.allocate(HEADER_BYTES + encoded.length);
    content
        .putInt(formatVersion)
        .putInt(computeChecksum(formatVersion, encoded))
        .put(encoded)
        .flip();
    int length = content.remaining();
    disk.reclaimReplacedFile(name + TEMPORARY_SUFFIX, name);
    boolean reserved = disk.listFiles().contains(name + TEMPORARY_SUFFIX);
    try (DiskFile file = disk.openFile(name + TEMPORARY_SUFFIX)) {
      file.overwriteBlocks(0, content);
      file.truncateFile(length);
      file.syncFile();
    }
    if (reserved) {
      disk.exchangeFiles(name + TEMPORARY_SUFFIX, name);
    } else {
      disk.renameFile(name + TEMPORARY_SUFFIX, name);
      disk.syncDirectory();
    }
  }

  private DiskFile openTemporaryFile() throws IOException {
    disk.reclaimReplacedFile(name + TEMPORARY_SUFFIX, name);
    return disk.openFile(name + TEMPORARY_SUFFIX);
  }

  /**
   * Durably allocates the space of the next write, so that it succeeds on a full disk. That write
   * keeps the space of the replaced value for the following one. A failure is not an error.
   */
  public void reserveNextWrite() {
    try (DiskFile current = disk.openFile(name);
        DiskFile next = openTemporaryFile()) {
      int length = (int) current.getSize();
      try {
        next.overwriteBlocks(0, ByteBuffer.allocate(length));
        // In steps, so that a full disk keeps as much of the growth as fits.
        for (int growth = 0; growth < RESERVED_GROWTH_BYTES; growth += RESERVATION_STEP_BYTES) {
          next.writeBytes((long) length + growth, ByteBuffer.allocate(RESERVATION_STEP_BYTES));
        }
      } finally {
        next.syncFile();
        disk.syncDirectory();
      }
    } catch (IOException exception) {
      LOG.debug("cannot reserve the next version of file {}", name, exception);
    }
  }

  private static int computeChecksum(int formatVersion, byte[] bytes) {
    CRC32C checksum = new CRC32C();
    if (formatVersion != FormatVersions.FIRST) {
      checksum.update(ByteBuffer.allocate(Integer.BYTES).putInt(0, formatVersion));
    }
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
