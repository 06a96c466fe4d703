package wulan.replication.job;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.job.JobCounts;
import wulan.api.job.JobCursor;
import wulan.api.job.JobPosition;
import wulan.engineapi.store.JobRecordIds;
import wulan.engineapi.store.StoredDocument;
import wulan.replication.log.TermHistory;
import wulan.runtime.codec.Codec;
import wulan.runtime.codec.RecordCodec;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;

/**
 * The {@link JobCursor}s of a shard. They are stored as the routing of a tombstone whose ID no
 * client can use, so the log, the store and every kind of recovery carry them like any document.
 *
 * <p>The record precedes the operations of its batch in the log, and lists their steps. A failover
 * can keep any prefix of those operations, and the term history tells which. So a cursor covers
 * exactly the operations that the shard has.
 *
 * @param cursors as they were before the batch; the last is that of the batch's stream
 * @param pageCount bounds the page numbers of the {@link CursorTable}
 */
public record CursorRecord(List<JobCursor> cursors, List<Step> steps, @Since(3) int pageCount) {
  public static final String ID = JobRecordIds.ROOT_ID;

  private static final Codec<CursorRecord> CODEC = RecordCodec.getCodec(CursorRecord.class);

  /** The outcome of one item of the batch, or of a record that precedes its operation. */
  public record Step(JobPosition position, Outcome outcome) {}

  /** What an item has done. */
  public enum Outcome {
    @TypeId(0)
    CREATED(true, new JobCounts(1, 0, 0, 0, 0, 0)),
    @TypeId(1)
    UPDATED(true, new JobCounts(0, 1, 0, 0, 0, 0)),
    @TypeId(2)
    DELETED(true, new JobCounts(0, 0, 1, 0, 0, 0)),
    /** Wrote only versions, or a document that the job has already counted. */
    @TypeId(3)
    UNCOUNTED(true, JobCounts.ZERO),
    @TypeId(4)
    NOOP(false, new JobCounts(0, 0, 0, 1, 0, 0)),
    @TypeId(5)
    CONFLICT(false, new JobCounts(0, 0, 0, 0, 1, 0)),
    @TypeId(6)
    FAILED(false, new JobCounts(0, 0, 0, 0, 0, 1)),
    /** A copy that the shard does not need. */
    @TypeId(7)
    IGNORED(false, JobCounts.ZERO),
    /** Removed a document that the job has created, and creates again in another shard. */
    @TypeId(8)
    @Since(4)
    RETRACTED(true, new JobCounts(-1, 0, 0, 0, 0, 0)),
    /** Recorded a document that the job's script skips in the {@link SkipLedger}. */
    @TypeId(9)
    @Since(4)
    EXCLUDED(true, new JobCounts(0, 0, 0, 1, 0, 0)),
    /** Recorded that a skipped document has been deleted, moved or copied since. */
    @TypeId(10)
    @Since(4)
    EXCLUSION_RETRACTED(true, new JobCounts(0, 0, 0, -1, 0, 0));

    private final boolean writes;

    @SuppressWarnings("ImmutableEnumChecker") // A record of numbers.
    private final JobCounts counts;

    Outcome(boolean writes, JobCounts counts) {
      this.writes = writes;
      this.counts = counts;
    }
  }

  /**
   * Returns the cursors in {@code stored}, after those operations of its batch that the log has.
   *
   * @param terms the terms of the log, which ends at {@code lastSeqNo}
   */
  public static List<JobCursor> readCursors(
      @Nullable StoredDocument stored, TermHistory terms, long lastSeqNo) throws IOException {
    return stored == null
        ? List.of()
        : decodeRecord(stored)
            .applySteps(terms.findTermEnd(stored.seqNo(), lastSeqNo) - stored.seqNo());
  }

  static CursorRecord decodeRecord(StoredDocument stored) throws IOException {
    return CODEC.decodeVersioned(
        Base64.getDecoder().decode(requireNonNull(stored.routing())), "the record of job cursors");
  }

  /** Returns the cursors after the first {@code operationCount} operations of the batch. */
  public List<JobCursor> applySteps(long operationCount) {
    JobCursor cursor = cursors.getLast();
    JobPosition position = cursor.position();
    JobCounts counts = cursor.counts();
    long remainingCount = operationCount;
    for (Step step : steps) {
      if (step.outcome.writes && remainingCount-- == 0) {
        break;
      }
      position = step.position;
      counts = counts.addCounts(step.outcome.counts);
    }
    List<JobCursor> advanced = new ArrayList<>(cursors.subList(0, cursors.size() - 1));
    advanced.add(
        new JobCursor(
            cursor.jobId(),
            cursor.streamIndex(),
            position,
            cursor.confirmed(),
            counts,
            cursor.failure(),
            cursor.delays()));
    return advanced;
  }

  /** Returns the routing of the tombstone that stores this record. */
  public String encodeRouting(int formatVersion) {
    return Base64.getEncoder().encodeToString(CODEC.encodeVersioned(this, formatVersion));
  }
}
