package wulan.master.metadata;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import wulan.runtime.WulanException;
import wulan.state.index.IndexBlock;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexSettings;
import wulan.state.job.IndexSwap;
import wulan.state.mapping.FieldMapping;
import wulan.state.settings.Settings;

/** Decides which settings can change on an existing index. */
final class IndexSettingsUpdate {
  private static final List<String> COMPONENT_KINDS = List.of("tokenizer", "filter", "char_filter");

  private IndexSettingsUpdate() {}

  /** Returns {@code metadata} with {@code changes}, or throws a 400. */
  static IndexMetadata applyChanges(
      IndexMetadata metadata, Settings changes, boolean preserveExisting) {
    IndexSettings.REGISTRY.validateSettings(changes);
    Settings previous = metadata.settings();
    Settings updated = previous.applyChanges(changes);
    if (preserveExisting) {
      updated = updated.applyChanges(previous);
    }
    Set<String> indexTimePrefixes = listIndexTimePrefixes(metadata);
    Set<String> keys = new TreeSet<>(previous.values().keySet());
    keys.addAll(updated.values().keySet());
    for (String key : keys) {
      if (Objects.equals(previous.values().get(key), updated.values().get(key))) {
        continue;
      }
      if (!key.startsWith(IndexBlock.KEY_PREFIX)) {
        IndexBlock.READ_ONLY.checkNotSet(metadata);
      }
      if (!IndexSettings.REGISTRY.getSetting(key).dynamic()) {

        throw WulanException.createIllegalArgument(
            "Can't update non dynamic settings [[%s]] for open indices [[%s/%s]]"
                .formatted(key, metadata.name(), metadata.uuid()));
      }
      if (key.startsWith(IndexSettings.ANALYSIS.key())
          || key.equals(IndexSettings.DEFAULT_FIELD.key())) {
        IndexSwap.checkDefinitionChange(metadata, "the setting [" + key + "]");
      }
      if (indexTimePrefixes.stream().anyMatch(key::startsWith)) {
        throw WulanException.createIllegalArgument(
            ("Can't update setting [%s] of index [%s], because a mapped field is indexed with it."
                    + " Only analysis that is unused or used as a search_analyzer can change")
                .formatted(key, metadata.name()));
      }
    }
    IndexSettings.checkRequiredCopyCount(updated);
    int replicaCount = IndexSettings.REPLICA_COUNT.getValue(updated);
    return new IndexMetadata(
        metadata.uuid(),
        metadata.name(),
        metadata.shardCount(),
        replicaCount,
        updated.withSetting(IndexSettings.REPLICA_COUNT.key(), replicaCount),
        metadata.mapping(),
        metadata.aliases(),
        metadata.analysisVersion(),
        // An index that takes writes again no longer sends them to the one that replaced it.
        IndexSwap.hasPhase(metadata, IndexSwap.Phase.REPLACED)
                && !IndexBlock.setsWriteBlock(updated)
            ? null
            : metadata.swap(),
        metadata.hasOnlyStampedRecords());
  }

  /**
   * Returns the key prefixes of the analysis definitions that produce indexed terms. Copies apply a
   * settings change at different sequence numbers, so changing one would make them diverge.
   */
  private static Set<String> listIndexTimePrefixes(IndexMetadata metadata) {
    Set<String> prefixes = new TreeSet<>();
    metadata.mapping().fields().values().stream()
        .map(IndexSettingsUpdate::findAnalyzerPrefix)
        .filter(Objects::nonNull)
        .forEach(prefixes::add);
    for (String analyzerPrefix : List.copyOf(prefixes)) {
      for (String kind : COMPONENT_KINDS) {
        // The name of the one tokenizer is not split.
        for (String name :
            kind.equals("tokenizer")
                ? metadata.settings().getList(analyzerPrefix + kind)
                : metadata.settings().getCommaSeparatedList(analyzerPrefix + kind)) {
          prefixes.add(formatPrefix(kind, name));
          // The branches of a multiplexer name further filters.
          for (String branch : metadata.settings().getList(formatPrefix(kind, name) + "filters")) {
            Settings.splitList(branch).forEach(filter -> prefixes.add(formatPrefix(kind, filter)));
          }
        }
      }
    }
    return prefixes;
  }

  /** Returns the key prefix of the analyzer or normalizer that indexes {@code field}, or null. */
  private static @Nullable String findAnalyzerPrefix(FieldMapping field) {
    return switch (field.type()) {
      case TEXT ->
          formatPrefix(
              "analyzer", Objects.requireNonNullElse(field.findString("analyzer"), "default"));
      case KEYWORD -> {
        String normalizer = field.findString("normalizer");
        yield normalizer == null ? null : formatPrefix("normalizer", normalizer);
      }
      case LONG,
          INTEGER,
          SHORT,
          BYTE,
          DOUBLE,
          FLOAT,
          HALF_FLOAT,
          BOOLEAN,
          DATE,
          IP,
          BINARY,
          GEO_POINT,
          OBJECT,
          NESTED,
          ALIAS,
          KNN_VECTOR ->
          null;
    };
  }

  private static String formatPrefix(String kind, String name) {
    return IndexSettings.ANALYSIS.key() + kind + "." + name + ".";
  }
}
