package wulan.engine.store.segment;

import java.io.IOException;
import java.util.Arrays;
import wulan.engine.store.file.ByteSource;
import wulan.engine.store.file.ReadableFile;
import wulan.engineapi.store.ReadFailedException;
import wulan.runtime.disk.CorruptDataException;

/** Serves the reads of a scan in ascending order with few system calls. One thread. */
final class ReadAheadBuffer implements ByteSource {
  private static final int BUFFER_BYTES = 64 << 10;

  private final ReadableFile file;
  private final long endOffset;
  private byte[] buffer = new byte[0];
  private long bufferOffset;

  ReadAheadBuffer(ReadableFile file, long endOffset) {
    this.file = file;
    this.endOffset = endOffset;
  }

  @Override
  public byte[] readBytes(long offset, int length) throws IOException {
    if (length >= BUFFER_BYTES) {
      return file.readBytes(offset, length);
    }
    if (offset < bufferOffset || offset + length > bufferOffset + buffer.length) {
      try {
        buffer = file.readBytes(offset, (int) Math.min(BUFFER_BYTES, endOffset - offset));
        bufferOffset = offset;
      } catch (CorruptDataException | ReadFailedException _) {
        // The unreadable block can belong to a deleted record, which the scan skips.
        return file.readBytes(offset, length);
      }
    }
    int start = (int) (offset - bufferOffset);
    return Arrays.copyOfRange(buffer, start, start + length);
  }
}
