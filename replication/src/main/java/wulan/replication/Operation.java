package wulan.replication;

import org.jspecify.annotations.Nullable;

/**
 * One resolved write in a shard's history. Sequence numbers are contiguous from 0.
 *
 * @param source the whole document as JSON, or null for a delete
 * @param mappingVersion the mapping version that the primary validated {@code source} against
 * @param wallMillis the primary's wall clock, from which a tombstone's age is measured
 */
public record Operation(
    long primaryTerm,
    long seqNo,
    String id,
    @Nullable String routing,
    long version,
    byte @Nullable [] source,
    long mappingVersion,
    long wallMillis) {
  public boolean isDelete() {
    return source == null;
  }
}
