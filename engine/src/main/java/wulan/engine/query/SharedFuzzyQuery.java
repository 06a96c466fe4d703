package wulan.engine.query;

import java.io.IOException;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.BoostAttribute;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.MaxNonCompetitiveBoostAttribute;
import org.apache.lucene.util.AttributeImpl;
import org.apache.lucene.util.AttributeSource;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Fuzziness;

/**
 * A fuzzy query that builds its automata once for all shards. Lucene keeps them in an attribute of
 * each rewrite, which this query passes on to the next one. Thread-safe, because an attribute is
 * published only after its automata are built, and never changes afterwards.
 */
final class SharedFuzzyQuery extends FuzzyQuery {
  private volatile @Nullable AttributeImpl automata;

  SharedFuzzyQuery(Term term, int maxEdits, Fuzziness fuzziness, RewriteMethod rewrite) {
    super(
        term,
        maxEdits,
        fuzziness.prefixLength(),
        fuzziness.maxExpansions(),
        fuzziness.transpositions(),
        rewrite);
  }

  @Override
  protected TermsEnum getTermsEnum(Terms terms, AttributeSource attributes) throws IOException {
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
