package wulan.engine.document;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import org.jspecify.annotations.Nullable;
import wulan.engine.analysis.AnalysisSettings;
import wulan.engine.analysis.IndexAnalyzers;
import wulan.runtime.regex.StepBudget;
import wulan.state.index.IndexMetadata;
import wulan.state.settings.Settings;

/**
 * The schemas of a node's indices. Thread-safe. An entry lives as long as its metadata instance.
 */
public final class IndexSchemas {
  private final LoadingCache<AnalysisSettings, IndexAnalyzers> analyzers =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .weakValues()
          .build(
              settings ->
                  StepBudget.runInStoredScope(
                      StepBudget.Origin.STORED, () -> new IndexAnalyzers(settings)));
  private final LoadingCache<IndexMetadata, IndexSchema> schemas =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().build(this::createSchema);

  /**
   * Returns the schema of {@code index}. Throws a 400 only for metadata that was never validated.
   */
  public IndexSchema getSchema(IndexMetadata index) {
    return schemas.get(index);
  }

  /** Without {@code index}, returns the built-in analyzers. */
  IndexAnalyzers getAnalyzers(@Nullable IndexMetadata index) {
    return analyzers.get(
        index == null
            ? AnalysisSettings.parseSettings(Settings.EMPTY, IndexMetadata.LATEST_ANALYSIS_VERSION)
            : AnalysisSettings.parseSettings(index.settings(), index.analysisVersion()));
  }

  /** Returns whether {@link #getAnalyzers} would have to build configured components. */
  boolean needsBuild(AnalysisSettings settings) {
    return !settings.definitions().isEmpty() && analyzers.getIfPresent(settings) == null;
  }

  /** Returns a schema that is not cached. */
  IndexSchema createSchema(IndexMetadata index) {
    return new IndexSchema(index.mapping(), index.settings(), getAnalyzers(index));
  }
}
