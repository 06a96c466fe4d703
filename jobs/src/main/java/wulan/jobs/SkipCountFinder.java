package wulan.jobs;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.api.write.VersionHistory;
import wulan.engineapi.store.JobRecordIds;
import wulan.engineapi.store.Operation;
import wulan.jobs.ShardCalls.Header;
import wulan.runtime.Callback;
import wulan.runtime.IndexUuid;

/**
 * Selects the one count that a skipped document keeps after it was moved and deleted. The job can
 * have counted it under several routings and in several shards. Every stream selects the counted
 * record with the lowest ID, so none retracts the last one. Data loop only.
 */
record SkipCountFinder(JobContext context, long jobId, IndexUuid source, IndexUuid destination) {
  /**
   * Passes on, by ID, the shard of the destination whose item must keep its count. An ID is absent
   * if the job has copied it, or if the count is that of another source shard's routing.
   */
  void findKeptCounts(
      List<CopyBatchBuilder.Entry> entries, Callback<Map<String, Integer>> callback) {
    List<String> ids = new ArrayList<>();
    for (CopyBatchBuilder.Entry entry : entries) {
      ids.add(entry.getId());
      ids.addAll(listAllRecordIds(entry));
    }
    ShardCalls.readHeaders(
        context,
        ShardCalls.listShards(context.clusterView().getState(), destination),
        ids,
        JobContext.continueWith(
            callback,
            headersById -> {
              Map<String, Integer> shardNumbersById = new HashMap<>();
              for (CopyBatchBuilder.Entry entry : entries) {
                Header kept = selectCount(entry, headersById);
                if (kept != null
                    && listRecordIds(entry.records()).contains(kept.operation().id())) {
                  shardNumbersById.put(entry.getId(), kept.shardId().number());
                }
              }
              callback.onSuccess(shardNumbersById);
            }));
  }

  private @Nullable Header selectCount(
      CopyBatchBuilder.Entry entry, Map<String, List<Header>> headersById) {
    if (headersById.getOrDefault(entry.getId(), List.of()).stream().anyMatch(this::isOwnCopy)) {
      return null;
    }
    return listAllRecordIds(entry).stream()
        .flatMap(recordId -> headersById.getOrDefault(recordId, List.of()).stream())
        .filter(header -> JobRecordIds.COUNTED_ROUTING.equals(header.operation().routing()))
        .findFirst()
        .orElse(null);
  }

  private boolean isOwnCopy(Header header) {
    VersionHistory.Copy copy = CopyBatchBuilder.findCopy(header.operation());
    return copy != null && copy.jobId() == jobId;
  }

  /** Returns the IDs of the skip records of all routings of {@code entry}, in ascending order. */
  private List<String> listAllRecordIds(CopyBatchBuilder.Entry entry) {
    return listRecordIds(Stream.concat(entry.records().stream(), entry.changes().stream()).toList())
        .stream()
        .sorted()
        .toList();
  }

  private Set<String> listRecordIds(List<SourceRecord> records) {
    return records.stream()
        .map(SourceRecord::operation)
        .flatMap(
            operation ->
                listRoutings(operation).stream()
                    .map(
                        routing ->
                            JobRecordIds.createSkipId(jobId, source, routing, operation.id())))
        .collect(Collectors.toSet());
  }

  private static List<@Nullable String> listRoutings(Operation operation) {
    List<@Nullable String> routings = new ArrayList<>();
    routings.add(operation.routing());
    VersionHistory history = operation.history();
    if (history != null) {
      history.formerRoutings().forEach(former -> routings.add(former.routing()));
    }
    return routings;
  }
}
