package wulan.engine.search;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.IOFunction;
import wulan.api.search.Hit;
import wulan.api.search.Hits;
import wulan.api.search.Rescore;
import wulan.engine.aggregation.HitLoader;
import wulan.engine.column.SearchShard;
import wulan.engine.plan.QueryPlan;
import wulan.engine.query.QueryCompiler;

/**
 * Applies a {@link Rescore} to the hits of one shard or shared index at a time. Used by one thread.
 */
final class HitRescorer implements HitLoader.Rescorer {
  private final Rescore rescore;
  private final List<Query> queries;
  private final IOFunction<Query, QueryPlan> planFactory;
  private final List<QueryPlan> plans = new ArrayList<>();

  /** {@code planFactory} returns a plan that scores. */
  HitRescorer(Rescore rescore, QueryCompiler compiler, IOFunction<Query, QueryPlan> planFactory) {
    this.planFactory = planFactory;
    this.rescore = rescore;
    queries = rescore.stages().stream().map(stage -> compiler.compileQuery(stage.query())).toList();
    rescore
        .stages()
        .forEach(
            stage -> SearchLimits.checkRescoreWindow(compiler.getSchema(), stage.windowSize()));
  }

  int getCandidateCount() {
    return rescore.candidateCount();
  }

  /** Returns a query with the scoring terms of {@code query} and of every stage. */
  Query addScoringClauses(Query query) {
    BooleanQuery.Builder builder =
        new BooleanQuery.Builder().add(query, BooleanClause.Occur.SHOULD);
    queries.forEach(stageQuery -> builder.add(stageQuery, BooleanClause.Occur.SHOULD));
    return builder.build();
  }

  @Override
  public int getMaxWindowSize() {
    return rescore.stages().stream().mapToInt(Rescore.Stage::windowSize).max().orElseThrow();
  }

  @Override
  public Hits rescoreHits(SearchShard shard, Hits candidates, int limit) throws IOException {
    RescoredHits rescored = new RescoredHits(shard, candidates.hits());
    for (int i = 0; i < queries.size() && !candidates.hits().isEmpty(); i++) {
      if (i > 0) {
        rescored.sortEachShard();
      }
      if (plans.size() == i) {
        plans.add(planFactory.apply(queries.get(i)));
      }
      plans.get(i).bindShard(shard);
      rescored.applyStage(rescore.stages().get(i), plans.get(i));
    }
    List<Hit> hits = rescored.listBestHits(limit);
    return new Hits(
        candidates.totalCount(), hits.isEmpty() ? Float.NaN : hits.getFirst().score(), hits);
  }

  /** Explains a rescored hit, whose score under the search's query {@code original} explains. */
  Explanation explainDocument(IndexSearcher searcher, int doc, float score, Explanation original)
      throws IOException {
    List<Explanation> details = new ArrayList<>(List.of(original));
    for (int i = 0; i < queries.size(); i++) {
      Rescore.Stage stage = rescore.stages().get(i);
      Explanation match = searcher.explain(queries.get(i), doc);
      details.add(
          Explanation.match(
              match.getValue(),
              "rescore query for the best %d hits, with score_mode [%s], query_weight [%s] and rescore_query_weight [%s]"
                  .formatted(
                      stage.windowSize(),
                      stage.mode().name().toLowerCase(Locale.ROOT),
                      stage.queryWeight(),
                      stage.rescoreWeight()),
              match));
    }
    return Explanation.match(score, "rescored, from:", details);
  }
}
