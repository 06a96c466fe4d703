package wulan.engine.search;

import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.FilterWeight;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.search.Weight;
import wulan.runtime.WulanException;

/**
 * Lucene explains every clause of a boolean query, including a script that fails on a document
 * which another clause excludes. This weight explains such a document as a mismatch.
 */
final class GuardedBooleanWeight extends FilterWeight {
  GuardedBooleanWeight(Weight weight) {
    super(weight);
  }

  @Override
  public Explanation explain(LeafReaderContext leaf, int doc) throws IOException {
    try {
      return in.explain(leaf, doc);
    } catch (WulanException failure) {
      if (!failure.getKind().isRequestError() || matchesDocument(leaf, doc)) {
        throw failure;
      }
      return Explanation.noMatch("Failure to meet condition(s) of required/prohibited clause(s)");
    }
  }

  /** A scorer evaluates scripts last, and throws if no other clause excludes {@code doc}. */
  private boolean matchesDocument(LeafReaderContext leaf, int doc) throws IOException {
    Scorer scorer = in.scorer(leaf);
    if (scorer == null) {
      return false;
    }
    TwoPhaseIterator twoPhase = scorer.twoPhaseIterator();
    return twoPhase == null
        ? scorer.iterator().advance(doc) == doc
        : twoPhase.approximation().advance(doc) == doc && twoPhase.matches();
  }
}
