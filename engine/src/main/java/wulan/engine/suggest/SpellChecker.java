package wulan.engine.suggest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import org.apache.lucene.search.spell.JaroWinklerDistance;
import org.apache.lucene.search.spell.LevenshteinDistance;
import org.apache.lucene.search.spell.LuceneLevenshteinDistance;
import org.apache.lucene.search.spell.NGramDistance;
import org.apache.lucene.util.BytesRef;
import wulan.api.suggest.SpellingOptions;
import wulan.api.suggest.SpellingOptions.Mode;
import wulan.api.suggest.Suggestion;
import wulan.api.suggest.Suggestion.Option;
import wulan.engine.index.FuzzyMatcher;
import wulan.engine.suggest.FieldDictionary.SimilarTerm;

/**
 * Finds the corrections of a word. On a shard without deleted documents, they are those of Lucene's
 * {@code DirectSpellChecker}, which builds two sets of automata for each word and shard.
 */
record SpellChecker(FieldDictionary dictionary, SpellingOptions options) {
  /**
   * {@code editSimilarity} decides which terms are inspected, and the option's score ranks them.
   */
  private record Candidate(SimilarTerm term, float editSimilarity, Option option) {}

  /** The time to compare two words grows with the square of their length. */
  private static final int MAX_WORD_LENGTH = 62;

  private static final Comparator<Candidate> WORST_FIRST =
      Comparator.<Candidate>comparingDouble(candidate -> candidate.option.score())
          .thenComparing(candidate -> candidate.term.term(), Comparator.reverseOrder());

  /**
   * Returns the best {@code size} corrections that are in more than {@code minDocCount} documents.
   */
  List<Option> findCorrections(String word, int size, long minDocCount) throws IOException {
    int length = word.codePointCount(0, word.length());
    if (length < options.minWordLength() || length > MAX_WORD_LENGTH) {
      return List.of();
    }
    long docCount = dictionary.countDocuments(word);
    if ((options.mode() == Mode.MISSING && docCount > 0)
        || docCount > Math.ceil(toDocCount(options.maxTermFrequency()))) {
      return List.of();
    }
    long rareDocCount =
        Math.max(
            Math.max(minDocCount, options.mode() == Mode.POPULAR ? docCount : 0),
            (long) toDocCount(options.minDocFrequency()) - (options.minDocFrequency() < 1 ? 1 : 0));
    List<Candidate> candidates = new ArrayList<>();
    for (SimilarTerm term : findSimilarTerms(word).values()) {
      if (term.docCount() > rareDocCount) {
        String text = term.term().utf8ToString();
        float similarity =
            1 - (float) term.editCount() / Math.min(length, text.codePointCount(0, text.length()));
        float score = computeScore(word, text, similarity);
        if (score >= options.accuracy()) {
          candidates.add(
              new Candidate(
                  term, similarity, new Option(text, score, term.docCount(), null, null)));
        }
      }
    }
    return inspectCandidates(word, candidates, (long) size * options.maxInspections()).stream()
        .map(Candidate::option)
        .sorted(Suggestion.getOptionOrder(options.sortsByFrequency()))
        .limit(size)
        .toList();
  }

  /** Converts a frequency that can be a share of the shard's documents. */
  float toDocCount(float frequency) {
    return frequency >= 1 ? frequency : frequency * dictionary.getShardDocCount();
  }

  /** A term that is two edits away shares at least the first character. */
  private Map<BytesRef, SimilarTerm> findSimilarTerms(String word) throws IOException {
    int prefixLength = Math.max(options.prefixLength(), options.maxEdits() - 1);
    BytesRef bytes = new BytesRef(word);
    Map<BytesRef, SimilarTerm> terms =
        dictionary.findSimilarTerms(
            new FuzzyMatcher(bytes, options.maxEdits(), prefixLength, true));
    if (prefixLength > options.prefixLength()) {
      terms.putAll(dictionary.findSimilarTerms(new FuzzyMatcher(bytes, 1, 0, true)));
    }
    return terms;
  }

  private float computeScore(String word, String text, float editSimilarity) {
    return switch (options.distance()) {
      case INTERNAL -> editSimilarity;
      case DAMERAU_LEVENSHTEIN -> new LuceneLevenshteinDistance().getDistance(word, text);
      case LEVENSHTEIN -> new LevenshteinDistance().getDistance(word, text);
      case JARO_WINKLER -> new JaroWinklerDistance().getDistance(word, text);
      case NGRAM -> new NGramDistance().getDistance(word, text);
    };
  }

  /** Terms with two edits count only if fewer than {@code inspectedCount} have one. */
  private static Set<Candidate> inspectCandidates(
      String word, List<Candidate> candidates, long inspectedCount) {
    candidates.sort(Comparator.comparing(candidate -> candidate.term.term()));
    Set<Candidate> inspected = new HashSet<>(selectCandidates(candidates, 1, inspectedCount));
    if (inspected.size() < inspectedCount) {
      candidates.removeIf(
          candidate ->
              !candidate.option.text().startsWith(Character.toString(word.codePointAt(0))));
      inspected.addAll(selectCandidates(candidates, 2, inspectedCount));
    }
    return inspected;
  }

  /** In the order of the terms, one replaces the worst so far if its edits allow a higher score. */
  private static Collection<Candidate> selectCandidates(
      List<Candidate> candidates, int maxEdits, long count) {
    PriorityQueue<Candidate> worstFirst = new PriorityQueue<>(WORST_FIRST);
    for (Candidate candidate : candidates) {
      if (candidate.term.editCount() <= maxEdits
          && (worstFirst.size() < count
              || candidate.editSimilarity > worstFirst.element().option.score())) {
        worstFirst.add(candidate);
        if (worstFirst.size() > count) {
          worstFirst.remove();
        }
      }
    }
    return worstFirst;
  }
}
