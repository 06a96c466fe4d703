package wulan.engine.plan;

import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.ConstantScoreScorer;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;
import wulan.engine.column.ColumnQuery;
import wulan.engine.index.Cancellation;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.engine.index.SegmentReader;
import wulan.engine.index.Workspace;

/**
 * Evaluates a {@link ColumnQuery} inside a clause that Lucene runs, such as a nested query. With
 * many candidates it filters the whole column at once; Lucene tests a few one at a time.
 */
public final class ColumnWeight extends Weight {
  private final ColumnQuery columnQuery;
  private final IndexSearcher searcher;
  private final ScoreMode scoreMode;
  private final float boost;
  private volatile @Nullable Weight luceneWeight;

  public ColumnWeight(ColumnQuery query, IndexSearcher searcher, ScoreMode scoreMode, float boost) {
    super(query);
    this.searcher = searcher;
    columnQuery = query;
    this.scoreMode = scoreMode;
    this.boost = boost;
  }

  @Override
  public @Nullable ScorerSupplier scorerSupplier(LeafReaderContext leaf) throws IOException {
    Column column = SegmentReader.getIndex(leaf).findColumn(columnQuery.getField());
    if (column == null) {
      return null;
    }
    int maxDoc = leaf.reader().maxDoc();
    return new ScorerSupplier() {
      @Override
      public Scorer get(long leadCost) throws IOException {
        if (leadCost >= DocSet.countBlocks(maxDoc)) {
          return new ConstantScoreScorer(boost, scoreMode, findMatches(column, maxDoc));
        }
        ScorerSupplier supplier = getLuceneWeight().scorerSupplier(leaf);
        return supplier == null
            ? new ConstantScoreScorer(boost, scoreMode, DocIdSetIterator.empty())
            : supplier.get(leadCost);
      }

      @Override
      public long cost() {
        return column.getDocCount();
      }
    };
  }

  @Override
  public Explanation explain(LeafReaderContext leaf, int doc) throws IOException {
    return getLuceneWeight().explain(leaf, doc);
  }

  @Override
  public boolean isCacheable(LeafReaderContext leaf) {
    return false;
  }

  private Weight getLuceneWeight() throws IOException {
    Weight weight = luceneWeight;
    if (weight == null) {
      weight = columnQuery.createLuceneWeight(searcher, scoreMode, boost);
      luceneWeight = weight;
    }
    return weight;
  }

  private DocIdSetIterator findMatches(Column column, int maxDoc) {
    DocSet docs = Workspace.getCurrent().acquireSet();
    docs.resetSpan(0, DocSet.countBlocks(maxDoc));
    Cancellation.getCurrent().countSteps(docs.getEnd());
    docs.fillSpan();
    MatcherFactory.createColumnFilter(columnQuery).retainMatchingValues(column, docs);
    FixedBitSet matches = new FixedBitSet(maxDoc);
    System.arraycopy(
        docs.getWords(),
        docs.getStart(),
        matches.getBits(),
        docs.getStart(),
        docs.getEnd() - docs.getStart());
    DocIdSetIterator iterator = new BitSetIterator(matches, docs.countDocs());
    Workspace.getCurrent().returnSet(docs);
    return iterator;
  }
}
