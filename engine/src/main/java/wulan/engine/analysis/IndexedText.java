package wulan.engine.analysis;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.engine.analysis.TokenGraph.Path;
import wulan.engine.analysis.TokenGraph.Token;
import wulan.engine.index.Cancellation;

/**
 * The terms and positions that the index has for a document with exactly a query's text.
 *
 * <p>Most filters read a token graph as a sequence, and an index stores no position lengths, so the
 * query for a text with alternatives can miss that document. Such a query gets the document's terms
 * as one more alternative. Used by one thread.
 */
public final class IndexedText {
  /** Prefers a whole word of the text to its synonyms, its shingles and its n-grams. */
  private static final Comparator<Token> PREFERENCE =
      Comparator.comparing(Token::isSynonym)
          .thenComparingInt(token -> token.endOffset() - token.startOffset())
          .thenComparingInt(token -> -requireNonNull(token.term()).length);

  private static final int MAX_SEPARATE_PHRASE_COUNT = 8;

  private final Analyzer searchAnalyzer;
  private final Analyzer indexAnalyzer;
  private final String field;
  private final String text;
  private final TokenGraph tokens;
  private final Map<BytesRef, Set<Integer>> positionsByTerm = new HashMap<>();
  private @Nullable Boolean expectsMatch;

  private IndexedText(Analyzer searchAnalyzer, Analyzer indexAnalyzer, String field, String text) {
    this.searchAnalyzer = searchAnalyzer;
    this.indexAnalyzer = indexAnalyzer;
    this.field = field;
    this.text = text;
    tokens = TokenGraph.analyzeDocument(indexAnalyzer, field, text);
    tokens
        .getTermsByPosition()
        .forEach(
            (position, terms) ->
                terms.forEach(
                    term ->
                        positionsByTerm
                            .computeIfAbsent(term, _ -> new HashSet<>(2))
                            .add(position)));
  }

  /**
   * Returns null if neither synonyms nor alternatives can have changed {@code query}, the tokens of
   * {@code text} under {@code searchAnalyzer}, or if the document has too many terms for a query.
   * Also returns null if it has no term and the query has several positions: no query can find that
   * document, and one optional position would then suffice for a hit.
   */
  public static @Nullable IndexedText analyzeText(
      TokenGraph query,
      Analyzer searchAnalyzer,
      Analyzer indexAnalyzer,
      String field,
      String text) {
    boolean mayHideSynonyms =
        hasSynonyms(searchAnalyzer)
            && !(searchAnalyzer instanceof ChainAnalyzer chain && chain.revealsSynonyms());
    if (query.isPlain() && !mayHideSynonyms && !hasSynonyms(indexAnalyzer)) {
      return null;
    }
    try {
      IndexedText document = new IndexedText(searchAnalyzer, indexAnalyzer, field, text);
      return document.positionsByTerm.isEmpty() && query.getTermsByPosition().size() > 1
          ? null
          : document;
    } catch (IndexSearcher.TooManyClauses _) {
      return null;
    }
  }

  /**
   * Returns the terms that the clause for the alternatives {@code paths} must also accept, or null
   * if it needs none. They are empty if the document has no term for that part of the text.
   *
   * @param adjacent whether the clause requires the terms of a path as a phrase
   */
  public @Nullable NavigableMap<Integer, List<BytesRef>> findClauseAlternative(
      List<Path> paths, boolean adjacent) {
    if (containsAnyPath(paths, adjacent) || !expectsMatch()) {
      return null;
    }
    return selectTerms(
        paths.stream().mapToInt(Path::startOffset).min().orElseThrow(),
        paths.stream().mapToInt(Path::endOffset).max().orElseThrow());
  }

  /** Returns the phrase that the one of {@code sections} must also accept, or null. */
  public @Nullable NavigableMap<Integer, List<BytesRef>> findPhraseAlternative(
      List<List<Path>> sections, boolean endsWithPrefix) {
    return positionsByTerm.isEmpty() || containsPhrase(sections) || !expectsMatch()
        ? null
        : selectPhrase(endsWithPrefix);
  }

  /** The further words of a synonym can follow the text's last word, which has to be the prefix. */
  private NavigableMap<Integer, List<BytesRef>> selectPhrase(boolean endsWithPrefix) {
    NavigableMap<Integer, List<BytesRef>> phrase = selectTerms(-1, Integer.MAX_VALUE);
    if (!endsWithPrefix) {
      return phrase;
    }
    NavigableMap<Integer, List<Token>> tokensByPosition = tokens.getTokensByPosition();
    int endOffset =
        tokensByPosition.values().stream()
            .flatMap(List::stream)
            .mapToInt(Token::endOffset)
            .max()
            .orElse(0);
    for (Map.Entry<Integer, List<Token>> entry : tokensByPosition.descendingMap().entrySet()) {
      Token token = Collections.min(entry.getValue(), PREFERENCE);
      if (!token.isSynonym()) {
        return token.endOffset() == endOffset ? phrase.headMap(entry.getKey(), true) : phrase;
      }
    }
    return phrase;
  }

