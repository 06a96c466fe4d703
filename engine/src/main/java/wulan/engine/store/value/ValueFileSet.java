package wulan.engine.store.value;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import wulan.engine.store.file.Compression;
import wulan.engine.store.file.ReferenceCount;
import wulan.runtime.disk.CorruptDataException;

/** The value files of a store at one time, and one reference to each. Immutable. */
public final class ValueFileSet implements AutoCloseable {
  private final List<ValueFile> files;
  private final Map<Integer, ValueFile> filesByOrigin = new HashMap<>();
  private final ReferenceCount references;

  /** Takes its own references to {@code valueFiles}. */
  public ValueFileSet(List<ValueFile> valueFiles) {
    files = List.copyOf(valueFiles);
    for (ValueFile file : files) {
      file.retainReference();
      file.getEntry().origins().forEach(origin -> filesByOrigin.put(origin, file));
    }
    references = new ReferenceCount(() -> files.forEach(ValueFile::releaseReference));
  }

  public List<ValueFile> getFiles() {
    return files;
  }

  public long computeSizeBytes() {
    return files.stream().mapToLong(ValueFile::getSizeBytes).sum();
  }

  /** Returns the resulting set, which the caller closes. */
  public ValueFileSet replaceFiles(Collection<ValueFile> removed, Collection<ValueFile> added) {
    if (removed.isEmpty() && added.isEmpty()) {
      return retainFiles();
    }
    List<ValueFile> result = new ArrayList<>(files);
    result.removeAll(removed);
    result.addAll(added);
    return new ValueFileSet(result);
  }

  /** Returns false if the value's file was created after this set. */
  public boolean hasValue(ValueReference reference) {
    return filesByOrigin.containsKey(reference.getOrigin());
  }

  /** Returns whether the value's file lists it as lost. */
  public boolean isLost(ValueReference reference) {
    ValueFile file = filesByOrigin.get(reference.getOrigin());
    return file != null && file.getLostIds().contains(reference.id());
  }

  /** Returns the file that has a value of the document {@code documentId}. */
  public ValueFile getFile(ValueReference reference, String documentId)
      throws CorruptDataException {
    ValueFile file = filesByOrigin.get(reference.getOrigin());
    if (file == null) {
      throw new CorruptDataException(
          "no file has the value %x of document [%s]".formatted(reference.id(), documentId));
    }
    return file;
  }

  /**
   * Returns the verified bytes of values of the document {@code documentId}, whose lengths are
   * {@code lengths}. Adjacent values take one read: consecutive reads would each wait for the disk,
   * and make the kernel read ahead.
   */
  public byte[][] readValues(List<ValueReference> references, int[] lengths, String documentId)
      throws IOException {
    byte[][] values = new byte[references.size()][];
    for (int from = 0, to = 1; from < values.length; from = to++) {
      ValueFile file = getFile(references.get(from), documentId);
      while (to < values.length && file.isAdjacent(references.get(to - 1), references.get(to))) {
        to++;
      }
      byte[] frames = file.readFrames(references.subList(from, to), documentId);
      for (int index = from, start = 0; index < to; index++) {
        int frameLength = references.get(index).frameLength();
        values[index] =
            Compression.decompressBytes(
                frames,
                start + ValueFile.CHECKSUM_LENGTH,
                frameLength - ValueFile.CHECKSUM_LENGTH,
                lengths[index],
                null);
        start += frameLength;
      }
    }
    return values;
  }

  /** Copies the verified bytes of a value, as they are stored, to {@code target}. */
  public void copyCompressedBytes(ValueReference reference, byte[] target, int offset)
      throws IOException {
    String documentId = "unknown";
    byte[] frame = getFile(reference, documentId).readFrames(List.of(reference), documentId);
    System.arraycopy(
        frame, ValueFile.CHECKSUM_LENGTH, target, offset, reference.getCompressedLength());
  }

  /** Adds a reference; the caller already holds one. */
  public ValueFileSet retainFiles() {
    references.retainReference();
    return this;
  }

  @Override
  public void close() {
    references.releaseReference();
  }
}
