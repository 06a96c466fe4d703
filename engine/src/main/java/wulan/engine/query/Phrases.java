package wulan.engine.query;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import org.apache.lucene.index.Term;
import org.apache.lucene.queries.spans.SpanMultiTermQueryWrapper;
import org.apache.lucene.queries.spans.SpanNearQuery;
import org.apache.lucene.queries.spans.SpanOrQuery;
import org.apache.lucene.queries.spans.SpanQuery;
import org.apache.lucene.queries.spans.SpanTermQuery;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;
import wulan.engine.analysis.TokenGraph;
import wulan.engine.document.SchemaField;
import wulan.runtime.WulanException;

/**
 * Builds phrase queries from analyzed terms. If {@code expansionCount} is positive, the last term
 * is a prefix that stands for at most that many terms.
 */
final class Phrases {
  /** A {@link Term} with its copy of the bytes, apart from their length. */
  private static final int TERM_OVERHEAD_BYTES = 80;

  private Phrases() {}

  static Query createPhraseQuery(
      SchemaField field,
      NavigableMap<Integer, List<BytesRef>> bytesByPosition,
      int slop,
      int expansionCount) {
    Query phrase = createSinglePhrase(field, bytesByPosition, slop, expansionCount);
    if (slop == 0
        || field.getIndexAnalyzer().hasDistinctPositions()
        || !repeatsTerm(bytesByPosition, expansionCount > 0)) {
      return phrase;
    }
    // Lucene's sloppy phrase can miss an exact match if its terms repeat, and the index repeats
    // them at further positions. The exact phrase has no higher score for any other match.
    return new DisjunctionMaxQuery(
        List.of(phrase, createSinglePhrase(field, bytesByPosition, 0, expansionCount)), 0);
  }

  private static boolean repeatsTerm(
      NavigableMap<Integer, List<BytesRef>> bytesByPosition, boolean endsWithPrefix) {
    Set<BytesRef> earlierTerms = new HashSet<>();
    for (Map.Entry<Integer, List<BytesRef>> entry : bytesByPosition.entrySet()) {
      boolean isPrefix = endsWithPrefix && entry.getKey().equals(bytesByPosition.lastKey());
      for (BytesRef term : entry.getValue()) {
        if (isPrefix
            ? earlierTerms.stream().anyMatch(earlier -> StringHelper.startsWith(earlier, term))
            : earlierTerms.contains(term)) {
          return true;
        }
      }
      earlierTerms.addAll(entry.getValue());
    }
    return false;
  }

  private static Query createSinglePhrase(
      SchemaField field,
      NavigableMap<Integer, List<BytesRef>> bytesByPosition,
      int slop,
      int expansionCount) {
    TokenGraph.checkClauseCount(bytesByPosition.values().stream().mapToLong(List::size).sum());
    NavigableMap<Integer, List<Term>> termsByPosition = new TreeMap<>();
    bytesByPosition.forEach(
        (position, terms) ->
            termsByPosition.put(
                position, terms.stream().map(term -> new Term(field.getPath(), term)).toList()));
    if (termsByPosition.size() > 1) {
      checkPositions(field);
    }
    if (expansionCount > 0) {
      return new PhrasePrefixQuery(termsByPosition, slop, expansionCount);
    } else if (termsByPosition.values().stream().anyMatch(terms -> terms.size() > 1)) {
      return createMultiPhraseQuery(termsByPosition, slop);
    }
    PhraseQuery.Builder phrase = new PhraseQuery.Builder().setSlop(slop);
    termsByPosition.forEach((position, terms) -> phrase.add(terms.getFirst(), position));
    return RepeatingPhraseQuery.wrapPhrase(phrase.build(), termsByPosition, slop);
  }

  static Query createMultiPhraseQuery(NavigableMap<Integer, List<Term>> termsByPosition, int slop) {
    MultiPhraseQuery.Builder phrase = new MultiPhraseQuery.Builder().setSlop(slop);
    termsByPosition.forEach((position, terms) -> phrase.add(terms.toArray(Term[]::new), position));
    return RepeatingPhraseQuery.wrapPhrase(phrase.build(), termsByPosition, slop);
  }

  /** Builds the query for {@link TokenGraph#listSections}. */
  static Query createGraphQuery(
      Compilation compilation,
      SchemaField field,
      List<List<TokenGraph.Path>> sections,
      int slop,
      int expansionCount) {
    checkPositions(field);
    if (compilation.expandsPhrases) {
      try {
        Query query =
            createExpandedQuery(compilation.compiler, field, sections, slop, expansionCount);
        compilation.hasExpandedPhrase = true;
        return query;
      } catch (IndexSearcher.TooManyClauses _) {
        // A GraphPhraseQuery has the same hits, and is one clause.
      }
    }
    return new GraphPhraseQuery(
        field.getPath(), PhraseGraph.createGraph(sections), slop, expansionCount);
  }

