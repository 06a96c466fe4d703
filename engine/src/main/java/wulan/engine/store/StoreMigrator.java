package wulan.engine.store;

import java.io.Closeable;
import java.io.IOException;
import java.util.Collection;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Converts the segments that release 0.1.0 wrote while their copies serve. One thread converts one
 * segment of the node at a time, and waits for the commit that deletes it, so the migration needs
 * only the free disk of the largest segment. It runs for the life of the node, because a file copy
 * can bring such segments at any time.
 */
final class StoreMigrator implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreMigrator.class);
  private static final long PASS_INTERVAL_MILLIS = 1000;
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long COMMIT_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long COMMIT_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final Map<LuceneShardStore, Long> retryNanosByStore = new WeakHashMap<>();
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("store-migrator").daemon().factory());

  /** Starts the passes over the live collection {@code stores}. */
  void startMigration(Collection<LuceneShardStore> stores) {
    executor.scheduleWithFixedDelay(
        () -> stores.forEach(this::migrateStore),
        PASS_INTERVAL_MILLIS,
        PASS_INTERVAL_MILLIS,
        TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    executor.shutdown();
  }

  private void migrateStore(LuceneShardStore store) {
    Long retryNanos = retryNanosByStore.get(store);
    if (retryNanos != null && System.nanoTime() - retryNanos < 0) {
      return;
    }
    try {
      while (store.convertSegment()) {
        awaitCommit(store);
      }
    } catch (IOException | RuntimeException exception) {
      retryNanosByStore.put(store, System.nanoTime() + RETRY_INTERVAL_NANOS);
      if (store.isOpen()) {
        LOGGER.warn("a conversion has failed and will be retried: {}", exception.toString());
      }
    }
  }

  /** The timeout ends this store's turn, so that one copy without commits stops no other. */
  private static void awaitCommit(LuceneShardStore store) throws IOException {
    long deadlineNanos = System.nanoTime() + COMMIT_TIMEOUT_NANOS;
    while (store.isCommitDue()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new IOException("the converted segment was not committed within the timeout");
      }
      LockSupport.parkNanos(COMMIT_POLL_NANOS);
    }
  }
}
