package wulan.engine.suggest;

import java.util.Comparator;

/**
 * One choice for a position of a phrase.
 *
 * @param occurrenceCount how often the generator's field has it
 * @param similarity to the word of the text; 1 for that word itself
 * @param rank decides which choices of a position are kept
 */
record Word(String text, long occurrenceCount, double similarity, double rank, boolean isOriginal) {
  static final Comparator<Word> BEST_FIRST =
      Comparator.comparingDouble(Word::rank).reversed().thenComparing(Word::text);
}
