package wulan.engine.store.value;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;
import wulan.engine.store.file.StoreFiles;

/**
 * Copies the live values of some files into one new file, without decompressing them. Used once.
 */
public final class ValueCompaction {
  private record LiveValue(ValueFile file, ValueReference reference, String documentId) {}

  private final List<ValueFile> inputs = new ArrayList<>();
  private final Map<Long, LiveValue> valuesById = new TreeMap<>();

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
        writer.addFrame(
            value.reference(),
            value.file().readFrames(List.of(value.reference()), value.documentId()));
      }
      return writer.finishFile();
    }
  }
}
