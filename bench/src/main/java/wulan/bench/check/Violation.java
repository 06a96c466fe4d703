package wulan.bench.check;

/** An answer that contradicts the model of acknowledged writes. */
public record Violation(Reason reason, String description) {
  public enum Reason {
    /** A response that is not the expected JSON. */
    MALFORMED_RESPONSE,
    /** {@code _shards} does not account for every shard of the index. */
    SHARD_ACCOUNTING,
    /** A revision that was never sent, or whose write was rejected. */
    UNWRITTEN_REVISION,
    /** A document whose fields differ from those of its revision. */
    WRONG_CONTENT,
    /** A get, an update or a delete that does not observe an earlier acknowledged write. */
    STALE_READ,
    FILTER_MISMATCH,
    WRONG_ORDER,
    /** A total, a page length or a facet count. */
    WRONG_COUNT,
    /** A search that misses a write acknowledged more than the visibility bound earlier. */
    STALE_HIT,
    /** An acknowledged write that is absent after the run. */
    LOST_WRITE
  }
}
