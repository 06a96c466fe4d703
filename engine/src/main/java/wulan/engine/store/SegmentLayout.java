package wulan.engine.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.BufferedChecksumIndexInput;
import org.apache.lucene.store.ChecksumIndexInput;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.InputStreamDataInput;
import org.apache.lucene.store.OutputStreamIndexOutput;
import org.apache.lucene.util.StringHelper;
import wulan.runtime.CorruptDataException;
import wulan.runtime.codec.Codec;
import wulan.runtime.codec.RecordCodec;

/**
 * Describes a segment file, which is, in order: a header, the files of a one-segment Lucene index,
 * the records, the tables, this layout, a trailer and a Lucene footer.
 *
 * <p>The tables are the hash slots (an ID's hash in the high half, record + 1 in the low half),
 * each record's offset, each top-level document's sequence number, each record's document, and each
 * document's record. The trailer is the offsets of the tables and the layout, and the checksum of
 * both, which is verified on opening.
 */
record SegmentLayout(
    int recordCount,
    int tombstoneCount,
    int docCount,
    int slotCount,
    int hashSeed,
    List<LuceneFile> luceneFiles) {
  /** The position of an embedded Lucene file. */
  record LuceneFile(String name, long offset, long length) {}

  /** A layout that was read from a file, and the offset of its tables. */
  record Located(SegmentLayout layout, long tablesOffset) {}

  /** Writes the tables. */
  interface TableWriter {
    void writeTables(IndexOutput output) throws IOException;
  }

  private static final String FORMAT_NAME = "WulanSegment";
  private static final int FORMAT_VERSION = 2;

  /** The tables are mapped without read-ahead, and verified in steps of this size. */
  private static final int PREFETCH_BYTES = 256 << 10;

  private static final int TRAILER_LENGTH = 3 * Long.BYTES;
  private static final Codec<SegmentLayout> CODEC = RecordCodec.getCodec(SegmentLayout.class);

  static void writeHeader(IndexOutput output, long luceneBytes) throws IOException {
    CodecUtil.writeHeader(output, FORMAT_NAME, FORMAT_VERSION);
    output.writeLong(luceneBytes);
  }

  /** Returns about where the Lucene files end. */
  static long readHeader(DataInput input) throws IOException {
    CodecUtil.checkHeader(input, FORMAT_NAME, FORMAT_VERSION, FORMAT_VERSION);
    return input.readLong();
  }

  /** Like {@link #readHeader}, but returns 0 if {@code prefix} is not a segment's header. */
  static long readSearchedLength(byte[] prefix) {
    try {
      return readHeader(new InputStreamDataInput(new ByteArrayInputStream(prefix)));
    } catch (IOException _) {
      return 0;
    }
  }

  /** Writes everything that follows the records. */
  void finishFile(IndexOutput output, TableWriter tables) throws IOException {
    long tablesOffset = output.alignFilePointer(Long.BYTES);
    OutputStream forwarder =
        new OutputStream() {
          @Override
          public void write(int value) throws IOException {
            output.writeByte((byte) value);
          }

          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            output.writeBytes(bytes, offset, length);
          }
        };
    long layoutOffset;
    long checksum;
    try (IndexOutput section =
        new OutputStreamIndexOutput("tables", output.getName(), forwarder, 8192)) {
      tables.writeTables(section);
      layoutOffset = tablesOffset + section.getFilePointer();
      byte[] layout = CODEC.encodeValue(this);
      section.writeBytes(layout, layout.length);
      checksum = section.getChecksum();
    }
    output.writeLong(tablesOffset);
    output.writeLong(layoutOffset);
    output.writeLong(checksum);
    CodecUtil.writeFooter(output);
  }

  static Located readLayout(IndexInput input) throws IOException {
    readHeader(input);
    CodecUtil.retrieveChecksum(input);
    long trailerOffset = input.length() - CodecUtil.footerLength() - TRAILER_LENGTH;
    input.seek(Math.max(0, trailerOffset));
    long tablesOffset = input.readLong();
    long layoutOffset = input.readLong();
    long expectedChecksum = input.readLong();
    if (tablesOffset < 0 || layoutOffset < tablesOffset || trailerOffset < layoutOffset) {
      throw new CorruptDataException(
          "invalid table offsets %d and %d in %s".formatted(tablesOffset, layoutOffset, input));
    }
    ChecksumIndexInput section =
        new BufferedChecksumIndexInput(
            input.slice("tables", tablesOffset, trailerOffset - tablesOffset));
    for (long offset = 0; offset < section.length(); offset += PREFETCH_BYTES) {
      long length = Math.min(PREFETCH_BYTES, section.length() - offset);
      input.prefetch(tablesOffset + offset, length);
      section.seek(offset + length);
    }
    if (section.getChecksum() != expectedChecksum) {
      throw new CorruptDataException(
          "table checksum must be %x, but was %x in %s"
              .formatted(expectedChecksum, section.getChecksum(), input));
    }
    byte[] layout = new byte[Math.toIntExact(trailerOffset - layoutOffset)];
    input.seek(layoutOffset);
    input.readBytes(layout, 0, layout.length);
    return new Located(CODEC.decodeValue(layout), tablesOffset);
  }

  int computeHash(String id) {
    byte[] bytes = id.getBytes(UTF_8);
    return StringHelper.murmurhash3_x86_32(bytes, 0, bytes.length, hashSeed);
  }

  int getFirstSlot(int hash) {
    return (int) ((Integer.toUnsignedLong(hash) * slotCount) >>> Integer.SIZE);
  }

  int getNextSlot(int slot) {
    return slot + 1 == slotCount ? 0 : slot + 1;
  }
}
