package wulan.state.encoding;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import wulan.runtime.ExactJson;
import wulan.runtime.codec.BinaryWriter;
import wulan.runtime.codec.Codec;
import wulan.runtime.codec.Feature;
import wulan.runtime.codec.SharedValues;

/**
 * Writes each large JSON value and each mapping of one stream once. A varint precedes every such
 * value, and every small JSON value: {@link #UNSHARED}, {@link #SHARED}, or {@link #FIRST_ORDINAL}
 * plus the ordinal of an earlier shared value, which then is not repeated. Ordinals follow the
 * order in which values end.
 */
final class SharedValueWriter implements SharedValues.Writer {
  static final int UNSHARED = 0;
  static final int SHARED = 1;
  static final int FIRST_ORDINAL = 2;

  private final IdentityHashMap<Object, Integer> ordinalsByInstance = new IdentityHashMap<>();
  private final Map<String, Integer> ordinalsByDigest = new HashMap<>();
  private final long maxBytes;
  private int sharedCount;

  /** Once the stream exceeds {@code maxBytes}, this writer leaves out all further values. */
  SharedValueWriter(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  @Override
  public void writeValue(BinaryWriter writer, Codec<Object> codec, Object value) {
    if (writer.getSize() > maxBytes) {
      return;
    } else if (!Feature.SHARED_VALUES.isEnabled(writer.getFormatVersion())) {
      codec.writeValue(writer, value);
      return;
    }
    Integer ordinal = ordinalsByInstance.get(value);
    if (ordinal != null) {
      writer.writeLong((long) FIRST_ORDINAL + ordinal);
    } else if (value instanceof JsonNode tree) {
      writeJson(writer, tree);
    } else {
      writer.writeLong(SHARED);
      codec.writeValue(writer, value);
      ordinalsByInstance.put(value, sharedCount++);
    }
  }

  private void writeJson(BinaryWriter writer, JsonNode tree) {
    byte[] bytes = ExactJson.encodeTree(tree);
    if (bytes.length < JsonInterner.MIN_SHARED_BYTES) {
      writer.writeLong(UNSHARED);
      writer.writeBytes(bytes);
      return;
    }
    Integer ordinal = ordinalsByDigest.putIfAbsent(JsonInterner.computeDigest(bytes), sharedCount);
    if (ordinal == null) {
      writer.writeLong(SHARED);
      writer.writeBytes(bytes);
      ordinal = sharedCount++;
    } else {
      writer.writeLong((long) FIRST_ORDINAL + ordinal);
    }
    ordinalsByInstance.put(tree, ordinal);
  }
}
