package wulan.replication.job;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.api.job.ItemFailure;
import wulan.api.job.JobCounts;
import wulan.api.job.JobCursor;
import wulan.api.job.JobPosition;
import wulan.api.write.CopyRules;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.engineapi.store.JobRecordIds;
import wulan.replication.job.CursorRecord.Outcome;
import wulan.replication.log.TermHistory;
import wulan.replication.version.CopyDecision;
import wulan.replication.version.ReindexConflictPolicy;
import wulan.replication.version.ReplacedRecord;
import wulan.runtime.Failure;
import wulan.runtime.WulanException;
import wulan.runtime.codec.Codec;
import wulan.runtime.codec.RecordCodec;
import wulan.runtime.codec.UnsupportedFormatException;
import wulan.state.ClusterState;
import wulan.state.index.IndexMetadata;
import wulan.state.job.Job;

/**
 * Resolves one part of a job's batch on a primary: skips the items that the shard's cursor covers,
 * has the others resolved, and builds the {@link CursorRecord} that precedes their operations.
 * Single use.
 */
public final class JobBatchResolver {
  private static final Codec<JobCursor> CURSOR_CODEC = RecordCodec.getCodec(JobCursor.class);

  /** The result of an item that changes nothing, and is not counted. */
  public static final WriteResult SKIPPED =
      new WriteResult.Success(WriteResult.Kind.NOOP, 0, -1, 0, 0, 0, null);

  /** The resolution of the request that holds the batch. */
  public interface ItemResolver extends CursorTable.RecordReader {
    /** Assigns the next sequence numbers to records whose content is not known yet. */
    void reserveSeqNos(int recordCount);

    /** Appends a tombstone with one of the {@link JobRecordIds} to the operations. */
    void appendRecord(String id, @Nullable String routing, long version);

    /**
     * Returns null if the item has to wait for the next part, and {@link #SKIPPED} if {@code
     * policy} skips it.
     *
     * @param policy null for a write by query, which has the version rules of a client's write
     */
    @Nullable WriteResult resolveJobItem(WriteItem item, int itemIndex, @Nullable CopyPolicy policy)
        throws IOException;
  }

  /** Decides about one item of a reindex. Throws a {@link WulanException} that fails the item. */
  public interface CopyPolicy {
    /** {@code excluded} is true if the job's script has skipped the item's document. */
    CopyDecision decideItem(ReplacedRecord replaced, boolean excluded) throws IOException;
  }

  /**
   * The results of the next items, and the record to log before their operations.
   *
   * @param firstResult replaces the result of the request's first item, and holds the new cursor
   * @param routingsById the encoded records in log order; empty if these items change nothing
   */
  public record Resolution(
      List<WriteResult> results, WriteResult firstResult, Map<String, String> routingsById) {}

  private final ClusterState state;
  private final IndexMetadata index;
  private final ItemResolver resolver;
  private final List<CursorRecord.Step> steps = new ArrayList<>();
  private @Nullable ItemFailure firstFailure;

  /** Of the item that was resolved last. */
  private CopyDecision.Counting counting = CopyDecision.Counting.BY_RESULT;

  public JobBatchResolver(ClusterState state, IndexMetadata index, ItemResolver resolver) {
    this.state = state;
    this.index = index;
    this.resolver = resolver;
  }

  /** Returns the cursor after a batch, which is the source in the result of its first item. */
  public static JobCursor decodeCursor(WriteResult.Success firstResult) {
    try {
      return CURSOR_CODEC.decodeVersioned(requireNonNull(firstResult.source()), "a job cursor");
    } catch (UnsupportedFormatException exception) {
      throw new IllegalStateException("nodes send only the cluster's format version", exception);
    }
  }

  /**
   * Returns the 409 of a reindex that was planned in format version 3, whose rules lose changes.
   */
  public static WulanException createEarlierJobFailure() {
    return new WulanException(
        409,
        "illegal_state_exception",
        "this reindex was started before the upgrade to release 0.4.0 was finalized, and cannot continue; start it again");
  }

  /** Returns the job of a shard's request, or 0 if a client sent it. */
  public static long findJobId(List<WriteItem> items) {
    return !items.isEmpty()
            && items.getFirst().condition() instanceof WriteItem.AdvanceCursor advance
        ? advance.jobId()
        : 0;
  }

