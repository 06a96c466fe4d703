package wulan.engine.search;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wulan.api.page.DocumentKey;
import wulan.api.query.Query;
import wulan.api.query.ScoreFunction;
import wulan.api.search.Hit;
import wulan.api.search.Hits;
import wulan.api.search.Rescore;
import wulan.api.search.SearchBody;
import wulan.engine.aggregation.Aggregator;
import wulan.engine.column.SearchShard;
import wulan.engine.store.ShardSnapshot;
import wulan.engine.store.shared.SharedSnapshot;
import wulan.engineapi.search.NodeSearcher.Shard;

/**
 * Ranks a search with {@link Rescore#ranksAllMatches}. Each shard's window has its rescored scores,
 * every other match has its score times each {@code query_weight}, and a collapse applies to that
 * order. The other matches are ranked only if one of them can reach the page. Used once.
 */
final class RescoredRanking {
  private final CompiledSearch search;
  private final SearchBody body;
  private final Rescore rescore;
  private final HitRescorer rescorer;
  private final @Nullable Collapser collapser;
  private final Function<CompiledSearch, SearchExecutor> executorFactory;
  private final List<Hits> windows = new ArrayList<>();

  /** No match outside the windows has a higher final score. Null if there is no such match. */
  private @Nullable Float maxOutsideScore;

  RescoredRanking(
      CompiledSearch search,
      HitRescorer rescorer,
      @Nullable Collapser collapser,
      Function<CompiledSearch, SearchExecutor> executorFactory) {
    this.search = search;
    this.body = search.job().body();
    this.rescore = requireNonNull(body.rescore());
    this.rescorer = rescorer;
    this.collapser = collapser;
    this.executorFactory = executorFactory;
  }

  /** {@code compiler} compiles a query as that of the search was compiled. */
  Hits findHits(
      List<Shard> shards,
      @Nullable Aggregator aggregator,
      Function<Query, org.apache.lucene.search.Query> compiler)
      throws IOException {
    int limit = body.hits().getLimit();
    executorFactory
        .apply(search)
        .findHitsByShard(
            shards, search.query(), rescore.candidateCount(), aggregator, this::addWindows);
    Hits rescored = Hits.mergeHits(windows, List.of(), Integer.MAX_VALUE);
    Hits best =
        collapser == null
            ? rescored.sliceHits(0, limit)
            : rescored.withHits(collapser.selectHits(shards, rescored.hits(), limit));
    if (maxOutsideScore == null
        || (best.hits().size() == limit && best.hits().getLast().score() > maxOutsideScore)) {
      return best;
    }
    List<Hit> outsideHits = findOutsideHits(shards, rescored.hits(), compiler);
    List<Hit> hits = body.mergeHits(List.of(best, Hits.EMPTY.withHits(outsideHits))).hits();
    return new Hits(rescored.totalCount(), hits.getFirst().score(), hits);
  }

  /**
   * {@code candidates} are the windows of one shard, or of each shard of a shared index in turn.
   */
  private void addWindows(Shard shard, Hits candidates) throws IOException {
    ShardSnapshot snapshot = LuceneNodeSearcher.getSnapshot(shard);
    List<Hit> hits = candidates.hits();
    for (int last = rescore.candidateCount() - 1; last < hits.size(); last++) {
      Hit first = hits.get(last - rescore.candidateCount() + 1);
      boolean endsFullWindow =
          !(snapshot instanceof SharedSnapshot)
              || SharedSnapshot.getShardNumber(first.seqNo())
                  == SharedSnapshot.getShardNumber(hits.get(last).seqNo());
      if (endsFullWindow) {
        float score = hits.get(last).score();
        for (Rescore.Stage stage : rescore.stages()) {
          score *= stage.queryWeight();
        }
        maxOutsideScore = maxOutsideScore == null ? score : Math.max(maxOutsideScore, score);
      }
    }
    windows.add(rescorer.rescoreHits(SearchShard.getShard(snapshot), candidates, hits.size()));
  }

  private List<Hit> findOutsideHits(
      List<Shard> shards,
      List<Hit> windowHits,
      Function<Query, org.apache.lucene.search.Query> compiler)
      throws IOException {
    // The weights are in the query, because they can make scores tie that differ without them.
    Query weighted = body.query();
    Float minScore = body.minScore();
    for (Rescore.Stage stage : rescore.stages()) {
      if (stage.queryWeight() != 1) {
        weighted = minScore == null ? weighted : multiplyScores(weighted, 1, minScore);
        weighted = multiplyScores(weighted, stage.queryWeight(), null);
        minScore = null;
      }
    }
    SearchBody outsideBody =
        new SearchBody(
            weighted,
            body.postFilter(),
            minScore,
            body.hits(),
            null,
            null,
            SearchBody.COUNT_NONE,
            0,
            List.of(),
            null);
    CompiledSearch outsideSearch =
        new CompiledSearch(
            search.job().withBody(outsideBody),
            search.schema(),
            search.ranker(),
            weighted.equals(body.query()) ? search.query() : compiler.apply(weighted),
            search.postFilter());
    SearchExecutor executor = executorFactory.apply(outsideSearch);
    Set<DocumentKey> windowKeys =
        windowHits.stream().map(DocumentKey::new).collect(Collectors.toSet());
    Collapser.HitSource source =
        (query, limit) -> {
          Hits hits = executor.findHits(shards, query, limit + windowKeys.size(), null);
          return hits.withHits(
              hits.hits().stream()
                  .filter(hit -> !windowKeys.contains(new DocumentKey(hit)))
                  .limit(limit)
                  .toList());
        };
    int limit = body.hits().getLimit();
    return (collapser == null
            ? source.findHits(outsideSearch.query(), limit)
            : collapser.findGroups(shards, outsideSearch.query(), limit, source))
        .hits();
  }

  private static Query multiplyScores(Query query, float factor, @Nullable Float minScore) {
    return new Query.FunctionScore(
        query,
        List.of(new ScoreFunction(null, factor, new ScoreFunction.Constant(), null)),
        ScoreFunction.ScoreMode.MULTIPLY,
        ScoreFunction.BoostMode.MULTIPLY,
        Float.MAX_VALUE,
        minScore);
  }
}
