package wulan.engine.store.value;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.RandomAccessInput;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import wulan.engine.store.file.AppendableFile;
import wulan.engine.store.file.BlockFile;
import wulan.engine.store.file.ByteSource;
import wulan.engine.store.file.FileFormat;
import wulan.engine.store.file.LostFrames;
import wulan.engine.store.file.ReadableFile;
import wulan.engine.store.file.ReferenceCount;
import wulan.engine.store.file.Section;
import wulan.engine.store.file.StoreDirectory;
import wulan.engine.store.file.StoreFiles;
import wulan.engineapi.store.CorruptRecordException;
import wulan.engineapi.store.LostDocumentException;
import wulan.runtime.disk.CorruptDataException;

/**
 * An open file of frames, each a checksum and one compressed value. An appended file needs no
 * index, because a reference has the offset. A compacted one is a {@link BlockFile} with a sorted
 * table of IDs and offsets. Thread-safe.
 */
public final class ValueFile {
  /** Receives the ID of a value and the offset of its frame. */
  interface OffsetVisitor {
    void visitOffset(long id, long offset) throws IOException;
  }

  static final FileFormat FORMAT = new FileFormat("WulanValues", 1);
  public static final String NAME_PREFIX = "values";
  static final String TABLE_SECTION = "offsets";
  static final int CHECKSUM_LENGTH = Integer.BYTES;

  private static final int TABLE_ENTRY_LENGTH = 2 * Long.BYTES;

  private final ByteSource file;
  private final @Nullable Section table;
  private final ReferenceCount references;
  private final Set<Long> corruptIds = ConcurrentHashMap.newKeySet();
  private final Set<Long> lostIds;
  private volatile ValueFileEntry entry;
  private volatile long sizeBytes;
  private volatile @Nullable String damage;

  /**
   * Opens the prefix that {@code entry} describes, without reading a value or changing the file, to
   * which a store can still append. The caller holds the first reference.
   */
  public ValueFile(StoreFiles files, ValueFileEntry entry) throws IOException {
    this.entry = entry;
    sizeBytes = entry.length();
    ReadableFile readable = new ReadableFile(files.getDirectory(), entry.name());
    file = readable;
    Closeable resource = readable;
    try {
      long length = readable.readLength();
      if (length < entry.length()) {
        throw new CorruptDataException(
            "%s must have at least %d bytes, but has %d".formatted(file, entry.length(), length));
      }
      if (entry.compacted()) {
        BlockFile blocks =
            new BlockFile(
                readable, BlockFile.readContents(readable).sections(), files.getCache(), _ -> {});
        resource = blocks;
        table = blocks.getSection(TABLE_SECTION);
        lostIds = LostFrames.readIds(blocks);
      } else {
        table = null;
        lostIds = Set.of();
      }
    } catch (IOException | RuntimeException exception) {
      IOUtils.closeWhileHandlingException(resource);
      throw exception;
    }
    references = files.retainOpenFile(entry.name(), List.of(resource));
  }

  /** Takes ownership of a file that is being written. The caller holds the first reference. */
  ValueFile(StoreFiles files, ValueFileEntry entry, AppendableFile appended) {
    this.entry = entry;
    file = appended;
    lostIds = Set.of();
    table = null;
    references = files.retainOpenFile(entry.name(), List.of(appended));
  }

  /**
   * Frees what follows the committed prefix, unless a scroll of the shard's previous store can
   * still read it. Only a store that is being opened may call it.
   */
  public static void truncateUncommitted(StoreDirectory directory, ValueFileEntry entry)
      throws IOException {
    try (ReadableFile file = new ReadableFile(directory, entry.name())) {
      if (file.readLength() > entry.length() && !directory.isFileOpen(entry.name())) {
        directory.truncateFile(entry.name(), entry.length());
      }
    }
  }

  /** The ID is part of the checksum, so that the intact frame of another value does not match. */
  static int computeChecksum(ValueReference reference, byte[] bytes, int frameStart) {
    return ReadableFile.computeChecksum(
            bytes, frameStart + CHECKSUM_LENGTH, reference.frameLength() - CHECKSUM_LENGTH)
        ^ Long.hashCode(reference.id() * 0x9E3779B97F4A7C15L);
  }

