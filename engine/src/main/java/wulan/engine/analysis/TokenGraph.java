package wulan.engine.analysis;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionLengthAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.analysis.tokenattributes.TypeAttribute;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.runtime.memory.TaskMemory;

/**
 * The tokens of a query's text. A token leads from one position to a later one, so that the
 * alternatives of synonyms and split words are different paths from the first position to the last.
 */
public final class TokenGraph {
  /**
   * @param term null if a filter removed the token, which leaves a gap
   * @param isSynonym whether a synonym filter added the token
   */
  record Token(
      @Nullable BytesRef term,
      int endPosition,
      boolean isSynonym,
      int startOffset,
      int endOffset) {}

  /**
   * One alternative of a section.
   *
   * @param terms one term for each position, or null for a gap
   * @param startOffset with {@code endOffset}, the characters of the text that the terms stand for
   */
  public record Path(List<@Nullable BytesRef> terms, int startOffset, int endOffset) {
    /** Creates a path that stands for no characters. */
    public Path(List<@Nullable BytesRef> terms) {
      this(terms, Integer.MAX_VALUE, 0);
    }

    public boolean isGap() {
      return terms.stream().allMatch(Objects::isNull);
    }

    public NavigableMap<Integer, List<BytesRef>> getTermsByPosition() {
      NavigableMap<Integer, List<BytesRef>> termsByPosition = new TreeMap<>();
      for (int position = 0; position < terms.size(); position++) {
        BytesRef term = terms.get(position);
        if (term != null) {
          termsByPosition.put(position, List.of(term));
        }
      }
      return termsByPosition;
    }
  }

  /** The synonyms of a position are one clause, so a query can have more tokens than clauses. */
  private static final int MAX_TOKENS_PER_CLAUSE = 64;

  private final NavigableMap<Integer, List<Token>> tokensByPosition = new TreeMap<>();
  private final NavigableMap<Integer, List<BytesRef>> termsByPosition = new TreeMap<>();
  private boolean hasUnequalAlternatives;
  private boolean hasLongTokens;
  private boolean hasSynonyms;
  private boolean hasPlaceholders;
  private boolean endsWithToken;

  private TokenGraph() {}

  /** Analyzes {@code text} for a query in which only the terms of a synonym have to be adjacent. */
  public static TokenGraph analyzeText(
      Analyzer analyzer, Analyzer indexAnalyzer, String field, String text) {
    return readTokens(analyzer, indexAnalyzer, field, text, false);
  }

  /**
   * Analyzes {@code text} for a phrase. Lucene's synonym filters drop the gap of a stop word that
   * precedes a synonym; the result keeps that gap unless {@code indexAnalyzer} drops it too.
   */
  public static TokenGraph analyzePhrase(
      Analyzer analyzer, Analyzer indexAnalyzer, String field, String text) {
    boolean indexDropsGaps =
        indexAnalyzer instanceof ChainAnalyzer chain && chain.hasSynonymsAfterRemoval();
    return readTokens(analyzer, indexAnalyzer, field, text, !indexDropsGaps);
  }

  /**
   * Analyzes {@code text} as if each {@code synonym} filter were a {@code synonym_graph}. The
   * former puts the further words of a synonym at the positions of the text's next words, so that
   * either satisfies a query. Returns null if the text has no such synonym, or if a later filter
   * garbles that graph.
   */
  public static @Nullable TokenGraph findSynonymGraph(
      Analyzer analyzer, Analyzer indexAnalyzer, String field, String text, boolean isPhrase) {
    ChainAnalyzer variant =
        analyzer instanceof ChainAnalyzer chain ? chain.findGraphVariant() : null;
    if (variant == null) {
      return null;
    }
    TokenGraph graph =
        isPhrase
            ? analyzePhrase(variant, indexAnalyzer, field, text)
            : analyzeText(variant, indexAnalyzer, field, text);
    boolean isIndexedAsGraph =
        analyzer instanceof ChainAnalyzer chain && chain.isIndexedAs(indexAnalyzer);
    return graph.hasSynonyms
            && graph.hasLongTokens
            && graph.hasUnequalAlternatives
            && (isIndexedAsGraph || !insertsAmongSynonyms(variant, field, text))
        ? graph
        : null;
  }

  /** A filter that inserts positions does not extend the alternatives that span them. */
  private static boolean insertsAmongSynonyms(ChainAnalyzer chain, String field, String text) {
    for (int filterIndex : chain.listInsertingFiltersAfterSynonyms()) {
      TokenGraph input = analyzeDocument(chain.truncateFilters(filterIndex), field, text);
      TokenGraph output = analyzeDocument(chain.truncateFilters(filterIndex + 1), field, text);
      BitSet replacedOffsets = new BitSet();
      input.tokensByPosition.values().stream()
          .flatMap(List::stream)
          .filter(token -> token.isSynonym() && token.startOffset() < token.endOffset())
          .forEach(token -> replacedOffsets.set(token.startOffset(), token.endOffset()));
      if (output.countPositions(replacedOffsets) > input.countPositions(replacedOffsets)) {
        return true;
      }
    }
    return false;
  }

