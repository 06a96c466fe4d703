package wulan.engine.store.file;

import java.io.IOException;
import org.apache.lucene.util.IOSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engineapi.store.ReadFailedException;
import wulan.runtime.disk.CorruptDataException;

/** Reads data that a store can obtain in two ways. */
public final class RedundantRead {
  private static final Logger LOGGER = LoggerFactory.getLogger(RedundantRead.class);

  private RedundantRead() {}

  /**
   * Returns the result of {@code fallback} if {@code read} finds corrupt or unreadable bytes. It
   * reports corruption only if both do, because a failed read can succeed later.
   */
  public static <T> T readWithFallback(IOSupplier<T> read, IOSupplier<T> fallback)
      throws IOException {
    try {
      return read.get();
    } catch (CorruptDataException | ReadFailedException exception) {
      try {
        T result = fallback.get();
        LOGGER.error("{}; its redundant data is used instead", exception.getMessage());
        return result;
      } catch (CorruptDataException _) {
        throw exception;
      }
    }
  }
}
