package wulan.engine.search;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.ReaderUtil;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.Weight;
import wulan.api.search.Hit;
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
  public Hits rescoreHits(IndexSearcher searcher, Hits candidates, int limit) throws IOException {
    Ranking ranking = new Ranking(candidates.hits());
    for (int i = 0; i < queries.size() && !candidates.hits().isEmpty(); i++) {
      ranking.applyStage(
          rescore.stages().get(i),
          searcher.createWeight(searcher.rewrite(queries.get(i)), ScoreMode.COMPLETE, 1),
          searcher.getIndexReader().leaves());
      ranking.sortHits(i == queries.size() - 1 ? limit : Integer.MAX_VALUE);
    }
    List<Hit> hits = ranking.listHits(limit);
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

  /** The candidates of one shard, with their scores after the stages so far. */
  private static final class Ranking {
    private final List<Hit> hits;
    private final float[] scores;

    /** Indexes of {@link #hits}, and a sort key for each. */
    private final int[] order;

    private final long[] keys;
    private final KeySorter sorter = new KeySorter();

    Ranking(List<Hit> hits) {
      this.hits = hits;
      scores = new float[hits.size()];
      order = new int[hits.size()];
      keys = new long[hits.size()];
      for (int i = 0; i < order.length; i++) {
        scores[i] = hits.get(i).score();
        order[i] = i;
      }
    }

    void applyStage(Rescore.Stage stage, Weight weight, List<LeafReaderContext> leaves)
        throws IOException {
      int windowSize = Math.min(stage.windowSize(), hits.size());
      for (int i = 0; i < order.length; i++) {
        scores[i] *= stage.queryWeight();
        keys[i] = hits.get(order[i]).doc();
      }
      sorter.sortRange(keys, order, 0, windowSize);
      for (int i = 0; i < windowSize; ) {
        LeafReaderContext leaf = leaves.get(ReaderUtil.subIndex((int) keys[i], leaves));
        Scorer scorer = weight.scorer(leaf);
        DocIdSetIterator matches = scorer == null ? DocIdSetIterator.empty() : scorer.iterator();
        for (int end = leaf.docBase + leaf.reader().maxDoc();
            i < windowSize && keys[i] < end;
            i++) {
          int doc = (int) keys[i] - leaf.docBase;
          if ((matches.docID() < doc ? matches.advance(doc) : matches.docID()) == doc) {
            float stageScore = requireNonNull(scorer).score() * stage.rescoreWeight();
            scores[order[i]] = stage.mode().combineScores(scores[order[i]], stageScore);
          }
        }
      }
    }

    /** Sorts by score, and breaks the ties among the best {@code limit} hits. */
    void sortHits(int limit) {
      for (int i = 0; i < order.length; i++) {
        keys[i] = TopHits.toRankKey(scores[order[i]]);
      }
      sorter.sortRange(keys, order, 0, order.length);
      for (int start = 0, end; start < Math.min(limit, order.length); start = end) {
        end = KeySorter.findRunEnd(keys, start, order.length);
        for (int i = start; i < end; i++) {
          keys[i] = hits.get(order[i]).seqNo();
        }
        sorter.sortRange(keys, order, start, end);
      }
    }

    List<Hit> listHits(int limit) {
      List<Hit> best = new ArrayList<>();
      for (int i = 0; i < Math.min(limit, order.length); i++) {
        Hit hit = hits.get(order[i]);
        best.add(
            new Hit(
                hit.shardOrdinal(),
                hit.seqNo(),
                hit.doc(),
                scores[order[i]],
                List.of(),
                null,
                null));
      }
      return best;
    }
  }
}
