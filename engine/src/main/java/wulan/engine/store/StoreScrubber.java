package wulan.engine.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engine.store.file.SectionReader;
import wulan.runtime.budget.WorkClass;
import wulan.runtime.task.PeriodicTasks;

/**
 * Verifies the checksums of open stores in the background, so that corruption in data that nobody
 * reads is found while another copy exists. Thread-safe.
 *
 * <p>A pass reads a store's files in the order of their names. The file {@link #POSITION_NAME}
 * beside the store has the name of the last file verified, and is empty after the end of a pass. It
 * is not synced: losing it repeats work, and a wrong name defers files to the next pass.
 */
final class StoreScrubber implements Closeable {
  static final String POSITION_NAME = "scrub-position";

  private static final Logger LOGGER = LoggerFactory.getLogger(StoreScrubber.class);

  /**
   * {@code writeMillis} is the wall time at which the position was stored, or 0 if it never was.
   */
  private record Position(StoreVerifier verifier, String lastFileName, long writeMillis) {}

  /** An interrupted pass comes first, and then the store whose last pass is the oldest. */
  private static final Comparator<Position> STORE_ORDER =
      Comparator.comparing((Position position) -> position.lastFileName().isEmpty())
          .thenComparingLong(Position::writeMillis);

  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("store-scrubber").daemon().factory());

  /** Reads all files of the live collection {@code stores}, with a pause between passes. */
  StoreScrubber(Collection<LuceneShardStore> stores, long pauseMillis) {
    PeriodicTasks.scheduleTask(executor, Duration.ofMillis(pauseMillis), () -> scrubStores(stores));
  }

  @Override
  public void close() {
    executor.shutdown();
  }

  /** Completes one pass of each of {@code stores}. Blocks. */
  static void scrubStores(Collection<LuceneShardStore> stores) {
    stores.stream()
        .map(store -> readPosition(store.getVerifier()))
        .sorted(STORE_ORDER)
        .forEachOrdered(StoreScrubber::completePass);
  }

  private static void completePass(Position position) {
    StoreVerifier verifier = position.verifier();
    List<String> remainingNames =
        verifier.commits().getLastFileNames().stream()
            .filter(name -> name.compareTo(position.lastFileName()) > 0)
            .sorted()
            .toList();
    for (String name : remainingNames) {
      SectionReader.runTask(() -> verifyFile(verifier, name));
      writePosition(verifier, name);
    }
    writePosition(verifier, "");
  }

  private static void verifyFile(StoreVerifier verifier, String name) {
    try {
      verifier.verifyFile(name, WorkClass.SCRUB);
    } catch (IOException | RuntimeException | OutOfMemoryError exception) {
      // The store is closed or has failed, which it reports itself, or direct memory is exhausted.
      // An uncaught error would cancel all later passes.
      LOGGER.debug("a verification has stopped: {}", exception.getMessage());
    }
  }

  private static Position readPosition(StoreVerifier verifier) {
    Path path = getPositionPath(verifier);
    try {
      return new Position(
          verifier, Files.readString(path), Files.getLastModifiedTime(path).toMillis());
    } catch (IOException _) {
      return new Position(verifier, "", 0);
    }
  }

  /** Keeps the position of a closed store, whose last verification can be incomplete. */
  private static void writePosition(StoreVerifier verifier, String lastFileName) {
    try {
      verifier.state().getHealth().ensureOpen();
      Files.writeString(getPositionPath(verifier), lastFileName);
    } catch (IOException exception) {
      LOGGER.debug("the scrubber's position is not stored: {}", exception.getMessage());
    }
  }

  private static Path getPositionPath(StoreVerifier verifier) {
    return verifier.directory().getPath().resolveSibling(POSITION_NAME);
  }
}
