package wulan.engine.suggest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import wulan.engine.index.Cancellation;
import wulan.runtime.WulanException;

/** Finds the most probable phrases among the combinations of each position's words. Single use. */
final class PhraseSearch {
  record Phrase(double score, Word[] words) {}

  /**
   * The words that are scored in one shard; the combinations are exponential in {@code max_errors}.
   */
  private static final int MAX_STEP_COUNT = 1_000_000;

  private static final Comparator<Phrase> BEST_FIRST =
      Comparator.comparingDouble(Phrase::score)
          .reversed()
          .thenComparing(
              Phrase::words,
              (left, right) -> Arrays.compare(left, right, Comparator.comparing(Word::text)));

  private final LanguageModel model;
  private final int gramSize;

  /** The first word of each position is the original one. */
  private final List<List<Word>> positions;

  private final Word[] path;
  private final PriorityQueue<Phrase> worstFirst = new PriorityQueue<>(BEST_FIRST.reversed());
  private final Cancellation cancellation = Cancellation.getCurrent();
  private int stepCount;
  private double cutoffScore;
  private int size;

  PhraseSearch(LanguageModel model, int gramSize, List<List<Word>> positions) {
    this.model = model;
    this.gramSize = gramSize;
    this.positions = positions;
    path = new Word[positions.size()];
  }

  /** Returns the score of the text itself. */
  double scoreOriginal() throws IOException {
    double logScore = 0;
    for (int position = 0; position < path.length; position++) {
      logScore += appendWord(position, positions.get(position).getFirst());
    }
    return Math.exp(logScore);
  }

  /** Returns the best phrases that score above {@code minScore}, best first. */
  List<Phrase> findBestPhrases(int maxErrorCount, double minScore, int maxPhraseCount)
      throws IOException {
    cutoffScore = minScore;
    size = maxPhraseCount;
    extendPath(0, maxErrorCount, 0);
    List<Phrase> phrases = new ArrayList<>(worstFirst);
    phrases.sort(BEST_FIRST);
    return phrases;
  }

  private void extendPath(int position, int remainingErrorCount, double logScore)
      throws IOException {
    if (position == path.length) {
      offerPhrase(Math.exp(logScore));
      return;
    }
    List<Word> words = positions.get(position);
    for (int i = 0; i < (remainingErrorCount > 0 ? words.size() : 1); i++) {
      extendPath(
          position + 1,
          remainingErrorCount - Integer.signum(i),
          logScore + appendWord(position, words.get(i)));
    }
  }

  private double appendWord(int position, Word word) throws IOException {
    cancellation.countSteps(1);
    if (++stepCount > MAX_STEP_COUNT) {
      throw WulanException.createIllegalArgument(
          "a phrase suggester would score more than "
              + MAX_STEP_COUNT
              + " words; lower its [max_errors] or its generators' [size]");
    }
    path[position] = word;
    int contextLength = Math.min(position, gramSize - 1);
    return model.scoreWord(
        contextLength > 1 ? path[position - 2] : null,
        contextLength > 0 ? path[position - 1] : null,
        word);
  }

  private void offerPhrase(double score) {
    if (score > cutoffScore && (worstFirst.size() < size || score >= worstFirst.element().score)) {
      worstFirst.add(new Phrase(score, path.clone()));
      if (worstFirst.size() > size) {
        worstFirst.remove();
      }
    }
  }
}
