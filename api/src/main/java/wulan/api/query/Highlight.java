package wulan.api.query;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@code highlight} section of a search, with the top-level options merged into each field. */
public record Highlight(List<Field> fields) {
  /**
   * @param pattern a field name, which may contain {@code *}
   * @param fragmentCount 0 highlights each whole value
   * @param noMatchSize the length of the leading text that is returned when nothing matches
   * @param query replaces the search's query
   * @param matchedFields further fields with the same text, whose matches are highlighted too
   */
  public record Field(
      String pattern,
      Type type,
      Fragmenter fragmenter,
      List<String> preTags,
      List<String> postTags,
      boolean encodesHtml,
      int fragmentSize,
      int fragmentCount,
      int noMatchSize,
      boolean ordersByScore,
      boolean requiresFieldMatch,
      BoundaryScanner boundaryScanner,
      String boundaryLocale,
      @Nullable Integer maxAnalyzerOffset,
      @Nullable Query query,
      List<String> matchedFields,
      VectorOptions vectorOptions) {
    public String getPreTag() {
      return preTags.getFirst();
    }

    public String getPostTag() {
      return postTags.getFirst();
    }
  }

  /** The options that only the {@code fvh} type reads. */
  public record VectorOptions(
      String boundaryCharacters, int boundaryMaxScan, int fragmentOffset, int phraseLimit) {}

  public enum Type {
    UNIFIED,
    PLAIN,
    FVH
  }

  /** How the plain highlighter splits text: {@code SPAN} keeps a phrase in one fragment. */
  public enum Fragmenter {
    SPAN,
    SIMPLE
  }

  public enum BoundaryScanner {
    /** The default, which the unified type treats as {@code SENTENCE}. */
    CHARS,
    SENTENCE,
    WORD
  }
}
