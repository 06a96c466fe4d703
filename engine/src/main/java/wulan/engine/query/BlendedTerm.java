package wulan.engine.query;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TermStates;
import org.apache.lucene.search.AutomatonQuery;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/**
 * A term that is scored with another document frequency than its own.
 *
 * <p>Lucene merges equal clauses and keeps whichever comes first in a hash order that differs
 * between processes. A plain {@code TermQuery} ignores its statistics in {@code equals}, so copies
 * with the same data would score differently.
 */
public final class BlendedTerm extends TermQuery {
  private static final ScopedValue<BlendedTerm> CREATING_WEIGHT = ScopedValue.newInstance();

  /** A searcher that may collect, or score with, the statistics of all shards. */
  public interface StatisticsSource {
    boolean usesGlobalStatistics();
  }

  /** Lucene's rewrite to the best terms with one frequency, with clauses of this class. */
  static final class TopTermsRewrite extends MultiTermQuery.RewriteMethod {
    private final MultiTermQuery.RewriteMethod delegate;
    private final int termCount;

    TopTermsRewrite(int termCount) {
      this.termCount = termCount;
      delegate = new MultiTermQuery.TopTermsBlendedFreqScoringRewrite(termCount);
    }

    int getTermCount() {
      return termCount;
    }

    @Override
    public Query rewrite(IndexSearcher searcher, MultiTermQuery query) throws IOException {
      return replaceTerms(
          delegate.rewrite(searcher, query).rewrite(searcher),
          createClauseId(searcher, () -> List.of(query, termCount, listOptions(query))));
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof TopTermsRewrite rewrite && delegate.equals(rewrite.delegate);
    }

    @Override
    public int hashCode() {
      return delegate.hashCode();
    }

    /** Returns what distinguishes queries that print alike, but expand to different terms. */
    private static List<?> listOptions(MultiTermQuery query) {
      return switch (query) {
        case FuzzyQuery fuzzy -> List.of(fuzzy.getPrefixLength(), fuzzy.getTranspositions());
        case AutomatonQuery pattern ->
            List.of(
                pattern.getAutomaton().getNumStates(), pattern.getAutomaton().getNumTransitions());
        default -> List.of();
      };
    }

    private static Query replaceTerms(Query query, @Nullable String clauseId) {
      return switch (query) {
        case TermQuery term -> new BlendedTerm(term.getTerm(), term.getTermStates(), clauseId);
        case BoostQuery boosted ->
            new BoostQuery(replaceTerms(boosted.getQuery(), clauseId), boosted.getBoost());
        case BooleanQuery terms -> {
          BooleanQuery.Builder builder = new BooleanQuery.Builder();
          terms.forEach(
              clause -> builder.add(replaceTerms(clause.query(), clauseId), clause.occur()));
          yield builder.build();
        }
        default -> query;
      };
    }
  }

  private final @Nullable String clauseId;

  BlendedTerm(Term term, TermStates states, @Nullable String clauseId) {
    super(term, states);
    this.clauseId = clauseId;
  }

  /**
   * Returns the ID of a blending clause in the global statistics, or null if {@code searcher} uses
   * none. It is a hash of {@code properties}, which must print alike on every node and index.
   */
  static @Nullable String createClauseId(IndexSearcher searcher, Supplier<List<?>> properties) {
    if (!(searcher instanceof StatisticsSource source && source.usesGlobalStatistics())) {
      return null;
    }
    BytesRef description = new BytesRef(properties.get().toString());
    return Long.toHexString(
        StringHelper.murmurhash3_x64_128(description.bytes, 0, description.length, 0)[0]);
  }

  public @Nullable String getClauseId() {
    return clauseId;
  }

  /**
   * Returns the ID of the blending clause, if any, for which this thread now asks for statistics.
   */
  public static @Nullable String findCurrentClauseId() {
    return CREATING_WEIGHT.isBound() ? CREATING_WEIGHT.get().clauseId : null;
  }

  @Override
  public Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost)
      throws IOException {
    return ScopedValue.where(CREATING_WEIGHT, this)
        .call(() -> super.createWeight(searcher, scoreMode, boost));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof BlendedTerm blended
        && getTerm().equals(blended.getTerm())
        && Objects.equals(clauseId, blended.clauseId)
        && getTermStates().docFreq() == blended.getTermStates().docFreq();
  }

  @Override
  public int hashCode() {
    return 31 * super.hashCode() + getTermStates().docFreq();
  }
}