  /**
   * Returns a 409 if a shard's request is a batch that a replaced owner has asked for. Its
   * successor reads the cursors only once, so a later batch would exceed the job's limit.
   */
  public static @Nullable Failure findReplacedOwner(ClusterState state, List<WriteItem> items) {
    if (items.isEmpty()
        || !(items.getFirst().condition() instanceof WriteItem.AdvanceCursor advance)) {
      return null;
    }
    Job job = state.jobs().running().get(advance.jobId());
    return job != null && advance.startCount() != 0 && advance.startCount() < job.startCount()
        ? new Failure(409, "illegal_state_exception", "job [" + job.getId() + "] has a new owner")
        : null;
  }

  /** Returns whether a shard's request is a batch of a job that writes to its own source. */
  public static boolean isWriteByQuery(List<WriteItem> items) {
    return findJobId(items) != 0 && isMatch(items.getLast());
  }

  /** {@code terms} are those of the log, which ends at {@code lastSeqNo}. */
  public Resolution resolvePart(
      List<WriteItem> items, int startIndex, TermHistory terms, long lastSeqNo) throws IOException {
    WriteItem.AdvanceCursor advance = (WriteItem.AdvanceCursor) items.getFirst().condition();
    Job job = state.jobs().running().get(advance.jobId());
    // The cursors of an ended job can be gone, and the destination of a swap belongs to clients.
    Failure refusal =
        job == null
            ? new Failure(
                404, "resource_not_found_exception", "job [" + advance.jobId() + "] has ended")
            : job.findRevocation(state);
    if (job == null || refusal != null) {
      WriteResult ended = new WriteResult.Failed(requireNonNull(refusal));
      return new Resolution(Collections.nCopies(items.size() - startIndex, ended), ended, Map.of());
    }
    CursorTable table =
        new CursorTable(resolver.findRecord(CursorRecord.ID), terms, lastSeqNo, resolver);
    JobCursor cursor =
        requireNonNullElse(
            table.takeCursor(job.getId(), advance.streamIndex()),
            new JobCursor(
                job.getId(),
                advance.streamIndex(),
                JobPosition.START,
                JobPosition.START,
                JobCounts.ZERO,
                null,
                null));
    Map<String, String> routingsById = new LinkedHashMap<>();
    table
        .evictCursors(state.jobs().running()::containsKey)
        .forEach(
            (id, page) -> routingsById.put(id, page.encodeRouting(state.getEncodingVersion())));
    resolver.reserveSeqNos(routingsById.size() + 1);
    firstFailure = cursor.failure();
    List<WriteResult> results = resolveItems(items, startIndex, advance, cursor.position());
    CursorRecord record =
        table.createRoot(
            new JobCursor(
                job.getId(),
                advance.streamIndex(),
                cursor.position(),
                cursor.confirmed().advanceTo(advance.confirmed()),
                cursor.counts(),
                firstFailure,
                advance.delays()),
            steps);
    routingsById.put(CursorRecord.ID, record.encodeRouting(state.getEncodingVersion()));
    WriteResult firstResult =
        new WriteResult.Success(
            WriteResult.Kind.NOOP,
            0,
            -1,
            0,
            0,
            0,
            CURSOR_CODEC.encodeVersioned(
                record.applySteps(Long.MAX_VALUE).getLast(), state.getEncodingVersion()));
    return new Resolution(results, firstResult, steps.isEmpty() ? Map.of() : routingsById);
  }

