package wulan.engine.query;

import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.ConstantScoreScorer;
import org.apache.lucene.search.ConstantScoreWeight;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Query.Slice;

/** Matches one slice of a scroll or point in time, by the hash of each document's ID. */
final class SliceQuery extends Query {
  private final Slice slice;

  SliceQuery(Slice slice) {
    this.slice = slice;
  }

  @Override
  public Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost) {
    return new ConstantScoreWeight(this, boost) {
      @Override
      public ScorerSupplier scorerSupplier(LeafReaderContext leaf) throws IOException {
        return new DefaultScorerSupplier(
            new ConstantScoreScorer(
                score(), scoreMode, filterDocs(DocumentHashes.getIdHashes(leaf.reader()))));
      }

      @Override
      public boolean isCacheable(LeafReaderContext leaf) {
        return false;
      }
    };
  }

  private TwoPhaseIterator filterDocs(int[] hashes) {
    return new TwoPhaseIterator(DocIdSetIterator.all(hashes.length)) {
      @Override
      public boolean matches() {
        return Math.floorMod(hashes[approximation.docID()], slice.sliceCount())
            == slice.sliceIndex();
      }

      @Override
      public float matchCost() {
        return 1;
      }
    };
  }

  @Override
  public void visit(QueryVisitor visitor) {
    visitor.visitLeaf(this);
  }

  @Override
  public String toString(String defaultField) {
    return slice.toString();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SliceQuery query && slice.equals(query.slice);
  }

  @Override
  public int hashCode() {
    return slice.hashCode();
  }
}
