package wulan.jobs;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import wulan.jobs.ShardCalls.Header;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;

/**
 * Finds the IDs that are live in two source shards, for one shard of a reindex's destination. The
 * destination detects two such documents by itself only if both precede the job, because a later
 * one can be the result of a routing change. A client can also create the new routing before it
 * deletes the former one, so a pair counts only if it lasts for {@link #MAX_MOVE_NANOS}. Data loop
 * only.
 *
 * @param shards the source shards that the job reads
 */
record DuplicateFinder(JobContext context, List<ShardId> shards, CopyItems copyItems) {
  private static final long MAX_MOVE_NANOS = Nanos.ofSeconds(1);

  /** Passes on the destination's shards that two live documents of an ID belong to, by ID. */
  void findDuplicates(List<String> ids, Callback<Map<String, Set<Integer>>> callback) {
    ShardCalls.readHeaders(
        context,
        shards,
        shards.size() > 1 ? ids : List.of(),
        JobContext.continueWith(
            callback,
            headers -> {
              Map<String, List<Header>> pairs = new LinkedHashMap<>(headers);
              pairs.values().removeIf(records -> findSharedShards(records).isEmpty());
              if (pairs.isEmpty()) {
                callback.onSuccess(Map.of());
              } else {
                context
                    .scheduler()
                    .scheduleTask(MAX_MOVE_NANOS, () -> confirmPairs(pairs, callback));
              }
            }));
  }

  private void confirmPairs(
      Map<String, List<Header>> pairs, Callback<Map<String, Set<Integer>>> callback) {
    ShardCalls.readHeaders(
        context,
        shards,
        pairs.keySet(),
        JobContext.continueWith(
            callback,
            current -> {
              Map<String, Set<Integer>> shardsById = new HashMap<>();
              pairs.forEach(
                  (id, earlier) -> {
                    List<Header> lasting = new ArrayList<>(current.getOrDefault(id, List.of()));
                    lasting.removeIf(later -> !continuesDocument(later, earlier));
                    shardsById.put(id, findSharedShards(lasting));
                  });
              callback.onSuccess(shardsById);
            }));
  }

  /** Returns whether {@code later} is one of {@code earlier}, and was not deleted in between. */
  private static boolean continuesDocument(Header later, List<Header> earlier) {
    return earlier.stream()
        .anyMatch(
            header ->
                header.shardId().equals(later.shardId())
                    && !later.operation().isRecreatedAfter(header.operation().seqNo()));
  }

  /** Returns the destination's shards that several live documents of {@code headers} belong to. */
  private Set<Integer> findSharedShards(List<Header> headers) {
    Map<Integer, List<Header>> documentsByShard =
        headers.stream()
            .filter(header -> !header.operation().isDelete())
            .collect(
                groupingBy(
                    header ->
                        copyItems.computeShardNumber(
                            header.operation().id(), header.operation().routing())));
    documentsByShard.values().removeIf(documents -> documents.size() < 2);
    return documentsByShard.keySet();
  }
}
