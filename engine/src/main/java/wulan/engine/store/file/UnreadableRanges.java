package wulan.engine.store.file;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engineapi.store.ReadFailedException;

/**
 * The last failed read of each file of a shard, until a retry of that read succeeds or the file is
 * deleted. It distinguishes a persistent read error from a transient one. Thread-safe.
 */
public final class UnreadableRanges {
  private static final Logger LOGGER = LoggerFactory.getLogger(UnreadableRanges.class);

  private record Range(long offset, int length, String description) {}

  private final Map<String, Range> rangesByFile = new ConcurrentHashMap<>();

  /** Records a failed read of the file {@code name}, and returns the exception for its caller. */
  public ReadFailedException recordFailure(
      StoreDirectory directory, String name, long offset, int length, IOException cause) {
    String description =
        "cannot read offset %d of %s: %s"
            .formatted(offset, directory.getPath().resolve(name), cause.getMessage());
    rangesByFile.put(name, new Range(offset, length, description));
    return new ReadFailedException(description, cause);
  }

  public boolean containsFile(String name) {
    return rangesByFile.containsKey(name);
  }

  /** Describes one of the failed reads, or returns null if there is none. */
  public @Nullable String findDescription() {
    return rangesByFile.isEmpty()
        ? null
        : rangesByFile.values().stream().map(Range::description).findAny().orElse(null);
  }

  /** Repeats each failed read, and removes those that no longer fail. Blocks. */
  public void retryReads(StoreDirectory directory) {
    rangesByFile.forEach(
        (name, range) -> {
          try {
            if (Files.exists(directory.getPath().resolve(name))) {
              try (ReadableFile file = new ReadableFile(directory, name)) {
                // The file can have been truncated to its committed length.
                file.readBytes(
                    range.offset, Math.clamp(file.readLength() - range.offset, 0, range.length));
              }
            }
            rangesByFile.remove(name, range);
          } catch (IOException exception) {
            LOGGER.debug("the retry of a read has failed: {}", exception.getMessage());
          }
        });
  }
}
