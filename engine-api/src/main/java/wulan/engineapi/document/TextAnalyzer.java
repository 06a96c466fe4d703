package wulan.engineapi.document;

import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;
import wulan.api.document.AnalyzeRequest;
import wulan.state.index.IndexMetadata;

/** Shows how text is analyzed. CPU-bound and thread-safe. */
@FunctionalInterface
public interface TextAnalyzer {
  /**
   * Returns the response of {@code _analyze}, or throws a 400. Without an index, only built-in
   * components exist.
   */
  JsonNode analyzeText(@Nullable IndexMetadata index, AnalyzeRequest request);
}
