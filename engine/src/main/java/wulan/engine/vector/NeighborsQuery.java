package wulan.engine.vector;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.AbstractDocIdSetIterator;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.IdentityQuery;
import wulan.engine.index.SortedDocs;

/** Matches the neighbors that a search has found in one shard's reader, with their scores. */
public final class NeighborsQuery extends IdentityQuery {
  private final class NeighborScorer extends Scorer {
    private final float boost;
    private final DocIdSetIterator iterator;
    private int index;

    /** The segment has the elements {@code [start, end)} of {@link #docs}. */
    NeighborScorer(int docBase, int start, int end, float boost) {
      this.boost = boost;
      index = start;
      iterator =
          new AbstractDocIdSetIterator() {
            @Override
            public int nextDoc() {
              return advance(doc + 1);
            }

            @Override
            public int advance(int target) {
              index =
                  target == NO_MORE_DOCS
                      ? end
                      : SortedDocs.findIndex(docs, index, end, 1, docBase + target);
              doc = index == end ? NO_MORE_DOCS : docs[index] - docBase;
              return doc;
            }

            @Override
            public long cost() {
              return (long) end - start;
            }
          };
    }

    @Override
    public int docID() {
      return iterator.docID();
    }

    @Override
    public DocIdSetIterator iterator() {
      return iterator;
    }

    @Override
    public float getMaxScore(int upTo) {
      return Float.POSITIVE_INFINITY;
    }

    @Override
    public float score() {
      return boost * scores[index];
    }
  }

  private final String field;
  private final int[] docs;
  private final float[] scores;

  public NeighborsQuery(String field, List<Neighbor> neighbors) {
    this.field = field;
    Neighbor[] sorted = neighbors.toArray(Neighbor[]::new);
    Arrays.sort(sorted, Comparator.comparingInt(Neighbor::doc));
    docs = new int[sorted.length];
    scores = new float[sorted.length];
    for (int i = 0; i < sorted.length; i++) {
      docs[i] = sorted[i].doc();
      scores[i] = sorted[i].score();
    }
  }

  @Override
  public Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost) {
    return new Weight(this) {
      @Override
      public Explanation explain(LeafReaderContext leaf, int doc) {
        int index = Arrays.binarySearch(docs, leaf.docBase + doc);
        return index < 0
            ? Explanation.noMatch("not among the nearest neighbors in [" + field + "]")
            : Explanation.match(
                boost * scores[index], "among the nearest neighbors in [" + field + "]");
      }

      @Override
      public @Nullable ScorerSupplier scorerSupplier(LeafReaderContext leaf) {
        int start = SortedDocs.findIndex(docs, 0, docs.length, 1, leaf.docBase);
        int end =
            SortedDocs.findIndex(
                docs, start, docs.length, 1, leaf.docBase + leaf.reader().maxDoc());
        return start == end
            ? null
            : new DefaultScorerSupplier(new NeighborScorer(leaf.docBase, start, end, boost));
      }

      @Override
      public boolean isCacheable(LeafReaderContext leaf) {
        return false;
      }
    };
  }

  @Override
  public void visit(QueryVisitor visitor) {
    visitor.visitLeaf(this);
  }

  @Override
  public String toString(String defaultField) {
    return "neighbors(" + field + ")";
  }
}
