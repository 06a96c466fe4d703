package wulan.state;

import wulan.runtime.codec.BinaryReader;
import wulan.runtime.codec.BinaryWriter;
import wulan.runtime.codec.Codec;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.codec.UnsupportedFormatException;

/**
 * Marks the data of a Raft entry or snapshot with its format version. Version 1 has no mark and
 * starts with a varint that is never negative, so later versions start with their negated number.
 */
final class StateEncoding {
  private StateEncoding() {}

  static <T> byte[] encodeValue(Codec<T> codec, T value, int formatVersion) {
    BinaryWriter writer = new BinaryWriter(formatVersion);
    writer.writeLong(-formatVersion);
    codec.writeValue(writer, value);
    return writer.toByteArray();
  }

  static <T> T readValue(Codec<T> codec, BinaryReader reader, String subject)
      throws UnsupportedFormatException {
    reader.setFormatVersion(
        reader.peekLong() < 0 ? -reader.readInt() : FormatVersions.FIRST, subject);
    return codec.readLastValue(reader);
  }
}