  /**
   * Returns the phrases of the documents in which the text starts inside an indexed synonym, and
   * which the phrase of {@code sections} misses. A longer alternative of that synonym moves the
   * words after it. Each phrase includes the synonym's first words, so it matches no other gap.
   */
  public Set<NavigableMap<Integer, List<BytesRef>>> listEnclosingPhrases(
      List<List<Path>> sections, boolean endsWithPrefix) {
    Set<NavigableMap<Integer, List<BytesRef>>> phrases = new LinkedHashSet<>();
    ChainAnalyzer chain = ShingleAnalyzer.findChain(indexAnalyzer);
    if (chain == null || tokens.getTermsByPosition().size() < 2) {
      return phrases;
    }
    for (String prefix : chain.findSynonymPrefixes(text)) {
      Cancellation.getCurrent().checkNow();
      IndexedText document = new IndexedText(searchAnalyzer, indexAnalyzer, field, prefix + text);
      if (!document.containsPhrase(sections)
          && !document.containsPhrase(List.of(List.of(toPath(selectTerms(-1, Integer.MAX_VALUE)))))
          && expectsMatch()
          && document.listReplacedOffsets(indexAnalyzer).stream()
              .allMatch(offset -> offset > prefix.length())) {
        phrases.add(document.selectPhrase(endsWithPrefix));
      }
    }
    return phrases.size() <= MAX_SEPARATE_PHRASE_COUNT ? phrases : mergePhrases(phrases);
  }

  /**
   * Merges the phrases that have the same positions, and the same terms of the text at them. Many
   * synonyms can continue with one word, and a clause for each would exceed the clause limit.
   */
  private Set<NavigableMap<Integer, List<BytesRef>>> mergePhrases(
      Set<NavigableMap<Integer, List<BytesRef>>> phrases) {
    Map<Map<Integer, List<BytesRef>>, List<NavigableMap<Integer, List<BytesRef>>>> groups =
        new LinkedHashMap<>();
    for (NavigableMap<Integer, List<BytesRef>> phrase : phrases) {
      Map<Integer, List<BytesRef>> shape = new HashMap<>(phrase);
      shape.replaceAll(
          (position, terms) ->
              position.equals(phrase.lastKey()) || positionsByTerm.containsKey(terms.getFirst())
                  ? terms
                  : List.of());
      groups.computeIfAbsent(shape, _ -> new ArrayList<>()).add(phrase);
    }
    Set<NavigableMap<Integer, List<BytesRef>>> merged = new LinkedHashSet<>();
    for (List<NavigableMap<Integer, List<BytesRef>>> group : groups.values()) {
      Set<Integer> positions = group.getFirst().keySet();
      // The terms of one phrase count toward the clause limit too.
      int partSize = Math.max(1, IndexSearcher.getMaxClauseCount() / positions.size());
      for (var part : group.stream().gather(Gatherers.windowFixed(partSize)).toList()) {
        NavigableMap<Integer, List<BytesRef>> union = new TreeMap<>();
        for (int position : positions) {
          union.put(
              position,
              part.stream()
                  .flatMap(phrase -> requireNonNull(phrase.get(position)).stream())
                  .distinct()
                  .toList());
        }
        merged.add(union);
      }
    }
    return merged;
  }

  private static Path toPath(NavigableMap<Integer, List<BytesRef>> termsByPosition) {
    List<@Nullable BytesRef> terms =
        new ArrayList<>(Collections.nCopies(termsByPosition.lastKey() + 1, null));
    termsByPosition.forEach((position, candidates) -> terms.set(position, candidates.getFirst()));
    return new Path(terms);
  }

  private boolean containsAnyPath(List<Path> paths, boolean adjacent) {
    for (Path path : paths) {
      boolean isPhrase = adjacent && path.terms().size() > 1;
      if (isPhrase
          ? containsPhrase(List.of(List.of(path)))
          : path.terms().stream()
              .allMatch(term -> term == null || positionsByTerm.containsKey(term))) {
        return true;
      }
    }
    return false;
  }

