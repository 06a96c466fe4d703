package wulan.engine.query;

import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/** Tests documents of one segment against a query, in non-decreasing order of doc ID. */
public final class DocumentFilter {
  private final DocIdSetIterator approximation;
  private final @Nullable TwoPhaseIterator twoPhase;
  private int lastDoc = -1;
  private boolean lastMatched;

  /**
   * @param expectedTestCount an estimate, by which the query chooses an index or doc values
   */
  public DocumentFilter(Weight weight, LeafReaderContext leaf, long expectedTestCount)
      throws IOException {
    ScorerSupplier supplier = weight.scorerSupplier(leaf);
    Scorer scorer = supplier == null ? null : supplier.get(expectedTestCount);
    twoPhase = scorer == null ? null : scorer.twoPhaseIterator();
    if (twoPhase != null) {
      approximation = twoPhase.approximation();
    } else {
      approximation = scorer == null ? DocIdSetIterator.empty() : scorer.iterator();
    }
  }

  public boolean matchesDocument(int doc) throws IOException {
    if (doc != lastDoc) {
      lastDoc = doc;
      int current =
          approximation.docID() < doc ? approximation.advance(doc) : approximation.docID();
      lastMatched = current == doc && (twoPhase == null || twoPhase.matches());
    }
    return lastMatched;
  }
}
