package wulan.replication.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.document.SourceFilter;
import wulan.api.write.WriteFilter;
import wulan.runtime.ShardId;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Request;

/**
 * Reads a batch of committed documents and tombstones from a primary, for a copy into another
 * index. The primary's store has every write that was acknowledged before the request. Sent over
 * the data lane, and safe to repeat.
 *
 * @param maxCount the most operations in the response
 */
@TypeId(7341)
public record ScanRequest(
    long stateVersion, long timeoutNanos, ShardId shardId, Selection selection, int maxCount)
    implements Request<ScanResponse> {
  /** What to read. */
  public sealed interface Selection {
    /** Returns this selection with the time of its filter, if any, {@code elapsedNanos} later. */
    default Selection advanceTime(long elapsedNanos) {
      return switch (this) {
        case Documents(var matches, WriteFilter filter, var sourceFilter) when filter != null ->
            new Documents(matches, filter.advanceTime(elapsedNanos), sourceFilter);
        case Records(
                var ids,
                WriteFilter filter,
                var sourceFilter,
                int maxBytes,
                boolean omitsValues)
            when filter != null ->
            new Records(ids, filter.advanceTime(elapsedNanos), sourceFilter, maxBytes, omitsValues);
        default -> this;
      };
    }
  }

  /**
   * The unexpired tombstones above {@code afterSeqNo}, in the order of their sequence numbers.
   *
   * @param includesMarkers whether each live document with an external version is returned too, as
   *     a version marker
   */
  @TypeId(1)
  public record Tombstones(
      long afterSeqNo, @Since(value = 3, droppable = true) boolean includesMarkers)
      implements Selection {}

  /**
   * The latest version or the tombstone of each ID above {@code afterSeqNo}, in the same order.
   *
   * @param startSeqNo the expired tombstones up to here are omitted. A later one can still have to
   *     delete a version that an earlier request has read
   * @param omitsValues whether a document can omit its large values; needs no {@code sourceFilter}
   * @param writeLimit replaces that of the previous request
   */
  @TypeId(2)
  public record Changes(
      long afterSeqNo,
      SourceFilter sourceFilter,
      @Since(value = 3, defaultValue = "-1", droppable = true) long startSeqNo,
      @Since(value = 4, droppable = true) boolean omitsValues,
      @Since(value = 4, droppable = true) @Nullable WriteLimit writeLimit)
      implements Selection {}

  /**
   * Slows the writes of the shard until its index is no longer followed by a live reindex, and for
   * at most {@code durationNanos}.
   */
  public record WriteLimit(double operationsPerSecond, long durationNanos) {}

  /**
   * The current versions of {@code matches}, in their order, without those that have been deleted
   * or that no longer match {@code filter}.
   */
  @TypeId(3)
  public record Documents(
      List<Match> matches, @Nullable WriteFilter filter, SourceFilter sourceFilter)
      implements Selection {}

  /**
   * The tombstones and {@linkplain ScanResponse#isHeader headers} above {@code afterSeqNo}, in the
   * order of their sequence numbers.
   *
   * @param startSeqNo the expired tombstones up to here are omitted, and each document that was
   *     recreated later has a header
   * @param includesMarkers whether each document with an external version has a header too
   */
  @TypeId(4)
  @Since(4)
  public record Versions(long afterSeqNo, long startSeqNo, boolean includesMarkers)
      implements Selection {}

  /**
   * The documents or tombstones of {@code ids}, in their order. A document that does not match
   * {@code filter} is returned as a header.
   *
   * @param maxBytes the response ends with the ID at which it reaches this size
   * @param omitsValues as in {@link Changes}; needs no {@code filter} either
   */
  @TypeId(5)
  @Since(4)
  public record Records(
      List<String> ids,
      @Nullable WriteFilter filter,
      SourceFilter sourceFilter,
      int maxBytes,
      boolean omitsValues)
      implements Selection {}

  /** A version of a document that a search has found. */
  public record Match(String id, @Nullable String routing, long seqNo, long primaryTerm) {}
}
