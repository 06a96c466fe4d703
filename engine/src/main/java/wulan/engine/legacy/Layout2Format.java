package wulan.engine.legacy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.ByteArrayDataInput;
import wulan.engine.store.file.BlockChecksums;
import wulan.engine.store.file.ByteSource;
import wulan.engine.store.file.ReadableFile;
import wulan.engine.store.file.SectionEntry;
import wulan.engine.store.segment.EmbeddedDirectory;
import wulan.engine.store.segment.Head;
import wulan.engine.store.segment.RecordFormat;
import wulan.engine.store.segment.SegmentLayout;
import wulan.engine.store.segment.SegmentTables;
import wulan.engine.store.segment.StoredRecord;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ReadFailedException;
import wulan.runtime.codec.Codec;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.codec.RecordCodec;
import wulan.runtime.disk.CorruptDataException;

/**
 * Reads the segments of release 0.1.0, until the migration has converted them.
 *
 * <p>Such a file is, in order: a header, the files of a Lucene index, the records with whole and
 * uncompressed sources, the tables, the {@link Layout}, a trailer and a Lucene footer. It has no
 * block checksums. Opening it therefore verifies its Lucene files and tables against their CRC-32s,
 * and computes block checksums from the same bytes.
 */
public final class Layout2Format {
  record Layout(
      int recordCount,
      int tombstoneCount,
      int docCount,
      int slotCount,
      int hashSeed,
      List<LuceneFile> luceneFiles) {}

  record LuceneFile(String name, long offset, long length) {}

  /** What a file has. {@code sections} has only the tables unless {@code indexIntact}. */
  public record Contents(SegmentLayout layout, List<SectionEntry> sections, boolean indexIntact) {}

  public static final int VERSION = 2;

  /** The offsets of the tables and of the layout, and the CRC-32 of both. */
  private static final int TRAILER_LENGTH = 3 * Long.BYTES;

  private static final int CHUNK_BYTES = 256 << 10;
  private static final Codec<Layout> CODEC = RecordCodec.getCodec(Layout.class);

  private Layout2Format() {}

  /** If {@code toleratesReadErrors}, an index that cannot be read counts as not intact. */
  public static Contents readContents(ReadableFile file, boolean toleratesReadErrors)
      throws IOException {
    long trailerOffset = Math.max(0, file.readLength() - CodecUtil.footerLength() - TRAILER_LENGTH);
    ByteArrayDataInput trailer =
        new ByteArrayDataInput(file.readBytes(trailerOffset, TRAILER_LENGTH));
    long tablesOffset = trailer.readLong();
    long layoutOffset = trailer.readLong();
    long tablesLength = trailerOffset - tablesOffset;
    if (tablesOffset < 0
        || layoutOffset < tablesOffset
        || trailerOffset < layoutOffset
        || trailerOffset - layoutOffset > CHUNK_BYTES) {
      throw new CorruptDataException(
          "invalid table offsets %d and %d in %s".formatted(tablesOffset, layoutOffset, file));
    }
    SectionEntry tables =
        verifyRange(file, SegmentTables.SECTION, tablesOffset, tablesLength, 0, trailer.readLong());
    Layout layout =
        CODEC.decodeValue(
            file.readBytes(layoutOffset, (int) (trailerOffset - layoutOffset)),
            FormatVersions.FIRST);
    List<SectionEntry> sections = new ArrayList<>(List.of(tables));
    boolean indexIntact = true;
    try {
      for (LuceneFile luceneFile : layout.luceneFiles()) {
        sections.add(verifyLuceneFile(file, luceneFile));
      }
    } catch (CorruptDataException | ReadFailedException exception) {
      if (exception instanceof ReadFailedException && !toleratesReadErrors) {
        throw exception;
      }
      sections = List.of(tables);
      indexIntact = false;
    }
    return new Contents(
        new SegmentLayout(
            layout.recordCount(),
            layout.tombstoneCount(),
            layout.docCount(),
            layout.slotCount(),
            layout.hashSeed(),
            tablesOffset,
            tablesOffset,
            0),
        sections,
        indexIntact);
  }

  /** The record's head is its whole source. Its last external version is its version. */
  public static StoredRecord readRecord(
      ByteSource source, long offset, int length, boolean includeHead) throws IOException {
    byte[] bytes = RecordFormat.readWithHeader(source, offset, length, includeHead);
    ByteArrayDataInput fields = RecordFormat.openHeader(bytes);
    long primaryTerm = fields.readZLong();
    long seqNo = fields.readZLong();
    long version = fields.readZLong();
    long mappingVersion = fields.readZLong();
    long _ = fields.readZLong(); // The wall time.
    int sourceLength = fields.readZInt();
    int sourceChecksum = fields.readInt();
    int idLength = fields.readZInt();
    int routingLength = fields.readZInt();
    String id = RecordFormat.readString(fields, bytes, idLength);
    String routing =
        routingLength < 0 ? null : RecordFormat.readString(fields, bytes, routingLength);
    byte[] emptySource = sourceLength < 0 ? null : StoredRecord.NO_SOURCE;
    Head head =
        includeHead && sourceLength >= 0
            ? Head.wrapJson(
                RecordFormat.copyHead(
                    bytes, fields.getPosition(), sourceLength, sourceChecksum, id))
            : null;
    return new StoredRecord(
        new Operation(
            primaryTerm,
            seqNo,
            id,
            routing,
            version,
            emptySource,
            mappingVersion,
            RecordFormat.FORMAT_1_WALL_MILLIS,
            version,
            0,
            List.of(),
            false,
            null,
            null),
        head,
        List.of());
  }

  private static SectionEntry verifyLuceneFile(ReadableFile file, LuceneFile luceneFile)
      throws IOException {
    long checksumOffset = luceneFile.offset() + luceneFile.length() - Long.BYTES;
    return verifyRange(
        file,
        EmbeddedDirectory.SECTION_PREFIX + luceneFile.name(),
        luceneFile.offset(),
        luceneFile.length(),
        Long.BYTES,
        ByteBuffer.wrap(file.readBytes(checksumOffset, Long.BYTES)).getLong());
  }

  /**
   * {@code expectedChecksum} covers the range except for its last {@code uncheckedLength} bytes.
   */
  private static SectionEntry verifyRange(
      ReadableFile file,
      String name,
      long offset,
      long length,
      int uncheckedLength,
      long expectedChecksum)
      throws IOException {
    BlockChecksums blocks = new BlockChecksums();
    CRC32 checksum = new CRC32();
    for (long position = 0; position < length; position += CHUNK_BYTES) {
      byte[] chunk =
          file.readBytes(offset + position, (int) Math.min(CHUNK_BYTES, length - position));
      blocks.appendBytes(chunk, 0, chunk.length);
      checksum.update(chunk, 0, Math.clamp(length - uncheckedLength - position, 0, chunk.length));
    }
    if (checksum.getValue() != expectedChecksum) {
      throw new CorruptDataException(
          "checksum of [%s] must be %x, but was %x in %s"
              .formatted(name, expectedChecksum, checksum.getValue(), file));
    }
    return blocks.createEntry(name, offset);
  }
}
