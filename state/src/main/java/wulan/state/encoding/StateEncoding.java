package wulan.state.encoding;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import wulan.runtime.codec.BinaryReader;
import wulan.runtime.codec.BinaryWriter;
import wulan.runtime.codec.Codec;
import wulan.runtime.codec.Feature;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.codec.UnsupportedFormatException;

/**
 * Marks the data of a Raft entry or snapshot with its format version. Version 1 has no mark and
 * starts with a varint that is never negative, so later versions start with their negated number.
 * Repeated values are written once; see {@link SharedValueWriter}.
 */
public final class StateEncoding {
  private StateEncoding() {}

  public static <T> byte[] encodeValue(Codec<T> codec, T value, int formatVersion) {
    return requireNonNull(tryEncodeValue(codec, value, formatVersion, Long.MAX_VALUE));
  }

  /**
   * Returns null if the result exceeds {@code maxBytes}, without allocating much more than that.
   */
  public static <T> byte @Nullable [] tryEncodeValue(
      Codec<T> codec, T value, int formatVersion, long maxBytes) {
    BinaryWriter writer = new BinaryWriter(formatVersion);
    writer.setSharedValues(new SharedValueWriter(maxBytes));
    writer.writeLong(-formatVersion);
    codec.writeValue(writer, value);
    return writer.getSize() > maxBytes ? null : writer.toByteArray();
  }

  /** Throws a 400 if a string of {@code value}, other than in JSON, has an unpaired surrogate. */
  public static <T> void checkSurrogatesPaired(Codec<T> codec, T value, int formatVersion) {
    BinaryWriter writer = new BinaryWriter(formatVersion);
    writer.setSharedValues(new SharedValueWriter(Long.MAX_VALUE));
    writer.refuseUnpairedSurrogates();
    codec.writeValue(writer, value);
  }

  public static <T> T readValue(Codec<T> codec, BinaryReader reader, String subject)
      throws UnsupportedFormatException {
    reader.setFormatVersion(
        reader.peekLong() < 0 ? -reader.readInt() : FormatVersions.FIRST, subject);
    reader.setSharedValues(
        new SharedValueReader(Feature.SHARED_VALUES.isEnabled(reader.getFormatVersion())));
    return codec.readLastValue(reader);
  }
}
