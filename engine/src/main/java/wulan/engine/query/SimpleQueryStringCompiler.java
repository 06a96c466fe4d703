package wulan.engine.query;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.lucene.queryparser.simple.SimpleQueryParser;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Fuzziness;
import wulan.api.query.MatchOptions;
import wulan.api.query.Query.MultiMatchType;
import wulan.api.query.Query.SimpleQueryString;
import wulan.runtime.WulanException;

/**
 * Compiles one simple_query_string: Lucene parses the syntax, and this class builds the clauses.
 */
final class SimpleQueryStringCompiler extends SimpleQueryParser {
  /** A group of {@link QuerySyntax#checkSize} can take three levels. */
  private static final int MAX_SAVED_DEPTH = 300;

  /** Needs under half of the stack that {@code config/node.options} sets. */
  private static final int MAX_DEPTH = 2000;

  private final Compilation compilation;
  private final SimpleQueryString query;
  private final MatchOptions options;
  private final MultiFieldMatch match;
  private final List<BoostedField> fields;

  SimpleQueryStringCompiler(Compilation compilation, SimpleQueryString query) {
    super(compilation.schema.getSearchAnalyzer(), Map.of(), parseFlags(query.flags()));
    this.compilation = compilation;
    this.query = query;
    options = query.match().options();
    match = new MultiFieldMatch(compilation, query.match());
    fields = match.resolveFields(null, null);
    setDefaultOperator(options.requiresAllTerms() ? Occur.MUST : Occur.SHOULD);
  }

  Query compileQuery() {
    QuerySyntax.checkSize(query.match().text());
    Query parsed = parse(query.match().text());
    checkNesting(parsed, 1, compilation.compiler.limitsNesting() ? MAX_SAVED_DEPTH : MAX_DEPTH);
    return compilation.minimumShouldMatch.applyToText(parsed, options.minimumShouldMatch());
  }

  /** Lucene nests one more query at each change between {@code +} and {@code |}. */
  private static void checkNesting(@Nullable Query part, int depth, int maxDepth) {
    if (part instanceof BooleanQuery bool) {
      if (depth > maxDepth) {
        throw WulanException.createIllegalArgument(
            "the groups and changes of the operator of a [simple_query_string] can nest at most %d levels"
                .formatted(maxDepth));
      }
      for (BooleanClause clause : bool.clauses()) {
        checkNesting(clause.query(), depth + 1, maxDepth);
      }
    }
  }

  @Override
  protected @Nullable Query newDefaultQuery(String text) {
    return matchNoneIfUnmapped(
        match.findQuery(fields, MultiMatchType.MOST_FIELDS, text, options, null));
  }

  @Override
  protected @Nullable Query newPhraseQuery(String text, int slop) {
    return matchNoneIfUnmapped(
        match.findQuery(
            match.resolveFields(null, query.quoteFieldSuffix()),
            MultiMatchType.PHRASE,
            text,
            options.withPhraseOptions(options.analyzer(), slop),
            null));
  }

  @Override
  protected @Nullable Query newFuzzyQuery(String text, int editCount) {
    Fuzziness fuzziness = query.fuzziness().withFixedEdits(editCount);
    return matchNoneIfUnmapped(
        match.createPerField(
            fields,
            1,
            field ->
                compilation.patterns.createFuzzyQuery(
                    field,
                    QuerySyntax.normalizeTerm(compilation, field, options, text),
                    fuzziness)));
  }

  @Override
  protected @Nullable Query newPrefixQuery(String text) {
    return matchNoneIfUnmapped(
        match.createPerField(
            fields,
            1,
            field ->
                QuerySyntax.findPrefixQuery(
                    compilation, field, options, text, query.analyzeWildcard(), null)));
  }

  /**
   * A text without terms is no clause, but a text on no mapped field is one that can be negated.
   */
  private @Nullable Query matchNoneIfUnmapped(@Nullable Query clause) {
    if (!fields.isEmpty()) {
      return clause;
    }
    compilation.countUnmappedTerm();
    return Compilation.MATCH_NONE;
  }

  private static int parseFlags(String names) {
    if (names.matches("-?\\d{1,9}")) {
      return Integer.parseInt(names); // The high-level REST client sends Lucene's bits.
    }
    int flags = 0;
    for (String name : names.toUpperCase(Locale.ROOT).split("\\|")) {
      flags |=
          switch (name) {
            case "ALL", "" -> -1;
            case "NONE" -> 0;
            case "AND" -> AND_OPERATOR;
            case "OR" -> OR_OPERATOR;
            case "NOT" -> NOT_OPERATOR;
            case "PREFIX" -> PREFIX_OPERATOR;
            case "PHRASE" -> PHRASE_OPERATOR;
            case "PRECEDENCE" -> PRECEDENCE_OPERATORS;
            case "ESCAPE" -> ESCAPE_OPERATOR;
            case "WHITESPACE" -> WHITESPACE_OPERATOR;
            case "FUZZY" -> FUZZY_OPERATOR;
            case "NEAR", "SLOP" -> NEAR_OPERATOR;
            default ->
                throw WulanException.createIllegalArgument(
                    "Unknown simple_query_string flag [" + name + "]");
          };
    }
    return flags;
  }
}
