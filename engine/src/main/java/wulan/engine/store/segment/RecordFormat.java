package wulan.engine.store.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.ByteArrayDataOutput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;
import wulan.engine.store.file.ByteSource;
import wulan.engine.store.file.Compression;
import wulan.engine.store.file.ReadableFile;
import wulan.engine.store.value.ValueReference;
import wulan.engineapi.source.OmittedValue;
import wulan.engineapi.source.ValueDigest;
import wulan.engineapi.store.Operation;
import wulan.runtime.disk.CorruptDataException;

/**
 * Encodes a record as the length and the checksum of its header, the header and the head. The
 * header has the head's checksum and the references to the large values. So a document with a
 * corrupt head can still be found, overwritten and deleted.
 */
public final class RecordFormat {
  /** A read without the head requests this much first, which covers an ordinary header. */
  private static final int HEADER_READ_BYTES = 512;

  /** A record keeps only whether its operation had a wall time, which marks format 1. */
  public static final long FORMAT_1_WALL_MILLIS = 1;

  private static final int PREFIX_LENGTH = 2 * Integer.BYTES;
  private static final int MAX_FIXED_HEADER_LENGTH = 128;
  private static final int MAX_VALUE_ENTRY_LENGTH = 56;

  /** The fields that precede the ID. */
  private static final int NUMBER_FIELD_COUNT = 6;

  /** Bounds the allocation for a corrupt header length. */
  private static final int MAX_MEASURED_HEADER_LENGTH = 32 << 20;

  private RecordFormat() {}

  /** Returns a bound on what {@link #writeRecord} writes. */
  static int computeMaxLength(StoredRecord record) {
    Operation operation = record.getHeader();
    Head head = record.getHead();
    int charCount =
        operation.id().length() + (operation.routing() == null ? 0 : operation.routing().length());
    return PREFIX_LENGTH
        + MAX_FIXED_HEADER_LENGTH
        + UnicodeUtil.maxUTF8Length(charCount)
        + VersionTrailer.computeMaxHistoryLength(operation)
        + MAX_VALUE_ENTRY_LENGTH * record.getValues().size()
        + (head == null ? 0 : head.storedBytes().length);
  }

  static void writeRecord(DataOutput output, StoredRecord record) throws IOException {
    Operation operation = record.getHeader();
    Head head = record.getHead();
    String routing = operation.routing();
    byte[] id = operation.id().getBytes(UTF_8);
    byte[] routingBytes = routing == null ? new byte[0] : routing.getBytes(UTF_8);
    byte[] header =
        new byte
            [MAX_FIXED_HEADER_LENGTH
                + id.length
                + routingBytes.length
                + VersionTrailer.computeMaxHistoryLength(operation)
                + MAX_VALUE_ENTRY_LENGTH * record.getValues().size()];
    ByteArrayDataOutput fields = new ByteArrayDataOutput(header);
    fields.writeZLong(operation.primaryTerm());
    fields.writeZLong(operation.seqNo());
    // A version is never negative, and above 0 with this flag.
    fields.writeZLong(operation.externalWrite() ? -operation.version() : operation.version());
    fields.writeZLong(operation.mappingVersion() << 1 | (operation.isFormat1() ? 1 : 0));
    fields.writeZLong(operation.externalVersion());
    fields.writeZLong(operation.elapsedMillis());
    fields.writeVInt(id.length);
    fields.writeBytes(id, id.length);
    fields.writeVInt(routing == null ? 0 : routingBytes.length + 1);
    fields.writeBytes(routingBytes, routingBytes.length);
    // No source is empty, so 0 marks a tombstone.
    fields.writeVInt(head == null ? 0 : head.length());
    if (head != null) {
      fields.writeInt(
          ReadableFile.computeChecksum(head.storedBytes(), 0, head.storedBytes().length));
      fields.writeVInt(record.getValues().size());
      for (StoredValue value : record.getValues()) {
        writeValue(fields, value, operation.seqNo());
      }
    }
    VersionTrailer.writeTrailer(fields, operation);
    output.writeInt(fields.getPosition());
    output.writeInt(ReadableFile.computeChecksum(header, 0, fields.getPosition()));
    output.writeBytes(header, fields.getPosition());
    if (head != null) {
      output.writeBytes(head.storedBytes(), head.storedBytes().length);
    }
  }

  /**
   * Reads the record in {@code [offset, offset + length)}; its head only if {@code includeHead}.
   */
  static StoredRecord readRecord(
      ByteSource source,
      long offset,
      int length,
      boolean includeHead,
      @Nullable HeadDictionary dictionary)
      throws IOException {
    byte[] bytes = readWithHeader(source, offset, length, includeHead);
    ByteArrayDataInput fields = openHeader(bytes);
    long primaryTerm = fields.readZLong();
    long seqNo = fields.readZLong();
    long signedVersion = fields.readZLong();
    long versionAndFormat = fields.readZLong();
    long externalVersion = fields.readZLong();
    long elapsedMillis = fields.readZLong();
    String id = readString(fields, bytes, fields.readVInt());
    int routingLength = fields.readVInt() - 1;
    String routing = routingLength < 0 ? null : readString(fields, bytes, routingLength);
    int headLength = fields.readVInt();
    int headChecksum = headLength == 0 ? 0 : fields.readInt();
    List<StoredValue> values = new ArrayList<>();
    for (int count = headLength == 0 ? 0 : fields.readVInt(); count > 0; count--) {
      values.add(readValue(fields, seqNo));
    }
    VersionTrailer trailer =
        fields.getPosition() < PREFIX_LENGTH + readHeaderLength(bytes)
            ? VersionTrailer.readTrailer(fields)
            : VersionTrailer.EMPTY;
    Operation header =
        new Operation(
            primaryTerm,
            seqNo,
            id,
            routing,
            Math.abs(signedVersion),
            headLength == 0 ? null : StoredRecord.NO_SOURCE,
            versionAndFormat >> 1,
            (versionAndFormat & 1) == 0 ? 0 : FORMAT_1_WALL_MILLIS,
            externalVersion,
            elapsedMillis,
            List.of(),
            signedVersion < 0,
            trailer.marker(),
            trailer.history());
    if (headLength == 0) {
      return StoredRecord.createTombstone(header);
    }
    Head head = null;
    if (includeHead) {
      int start = fields.getPosition();
      head =
          new Head(
              copyHead(bytes, start, length - start, headChecksum, id), headLength, dictionary);
    }
    return new StoredRecord(header, head, values);
  }

