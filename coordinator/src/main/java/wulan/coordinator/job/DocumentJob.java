package wulan.coordinator.job;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.api.job.JobCursor;
import wulan.api.query.Query;
import wulan.api.write.WriteFilter;
import wulan.coordinator.search.Preference;
import wulan.runtime.IndexUuid;
import wulan.runtime.Message;
import wulan.runtime.ShardId;
import wulan.runtime.codec.TypeId;
import wulan.state.ClusterState;

/**
 * The definition of a reindex or a write by query, with its indices resolved.
 *
 * @param destination null if each source shard is written to itself
 * @param preference chooses the copy that lists the matches of a shard
 * @param aliasFilters the filter of each source index that only filtered aliases select
 * @param totalCount the matches when the job was planned, up to its limit
 * @param nowMillis the value of {@code now} when a primary evaluates the query
 */
@TypeId(7360)
public record DocumentJob(
    JobParameters parameters,
    @Nullable IndexUuid destination,
    Preference preference,
    Map<IndexUuid, Query> aliasFilters,
    List<JobStream> streams,
    long totalCount,
    long nowMillis)
    implements Message {
  /**
   * A part of one source shard, whose documents are written one batch after another. Streams run
   * concurrently, and each shard that one writes to keeps a {@link JobCursor} for it.
   *
   * @param quota how many of the first matches in the order of the sort this shard has
   * @param startSeqNo for a live reindex, an operation that preceded the job, or -1
   */
  public record JobStream(ShardId shardId, Query.Slice part, long quota, long startSeqNo) {}

  /** Returns what the documents of {@code index} must match. */
  Query getQuery(IndexUuid index) {
    Query filter = aliasFilters.get(index);
    return filter == null
        ? parameters.query()
        : Query.Bool.createFiltered(parameters.query(), filter);
  }

  /** Returns the query for a primary to evaluate, or null if a document alone cannot decide it. */
  @Nullable WriteFilter findFilter(IndexUuid index) {
    Query query = getQuery(index);
    return WriteFilter.isDecidable(query) ? new WriteFilter(query, nowMillis) : null;
  }

  /** Returns whether the job reads all of exactly one index. */
  boolean readsWholeIndex() {
    return parameters.query() instanceof Query.MatchAll
        && aliasFilters.isEmpty()
        && !parameters.isLimited()
        && streams.getFirst().shardId().index().equals(streams.getLast().shardId().index());
  }

  List<IndexUuid> listWrittenIndices() {
    return destination == null
        ? streams.stream().map(stream -> stream.shardId().index()).distinct().toList()
        : List.of(destination);
  }

  /** Returns the shards that hold the job's cursors. */
  List<ShardId> listWrittenShards(ClusterState state) {
    return destination == null
        ? streams.stream().map(JobStream::shardId).distinct().toList()
        : ShardCalls.listShards(state, destination);
  }
}
