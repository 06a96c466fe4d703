package wulan.state;

import java.util.SortedMap;
import wulan.runtime.IndexUuid;
import wulan.state.mapping.Mapping;

/**
 * The definition of an index. The instance changes only when the definition does, so derived
 * objects can be cached by its identity. Setting keys start with {@code index.}.
 */
public record IndexMetadata(
    IndexUuid uuid,
    String name,
    int shardCount,
    int replicaCount,
    Settings settings,
    Mapping mapping,
    SortedMap<String, Alias> aliases) {
  public IndexMetadata withMapping(Mapping newMapping) {
    return new IndexMetadata(uuid, name, shardCount, replicaCount, settings, newMapping, aliases);
  }

  public IndexMetadata withAliases(SortedMap<String, Alias> newAliases) {
    return new IndexMetadata(uuid, name, shardCount, replicaCount, settings, mapping, newAliases);
  }

  /** Returns how many shard copies the index should have. */
  public int getCopyCount() {
    return shardCount * (1 + replicaCount);
  }
}
