package wulan.engineapi.search;

import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The BM25 inputs of a query's fields and terms, summed over shards. For a term, each shard reports
 * the largest counts among its clauses, which is all that release 0.2.0 reports and reads. A term
 * that is blended, as in a fuzzy query, has further entries with differences. Their keys are no
 * keys of terms, because no path has an empty segment.
 */
public record ScoreStatistics(Map<String, FieldCounts> fields, Map<FieldTerm, TermCounts> terms) {

  /** A term of a field; {@code term} has one character for each byte. */
  public record FieldTerm(String field, String term) {
    public static FieldTerm createTerm(String field, byte[] bytes, int offset, int length) {
      return new FieldTerm(field, new String(bytes, offset, length, StandardCharsets.ISO_8859_1));
    }

    /** Returns the key of this term's own counts minus its largest ones. */
    FieldTerm toCorrectionKey() {
      return new FieldTerm(field + "..", term);
    }

    /** Returns the key of this term's counts in the clause {@code clauseId} minus its own. */
    FieldTerm toBlendingKey(String clauseId) {
      return new FieldTerm(field + ".." + clauseId, term);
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

    TermCounts subtractCounts(TermCounts other) {
      return new TermCounts(docFreq - other.docFreq, totalTermFreq - other.totalTermFreq);
    }

    TermCounts computeMaximum(TermCounts other) {
      return new TermCounts(
          Math.max(docFreq, other.docFreq), Math.max(totalTermFreq, other.totalTermFreq));
    }
  }

  /** Records, in the statistics of one shard, a plain occurrence of {@code term}. */
  public void recordTerm(FieldTerm term, TermCounts ownCounts) {
    TermCounts largestCounts = terms.merge(term, ownCounts, TermCounts::computeMaximum);
    terms.replace(term.toCorrectionKey(), ownCounts.subtractCounts(largestCounts));
  }

  /**
   * Records, in the statistics of one shard, that the clause {@code clauseId} blends {@code term}.
   */
  public void recordBlendedTerm(
      FieldTerm term, TermCounts ownCounts, String clauseId, TermCounts blendedCounts) {
    TermCounts largestCounts = terms.merge(term, blendedCounts, TermCounts::computeMaximum);
    terms.put(term.toCorrectionKey(), ownCounts.subtractCounts(largestCounts));
    terms.put(term.toBlendingKey(clauseId), blendedCounts.subtractCounts(ownCounts));
  }

  /**
   * Returns the counts that {@code term} scores with in the blending clause {@code clauseId}, or in
   * a plain clause if that is null.
   */
  public @Nullable TermCounts findCounts(FieldTerm term, @Nullable String clauseId) {
    TermCounts largestCounts = terms.get(term);
    if (largestCounts == null) {
      return null;
    }
    TermCounts ownCounts = addDifference(largestCounts, term.toCorrectionKey());
    return clauseId == null ? ownCounts : addDifference(ownCounts, term.toBlendingKey(clauseId));
  }

  private TermCounts addDifference(TermCounts counts, FieldTerm differenceKey) {
    TermCounts difference = terms.get(differenceKey);
    return difference == null ? counts : counts.addCounts(difference);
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
