package wulan.master.metadata;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wulan.master.DeferredRequestException;
import wulan.master.MasterContext;
import wulan.runtime.Problems;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexSettings;
import wulan.state.index.IndexValidator;
import wulan.state.settings.Settings;

/** Validates the index of a request, and keeps the building of its analyzers off the state loop. */
final class IndexValidation {
  /** Lets the swap of an alias take one batch. */
  static final int MAX_INLINE_INDEX_COUNT = 2;

  private IndexValidation() {}

  /** As {@link MasterContext#computeInBackground}, but inline for few {@code indices}. */
  static <T> List<T> computeForEach(
      MasterContext context, List<IndexMetadata> indices, Function<IndexMetadata, T> function) {
    return indices.size() <= MAX_INLINE_INDEX_COUNT
        ? indices.stream().map(function).toList()
        : context.computeInBackground(indices, function);
  }

  /**
   * Throws a 400 or a {@link DeferredRequestException}. The limits of analysis apply only if it
   * differs from that of {@code previous}, which is null for a new index.
   */
  static void validateChange(
      IndexValidator validator, @Nullable IndexMetadata previous, IndexMetadata updated) {
    if (previous != null
        && !selectAnalysis(previous.settings()).equals(selectAnalysis(updated.settings()))) {
      validator.checkAnalysisChange(previous, updated);
    }
    Supplier<?> preparation = validator.findPreparation(updated, previous == null);
    if (preparation != null) {
      throw new DeferredRequestException(preparation);
    }
    validator.validateIndex(updated);
  }

  /**
   * As {@link #validateChange} for a new {@code index}; a 400 also names the earlier {@code
   * problems}.
   */
  static void validateNewIndex(IndexValidator validator, IndexMetadata index, Problems problems) {
    if (problems.isEmpty()) {
      validateChange(validator, null, index);
      return;
    }
    // The request fails in any case, so the rest of the validation is its preparation.
    throw new DeferredRequestException(
        () -> {
          problems.runCheck(
              () ->
                  DeferredRequestException.runWithPreparations(
                      () -> {
                        validateChange(validator, null, index);
                        return index;
                      }));
          problems.throwIfAny();
          return index;
        });
  }

  static Map<String, ?> selectAnalysis(Settings settings) {
    String prefix = IndexSettings.ANALYSIS.key();
    return settings.values().subMap(prefix, prefix + Character.MAX_VALUE);
  }
}