  /** Describes the file as far as a commit can include it. */
  public ValueFileEntry getEntry() {
    return entry;
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns why the file does not match its checksum, or null. */
  public @Nullable String getDamage() {
    return damage;
  }

  public void setDamage(String description) {
    damage = description;
  }

  public void retainReference() {
    references.retainReference();
  }

  public void releaseReference() {
    references.releaseReference();
  }

  void setEntry(ValueFileEntry newEntry) {
    entry = newEntry;
  }

  void setSizeBytes(long newSizeBytes) {
    sizeBytes = newSizeBytes;
  }

  /** See {@link LostFrames}. */
  public Set<Long> getLostIds() {
    return lostIds;
  }

  public boolean isKnownCorrupt(ValueReference reference) {
    return corruptIds.contains(reference.id());
  }

  /**
   * Returns the verified frames of values of the document {@code documentId}, with one read. Each
   * of {@code references} {@linkplain #isAdjacent follows} the previous one.
   */
  public byte[] readFrames(List<ValueReference> references, String documentId) throws IOException {
    ValueReference reference = references.getFirst();
    try {
      long offset = findOffset(reference);
      byte[] frames =
          file.readBytes(offset, references.stream().mapToInt(ValueReference::frameLength).sum());
      for (int index = 0, start = 0; index < references.size(); index++) {
        reference = references.get(index);
        if (ByteBuffer.wrap(frames).getInt(start) != computeChecksum(reference, frames, start)) {
          throw new CorruptDataException(
              "the frame at offset %d fails its checksum in %s".formatted(offset + start, file));
        }
        start += reference.frameLength();
      }
      return frames;
    } catch (CorruptDataException exception) {
      if (lostIds.contains(reference.id())) {
        throw new LostDocumentException(
            "a value of document [%s] is corrupt".formatted(documentId));
      }
      throw new CorruptRecordException(markCorrupt(reference, documentId, exception.getMessage()));
    }
  }

  /** Returns a frame without verifying it. Throws if its offset is unknown or beyond the file. */
  byte[] readUnverifiedFrame(ValueReference reference, String documentId) throws IOException {
    try {
      return file.readBytes(findOffset(reference), reference.frameLength());
    } catch (CorruptDataException exception) {
      throw new CorruptRecordException(markCorrupt(reference, documentId, exception.getMessage()));
    }
  }

  /** Returns whether the frame of {@code second} is directly behind that of {@code first}. */
  boolean isAdjacent(ValueReference first, ValueReference second) throws IOException {
    try {
      return first.id() + first.frameLength() == second.id()
          && findOffset(first) + first.frameLength() == findOffset(second);
    } catch (CorruptDataException _) {
      // The read of the value reports it.
      return false;
    }
  }

  /** Records that a value of the document {@code documentId} is corrupt. Returns the damage. */
  String markCorrupt(ValueReference reference, String documentId, @Nullable String cause) {
    String description = "a value of document [%s] is corrupt: %s".formatted(documentId, cause);
    corruptIds.add(reference.id());
    damage = description;
    return description;
  }

  /** Visits every value of a compacted file. */
  void visitOffsets(OffsetVisitor visitor) throws IOException {
    IndexInput entries = requireNonNull(table).openInput();
    while (entries.getFilePointer() < entries.length()) {
      visitor.visitOffset(entries.readLong(), entries.readLong());
    }
  }

  private long findOffset(ValueReference reference) throws IOException {
    if (table == null) {
      return reference.getOriginalOffset();
    }
    RandomAccessInput entries = table.openInput().randomAccessSlice(0, table.getLength());
    long low = 0;
    long high = table.getLength() / TABLE_ENTRY_LENGTH;
    while (low < high) {
      long middle = (low + high) >>> 1;
      long id = entries.readLong(middle * TABLE_ENTRY_LENGTH);
      if (id == reference.id()) {
        return entries.readLong(middle * TABLE_ENTRY_LENGTH + Long.BYTES);
      } else if (id < reference.id()) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    throw new CorruptDataException("%s has no value %x".formatted(file, reference.id()));
  }
}
