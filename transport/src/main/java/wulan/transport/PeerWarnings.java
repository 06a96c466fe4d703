package wulan.transport;

import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import wulan.runtime.LogLimiter;

/** Limits the rate of the warnings that a peer can cause at will. Thread-safe. */
final class PeerWarnings {
  private final LogLimiter limiter = new LogLimiter();

  void logWarning(Logger log, String format, @Nullable Object... arguments) {
    long suppressedCount = limiter.acquireLine(System.nanoTime());
    if (suppressedCount >= 0) {
      log.warn(
          suppressedCount == 0
              ? format
              : format + "; " + suppressedCount + " earlier warnings were suppressed",
          arguments);
    }
  }
}
