package wulan.api.write;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.document.SourceFilter;
import wulan.api.job.JobCursor;
import wulan.api.job.JobDelays;
import wulan.api.job.JobPosition;
import wulan.api.job.JobScript;
import wulan.api.script.Script;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;

/**
 * One write of one document, already validated for contradictory parameters.
 *
 * @param routing the custom routing value to store with the document, or null
 */
public record WriteItem(String id, @Nullable String routing, Action action, Condition condition) {
  /** What to write. Sources are JSON objects, which the primary parses and validates. */
  public sealed interface Action {
    default long countSourceBytes() {
      return switch (this) {
        case Index index -> index.source.length;
        case Create create -> create.source.length;
        case Update update ->
            update.partial.length
                + (update.upsert == null ? 0L : update.upsert.length)
                + (update.script == null ? 0 : update.script.estimateBytes());
        case Delete _ -> 0;
      };
    }
  }

  /** Creates or replaces the document. */
  @TypeId(1)
  public record Index(byte[] source) implements Action {}

  /** Creates the document; a 409 if it exists. */
  @TypeId(2)
  public record Create(byte[] source) implements Action {}

  /**
   * Deep-merges {@code partial} into the document, atomically on the primary, so {@code
   * retry_on_conflict} is never needed.
   *
   * @param upsert the source to index if the document is missing (for {@code doc_as_upsert}, the
   *     same as {@code partial}), or null for a 404
   * @param returnedSource the parts of the updated source that the result carries
   * @param script computes the new source instead of {@code partial}, which is then empty
   * @param scriptedUpsert whether the script also runs on {@code upsert}
   */
  @TypeId(3)
  public record Update(
      byte[] partial,
      byte @Nullable [] upsert,
      boolean detectNoop,
      SourceFilter returnedSource,
      @Since(4) @Nullable Script script,
      @Since(4) boolean scriptedUpsert)
      implements Action {
    /** Writes the current source again. */
    public static final Update REWRITE = new Update(new byte[] {'{', '}'}, null, false, false);

    public static Update createScripted(
        Script script,
        byte @Nullable [] upsert,
        boolean scriptedUpsert,
        SourceFilter returnedSource) {
      return new Update(REWRITE.partial, upsert, false, returnedSource, script, scriptedUpsert);
    }

    /** Creates an update without a script. */
    public Update(
        byte[] partial, byte @Nullable [] upsert, boolean detectNoop, SourceFilter returnedSource) {
      this(partial, upsert, detectNoop, returnedSource, null, false);
    }

    /** Creates an update that returns all of the source, or none. */
    public Update(
        byte[] partial, byte @Nullable [] upsert, boolean detectNoop, boolean returnsSource) {
      this(partial, upsert, detectNoop, returnsSource ? SourceFilter.ALL : SourceFilter.NONE);
    }
  }

  /** Deletes the document and leaves a tombstone. */
  @TypeId(4)
  public record Delete() implements Action {}

  /** A precondition on the current document; a 409 if it does not hold. */
  public sealed interface Condition {
    Condition NONE = new Unconditional();
  }

  /** Internal versioning: the new version is the current one plus 1. */
  @TypeId(1)
  public record Unconditional() implements Condition {}

  /** {@code if_seq_no} and {@code if_primary_term}. */
  @TypeId(2)
  public record IfSeqNo(long seqNo, long primaryTerm) implements Condition {}

  /**
   * {@code version_type=external}, or {@code external_gte} if {@code allowEqual} is set.
   *
   * @param documentVersion the {@code _version} to write. It exceeds {@code version} in the copy of
   *     a document that has had unversioned writes, and then decides between equal versions
   * @param externalWrite as in {@link Copied}
   */
  @TypeId(3)
  public record ExternalVersion(
      long version,
      boolean allowEqual,
      long documentVersion,
      @Since(value = 3, droppable = true) boolean externalWrite)
      implements Condition {
    public ExternalVersion(long version, boolean allowEqual) {
      this(version, allowEqual, version, false);
    }
  }

  /**
   * Carries the versions of a document or a tombstone from another index, in a job that was planned
   * in format version 3. Without an external version, which is then negative, the write is
   * versioned like an unconditional one.
   *
   * @param externalWrite whether the last write carried {@code externalVersion}, although {@code
   *     version} is higher
   */
  @TypeId(4)
  public record Copied(
      long version,
      long externalVersion,
      CopyMode mode,
      @Since(value = 3, droppable = true) boolean externalWrite,
      @Since(3) @Nullable VersionMarker marker)
      implements Condition {}

