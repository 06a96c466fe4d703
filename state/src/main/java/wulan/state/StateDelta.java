package wulan.state;

import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.codec.BinaryReader;
import wulan.runtime.codec.BinaryWriter;
import wulan.runtime.codec.Codec;
import wulan.runtime.codec.Feature;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.codec.RecordCodec;
import wulan.runtime.codec.UnsupportedFormatException;
import wulan.state.encoding.StateEncoding;

/**
 * The committed step from {@code version - 1}, whose hash is {@code previousHash}, to {@code
 * version}. An encoded delta is those three numbers and then the data of its Raft entry, byte for
 * byte. So the hash chain, which covers the encoded deltas, is the same in every release.
 */
public record StateDelta(long term, long version, long previousHash, List<StateChange> changes) {
  private static final Codec<EntryData> ENTRY_CODEC = RecordCodec.getCodec(EntryData.class);

  /** The data of a Raft entry. */
  record EntryData(List<StateChange> changes) {}

  /** Returns the data of the Raft entry that holds {@code changes}. */
  public static byte[] encodeEntry(List<StateChange> changes, int formatVersion) {
    return StateEncoding.encodeValue(ENTRY_CODEC, new EntryData(changes), formatVersion);
  }

  /** As {@link #encodeEntry}, but returns null if the data exceeds {@code maxBytes}. */
  public static byte @Nullable [] tryEncodeEntry(
      List<StateChange> changes, int formatVersion, long maxBytes) {
    return StateEncoding.tryEncodeValue(
        ENTRY_CODEC, new EntryData(changes), formatVersion, maxBytes);
  }

  /** Throws a 400 if nodes of {@code formatVersion} would decode a string differently. */
  public static void checkStrings(List<StateChange> changes, int formatVersion) {
    if (!Feature.LOSSLESS_STRINGS.isEnabled(formatVersion)) {
      StateEncoding.checkSurrogatesPaired(ENTRY_CODEC, new EntryData(changes), formatVersion);
    }
  }

  /** Returns the changes that nodes decode from {@code entryData}, or throws what they would. */
  public static List<StateChange> decodeEntry(byte[] entryData) {
    try {
      return StateEncoding.readValue(ENTRY_CODEC, new BinaryReader(entryData), "a Raft entry")
          .changes();
    } catch (UnsupportedFormatException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns the encoded delta of a Raft entry. An entry without data has no changes. */
  public static byte[] encodeDelta(long term, long version, long previousHash, byte[] entryData) {
    BinaryWriter writer = new BinaryWriter();
    writer.writeLong(term);
    writer.writeLong(version);
    writer.writeLong(previousHash);
    if (entryData.length == 0) {
      writer.writeLong(0);
    }
    writer.writeRawBytes(entryData, 0, entryData.length);
    return writer.toByteArray();
  }

  public static StateDelta decodeDelta(byte[] bytes) throws UnsupportedFormatException {
    BinaryReader reader = new BinaryReader(bytes);
    return new StateDelta(
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        StateEncoding.readValue(ENTRY_CODEC, reader, "a cluster state delta").changes());
  }

  /** Returns this delta as a master publishes it in {@link FormatVersions#MIN_CLUSTER}. */
  public byte[] toBytes() {
    return encodeDelta(
        term, version, previousHash, encodeEntry(changes, FormatVersions.MIN_CLUSTER));
  }
}