  /** Returns the length of the record at {@code offset}, which ends by {@code endOffset}. */
  static int measureRecord(ByteSource source, long offset, long endOffset) throws IOException {
    int maxLength = Math.clamp(endOffset - offset, 0, MAX_MEASURED_HEADER_LENGTH);
    if (maxLength < PREFIX_LENGTH) {
      throw new CorruptDataException("no record can start at offset " + offset);
    }
    byte[] bytes = readWithHeader(source, offset, maxLength, false);
    ByteArrayDataInput fields = openHeader(bytes);
    for (int index = 0; index < NUMBER_FIELD_COUNT; index++) {
      fields.readZLong();
    }
    fields.skipBytes(fields.readVInt());
    fields.skipBytes(Math.max(0, fields.readVInt() - 1));
    int headLength = fields.readVInt();
    int headStart = PREFIX_LENGTH + readHeaderLength(bytes);
    int frameLength =
        headLength == 0 ? 0 : Compression.measureFrame(source, offset + headStart, endOffset);
    return headStart + (frameLength > 0 ? frameLength : headLength);
  }

  /** Returns a prefix of a record, or all of it if {@code whole}, with a verified header. */
  public static byte[] readWithHeader(ByteSource source, long offset, int length, boolean whole)
      throws IOException {
    byte[] bytes = source.readBytes(offset, whole ? length : Math.min(length, HEADER_READ_BYTES));
    int headerLength = readHeaderLength(bytes);
    if (headerLength <= 0 || headerLength > length - PREFIX_LENGTH) {
      throw new CorruptDataException(
          "the record header at offset %d has the invalid length %d"
              .formatted(offset, headerLength));
    }
    if (PREFIX_LENGTH + headerLength > bytes.length) {
      bytes = source.readBytes(offset, PREFIX_LENGTH + headerLength);
    }
    if (ReadableFile.computeChecksum(bytes, PREFIX_LENGTH, headerLength)
        != (int) BitUtil.VH_LE_INT.get(bytes, Integer.BYTES)) {
      throw new CorruptDataException(
          "the record header at offset %d fails its checksum".formatted(offset));
    }
    return bytes;
  }

  /** Returns an input at the first field of a result of {@link #readWithHeader}. */
  public static ByteArrayDataInput openHeader(byte[] bytes) {
    return new ByteArrayDataInput(bytes, PREFIX_LENGTH, bytes.length - PREFIX_LENGTH);
  }

  /** Returns the verified head of the document {@code id}. */
  public static byte[] copyHead(
      byte[] bytes, int start, int length, int expectedChecksum, String id)
      throws CorruptDataException {
    int checksum = ReadableFile.computeChecksum(bytes, start, length);
    if (checksum != expectedChecksum) {
      throw new CorruptDataException(
          "checksum of document [%s] must be %08x, but was %08x"
              .formatted(id, expectedChecksum, checksum));
    }
    return Arrays.copyOfRange(bytes, start, start + length);
  }

  /**
   * Reads {@code length} bytes of UTF-8 from {@code fields}, which is an input of {@code bytes}.
   */
  public static String readString(ByteArrayDataInput fields, byte[] bytes, int length) {
    String text = new String(bytes, fields.getPosition(), length, UTF_8);
    fields.skipBytes(length);
    return text;
  }

  private static int readHeaderLength(byte[] bytes) {
    return (int) BitUtil.VH_LE_INT.get(bytes, 0);
  }

  private static void writeValue(DataOutput fields, StoredValue value, long recordSeqNo)
      throws IOException {
    ValueDigest digest = value.omitted().digest();
    fields.writeVInt(value.omitted().offset());
    fields.writeVInt(digest.length());
    fields.writeLong(digest.highBits());
    fields.writeLong(digest.lowBits());
    fields.writeVLong(value.reference().id());
    fields.writeVInt(value.reference().frameLength());
    fields.writeVLong(recordSeqNo - value.seqNo());
  }

  private static StoredValue readValue(ByteArrayDataInput fields, long recordSeqNo)
      throws IOException {
    return new StoredValue(
        new OmittedValue(
            fields.readVInt(),
            new ValueDigest(fields.readVInt(), fields.readLong(), fields.readLong())),
        new ValueReference(fields.readVLong(), fields.readVInt()),
        recordSeqNo - fields.readVLong());
  }
}
