package wulan.jobs;

import java.util.List;
import java.util.Map;
import wulan.api.document.WriteOptions;
import wulan.api.query.Query;
import wulan.api.search.SortKey;
import wulan.coordinator.search.SearchScope;
import wulan.replication.protocol.ScanRequest;
import wulan.runtime.IndexUuid;
import wulan.state.index.DocumentRouting;

/**
 * A reindex or a write by query as a client requests it.
 *
 * @param sort decides which matches are among the first {@code maxDocumentCount}; empty for any
 * @param maxDocumentCount the job ends after this many writes; {@link Long#MAX_VALUE} for no limit
 * @param refreshes whether the written indices are refreshed at the end
 * @param requiredCopyCount a value of {@link WriteOptions#requiredCopyCount}
 * @param timeoutNanos how long a shard can be unavailable before the job fails
 * @param keepAliveNanos of the scrolls that list the matches
 */
public record JobParameters(
    JobAction action,
    SearchScope scope,
    Query query,
    List<SortKey> sort,
    int batchSize,
    long maxDocumentCount,
    int sliceCount,
    boolean proceedsOnConflict,
    boolean refreshes,
    int requiredCopyCount,
    long timeoutNanos,
    long keepAliveNanos) {
  JobParameters withAction(JobAction newAction) {
    return new JobParameters(
        newAction,
        scope,
        query,
        sort,
        batchSize,
        maxDocumentCount,
        sliceCount,
        proceedsOnConflict,
        refreshes,
        requiredCopyCount,
        timeoutNanos,
        keepAliveNanos);
  }

  /** Returns whether {@code id} belongs to the request's {@code slice}; true without one. */
  boolean isInSlice(String id) {
    return !(query instanceof Query.Bool bool
            && bool.filter().size() == 1
            && bool.filter().getFirst() instanceof Query.Slice slice)
        || DocumentRouting.computeSliceIndex(id, slice.sliceCount()) == slice.sliceIndex();
  }

  boolean isLimited() {
    return maxDocumentCount != Long.MAX_VALUE;
  }

  /** Returns whether the query, the limit or {@code aliasFilters} can exclude a source document. */
  boolean excludesDocuments(Map<IndexUuid, Query> aliasFilters) {
    return !(query instanceof Query.MatchAll) || !aliasFilters.isEmpty() || isLimited();
  }

  /** Returns what a reindex copies after its documents. */
  ScanRequest.Tombstones selectTombstones(Map<IndexUuid, Query> aliasFilters, long afterSeqNo) {
    return new ScanRequest.Tombstones(afterSeqNo, excludesDocuments(aliasFilters));
  }

  boolean selectsBySort() {
    return isLimited() && !sort.isEmpty();
  }
}
