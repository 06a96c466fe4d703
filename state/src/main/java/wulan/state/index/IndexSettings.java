package wulan.state.index;

import static wulan.state.settings.Setting.ofBoolean;
import static wulan.state.settings.Setting.ofChoice;
import static wulan.state.settings.Setting.ofGroup;
import static wulan.state.settings.Setting.ofInt;
import static wulan.state.settings.Setting.ofList;
import static wulan.state.settings.Setting.ofNanos;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import wulan.runtime.WulanException;
import wulan.state.settings.Setting;
import wulan.state.settings.SettingRegistry;
import wulan.state.settings.Settings;

/** Every index setting. A key that is not defined here is refused. */
public final class IndexSettings {
  public static final SettingRegistry REGISTRY = new SettingRegistry();

  public static final Setting<Integer> SHARD_COUNT =
      REGISTRY.registerSetting(ofInt("index.number_of_shards", 1, 1, 1024).asStatic());
  public static final Setting<Integer> REPLICA_COUNT =
      REGISTRY.registerSetting(
          ofInt("index.number_of_replicas", 1, 0, ReplicaRange.MAX_REPLICA_COUNT));
  public static final Setting<Boolean> HIDDEN =
      REGISTRY.registerSetting(ofBoolean("index.hidden", false));

  /** Epoch milliseconds, set by the master. */
  public static final Setting<Long> CREATION_DATE =
      REGISTRY.registerSetting(Setting.ofLong("index.creation_date", -1).asStatic());

  // Placement.
  public static final Setting<Long> NODE_LEFT_DELAY =
      REGISTRY.registerSetting(ofNanos("index.unassigned.node_left.delayed_timeout", "60s"));

  /** How many shards of the index share a node; 0 derives it from the measured load. */
  public static final Setting<Integer> GROUP_SIZE =
      REGISTRY.registerSetting(ofInt("index.routing.allocation.group_size", 0, 0, 1024));

  /** The most copies of the index on one node; -1 and 0 are no limit. */
  public static final Setting<Integer> TOTAL_SHARDS_PER_NODE =
      REGISTRY.registerSetting(ofInt("index.routing.allocation.total_shards_per_node", -1, -1));

  /** The range within which the master sets {@link #REPLICA_COUNT}; empty for a fixed count. */
  public static final Setting<Optional<ReplicaRange>> AUTO_EXPAND_REPLICAS =
      REGISTRY.registerSetting(ofReplicaRange("index.auto_expand_replicas"));

  /** The modulus of the routing hash; unless set, {@link DocumentRouting} derives it. */
  public static final Setting<Integer> ROUTING_SHARD_COUNT =
      REGISTRY.registerSetting(ofInt("index.number_of_routing_shards", 1, 1).asStatic());

  // Writes and storage.

  /** 0 makes every acknowledged write visible to searches, and -1 turns periodic refreshes off. */
  public static final Setting<Long> REFRESH_INTERVAL =
      REGISTRY.registerSetting(ofNanos("index.refresh_interval", "0s"));

  public static final Setting<Long> TOMBSTONE_RETENTION =
      REGISTRY.registerSetting(ofNanos("index.gc_deletes", "7d"));

  /** How many copies must hold a write unless the request says otherwise; empty for all. */
  public static final Setting<OptionalInt> REQUIRED_COPY_COUNT =
      REGISTRY.registerSetting(ofCountOrAll("index.write.wait_for_active_shards", 1));

  public static final Setting<List<String>> SORT_FIELDS =
      REGISTRY.registerSetting(ofList("index.sort.field", "").asStatic());
  public static final Setting<List<String>> SORT_ORDERS =
      REGISTRY.registerSetting(ofList("index.sort.order", "").asStatic());
  public static final Setting<List<String>> SORT_MODES =
      REGISTRY.registerSetting(ofList("index.sort.mode", "").asStatic());
  public static final Setting<List<String>> SORT_MISSING_VALUES =
      REGISTRY.registerSetting(ofList("index.sort.missing", "").asStatic());

  public static final Setting<List<String>> DEFAULT_FIELD =
      REGISTRY.registerSetting(ofList("index.query.default_field", "*"));

