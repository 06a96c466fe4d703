package wulan.replication.job;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wulan.api.job.ItemFailure;
import wulan.api.job.JobCounts;
import wulan.api.job.JobCursor;
import wulan.api.job.JobPosition;
import wulan.api.write.VersionMarker;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.engineapi.store.StoredDocument;
import wulan.replication.job.CursorRecord.Outcome;
import wulan.replication.log.TermHistory;
import wulan.runtime.Failure;
import wulan.runtime.WulanException;
import wulan.runtime.codec.Codec;
import wulan.runtime.codec.RecordCodec;
import wulan.runtime.codec.UnsupportedFormatException;
import wulan.state.ClusterState;
import wulan.state.index.DocumentRouting;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexState;
import wulan.state.job.Job;

/**
 * Resolves one part of a job's batch on a primary: skips the items that the shard's cursor covers,
 * has the others resolved, and builds the {@link CursorRecord} that precedes their operations.
 * Single use.
 */
public final class JobBatchResolver {
  private static final Codec<JobCursor> CURSOR_CODEC = RecordCodec.getCodec(JobCursor.class);
  private static final WriteResult SKIPPED =
      new WriteResult.Success(WriteResult.Kind.NOOP, 0, -1, 0, 0, 0, null);

  /** The resolution of the request that holds the batch. */
  public interface ItemResolver extends CursorTable.RecordReader {
    /** Assigns the next sequence numbers to records whose content is not known yet. */
    void reserveSeqNos(int recordCount);

    /** Returns null if the item has to wait for the next part. */
    @Nullable WriteResult resolveJobItem(WriteItem item, int itemIndex) throws IOException;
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

  /** Returns the job of a shard's request, or 0 if a client sent it. */
  public static long findJobId(List<WriteItem> items) {
    return !items.isEmpty()
            && items.getFirst().condition() instanceof WriteItem.AdvanceCursor advance
        ? advance.jobId()
        : 0;
  }

  /** {@code terms} are those of the log, which ends at {@code lastSeqNo}. */
  public Resolution resolvePart(
      List<WriteItem> items, int startIndex, TermHistory terms, long lastSeqNo) throws IOException {
    WriteItem.AdvanceCursor advance = (WriteItem.AdvanceCursor) items.getFirst().condition();
    Job job = state.jobs().running().get(advance.jobId());
    if (job == null) {
      // Its cursors can be gone, and the destination of a swap now belongs to clients.
      WriteResult ended =
          new WriteResult.Failed(
              new Failure(
                  404, "resource_not_found_exception", "job [" + advance.jobId() + "] has ended"));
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
    List<WriteResult> results =
        resolveItems(job, items, startIndex, advance.seqNos(), cursor.position());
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
      Job job, List<WriteItem> items, int startIndex, long[] seqNos, JobPosition done)
      throws IOException {
    List<WriteResult> results = new ArrayList<>(items.size());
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
      if (deferral != null || position.compareTo(done) <= 0) {
        results.add(deferral != null ? deferral : SKIPPED);
        continue;
      }
      WriteItem markerUpdate = findMarkerUpdate(job, item);
      WriteResult result = markerUpdate == null ? checkOrigin(job, item) : null;
      result =
          result != null
              ? result
              : resolver.resolveJobItem(requireNonNullElse(markerUpdate, item), itemIndex);
      if (result == null) {
        break;
      } else if (result instanceof WriteResult.Failed(Failure failure) && failure.isRetryable()) {
        deferral = result;
      } else {
        Outcome outcome = classifyResult(item, result);
        steps.add(new CursorRecord.Step(position, outcome));
        result = outcome == Outcome.IGNORED ? SKIPPED : result;
      }
      results.add(deferral != null ? deferral : result);
    }
    return results;
  }

