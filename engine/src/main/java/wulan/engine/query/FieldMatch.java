package wulan.engine.query;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.SynonymQuery;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.api.query.MatchOptions;
import wulan.api.query.Query.MatchType;
import wulan.api.query.Query.Prefix;
import wulan.engine.analysis.IndexedText;
import wulan.engine.analysis.TokenGraph;
import wulan.engine.document.SchemaField;
import wulan.runtime.WulanException;
import wulan.state.mapping.FieldType;

/** Analyzes text into a query on one field. */
class FieldMatch {
  final Compilation compilation;
  private final SchemaField field;
  private final MatchOptions options;
  private final boolean lenient;

  FieldMatch(Compilation compilation, SchemaField field, MatchOptions options, boolean lenient) {
    this.compilation = compilation;
    this.field = field;
    this.options = options;
    this.lenient = lenient;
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
      if (lenient && QueryCompiler.isInvalidQuery(exception)) {
        return Compilation.MATCH_NONE;
      }
      throw exception;
    }
  }

  /** Returns the query, or null if analysis leaves no term. */
  final @Nullable Query findQuery(MatchType type, String text, int slop) {
    boolean quoted = type == MatchType.PHRASE || type == MatchType.PHRASE_PREFIX;
    // An unknown analyzer is an error even if the query is lenient.
    Analyzer analyzer = selectAnalyzer(compilation, field, options.analyzer(), quoted);
    return createLeniently(
        lenient,
        () ->
            quoted
                ? findTextPhraseQuery(analyzer, text, slop, type == MatchType.PHRASE_PREFIX)
                : findBooleanQuery(analyzer, text, type == MatchType.BOOL_PREFIX));
  }

  /**
   * Returns the query for {@code text*} with {@code analyze_wildcard}, in which the terms of the
   * last position are prefixes; null if analysis leaves no term.
   */
  final @Nullable Query findAnalyzedPrefixQuery(String text, @Nullable String rewrite) {
    Analyzer analyzer = selectAnalyzer(compilation, field, options.analyzer(), false);
    TokenGraph synonymGraph = findSynonymGraph(analyzer, text, false);
    TokenGraph graph = synonymGraph == null ? analyzeText(analyzer, text, false) : synonymGraph;
    if (graph.getTermsByPosition().isEmpty()) {
      return null;
    }
    IndexedText document = findIndexedText(graph, analyzer, text);
    Function<List<BytesRef>, Query> createPrefixes = terms -> createPrefixesQuery(terms, rewrite);
    if (graph.hasUnequalAlternatives()
        && (options.requiresAllTerms() || options.minimumShouldMatch() != null)) {
      return createGraphQuery(graph, document, false, createPrefixes, getOperator());
    }
    List<Query> clauses = createTextClauses(graph, document, createPrefixes);
    if (graph.hasUnequalAlternatives()) {
      // The shorter alternatives end before the last position. They add hits, but no score.
      List<BytesRef> lastTerms =
          graph.listSections().getLast().stream()
              .filter(path -> !path.isGap())
              .map(path -> path.getTermsByPosition().lastEntry().getValue().getFirst())
              .toList();
      clauses.add(
          combineQueries(
              List.of(clauses.removeLast(), new BoostQuery(createPrefixes.apply(lastTerms), 0)),
              Occur.SHOULD));
    }
    // The prefixes of one position stay one clause for minimum_should_match.
    return clauses.size() == 1 && !(clauses.getFirst() instanceof BooleanQuery)
        ? clauses.getFirst()
        : createBooleanQuery(clauses, getOperator());
  }

  /** Returns the query for one analyzed term. */
  Query createTermQuery(BytesRef term) {
    if (options.fuzziness() != null) {
      return compilation.patterns.createFuzzyQuery(field, term.utf8ToString(), options.fuzziness());
    }
    return PatternQueries.supportsPatterns(field)
        ? ValueQueries.createTermQuery(field, term)
        : compilation.values.createTermQuery(field, term.utf8ToString());
  }

  /** Returns the query for several terms at one position. */
  Query createSynonymQuery(List<BytesRef> terms) {
    ValueQueries.checkSearchable(field);
    SynonymQuery.Builder synonyms = new SynonymQuery.Builder(field.getPath());
    terms.forEach(term -> synonyms.addTerm(new Term(field.getPath(), field.addKey(term))));
    return synonyms.build();
  }

  /** Returns the query for a synonym of several terms; see {@link Phrases}. */
  Query createSynonymPhraseQuery(
      NavigableMap<Integer, List<BytesRef>> termsByPosition, int expansionCount) {
    compilation.countLeaf();
    return Phrases.createPhraseQuery(field, termsByPosition, 0, expansionCount);
  }

  /**
   * A {@code synonym} filter makes the further words of a synonym alternatives of the text's next
   * words, so a phrase reads the text as a graph.
   */
  private @Nullable Query findTextPhraseQuery(
      Analyzer analyzer, String text, int slop, boolean endsWithPrefix) {
    if (endsWithPrefix && field.getType() != FieldType.TEXT) {
      throw WulanException.createIllegalArgument(
          "Can only use phrase prefix queries on text fields - not on ["
              + field.getPath()
              + "] which is of type ["
              + field.getMapping().getTypeName()
              + "]");
    }
    TokenGraph synonymGraph = findSynonymGraph(analyzer, text, true);
    TokenGraph graph = synonymGraph == null ? analyzeText(analyzer, text, true) : synonymGraph;
    return findPhraseQuery(graph, analyzer, text, slop, endsWithPrefix);
  }

  private @Nullable Query findPhraseQuery(
      TokenGraph graph, Analyzer analyzer, String text, int slop, boolean endsWithPrefix) {
    NavigableMap<Integer, List<BytesRef>> termsByPosition = graph.getTermsByPosition();
    if (termsByPosition.isEmpty()) {
      return null;
    }
    int expansionCount = endsWithPrefix ? options.maxExpansions() : 0;
    List<List<TokenGraph.Path>> sections = null;
    Query phrase;
    if (!endsWithPrefix && isSingleClause(termsByPosition)) {
      phrase = createPositionQuery(termsByPosition.firstEntry().getValue());
    } else if (graph.hasUnequalAlternatives()) {
      compilation.countLeaf();
      sections = graph.listSections();
      phrase = Phrases.createGraphQuery(compilation, field, sections, slop, expansionCount);
    } else {
      compilation.countLeaf();
      phrase = Phrases.createPhraseQuery(field, termsByPosition, slop, expansionCount);
    }
    IndexedText document = findIndexedText(graph, analyzer, text);
    if (document == null || !field.getMapping().hasPositions()) {
      return phrase;
    }
    if (sections == null) {
      sections = graph.listPositions();
    }
    List<Query> phrases = new ArrayList<>(List.of(phrase));
    NavigableMap<Integer, List<BytesRef>> alternative =
        document.findPhraseAlternative(sections, endsWithPrefix);
    if (alternative != null) {
      compilation.countLeaf();
      phrases.add(Phrases.createPhraseQuery(field, alternative, slop, expansionCount));
    }
    for (NavigableMap<Integer, List<BytesRef>> enclosing :
        document.listEnclosingPhrases(sections, endsWithPrefix)) {
      phrases.add(createEnclosingQuery(enclosing, termsByPosition.size(), slop, expansionCount));
    }
    return phrases.size() == 1 ? phrase : new DisjunctionMaxQuery(phrases, 0);
  }

  /**
   * A phrase scores by the sum of its terms' weights, and only {@code termCount} are the text's.
   */
  private Query createEnclosingQuery(
      NavigableMap<Integer, List<BytesRef>> enclosing,
      int termCount,
      int slop,
      int expansionCount) {
    compilation.countLeaf();
    Query query = Phrases.createPhraseQuery(field, enclosing, slop, expansionCount);
    NavigableMap<Integer, List<BytesRef>> common = new TreeMap<>(enclosing);
    common.values().removeIf(terms -> terms.size() > 1);
    if (common.size() < enclosing.size()) {
      query =
          new BooleanQuery.Builder()
              .add(Phrases.createPhraseQuery(field, common, slop, expansionCount), Occur.MUST)
              .add(query, Occur.FILTER)
              .build();
    }
    return new BoostQuery(query, Math.min(1, (float) termCount / common.size()));
  }

  private TokenGraph analyzeText(Analyzer analyzer, String text, boolean isPhrase) {
    Analyzer indexAnalyzer = field.getIndexAnalyzer().analyzer();
    return requireNonNull(
        runAnalysis(
            () ->
                isPhrase
                    ? TokenGraph.analyzePhrase(analyzer, indexAnalyzer, field.getPath(), text)
                    : TokenGraph.analyzeText(analyzer, indexAnalyzer, field.getPath(), text)));
  }

  /**
   * Returns null unless the query requires several terms; see {@link TokenGraph#findSynonymGraph}.
   */
  private @Nullable TokenGraph findSynonymGraph(Analyzer analyzer, String text, boolean isPhrase) {
    if (!isPhrase && !options.requiresAllTerms() && options.minimumShouldMatch() == null) {
      return null;
    }
    return findGraphReading(analyzer, text, isPhrase);
  }

  private @Nullable TokenGraph findGraphReading(Analyzer analyzer, String text, boolean isPhrase) {
    return runAnalysis(
        () ->
            TokenGraph.findSynonymGraph(
                analyzer, field.getIndexAnalyzer().analyzer(), field.getPath(), text, isPhrase));
  }

  /** A text that exceeds a limit of analysis is an error even if the query is lenient. */
  private static @Nullable TokenGraph runAnalysis(Supplier<@Nullable TokenGraph> analysis) {
    try {
      return analysis.get();
    } catch (WulanException exception) {
      throw QueryCompiler.isInvalidQuery(exception)
          ? new PatternLimitException(exception.getFailure().reason())
          : exception;
    }
  }

  /** Returns null if the query for {@code graph} needs no comparison with its own text. */
  private @Nullable IndexedText findIndexedText(TokenGraph graph, Analyzer analyzer, String text) {
    if (field.getType() != FieldType.TEXT) {
      return null;
    }
    try {
      return IndexedText.analyzeText(
          graph, analyzer, field.getIndexAnalyzer().analyzer(), field.getPath(), text);
    } catch (WulanException | IllegalArgumentException exception) {
      if (QueryCompiler.isInvalidQuery(exception)) {
        return null; // A document with this text would be refused.
      }
      throw exception;
    }
  }

  /**
   * Returns {@code clause}, the query for {@code paths}, so that {@code document} satisfies it. An
   * added alternative adds hits, but no score.
   */
  private Query includeOwnText(
      Query clause,
      List<TokenGraph.Path> paths,
      IndexedText document,
      boolean usesPhrases,
      @Nullable Function<List<BytesRef>, Query> createPrefix) {
    NavigableMap<Integer, List<BytesRef>> alternative =
        document.findClauseAlternative(paths, usesPhrases);
    if (alternative == null) {
      return clause;
    } else if (alternative.isEmpty()) {
      compilation.minimumShouldMatch.addStopWordClause(clause);
      return clause;
    }
    Query words = combineQueries(createPositionQueries(alternative, createPrefix), Occur.MUST);
    Query union = new DisjunctionMaxQuery(List.of(clause, new BoostQuery(words, 0)), 0);
    compilation.minimumShouldMatch.addSynonymClause(union);
    return union;
  }

  private @Nullable Query findBooleanQuery(Analyzer analyzer, String text, boolean endsWithPrefix) {
    TokenGraph synonymGraph = findSynonymGraph(analyzer, text, false);
    if (synonymGraph != null) {
      return findBooleanQuery(analyzer, text, synonymGraph, false, endsWithPrefix);
    }
    TokenGraph graph = analyzeText(analyzer, text, false);
    Query query = findBooleanQuery(analyzer, text, graph, options.synonymPhrases(), endsWithPrefix);
    TokenGraph reading =
        graph.hasUnequalAlternatives() ? findGraphReading(analyzer, text, false) : null;
    return query == null || reading == null ? query : addLostSynonyms(query, graph, reading);
  }

  /**
   * A path through the tokens of a {@code synonym} filter can continue one synonym with another.
   * {@code reading} has the right paths, but would require all words of a rule that the text
   * matches, so it only contributes those that {@code flat} lacks.
   */
  private Query addLostSynonyms(Query disjunction, TokenGraph flat, TokenGraph reading) {
    Set<List<@Nullable BytesRef>> knownPaths = new HashSet<>();
    flat.listSections().forEach(paths -> paths.forEach(path -> knownPaths.add(path.terms())));
    List<Query> clauses = new ArrayList<>(List.of(disjunction));
    boolean usesPhrases = options.synonymPhrases() && field.getMapping().hasPositions();
    for (List<TokenGraph.Path> paths : reading.listSections()) {
      for (TokenGraph.Path path : paths) {
        // A text with such a path already matches through a word that is a whole path.
        boolean isCovered =
            path.terms().stream()
                .anyMatch(term -> term != null && knownPaths.contains(List.of(term)));
        if (!path.isGap() && !isCovered && knownPaths.add(path.terms())) {
          clauses.add(createSectionQuery(List.of(path), usesPhrases, null));
          if (paths.stream().anyMatch(TokenGraph.Path::isGap)) {
            compilation.minimumShouldMatch.addStopWordClause(clauses.getLast());
          }
        }
      }
    }
    return combineQueries(clauses, Occur.SHOULD);
  }

  private @Nullable Query findBooleanQuery(
      Analyzer analyzer,
      String text,
      TokenGraph graph,
      boolean usesPhrases,
      boolean endsWithPrefix) {
    NavigableMap<Integer, List<BytesRef>> termsByPosition = graph.getTermsByPosition();
    if (termsByPosition.isEmpty()) {
      return null;
    }
    Function<List<BytesRef>, Query> createPrefix =
        endsWithPrefix && (graph.hasUnequalAlternatives() || graph.endsWithToken())
            ? terms ->
                terms.size() == 1
                    ? createPrefixQuery(terms.getFirst(), null)
                    : createPositionQuery(terms)
            : null;
    IndexedText document = findIndexedText(graph, analyzer, text);
    if (graph.hasUnequalAlternatives() && !isSingleClause(termsByPosition)) {
      return createGraphQuery(
          graph,
          document,
          usesPhrases && field.getMapping().hasPositions(),
          createPrefix,
          getOperator());
    }
    List<Query> clauses = createTextClauses(graph, document, createPrefix);
    return isSingleClause(termsByPosition)
        ? clauses.getFirst()
        : createBooleanQuery(clauses, getOperator());
  }

  /**
   * Returns a query with one clause for each section.
   *
   * @param usesPhrases whether the terms of one alternative have to be adjacent
   * @param createPrefix creates the query of the last position, if that is a prefix
   */
  private Query createGraphQuery(
      TokenGraph graph,
      @Nullable IndexedText document,
      boolean usesPhrases,
      @Nullable Function<List<BytesRef>, Query> createPrefix,
      Occur operator) {
    List<List<TokenGraph.Path>> sections = graph.listSections();
    BooleanQuery.Builder builder = new BooleanQuery.Builder();
    for (int i = 0; i < sections.size(); i++) {
      List<TokenGraph.Path> paths = sections.get(i).stream().filter(path -> !path.isGap()).toList();
      if (!paths.isEmpty()) {
        Function<List<BytesRef>, Query> prefix = i == sections.size() - 1 ? createPrefix : null;
        Query clause = createSectionQuery(paths, usesPhrases, prefix);
        // A document has no term for the part of the text that consists of stop words.
        boolean hasGap = paths.size() < sections.get(i).size();
        if (document != null) {
          clause = includeOwnText(clause, paths, document, usesPhrases, prefix);
        }
        builder.add(clause, hasGap ? Occur.SHOULD : operator);
        compilation.minimumShouldMatch.addSynonymClause(clause);
        if (hasGap) {
          compilation.minimumShouldMatch.addStopWordClause(clause);
        }
      }
    }
    return builder.build();
  }

  private Query createSectionQuery(
      List<TokenGraph.Path> paths,
      boolean usesPhrases,
      @Nullable Function<List<BytesRef>, Query> createPrefix) {
    if (paths.stream().allMatch(path -> path.terms().size() == 1)) {
      List<BytesRef> terms =
          paths.stream().map(path -> requireNonNull(path.terms().getFirst())).toList();
      return createPrefix == null ? createPositionQuery(terms) : createPrefix.apply(terms);
    }
    List<Query> alternatives = new ArrayList<>();
    for (TokenGraph.Path path : paths) {
      NavigableMap<Integer, List<BytesRef>> termsByPosition = path.getTermsByPosition();
      alternatives.add(
          usesPhrases && (termsByPosition.size() > 1 || createPrefix != null)
              ? createSynonymPhraseQuery(
                  termsByPosition, createPrefix == null ? 0 : options.maxExpansions())
              : combineQueries(createPositionQueries(termsByPosition, createPrefix), Occur.MUST));
    }
    return combineQueries(alternatives, Occur.SHOULD);
  }

  /** Returns one clause for each position of {@code graph}. */
  private List<Query> createTextClauses(
      TokenGraph graph,
      @Nullable IndexedText document,
      @Nullable Function<List<BytesRef>, Query> createPrefix) {
    List<Query> clauses = createPositionQueries(graph.getTermsByPosition(), createPrefix);
    if (document != null) {
      int index = 0;
      for (List<TokenGraph.Path> paths : graph.listPositions()) {
        if (!paths.getFirst().isGap()) {
          Function<List<BytesRef>, Query> prefix =
              index == clauses.size() - 1 ? createPrefix : null;
          clauses.set(index, includeOwnText(clauses.get(index), paths, document, false, prefix));
          index++;
        }
      }
    }
    // Without its alternatives, a text of one position is one term, to which no minimum applies.
    if (graph.hasReplacedWords()
        || (clauses.size() == 1 && graph.getTermsByPosition().firstEntry().getValue().size() > 1)) {
      clauses.forEach(compilation.minimumShouldMatch::addSynonymClause);
    }
    if (clauses.size() == 1
        && graph.hasUnequalAlternatives()
        && graph.listSections().getFirst().stream().anyMatch(TokenGraph.Path::isGap)) {
      compilation.minimumShouldMatch.addStopWordClause(clauses.getFirst());
    }
    return clauses;
  }

  private List<Query> createPositionQueries(
      NavigableMap<Integer, List<BytesRef>> termsByPosition,
      @Nullable Function<List<BytesRef>, Query> createPrefix) {
    List<Query> queries = new ArrayList<>();
    for (List<BytesRef> terms : termsByPosition.values()) {
      boolean isLast = queries.size() == termsByPosition.size() - 1;
      queries.add(
          isLast && createPrefix != null ? createPrefix.apply(terms) : createPositionQuery(terms));
    }
    return queries;
  }

  private Query createPositionQuery(List<BytesRef> terms) {
    compilation.countLeaf();
    return terms.size() > 1
        ? createSynonymQuery(terms)
        : requireNonNull(createLeniently(lenient, () -> createTermQuery(terms.getFirst())));
  }

  private Query createPrefixesQuery(List<BytesRef> terms, @Nullable String rewrite) {
    return combineQueries(
        terms.stream().map(term -> createPrefixQuery(term, rewrite)).toList(), Occur.SHOULD);
  }

  private Query createPrefixQuery(BytesRef term, @Nullable String rewrite) {
    compilation.countLeaf();
    return compilation.patterns.createPrefixQuery(
        field, new Prefix(field.getPath(), term.utf8ToString(), false, rewrite));
  }

  private Occur getOperator() {
    return options.requiresAllTerms() ? Occur.MUST : Occur.SHOULD;
  }

  /**
   * Returns whether the text is one term, or synonyms without a preceding gap. As in OpenSearch,
   * {@code minimum_should_match} applies to every other text.
   */
  private static boolean isSingleClause(NavigableMap<Integer, List<BytesRef>> termsByPosition) {
    return termsByPosition.size() == 1
        && (termsByPosition.firstKey() == 0 || termsByPosition.firstEntry().getValue().size() == 1);
  }

  private static Query combineQueries(List<Query> queries, Occur occur) {
    return queries.size() == 1 ? queries.getFirst() : createBooleanQuery(queries, occur);
  }

  private static Query createBooleanQuery(List<Query> queries, Occur occur) {
    BooleanQuery.Builder builder = new BooleanQuery.Builder();
    queries.forEach(query -> builder.add(query, occur));
    return builder.build();
  }
}
