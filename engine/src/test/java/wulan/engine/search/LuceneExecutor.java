package wulan.engine.search;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.ConstantScoreScorer;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.FilterWeight;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.Scorable;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.Bits;
import wulan.api.search.Hits;
import wulan.api.search.SearchBody;
import wulan.engine.aggregation.Aggregator;
import wulan.engine.aggregation.DocumentBatch;
import wulan.engine.aggregation.Segment;
import wulan.engine.column.SearchShard;
import wulan.engine.index.SegmentReader;
import wulan.engine.query.BlendedTerm;
import wulan.engine.query.KnnQuery;
import wulan.engine.store.ShardSnapshot;
import wulan.engine.vector.Neighbor;
import wulan.engine.vector.NeighborRequest;
import wulan.engine.vector.NeighborsQuery;
import wulan.engine.vector.VectorColumn;
import wulan.engineapi.search.NodeSearcher.Shard;

/**
 * The reference for {@link GroupExecutor}: Lucene evaluates the whole query one document at a time,
 * and its comparators rank every match.
 */
final class LuceneExecutor implements SearchExecutor {
  private record Match(int doc, float score, long seqNo) {}

  /**
   * Has a scorer in every segment. Lucene sums a Boolean query's scores in another order where some
   * clauses have none, so that the last bit of a score would depend on the document's segment.
   */
  private static final class PresentWeight extends FilterWeight {
    PresentWeight(Weight weight) {
      super(weight);
    }

    @Override
    public ScorerSupplier scorerSupplier(LeafReaderContext leaf) throws IOException {
      ScorerSupplier supplier = in.scorerSupplier(leaf);
      return supplier != null
          ? supplier
          : new DefaultScorerSupplier(
              new ConstantScoreScorer(0, ScoreMode.COMPLETE, DocIdSetIterator.empty()));
    }
  }

  private final CompiledSearch search;
  private final SearchBody body;
  private final int batchSize;
  private boolean terminatedEarly;

  LuceneExecutor(CompiledSearch search) {
    this(search, DocumentBatch.TARGET_SIZE);
  }

  /** The aggregations get at most {@code batchSize} matches at a time. */
  LuceneExecutor(CompiledSearch search, int batchSize) {
    this.batchSize = batchSize;
    this.search = search;
    body = search.job().body();
  }

  @Override
  public Hits findHits(List<Shard> shards, Query query, int limit, Aggregator aggregator)
      throws IOException {
    List<Hits> shardHits = new ArrayList<>();
    for (Shard shard : shards) {
      ShardSnapshot snapshot = LuceneNodeSearcher.getSnapshot(shard);
      long endSeqNo = findEndSeqNo(snapshot);
      ShardHitsCollector collector =
          new ShardHitsCollector(
              search.ranker(), snapshot, shard.ordinal(), limit, body.searchAfter(), true);
      for (LeafReaderContext leaf : snapshot.getReader().leaves()) {
        if (aggregator != null) {
          aggregator.beginSegment(
              new Segment(
                  shard.ordinal(),
                  snapshot,
                  () -> createSearcher(snapshot),
                  leaf,
                  SearchShard.getShard(snapshot)));
          int matchCount = 0;
          for (Match match : listMatches(snapshot, leaf, query, endSeqNo)) {
            aggregator.collectScores(new int[] {match.doc()}, new float[] {match.score()}, 1);
            if (++matchCount % batchSize == 0) {
              aggregator.flushBatch();
            }
          }
        }
        collectMatches(
            listMatches(snapshot, leaf, addPostFilter(query), endSeqNo),
            collector.getLeafCollector(leaf));
      }
      shardHits.add(collector.toHits());
    }
    return Hits.mergeHits(shardHits, body.hits().sort(), limit);
  }

  @Override
  public boolean isTerminatedEarly() {
    return terminatedEarly;
  }

  /** Returns the sequence number of the first hit that {@code terminate_after} excludes. */
  private long findEndSeqNo(ShardSnapshot snapshot) throws IOException {
    List<Match> hits = new ArrayList<>();
    for (LeafReaderContext leaf : snapshot.getReader().leaves()) {
      if (body.terminateAfter() > 0) {
        hits.addAll(listMatches(snapshot, leaf, addPostFilter(search.query()), Long.MAX_VALUE));
      }
    }
    OptionalLong end =
        hits.stream().mapToLong(Match::seqNo).sorted().skip(body.terminateAfter()).findFirst();
    terminatedEarly |= end.isPresent();
    return end.orElse(Long.MAX_VALUE);
  }

