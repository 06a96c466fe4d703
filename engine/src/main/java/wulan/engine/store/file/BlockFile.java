package wulan.engine.store.file;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.lucene.store.ByteArrayDataInput;
import wulan.runtime.CorruptDataException;

/**
 * An open, immutable file of named {@link Section}s. Thread-safe.
 *
 * <p>The file is, in order: a header; sections and frames; the table of contents, with the owner's
 * metadata and each section's position and block checksums; the length and the CRC32C of that
 * table; and the {@link ChecksumTable}, against which a transfer verifies the whole file.
 */
public final class BlockFile implements Closeable {
  /** The table of contents of a file. */
  public record Contents(byte[] metadata, List<SectionEntry> sections) {}

  private static final int TRAILER_LENGTH = 2 * Integer.BYTES;

  private final ReadableFile file;
  private final Consumer<IOException> failureListener;
  private final Map<String, Section> sections = new LinkedHashMap<>();

  /**
   * Takes ownership of {@code file}, and reads nothing from it yet.
   *
   * @param failureListener called, on the reading thread, when a block cannot be read or is corrupt
   */
  public BlockFile(
      ReadableFile file,
      List<SectionEntry> entries,
      BlockCache cache,
      Consumer<IOException> failureListener) {
    this.file = file;
    this.failureListener = failureListener;
    for (SectionEntry entry : entries) {
      sections.put(
          entry.name(),
          new Section(
              "section [" + entry.name() + "] of " + file,
              entry.length(),
              cache,
              (blockIndex, target) -> readBlock(entry, blockIndex, target),
              false));
    }
  }

  /** Reads and verifies the table of contents of a file that {@link BlockFileWriter} wrote. */
  public static Contents readContents(ReadableFile file) throws IOException {
    long trailerOffset =
        Math.max(0, ChecksumTable.computeOffset(file.readLength()) - TRAILER_LENGTH);
    ByteArrayDataInput input =
        new ByteArrayDataInput(file.readBytes(trailerOffset, TRAILER_LENGTH));
    int length = input.readInt();
    // Bounds the allocation for a corrupt length: a block of 64 KiB has a checksum of 4 bytes.
    if (length <= 0 || length > Math.min(trailerOffset, (1 << 20) + trailerOffset / 1024)) {
      throw new CorruptDataException(
          "the table of contents has the invalid length %d in %s".formatted(length, file));
    }
    byte[] bytes = file.readBytes(trailerOffset - length, length);
    if (ReadableFile.computeChecksum(bytes, 0, length) != input.readInt()) {
      throw new CorruptDataException("the table of contents fails its checksum in " + file);
    }
    input.reset(bytes);
    byte[] metadata = new byte[input.readVInt()];
    input.readBytes(metadata, 0, metadata.length);
    List<SectionEntry> entries = new ArrayList<>();
    for (int count = input.readVInt(); count > 0; count--) {
      entries.add(SectionEntry.readEntry(input));
    }
    return new Contents(metadata, entries);
  }

  public List<String> listSections() {
    return List.copyOf(sections.keySet());
  }

  public boolean hasSection(String name) {
    return sections.containsKey(name);
  }

  public Section getSection(String name) {
    Section section = sections.get(name);
    if (section == null) {
      throw new IllegalArgumentException("%s has no section [%s]".formatted(file, name));
    }
    return section;
  }

  /** Reads every block of the section {@code name} from the disk, and throws if one is corrupt. */
  public void verifySection(String name) throws IOException {
    getSection(name).verifyBlocks();
  }

  /** Like {@link #verifySection}, for all sections. */
  public void verifySections() throws IOException {
    for (Section section : sections.values()) {
      section.verifyBlocks();
    }
  }

  /** See {@link Section#preloadBlocks}. */
  public void preloadSections() throws IOException {
    for (Section section : sections.values()) {
      section.preloadBlocks();
    }
  }

  /** Frees the memory of the sections. No reader may remain. */
  @Override
  public void close() throws IOException {
    sections.values().forEach(Section::close);
    file.close();
  }

  private void readBlock(SectionEntry entry, int blockIndex, ByteBuffer target) throws IOException {
    long offset = entry.offset() + ((long) blockIndex << Section.BLOCK_SHIFT);
    try {
      file.readFully(target, offset);
      int checksum = ReadableFile.computeChecksum(target.flip());
      if (checksum != entry.blockChecksums()[blockIndex]) {
        throw new CorruptDataException(
            "checksum of the block at offset %d must be %08x, but was %08x in section [%s] of %s"
                .formatted(
                    offset, entry.blockChecksums()[blockIndex], checksum, entry.name(), file));
      }
    } catch (IOException exception) {
      failureListener.accept(exception);
      throw exception;
    }
  }
}
