package wulan.runtime.disk;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.codec.UnsupportedFormatException;

/**
 * A {@link RecordFile} without which a node's shards are unusable, and its copy {@code
 * NAME.mirror}, which is read if the file is missing, corrupt or unreadable. The mirror has the
 * value of the last write that has returned, or a later one. The owner writes the value at each
 * start, which repairs both files. Every method blocks.
 */
public final class MirroredRecordFile<T> {
  private static final Logger LOG = LoggerFactory.getLogger(MirroredRecordFile.class);

  private final Disk disk;
  private final String name;
  private final String mirrorName;
  private final RecordFile<T> file;
  private final RecordFile<T> mirror;

  public MirroredRecordFile(Disk disk, String name, Class<T> type) {
    this.disk = disk;
    this.name = name;
    mirrorName = name + ".mirror";
    file = new RecordFile<>(disk, name, type);
    mirror = new RecordFile<>(disk, mirrorName, type);
  }

  /** Returns the stored value, or null if neither the file nor an intact mirror exists. */
  public @Nullable T readRecord() throws IOException {
    T stored;
    try {
      stored = file.readRecord();
    } catch (UnsupportedFormatException exception) {
      throw exception;
    } catch (IOException exception) {
      T value = mirror.readRecordIfIntact();
      if (value == null) {
        throw exception;
      }
      LOG.error("{}; the file {} is used instead", exception.getMessage(), mirrorName);
      return value;
    }
    if (stored == null) {
      // The mirror is written second, so it exists alone only if the file was lost.
      stored = mirror.readRecordIfIntact();
      if (stored != null) {
        LOG.error("the file {} is used, because its original is missing", mirrorName);
      }
    }
    return stored;
  }

  /** Durably deletes the value. */
  public void deleteRecord() throws IOException {
    disk.deleteFile(mirrorName);
    disk.syncDirectory();
    disk.deleteFile(name);
    disk.syncDirectory();
  }

  /** As {@link #writeRecord(Object, int)} in {@link FormatVersions#BASE}. */
  public void writeRecord(T value) throws IOException {
    writeRecord(value, FormatVersions.BASE);
  }

  /**
   * Durably replaces the value, and reserves the space of the next write. A mirror that cannot be
   * written, as on a full disk, is deleted. One caller at a time.
   */
  public void writeRecord(T value, int formatVersion) throws IOException {
    file.writeRecord(value, formatVersion);
    file.reserveNextWrite();
    try {
      mirror.writeRecord(value, formatVersion);
      mirror.reserveNextWrite();
    } catch (IOException exception) {
      LOG.warn("cannot write the file {}: {}", mirrorName, exception.toString());
      disk.deleteFile(mirrorName);
      disk.syncDirectory();
    }
  }
}
