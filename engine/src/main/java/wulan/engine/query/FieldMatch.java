package wulan.engine.query;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.QueryBuilder;
import org.jspecify.annotations.Nullable;
import wulan.api.query.MatchOptions;
import wulan.api.query.Query.MatchType;
import wulan.api.query.Query.Prefix;
import wulan.engine.document.SchemaField;
import wulan.runtime.WulanException;
import wulan.state.mapping.FieldType;

/** Analyzes text into a query on one field. */
class FieldMatch extends QueryBuilder {
  final Compilation compilation;
  private final SchemaField field;
  private final MatchOptions options;
  private final boolean lenient;
  private boolean lastPhraseTermIsPrefix;
  private boolean isGraph;
  private @Nullable Term lastTerm;
  private @Nullable Query lastTermQuery;

  FieldMatch(Compilation compilation, SchemaField field, MatchOptions options, boolean lenient) {
    super(selectAnalyzer(compilation, field, options.analyzer(), false));
    this.compilation = compilation;
    this.field = field;
    this.options = options;
    this.lenient = lenient;
    setAutoGenerateMultiTermSynonymsPhraseQuery(
        options.synonymPhrases() && field.getMapping().hasPositions());
  }

  static Analyzer selectAnalyzer(
      Compilation compilation, SchemaField field, @Nullable String name, boolean quoted) {
    if (name != null) {
      return compilation.schema.getAnalyzer(name);
    }
    return (quoted ? field.getSearchQuoteAnalyzer() : field.getSearchAnalyzer()).analyzer();
  }

  /** Returns the factory's query; if {@code lenient}, one that matches nothing instead of a 400. */
  static @Nullable Query createLeniently(boolean lenient, Supplier<@Nullable Query> factory) {
    try {
      return factory.get();
    } catch (WulanException | IllegalArgumentException exception) {
      if (lenient) {
        return Compilation.MATCH_NONE;
      }
      throw exception;
    }
  }

  /** Returns the query, or null if analysis leaves no term. */
  final @Nullable Query findQuery(MatchType type, String text, int slop) {
    return createLeniently(lenient, () -> analyzeText(type, text, slop));
  }

  private @Nullable Query analyzeText(MatchType type, String text, int slop) {
    String path = field.getPath();
    Occur operator = options.requiresAllTerms() ? Occur.MUST : Occur.SHOULD;
    if (type == MatchType.BOOLEAN || type == MatchType.BOOL_PREFIX) {
      Query query = createFieldQuery(analyzer, operator, path, text, false, 0);
      return type == MatchType.BOOL_PREFIX && query != null && (isGraph || endsWithToken(text))
          ? replaceLastTermWithPrefix(query)
          : query;
    }
    lastPhraseTermIsPrefix = type == MatchType.PHRASE_PREFIX;
    if (lastPhraseTermIsPrefix && field.getType() != FieldType.TEXT) {
      throw WulanException.createIllegalArgument(
          "Can only use phrase prefix queries on text fields - not on ["
              + path
              + "] which is of type ["
              + field.getType().getTypeName()
              + "]");
    }
    Analyzer quoteAnalyzer = selectAnalyzer(compilation, field, options.analyzer(), true);
    return createFieldQuery(quoteAnalyzer, Occur.MUST, path, text, true, slop);
  }

  /** Returns the query for one analyzed term. */
  Query createTermQuery(Term term) {
    if (options.fuzziness() != null) {
      return compilation.patterns.createFuzzyQuery(field, term.text(), options.fuzziness());
    }
    return PatternQueries.supportsPatterns(field)
        ? ValueQueries.createTermQuery(field, term.bytes())
        : compilation.values.createTermQuery(field, term.text());
  }

  @Override
  protected final Query newTermQuery(Term term, float boost) {
    compilation.countLeaf();
    lastTerm = term;
    lastTermQuery = requireNonNull(createLeniently(lenient, () -> createTermQuery(term)));
    return lastTermQuery;
  }

  @Override
  protected Query newSynonymQuery(String path, TermAndBoost[] terms) {
    compilation.countLeaf();
    ValueQueries.checkSearchable(field);
    return super.newSynonymQuery(path, terms);
  }

  @Override
  protected final Query analyzeTerm(String path, TokenStream stream) throws IOException {
    return lastPhraseTermIsPrefix
        ? analyzePhrase(path, stream, 0)
        : super.analyzeTerm(path, stream);
  }

  @Override
  protected final Query analyzeBoolean(String path, TokenStream stream) throws IOException {
    return lastPhraseTermIsPrefix
        ? analyzePhrase(path, stream, 0)
        : super.analyzeBoolean(path, stream);
  }

  @Override
  protected Query analyzePhrase(String path, TokenStream stream, int slop) throws IOException {
    compilation.countLeaf();
    return Phrases.createPhraseQuery(field, stream, slop, getPrefixExpansionCount());
  }

  @Override
  protected final Query analyzeMultiPhrase(String path, TokenStream stream, int slop)
      throws IOException {
    return analyzePhrase(path, stream, slop);
  }

  @Override
  protected final Query analyzeGraphPhrase(TokenStream stream, String path, int slop)
      throws IOException {
    compilation.countLeaf();
    return slop > 0 && !lastPhraseTermIsPrefix
        ? super.analyzeGraphPhrase(stream, path, slop)
        : Phrases.createGraphQuery(field, stream, slop, getPrefixExpansionCount());
  }

  @Override
  protected final Query analyzeGraphBoolean(String path, TokenStream stream, Occur operator)
      throws IOException {
    isGraph = true;
    return super.analyzeGraphBoolean(path, stream, operator);
  }

  private int getPrefixExpansionCount() {
    return lastPhraseTermIsPrefix ? options.maxExpansions() : 0;
  }

  /** Returns whether the last token ends the text; if not, the user has finished typing it. */
  private boolean endsWithToken(String text) {
    try (TokenStream stream = analyzer.tokenStream(field.getPath(), text)) {
      OffsetAttribute offset = stream.addAttribute(OffsetAttribute.class);
      int lastEndOffset = -1;
      stream.reset();
      while (stream.incrementToken()) {
        lastEndOffset = offset.endOffset();
      }
      stream.end();
      return lastEndOffset == offset.endOffset();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private Query replaceLastTermWithPrefix(Query query) {
    if (query == lastTermQuery && lastTerm != null) {
      Prefix prefix = new Prefix(field.getPath(), lastTerm.text(), false, null);
      return compilation.patterns.createPrefixQuery(field, prefix);
    } else if (query instanceof BooleanQuery bool && !bool.clauses().isEmpty()) {
      List<BooleanClause> clauses = new ArrayList<>(bool.clauses());
      BooleanClause last = clauses.removeLast();
      return new BooleanQuery.Builder()
          .add(clauses)
          .add(replaceLastTermWithPrefix(last.query()), last.occur())
          .build();
    }
    return query;
  }
}
