package wulan.state.encoding;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import wulan.runtime.codec.BinaryReader;
import wulan.runtime.codec.Codec;
import wulan.runtime.codec.SharedValues;

/** Reads one stream of metadata, and interns its large JSON values. */
public final class SharedValueReader implements SharedValues.Reader {
  private final boolean hasReferences;
  private final List<Object> sharedValues = new ArrayList<>();

  /** {@code hasReferences} is whether a {@link SharedValueWriter} has marked each value. */
  public SharedValueReader(boolean hasReferences) {
    this.hasReferences = hasReferences;
  }

  @Override
  public Object readValue(BinaryReader reader, Codec<Object> codec, Class<?> type) {
    int marker = hasReferences ? reader.readInt() : SharedValueWriter.UNSHARED;
    if (marker >= SharedValueWriter.FIRST_ORDINAL) {
      return type.cast(sharedValues.get(marker - SharedValueWriter.FIRST_ORDINAL));
    }
    Object value =
        JsonNode.class.isAssignableFrom(type)
            ? JsonInterner.parseJson(reader.readBytes())
            : codec.readValue(reader);
    if (marker == SharedValueWriter.SHARED) {
      sharedValues.add(value);
    }
    return value;
  }
}
