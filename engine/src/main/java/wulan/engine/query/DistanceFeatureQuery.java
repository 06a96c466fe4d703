package wulan.engine.query;

import java.io.IOException;
import java.util.function.LongToDoubleFunction;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.Weight;
import wulan.runtime.WulanException;

/**
 * The query of distance_feature. It matches the documents with a value, and scores them {@code
 * pivot / (pivot + distance)} by their nearest one. The distance function is opaque, so the query
 * equals only itself.
 */
final class DistanceFeatureQuery extends Query {
  private final String field;
  private final double pivot;
  private final LongToDoubleFunction distance;

  /** {@code distance} takes a doc value, and has the unit of the positive {@code pivot}. */
  DistanceFeatureQuery(String field, double pivot, LongToDoubleFunction distance) {
    if (!(pivot > 0)) {
      throw WulanException.createIllegalArgument("[pivot] must be positive, but was " + pivot);
    }
    this.field = field;
    this.pivot = pivot;
    this.distance = distance;
  }

  @Override
  public Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost) {
    return new Weight(this) {
      @Override
      public ScorerSupplier scorerSupplier(LeafReaderContext leaf) throws IOException {
        return new DefaultScorerSupplier(
            new DistanceScorer(DocValues.getSortedNumeric(leaf.reader(), field), boost));
      }

      @Override
      public Explanation explain(LeafReaderContext leaf, int doc) throws IOException {
        Scorer scorer = scorer(leaf);
        return scorer.iterator().advance(doc) == doc
            ? Explanation.match(
                scorer.score(), "boost * pivot / (pivot + distance), for " + getQuery())
            : Explanation.noMatch("no value in the field [" + field + "]");
      }

      @Override
      public boolean isCacheable(LeafReaderContext leaf) {
        return false;
      }
    };
  }

  @Override
  public void visit(QueryVisitor visitor) {
    if (visitor.acceptField(field)) {
      visitor.visitLeaf(this);
    }
  }

  @Override
  public String toString(String defaultField) {
    return "distance_feature(" + field + ", pivot=" + pivot + ")";
  }

  @Override
  public boolean equals(Object other) {
    return this == other;
  }

  @Override
  public int hashCode() {
    return System.identityHashCode(this);
  }

  private final class DistanceScorer extends Scorer {
    private final SortedNumericDocValues values;
    private final float boost;
    private int scoredDoc = -1;
    private float score;

    DistanceScorer(SortedNumericDocValues values, float boost) {
      this.values = values;
      this.boost = boost;
    }

    @Override
    public int docID() {
      return values.docID();
    }

    @Override
    public DocIdSetIterator iterator() {
      return values;
    }

    @Override
    public float getMaxScore(int upTo) {
      return boost;
    }

    @Override
    public float score() throws IOException {
      if (scoredDoc != values.docID()) {
        scoredDoc = values.docID();
        double nearest = Double.POSITIVE_INFINITY;
        for (int count = values.docValueCount(); count > 0; count--) {
          nearest = Math.min(nearest, distance.applyAsDouble(values.nextValue()));
        }
        score = (float) (boost * (pivot / (pivot + nearest)));
      }
      return score;
    }
  }
}
