package wulan.api.suggest;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Query;
import wulan.runtime.codec.TypeId;

/**
 * One named entry of a search's {@code suggest}.
 *
 * @param analyzer null for the search analyzer of {@code field}
 * @param shardSize the most options of one entry that a shard returns
 */
public record Suggester(
    String name,
    String text,
    String field,
    @Nullable String analyzer,
    int size,
    int shardSize,
    Kind kind) {
  public sealed interface Kind {}

  /** Corrects each token of the text by itself. */
  @TypeId(1)
  public record Term(SpellingOptions options) implements Kind {}

  /**
   * Corrects the whole text, by an n-gram model of the field's shingles.
   *
   * @param gramSize 0 for the largest shingle of the analyzer
   * @param maxErrors the most corrected words; below 1, their share
   * @param confidence a correction scores more than this many times the text itself
   * @param tokenLimit a text with this many words is not corrected
   * @param preTag null unless the corrected words are highlighted
   */
  @TypeId(2)
  public record Phrase(
      List<Generator> generators,
      Smoothing smoothing,
      int gramSize,
      float realWordErrorLikelihood,
      float confidence,
      float maxErrors,
      String separator,
      boolean forcesUnigrams,
      int tokenLimit,
      @Nullable String preTag,
      @Nullable String postTag,
      @Nullable Collation collation)
      implements Kind {}

  /**
   * Finds {@code size} corrections of a word. The filters are analyzers of it and of each result.
   */
  public record Generator(
      String field,
      int size,
      SpellingOptions options,
      @Nullable String preFilter,
      @Nullable String postFilter) {}

  /** How the model estimates the probability of an n-gram that the field lacks. */
  public sealed interface Smoothing {}

  @TypeId(1)
  public record StupidBackoff(double discount) implements Smoothing {}

  @TypeId(2)
  public record Laplace(double alpha) implements Smoothing {}

  /** The weights add up to 1. */
  @TypeId(3)
  public record LinearInterpolation(double unigramWeight, double bigramWeight, double trigramWeight)
      implements Smoothing {}

  /**
   * Tests each correction with a query, in whose strings it replaces {@link #PLACEHOLDER}.
   *
   * @param keepsMismatches whether a correction without a match is marked instead of removed
   */
  public record Collation(Query query, boolean keepsMismatches) {
    public static final String PLACEHOLDER = "{{suggestion}}";
  }
}