  // Mapping and analysis.
  public static final Setting<JsonNode> ANALYSIS =
      REGISTRY.registerSetting(ofGroup("index.analysis."));
  public static final Setting<JsonNode> SIMILARITY =
      REGISTRY.registerSetting(ofGroup("index.similarity.").asStatic());
  public static final Setting<Integer> MAX_FIELD_COUNT =
      REGISTRY.registerSetting(ofInt("index.mapping.total_fields.limit", 1000, 0));
  public static final Setting<Integer> MAX_MAPPING_DEPTH =
      REGISTRY.registerSetting(ofInt("index.mapping.depth.limit", 20, 1));
  public static final Setting<Integer> MAX_NESTED_FIELD_COUNT =
      REGISTRY.registerSetting(ofInt("index.mapping.nested_fields.limit", 50, 0));
  public static final Setting<Integer> MAX_NESTED_OBJECT_COUNT =
      REGISTRY.registerSetting(ofInt("index.mapping.nested_objects.limit", 10_000, 0));
  public static final Setting<Boolean> COERCE =
      REGISTRY.registerSetting(ofBoolean("index.mapping.coerce", true).asStatic());
  public static final Setting<Boolean> IGNORE_MALFORMED =
      REGISTRY.registerSetting(ofBoolean("index.mapping.ignore_malformed", false).asStatic());
  public static final Setting<Integer> MAX_NGRAM_DIFFERENCE =
      REGISTRY.registerSetting(ofInt("index.max_ngram_diff", 1, 0));
  public static final Setting<Integer> MAX_SHINGLE_DIFFERENCE =
      REGISTRY.registerSetting(ofInt("index.max_shingle_diff", 3, 0));
  public static final Setting<Integer> MAX_ANALYZED_TOKEN_COUNT =
      REGISTRY.registerSetting(ofInt("index.analyze.max_token_count", 10_000, 1));

  // Search.
  public static final Setting<Integer> MAX_RESULT_WINDOW =
      REGISTRY.registerSetting(ofInt("index.max_result_window", 10_000, 1));
  public static final Setting<String> DEFAULT_SEARCH_PIPELINE =
      REGISTRY.registerSetting(
          Setting.ofScalar("index.search.default_pipeline", "_none", text -> text));
  public static final Setting<Integer> MAX_TERMS_COUNT =
      REGISTRY.registerSetting(ofInt("index.max_terms_count", 65_536, 1));

  public static final Setting<Integer> MAX_INNER_RESULT_WINDOW =
      REGISTRY.registerSetting(ofInt("index.max_inner_result_window", 100, 1));
  public static final Setting<Integer> MAX_RESCORE_WINDOW =
      REGISTRY.registerSetting(ofInt("index.max_rescore_window", 10_000, 1));
  public static final Setting<Integer> MAX_DOC_VALUE_FIELD_COUNT =
      REGISTRY.registerSetting(ofInt("index.max_docvalue_fields_search", 100, 0));
  public static final Setting<Integer> MAX_HIGHLIGHTED_LENGTH =
      REGISTRY.registerSetting(ofInt("index.highlight.max_analyzed_offset", 1_000_000, 1));

  // The slow-query log: the duration from which a search is logged at each level, or -1 for never.
  public static final Setting<Long> SLOW_QUERY_WARN =
      REGISTRY.registerSetting(ofNanos("index.search.slowlog.threshold.query.warn", "1s"));
  public static final Setting<Long> SLOW_QUERY_INFO =
      REGISTRY.registerSetting(ofNanos("index.search.slowlog.threshold.query.info", "-1"));
  public static final Setting<Long> SLOW_QUERY_DEBUG =
      REGISTRY.registerSetting(ofNanos("index.search.slowlog.threshold.query.debug", "-1"));
  public static final Setting<Long> SLOW_QUERY_TRACE =
      REGISTRY.registerSetting(ofNanos("index.search.slowlog.threshold.query.trace", "-1"));

  /** Whether the slow-query log shows a search's values, which include what users have typed. */
  public static final Setting<Boolean> SLOW_QUERY_INCLUDE_VALUES =
      REGISTRY.registerSetting(ofBoolean("index.search.slowlog.include_values", false));

  static {
    for (IndexBlock block : IndexBlock.values()) {
      REGISTRY.registerSetting(block.defineSetting());
    }
  }

  // Index definitions often spell these out. Only the value that describes this server is accepted.
  static {
    REGISTRY.registerSetting(ofChoice("index.replication.type", "DOCUMENT", "DOCUMENT"));
    REGISTRY.registerSetting(ofChoice("index.routing_partition_size", "1", "1"));
    REGISTRY.registerSetting(ofChoice("index.blocks.read_only_allow_delete", "false", "false"));
  }