  /**
   * Returns whether a searcher can refuse {@code query}, once the prefixes of its spans are
   * expanded.
   */
  static boolean canExceedClauseLimit(Query query) {
    var counter =
        new QueryVisitor() {
          long clauseCount;

          @Override
          public void visitLeaf(Query leaf) {
            clauseCount++;
          }

          @Override
          public void consumeTerms(Query leaf, Term... terms) {
            clauseCount++;
          }

          @Override
          public QueryVisitor getSubVisitor(BooleanClause.Occur occur, Query parent) {
            if (parent instanceof SpanMultiTermQueryWrapper<?> prefix
                && prefix.getRewriteMethod()
                    instanceof SpanMultiTermQueryWrapper.TopTermsSpanBooleanQueryRewrite rewrite) {
              clauseCount += rewrite.getSize() - 1;
            }
            return this;
          }
        };
    query.visit(counter);
    return counter.clauseCount > IndexSearcher.getMaxClauseCount();
  }

  /**
   * Returns a query with the scores of OpenSearch, whose clauses can multiply with each section.
   */
  private static Query createExpandedQuery(
      QueryCompiler compiler,
      SchemaField field,
      List<List<TokenGraph.Path>> sections,
      int slop,
      int expansionCount) {
    boolean hasGapAlternative =
        sections.stream()
            .anyMatch(paths -> paths.size() > 1 && paths.stream().anyMatch(TokenGraph.Path::isGap));
    // Spans can express neither a slop that all sections share, nor an alternative without a term.
    if (slop == 0 && !hasGapAlternative) {
      boolean needsCombinations =
          sections.subList(0, sections.size() - 1).stream()
                  .anyMatch(paths -> hasEnclosingAlternative(paths, false))
              && sumCombinedTerms(sections, _ -> 1) <= IndexSearcher.getMaxClauseCount();
      return createSpanQuery(
          field,
          needsCombinations ? List.of(expandPaths(compiler, sections)) : sections,
          expansionCount);
    }
    BooleanQuery.Builder anyPhrase = new BooleanQuery.Builder();
    for (TokenGraph.Path path : expandPaths(compiler, sections)) {
      if (!path.isGap()) {
        anyPhrase.add(
            createPhraseQuery(field, path.getTermsByPosition(), slop, expansionCount),
            BooleanClause.Occur.SHOULD);
      }
    }
    return anyPhrase.build();
  }

  /**
   * Returns whether one alternative can match strictly inside another. Lucene then advances the
   * following clause past the end of the outer match, before it tries the inner one.
   *
   * @param sharesPositions whether a position of the index can have several terms, so that the two
   *     alternatives need no common term
   */
  private static boolean hasEnclosingAlternative(
      List<TokenGraph.Path> paths, boolean sharesPositions) {
    for (TokenGraph.Path outer : paths) {
      for (TokenGraph.Path inner : paths) {
        List<@Nullable BytesRef> innerTerms = inner.terms();
        if (outer.terms().size() >= innerTerms.size() + 2
            && outer.terms().subList(1, outer.terms().size() - 1).stream()
                .anyMatch(term -> sharesPositions || term == null || innerTerms.contains(term))) {
          return true;
        }
      }
    }
    return false;
  }

  /** As {@link #combinePaths}, within the memory that a search can spend on such paths. */
  private static List<TokenGraph.Path> expandPaths(
      QueryCompiler compiler, List<List<TokenGraph.Path>> sections) {
    double byteCount =
        sumCombinedTerms(sections, term -> TERM_OVERHEAD_BYTES + (term == null ? 0 : term.length));
    if (!compiler.tryReservePhraseBytes(byteCount)) {
      throw new IndexSearcher.TooManyClauses();
    }
    return combinePaths(sections);
  }

  /**
   * Sums {@code weight} over the terms and gaps of {@link #combinePaths}, without creating them.
   */
  private static double sumCombinedTerms(
      List<List<TokenGraph.Path>> sections, ToIntFunction<@Nullable BytesRef> weight) {
    double combinationCount = 1;
    double averageWeight = 0;
    for (List<TokenGraph.Path> paths : sections) {
      combinationCount *= paths.size();
      long sectionWeight = 0;
      for (TokenGraph.Path path : paths) {
        for (BytesRef term : path.terms()) {
          sectionWeight += weight.applyAsInt(term);
        }
      }
      averageWeight += (double) sectionWeight / paths.size();
    }
    return combinationCount * averageWeight;
  }

  /** Returns every path through all sections. */
  static List<TokenGraph.Path> combinePaths(List<List<TokenGraph.Path>> sections) {
    List<TokenGraph.Path> combinations = List.of(new TokenGraph.Path(List.of()));
    for (List<TokenGraph.Path> paths : sections) {
      TokenGraph.checkClauseCount((long) combinations.size() * paths.size());
      List<TokenGraph.Path> longerCombinations = new ArrayList<>();
      for (TokenGraph.Path combination : combinations) {
        for (TokenGraph.Path path : paths) {
          List<@Nullable BytesRef> terms = new ArrayList<>(combination.terms());
          terms.addAll(path.terms());
          TokenGraph.checkClauseCount(terms.size());
          longerCombinations.add(new TokenGraph.Path(terms));
        }
      }
      combinations = longerCombinations;
    }
    return combinations;
  }

