package wulan.simulator.check;

import static java.util.Objects.requireNonNull;
import static wulan.simulator.check.Checks.checkCondition;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import wulan.api.search.Hit;
import wulan.api.search.HitContent;
import wulan.api.search.SearchResponse;
import wulan.api.write.WriteResult;
import wulan.engineapi.store.Operation;
import wulan.runtime.ShardId;
import wulan.simulator.history.ClientHistory;
import wulan.simulator.history.RefreshCall;
import wulan.simulator.history.SearchCall;
import wulan.simulator.history.WriteCall;

/**
 * Checks that each shard of a search is reported as failed, or contributes a committed snapshot
 * with every completed refresh and, unless the {@link StaleReadTracker} exempts it, every
 * acknowledged write (P4, P5).
 */
final class SearchChecker {
  private final ShardId shardId;
  private final ShardHistory history;

  private final NavigableMap<Long, Long> acknowledgedSeqNosByTick = new TreeMap<>();

  /** The sequence number that every search must include if it starts after a tick. */
  private final NavigableMap<Long, Long> refreshedSeqNosByTick = new TreeMap<>();

  SearchChecker(ShardId shardId, ShardHistory history, ClientHistory clients) {
    this.shardId = shardId;
    this.history = history;
    for (WriteCall write : clients.listCalls(WriteCall.class)) {
      if (write.getResult() instanceof WriteResult.Success success
          && write.computeShardId(write.getItem().id()).equals(shardId)) {
        acknowledgedSeqNosByTick.merge(write.getEndTick(), success.seqNo(), Math::max);
      }
    }
    for (RefreshCall refresh : clients.listCalls(RefreshCall.class)) {
      if (refresh.getShardId().equals(shardId)) {
        refreshedSeqNosByTick.merge(
            refresh.getEndTick(),
            Math.max(
                refresh.getWrittenSeqNo(),
                findMaxBefore(acknowledgedSeqNosByTick, refresh.getStartTick())),
            Math::max);
      }
    }
  }

  void checkSearch(SearchCall search) {
    SearchResponse response = search.getResponse();
    checkCondition(
        response.shardCount() == search.getIndex().shardCount()
            && response.hits().totalCount() == response.hits().hits().size(),
        () -> "P5: the shard count or the hit count is wrong: " + search);
    long failureCount =
        response.failures().stream().filter(failure -> failure.shard() == shardId.number()).count();
    List<Hit> hits =
        response.hits().hits().stream()
            .filter(hit -> hit.shardOrdinal() == shardId.number())
            .toList();
    if (failureCount > 0) {
      checkCondition(
          failureCount == 1 && hits.isEmpty() && search.isPartialResultsAllowed(),
          () -> "P5: the failure of shard " + shardId + " is reported wrongly: " + search);
      return;
    }
    Map<String, Long> seqNosById = new TreeMap<>();
    for (Hit hit : hits) {
      HitContent content = requireNonNull(hit.content());
      Operation operation = history.getOperations().get((int) hit.seqNo());
      checkCondition(
          seqNosById.put(content.id(), hit.seqNo()) == null
              && Arrays.equals(operation.source(), content.source()),
          () -> "P4: the hit " + hit + " is repeated or was never committed: " + search);
    }
    long minSeqNo =
        Math.max(
            findMaxBefore(refreshedSeqNosByTick, search.getStartTick()),
            search.mayBeStale(shardId)
                ? -1
                : findMaxBefore(acknowledgedSeqNosByTick, search.getStartTick()));
    checkCondition(
        history.hasSnapshot(seqNosById, minSeqNo),
        () ->
            "P4 or P5: shard "
                + shardId
                + " returned "
                + seqNosById
                + ", but expected a snapshot at seqNo "
                + minSeqNo
                + " or later: "
                + search);
  }

  private static long findMaxBefore(NavigableMap<Long, Long> seqNosByTick, long tick) {
    return seqNosByTick.headMap(tick).values().stream().mapToLong(Long::longValue).max().orElse(-1);
  }
}
