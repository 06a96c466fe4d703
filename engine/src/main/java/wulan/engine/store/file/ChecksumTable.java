package wulan.engine.store.file;

import static wulan.engineapi.store.StoreFile.BLOCK_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import wulan.engineapi.store.StoreFile;

/**
 * The end of every segment and value file, and of each committed prefix of an appended file: the
 * CRC32C of each block of all preceding bytes, big-endian. Its position follows from the length of
 * the file. A corrupt entry needs no checksum of its own, because its block no longer matches.
 */
public final class ChecksumTable {
  private ChecksumTable() {}

  static byte[] encodeTable(int[] blockChecksums) {
    ByteBuffer table = ByteBuffer.allocate(blockChecksums.length * Integer.BYTES);
    table.asIntBuffer().put(blockChecksums);
    return table.array();
  }

  /** Returns the offset of the table in a file of {@code fileLength} bytes. */
  static long computeOffset(long fileLength) {
    return Math.max(
        0, fileLength - Math.ceilDiv(fileLength, BLOCK_BYTES + Integer.BYTES) * Integer.BYTES);
  }

  /**
   * Describes the first {@code length} bytes of {@code file}, which end with a table. It reads only
   * the table and the block that the table starts in, and computes the checksums from that block
   * on. If the file is corrupt, one of its blocks does not match the result.
   */
  public static StoreFile describeFile(ReadableFile file, long length) throws IOException {
    long tableOffset = computeOffset(length);
    int wholeBlockCount = (int) (tableOffset / BLOCK_BYTES);
    int partialLength = (int) (tableOffset % BLOCK_BYTES);
    long endOffset = tableOffset - partialLength;
    byte[] end = file.readBytes(endOffset, Math.toIntExact(length - endOffset));
    int[] stored = new int[(end.length - partialLength) / Integer.BYTES];
    ByteBuffer.wrap(end).position(partialLength).asIntBuffer().get(stored);
    int[] computed = StoreFile.computeBlockChecksums(ByteBuffer.wrap(end));
    int[] checksums = Arrays.copyOf(stored, wholeBlockCount + computed.length);
    System.arraycopy(computed, 0, checksums, wholeBlockCount, computed.length);
    if (stored.length > wholeBlockCount) {
      // Zero if the partial block is intact. Otherwise the block that contains it must not match.
      checksums[wholeBlockCount] ^=
          stored[wholeBlockCount] ^ ReadableFile.computeChecksum(end, 0, partialLength);
    }
    return new StoreFile(file.getName(), length, checksums);
  }
}
