package wulan.engine.analysis;

import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.synonym.SynonymGraphFilter;
import org.apache.lucene.analysis.synonym.SynonymMap;

/** Creates the filter of the type synonym_graph if {@code emitsGraph}, and else that of synonym. */
record SynonymFilterFactory(SynonymMap synonyms, boolean ignoreCase, boolean emitsGraph)
    implements UnaryOperator<TokenStream> {
  @Override
  @SuppressWarnings("deprecation") // The type synonym names a deprecated filter.
  public TokenStream apply(TokenStream input) {
    if (synonyms.fst == null) {
      return input;
    }
    return emitsGraph
        ? new SynonymGraphFilter(input, synonyms, ignoreCase)
        : new org.apache.lucene.analysis.synonym.SynonymFilter(input, synonyms, ignoreCase);
  }

  SynonymFilterFactory toGraphFactory() {
    return new SynonymFilterFactory(synonyms, ignoreCase, true);
  }
}