  private boolean containsPhrase(List<List<Path>> sections) {
    // The positions after the matches of the sections so far.
    Set<Integer> ends = Set.of();
    boolean canStart = true;
    for (List<Path> paths : sections) {
      Set<Integer> nextEnds = new HashSet<>();
      for (Path path : paths) {
        NavigableMap<Integer, List<BytesRef>> terms = path.getTermsByPosition();
        Set<Integer> starts = new HashSet<>(ends);
        if (canStart && !terms.isEmpty()) {
          getPositions(terms.firstEntry().getValue().getFirst())
              .forEach(position -> starts.add(position - terms.firstKey()));
        }
        terms.forEach(
            (distance, term) ->
                starts.removeIf(
                    start -> !getPositions(term.getFirst()).contains(start + distance)));
        starts.forEach(start -> nextEnds.add(start + path.terms().size()));
      }
      ends = nextEnds;
      canStart &= paths.stream().anyMatch(Path::isGap);
    }
    return !ends.isEmpty();
  }

  private Set<Integer> getPositions(BytesRef term) {
    return positionsByTerm.getOrDefault(term, Set.of());
  }

  /** Returns one term for each position with a token that overlaps the given characters. */
  private NavigableMap<Integer, List<BytesRef>> selectTerms(int startOffset, int endOffset) {
    NavigableMap<Integer, List<BytesRef>> termsByPosition = new TreeMap<>();
    tokens
        .getTokensByPosition()
        .forEach(
            (position, candidates) ->
                candidates.stream()
                    .filter(token -> overlapsRange(token, startOffset, endOffset))
                    .min(PREFERENCE)
                    .ifPresent(
                        token ->
                            termsByPosition.put(position, List.of(requireNonNull(token.term())))));
    return termsByPosition;
  }

  /** An empty range, which the replacement of a character filter can have, covers one character. */
  private static boolean overlapsRange(Token token, int startOffset, int endOffset) {
    return (token.startOffset() < endOffset || token.startOffset() == startOffset)
        && (startOffset < token.endOffset() || token.startOffset() == startOffset);
  }

  /**
   * Returns false if the mapping asks for the miss: the two analyzers produce different terms even
   * without their synonyms, or a rule of only one of them replaces a word.
   */
  private boolean expectsMatch() {
    if (expectsMatch == null) {
      expectsMatch =
          searchAnalyzer == indexAnalyzer
              || (searchAnalyzer instanceof ChainAnalyzer chain && chain.isIndexedAs(indexAnalyzer))
              || (listReplacedOffsets(searchAnalyzer).equals(listReplacedOffsets(indexAnalyzer))
                  && matchesWithoutSynonyms());
    }
    return expectsMatch;
  }

  private boolean matchesWithoutSynonyms() {
    Analyzer plainSearchAnalyzer = ShingleAnalyzer.removeSynonyms(searchAnalyzer);
    Analyzer plainIndexAnalyzer = ShingleAnalyzer.removeSynonyms(indexAnalyzer);
    TokenGraph query = TokenGraph.analyzeText(plainSearchAnalyzer, plainIndexAnalyzer, field, text);
    if (query.getTermsByPosition().isEmpty()) {
      return true;
    }
    IndexedText document = new IndexedText(plainSearchAnalyzer, plainIndexAnalyzer, field, text);
    return (query.hasUnequalAlternatives() ? query.listSections() : query.listPositions())
        .stream().allMatch(paths -> document.containsAnyPath(paths, false));
  }

  /** Returns the start offsets of the words that a synonym filter of {@code analyzer} omits. */
  private Set<Integer> listReplacedOffsets(Analyzer analyzer) {
    ChainAnalyzer chain = ShingleAnalyzer.findChain(analyzer);
    Set<Integer> offsets = new HashSet<>();
    for (int index = 0; chain != null && index < chain.getTokenFilters().size(); index++) {
      if (ChainAnalyzer.addsSynonyms(chain.getTokenFilters().get(index))) {
        Set<BytesRef> outputTerms =
            listTokens(chain.truncateFilters(index + 1)).stream()
                .map(token -> requireNonNull(token.term()))
                .collect(Collectors.toSet());
        listTokens(chain.truncateFilters(index)).stream()
            .filter(token -> !token.isSynonym() && !outputTerms.contains(token.term()))
            .forEach(token -> offsets.add(token.startOffset()));
      }
    }
    return offsets;
  }

  private List<Token> listTokens(Analyzer analyzer) {
    return TokenGraph.analyzeDocument(analyzer, field, text).getTokensByPosition().values().stream()
        .flatMap(List::stream)
        .toList();
  }

  private static boolean hasSynonyms(Analyzer analyzer) {
    ChainAnalyzer chain = ShingleAnalyzer.findChain(analyzer);
    return chain != null && chain.hasSynonyms();
  }
}
