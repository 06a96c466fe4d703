package wulan.faults.check;

/** Evidence that a promise was broken. */
public record Violation(Rule rule, String evidence) {
  /** The checks. journal/details/tests.md maps each to its promise. */
  public enum Rule {
    /** A write received a version or a sequence number that was already in use. */
    LOST_WRITE,
    /**
     * One write received two versions, or there are more versions than writes that may have
     * applied.
     */
    REPEATED_WRITE,
    FAILED_WRITE_APPLIED,
    /** Two items of one document in a bulk request were applied in reverse order. */
    BULK_ORDER,
    /** A bulk item is to be sent again, which would undo a later item of its document. */
    RETRY_UNDOES_WRITE,
    STALE_GET,
    /** A conflict, a missing document or a result that no possible previous version explains. */
    WRONG_WRITE_RESULT,
    /** A read returned content that no write had produced. */
    WRONG_CONTENT,
    /** A read returned a write that was then rolled back. */
    DIRTY_READ,
    SOLD_LISTING_RETURNED,
    STALE_SEARCH,
    SILENTLY_PARTIAL_SEARCH,
    SHARD_ACCOUNTING,
    DIVERGENT_COPIES,
    STATE_ORDER,
    STATE_HASH,
    METADATA_UNDONE,
    UNEXPECTED_ERROR,
    NO_RECOVERY,
    /** No request of some kind succeeded, so its checks had no input. */
    INCOMPLETE_HISTORY
  }

  static Violation createViolation(Rule rule, String description, Object... events) {
    StringBuilder evidence = new StringBuilder(description);
    for (Object event : events) {
      evidence.append("\n    ").append(event);
    }
    return new Violation(rule, evidence.toString());
  }

  @Override
  public String toString() {
    return rule + ": " + evidence;
  }
}
