package wulan.engine.store.file;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.lucene.store.ByteArrayDataInput;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.store.ReadFailedException;
import wulan.runtime.disk.CorruptDataException;

/**
 * An open, immutable file of named {@link Section}s. Thread-safe.
 *
 * <p>The file is, in order: a header; sections and frames; the table of contents, with the owner's
 * metadata and each section's position and block checksums; the length and the CRC32C of that
 * table; a second copy of those three; and the {@link ChecksumTable}, against which a transfer
 * verifies the whole file.
 */
public final class BlockFile implements Closeable {
  /** The table of contents of a file. */
  public record Contents(byte[] metadata, List<SectionEntry> sections) {}

  /** Computes the bytes of a damaged section from other data. The caller verifies them. */
  public interface Rebuilder {
    Rebuilder NONE =
        (_, section) -> {
          throw new CorruptDataException("section [" + section.name() + "] cannot be rebuilt");
        };

    byte[] rebuildSection(BlockFile blocks, SectionEntry section) throws IOException;
  }

  /** The size of a disk sector. This much padding separates data from its redundancy. */
  static final int PADDING_BYTES = 4096;

  private static final int TRAILER_LENGTH = 2 * Integer.BYTES;

  private final ReadableFile file;
  private final Consumer<IOException> failureListener;
  private final Map<String, Section> sections = new LinkedHashMap<>();
  private final Map<String, SectionEntry> parityEntries = new HashMap<>();
  private final Map<String, byte[]> rebuiltSections = new ConcurrentHashMap<>();
  private volatile Rebuilder rebuilder = Rebuilder.NONE;
  private volatile @Nullable String damage;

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
      if (entry.name().endsWith(SectionParity.NAME_SUFFIX)) {
        parityEntries.put(entry.name(), entry);
        continue;
      }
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
    long endOffset = ChecksumTable.computeOffset(file.readLength());
    return RedundantRead.readWithFallback(
        () -> readContentsBefore(file, endOffset), () -> readFirstContents(file, endOffset));
  }

  /**
   * Reads the first copy of the table of contents without the second, which ends at {@code
   * endOffset}. Its trailer is the one whose length matches its distance from that offset.
   */
  private static Contents readFirstContents(ReadableFile file, long endOffset) throws IOException {
    IOException failure = new CorruptDataException(file + " has no intact table of contents");
    long maxDistance = computeMaxContentsLength(endOffset) - TRAILER_LENGTH;
    for (long distance = TRAILER_LENGTH + 1; distance <= maxDistance; distance++) {
      long trailerOffset = endOffset - distance - TRAILER_LENGTH;
      try {
        int length = new ByteArrayDataInput(file.readBytes(trailerOffset, Integer.BYTES)).readInt();
        long paddingLength = distance - TRAILER_LENGTH - length;
        if (paddingLength == 0 || paddingLength == PADDING_BYTES) {
          return readContentsBefore(file, endOffset - distance);
        }
      } catch (CorruptDataException _) {
        // Other bytes can match the distance too.
      } catch (ReadFailedException exception) {
        // Continues in the preceding sector, because each failed read can take seconds.
        distance += trailerOffset % PADDING_BYTES + Integer.BYTES;
        failure = exception;
      }
    }
    throw failure;
  }

  /** Bounds the allocation for a corrupt length: a block of 64 KiB has a checksum of 4 bytes. */
  private static long computeMaxContentsLength(long endOffset) {
    return Math.min(endOffset, (1 << 20) + endOffset / 1024);
  }

  private static Contents readContentsBefore(ReadableFile file, long endOffset) throws IOException {
    long trailerOffset = Math.max(0, endOffset - TRAILER_LENGTH);
    ByteArrayDataInput input =
        new ByteArrayDataInput(file.readBytes(trailerOffset, TRAILER_LENGTH));
    int length = input.readInt();
    if (length <= 0 || length > computeMaxContentsLength(trailerOffset)) {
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

  public void setRebuilder(Rebuilder newRebuilder) {
    rebuilder = newRebuilder;
  }

  /** Describes a corrupt block that has been restored, or returns null. */
  public @Nullable String getDamage() {
    return damage;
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

  /** Calls {@link Section#preloadBlocks} for the sections whose names {@code filter} accepts. */
  public void preloadSections(Predicate<String> filter) throws IOException {
    for (String name : sections.keySet()) {
      if (filter.test(name)) {
        getSection(name).preloadBlocks();
      }
    }
  }

  /** Frees the memory of the sections. No reader may remain. */
  @Override
  public void close() throws IOException {
    sections.values().forEach(Section::close);
    file.close();
  }

  private void readBlock(SectionEntry entry, int blockIndex, ByteBuffer target) throws IOException {
    try {
      readOrRestoreBlock(entry, blockIndex, target);
    } catch (IOException exception) {
      failureListener.accept(exception);
      throw exception;
    }
  }

  private void readOrRestoreBlock(SectionEntry entry, int blockIndex, ByteBuffer target)
      throws IOException {
    boolean restored =
        RedundantRead.readWithFallback(
            () -> {
              readStoredBlock(entry, blockIndex, target);
              return false;
            },
            () -> {
              byte[] block =
                  RedundantRead.readWithFallback(
                      () -> restoreBlock(entry, blockIndex), () -> rebuildBlock(entry, blockIndex));
              target.rewind().put(0, block, 0, target.limit());
              verifyBlock(entry, blockIndex, target);
              return true;
            });
    // The directory tracks a failed read, until a retry of it succeeds.
    if (restored && !file.hasUnreadableRange()) {
      damage = "a block fails its checksum in section [%s] of %s".formatted(entry.name(), file);
    }
  }

  /** Returns the block, padded with zeros. Throws if a block that it depends on is corrupt. */
  private byte[] restoreBlock(SectionEntry entry, int blockIndex) throws IOException {
    SectionEntry parity = parityEntries.get(entry.name() + SectionParity.NAME_SUFFIX);
    if (parity == null) {
      throw new CorruptDataException(
          "section [%s] of %s has no parity".formatted(entry.name(), file));
    }
    int parityIndex = blockIndex % SectionParity.BLOCK_COUNT;
    byte[] restored = readPaddedBlock(parity, parityIndex);
    int blockCount = entry.blockChecksums().length;
    for (int index = parityIndex; index < blockCount; index += SectionParity.BLOCK_COUNT) {
      if (index != blockIndex) {
        byte[] block = readPaddedBlock(entry, index);
        for (int offset = 0; offset < block.length; offset++) {
          restored[offset] ^= block[offset];
        }
      }
    }
    return restored;
  }

  private byte[] rebuildBlock(SectionEntry entry, int blockIndex) throws IOException {
    byte[] bytes = rebuiltSections.get(entry.name());
    if (bytes == null) {
      bytes = rebuilder.rebuildSection(this, entry);
      rebuiltSections.put(entry.name(), bytes);
    }
    int start = blockIndex << Section.BLOCK_SHIFT;
    return Arrays.copyOfRange(bytes, start, start + Section.BLOCK_BYTES);
  }

  private byte[] readPaddedBlock(SectionEntry entry, int blockIndex) throws IOException {
    byte[] block = new byte[Section.BLOCK_BYTES];
    long remainingBytes = entry.length() - ((long) blockIndex << Section.BLOCK_SHIFT);
    readStoredBlock(
        entry, blockIndex, ByteBuffer.wrap(block, 0, (int) Math.min(block.length, remainingBytes)));
    return block;
  }

  private void readStoredBlock(SectionEntry entry, int blockIndex, ByteBuffer target)
      throws IOException {
    file.readFully(target, computeBlockOffset(entry, blockIndex));
    verifyBlock(entry, blockIndex, target.flip());
  }

  private void verifyBlock(SectionEntry entry, int blockIndex, ByteBuffer block)
      throws CorruptDataException {
    int checksum = ReadableFile.computeChecksum(block);
    if (checksum != entry.blockChecksums()[blockIndex]) {
      throw new CorruptDataException(
          "checksum of the block at offset %d must be %08x, but was %08x in section [%s] of %s"
              .formatted(
                  computeBlockOffset(entry, blockIndex),
                  entry.blockChecksums()[blockIndex],
                  checksum,
                  entry.name(),
                  file));
    }
  }

  private static long computeBlockOffset(SectionEntry entry, int blockIndex) {
    return entry.offset() + ((long) blockIndex << Section.BLOCK_SHIFT);
  }
}
