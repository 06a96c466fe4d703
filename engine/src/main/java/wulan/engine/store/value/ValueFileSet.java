package wulan.engine.store.value;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import wulan.engine.store.file.Compression;
import wulan.engine.store.file.ReferenceCount;
import wulan.runtime.CorruptDataException;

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

  /** Returns the {@code length} verified bytes of a value of the document {@code documentId}. */
  public byte[] readValue(ValueReference reference, int length, String documentId)
      throws IOException {
    byte[] frame = getFile(reference, documentId).readFrame(reference, documentId);
    return Compression.decompressBytes(frame, ValueFile.CHECKSUM_LENGTH, length, null);
  }

  /** Copies the verified bytes of a value, as they are stored, to {@code target}. */
  public void copyCompressedBytes(ValueReference reference, byte[] target, int offset)
      throws IOException {
    String documentId = "unknown";
    byte[] frame = getFile(reference, documentId).readFrame(reference, documentId);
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