  /** A retryable failure ends the batch, so that the cursor leaves no gap. */
  private List<WriteResult> resolveItems(
      List<WriteItem> items, int startIndex, WriteItem.AdvanceCursor advance, JobPosition done)
      throws IOException {
    long[] seqNos = advance.seqNos();
    List<WriteResult> results = new ArrayList<>(items.size());
    SkipLedger ledger =
        new SkipLedger(
            advance,
            resolver,
            outcome ->
                steps.add(
                    new CursorRecord.Step(
                        steps.isEmpty() ? done : steps.getLast().position(), outcome)));
    WriteResult deferral = null;
    if (startIndex == 0) {
      results.add(SKIPPED);
    }
    for (int itemIndex = Math.max(1, startIndex); itemIndex < items.size(); itemIndex++) {
      WriteItem item = items.get(itemIndex);
      JobPosition position =
          seqNos.length == 0
              ? JobPosition.ofId(item.id())
              : JobPosition.ofSeqNo(seqNos[itemIndex - 1]);
      if (deferral != null || (position.compareTo(done) <= 0 && !followsMove(item, seqNos))) {
        results.add(deferral != null ? deferral : SKIPPED);
        continue;
      }
      WriteResult result = resolveItem(advance, item, itemIndex, ledger);
      if (result == null) {
        break;
      } else if (result instanceof WriteResult.Failed(Failure failure) && failure.isRetryable()) {
        deferral = result;
      } else {
        Outcome outcome = classifyResult(item, result);
        steps.add(new CursorRecord.Step(position.advanceTo(done), outcome));
        result = outcome == Outcome.IGNORED ? SKIPPED : result;
      }
      results.add(deferral != null ? deferral : result);
    }
    return results;
  }

  /** Returns null if the item has to wait for the next part. */
  private @Nullable WriteResult resolveItem(
      WriteItem.AdvanceCursor advance, WriteItem item, int itemIndex, SkipLedger ledger)
      throws IOException {
    counting = CopyDecision.Counting.BY_RESULT;
    if (isMatch(item)) {
      return resolver.resolveJobItem(item, itemIndex, null);
    }
    return resolver.resolveJobItem(
        item,
        itemIndex,
        (replaced, excluded) -> {
          if (!(item.condition() instanceof WriteItem.Merged)) {
            throw createEarlierJobFailure();
          }
          CopyDecision decision =
              excluded
                  ? ReindexConflictPolicy.excludeItem(
                      advance, item, replaced, state.formatVersion())
                  : ReindexConflictPolicy.mergeItem(advance, item, replaced, state.formatVersion());
          if (advance.script() != null) {
            ledger.recordItem(item, excluded, decision, replaced.findLive());
          }
          counting = decision instanceof CopyDecision.Write write ? write.counting() : counting;
          return decision;
        });
  }

  /**
   * Returns whether the second pass of a reindex has located {@code item} by its ID. A repeated
   * batch can find that document under a routing of this shard, although the first attempt did not.
   * So the cursor must not skip it; the document's record shows whether the job has written it.
   */
  private static boolean followsMove(WriteItem item, long[] seqNos) {
    return seqNos.length > 0
        && item.condition() instanceof WriteItem.Merged merged
        && merged.moved()
        && merged.rules().comparison() != CopyRules.Comparison.MIRROR;
  }

  /** Returns whether {@code item} belongs to a write by query. */
  private static boolean isMatch(WriteItem item) {
    return !(item.condition() instanceof WriteItem.Merged
        || item.condition() instanceof WriteItem.Copied
        || item.condition() instanceof WriteItem.ExternalVersion);
  }

  private Outcome classifyResult(WriteItem item, WriteResult result) {
    return switch (result) {
      case WriteResult.Success _ when result.equals(SKIPPED) && !isMatch(item) -> Outcome.IGNORED;
      case WriteResult.Success _ when counting == CopyDecision.Counting.NONE -> Outcome.UNCOUNTED;
      case WriteResult.Success _ when counting == CopyDecision.Counting.RETRACTION ->
          Outcome.RETRACTED;
      case WriteResult.Success success ->
          switch (success.kind()) {
            case CREATED -> Outcome.CREATED;
            case UPDATED -> Outcome.UPDATED;
            case DELETED -> Outcome.DELETED;
            // The script has turned a document of the source into this delete.
            case NOT_FOUND ->
                item.action() instanceof WriteItem.Index ? Outcome.DELETED : Outcome.UNCOUNTED;
            case NOOP -> Outcome.NOOP;
          };
      case WriteResult.Failed(Failure cause) -> {
        ItemFailure failure = new ItemFailure(index.name(), item.id(), cause);
        if (firstFailure == null || (firstFailure.isConflict() && !failure.isConflict())) {
          firstFailure = failure;
        }
        yield failure.isConflict() ? Outcome.CONFLICT : Outcome.FAILED;
      }
    };
  }
}
