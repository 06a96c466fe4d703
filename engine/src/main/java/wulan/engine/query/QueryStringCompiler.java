package wulan.engine.query;

import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.apache.lucene.queryparser.classic.ParseException;
import org.apache.lucene.queryparser.classic.QueryParser;
import org.apache.lucene.queryparser.classic.Token;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Fuzziness;
import wulan.api.query.MatchOptions;
import wulan.api.query.Query.MultiMatch;
import wulan.api.query.Query.MultiMatchType;
import wulan.api.query.Query.QueryString;
import wulan.api.query.Query.Range;
import wulan.api.query.Query.Regexp;
import wulan.api.query.Query.Wildcard;
import wulan.engine.document.SchemaField;
import wulan.engine.store.MetaFields;
import wulan.runtime.WulanException;
import wulan.state.mapping.FieldType;

/** Compiles one query_string: Lucene parses the syntax, and this class builds the clauses. */
final class QueryStringCompiler extends QueryParser {
  /** The field of a clause without a prefix. No user can write it, since the parser unescapes. */
  private static final String DEFAULT_FIELD = "\0default";

  private final Compilation compilation;
  private final QueryString query;
  private final MatchOptions options;
  private final MultiFieldMatch match;
  private final float tieBreaker;

  /** The query of several words without an operator between them, until it has been added. */
  private @Nullable Query wordRunQuery;

  QueryStringCompiler(Compilation compilation, QueryString query) {
    super(DEFAULT_FIELD, compilation.schema.getSearchAnalyzer());
    this.compilation = compilation;
    this.query = query;
    options = query.match().options();
    MultiMatch request = query.match();
    tieBreaker = Objects.requireNonNullElse(request.tieBreaker(), request.type().defaultTieBreaker);
    match =
        new MultiFieldMatch(
            compilation,
            new MultiMatch(request.fields(), request.text(), request.type(), tieBreaker, options));
    setDefaultOperator(options.requiresAllTerms() ? Operator.AND : Operator.OR);
    setSplitOnWhitespace(false);
    setPhraseSlop(options.slop());
  }

  Query compileQuery() {
    String text = query.match().text();
    QuerySyntax.checkSize(text);
    if (text.isBlank()) {
      return Compilation.MATCH_NONE;
    }
    try {
      return applyMinimum(Compilation.fixPureNegative(parse(text)));
    } catch (ParseException exception) {
      if (exception.getCause()
          instanceof org.apache.lucene.search.IndexSearcher.TooManyClauses cause) {
        throw cause;
      }
      throw WulanException.createIllegalArgument(
          "Failed to parse query ["
              + text
              + "]: "
              + String.valueOf(exception.getMessage()).lines().findFirst().orElse(""));
    }
  }

  private Query applyMinimum(Query parsed) {
    return parsed instanceof BoostQuery boosted
        ? new BoostQuery(applyMinimum(boosted.getQuery()), boosted.getBoost())
        : compilation.minimumShouldMatch.applyToText(parsed, options.minimumShouldMatch());
  }

  /** Makes each word of a run a clause of the group, so that minimum_should_match counts it. */
  @Override
  protected void addClause(
      List<BooleanClause> clauses, int conjunction, int modifiers, Query clause) {
    if (clause == wordRunQuery && clause instanceof BooleanQuery words) {
      words.forEach(word -> super.addClause(clauses, conjunction, modifiers, word.query()));
    } else {
      super.addClause(clauses, conjunction, modifiers, clause);
    }
    wordRunQuery = null;
  }

  @Override
  protected @Nullable Query getFieldQuery(String field, String text, boolean quoted) {
    if (field.equals("_exists_")) {
      return compilation.compileExists(text);
    } else if (quoted) {
      return getFieldQuery(field, text, getPhraseSlop());
    } else if (supportsComparison(field)
        && text.length() > 1
        && "<>".indexOf(text.charAt(0)) >= 0) {
      if (field.equals(DEFAULT_FIELD)) {
        compilation.version3Syntax = "the unquoted term [" + text + "] is a range";
      }
      boolean inclusive = text.length() > 2 && text.charAt(1) == '=';
      String bound = text.substring(inclusive ? 2 : 1);
      return text.charAt(0) == '>'
          ? getRangeQuery(field, bound, null, inclusive, true)
          : getRangeQuery(field, null, bound, true, inclusive);
    } else if (MetaFieldQueries.isMetaField(field)) {
      return compilation.compileTerms(field, List.of(text));
    }
    List<BoostedField> fields = resolveFields(field, null);
    if (fields.isEmpty()) {
      return Compilation.MATCH_NONE;
    } else if (fields.size() == 1
        && query.timeZone() != null
        && fields.getFirst().field().getType() == FieldType.DATE) {
      return getRangeQuery(field, text, text, true, true);
    }
    Query words = match.findQuery(fields, query.match().type(), text, options, null);
    // The parser joins a run of words with spaces, and its current token is the last word.
    wordRunQuery = countSpaces(text) > countSpaces(token.image) ? words : null;
    return words;
  }

