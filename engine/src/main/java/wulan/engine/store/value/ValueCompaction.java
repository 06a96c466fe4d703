package wulan.engine.store.value;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engine.store.file.StoreFiles;
import wulan.engineapi.store.CorruptRecordException;
import wulan.engineapi.store.LostDocumentException;

/**
 * Copies the live values of some files into one new file, without decompressing them. Used once.
 */
public final class ValueCompaction {
  private record LiveValue(ValueFile file, ValueReference reference, String documentId) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(ValueCompaction.class);

  private final boolean recordsLosses;
  private final List<ValueFile> inputs = new ArrayList<>();
  private final Map<Long, LiveValue> valuesById = new TreeMap<>();

  /** {@code recordsLosses} is whether a corrupt value is recorded as lost, instead of thrown. */
  public ValueCompaction(boolean recordsLosses) {
    this.recordsLosses = recordsLosses;
  }

  /** Adds a file to which no value is appended any more. */
  public void addInput(ValueFile file) {
    inputs.add(file);
  }

  public List<ValueFile> getInputs() {
    return inputs;
  }

  /** Keeps a value of {@code file}, which is one of the inputs. */
  public void addValue(ValueFile file, ValueReference reference, String documentId) {
    valuesById.put(reference.id(), new LiveValue(file, reference, documentId));
  }

  /**
   * Returns the open file, which is not yet durable, or null if no value is kept.
   *
   * @param abortCheck called regularly, and throws to stop the compaction
   */
  public @Nullable ValueFile writeFile(StoreFiles files, IORunnable abortCheck) throws IOException {
    if (valuesById.isEmpty()) {
      return null;
    }
    files.checkFreeSpace(
        2 * valuesById.values().stream().mapToLong(value -> value.reference().frameLength()).sum(),
        "a garbage collection");
    try (ValueFileWriter writer = new ValueFileWriter(files)) {
      for (LiveValue value : valuesById.values()) {
        abortCheck.run();
        copyValue(value, writer);
      }
      return writer.finishFile();
    }
  }

  private void copyValue(LiveValue value, ValueFileWriter writer) throws IOException {
    ValueReference reference = value.reference();
    try {
      writer.addFrame(reference, value.file().readFrames(List.of(reference), value.documentId()));
    } catch (CorruptRecordException exception) {
      if (!recordsLosses && !(exception instanceof LostDocumentException)) {
        throw exception;
      }
      writer.addLostFrame(
          reference, value.file().readUnverifiedFrame(reference, value.documentId()));
      LOGGER.error(
          "a value of document [{}] is lost; overwrite or delete the document", value.documentId());
    }
  }
}
