package wulan.engine.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;

/** Fails every change from a given one on, and then simulates a power loss. */
final class CrashingDirectory extends FilterDirectory {
  private final Set<String> unsyncedFiles = new HashSet<>();
  private final Set<String> unsyncedEntries = new HashSet<>();
  private int remainingStepCount;

  CrashingDirectory(Directory directory, int stepCount) {
    super(directory);
    remainingStepCount = stepCount;
  }

  synchronized boolean hasCrashed() {
    return remainingStepCount < 0;
  }

  /** Truncates unsynced files, and drops unsynced directory entries that {@code isLost} selects. */
  synchronized void losePower(Path path, Predicate<String> isLost) throws IOException {
    for (String name : unsyncedFiles) {
      if (Files.exists(path.resolve(name))) {
        Files.delete(path.resolve(name));
        Files.write(path.resolve(name), new byte[5]);
      }
    }
    for (String name : unsyncedEntries) {
      if (isLost.test(name)) {
        Files.deleteIfExists(path.resolve(name));
      }
    }
  }

  private void countStep() throws IOException {
    if (--remainingStepCount < 0) {
      throw new IOException("simulated crash");
    }
  }

  @Override
  public synchronized IndexOutput createOutput(String name, IOContext context) throws IOException {
    countStep();
    unsyncedFiles.add(name);
    unsyncedEntries.add(name);
    return in.createOutput(name, context);
  }

  @Override
  public synchronized void sync(Collection<String> names) throws IOException {
    countStep();
    unsyncedFiles.removeAll(names);
  }

  @Override
  public synchronized void syncMetaData() throws IOException {
    countStep();
    unsyncedEntries.clear();
  }

  @Override
  public synchronized void rename(String source, String target) throws IOException {
    countStep();
    in.rename(source, target);
    unsyncedEntries.add(target);
    if (unsyncedFiles.remove(source)) {
      unsyncedFiles.add(target);
    }
  }

  @Override
  public synchronized void deleteFile(String name) throws IOException {
    countStep();
    in.deleteFile(name);
  }
}
