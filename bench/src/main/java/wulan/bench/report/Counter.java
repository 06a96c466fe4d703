package wulan.bench.report;

/** The totals of a {@link Measurement}. */
public enum Counter {
  /**
   * Operations scheduled in the measured interval. Each is then counted by one of the next four.
   */
  OPERATIONS,
  SUCCESSFUL,
  /** Answered with status 429. */
  REJECTED,
  /** Other error statuses, timeouts and closed connections. */
  ERRORS,
  PARTIAL_SEARCHES,
  /** Errors of writes that the server may have applied. */
  UNKNOWN_WRITES,
  /** Includes the warm-up and the final verification. */
  WRONG_ANSWERS,
  STALE_HITS,
  LOST_WRITES,
  PROBE_SEARCHES,
  LOADED_LISTINGS,
  VERIFIED_LISTINGS,
  VERIFIED_QUERIES
}
