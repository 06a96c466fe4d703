package wulan.api.suggest;

import wulan.runtime.codec.TypeId;

/**
 * Which terms of a field are corrections of a word. A frequency below 1 is a share of the shard's
 * documents, and any other one a number of documents.
 *
 * @param accuracy the lowest similarity of a correction
 * @param maxInspections how many times the requested number of terms is ranked by {@code distance}
 * @param maxTermFrequency a more frequent word is not corrected
 * @param minDocFrequency a correction is more frequent than this
 */
public record SpellingOptions(
    Mode mode,
    float accuracy,
    boolean sortsByFrequency,
    Distance distance,
    int maxEdits,
    int maxInspections,
    float maxTermFrequency,
    int prefixLength,
    int minWordLength,
    float minDocFrequency) {
  public enum Mode {
    /** Corrects only a word that the field lacks. */
    @TypeId(0)
    MISSING,
    /** Suggests only terms that are more frequent than the word. */
    @TypeId(1)
    POPULAR,
    @TypeId(2)
    ALWAYS
  }

  public enum Distance {
    @TypeId(0)
    INTERNAL,
    @TypeId(1)
    DAMERAU_LEVENSHTEIN,
    @TypeId(2)
    LEVENSHTEIN,
    @TypeId(3)
    JARO_WINKLER,
    @TypeId(4)
    NGRAM
  }
}
