package wulan.engineapi.document;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import wulan.state.index.IndexMetadata;

/** Computes the terms of a source's text and keyword fields. CPU-bound and thread-safe. */
@FunctionalInterface
public interface TermVectorAnalyzer {
  /** One occurrence of a term. The offsets count through all values of the field. */
  record Occurrence(int position, int startOffset, int endOffset) {}

  /** {@code vectorOption} is the mapping's {@code term_vector}, which can be {@code no}. */
  record TermVector(
      boolean isKeyword, String vectorOption, SortedMap<String, List<Occurrence>> terms) {}

  /**
   * Returns the vector of each field that has a term, by path.
   *
   * @param patterns empty for the fields whose mapping has a {@code term_vector}
   * @param analyzerNames by field, the analyzers that replace those of the mapping
   * @param maxTokenCount more tokens are a 400
   */
  SortedMap<String, TermVector> analyzeSource(
      IndexMetadata index,
      byte[] source,
      List<String> patterns,
      Map<String, String> analyzerNames,
      int maxTokenCount);
}
