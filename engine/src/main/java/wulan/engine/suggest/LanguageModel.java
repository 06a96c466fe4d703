package wulan.engine.suggest;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import wulan.api.suggest.Suggester;
import wulan.api.suggest.Suggester.Laplace;
import wulan.api.suggest.Suggester.LinearInterpolation;
import wulan.api.suggest.Suggester.StupidBackoff;

/** Estimates the probability of a word after one or two others, from the shingles of one field. */
final class LanguageModel {
  /** Keeps a quotient finite if the counts of two fields disagree. */
  private static final double EPSILON = 1e-11;

  private final FieldDictionary dictionary;
  private final Suggester.Phrase request;
  private final double tokenCount;

  /** The number of distinct live terms is not known, so the number of documents stands for it. */
  private final double vocabularySize;

  LanguageModel(FieldDictionary dictionary, Suggester.Phrase request) throws IOException {
    this.dictionary = dictionary;
    this.request = request;
    tokenCount = (double) dictionary.countTokens();
    vocabularySize = dictionary.getShardDocCount();
  }

  boolean hasTerms() {
    return tokenCount > 0;
  }

  /**
   * Returns the base-10 logarithm of the probability that {@code word} was meant at its position.
   */
  double scoreWord(@Nullable Word secondLast, @Nullable Word last, Word word) throws IOException {
    double probability =
        last == null
            ? scoreUnigram(word)
            : secondLast == null ? scoreBigram(last, word) : scoreTrigram(secondLast, last, word);
    return Math.log10(
        probability
            * (word.similarity() == 1 ? request.realWordErrorLikelihood() : word.similarity()));
  }

  private double scoreUnigram(Word word) throws IOException {
    double alpha = request.smoothing() instanceof Laplace laplace ? laplace.alpha() : 1;
    return (alpha + countShingle(word.text())) / (tokenCount + alpha * vocabularySize);
  }

  private double scoreBigram(Word last, Word word) throws IOException {
    double count = countShingle(last.text(), word.text());
    double lastCount = (double) last.occurrenceCount();
    return switch (request.smoothing()) {
      case StupidBackoff(double discount) ->
          count < 1 ? discount * scoreUnigram(word) : count / (lastCount + EPSILON);
      case Laplace(double alpha) -> (alpha + count) / (lastCount + alpha * vocabularySize);
      case LinearInterpolation weights ->
          weights.bigramWeight() * count / (0.5 + lastCount)
              + weights.unigramWeight() * scoreUnigram(word);
    };
  }

  private double scoreTrigram(Word secondLast, Word last, Word word) throws IOException {
    double bigramCount = countShingle(last.text(), word.text());
    if (bigramCount < 1 && request.smoothing() instanceof StupidBackoff) {
      return scoreBigram(last, word);
    }
    double count = countShingle(secondLast.text(), last.text(), word.text());
    return switch (request.smoothing()) {
      case StupidBackoff(double discount) ->
          count < 1 ? discount * scoreBigram(last, word) : count / (bigramCount + EPSILON);
      case Laplace(double alpha) -> (alpha + count) / (bigramCount + alpha * vocabularySize);
      case LinearInterpolation weights ->
          weights.trigramWeight() * count / (1 + bigramCount) + scoreBigram(last, word);
    };
  }

  private double countShingle(String... words) throws IOException {
    return (double)
        dictionary.countOccurrences(
            words.length == 1 ? words[0] : String.join(request.separator(), words));
  }
}
