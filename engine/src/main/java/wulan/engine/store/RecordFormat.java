package wulan.engine.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.zip.CRC32C;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.ByteArrayDataOutput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.IndexInput;
import org.jspecify.annotations.Nullable;
import wulan.replication.CorruptRecordException;
import wulan.replication.Operation;

/**
 * Encodes a record as a header and its uncompressed source. Each has a checksum that every read
 * verifies, so that reading an ID never touches the source.
 */
final class RecordFormat {
  private static final int MAX_FIXED_HEADER_LENGTH = 100;
  private static final int MAX_HEADER_LENGTH = 1 << 24;

  /** A longer source is requested in one read, because records are mapped without read-ahead. */
  private static final int PAGE_BYTES = 4096;

  private RecordFormat() {}

  static void writeRecord(DataOutput output, Operation operation) throws IOException {
    byte[] source = operation.source();
    String routing = operation.routing();
    byte[] id = operation.id().getBytes(UTF_8);
    byte[] routingBytes = routing == null ? new byte[0] : routing.getBytes(UTF_8);
    byte[] header = new byte[MAX_FIXED_HEADER_LENGTH + id.length + routingBytes.length];
    ByteArrayDataOutput fields = new ByteArrayDataOutput(header);
    fields.writeZLong(operation.primaryTerm());
    fields.writeZLong(operation.seqNo());
    fields.writeZLong(operation.version());
    fields.writeZLong(operation.mappingVersion());
    fields.writeZLong(operation.wallMillis());
    fields.writeZInt(source == null ? -1 : source.length);
    fields.writeInt(source == null ? 0 : computeChecksum(source, source.length));
    fields.writeZInt(id.length);
    fields.writeZInt(routing == null ? -1 : routingBytes.length);
    fields.writeBytes(id, id.length);
    fields.writeBytes(routingBytes, routingBytes.length);
    fields.writeZLong(operation.externalVersion());
    fields.writeZLong(operation.elapsedMillis());
    output.writeInt(fields.getPosition());
    output.writeInt(computeChecksum(header, fields.getPosition()));
    output.writeBytes(header, fields.getPosition());
    if (source != null) {
      output.writeBytes(source, source.length);
    }
  }

  static Operation readRecord(IndexInput input, boolean includeSource) throws IOException {
    int headerLength = input.readInt();
    if (headerLength <= 0 || headerLength > MAX_HEADER_LENGTH) {
      throw new CorruptRecordException("record header length is " + headerLength + " in " + input);
    }
    byte[] header = readVerifiedBytes(input, headerLength, input.readInt(), null);
    ByteArrayDataInput fields = new ByteArrayDataInput(header);
    long primaryTerm = fields.readZLong();
    long seqNo = fields.readZLong();
    long version = fields.readZLong();
    long mappingVersion = fields.readZLong();
    long wallMillis = fields.readZLong();
    int sourceLength = fields.readZInt();
    int sourceChecksum = fields.readInt();
    int idLength = fields.readZInt();
    int routingLength = fields.readZInt();
    String id = new String(header, fields.getPosition(), idLength, UTF_8);
    String routing =
        routingLength < 0
            ? null
            : new String(header, fields.getPosition() + idLength, routingLength, UTF_8);
    fields.skipBytes((long) idLength + Math.max(0, routingLength));
    // A header of format 1 ends here.
    long externalVersion = fields.eof() ? version : fields.readZLong();
    long elapsedMillis = fields.eof() ? 0 : fields.readZLong();
    byte[] source = null;
    if (sourceLength >= 0) {
      source =
          includeSource
              ? readVerifiedBytes(input, sourceLength, sourceChecksum, id)
              : Segment.OMITTED_SOURCE;
    }
    return new Operation(
        primaryTerm,
        seqNo,
        id,
        routing,
        version,
        source,
        mappingVersion,
        wallMillis,
        externalVersion,
        elapsedMillis);
  }

  /** Reads the source of the document {@code id}, or a header if that is null. */
  private static byte[] readVerifiedBytes(
      IndexInput input, int length, int expectedChecksum, @Nullable String id) throws IOException {
    if (length > PAGE_BYTES) {
      input.prefetch(input.getFilePointer(), length);
    }
    byte[] bytes = new byte[length];
    input.readBytes(bytes, 0, length);
    int checksum = computeChecksum(bytes, length);
    if (checksum != expectedChecksum) {
      throw new CorruptRecordException(
          "checksum of %s must be %08x, but was %08x in %s"
              .formatted(
                  id == null ? "a record header" : "document [" + id + "]",
                  expectedChecksum,
                  checksum,
                  input));
    }
    return bytes;
  }

  private static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
