package wulan.coordinator.search;

import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The BM25 inputs of a query's fields and terms, summed over shards. */
public record ScoreStatistics(Map<String, FieldCounts> fields, Map<FieldTerm, TermCounts> terms) {

  /** A term of a field; {@code term} has one character for each byte. */
  public record FieldTerm(String field, String term) {
    public static FieldTerm createTerm(String field, byte[] bytes, int offset, int length) {
      return new FieldTerm(field, new String(bytes, offset, length, StandardCharsets.ISO_8859_1));
    }

    /**
     * Returns the key of what blending, as in a fuzzy query, adds to the document frequency of this
     * term. It is no key of a term, because no path has an empty segment.
     */
    public FieldTerm toBlendingKey() {
      return new FieldTerm(field + "..blended", term);
    }
  }

  public record FieldCounts(long maxDoc, long docCount, long sumTotalTermFreq, long sumDocFreq) {
    FieldCounts addCounts(FieldCounts other) {
      return new FieldCounts(
          maxDoc + other.maxDoc,
          docCount + other.docCount,
          sumTotalTermFreq + other.sumTotalTermFreq,
          sumDocFreq + other.sumDocFreq);
    }
  }

  public record TermCounts(long docFreq, long totalTermFreq) {
    TermCounts addCounts(TermCounts other) {
      return new TermCounts(docFreq + other.docFreq, totalTermFreq + other.totalTermFreq);
    }
  }

  /**
   * Returns the counts that a plain or a {@code blended} occurrence of {@code term} scores with.
   */
  public @Nullable TermCounts findCounts(FieldTerm term, boolean blended) {
    TermCounts counts = terms.get(term);
    TermCounts added = blended ? terms.get(term.toBlendingKey()) : null;
    return counts == null || added == null ? counts : counts.addCounts(added);
  }

  /** Returns the sum of the statistics of disjoint sets of shards. */
  public static ScoreStatistics sumStatistics(List<ScoreStatistics> parts) {
    ScoreStatistics sum = new ScoreStatistics(new LinkedHashMap<>(), new LinkedHashMap<>());
    for (ScoreStatistics part : parts) {
      part.fields.forEach(
          (field, counts) -> sum.fields.merge(field, counts, FieldCounts::addCounts));
      part.terms.forEach((term, counts) -> sum.terms.merge(term, counts, TermCounts::addCounts));
    }
    return sum;
  }
}
