package wulan.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * The limits of this process. Each is a cluster setting, whose value the server copies here when it
 * applies a state, because Lucene, Jackson and the heap are shared by the process. Thread-safe.
 */
public final class Limit {
  /** How a setting's text is read. {@code BYTES} also takes a percentage of the heap. */
  private enum Kind {
    COUNT,
    BYTES,
    NANOS
  }

  private static final List<Limit> LIMITS = new ArrayList<>();

  // Each minimum leaves room for the request that restores the default.
  public static final Limit RESERVED_MEMORY = defineMemory("node.max_reserved_memory", "70%");
  public static final Limit REQUEST_MEMORY = defineMemory("http.max_request_memory", "50%");
  public static final Limit RESPONSE_MEMORY = defineMemory("http.max_response_memory", "25%");
  public static final Limit RESPONSE_SIZE = defineMemory("http.max_response_size", "12.5%");
  public static final Limit AGGREGATION_MEMORY =
      defineMemory("search.max_aggregation_memory", "25%");
  public static final Limit UPDATE_MEMORY = defineMemory("document.max_update_memory", "10%");

  /** Not a share of the heap by default, because a replica can have less heap than its primary. */
  public static final Limit INDEXING_MEMORY = defineMemory("document.max_indexing_memory", "64mb");

  public static final Limit TRANSFER_TIMEOUT = defineTimeout("http.transfer_timeout", "120s");
  public static final Limit IDLE_TIMEOUT = defineTimeout("http.idle_timeout", "10m");
  public static final Limit KEEP_ALIVE = defineTimeout("search.max_keep_alive", "24h");

  /** -1 and 0 stand for no timeout. */
  public static final Limit SEARCH_TIMEOUT =
      new Limit("search.default_search_timeout", Kind.NANOS, "120s", -1, Units.MAX_NANOS);

  public static final Limit CONNECTION_COUNT =
      defineCount("http.max_connections", 65_536, 16, 1 << 24);
  public static final Limit JSON_DEPTH = defineCount("http.max_json_depth", 100, 10, 200);
  public static final Limit ID_BYTES =
      defineCount("document.max_id_bytes", 512, 1, Limit.MAX_ID_BYTES);

  /** Part of the stored format: longer IDs are those of internal records. */
  public static final int MAX_ID_BYTES = 4096;

  public static final Limit MULTI_GET_COUNT =
      defineCount("document.max_multi_get_count", 65_536, 1, 1 << 20);
  public static final Limit CLAUSE_COUNT =
      defineCount("indices.query.bool.max_clause_count", 1024, 1, 1 << 24);
  public static final Limit PATTERN_LENGTH =
      defineCount("search.max_pattern_length", 1000, 1, 10_000);
  public static final Limit BUCKET_COUNT = defineCount("search.max_buckets", 65_535, 0, 1 << 28);
  public static final Limit CONTEXT_COUNT =
      defineCount("search.max_open_scroll_context", 1000, 0, 1 << 24);

  private final String key;
  private final Kind kind;
  private final String defaultText;
  private final long minimum;
  private final long maximum;
  private volatile long value;

  private Limit(String key, Kind kind, String defaultText, long minimum, long maximum) {
    this.key = key;
    this.kind = kind;
    this.defaultText = defaultText;
    this.minimum = minimum;
    this.maximum = maximum;
    this.value = parseValue(defaultText);
    LIMITS.add(this);
  }

  public static List<Limit> listLimits() {
    return List.copyOf(LIMITS);
  }

  public String getKey() {
    return key;
  }

  public String getDefaultText() {
    return defaultText;
  }

  public boolean isDuration() {
    return kind == Kind.NANOS;
  }

  public long getValue() {
    return value;
  }

  /** Returns the value of a count. */
  public int getCount() {
    return Math.toIntExact(value);
  }

  public void setValue(long newValue) {
    value = newValue;
  }

  /** Parses the text of the setting; an invalid one is a 400. */
  public long parseValue(String text) {
    long parsed =
        switch (kind) {
          case COUNT -> text.matches("\\d{1,18}") ? Long.parseLong(text) : -1;
          case NANOS -> Units.parseStoredNanos(key, text);
          // Whether a percentage is valid must not depend on the heap of the node that checks it.
          case BYTES ->
              text.matches("[1-9]\\d?(\\.\\d+)?%")
                  ? Math.max(
                      minimum,
                      (long)
                          (Runtime.getRuntime().maxMemory()
                              / 100.0
                              * Double.parseDouble(text.replace("%", ""))))
                  : Units.parseBytes(key, text);
        };
    if (parsed < minimum || parsed > maximum) {
      throw WulanException.createIllegalArgument(
          "Failed to parse value [%s] for setting [%s] must be from %d to %d (%s)"
              .formatted(text, key, minimum, maximum, kind.name().toLowerCase(Locale.ROOT)));
    }
    return parsed;
  }

  /** Returns the key in brackets, as error messages name it. */
  @Override
  public String toString() {
    return "[" + key + "]";
  }

  private static Limit defineCount(String key, int defaultValue, int minimum, int maximum) {
    return new Limit(key, Kind.COUNT, Integer.toString(defaultValue), minimum, maximum);
  }

  private static Limit defineMemory(String key, String defaultText) {
    return new Limit(key, Kind.BYTES, defaultText, 1 << 20, 1L << 40);
  }

  private static Limit defineTimeout(String key, String defaultText) {
    return new Limit(key, Kind.NANOS, defaultText, Nanos.ofSeconds(1), Units.MAX_NANOS);
  }
}
