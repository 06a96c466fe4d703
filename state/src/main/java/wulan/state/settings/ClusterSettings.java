package wulan.state.settings;

import static wulan.state.settings.Setting.ofBoolean;
import static wulan.state.settings.Setting.ofBytes;
import static wulan.state.settings.Setting.ofChoice;
import static wulan.state.settings.Setting.ofInt;
import static wulan.state.settings.Setting.ofList;

import java.util.List;
import wulan.runtime.Limit;
import wulan.runtime.Units;
import wulan.runtime.budget.BackgroundBudget;
import wulan.runtime.disk.Disk;
import wulan.state.ClusterState;
import wulan.state.encoding.MetadataSize;
import wulan.state.node.DiskWatermark;

/** Every cluster setting. A key that is not defined here is refused. */
public final class ClusterSettings {
  public static final SettingRegistry REGISTRY = new SettingRegistry();

  /** Renames the cluster. An empty string selects the name that its first master had. */
  public static final Setting<String> CLUSTER_NAME =
      REGISTRY.registerSetting(Setting.ofScalar("cluster.name", "", String::strip));

  // Metadata.
  public static final Setting<Integer> MAX_SHARDS_PER_NODE =
      REGISTRY.registerSetting(ofInt("cluster.max_shards_per_node", 1000, 1));

  /**
   * Bounds {@link MetadataSize#estimateState}. It is absolute, because heaps can differ. The
   * minimum leaves room for the request that restores the default.
   */
  public static final Setting<Long> MAX_METADATA_SIZE =
      REGISTRY.registerSetting(
          defineSizeSetting("cluster.max_metadata_size", "64mb", "1mb", "2gb"));

  /**
   * {@code true}, {@code false}, or patterns with an optional sign of which the first match
   * decides.
   */
  public static final Setting<List<String>> AUTO_CREATE_INDEX =
      REGISTRY.registerSetting(ofList("action.auto_create_index", "true"));

  /** Whether deleting, closing, opening or blocking indices refuses wildcards and {@code _all}. */
  public static final Setting<Boolean> DESTRUCTIVE_REQUIRES_NAME =
      REGISTRY.registerSetting(Setting.ofBoolean("action.destructive_requires_name", false));

  // Placement.
  /** The zones that nodes may name. If it is empty, every name is a zone. */
  public static final Setting<List<String>> ZONES =
      REGISTRY.registerSetting(ofList("cluster.zones", ""));

  public static final Setting<String> LAYOUT =
      REGISTRY.registerSetting(
          ofChoice("cluster.routing.allocation.layout", "grid", "grid", "mirrored", "spread"));
  public static final Setting<String> ALLOCATION_ENABLE =
      REGISTRY.registerSetting(
          ofChoice(
              "cluster.routing.allocation.enable",
              "all",
              "all",
              "primaries",
              "new_primaries",
              "none"));
  public static final Setting<String> REBALANCE_ENABLE =
      REGISTRY.registerSetting(ofChoice("cluster.routing.rebalance.enable", "all", "all", "none"));
  public static final Setting<List<String>> EXCLUDED_NAMES =
      REGISTRY.registerSetting(ofList("cluster.routing.allocation.exclude._name", ""));
  public static final Setting<List<String>> EXCLUDED_IDS =
      REGISTRY.registerSetting(ofList("cluster.routing.allocation.exclude._id", ""));
  public static final Setting<List<String>> EXCLUDED_IPS =
      REGISTRY.registerSetting(ofList("cluster.routing.allocation.exclude._ip", ""));
  public static final Setting<List<String>> EXCLUDED_ZONES =
      REGISTRY.registerSetting(ofList("cluster.routing.allocation.exclude.zone", ""));
  public static final Setting<Boolean> DISK_THRESHOLD_ENABLED =
      REGISTRY.registerSetting(
          ofBoolean("cluster.routing.allocation.disk.threshold_enabled", true));
  public static final Setting<DiskWatermark> LOW_WATERMARK =
      REGISTRY.registerSetting(
          DiskWatermark.defineSetting("cluster.routing.allocation.disk.watermark.low", "85%"));
  public static final Setting<DiskWatermark> HIGH_WATERMARK =
      REGISTRY.registerSetting(
          DiskWatermark.defineSetting("cluster.routing.allocation.disk.watermark.high", "90%"));
  public static final Setting<DiskWatermark> FLOOD_STAGE_WATERMARK =
      REGISTRY.registerSetting(
          DiskWatermark.defineSetting(
              "cluster.routing.allocation.disk.watermark.flood_stage", "95%"));

  /**
   * How many recoveries a node can be the source of, and how many the target of. The master counts
   * that of a large copy as two.
   */
  public static final Setting<Integer> NODE_CONCURRENT_RECOVERIES =
      REGISTRY.registerSetting(
          ofInt("cluster.routing.allocation.node_concurrent_recoveries", 4, 1));

  /** Rebalancing starts no move while this many copies of the cluster relocate; -1 is no limit. */
  public static final Setting<Integer> CLUSTER_CONCURRENT_REBALANCE =
      REGISTRY.registerSetting(
          ofInt("cluster.routing.allocation.cluster_concurrent_rebalance", -1, -1));

  // Failure detection.
  /**
   * The delay of its data loop or its disk from which a node can be slow; -1 marks none as slow.
   */
  public static final Setting<Long> SLOW_NODE_THRESHOLD =
      REGISTRY.registerSetting(
          Setting.ofNanos("cluster.fault_detection.slow_node_threshold", "200ms"));

