package wulan.engine.store;

import java.io.Closeable;
import java.io.IOException;
import java.util.Collection;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.lucene.store.RateLimiter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engine.store.file.SectionReader;

/**
 * Verifies the checksums of open stores in the background, so that corruption in data that nobody
 * reads is found while another copy exists. Thread-safe.
 */
final class StoreScrubber implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreScrubber.class);
  private static final double MEBIBYTES_PER_SECOND = 4;

  private final RateLimiter rateLimiter = new RateLimiter.SimpleRateLimiter(MEBIBYTES_PER_SECOND);

  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("store-scrubber").daemon().factory());

  /** Reads all files of the live collection {@code stores}, with a pause between passes. */
  StoreScrubber(Collection<LuceneShardStore> stores, long pauseMillis) {

    executor.scheduleWithFixedDelay(
        () -> stores.forEach(store -> SectionReader.runTask(() -> verifyFiles(store))),
        pauseMillis,
        pauseMillis,
        TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    executor.shutdown();
  }

  private void verifyFiles(LuceneShardStore store) {
    for (String name : store.getVerifier().commits().getLastFileNames()) {
      try {
        store.getVerifier().verifyFile(name, rateLimiter::pause);
      } catch (IOException | RuntimeException | OutOfMemoryError exception) {
        // The store is closed or has failed, which it reports itself, or direct memory is
        // exhausted.
        // An uncaught error would cancel all later passes.
        LOGGER.debug("a verification has stopped: {}", exception.getMessage());
      }
    }
  }
}
