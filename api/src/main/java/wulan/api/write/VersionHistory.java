package wulan.api.write;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.IndexUuid;
import wulan.runtime.codec.Since;

/**
 * What a record stores for the reindexes that read or overwrite it. A record of format versions 1
 * to 3 has none, and neither has an event of a feed that follows no delete.
 *
 * @param editCount see {@link VersionStamp}
 * @param repeatCount see {@link VersionStamp}
 * @param recreatedSeqNo the last write with which this live document replaced a tombstone or
 *     changed its routing, or 0
 * @param formerRoutings the other routings that the ID has had in this shard, oldest first
 * @param copy null if a client has written the record since its last copy
 */
public record VersionHistory(
    long editCount,
    long repeatCount,
    long recreatedSeqNo,
    List<FormerRouting> formerRoutings,
    @Nullable Copy copy) {
  /**
   * The delete of an ID under one routing. It expires like a tombstone.
   *
   * @param elapsedMillis the time of the delete by the shard's clock
   */
  public record FormerRouting(@Nullable String routing, VersionStamp stamp, long elapsedMillis) {}

  /**
   * The reindex that has written a record. Only {@code clientStamp} and {@code sourceIndex} have a
   * meaning for later jobs.
   *
   * @param sourceSeqNo the source operation, or -1 if that preceded the job
   * @param created whether the destination had no live document before the job wrote one
   * @param clientStamp the last write of a client, which refuses older copies of every routing
   * @param sourceIndex the index from which a reindex that is not live has copied a document with
   *     an external version, or null
   */
  public record Copy(
      long jobId,
      long sourceSeqNo,
      boolean created,
      @Nullable VersionStamp clientStamp,
      @Since(value = 5, droppable = true) @Nullable IndexUuid sourceIndex) {}

  /** Returns the total length of the former routings. */
  public int countRoutingLength() {
    int length = 0;
    for (FormerRouting former : formerRoutings) {
      length += former.routing == null ? 0 : former.routing.length();
    }
    return length;
  }
}
