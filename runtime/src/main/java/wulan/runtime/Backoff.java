package wulan.runtime;

/** An exponential backoff: {@code firstNanos}, doubled for each retry, up to {@code maxNanos}. */
public record Backoff(long firstNanos, long maxNanos) {
  public Backoff {
    if (firstNanos <= 0 || maxNanos <= 0) {
      throw new IllegalArgumentException(
          "firstNanos and maxNanos must be positive, but were " + firstNanos + " and " + maxNanos);
    }
  }

  /** Returns the delay that follows {@code retryCount} earlier retries, which is not negative. */
  public long computeDelayNanos(int retryCount) {
    return retryCount >= Long.numberOfLeadingZeros(firstNanos)
        ? maxNanos
        : Math.min(maxNanos, firstNanos << retryCount);
  }
}
