package wulan.engine.search;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.ReaderUtil;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.Weight;
import wulan.api.search.Hit;
import wulan.api.search.HitComparator;
import wulan.api.search.Hits;
import wulan.api.search.Rescore;
import wulan.engine.aggregation.HitLoader;
import wulan.engine.query.QueryCompiler;

/** Applies a {@link Rescore} to the hits of one shard at a time. */
final class HitRescorer implements HitLoader.Rescorer {
  private final Rescore rescore;
  private final List<Query> queries;

  HitRescorer(Rescore rescore, QueryCompiler compiler) {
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
  public Hits rescoreHits(IndexSearcher searcher, Hits candidates) throws IOException {
    List<Hit> hits = new ArrayList<>(candidates.hits());
    for (int i = 0; i < queries.size() && !hits.isEmpty(); i++) {
      applyStage(
          rescore.stages().get(i),
          searcher.createWeight(searcher.rewrite(queries.get(i)), ScoreMode.COMPLETE, 1),
          searcher.getIndexReader().leaves(),
          hits);
      hits.sort(new HitComparator(List.of()));
    }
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

  private static void applyStage(
      Rescore.Stage stage, Weight weight, List<LeafReaderContext> leaves, List<Hit> hits)
      throws IOException {
    int windowSize = Math.min(stage.windowSize(), hits.size());
    hits.subList(0, windowSize).sort(Comparator.comparingInt(Hit::doc));
    LeafReaderContext leaf = null;
    Scorer scorer = null;
    for (int i = 0; i < hits.size(); i++) {
      Hit hit = hits.get(i);
      float score = hit.score() * stage.queryWeight();
      if (i < windowSize) {
        if (leaf == null || hit.doc() >= leaf.docBase + leaf.reader().maxDoc()) {
          leaf = leaves.get(ReaderUtil.subIndex(hit.doc(), leaves));
          scorer = weight.scorer(leaf);
        }
        int doc = hit.doc() - leaf.docBase;
        if (scorer != null
            && (scorer.docID() < doc ? scorer.iterator().advance(doc) : scorer.docID()) == doc) {
          score = stage.mode().combineScores(score, scorer.score() * stage.rescoreWeight());
        }
      }
      hits.set(
          i, new Hit(hit.shardOrdinal(), hit.seqNo(), hit.doc(), score, List.of(), null, null));
    }
  }
}
