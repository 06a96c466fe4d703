package wulan.state.index;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Failure;
import wulan.state.settings.Setting;
import wulan.state.settings.Settings;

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

  private static final List<IndexBlock> WRITE_BLOCKS = List.of(CLOSED, WRITE, READ_ONLY);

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
    return isSet(index.settings());
  }

  /** Throws a 403, or for a closed index a 400, if {@code index} has this block. */
  public void checkNotSet(IndexMetadata index) {
    if (isSet(index)) {
      throw createFailure(index).toException();
    }
  }

  /** Returns why documents cannot be written to {@code index}, or null if they can. */
  public static @Nullable Failure findWriteBlock(IndexMetadata index) {
    for (IndexBlock block : WRITE_BLOCKS) {
      if (block.isSet(index)) {
        return block.createFailure(index);
      }
    }
    return null;
  }

  /** Returns whether applying {@code changes} to an index sets a block that refuses writes. */
  public static boolean setsWriteBlock(Settings changes) {
    return WRITE_BLOCKS.stream().anyMatch(block -> block.isSet(changes));
  }

  /** Throws if documents cannot be read from {@code index}. */
  public static void checkReadable(IndexMetadata index) {
    CLOSED.checkNotSet(index);
    READ.checkNotSet(index);
  }

  private boolean isSet(Settings settings) {
    return "true".equalsIgnoreCase(settings.getString(key));
  }

  private Failure createFailure(IndexMetadata index) {
    return this == CLOSED
        ? new Failure(400, "index_closed_exception", "closed")
            .withDetail("index", index.name())
            .withDetail("index_uuid", index.uuid().toString())
        : new Failure(
            403,
            "cluster_block_exception",
            "index [%s] blocked by: [FORBIDDEN/%d/%s];".formatted(index.name(), id, description));
  }
}
