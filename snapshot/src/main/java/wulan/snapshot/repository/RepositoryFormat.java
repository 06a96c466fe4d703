package wulan.snapshot.repository;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.store.StoreExport;
import wulan.engineapi.store.StoreFile;
import wulan.runtime.Ids;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.runtime.codec.BinaryReader;
import wulan.runtime.codec.Codec;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.codec.RecordCodec;
import wulan.runtime.codec.Since;
import wulan.runtime.disk.CorruptDataException;
import wulan.state.backup.ShardOutcome;
import wulan.state.encoding.SharedValueReader;
import wulan.state.index.IndexMetadata;
import wulan.state.index.Template;
import wulan.state.settings.Settings;

/**
 * The names and the records of a repository; docs/guide/snapshots.md describes the layout. A name
 * starts with the sequence number of the snapshot that wrote it, and has a random part for each
 * attempt, so it is never used twice.
 */
public final class RepositoryFormat {
  public static final String ROOT_NAME = "root";
  static final String SNAPSHOT_DIRECTORY = "snapshots";

  /**
   * The version of the records that a snapshot or a sweep reads of other snapshots. Raising it
   * makes the repository unusable for clusters of release 0.2.0.
   */
  static final int SHARED_FORMAT_VERSION = 2;

  /** The size of a part of a file, and about that of a pack of values. */
  static final int BLOB_BYTES = 16 << 20;

  /** The last segment of the name of every blob that a snapshot writes, and of nothing else. */
  private static final Pattern BLOB_NAME =
      Pattern.compile(
          "\\d{1,18}-[0-9a-f]{12}-(started|global|(index|metadata)-[0-9a-f]{12}|(file|values|table|manifest)-\\d+)");

  static final Codec<RepositoryRoot> ROOT = RecordCodec.getCodec(RepositoryRoot.class);
  static final Codec<RetentionRegister.Content> RETENTION =
      RecordCodec.getCodec(RetentionRegister.Content.class);
  static final Codec<IndexContent> INDEX = RecordCodec.getCodec(IndexContent.class);
  static final Codec<GlobalContent> GLOBAL = RecordCodec.getCodec(GlobalContent.class);
  static final Codec<ShardManifest> MANIFEST = RecordCodec.getCodec(ShardManifest.class);
  static final Codec<ValueTable> VALUE_TABLE = RecordCodec.getCodec(ValueTable.class);

  /**
   * An index of a snapshot, and the outcome of each of its shards.
   *
   * @param metadata null if the index was deleted while the snapshot ran, or if the blob {@link
   *     #formatMetadataName} has the complete record
   * @param statesOutcomes whether the metadata shows the outcome of a live reindex into the index.
   *     It is false before format version 5
   */
  public record IndexContent(
      @Nullable IndexMetadata metadata,
      List<ShardOutcome> shards,
      @Since(value = 5, droppable = true) boolean statesOutcomes) {}

  /** The persistent cluster settings and the templates of a snapshot. */
  public record GlobalContent(Settings settings, List<Template> templates) {}

  /** A blob in the directory of a shard. */
  record Blob(String name, long length) {}

  /** A store file, and the blobs that hold its bytes in order. */
  record StoredFile(StoreFile file, List<Blob> parts) {}

  /**
   * The snapshot of one shard.
   *
   * @param valueTables each holds a {@link ValueTable}; together they ascend by value ID
   * @param packs each holds large values, back to back
   */
  record ShardManifest(List<StoredFile> files, List<Blob> valueTables, List<Blob> packs) {
    List<Blob> listBlobs() {
      return Stream.of(
              files.stream().flatMap(file -> file.parts.stream()),
              valueTables.stream(),
              packs.stream())
          .flatMap(Function.identity())
          .toList();
    }
  }

  record ValueTable(List<PackedValue> values) {}

  /** The position of a value in {@link ShardManifest#packs}, and its CRC32C. */
  record PackedValue(StoreExport.Value value, int packIndex, int offset, int checksum) {}

  private RepositoryFormat() {}

  static String formatAttemptName(long sequence, long attemptId) {
    return sequence + "-" + Ids.formatId(attemptId);
  }

  /** Returns the sequence number that starts {@code name}, or -1 if no snapshot has written it. */
  static long parseSequence(String name) {
    return BLOB_NAME.matcher(name).matches()
        ? Long.parseLong(name.substring(0, name.indexOf('-')))
        : -1;
  }

  /**
   * Returns {@code path}, a part of which a record has supplied, unless it leaves its directory.
   */
  static String checkPath(String path) throws CorruptDataException {
    if (path.contains("..")) {
      throw new CorruptDataException("the repository names the invalid blob [" + path + "]");
    }
    return path;
  }

  /** Every node that can write to the snapshot's repository sees this blob while it runs. */
  static String formatMarkerName(long sequence, long runId) {
    return SNAPSHOT_DIRECTORY + "/" + formatAttemptName(sequence, runId) + "-started";
  }

  static String formatIndexName(String contentName, IndexUuid index) {
    return SNAPSHOT_DIRECTORY + "/" + contentName + "-index-" + index;
  }

  static String formatMetadataName(String contentName, IndexUuid index) {
    return SNAPSHOT_DIRECTORY + "/" + contentName + "-metadata-" + index;
  }

  static String formatGlobalName(String contentName) {
    return SNAPSHOT_DIRECTORY + "/" + contentName + "-global";
  }

  static String formatShardDirectory(ShardId shardId) {
    return "shards/" + shardId.index() + "/" + shardId.number();
  }

  /** Returns the format version, the value, and a checksum that also covers {@code name}. */
  static <T> byte[] encodeRecord(String name, Codec<T> codec, T value, int formatVersion) {
    byte[] bytes = codec.encodeVersioned(value, formatVersion);
    return ByteBuffer.allocate(bytes.length + Integer.BYTES)
        .put(bytes)
        .putInt(computeRecordChecksum(name, bytes))
        .array();
  }

  /** Throws a 400 if the record is readable, but its version exceeds {@code maxFormatVersion}. */
  static <T> T decodeRecord(String name, Codec<T> codec, byte[] stored, int maxFormatVersion)
      throws IOException {
    byte[] bytes = Arrays.copyOf(stored, Math.max(0, stored.length - Integer.BYTES));
    if (bytes.length == 0
        || ByteBuffer.wrap(stored).getInt(bytes.length) != computeRecordChecksum(name, bytes)) {
      throw new CorruptDataException("blob [" + name + "] fails its checksum");
    }
    BinaryReader reader = new BinaryReader(bytes);
    int formatVersion = reader.readInt();
    reader.setFormatVersion(formatVersion, "blob [" + name + "]");
    if (formatVersion > maxFormatVersion) {
      throw FormatVersions.createNotFinalizedError("the snapshot", formatVersion, maxFormatVersion);
    }
    // A restore holds the metadata of all of its indices, which can repeat a large word list.
    reader.setSharedValues(new SharedValueReader(false));
    return codec.readLastValue(reader);
  }

  static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  private static int computeRecordChecksum(String name, byte[] bytes) {
    return computeChecksum(bytes, 0, bytes.length) ^ name.hashCode();
  }
}