  /**
   * Makes the later items of a shard's request a batch of a job. It is the condition of the first
   * item, which stands for the shard's record of cursors. The others ascend by position.
   *
   * @param confirmed see {@link JobCursor#confirmed}
   * @param seqNos the source sequence number of each later item; empty if they are ordered by ID
   * @param source the shard that the stream reads, for the origins of format version 3
   * @param startCount that of the job's owner that has asked for the batch; 0 if unknown
   */
  @TypeId(5)
  public record AdvanceCursor(
      long jobId,
      int streamIndex,
      JobPosition confirmed,
      long[] seqNos,
      @Since(value = 3, droppable = true) @Nullable JobDelays delays,
      @Since(value = 3, droppable = true) @Nullable ShardId source,
      @Since(4) @Nullable JobScript script,
      @Since(value = 5, droppable = true) int startCount)
      implements Condition {}

  /**
   * Carries what a source has of one ID for one shard of a reindex's destination: a document,
   * unless the action is a delete, and the deletes of the ID's routings.
   *
   * @param sourceRouting the routing of the document in the source
   * @param version the {@code _version} of the source's record
   * @param stamp of the document
   * @param sourceSeqNo the write of the document, or -1 if that preceded the job
   * @param clientStamp null unless a live reindex carries {@link VersionHistory.Copy#clientStamp}
   * @param moved whether the job copies a live document with this ID, possibly to another shard
   * @param omittedValues the large values for which the source has placeholders, and which the
   *     shard takes from its live document
   * @param duplicate whether the source has a second document with this ID for the same shard. In
   *     an item without a document, whether another item or a copy can keep the ID's count
   * @param orphan null unless the job has found one with this ID in the shard
   * @param copiedFrom null unless a live reindex carries {@link VersionHistory.Copy#sourceIndex}
   */
  @TypeId(6)
  @Since(4)
  public record Merged(
      CopyRules rules,
      @Nullable String sourceRouting,
      long version,
      VersionStamp stamp,
      long sourceSeqNo,
      List<RoutingDelete> deletes,
      @Nullable VersionMarker marker,
      @Nullable VersionStamp clientStamp,
      boolean moved,
      List<Placeholder> omittedValues,
      boolean duplicate,
      @Nullable Orphan orphan,
      @Since(value = 5, droppable = true) @Nullable IndexUuid copiedFrom)
      implements Condition {}

  /**
   * A live document of a reindex's destination that can be a copy of format version 3, and whose
   * routing has no live document in the source.
   *
   * @param sourceStamp the highest stamp of the ID in the source
   */
  public record Orphan(@Nullable String routing, VersionStamp stamp, VersionStamp sourceStamp) {}

  /** The position of an omitted value in a source, and the length and digest of that value. */
  public record Placeholder(int offset, int length, long highBits, long lowBits) {}

  /**
   * A source's delete of an ID under {@code routing}.
   *
   * @param sourceSeqNo the operation that holds the delete, or -1 if that preceded the job
   */
  public record RoutingDelete(@Nullable String routing, VersionStamp stamp, long sourceSeqNo) {}

  /** Which version in the destination makes a {@link Copied} write a conflict. */
  public enum CopyMode {
    /** None. */
    @TypeId(0)
    OVERWRITE,
    /**
     * A higher external version. A tombstone must be newer, and deletes only a document that has an
     * external version and the same routing.
     */
    @TypeId(1)
    KEEP_NEWER,
    /** Like {@link #KEEP_NEWER}, and any live document. */
    @TypeId(2)
    KEEP_LIVE,
    /** None, and both versions are stored exactly as they are: an operation of a live reindex. */
    @TypeId(3)
    MIRROR,
    /** Like {@link #MIRROR}, for a delete of the copy that an earlier routing put in this shard. */
    @TypeId(4)
    EVICT,
    /**
     * Like {@link #MIRROR}, for a write since the start of the job. It also replaces the document
     * of another source shard, whose delete can still be on its way.
     */
    @TypeId(5)
    @Since(3)
    REPLACE;

    public boolean isExact() {
      return this == MIRROR || this == EVICT || this == REPLACE;
    }
  }
}
