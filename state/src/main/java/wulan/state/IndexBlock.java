package wulan.state;

import java.util.Locale;
import wulan.runtime.WulanException;

/** The blocks that an operator can set on an index. */
public enum IndexBlock {
  /** Refuses document writes. */
  WRITE(8, "index write (api)"),

  /** Refuses document writes and every metadata change but that of the blocks. */
  READ_ONLY(5, "index read-only (api)");

  public static final String KEY_PREFIX = "index.blocks.";

  private final int id;
  private final String description;
  private final String key;

  IndexBlock(int id, String description) {
    this.id = id;
    this.description = description;
    key = KEY_PREFIX + name().toLowerCase(Locale.ROOT);
  }

  /** Returns OpenSearch's number for this block. */
  public int getId() {
    return id;
  }

  public String getDescription() {
    return description;
  }

  Setting<Boolean> defineSetting() {
    return Setting.ofBoolean(key, false);
  }

  public boolean isSet(IndexMetadata index) {
    return "true".equalsIgnoreCase(index.settings().getString(key));
  }

  /** Throws a 403 if {@code index} has this block. */
  public void checkNotSet(IndexMetadata index) {
    if (isSet(index)) {
      throw new WulanException(
          403,
          "cluster_block_exception",
          "index [" + index.name() + "] blocked by: [FORBIDDEN/" + id + "/" + description + "];");
    }
  }

  /** Throws a 403 if documents cannot be written to {@code index}. */
  public static void checkWritable(IndexMetadata index) {
    WRITE.checkNotSet(index);
    READ_ONLY.checkNotSet(index);
  }
}
