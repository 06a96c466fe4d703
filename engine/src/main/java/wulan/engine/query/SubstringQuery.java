package wulan.engine.query;

import java.io.IOException;
import java.util.Comparator;
import java.util.regex.Pattern;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.WildcardQuery;
import org.apache.lucene.util.AttributeSource;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.CompiledAutomaton;
import org.apache.lucene.util.automaton.Operations;
import wulan.engine.index.FieldTerms;

/**
 * A wildcard query that starts with a wildcard. No prefix limits its terms, so it searches the
 * dictionary's bytes for the pattern's longest literal, and tests only the terms that have it.
 */
final class SubstringQuery extends WildcardQuery {
  private static final Pattern LITERAL = Pattern.compile("(?:[^\\\\?*]|\\\\.)++", Pattern.DOTALL);

  private final BytesRef literal;

  SubstringQuery(Term pattern, RewriteMethod rewrite) {
    super(pattern, Operations.DEFAULT_DETERMINIZE_WORK_LIMIT, rewrite);
    literal =
        new BytesRef(
            LITERAL
                .matcher(pattern.text())
                .results()
                .map(match -> match.group().replaceAll("(?s)\\\\(.)", "$1"))
                .max(Comparator.comparingInt(String::length))
                .orElse(""));
  }

  @Override
  protected TermsEnum getTermsEnum(Terms terms, AttributeSource attributes) throws IOException {
    return terms instanceof FieldTerms fieldTerms
            && literal.length > 1
            && compiled.type == CompiledAutomaton.AUTOMATON_TYPE.NORMAL
        ? fieldTerms.intersectContaining(compiled, literal)
        : super.getTermsEnum(terms, attributes);
  }
}
