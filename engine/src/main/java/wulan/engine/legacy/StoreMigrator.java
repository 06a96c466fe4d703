package wulan.engine.legacy;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engine.store.LuceneShardStore;
import wulan.engine.store.file.SectionReader;

/**
 * Converts the segments that release 0.1.0 wrote while their copy serves. It converts one segment
 * at a time, and waits for the commit that deletes it, so the migration needs only the free disk of
 * the largest segment. Thread-safe.
 */
public final class StoreMigrator {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreMigrator.class);
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long COMMIT_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long COMMIT_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final LuceneShardStore store;
  private final AtomicBoolean running = new AtomicBoolean();
  private volatile long retryNanos = System.nanoTime();

  public StoreMigrator(LuceneShardStore store) {
    this.store = store;
  }

  /** See {@link wulan.engineapi.store.ShardStore#needsConversion}. */
  public boolean needsConversion() {
    return running.get() || (store.hasLayout2Segments() && System.nanoTime() - retryNanos >= 0);
  }

  /** Starts a thread, which ends at the latest when the store is closed. */
  public void startConversion() {
    if (needsConversion() && running.compareAndSet(false, true)) {
      Thread.ofPlatform().name("store-migrator").daemon().start(this::convertSegments);
    }
  }

  private void convertSegments() {
    try {
      while (SectionReader.callTask(store::convertSegment)) {
        awaitCommit();
      }
    } catch (IOException | RuntimeException exception) {
      if (store.isOpen()) {
        LOGGER.warn("a conversion has failed and will be retried: {}", exception.toString());
      }
    } finally {
      retryNanos = System.nanoTime() + RETRY_INTERVAL_NANOS;
      running.set(false);
    }
  }

  /** The timeout ends this store's turn, so that one copy without commits stops no other. */
  private void awaitCommit() throws IOException {
    long deadlineNanos = System.nanoTime() + COMMIT_TIMEOUT_NANOS;
    while (store.isCommitDue()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new IOException("the converted segment was not committed within the timeout");
      }
      LockSupport.parkNanos(COMMIT_POLL_NANOS);
    }
  }
}