  // Tuning of mechanisms that this server does not have. No value can change a result.
  static {
    // Every acknowledged write is durable, also with async.
    REGISTRY.registerSetting(ofChoice("index.translog.durability", "request", "request", "async"));
    REGISTRY.registerSetting(
        ofChoice(
            "index.codec",
            "default",
            "default",
            "lz4",
            "best_compression",
            "zlib",
            "zstd",
            "zstd_no_dict",
            "lucene_default"));
    REGISTRY.registerSetting(ofBoolean("index.knn", false));
    REGISTRY.registerSetting(ofInt("index.knn.algo_param.ef_search", 100, 2));
    REGISTRY.registerSetting(ofInt("index.knn.advanced.approximate_threshold", 0, -1));
    REGISTRY.registerSetting(ofInt("index.knn.advanced.filtered_exact_search_threshold", -1, -1));
    REGISTRY.registerSetting(ofBoolean("index.knn.derived_source.enabled", false));
    REGISTRY.registerSetting(ofInt("index.codec.compression_level", 3, 1, 6));
    REGISTRY.registerSetting(ofInt("index.merge.scheduler.max_thread_count", 1, 1));
    REGISTRY.registerSetting(ofInt("index.merge.scheduler.max_merge_count", 6, 1));
    REGISTRY.registerSetting(ofBoolean("index.merge.scheduler.auto_throttle", true));
    REGISTRY.registerSetting(ofInt("index.merge.policy.max_merge_at_once", 30, 2));
    REGISTRY.registerSetting(Setting.ofBytes("index.merge.policy.floor_segment", "16mb"));
    REGISTRY.registerSetting(Setting.ofBytes("index.merge.policy.max_merged_segment", "5gb"));
    REGISTRY.registerSetting(ofDecimal("index.merge.policy.segments_per_tier", "10.0"));
    REGISTRY.registerSetting(ofDecimal("index.merge.policy.deletes_pct_allowed", "20.0"));
    REGISTRY.registerSetting(ofDecimal("index.merge.policy.expunge_deletes_allowed", "10.0"));
    REGISTRY.registerSetting(
        ofChoice("index.store.type", "fs", "fs", "hybridfs", "mmapfs", "niofs"));
    REGISTRY.registerSetting(ofList("index.store.preload", ""));
    REGISTRY.registerSetting(ofNanos("index.search.idle.after", "30s"));
    REGISTRY.registerSetting(ofInt("index.priority", 1, 0));
    REGISTRY.registerSetting(ofBoolean("index.load_fixed_bitset_filters_eagerly", true));
    REGISTRY.registerSetting(ofChoice("index.soft_deletes.enabled", "true", "true"));
    REGISTRY.registerSetting(ofNanos("index.soft_deletes.retention_lease.period", "12h"));
    REGISTRY.registerSetting(ofBoolean("index.requests.cache.enable", true));
    REGISTRY.registerSetting(ofBoolean("index.queries.cache.enabled", true));
    REGISTRY.registerSetting(ofNanos("index.translog.sync_interval", "5s"));
    REGISTRY.registerSetting(Setting.ofBytes("index.translog.flush_threshold_size", "512mb"));
    REGISTRY.registerSetting(
        ofChoice("index.search.concurrent_segment_search.mode", "none", "none", "auto", "all"));
  }

  private IndexSettings() {}

  /** Throws a 400 if {@code settings} require more copies of a write than the index has. */
  public static void checkRequiredCopyCount(Settings settings) {
    int copyCount = REPLICA_COUNT.getValue(settings) + 1;
    int requiredCount = REQUIRED_COPY_COUNT.getValue(settings).orElse(copyCount);
    if (requiredCount > copyCount) {
      throw WulanException.createIllegalArgument(
          "invalid %s[%d]: cannot be greater than number of shard copies [%d]"
              .formatted(REQUIRED_COPY_COUNT.key(), requiredCount, copyCount));
    }
  }

  /** Returns the most copies that a node may hold of an index with {@code settings}. */
  public static int getNodeCopyLimit(Settings settings) {
    int limit = TOTAL_SHARDS_PER_NODE.getValue(settings);
    return limit > 0 ? limit : Integer.MAX_VALUE;
  }

  private static Setting<Optional<ReplicaRange>> ofReplicaRange(String key) {
    return Setting.ofScalar(key, "false", text -> ReplicaRange.parseRange(key, text));
  }

  private static Setting<String> ofDecimal(String key, String defaultText) {
    return Setting.ofScalar(
        key,
        defaultText,
        text -> {
          if (!text.matches("\\d+(\\.\\d+)?")) {
            throw Setting.createParseFailure(key, text, "a number >= 0");
          }
          return text;
        });
  }

  private static Setting<OptionalInt> ofCountOrAll(String key, int defaultValue) {
    Setting<Integer> count = ofInt(key, defaultValue, 0);
    return new Setting<>(
        key,
        count.defaultText(),
        true,
        value ->
            value.asText().equals("all")
                ? OptionalInt.empty()
                : OptionalInt.of(count.parser().apply(value)));
  }
}
