package wulan.engine.query;

import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/** Tests documents of one segment against a query. It is fastest on ascending doc IDs. */
public final class DocumentFilter {
  private final Weight weight;
  private final LeafReaderContext leaf;
  private final long expectedTestCount;
  private DocIdSetIterator approximation = DocIdSetIterator.empty();
  private @Nullable TwoPhaseIterator twoPhase;
  private int lastDoc = Integer.MAX_VALUE;
  private boolean lastMatched;

  /**
   * @param expectedTestCount an estimate, by which the query chooses an index or doc values
   */
  public DocumentFilter(Weight weight, LeafReaderContext leaf, long expectedTestCount) {
    this.weight = weight;
    this.leaf = leaf;
    this.expectedTestCount = expectedTestCount;
  }

  public boolean matchesDocument(int doc) throws IOException {
    if (doc != lastDoc) {
      if (doc < lastDoc) {
        openIterator();
      }
      lastDoc = doc;
      int current =
          approximation.docID() < doc ? approximation.advance(doc) : approximation.docID();
      lastMatched = current == doc && (twoPhase == null || twoPhase.matches());
    }
    return lastMatched;
  }

  private void openIterator() throws IOException {
    ScorerSupplier supplier = weight.scorerSupplier(leaf);
    Scorer scorer = supplier == null ? null : supplier.get(expectedTestCount);
    twoPhase = scorer == null ? null : scorer.twoPhaseIterator();
    if (twoPhase != null) {
      approximation = twoPhase.approximation();
    } else {
      approximation = scorer == null ? DocIdSetIterator.empty() : scorer.iterator();
    }
  }
}
