package wulan.coordinator.search.shard;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.DeferredHit;
import wulan.api.search.Hit;
import wulan.api.search.SearchBody;
import wulan.coordinator.search.protocol.HitQuota;
import wulan.coordinator.search.protocol.SearchMessages.RunQuery;
import wulan.engineapi.search.NodeSearcher;
import wulan.engineapi.search.NodeSearcher.Shard;
import wulan.engineapi.search.PartialResult;
import wulan.engineapi.search.ShardSearchRequest;
import wulan.runtime.Callback;
import wulan.runtime.codec.EncodedMessage;
import wulan.runtime.memory.MemoryBudget;

/** Searches a node's shards for one request and fetches the hits of its quota. */
public final class NodeQuery {
  /**
   * {@code request} is the request as it was run, with the quota's limit; {@code rankedHits} have
   * no content. {@code result} is null if {@code encodedResult} has it.
   */
  public record Outcome(
      ShardSearchRequest request,
      @Nullable PartialResult result,
      @Nullable EncodedMessage encodedResult,
      long resultBytes,
      List<Hit> rankedHits,
      boolean fullyFetched,
      boolean truncated,
      boolean hasDeferredHits) {}

  /**
   * What all tasks share, so that the node decodes and compiles the request once.
   *
   * @param request has the limits of the quota
   * @param limitsHits whether the quota ranks fewer hits than the search asks for
   */
  private record Preparation(
      ShardSearchRequest request, NodeSearcher.PreparedSearch search, boolean limitsHits) {}

  /** {@code outcome} is null unless the first task has run the whole search. */
  private record Split(int partCount, @Nullable Outcome outcome) {}

  private final NodeSearcher searcher;
  private final RunQuery query;
  private final List<Shard> shards;
  private final ShardsWork work;
  private final long maxSmallResultBytes;
  private final Function<PartialResult, EncodedMessage> encoder;

  /** Holds the results of subsets of the shards until they are merged. */
  private final MemoryBudget.Reservation unmergedMemory;

  /**
   * Null until the first task has decoded the request. No other task starts before that one ends.
   */
  private @Nullable Preparation preparation;

  /** {@code encoder} gets a result above {@code maxSmallResultBytes}, on a pool thread. */
  public NodeQuery(
      NodeSearcher searcher,
      RunQuery query,
      List<Shard> shards,
      ShardsWork work,
      long maxSmallResultBytes,
      Function<PartialResult, EncodedMessage> encoder) {
    this.encoder = encoder;
    this.maxSmallResultBytes = maxSmallResultBytes;
    this.searcher = searcher;
    this.query = query;
    this.shards = shards;
    this.work = work;
    this.unmergedMemory = work.getMemory().aggregations.createReservation();
  }

  /**
   * Splits the search among up to {@code taskCount} pool tasks. Calls back when no task is left
   * running.
   */
  public void runQuery(int taskCount, Callback<Outcome> outcomeCallback) {
    Callback<Outcome> callback = outcomeCallback.runBefore(unmergedMemory::close);
    if (taskCount == 1) {
      work.submitTask(() -> fetchQuota(searchShards(shards)), callback);
      return;
    }
    work.submitTask(
        () -> {
          NodeSearcher.PreparedSearch search = getPreparation().search();
          search.compileSearch(shards, work::checkDeadline);
          int partCount = search.countParts(shards, taskCount);
          PartialResult result =
              partCount == 1 ? search.trySearchPart(shards, 0, 1, work::checkDeadline) : null;
          return new Split(partCount, result == null ? null : fetchQuota(List.of(result)));
        },
        callback.onResult(
            split -> {
              if (split.outcome() != null) {
                callback.onSuccess(split.outcome());
              } else if (split.partCount() > 1) {
                splitDocuments(split.partCount(), callback);
              } else {
                splitShards(taskCount, callback);
              }
            }));
  }

