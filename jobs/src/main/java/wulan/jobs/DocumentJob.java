package wulan.jobs;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.api.job.JobCursor;
import wulan.api.query.Query;
import wulan.api.write.CopyRules;
import wulan.api.write.WriteFilter;
import wulan.coordinator.search.routing.Preference;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;
import wulan.state.ClusterState;
import wulan.state.index.Alias;
import wulan.state.index.IndexState;
import wulan.state.shard.ShardRouting;

/**
 * The definition of a reindex or a write by query, with its indices resolved.
 *
 * @param destination null if each source shard is written to itself
 * @param preference chooses the copy that lists the matches of a shard
 * @param aliasFilters the filter of each source index that only filtered aliases select
 * @param totalCount the matches when the job was planned, up to its limit
 * @param nowMillis when the job was planned. Only nodes of release 0.2.0 read it
 * @param historySums {@link #sumHistoryIds} of each index when the job was planned; empty if the
 *     cluster had format version 2
 * @param copyRules null for a write by query, and for a reindex that was planned in format version
 *     3, which ends with a 409
 * @param destinationAlias the alias that a reindex writes to, as it was in the plan, or null
 */
@TypeId(7360)
public record DocumentJob(
    JobParameters parameters,
    @Nullable IndexUuid destination,
    Preference preference,
    Map<IndexUuid, Query> aliasFilters,
    List<JobStream> streams,
    long totalCount,
    long nowMillis,
    @Since(value = 3, droppable = true) Map<IndexUuid, Long> historySums,
    @Since(4) @Nullable CopyRules copyRules,
    @Since(value = 5, droppable = true) @Nullable Alias destinationAlias)
    implements Message {
  /**
   * A part of one source shard, whose documents are written one batch after another. Streams run
   * concurrently, and each shard that one writes to keeps a {@link JobCursor} for it.
   *
   * @param quota how many of the first matches in the order of the sort this shard has
   * @param startSeqNo the last operation that preceded a reindex, or -1
   */
  public record JobStream(ShardId shardId, Query.Slice part, long quota, long startSeqNo) {
    JobStream withStart(long newStartSeqNo) {
      return new JobStream(shardId, part, quota, newStartSeqNo);
    }
  }

  /**
   * Returns the rules for the records of {@code id}. A job deletes nothing outside its {@code
   * slice}: the delete can be part of a routing change, whose document the job would not copy.
   *
   * @param isAtLimit whether the job has reached {@code max_docs}. It then omits matches too, and
   *     so it reports no outdated copy
   */
  CopyRules selectRules(String id, boolean isAtLimit) {
    CopyRules rules = Objects.requireNonNull(copyRules);
    boolean isInSlice = parameters.isInSlice(id);
    return isInSlice && !isAtLimit
        ? rules
        : new CopyRules(
            rules.comparison(),
            isInSlice ? rules.deletes() : CopyRules.Deletes.IGNORE,
            rules.reroutes(),
            rules.readsOneIndex(),
            false);
  }

  /** Returns what the documents of {@code index} must match. */
  Query getQuery(IndexUuid index) {
    Query filter = aliasFilters.get(index);
    return filter == null
        ? parameters.query()
        : Query.Bool.createFiltered(parameters.query(), filter);
  }

  /**
   * Returns whether each shard's matches depend on its other documents, so that they must all come
   * from one search. A later one would select other documents, even only because of the job's
   * writes.
   */
  boolean selectsOnce(IndexUuid index) {
    return !WriteFilter.isDecidable(getQuery(index));
  }

  /** Returns the query for a primary to evaluate, or null if a document alone cannot decide it. */
  @Nullable WriteFilter findFilter(IndexUuid index, long currentMillis) {
    Query query = getQuery(index);
    return WriteFilter.isDecidable(query) ? new WriteFilter(query, currentMillis) : null;
  }

  /**
   * Returns the {@link #sumHistoryIds} of those indices of {@code streams} and {@code destination}
   * that exist.
   */
  static Map<IndexUuid, Long> readHistorySums(
      ClusterState state, List<JobStream> streams, @Nullable IndexUuid destination) {
    Map<IndexUuid, Long> sums = new LinkedHashMap<>();
    Stream.concat(
            streams.stream().map(stream -> stream.shardId().index()),
            Stream.ofNullable(destination))
        .distinct()
        .map(state::getIndex)
        .filter(Objects::nonNull)
        .forEach(index -> sums.put(index.metadata().uuid(), sumHistoryIds(index)));
    return sums;
  }

  /** Returns a number that rises whenever an operator accepts data loss in a shard of the index. */
  static long sumHistoryIds(IndexState index) {
    return index.shards().stream().mapToLong(ShardRouting::historyId).sum();
  }

  /** Returns whether {@code sort} decides which of the matches are written. */
  boolean selectsFirstMatches() {
    return parameters.selectsBySort() && totalCount == parameters.maxDocumentCount();
  }

  /** Returns the first stream of each shard of {@code index} that the job reads. */
  Map<ShardId, JobStream> findShardStreams(IndexUuid index) {
    Map<ShardId, JobStream> shardStreams = new LinkedHashMap<>();
    streams.stream()
        .takeWhile(stream -> stream.part().sliceIndex() == 0)
        .filter(stream -> stream.shardId().index().equals(index))
        .forEach(stream -> shardStreams.put(stream.shardId(), stream));
    return shardStreams;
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
