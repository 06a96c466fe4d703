package wulan.lease;

import java.util.ArrayDeque;
import java.util.Deque;

/** Holds each of a rising series of versions until the leases from before it have ended. */
final class RevocationTimer {
  private record Entry(long version, long deadlineNanos) {}

  private final long delayNanos;
  private final Deque<Entry> entries = new ArrayDeque<>();

  RevocationTimer(long delayNanos) {
    this.delayNanos = delayNanos;
  }

  /** Records that no round after {@code nowNanos} grants a lease without {@code version}. */
  void addVersion(long version, long nowNanos) {
    if (entries.isEmpty() || version > entries.getLast().version()) {
      entries.addLast(new Entry(version, nowNanos + delayNanos));
    }
  }

  /** Returns the earliest deadline, or {@code Long.MAX_VALUE}. */
  long getDeadlineNanos() {
    return entries.isEmpty() ? Long.MAX_VALUE : entries.getFirst().deadlineNanos();
  }

  /** Removes the versions whose deadline has passed, and returns the highest of them, or 0. */
  long removeExpiredVersions(long nowNanos) {
    long version = 0;
    while (getDeadlineNanos() <= nowNanos) {
      version = entries.removeFirst().version();
    }
    return version;
  }
}