  /** Counts the positions that have a token which starts at one of {@code offsets}. */
  private long countPositions(BitSet offsets) {
    return tokensByPosition.values().stream()
        .filter(tokens -> tokens.stream().anyMatch(token -> offsets.get(token.startOffset())))
        .count();
  }

  /** Returns the tokens of {@code analyzer} as an index receives them, without placeholders. */
  static TokenGraph analyzeDocument(Analyzer analyzer, String field, String text) {
    TokenGraph graph = new TokenGraph();
    try (TokenStream stream = analyzer.tokenStream(field, text)) {
      graph.addTokens(stream);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return graph;
  }

  NavigableMap<Integer, List<Token>> getTokensByPosition() {
    return tokensByPosition;
  }

  /** Returns the terms at each position that has any. */
  public NavigableMap<Integer, List<BytesRef>> getTermsByPosition() {
    return termsByPosition;
  }

  /**
   * Returns whether some alternatives differ in their number of terms, so that a query needs {@link
   * #listSections}.
   */
  public boolean hasUnequalAlternatives() {
    return hasUnequalAlternatives;
  }

  /**
   * Returns whether a position has only synonyms, which can stand for several words of the text.
   */
  public boolean hasReplacedWords() {
    return hasSynonyms
        && tokensByPosition.values().stream()
            .anyMatch(tokens -> tokens.stream().allMatch(Token::isSynonym));
  }

  /** Returns whether the tokens have no synonym, no placeholder and no unequal alternatives. */
  boolean isPlain() {
    return !hasSynonyms && !hasPlaceholders && !hasUnequalAlternatives;
  }

  /** Returns whether the last token ends the text; if not, the user has finished typing it. */
  public boolean endsWithToken() {
    return endsWithToken;
  }

  /**
   * Splits the graph at the positions that every path passes, and returns the paths of each
   * section. A path is a gap if all its words were removed; such a synonym is omitted beside a path
   * with a term. The first and last sections have a term.
   */
  public List<List<Path>> listSections() {
    List<List<Path>> sections = new ArrayList<>();
    for (int start = tokensByPosition.firstKey(); start <= termsByPosition.lastKey(); ) {
      int end = start + 1;
      for (int position = start; position < end; position++) {
        for (Token token : tokensByPosition.getOrDefault(position, List.of())) {
          end = Math.max(end, token.endPosition());
        }
      }
      List<List<Token>> paths = new ArrayList<>();
      collectPaths(start, end, new ArrayList<>(), paths);
      List<Path> termPaths =
          paths.stream().map(TokenGraph::toPath).filter(path -> !path.isGap()).toList();
      Stream<Path> gaps =
          paths.stream()
              .filter(path -> termPaths.isEmpty() || path.stream().noneMatch(Token::isSynonym))
              .map(TokenGraph::toPath)
              .filter(Path::isGap)
              .distinct();
      if (!termPaths.isEmpty() || !sections.isEmpty()) {
        sections.add(Stream.concat(termPaths.stream(), gaps).toList());
      }
      start = end;
    }
    // A filter that garbles a graph can leave terms that no path reaches.
    while (!sections.isEmpty() && sections.getLast().getFirst().isGap()) {
      sections.removeLast();
    }
    return sections.isEmpty() ? listPositions() : sections;
  }

  /**
   * Returns a section for each position with terms, whatever their position lengths, and one for
   * each gap between those.
   */
  public List<List<Path>> listPositions() {
    List<List<Path>> sections = new ArrayList<>();
    int nextPosition = termsByPosition.firstKey();
    for (int position : termsByPosition.keySet()) {
      if (position > nextPosition) {
        sections.add(List.of(new Path(Collections.nCopies(position - nextPosition, null))));
      }
      List<Path> paths = new ArrayList<>(1);
      for (Token token : requireNonNull(tokensByPosition.get(position))) {
        if (token.term() != null) {
          paths.add(toPath(List.of(token)));
        }
      }
      sections.add(paths);
      nextPosition = position + 1;
    }
    return sections;
  }

  private static Path toPath(List<Token> tokens) {
    List<@Nullable BytesRef> terms = new ArrayList<>(tokens.size());
    int startOffset = Integer.MAX_VALUE;
    int endOffset = 0;
    for (Token token : tokens) {
      terms.add(token.term());
      if (token.term() != null) {
        startOffset = Math.min(startOffset, token.startOffset());
        endOffset = Math.max(endOffset, token.endOffset());
      }
    }
    return new Path(terms, startOffset, endOffset);
  }

  /** Throws if a query with {@code count} paths or terms exceeds the clause limit. */
  public static void checkClauseCount(long count) {
    if (count > IndexSearcher.getMaxClauseCount()) {
      throw new IndexSearcher.TooManyClauses();
    }
  }

  private void collectPaths(int position, int end, List<Token> prefix, List<List<Token>> paths) {
    checkClauseCount(Math.max(paths.size(), prefix.size()));
    if (position >= end) {
      paths.add(List.copyOf(prefix));
      return;
    }
    List<Token> tokens =
        tokensByPosition.getOrDefault(
            position, List.of(new Token(null, position + 1, false, 0, 0)));
    for (Token token : tokens) {
      prefix.add(token);
      collectPaths(token.endPosition(), end, prefix, paths);
      prefix.removeLast();
    }
  }

  private static TokenGraph readTokens(
      Analyzer analyzer,
      Analyzer indexAnalyzer,
      String field,
      String text,
      boolean keepsGapsBeforeSynonyms) {
    Analyzer markingAnalyzer = analyzer;
    boolean hasShingles = false;
    if (analyzer instanceof ChainAnalyzer chain) {
      markingAnalyzer =
          chain.getMarkingAnalyzer(
              new ChainAnalyzer.Marking(
                  keepsGapsBeforeSynonyms,
                  !(indexAnalyzer instanceof ChainAnalyzer indexChain
                      && indexChain.flattensGraph())));
      hasShingles = chain.hasShingles();
    }
    TokenGraph graph = analyzeDocument(markingAnalyzer, field, text);
    if (analyzer != indexAnalyzer) {
      graph.extendLastWord();
    }
    // A shingle spans the positions of its words, but it is no alternative to them.
    graph.hasUnequalAlternatives &= !hasShingles;
    return graph;
  }

  /**
   * The {@code synonym} filter puts the further words of a longer synonym after the text's last
   * word, which makes them required. This lets that word span their positions instead.
   */
  private void extendLastWord() {
    for (Map.Entry<Integer, List<Token>> entry : tokensByPosition.descendingMap().entrySet()) {
      List<Token> tokens = entry.getValue();
      if (!tokens.stream().allMatch(Token::isSynonym)) {
        Token last = tokensByPosition.lastEntry().getValue().getLast();
        for (int i = 0; i < tokens.size() && entry.getKey() < tokensByPosition.lastKey(); i++) {
          Token word = tokens.get(i);
          if (!word.isSynonym()
              && word.endPosition() == entry.getKey() + 1
              && word.startOffset() == last.startOffset()) {
            tokens.set(
                i,
                new Token(
                    word.term(), last.endPosition(), false, word.startOffset(), word.endOffset()));
            hasUnequalAlternatives = true;
          }
        }
        return;
      }
    }
  }

  /** A word is no gap if a filter has removed only some of its forms, such as its short n-grams. */
  private static void dropRemovedVariants(List<Token> tokens) {
    Set<Integer> wordEnds =
        tokens.stream()
            .filter(token -> token.term() != null && !token.isSynonym())
            .map(Token::endPosition)
            .collect(Collectors.toSet());
    tokens.removeIf(token -> token.term() == null && wordEnds.contains(token.endPosition()));
  }

  private void addTokens(TokenStream stream) throws IOException {
    TermToBytesRefAttribute bytes = stream.getAttribute(TermToBytesRefAttribute.class);
    PositionIncrementAttribute increment = stream.addAttribute(PositionIncrementAttribute.class);
    PositionLengthAttribute length = stream.addAttribute(PositionLengthAttribute.class);
    OffsetAttribute offset = stream.addAttribute(OffsetAttribute.class);
    TypeAttribute type = stream.addAttribute(TypeAttribute.class);
    int position = -1;
    int lastEndOffset = -1;
    stream.reset();
    for (int tokenCount = 0; stream.incrementToken(); tokenCount++) {
      checkClauseCount(tokenCount / MAX_TOKENS_PER_CLAUSE);
      position = Math.max(0, position + increment.getPositionIncrement());
      hasLongTokens |= length.getPositionLength() > 1;
      BytesRef term = null;
      if (!RemovedTokenMarker.isPlaceholder(type.type())) {
        TaskMemory.reserveBytes(bytes.getBytesRef().length);
        term = BytesRef.deepCopyOf(bytes.getBytesRef());
        termsByPosition.computeIfAbsent(position, _ -> new ArrayList<>(1)).add(term);
        lastEndOffset = offset.endOffset();
      }
      List<Token> tokens = tokensByPosition.computeIfAbsent(position, _ -> new ArrayList<>(1));
      tokens.add(
          new Token(
              term,
              position + length.getPositionLength(),
              RemovedTokenMarker.isSynonym(type.type()),
              offset.startOffset(),
              offset.endOffset()));
      hasPlaceholders |= term == null;
      hasSynonyms |= tokens.getLast().isSynonym();
    }
    stream.end();
    hasUnequalAlternatives = hasLongTokens;
    if (hasPlaceholders) {
      for (List<Token> tokens : tokensByPosition.values()) {
        dropRemovedVariants(tokens);
        hasUnequalAlternatives |=
            tokens.stream()
                .anyMatch(token -> (token.term() == null) != (tokens.getFirst().term() == null));
      }
    }

    endsWithToken = lastEndOffset == offset.endOffset();
  }
}
