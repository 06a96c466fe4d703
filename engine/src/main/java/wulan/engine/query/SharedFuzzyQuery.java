package wulan.engine.query;

import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.BoostAttribute;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.MaxNonCompetitiveBoostAttribute;
import org.apache.lucene.util.AttributeImpl;
import org.apache.lucene.util.AttributeSource;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Fuzziness;
import wulan.engine.index.FieldTerms;
import wulan.engine.index.FuzzyMatcher;

/**
 * A fuzzy query that all shards share. A {@link FuzzyMatcher} finds its terms, unless the query
 * term is long or Lucene's code has written the dictionary.
 *
 * <p>Otherwise it builds its automata once. Lucene keeps them in an attribute of each rewrite,
 * which this query passes on to the next one. Thread-safe, because an attribute is published only
 * after its automata are built, and never changes afterwards.
 */
public final class SharedFuzzyQuery extends FuzzyQuery {
  /** Iterates over those of {@code matches} that {@code terms} has. */
  private static final class MatchEnum extends FilterLeafReader.FilterTermsEnum {
    private final Iterator<FuzzyMatcher.Match> matches;
    private final BoostAttribute boost = attributes().addAttribute(BoostAttribute.class);

    MatchEnum(TermsEnum terms, List<FuzzyMatcher.Match> matches) {
      super(terms);
      this.matches = matches.iterator();
    }

    @Override
    public @Nullable BytesRef next() throws IOException {
      while (matches.hasNext()) {
        FuzzyMatcher.Match match = matches.next();
        if (in.seekExact(match.term())) {
          boost.setBoost(match.similarity());
          return match.term();
        }
      }
      return null;
    }
  }

  private final @Nullable FuzzyMatcher matcher;
  private volatile @Nullable AttributeImpl automata;

  SharedFuzzyQuery(Term term, int maxEdits, Fuzziness fuzziness, RewriteMethod rewrite) {
    super(
        term,
        maxEdits,
        fuzziness.prefixLength(),
        fuzziness.maxExpansions(),
        fuzziness.transpositions(),
        rewrite);
    int length = UnicodeUtil.codePointCount(term.bytes());
    // The similarities of an empty term are infinite, so its expansion depends on Lucene's pruning.
    matcher =
        maxEdits == 0 || length == 0 || length > FuzzyMatcher.MAX_SELECTIVE_LENGTH
            ? null
            : new FuzzyMatcher(term.bytes(), maxEdits, getPrefixLength(), getTranspositions());
  }

  /** Returns how many terms a shard selects and blends, or 0 with any other rewrite method. */
  public int getBlendedTermCount() {
    return rewriteMethod instanceof BlendedTerm.TopTermsRewrite top ? top.getTermCount() : 0;
  }

  /**
   * Returns at least the similar ones of {@code terms} in ascending order, or null if only the
   * automata can find them.
   */
  public @Nullable List<FuzzyMatcher.Match> findSimilarTerms(Terms terms) {
    if (getMaxEdits() == 0) {
      return List.of(new FuzzyMatcher.Match(getTerm().bytes(), 0, 1));
    }
    FieldTerms allTerms = FieldTerms.unwrapTerms(terms);
    return matcher == null || allTerms == null ? null : allTerms.findSimilarTerms(matcher);
  }

  @Override
  protected TermsEnum getTermsEnum(Terms terms, AttributeSource attributes) throws IOException {
    // Only a rewrite that selects the top terms has this attribute, and it clamps their boosts.
    if (attributes.hasAttribute(MaxNonCompetitiveBoostAttribute.class)) {
      return openSimilarTerms(terms, attributes);
    }
    return new FilterLeafReader.FilterTermsEnum(openSimilarTerms(terms, attributes)) {
      private final BoostAttribute boost = attributes().addAttribute(BoostAttribute.class);

      /** The similarity of a short term can be negative, which a {@code BoostQuery} refuses. */
      @Override
      public @Nullable BytesRef next() throws IOException {
        BytesRef term = in.next();
        boost.setBoost(Math.max(0, boost.getBoost()));
        return term;
      }
    };
  }

  private TermsEnum openSimilarTerms(Terms terms, AttributeSource attributes) throws IOException {
    List<FuzzyMatcher.Match> matches = findSimilarTerms(terms);
    if (matches != null) {
      return new MatchEnum(terms.iterator(), matches);
    }
    AttributeImpl builtAutomata = automata;
    if (builtAutomata != null) {
      attributes.addAttributeImpl(builtAutomata);
    }
    TermsEnum matchingTerms = super.getTermsEnum(terms, attributes);
    attributes
        .getAttributeImplsIterator()
        .forEachRemaining(
            attribute -> {
              if (!(attribute instanceof BoostAttribute
                  || attribute instanceof MaxNonCompetitiveBoostAttribute)) {
                automata = attribute;
              }
            });
    return matchingTerms;
  }
}
