package wulan.master.protocol;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * The published form of a delta: one flag byte, then the record, deflated if it is large. A large
 * delta repeats node and boot IDs, and is compressed once but sent to every node. Thread-safe.
 */
public final class DeltaCodec {

  private static final int MIN_COMPRESSED_BYTES = 4096;

  private DeltaCodec() {}

  public static byte[] compressDelta(byte[] record) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    if (record.length < MIN_COMPRESSED_BYTES) {
      bytes.write(0);
      bytes.writeBytes(record);
      return bytes.toByteArray();
    }
    bytes.write(1);
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED);
        OutputStream stream = new DeflaterOutputStream(bytes, deflater)) {
      stream.write(record);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return bytes.toByteArray();
  }

  public static byte[] decompressDelta(byte[] bytes) {
    InputStream content = new ByteArrayInputStream(bytes, 1, bytes.length - 1);
    try (InputStream stream = bytes[0] == 0 ? content : new InflaterInputStream(content)) {
      return stream.readAllBytes();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
