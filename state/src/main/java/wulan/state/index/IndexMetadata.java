package wulan.state.index;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.runtime.IndexUuid;
import wulan.runtime.codec.Since;
import wulan.state.job.IndexSwap;
import wulan.state.mapping.Mapping;
import wulan.state.settings.Settings;

/**
 * The definition of an index. The instance changes only when the definition does, so derived
 * objects can be cached by its identity. Setting keys start with {@code index.}.
 *
 * @param analysisVersion the rules by which values become tokens and dates. An index keeps the
 *     version that it was created with, so that its queries agree with all of its indexed terms
 * @param swap the index's part in a live reindex, or null
 * @param hasOnlyStampedRecords whether no live reindex can have given the index a record of format
 *     version 3. False if that is unknown
 */
public record IndexMetadata(
    IndexUuid uuid,
    String name,
    int shardCount,
    int replicaCount,
    Settings settings,
    Mapping mapping,
    SortedMap<String, Alias> aliases,
    @Since(value = 2, defaultValue = "1") int analysisVersion,
    @Since(2) @Nullable IndexSwap swap,
    @Since(value = 5, droppable = true) boolean hasOnlyStampedRecords) {
  /**
   * Version n needs format version n. In version 1, the {@code unique} filter leaves position gaps.
   * docs/reference/earlier-releases.md lists what the later versions change.
   */
  public static final int LATEST_ANALYSIS_VERSION = 5;

  private static final int FIRST_VERSION_WITH_STAMPS = 4;

  /** Defines a new index. */
  public IndexMetadata(
      IndexUuid uuid,
      String name,
      int shardCount,
      int replicaCount,
      Settings settings,
      Mapping mapping,
      SortedMap<String, Alias> aliases) {
    this(uuid, name, shardCount, replicaCount, settings, mapping, aliases, LATEST_ANALYSIS_VERSION);
  }

  /** Defines an index that has no part in a live reindex. */
  public IndexMetadata(
      IndexUuid uuid,
      String name,
      int shardCount,
      int replicaCount,
      Settings settings,
      Mapping mapping,
      SortedMap<String, Alias> aliases,
      int analysisVersion) {
    this(
        uuid,
        name,
        shardCount,
        replicaCount,
        settings,
        mapping,
        aliases,
        analysisVersion,
        null,
        false);
  }

  public IndexMetadata withSwap(@Nullable IndexSwap newSwap) {
    return new IndexMetadata(
        uuid,
        name,
        shardCount,
        replicaCount,
        settings,
        mapping,
        aliases,
        analysisVersion,
        newSwap,
        hasOnlyStampedRecords);
  }

  public IndexMetadata withOnlyStampedRecords(boolean isKnown) {
    return new IndexMetadata(
        uuid,
        name,
        shardCount,
        replicaCount,
        settings,
        mapping,
        aliases,
        analysisVersion,
        swap,
        isKnown);
  }

  public IndexMetadata withBlock(IndexBlock block) {
    return new IndexMetadata(
        uuid,
        name,
        shardCount,
        replicaCount,
        settings.withSetting(block.getKey(), true),
        mapping,
        aliases,
        analysisVersion,
        swap,
        hasOnlyStampedRecords);
  }

  /** {@code newSettings} must have the same numbers of shards and replicas. */
  public IndexMetadata withSettings(Settings newSettings) {
    return new IndexMetadata(
        uuid,
        name,
        shardCount,
        replicaCount,
        newSettings,
        mapping,
        aliases,
        analysisVersion,
        swap,
        hasOnlyStampedRecords);
  }

  public IndexMetadata withReplicaCount(int count) {
    Settings newSettings = settings.withSetting(IndexSettings.REPLICA_COUNT.key(), count);
    return new IndexMetadata(
        uuid,
        name,
        shardCount,
        count,
        newSettings,
        mapping,
        aliases,
        analysisVersion,
        swap,
        hasOnlyStampedRecords);
  }

  public IndexMetadata withName(String newName) {
    return new IndexMetadata(
        uuid,
        newName,
        shardCount,
        replicaCount,
        settings,
        mapping,
        aliases,
        analysisVersion,
        swap,
        hasOnlyStampedRecords);
  }

  public IndexMetadata withMapping(Mapping newMapping) {
    return new IndexMetadata(
        uuid,
        name,
        shardCount,
        replicaCount,
        settings,
        newMapping,
        aliases,
        analysisVersion,
        swap,
        hasOnlyStampedRecords);
  }

  public IndexMetadata withAliases(SortedMap<String, Alias> newAliases) {
    return new IndexMetadata(
        uuid,
        name,
        shardCount,
        replicaCount,
        settings,
        mapping,
        newAliases,
        analysisVersion,
        swap,
        hasOnlyStampedRecords);
  }

  /** Returns how many shard copies the index should have. */
  public int getCopyCount() {
    return shardCount * (1 + replicaCount);
  }

  /**
   * Returns whether a new index with this definition can analyze differently, or be refused.
   * Version 5 changes only the filter type {@code synonym}, and the filters that can follow
   * synonyms.
   */
  public boolean hasOutdatedAnalysis() {
    return analysisVersion < 4
        || (analysisVersion == 4
            && (definesFlatSynonyms(settings.values()) || renumbersSynonymGraphs()));
  }

  /** Returns whether an analyzer has {@code shingle} or {@code unique} after a synonym graph. */
  private boolean renumbersSynonymGraphs() {
    String prefix = IndexSettings.ANALYSIS.key() + "analyzer.";
    return settings.values().subMap(prefix, prefix + Character.MAX_VALUE).entrySet().stream()
        .filter(entry -> entry.getKey().endsWith(".filter"))
        .map(Map.Entry::getValue)
        .anyMatch(
            filters ->
                (filters.isArray() ? filters.valueStream() : Stream.of(filters))
                    .flatMap(names -> Settings.splitList(names.asText()).stream())
                    .map(this::resolveFilterType)
                    .dropWhile(type -> !type.equals("synonym_graph"))
                    .anyMatch(type -> type.equals("shingle") || type.equals("unique")));
  }

  private String resolveFilterType(String name) {
    JsonNode type =
        settings.values().get(IndexSettings.ANALYSIS.key() + "filter." + name + ".type");
    return type == null ? name : type.asText();
  }

  /** Returns whether {@code settingValues} define a filter of the type {@code synonym}. */
  public static boolean definesFlatSynonyms(Map<String, JsonNode> settingValues) {
    return settingValues.entrySet().stream()
        .anyMatch(
            entry ->
                entry.getKey().startsWith(IndexSettings.ANALYSIS.key())
                    && entry.getKey().endsWith(".type")
                    && entry.getValue().asText().equals("synonym"));
  }

  /** An index has the analysis version of the format version in which it was created. */
  public boolean precedesStamps() {
    return analysisVersion < FIRST_VERSION_WITH_STAMPS;
  }
}
