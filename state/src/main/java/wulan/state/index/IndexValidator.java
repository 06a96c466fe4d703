package wulan.state.index;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks what only the engine can: analyzers, the index sort and alias filters. Thread-safe. */
@FunctionalInterface
public interface IndexValidator {
  /** Throws a 400 if a shard could not be opened with {@code index}. */
  void validateIndex(IndexMetadata index);

  /** Returns why a search of {@code index} would refuse an alias's {@code filter}, or null. */
  default @Nullable String findFilterProblem(IndexMetadata index, JsonNode filter) {
    return null;
  }

  /**
   * Returns how {@code destination} would read a valid {@code filter} by other rules than {@code
   * source}, or null.
   *
   * @param isRestore whether {@code destination} is a snapshot, whose documents differ in any case
   */
  default @Nullable String findFilterChange(
      IndexMetadata source, IndexMetadata destination, JsonNode filter, boolean isRestore) {
    return null;
  }

  /**
   * Throws a 400 if the analysis of {@code updated} exceeds a limit in a new component, or in
   * total.
   */
  default void checkAnalysisChange(IndexMetadata previous, IndexMetadata updated) {}

  /**
   * Returns the slow part of {@link #validateIndex}, or null if it has none. That part is not
   * repeated while its result is reachable. Both it and this method can throw a 400.
   *
   * @param newAnalysis whether the analysis of {@code index} is subject to the limits of a new one
   */
  default @Nullable Supplier<?> findPreparation(IndexMetadata index, boolean newAnalysis) {
    return null;
  }
}
