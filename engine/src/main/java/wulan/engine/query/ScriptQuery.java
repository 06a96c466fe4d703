package wulan.engine.query;

import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.ConstantScoreScorer;
import org.apache.lucene.search.ConstantScoreWeight;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.search.Weight;
import wulan.engine.index.IdentityQuery;

/** The {@code script} query. Its script is opaque, so it equals only itself. */
public final class ScriptQuery extends IdentityQuery {
  /** Above the cost of every other clause, which can exclude the documents on which it fails. */
  private static final float MATCH_COST = 1e6f;

  private final DocumentScript script;

  ScriptQuery(DocumentScript script) {
    this.script = script;
  }

  public DocumentScript getScript() {
    return script;
  }

  @Override
  public Weight createWeight(IndexSearcher searcher, ScoreMode mode, float boost) {
    return new ConstantScoreWeight(this, boost) {
      @Override
      public ScorerSupplier scorerSupplier(LeafReaderContext leaf) {
        DocumentScript.Evaluator evaluator = script.createEvaluator().bindSegment(leaf.reader());
        TwoPhaseIterator matches =
            new TwoPhaseIterator(DocIdSetIterator.all(leaf.reader().maxDoc())) {
              @Override
              public boolean matches() {
                return evaluator.matchesDocument(approximation.docID());
              }

              @Override
              public float matchCost() {
                return MATCH_COST;
              }
            };
        return new DefaultScorerSupplier(new ConstantScoreScorer(score(), mode, matches));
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
    return "script";
  }
}
