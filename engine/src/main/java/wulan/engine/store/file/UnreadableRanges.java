package wulan.engine.store.file;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.lucene.util.IOSupplier;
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

  /** A file whose reads have failed for this long has a persistent error. */
  private static final long PERSISTENCE_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** {@code sinceNanos} is the time of the file's first failed read. */
  private record Range(long offset, int length, String description, long sinceNanos) {}

  private final Map<String, Range> rangesByFile = new ConcurrentHashMap<>();
  private volatile Set<String> zeroFilledNames = Set.of();

  /** Records a failed read of the file {@code name}, and returns the exception for its caller. */
  public ReadFailedException recordFailure(
      StoreDirectory directory, String name, long offset, int length, IOException cause) {
    String description =
        "cannot read offset %d of %s: %s"
            .formatted(offset, directory.getPath().resolve(name), cause.getMessage());
    rangesByFile.compute(
        name,
        (_, last) ->
            new Range(
                offset,
                length,
                description,
                last == null ? directory.getNanos() : last.sinceNanos));
    return new ReadFailedException(description, cause);
  }

  public boolean containsFile(String name) {
    return rangesByFile.containsKey(name);
  }

  /** Returns whether reads of the file {@code name} have failed for 30 s, with every retry. */
  public boolean isPersistent(StoreDirectory directory, String name) {
    Range range = rangesByFile.get(name);
    return range != null && directory.getNanos() - range.sinceNanos >= PERSISTENCE_NANOS;
  }

  /** Sets the files for which {@link #readOrFillZeros} returns zeros instead of throwing. */
  public void setZeroFilledFiles(Set<String> names) {
    zeroFilledNames = names;
  }

  /**
   * Returns the {@code length} bytes that {@code read} returns from the file {@code name}. Returns
   * zeros, which fail any checksum, if that read fails in one of the {@link #setZeroFilledFiles}.
   * An error of the whole file is always thrown.
   */
  public byte[] readOrFillZeros(
      StoreDirectory directory, String name, int length, IOSupplier<byte[]> read)
      throws IOException {
    try {
      return read.get();
    } catch (ReadFailedException exception) {
      if (!zeroFilledNames.contains(name)) {
        throw exception;
      }
      checkPartlyReadable(directory, name);
      return new byte[length];
    }
  }

  /** Throws if the first and the last byte are in different sectors, and both are unreadable. */
  private static void checkPartlyReadable(StoreDirectory directory, String name)
      throws IOException {
    try (ReadableFile file = new ReadableFile(directory, name)) {
      long length = file.readLength();
      try {
        file.readBytes(0, 1);
      } catch (ReadFailedException _) {
        if (length > BlockFile.PADDING_BYTES) {
          file.readBytes(length - 1, 1);
        }
      }
    }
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