  @Override
  protected @Nullable Query getFieldQuery(String field, String text, int slop) {
    if (field.equals("_exists_") || MetaFieldQueries.isMetaField(field)) {
      return getFieldQuery(field, text, false);
    }
    List<BoostedField> fields = resolveFields(field, query.quoteFieldSuffix());
    String analyzerName =
        query.quoteAnalyzer() == null ? options.analyzer() : query.quoteAnalyzer();
    return fields.isEmpty()
        ? Compilation.MATCH_NONE
        : match.findQuery(
            fields,
            MultiMatchType.PHRASE,
            text,
            options.withPhraseOptions(analyzerName, slop),
            null);
  }

  @Override
  protected @Nullable Query getRangeQuery(
      String field,
      @Nullable String lower,
      @Nullable String upper,
      boolean includeLower,
      boolean includeUpper) {
    if (field.equals(MetaFields.SEQ_NO)) {
      return compilation.compileQuery(
          new Range(field, lower, upper, includeLower, includeUpper, null, null));
    }
    return createPerField(
        field,
        target ->
            compilation.values.createRangeQuery(
                target,
                new Range(
                    field,
                    lower == null
                        ? null
                        : QuerySyntax.normalizeTerm(compilation, target, options, lower),
                    upper == null
                        ? null
                        : QuerySyntax.normalizeTerm(compilation, target, options, upper),
                    includeLower,
                    includeUpper,
                    null,
                    query.timeZone())));
  }

  @Override
  protected float getFuzzyDistance(Token fuzzyToken, String text) {
    String distance = fuzzyToken.image.substring(1);
    return distance.isEmpty()
        ? query.fuzziness().getMaxEdits(text)
        : (int) Float.parseFloat(distance);
  }

  @Override
  protected @Nullable Query getFuzzyQuery(String field, String text, float distance) {
    Fuzziness fuzziness = query.fuzziness().withFixedEdits((int) distance);
    return createPerField(
        field,
        target ->
            compilation.patterns.createFuzzyQuery(
                target, QuerySyntax.normalizeTerm(compilation, target, options, text), fuzziness));
  }

  @Override
  protected @Nullable Query getPrefixQuery(String field, String text) {
    if (field.equals("_index")) {
      return compilation.compileTerms(field, List.of(text + "*"));
    }
    return createPerField(
        field,
        target ->
            QuerySyntax.findPrefixQuery(
                compilation, target, options, text, query.analyzeWildcard(), query.rewrite()));
  }

  @Override
  protected @Nullable Query getWildcardQuery(String field, String pattern) {
    if (pattern.equals("*")) {
      if (field.equals("*") || (field.equals(DEFAULT_FIELD) && match.searchesAllFields())) {
        return Compilation.MATCH_ALL;
      }
      return field.equals(DEFAULT_FIELD)
          ? createPerField(field, target -> compilation.compileExists(target.getPath()))
          : compilation.compileExists(field);
    } else if (!query.allowLeadingWildcard()
        && (pattern.startsWith("*") || pattern.startsWith("?"))) {
      throw WulanException.createIllegalArgument(
          "'*' or '?' not allowed as first character in [" + pattern + "]");
    } else if (field.equals("_index")) {
      return compilation.compileTerms(field, List.of(pattern));
    }
    return createPerField(
        field,
        target -> {
          String normalized =
              PatternQueries.normalizeWildcard(
                  target,
                  FieldMatch.selectAnalyzer(compilation, target, options.analyzer(), false),
                  pattern);
          return compilation.patterns.createWildcardQuery(
              target, new Wildcard(field, normalized, false, query.rewrite()));
        });
  }

  @Override
  protected @Nullable Query getRegexpQuery(String field, String pattern) {
    return createPerField(
        field,
        target ->
            compilation.patterns.createRegexpQuery(
                target,
                new Regexp(
                    field,
                    QuerySyntax.normalizeTerm(compilation, target, options, pattern),
                    "ALL",
                    false,
                    query.maxDeterminizedStates(),
                    query.rewrite())));
  }

  @Override
  protected @Nullable Query getBooleanQuery(List<BooleanClause> clauses) {
    return clauses.isEmpty()
        ? null
        : Compilation.fixPureNegative(
            compilation.minimumShouldMatch.applyToText(
                new BooleanQuery.Builder().add(clauses).build(), null));
  }

  /**
   * As in OpenSearch, {@code >a} is plain text in a clause that searches a list of fields. In an
   * index of an earlier analysis version, it is text in every clause without a field name.
   */
  private boolean supportsComparison(String field) {
    return field.equals(DEFAULT_FIELD)
        ? compilation.schema.getAnalyzers().getSettings().analysisVersion() >= 3
            && (query.hasDefaultField()
                || (query.match().fields().isEmpty() && match.searchesAllFields()))
        : field.equals(MetaFields.SEQ_NO) || !MetaFieldQueries.isMetaField(field);
  }

  private static long countSpaces(String text) {
    return text.chars().filter(character -> character == ' ').count();
  }

  private List<BoostedField> resolveFields(String field, @Nullable String suffix) {
    return match.resolveFields(field.equals(DEFAULT_FIELD) ? null : field, suffix);
  }

  private @Nullable Query createPerField(
      String field, Function<SchemaField, @Nullable Query> factory) {
    List<BoostedField> fields = resolveFields(field, null);
    return fields.isEmpty()
        ? Compilation.MATCH_NONE
        : match.createPerField(fields, tieBreaker, factory);
  }
}
