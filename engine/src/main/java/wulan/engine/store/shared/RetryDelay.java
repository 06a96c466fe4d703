package wulan.engine.store.shared;

/** An exponential backoff in ticks, which starts again after a long time without a failure. */
final class RetryDelay {
  private static final int MAX_FACTOR = 256;

  private final int firstTickCount;
  private int factor;
  private long retryTick;

  RetryDelay(int firstTickCount) {
    this.firstTickCount = firstTickCount;
  }

  synchronized boolean isOver(long tick) {
    return tick >= retryTick;
  }

  synchronized void resetDelay() {
    factor = 0;
    retryTick = 0;
  }

  synchronized void recordFailure(long tick) {
    boolean isRepeated = factor > 0 && tick - retryTick < (long) MAX_FACTOR * firstTickCount;
    factor = isRepeated ? Math.min(MAX_FACTOR, 2 * factor) : 1;
    retryTick = tick + (long) factor * firstTickCount;
  }
}
