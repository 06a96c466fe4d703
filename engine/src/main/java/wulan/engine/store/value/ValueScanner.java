package wulan.engine.store.value;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engine.store.file.Compression;
import wulan.engine.store.file.ReadableFile;
import wulan.engine.store.file.StoreDirectory;
import wulan.engineapi.source.ValueDigest;
import wulan.runtime.disk.CorruptDataException;

/**
 * Finds values by their digests, after the record with their references has become corrupt. It can
 * read every value of the store. Used once.
 */
public final class ValueScanner {
  private static final Logger LOGGER = LoggerFactory.getLogger(ValueScanner.class);

  private final StoreDirectory directory;
  private final ValueAppender appender;
  private final Set<ValueDigest> missingDigests;
  private final int[] sortedLengths;
  private final byte[] buffer;
  private final Map<ValueDigest, ValueReference> references = new HashMap<>();

  public ValueScanner(StoreDirectory directory, ValueAppender appender, Set<ValueDigest> digests) {
    this.directory = directory;
    this.appender = appender;
    missingDigests = new HashSet<>(digests);
    sortedLengths = digests.stream().mapToInt(ValueDigest::length).distinct().sorted().toArray();
    buffer = new byte[Arrays.stream(sortedLengths).max().orElse(0)];
  }

  /**
   * Appends a copy of each value that {@code files} have, and returns the new references. The frame
   * that it finds can belong to another document, or be garbage that a collection is dropping.
   */
  public Map<ValueDigest, ValueReference> copyValues(List<ValueFile> files) throws IOException {
    for (int index = files.size() - 1; index >= 0 && !missingDigests.isEmpty(); index--) {
      ValueFile file = files.get(index);
      try (ReadableFile input = new ReadableFile(directory, file.getEntry().name())) {
        scanFile(file, input);
      } catch (CorruptDataException exception) {
        LOGGER.warn("a search for values skips a file: {}", exception.getMessage());
      }
    }
    return references;
  }

  private void scanFile(ValueFile file, ReadableFile input) throws IOException {
    long endOffset = input.readLength();
    if (file.getEntry().compacted()) {
      file.visitOffsets((id, offset) -> scanFrame(input, id, offset, endOffset));
      return;
    }
    int origin = file.getEntry().origins().getFirst();
    // Checksum tables and corrupt ranges lie between the frames, and are skipped byte by byte.
    for (long offset = 0; offset < endOffset && !missingDigests.isEmpty(); ) {
      long id = ValueReference.createReference(origin, offset, 0).id();
      offset += Math.max(1, scanFrame(input, id, offset, endOffset));
    }
  }

  /** Returns the length of the frame at {@code offset}, or 0 if it recognizes no intact one. */
  private int scanFrame(ReadableFile input, long id, long offset, long endOffset)
      throws IOException {
    long valueOffset = offset + ValueFile.CHECKSUM_LENGTH;
    int compressedLength = Compression.measureFrame(input, valueOffset, endOffset);
    if (compressedLength > 0 && tryReadFrame(input, id, offset, compressedLength)) {
      return ValueFile.CHECKSUM_LENGTH + compressedLength;
    }
    // A value that does not shrink is stored as JSON.
    for (int length : sortedLengths) {
      if (valueOffset + length <= endOffset
          && hasJsonDelimiters(input, valueOffset, length)
          && tryReadFrame(input, id, offset, length)) {
        return ValueFile.CHECKSUM_LENGTH + length;
      }
    }
    return 0;
  }

  private static boolean hasJsonDelimiters(ReadableFile input, long offset, int length)
      throws IOException {
    int kind = "\"[{".indexOf(input.readBytes(offset, 1)[0]);
    return kind >= 0 && input.readBytes(offset + length - 1, 1)[0] == "\"]}".charAt(kind);
  }

  /** Returns whether the frame matches its checksum, and copies its value if that is missing. */
  private boolean tryReadFrame(ReadableFile input, long id, long offset, int storedLength)
      throws IOException {
    ValueReference reference = ValueReference.fromCompressedLength(id, storedLength);
    byte[] frame = input.readBytes(offset, reference.frameLength());
    if (ByteBuffer.wrap(frame).getInt() != ValueFile.computeChecksum(reference, frame, 0)) {
      return false;
    }
    copyIfMissing(frame, ValueFile.CHECKSUM_LENGTH, storedLength);
    copyIfMissing(
        buffer,
        0,
        Compression.tryDecompress(frame, ValueFile.CHECKSUM_LENGTH, storedLength, buffer));
    return true;
  }

  private void copyIfMissing(byte[] bytes, int offset, int length) throws IOException {
    if (Arrays.binarySearch(sortedLengths, length) >= 0) {
      ValueDigest digest = ValueDigest.computeDigest(bytes, offset, length);
      if (missingDigests.remove(digest)) {
        references.put(digest, appender.appendValue(bytes, offset, length));
      }
    }
  }
}
