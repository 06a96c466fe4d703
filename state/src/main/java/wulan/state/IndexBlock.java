package wulan.state;

import java.util.List;
import wulan.runtime.Failure;
import wulan.runtime.WulanException;

/** The blocks that an operator can set on an index. Each is a boolean index setting. */
public enum IndexBlock {
  /** Refuses document writes. */
  WRITE(8, "index write (api)", "index.blocks.write", "write"),
  /** Refuses document writes and every metadata change but that of the blocks. */
  READ_ONLY(5, "index read-only (api)", "index.blocks.read_only", "write,metadata_write"),
  /** Refuses gets and searches. */
  READ(7, "index read (api)", "index.blocks.read", "read"),
  /**
   * Refuses reads and writes, and hides the index from wildcards. Its copies stay open and
   * replicated.
   */
  CLOSED(4, "index closed", "index.verified_before_close", "read,write");

  public static final String KEY_PREFIX = "index.blocks.";

  private final int id;
  private final String description;
  private final String key;
  private final String levels;

  IndexBlock(int id, String description, String key, String levels) {
    this.id = id;
    this.description = description;
    this.key = key;
    this.levels = levels;
  }

  /** Returns OpenSearch's number for this block. */
  public int getId() {
    return id;
  }

  public String getDescription() {
    return description;
  }

  public String getKey() {
    return key;
  }

  /** Returns OpenSearch's names of the refused operations. */
  public List<String> listLevels() {
    return List.of(levels.split(","));
  }

  Setting<Boolean> defineSetting() {
    return Setting.ofBoolean(key, false);
  }

  public boolean isSet(IndexMetadata index) {
    return "true".equalsIgnoreCase(index.settings().getString(key));
  }

  /** Throws a 403, or for a closed index a 400, if {@code index} has this block. */
  public void checkNotSet(IndexMetadata index) {
    if (isSet(index)) {
      throw this == CLOSED
          ? new Failure(400, "index_closed_exception", "closed")
              .withDetail("index", index.name())
              .withDetail("index_uuid", index.uuid().toString())
              .toException()
          : new WulanException(
              403,
              "cluster_block_exception",
              "index [%s] blocked by: [FORBIDDEN/%d/%s];".formatted(index.name(), id, description));
    }
  }

  /** Throws if documents cannot be written to {@code index}. */
  public static void checkWritable(IndexMetadata index) {
    CLOSED.checkNotSet(index);
    WRITE.checkNotSet(index);
    READ_ONLY.checkNotSet(index);
  }

  /** Throws if documents cannot be read from {@code index}. */
  public static void checkReadable(IndexMetadata index) {
    CLOSED.checkNotSet(index);
    READ.checkNotSet(index);
  }
}
