package wulan.master.metadata;

import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wulan.master.DeferredRequestException;
import wulan.state.IndexMetadata;
import wulan.state.IndexSettings;
import wulan.state.IndexValidator;

/** Validates the index of a request, and keeps the building of its analyzers off the state loop. */
final class IndexValidation {
  private IndexValidation() {}

  /**
   * Throws a 400 or a {@link DeferredRequestException}. The limits of analysis apply only if it
   * differs from that of {@code previous}, which is null for a new index.
   */
  static void validateChange(
      IndexValidator validator, @Nullable IndexMetadata previous, IndexMetadata updated) {
    boolean newAnalysis =
        previous == null || !selectAnalysis(previous).equals(selectAnalysis(updated));
    Supplier<?> preparation = validator.findPreparation(updated, newAnalysis);
    if (preparation != null) {
      throw new DeferredRequestException(preparation);
    }
    validator.validateIndex(updated);
  }

  private static Map<String, ?> selectAnalysis(IndexMetadata index) {
    String prefix = IndexSettings.ANALYSIS.key();
    return index.settings().values().subMap(prefix, prefix + Character.MAX_VALUE);
  }
}