  /** Searches a part of the documents in each task. If one fails, the shards are split instead. */
  private void splitDocuments(int partCount, Callback<Outcome> callback) {
    Map<Integer, Optional<PartialResult>> resultsByPart = new TreeMap<>();
    for (int i = 0; i < partCount; i++) {
      int part = i;
      Consumer<Optional<PartialResult>> addResult =
          result -> {
            resultsByPart.put(part, result);
            if (resultsByPart.size() < partCount) {
              return;
            }
            List<PartialResult> results =
                resultsByPart.values().stream().flatMap(Optional::stream).toList();
            if (results.size() == partCount) {
              work.submitTask(() -> fetchQuota(results), callback);
            } else {
              unmergedMemory.reserveBytes(-unmergedMemory.getHeldBytes());
              splitShards(partCount, callback);
            }
          };
      work.submitTask(
          () -> {
            PartialResult result =
                getPreparation()
                    .search()
                    .trySearchPart(shards, part, partCount, work::checkDeadline);
            unmergedMemory.reserveBytes(result == null ? 0 : result.estimateBytes());
            return Optional.ofNullable(result);
          },
          Callback.createCallback(addResult, _ -> addResult.accept(Optional.empty())));
    }
  }

  private void splitShards(int taskCount, Callback<Outcome> callback) {
    // Results are merged in shard order, so that floating-point sums do not depend on timing.
    Map<Integer, List<PartialResult>> resultsByTask = new TreeMap<>();
    for (int i = 0; i < taskCount; i++) {
      int taskIndex = i;
      List<Shard> subset =
          shards.subList(i * shards.size() / taskCount, (i + 1) * shards.size() / taskCount);
      Consumer<List<PartialResult>> addResults =
          results -> {
            resultsByTask.put(taskIndex, results);
            if (resultsByTask.size() == taskCount) {
              work.submitTask(
                  () -> fetchQuota(resultsByTask.values().stream().flatMap(List::stream).toList()),
                  callback);
            }
          };
      work.submitTask(
          () -> searchShards(subset),
          Callback.createCallback(
              addResults,
              failure -> {
                subset.forEach(
                    shard -> work.getFailures().put(shard.ordinal(), failure.getFailure()));
                addResults.accept(List.of());
              }));
    }
  }

  private Preparation getPreparation() {
    if (preparation == null) {
      ShardSearchRequest request = query.request().decodeRequest();
      SearchBody body = request.body();
      HitQuota quota = query.quota();
      boolean limitsHits = quota.limit() < body.getDepth();
      if (limitsHits || quota.countLimit() < body.totalHitsLimit()) {
        request =
            request.withBody(
                body.withLimits(
                    quota.limit(), Math.min(quota.countLimit(), body.totalHitsLimit())));
      }
      preparation = new Preparation(request, searcher.prepareSearch(request), limitsHits);
    }
    return preparation;
  }

  private List<PartialResult> searchShards(List<Shard> subset) {
    Preparation prepared = getPreparation();
    return work.runIsolatingFailures(
        subset,
        !prepared.request().body().aggregations().isEmpty(),
        someShards -> {
          PartialResult result = prepared.search().searchShards(someShards, work::checkDeadline);
          if (someShards.size() < shards.size()) {
            unmergedMemory.reserveBytes(result.estimateBytes());
          }
          return result;
        });
  }

  private Outcome fetchQuota(List<PartialResult> results) throws IOException {
    Preparation prepared = getPreparation();
    ShardSearchRequest request = prepared.request();
    HitQuota quota = query.quota();
    PartialResult result = PartialResult.mergeResults(request.body(), results);
    // The fetch can wait for its turn among the long searches.
    long rankedBytes = result.estimateBytes();
    work.getBudget().reserveBytes(rankedBytes);
    List<Hit> hits = new ArrayList<>(result.hits().hits());
    int fetchEnd = Math.min(quota.fetchEnd(), hits.size());
    List<Hit> fetchedHits =
        quota.fetchStart() >= fetchEnd
            ? List.of()
            : searcher.fetchHits(
                request, shards, hits.subList(quota.fetchStart(), fetchEnd), work::checkDeadline);
    for (int i = 0; i < fetchedHits.size(); i++) {
      hits.set(quota.fetchStart() + i, fetchedHits.get(i));
    }
    PartialResult fetchedResult = result.withHits(hits);
    long resultBytes = fetchedResult.estimateBytes();
    work.getBudget().releaseBytes(rankedBytes);
    work.getBudget().reserveBytes(resultBytes);
    boolean hasDeferredHits =
        request.defersTopHits() && !DeferredHit.listHits(result.aggregations()).isEmpty();
    boolean isSmall = resultBytes <= maxSmallResultBytes && !hasDeferredHits;
    return new Outcome(
        request,
        isSmall ? fetchedResult : null,
        isSmall ? null : encoder.apply(fetchedResult),
        resultBytes,
        result.hits().hits(),
        fetchedHits.size() == hits.size(),
        prepared.limitsHits() && hits.size() == quota.limit(),
        hasDeferredHits);
  }
}
