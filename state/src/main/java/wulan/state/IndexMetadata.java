package wulan.state;

import java.util.SortedMap;
import wulan.runtime.IndexUuid;
import wulan.runtime.codec.Since;
import wulan.state.mapping.Mapping;

/**
 * The definition of an index. The instance changes only when the definition does, so derived
 * objects can be cached by its identity. Setting keys start with {@code index.}.
 *
 * @param analysisVersion the rules by which analysis components make tokens. An index keeps the
 *     version that it was created with, so that its queries agree with all of its indexed terms
 */
public record IndexMetadata(
    IndexUuid uuid,
    String name,
    int shardCount,
    int replicaCount,
    Settings settings,
    Mapping mapping,
    SortedMap<String, Alias> aliases,
    @Since(value = 2, defaultValue = "1") int analysisVersion) {
  /** In version 1, that of release 0.1.0, the {@code unique} filter leaves position gaps. */
  public static final int LATEST_ANALYSIS_VERSION = 2;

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

  public IndexMetadata withMapping(Mapping newMapping) {
    return new IndexMetadata(
        uuid, name, shardCount, replicaCount, settings, newMapping, aliases, analysisVersion);
  }

  public IndexMetadata withAliases(SortedMap<String, Alias> newAliases) {
    return new IndexMetadata(
        uuid, name, shardCount, replicaCount, settings, mapping, newAliases, analysisVersion);
  }

  /** Returns how many shard copies the index should have. */
  public int getCopyCount() {
    return shardCount * (1 + replicaCount);
  }
}
