package wulan.engine.suggest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.suggest.SpellingOptions;
import wulan.api.suggest.Suggester;
import wulan.api.suggest.Suggestion;
import wulan.engine.analysis.IndexAnalyzers;
import wulan.engine.analysis.NamedAnalyzer;

/** One {@code direct_generator} of a phrase suggester, on one shard. */
final class WordGenerator {
  private final Suggester.Generator request;
  private final FieldDictionary dictionary;
  private final SpellChecker checker;
  private final long tokenCount;
  private final double realWordLikelihood;
  private final @Nullable NamedAnalyzer preFilter;
  private final @Nullable NamedAnalyzer postFilter;

  WordGenerator(
      Suggester.Generator request,
      FieldDictionary dictionary,
      IndexAnalyzers analyzers,
      double realWordLikelihood)
      throws IOException {
    this.request = request;
    this.dictionary = dictionary;
    this.realWordLikelihood = realWordLikelihood;
    checker = new SpellChecker(dictionary, request.options());
    tokenCount = dictionary.countTokens();
    preFilter = request.preFilter() == null ? null : analyzers.getAnalyzer(request.preFilter());
    postFilter = request.postFilter() == null ? null : analyzers.getAnalyzer(request.postFilter());
  }

  boolean hasTerms() {
    return tokenCount > 0;
  }

  /** Returns a word of the text, or a synonym of one. */
  Word createWord(String text, double similarity, boolean isOriginal) throws IOException {
    long occurrenceCount = dictionary.countOccurrences(applyPreFilter(text));
    return new Word(
        text, occurrenceCount, similarity, computeRank(occurrenceCount, similarity), isOriginal);
  }

  long countDocuments(String text) throws IOException {
    return dictionary.countDocuments(applyPreFilter(text));
  }

  /** {@code docCount} is the number of documents with {@code text}, by the first generator. */
  List<Word> findCorrections(String text, long docCount) throws IOException {
    List<Word> words = new ArrayList<>();
    for (Suggestion.Option option :
        checker.findCorrections(
            applyPreFilter(text), request.size(), computeMinDocCount(docCount))) {
      long occurrenceCount = dictionary.countOccurrences(option.text());
      double rank = computeRank(occurrenceCount, option.score());
      if (postFilter == null) {
        words.add(new Word(option.text(), occurrenceCount, option.score(), rank, false));
        continue;
      }
      for (AnalyzedToken token :
          AnalyzedToken.analyzeText(postFilter, request.field(), option.text())) {
        boolean isUnchanged = token.positionIncrement() > 0 && token.text().equals(option.text());
        words.add(
            new Word(
                token.text(),
                occurrenceCount,
                isUnchanged ? option.score() : realWordLikelihood,
                rank,
                false));
      }
    }
    return words;
  }

  /** A word that the field has is replaced only by a term that is far more frequent. */
  private long computeMinDocCount(long docCount) {
    if (docCount == 0 || request.options().mode() == SpellingOptions.Mode.ALWAYS) {
      return 0;
    }
    long excessCount = docCount - (long) checker.toDocCount(request.options().minDocFrequency());
    return excessCount <= 0
        ? 0
        : Math.round(docCount * 2 * Math.log((double) excessCount) / Math.log(5) + 1);
  }

  private double computeRank(long occurrenceCount, double similarity) {
    return similarity * (occurrenceCount + 1.0) / (tokenCount + 1.0);
  }

  private String applyPreFilter(String text) throws IOException {
    List<AnalyzedToken> tokens =
        preFilter == null ? List.of() : AnalyzedToken.analyzeText(preFilter, request.field(), text);
    return tokens.isEmpty() ? text : tokens.getLast().text();
  }
}