  private static SpanQuery createSpanQuery(
      SchemaField field, List<List<TokenGraph.Path>> sections, int expansionCount) {
    TokenGraph.checkClauseCount(sections.stream().mapToLong(List::size).sum());
    // The clauses of the sections from the current one to the last; null is a gap.
    List<@Nullable SpanQuery> clauses = new ArrayList<>();
    long termCount = 0;
    boolean sharesPositions = !field.getIndexAnalyzer().hasDistinctPositions();
    for (int i = sections.size() - 1; i >= 0; i--) {
      boolean isLast = i == sections.size() - 1;
      List<List<@Nullable SpanQuery>> alternatives = new ArrayList<>();
      for (TokenGraph.Path path : sections.get(i)) {
        alternatives.add(createPathClauses(field, path, i == 0, isLast, expansionCount));
      }
      termCount += sections.get(i).stream().mapToLong(path -> path.terms().size()).sum();
      if (alternatives.size() == 1) {
        clauses.addAll(0, alternatives.getFirst());
        continue;
      } else if (!isLast && hasEnclosingAlternative(sections.get(i), sharesPositions)) {
        List<SpanQuery> branches = createBranchesByLength(field, alternatives, clauses);
        termCount *= branches.size();
        TokenGraph.checkClauseCount(termCount);
        clauses = new ArrayList<>(List.of(new SpanOrQuery(branches.toArray(SpanQuery[]::new))));
        continue;
      }
      clauses.addFirst(
          new SpanOrQuery(
              alternatives.stream()
                  .map(path -> joinInOrder(field, path))
                  .toArray(SpanQuery[]::new)));
      if (sections.get(i).stream().anyMatch(path -> path.terms().size() > 1)) {
        // Lucene tries every length of the first clause, but only the shortest one of the others.
        clauses = new ArrayList<>(List.of(joinInOrder(field, clauses)));
      }
    }
    return joinInOrder(field, clauses);
  }

  /**
   * Returns one query for the alternatives of each length, followed by {@code remainingClauses}.
   * Alternatives of equal length cannot enclose each other.
   */
  private static List<SpanQuery> createBranchesByLength(
      SchemaField field,
      List<List<@Nullable SpanQuery>> alternatives,
      List<@Nullable SpanQuery> remainingClauses) {
    NavigableMap<Integer, List<SpanQuery>> queriesByLength = new TreeMap<>();
    for (List<@Nullable SpanQuery> path : alternatives) {
      queriesByLength
          .computeIfAbsent(path.size(), _ -> new ArrayList<>())
          .add(joinInOrder(field, path));
    }
    List<SpanQuery> branches = new ArrayList<>();
    for (List<SpanQuery> queries : queriesByLength.values()) {
      List<@Nullable SpanQuery> clauses = new ArrayList<>(remainingClauses);
      clauses.addFirst(new SpanOrQuery(queries.toArray(SpanQuery[]::new)));
      branches.add(joinInOrder(field, clauses));
    }
    return branches;
  }

  /** Returns a clause for each term and null for each gap, without gaps at the phrase's ends. */
  private static List<@Nullable SpanQuery> createPathClauses(
      SchemaField field,
      TokenGraph.Path path,
      boolean isFirst,
      boolean isLast,
      int expansionCount) {
    int start = isFirst ? path.getTermsByPosition().firstKey() : 0;
    int end = isLast ? path.getTermsByPosition().lastKey() + 1 : path.terms().size();
    List<@Nullable SpanQuery> clauses = new ArrayList<>();
    for (int position = start; position < end; position++) {
      BytesRef bytes = path.terms().get(position);
      if (bytes == null) {
        clauses.add(null);
      } else if (isLast && expansionCount > 0 && position == end - 1) {
        clauses.add(createPrefixSpan(new Term(field.getPath(), bytes), expansionCount));
      } else {
        clauses.add(new SpanTermQuery(new Term(field.getPath(), bytes)));
      }
    }
    return clauses;
  }

  private static SpanQuery createPrefixSpan(Term prefix, int expansionCount) {
    PatternQueries.checkLength(prefix.bytes().length);
    var query = new SpanMultiTermQueryWrapper<>(new PrefixQuery(prefix));
    query.setRewriteMethod(
        new SpanMultiTermQueryWrapper.TopTermsSpanBooleanQueryRewrite(
            Math.min(expansionCount, IndexSearcher.getMaxClauseCount())));
    return query;
  }

  private static SpanQuery joinInOrder(SchemaField field, List<@Nullable SpanQuery> clauses) {
    if (clauses.size() == 1) {
      return requireNonNull(clauses.getFirst());
    }
    SpanNearQuery.Builder phrase = SpanNearQuery.newOrderedNearQuery(field.getPath());
    for (SpanQuery clause : clauses) {
      if (clause == null) {
        phrase.addGap(1);
      } else {
        phrase.addClause(clause);
      }
    }
    return phrase.build();
  }

  private static void checkPositions(SchemaField field) {
    if (!field.getMapping().hasPositions()) {
      throw WulanException.createIllegalArgument(
          "field:["
              + field.getPath()
              + "] was indexed without position data; cannot run PhraseQuery");
    }
  }
}
