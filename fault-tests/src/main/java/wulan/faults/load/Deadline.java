package wulan.faults.load;

import java.time.Duration;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Bounds a sequence of waits by one timeout. */
public final class Deadline {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final Duration timeout;
  private final long startNanos = System.nanoTime();

  public Deadline(Duration timeout) {
    this.timeout = timeout;
  }

  /** Polls {@code condition} until it holds. {@code description} is evaluated only on a timeout. */
  public void waitUntil(BooleanSupplier condition, Supplier<String> description)
      throws TimeoutException {
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNanos > timeout.toNanos()
          || Thread.currentThread().isInterrupted()) {
        throw new TimeoutException(
            "timed out after " + timeout.toSeconds() + " s waiting for " + description.get());
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }
}
