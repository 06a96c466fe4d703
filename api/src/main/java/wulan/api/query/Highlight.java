package wulan.api.query;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.codec.TypeId;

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
    @TypeId(0)
    UNIFIED,
    @TypeId(1)
    PLAIN,
    @TypeId(2)
    FVH
  }

  /** How the plain highlighter splits text: {@code SPAN} keeps a phrase in one fragment. */
  public enum Fragmenter {
    @TypeId(0)
    SPAN,
    @TypeId(1)
    SIMPLE
  }

  public enum BoundaryScanner {
    /** The default, which the unified type treats as {@code SENTENCE}. */
    @TypeId(0)
    CHARS,
    @TypeId(1)
    SENTENCE,
    @TypeId(2)
    WORD
  }
}
