package wulan.engine.store.value;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engine.store.file.Pacer;
import wulan.engine.store.file.SectionReader;
import wulan.engine.store.file.StoreFiles;
import wulan.engineapi.store.CorruptRecordException;
import wulan.engineapi.store.LostDocumentException;

/**
 * Copies the live values of some files into one new file, without decompressing them. Used once.
 */
public final class ValueCompaction {
  private record LiveValue(ValueFile file, ValueReference reference, String documentId) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(ValueCompaction.class);

  /** Bounds the writeback that an fsync of the WAL can queue behind. */
  private static final long SYNC_INTERVAL_BYTES = 4 << 20;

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

  /** Returns the open file, which is not yet durable, or null if no value is kept. */
  public @Nullable ValueFile writeFile(StoreFiles files, Pacer pacer) throws IOException {
    if (valuesById.isEmpty()) {
      return null;
    }
    files.checkFreeSpace(
        2 * valuesById.values().stream().mapToLong(value -> value.reference().frameLength()).sum(),
        "a garbage collection");
    try (ValueFileWriter writer = new ValueFileWriter(files)) {
      long syncedLength = 0;
      for (LiveValue value : valuesById.values()) {
        pacer.paceBytes(2L * value.reference().frameLength()); // It is read and written.
        copyValue(value, writer);
        if (writer.getLength() - syncedLength >= SYNC_INTERVAL_BYTES) {
          syncedLength = writer.getLength();
          writer.syncFile();
          SectionReader.restartTask();
        }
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