  /**
   * With custom routing, two source shards can have the same ID, and both can map to this shard.
   * Returns the result of an operation of a live reindex that must not be written, or null.
   */
  private @Nullable WriteResult checkOrigin(Job job, WriteItem item) throws IOException {
    IndexState source = findSwapSource(job);
    if (source == null || !(item.condition() instanceof WriteItem.Copied copied)) {
      return null;
    }
    StoredDocument latest = resolver.findRecord(item.id());
    boolean live = latest != null && !latest.deleted();
    if (latest == null || hasSameOrigin(source, item, latest)) {
      return copied.mode() == WriteItem.CopyMode.EVICT && !live ? SKIPPED : null;
    } else if (item.action() instanceof WriteItem.Delete) {
      boolean needed =
          !live
              && copied.mode() == WriteItem.CopyMode.MIRROR
              && VersionMarker.computeLastRefusedVersion(copied.externalVersion(), copied.marker())
                  > VersionMarker.computeLastRefusedVersion(
                      latest.externalVersion(), latest.marker());
      return needed ? null : SKIPPED;
    }
    // If the other document stays, the counts differ, and the alias does not move.
    return !live || copied.mode() == WriteItem.CopyMode.REPLACE
        ? null
        : new WriteResult.Failed(
            WulanException.createIllegalArgument(
                    "the source has two documents [%s], with the routings [%s] and [%s], which belong to one shard of [%s]"
                        .formatted(item.id(), latest.routing(), item.routing(), index.name()))
                .getFailure());
  }

  /**
   * A copied delete leaves the document of another origin, whose own, older delete can follow.
   * Returns the update that stores the newer version on that document meanwhile, or null.
   */
  private @Nullable WriteItem findMarkerUpdate(Job job, WriteItem item) throws IOException {
    if (!(item.action() instanceof WriteItem.Delete)
        || !(item.condition() instanceof WriteItem.Copied copied)
        || (copied.mode() != WriteItem.CopyMode.MIRROR
            && copied.mode() != WriteItem.CopyMode.KEEP_NEWER)) {
      return null;
    }
    long version =
        VersionMarker.computeLastRefusedVersion(copied.externalVersion(), copied.marker());
    StoredDocument latest = version < 0 ? null : resolver.findRecord(item.id());
    if (latest == null
        || latest.deleted()
        || hasSameOrigin(findSwapSource(job), item, latest)
        || version
            <= VersionMarker.computeLastRefusedVersion(latest.externalVersion(), latest.marker())) {
      return null;
    }
    return new WriteItem(
        item.id(),
        latest.routing(),
        WriteItem.Update.REWRITE,
        new WriteItem.Copied(
            latest.version(),
            latest.externalVersion(),
            WriteItem.CopyMode.MIRROR,
            latest.externalWrite(),
            new VersionMarker(version, true)));
  }

  private @Nullable IndexState findSwapSource(Job job) {
    Job.Swap swap = job.header().swap();
    return swap == null ? null : state.getIndex(swap.source());
  }

  /** Returns whether both have one routing, or come from one shard of a live reindex's source. */
  private static boolean hasSameOrigin(
      @Nullable IndexState source, WriteItem item, StoredDocument latest) {
    return Objects.equals(latest.routing(), item.routing())
        || (source != null
            && computeShard(source, item.id(), latest.routing())
                == computeShard(source, item.id(), item.routing()));
  }

  private static int computeShard(IndexState index, String id, @Nullable String routing) {
    return DocumentRouting.computeShardNumber(index.metadata(), requireNonNullElse(routing, id));
  }

  private Outcome classifyResult(WriteItem item, WriteResult result) {
    boolean tombstone =
        item.action() instanceof WriteItem.Delete && item.condition() instanceof WriteItem.Copied;
    return switch (result) {
      case WriteResult.Success success ->
          switch (success.kind()) {
            case CREATED -> Outcome.CREATED;
            case UPDATED -> tombstone ? Outcome.TOMBSTONE : Outcome.UPDATED;
            case DELETED -> Outcome.DELETED;
            case NOT_FOUND -> Outcome.TOMBSTONE;
            case NOOP -> tombstone ? Outcome.IGNORED : Outcome.NOOP;
          };
      case WriteResult.Failed(Failure cause) -> {
        ItemFailure failure = new ItemFailure(index.name(), item.id(), cause);
        if (tombstone && failure.isConflict()) {
          yield Outcome.IGNORED;
        }
        if (firstFailure == null || (firstFailure.isConflict() && !failure.isConflict())) {
          firstFailure = failure;
        }
        yield failure.isConflict() ? Outcome.CONFLICT : Outcome.FAILED;
      }
    };
  }
}
