package wulan.runtime;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import wulan.runtime.codec.Codec;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.codec.RecordCodec;

/**
 * A small file that holds one value and is replaced atomically. Layout: format version (4 bytes),
 * CRC32C of the version and the value (4 bytes; of the value alone in version 1), the encoded
 * value. Every method blocks.
 */
public final class RecordFile<T> {
  private static final int HEADER_BYTES = 8;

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
    String temporaryName = name + ".tmp";
    try (DiskFile file = disk.openFile(temporaryName)) {
      file.truncateFile(0);
      file.writeBytes(0, content);
      file.syncFile();
    }
    disk.renameFile(temporaryName, name);
    disk.syncDirectory();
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
