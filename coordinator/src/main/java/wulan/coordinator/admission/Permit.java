package wulan.coordinator.admission;

/** An admitted request's means of reporting how long it was queued. Its loop only. */
public final class Permit {
  private final boolean overloaded;
  final long arrivalNanos;
  final long startNanos;

  /** The requests of its flow that were running when it started. */
  final int concurrentCount;

  /** The longest reported delay, or -1. A request without a report does not affect the limit. */
  long delayNanos = -1;

  boolean rejected;

  /**
   * The end of the last round that {@link #recordRoundDelay} has added, and the delay before it.
   */
  private long roundEndNanos;

  private long earlierDelayNanos;

  Permit(long arrivalNanos, long startNanos, int concurrentCount, boolean overloaded) {
    this.concurrentCount = concurrentCount;
    this.arrivalNanos = arrivalNanos;
    this.startNanos = startNanos;
    this.overloaded = overloaded;
  }

  /** Returns a permit for work that is not admitted. Its reports have no effect. */
  public static Permit createUntracked() {
    return new Permit(0, 0, 0, false);
  }

  /** Returns whether requests of this index and kind were being refused when this one started. */
  public boolean isOverloaded() {
    return overloaded;
  }

  /**
   * Reports the time that one call has waited in a queue of its data node. Time on the network is
   * no delay, because fewer requests would not shorten it.
   */
  public void recordDelay(long nanos) {
    delayNanos = Math.max(delayNanos, Math.max(0, nanos));
  }

  /**
   * As {@link #recordDelay}, for a round of calls from {@code startNanos} to {@code endNanos}. The
   * delays of consecutive rounds add up, and those of overlapping ones do not.
   */
  public void recordRoundDelay(long startNanos, long endNanos, long nanos) {
    if (startNanos >= roundEndNanos) {
      earlierDelayNanos = Math.max(0, delayNanos);
      roundEndNanos = endNanos;
    }
    recordDelay(earlierDelayNanos + nanos);
  }

  /** Adopts the reports of the same request's {@code other} permit. */
  void copyReports(Permit other) {
    delayNanos = other.delayNanos;
    rejected = other.rejected;
  }

  /** Reports that a data node has rejected a call because its queue is full. */
  public void recordRejection() {
    rejected = true;
  }
}
