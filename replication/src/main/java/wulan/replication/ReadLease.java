package wulan.replication;

import wulan.runtime.Nanos;

/** The right of one copy to answer searches. */
final class ReadLease {
  static final long DURATION_NANOS = Nanos.ofSeconds(5);

  /** How long after learning of its term a primary knows that every earlier lease has ended. */
  static final long DURATION_WITH_DRIFT_NANOS = DURATION_NANOS + DURATION_NANOS / 8;

  private static final long SEARCH_MEMORY_NANOS = Nanos.ofSeconds(30);

  private long expiryNanos;
  private long minSeqNo = -1;
  private long searchedUntilNanos;

  /** Shortens a duration so that it ends no later on a clock that is 10% slower. */
  static long discountDrift(long nanos) {
    return nanos - nanos / 9;
  }

  void extendLease(long newExpiryNanos, long newMinSeqNo) {
    expiryNanos = Math.max(expiryNanos, newExpiryNanos);
    minSeqNo = Math.max(minSeqNo, newMinSeqNo);
  }

  void revokeLease() {
    expiryNanos = 0;
    minSeqNo = -1;
  }

  boolean isValid(long nowNanos, long refreshedSeqNo) {
    return nowNanos < expiryNanos && refreshedSeqNo >= minSeqNo;
  }

  void recordSearch(long nowNanos) {
    searchedUntilNanos = nowNanos + SEARCH_MEMORY_NANOS;
  }

  boolean isRecentlySearched(long nowNanos) {
    return nowNanos < searchedUntilNanos;
  }
}