  /** Returns a searcher with the search's statistics that leaves every clause to Lucene. */
  private IndexSearcher createSearcher(ShardSnapshot snapshot) {
    IndexSearcher statistics = search.createSearcher(snapshot);
    class ReferenceSearcher extends IndexSearcher
        implements BlendedTerm.StatisticsSource, KnnQuery.Evaluator {
      ReferenceSearcher() {
        super(snapshot.getReader());
      }

      @Override
      public Query findNeighbors(KnnQuery query) throws IOException {
        return scoreAllVectors(snapshot, query);
      }

      @Override
      public boolean usesGlobalStatistics() {
        return search.job().statistics() != null;
      }

      @Override
      public Weight createWeight(Query query, ScoreMode scoreMode, float boost) throws IOException {
        return new PresentWeight(super.createWeight(query, scoreMode, boost));
      }

      @Override
      public TermStatistics termStatistics(Term term, int docFreq, long totalTermFreq)
          throws IOException {
        return statistics.termStatistics(term, docFreq, totalTermFreq);
      }

      @Override
      public CollectionStatistics collectionStatistics(String field) throws IOException {
        return statistics.collectionStatistics(field);
      }
    }
    IndexSearcher searcher = new ReferenceSearcher();
    searcher.setSimilarity(search.schema().getSimilarities());
    searcher.setQueryCache(null);
    return searcher;
  }

  private Query scoreAllVectors(ShardSnapshot snapshot, KnnQuery query) throws IOException {
    NeighborRequest request = query.getRequest();
    float[] vector = new float[request.format().dimension()];
    List<Neighbor> neighbors = new ArrayList<>();
    for (LeafReaderContext leaf : snapshot.getReader().leaves()) {
      VectorColumn column = SegmentReader.getIndex(leaf).findVectors(request.field());
      for (Match match : listMatches(snapshot, leaf, query.getFilter(), Long.MAX_VALUE)) {
        if (column != null && column.findRow(match.doc()) != VectorColumn.NO_ROW) {
          column.readVector(column.findRow(match.doc()), vector);
          neighbors.add(
              new Neighbor(
                  request.scorer().computeScore(vector),
                  0,
                  match.seqNo(),
                  leaf.docBase + match.doc()));
        }
      }
    }
    return new NeighborsQuery(
        request.field(),
        neighbors.stream()
            .filter(neighbor -> neighbor.score() >= request.minScore())
            .sorted()
            .limit(request.limit())
            .toList());
  }

  private Query addPostFilter(Query query) {
    return search.postFilter() == null
        ? query
        : new BooleanQuery.Builder()
            .add(query, BooleanClause.Occur.MUST)
            .add(search.postFilter(), BooleanClause.Occur.FILTER)
            .build();
  }

  private List<Match> listMatches(
      ShardSnapshot snapshot, LeafReaderContext leaf, Query query, long endSeqNo)
      throws IOException {
    IndexSearcher searcher = createSearcher(snapshot);
    Scorer scorer =
        searcher.createWeight(searcher.rewrite(query), ScoreMode.COMPLETE, 1).scorer(leaf);
    DocIdSetIterator docs = scorer == null ? DocIdSetIterator.empty() : scorer.iterator();
    Bits liveDocs = leaf.reader().getLiveDocs();
    List<Match> matches = new ArrayList<>();
    for (int doc = docs.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = docs.nextDoc()) {
      if (liveDocs == null || liveDocs.get(doc)) {
        Match match = new Match(doc, scorer.score(), snapshot.getSeqNo(leaf, doc));
        if (match.seqNo() < endSeqNo
            && (body.minScore() == null || match.score() >= body.minScore())) {
          matches.add(match);
        }
      }
    }
    return matches;
  }

  private static void collectMatches(List<Match> matches, LeafCollector collector)
      throws IOException {
    float[] currentScore = new float[1];
    collector.setScorer(
        new Scorable() {
          @Override
          public float score() {
            return currentScore[0];
          }
        });
    for (Match match : matches) {
      currentScore[0] = match.score();
      collector.collect(match.doc());
    }
    collector.finish();
  }
}