  // Searches.
  /** The default of the parameter {@code allow_partial_search_results}, also for a count. */
  public static final Setting<Boolean> DEFAULT_ALLOW_PARTIAL_RESULTS =
      REGISTRY.registerSetting(ofBoolean("search.default_allow_partial_results", false));

  /**
   * Lets a client send a scroll's first ID for every page, as OpenSearch does. It is off because a
   * retry after a lost response then skips a page. Turn it on only for clients that cannot send the
   * latest ID; see journal/bugs/search/repeated-first-scroll-id.md.
   */
  public static final Setting<Boolean> ALLOW_FIRST_SCROLL_ID_REUSE =
      REGISTRY.registerSetting(ofBoolean("search.scroll.allow_first_id_reuse", false));

  /**
   * Lets data nodes search their shards of an index through one index; see
   * docs/internals/shared-index.md.
   */
  public static final Setting<Boolean> SHARED_INDEX_ENABLED =
      REGISTRY.registerSetting(ofBoolean("search.shared_index.enabled", true));

  // Writes.
  /** The longest time that a write, a get or a search waits for its batch; at most 100 ms. */
  public static final Setting<Long> MAX_WRITE_BATCH_DELAY =
      REGISTRY.registerSetting(Setting.ofNanos("cluster.write.max_batch_delay", "10ms"));

  /** How long a large bulk request can wait on an overloaded primary; -1 is no limit. */
  public static final Setting<Long> MAX_WRITE_QUEUE_DELAY =
      REGISTRY.registerSetting(Setting.ofNanos("cluster.write.max_queue_delay", "100ms"));

  // Background work.
  /** The bytes that all background work of a node shares while the node serves requests. */
  public static final Setting<Long> BACKGROUND_BYTES_PER_SECOND =
      REGISTRY.registerSetting(
          defineSizeSetting(
              "cluster.background.bytes_per_sec",
              BackgroundBudget.DEFAULT_BYTES_PER_SECOND / (1 << 20) + "mb",
              "1mb",
              "1tb"));

  /** The share of a node's processors for its background work while the node serves searches. */
  public static final Setting<Integer> BACKGROUND_CPU_PERCENT =
      REGISTRY.registerSetting(ofInt("cluster.background.cpu_percent", 25, 1, 100));

  /** A node raises its budget so that the file copy of a rebuild ends in this time; -1 is none. */
  public static final Setting<Long> RECOVERY_DEADLINE =
      REGISTRY.registerSetting(Setting.ofNanos("cluster.routing.recovery.deadline", "240s"));

  /** The ceiling of the recoveries, snapshots and restores of each node; 0 is no ceiling. */
  public static final Setting<Long> RECOVERY_MAX_BYTES_PER_SECOND =
      REGISTRY.registerSetting(ofBytes("indices.recovery.max_bytes_per_sec", "0b"));

  /**
   * With {@code feedback}, transfers use the background budget, which follows the node's traffic
   * and the deadlines. With {@code fixed} they have only the ceiling, and with {@code none} no
   * limit. That can end a recovery sooner but slows requests down, so use it while redundancy
   * matters more than latency; see journal/decisions/recovery-throttle.md.
   */
  public static final Setting<String> RECOVERY_THROTTLE =
      REGISTRY.registerSetting(
          Setting.ofChoice(
              "cluster.routing.recovery.throttle", "feedback", "feedback", "fixed", "none"));

  static {
    Limit.listLimits().forEach(limit -> REGISTRY.registerSetting(toSetting(limit)));
  }

  private ClusterSettings() {}

  /**
   * Returns how many more bytes fit below the flood-stage watermark, which is negative above it. If
   * disk thresholds are disabled, returns the free bytes.
   */
  public static long computeWritableBytes(ClusterState state, Disk.Usage usage) {
    return computeHeadroomBytes(state, FLOOD_STAGE_WATERMARK, usage);
  }

  /** As {@link #computeWritableBytes}, for any {@code watermark}. */
  public static long computeHeadroomBytes(
      ClusterState state, Setting<DiskWatermark> watermark, Disk.Usage usage) {
    return DISK_THRESHOLD_ENABLED.getValue(state)
        ? watermark.getValue(state).computeHeadroomBytes(usage)
        : usage.freeBytes();
  }

  /** Sets the limits of this process to their values in {@code state}. */
  public static void applyLimits(ClusterState state) {
    Limit.listLimits().forEach(limit -> limit.setValue(toSetting(limit).getValue(state)));
  }

  private static Setting<Long> defineSizeSetting(
      String key, String defaultText, String minText, String maxText) {
    return Setting.ofScalar(
        key,
        defaultText,
        text -> {
          long byteCount = Units.parseBytes(key, text);
          if (byteCount < Units.parseBytes(key, minText)
              || byteCount > Units.parseBytes(key, maxText)) {
            throw Setting.createParseFailure(key, text, "from " + minText + " to " + maxText);
          }
          return byteCount;
        });
  }

  private static Setting<Long> toSetting(Limit limit) {
    Setting<Long> setting =
        Setting.ofScalar(limit.getKey(), limit.getDefaultText(), limit::parseValue);
    return limit.isDuration() ? setting.asDuration() : setting;
  }
}
