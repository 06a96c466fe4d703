package wulan.engine.query;

import java.io.IOException;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TermStates;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.Weight;

/**
 * A term that is scored with another document frequency than its own.
 *
 * <p>Lucene merges equal clauses and keeps whichever comes first in a hash order that differs
 * between processes. A plain {@code TermQuery} ignores its statistics in {@code equals}, so copies
 * with the same data would score differently.
 */
public final class BlendedTerm extends TermQuery {
  private static final ScopedValue<Boolean> CREATING_WEIGHT = ScopedValue.newInstance();

  /** Lucene's rewrite to the best terms with one frequency, with clauses of this class. */
  static final class TopTermsRewrite extends MultiTermQuery.RewriteMethod {
    private final MultiTermQuery.RewriteMethod delegate;

    TopTermsRewrite(int termCount) {
      delegate = new MultiTermQuery.TopTermsBlendedFreqScoringRewrite(termCount);
    }

    @Override
    public Query rewrite(IndexSearcher searcher, MultiTermQuery query) throws IOException {
      return replaceTerms(delegate.rewrite(searcher, query).rewrite(searcher));
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof TopTermsRewrite rewrite && delegate.equals(rewrite.delegate);
    }

    @Override
    public int hashCode() {
      return delegate.hashCode();
    }

    private static Query replaceTerms(Query query) {
      return switch (query) {
        case TermQuery term -> new BlendedTerm(term.getTerm(), term.getTermStates());
        case BoostQuery boosted ->
            new BoostQuery(replaceTerms(boosted.getQuery()), boosted.getBoost());
        case BooleanQuery terms -> {
          BooleanQuery.Builder builder = new BooleanQuery.Builder();
          terms.forEach(clause -> builder.add(replaceTerms(clause.query()), clause.occur()));
          yield builder.build();
        }
        default -> query;
      };
    }
  }

  BlendedTerm(Term term, TermStates states) {
    super(term, states);
  }

  /** Returns whether the statistics that this thread now asks a searcher for are blended ones. */
  public static boolean isCreatingWeight() {
    return CREATING_WEIGHT.isBound();
  }

  @Override
  public Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost)
      throws IOException {
    return ScopedValue.where(CREATING_WEIGHT, true)
        .call(() -> super.createWeight(searcher, scoreMode, boost));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof BlendedTerm blended
        && getTerm().equals(blended.getTerm())
        && getTermStates().docFreq() == blended.getTermStates().docFreq();
  }

  @Override
  public int hashCode() {
    return 31 * super.hashCode() + getTermStates().docFreq();
  }
}
