package wulan.state;

import static wulan.state.Setting.ofBytes;
import static wulan.state.Setting.ofInt;

/** Every cluster setting. A key that is not defined here is refused. */
public final class ClusterSettings {
  public static final SettingRegistry REGISTRY = new SettingRegistry();

  // Metadata.
  public static final Setting<Integer> MAX_SHARDS_PER_NODE =
      REGISTRY.register(ofInt("cluster.max_shards_per_node", 1000, 1));

  // Recovery.
  /** The ceiling of the recovery throttle on each node; 0 is no ceiling. */
  public static final Setting<Long> RECOVERY_MAX_BYTES_PER_SECOND =
      REGISTRY.register(ofBytes("indices.recovery.max_bytes_per_sec", "0b"));

  // Search.
  public static final Setting<Integer> MAX_BUCKETS =
      REGISTRY.register(ofInt("search.max_buckets", 65_535, 0));
  public static final Setting<Integer> MAX_CLAUSE_COUNT =
      REGISTRY.register(ofInt("indices.query.bool.max_clause_count", 1024, 1));

  private ClusterSettings() {}
}
