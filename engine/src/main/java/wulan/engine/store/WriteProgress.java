package wulan.engine.store;

import java.io.IOException;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.RateLimitedIndexOutput;
import org.apache.lucene.store.RateLimiter;
import org.apache.lucene.util.IORunnable;

/**
 * Runs an action at intervals of written bytes, through the hook that Lucene has for rate limits.
 */
final class WriteProgress extends RateLimiter {
  private final long intervalBytes;
  private final IORunnable action;

  private WriteProgress(long intervalBytes, IORunnable action) {
    this.intervalBytes = intervalBytes;
    this.action = action;
  }

  /** An exception of {@code action} fails the write. */
  static IndexOutput observeOutput(IndexOutput output, long intervalBytes, IORunnable action) {
    return new RateLimitedIndexOutput(new WriteProgress(intervalBytes, action), output);
  }

  @Override
  public long getMinPauseCheckBytes() {
    return intervalBytes;
  }

  @Override
  public long pause(long bytes) throws IOException {
    action.run();
    return 0;
  }

  @Override
  public double getMBPerSec() {
    return Double.POSITIVE_INFINITY;
  }

  @Override
  public void setMBPerSec(double rate) {
    throw new UnsupportedOperationException();
  }
}
