package wulan.api.search;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.ExactJson;
import wulan.runtime.codec.BinaryReader;
import wulan.runtime.codec.BinaryWriter;
import wulan.runtime.codec.Codec;

/** Encodes a {@link Hit} by hand: a search moves hundreds, and the derived codec was measurable. */
final class HitCodec implements Codec<Hit> {
  private static final int HAS_COLLAPSE_KEY = 1;
  private static final int HAS_CONTENT = 2;
  private static final int HAS_ROUTING = 4;
  private static final int HAS_SOURCE = 8;
  private static final int HAS_EXTRAS = 16;

  private static final int NULL_TAG = 0;
  private static final int LONG_TAG = 1;
  private static final int DOUBLE_TAG = 2;
  private static final int FLOAT_TAG = 3;
  private static final int STRING_TAG = 4;

  @Override
  public void writeValue(BinaryWriter writer, Hit hit) {
    HitContent content = hit.content();
    int flags = hit.collapseKey() == null ? 0 : HAS_COLLAPSE_KEY;
    if (content != null) {
      flags |=
          HAS_CONTENT
              | (content.routing() == null ? 0 : HAS_ROUTING)
              | (content.source() == null ? 0 : HAS_SOURCE)
              | (content.extras() == null ? 0 : HAS_EXTRAS);
    }
    writer.writeByte(flags);
    writer.writeLong(hit.sortValues().size());
    for (int i = 0; i < hit.sortValues().size(); i++) {
      writeSortValue(writer, hit.sortValues().get(i));
    }
    writer.writeLong(hit.shardOrdinal());
    writer.writeLong(hit.seqNo());
    writer.writeLong(hit.doc());
    writer.writeFixedInt(Float.floatToRawIntBits(hit.score()));
    if (hit.collapseKey() != null) {
      writeSortValue(writer, hit.collapseKey());
    }
    if (content != null) {
      writeContent(writer, content);
    }
  }

  @Override
  public Hit readValue(BinaryReader reader) {
    int flags = reader.readByte();
    int valueCount = reader.readLength();
    List<@Nullable Object> sortValues = valueCount == 0 ? List.of() : new ArrayList<>(valueCount);
    for (int i = 0; i < valueCount; i++) {
      sortValues.add(readSortValue(reader));
    }
    return new Hit(
        reader.readInt(),
        reader.readLong(),
        reader.readInt(),
        Float.intBitsToFloat(reader.readFixedInt()),
        sortValues,
        (flags & HAS_COLLAPSE_KEY) == 0 ? null : readSortValue(reader),
        (flags & HAS_CONTENT) == 0 ? null : readContent(reader, flags));
  }

  private static void writeContent(BinaryWriter writer, HitContent content) {
    writer.writeString(content.index());
    writer.writeString(content.id());
    if (content.routing() != null) {
      writer.writeString(content.routing());
    }
    writer.writeLong(content.version());
    writer.writeLong(content.externalVersion());
    writer.writeLong(content.primaryTerm());
    if (content.source() != null) {
      writer.writeBytes(content.source());
    }
    if (content.extras() != null) {
      writer.writeBytes(ExactJson.encodeTree(content.extras()));
    }
  }

  private static HitContent readContent(BinaryReader reader, int flags) {
    return new HitContent(
        reader.readString(),
        reader.readString(),
        (flags & HAS_ROUTING) == 0 ? null : reader.readString(),
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        (flags & HAS_SOURCE) == 0 ? null : reader.readBytes(),
        (flags & HAS_EXTRAS) == 0 ? null : ExactJson.parseTree(reader.readBytes()));
  }

  private static void writeSortValue(BinaryWriter writer, @Nullable Object value) {
    switch (value) {
      case null -> writer.writeByte(NULL_TAG);
      case Long number -> {
        writer.writeByte(LONG_TAG);
        writer.writeFixedLong(number);
      }
      case Double number -> {
        writer.writeByte(DOUBLE_TAG);
        writer.writeFixedLong(Double.doubleToRawLongBits(number));
      }
      case Float number -> {
        writer.writeByte(FLOAT_TAG);
        writer.writeFixedInt(Float.floatToRawIntBits(number));
      }
      default -> {
        writer.writeByte(STRING_TAG);
        writer.writeString((String) value);
      }
    }
  }

  private static @Nullable Object readSortValue(BinaryReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case NULL_TAG -> null;
      case LONG_TAG -> (Object) reader.readFixedLong();
      case DOUBLE_TAG -> (Object) Double.longBitsToDouble(reader.readFixedLong());
      case FLOAT_TAG -> (Object) Float.intBitsToFloat(reader.readFixedInt());
      case STRING_TAG -> reader.readString();
      default ->
          throw new IllegalArgumentException("a sort value's tag must be 0 to 4, but was " + tag);
    };
  }
}
