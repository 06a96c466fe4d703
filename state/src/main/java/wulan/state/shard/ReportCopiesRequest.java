package wulan.state.shard;

import java.util.List;
import wulan.runtime.ShardId;
import wulan.runtime.codec.TypeId;

/** Tells the master about copies on the sender. Repeated for as long as the condition lasts. */
@TypeId(219)
public record ReportCopiesRequest(List<Report> reports) implements ShardRequest {
  /** The condition of a copy. */
  public enum Status {
    /** The copy has restarted with its log, and the shard has no primary. */
    @TypeId(0)
    INTACT,
    /** The store has failed, but the log is complete and opening is retried. */
    @TypeId(1)
    FAILED,
    /** The copy may have lost acknowledged writes. */
    @TypeId(2)
    DAMAGED,
    /** As {@link #FAILED}, and the store's files are known to be corrupt. */
    @TypeId(10)
    CORRUPT,
    /** The node keeps files with operations that the active primary lacks. */
    @TypeId(11)
    RETAINED
  }

  /**
   * Ignored unless the shard's term is still {@code primaryTerm}. The log ends at the last two.
   *
   * @param allocationId 0 for retained files that are not assigned
   */
  public record Report(
      ShardId shardId,
      long allocationId,
      long primaryTerm,
      Status status,
      long lastTerm,
      long lastSeqNo) {}
}
