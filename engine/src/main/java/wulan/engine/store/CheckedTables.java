package wulan.engine.store;

import java.io.IOException;
import org.apache.lucene.store.IndexInput;
import wulan.runtime.CorruptDataException;

/**
 * Reads a segment's tables, and verifies on each read the block around the value against a checksum
 * on the heap. Writes are resolved through these tables, so a wrong value would reach every copy.
 * Thread-safe.
 */
final class CheckedTables {
  private static final int BLOCK_BYTES = 128;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final IndexInput input;
  private final long startOffset;
  private final long endOffset;
  private final int[] checksums;

  /** The caller has just verified the range {@code [startOffset, endOffset)} of {@code input}. */
  CheckedTables(IndexInput input, long startOffset, long endOffset) throws IOException {
    this.input = input;
    this.startOffset = startOffset;
    this.endOffset = endOffset;
    checksums = new int[Math.toIntExact(Math.ceilDiv(endOffset - startOffset, BLOCK_BYTES))];
    IndexInput cursor = input.clone();
    for (int block = 0; block < checksums.length; block++) {
      checksums[block] = computeChecksum(cursor, block);
    }
  }

  int readInt(long offset) throws IOException {
    return seekVerified(offset).readInt();
  }

  long readLong(long offset) throws IOException {
    return seekVerified(offset).readLong();
  }

  private IndexInput seekVerified(long offset) throws IOException {
    int block = (int) ((offset - startOffset) / BLOCK_BYTES);
    IndexInput cursor = input.clone();
    if (computeChecksum(cursor, block) != checksums[block]) {
      throw new CorruptDataException(
          "the table block at offset " + offset + " fails its checksum in " + input);
    }
    cursor.seek(offset);
    return cursor;
  }

  private int computeChecksum(IndexInput cursor, int block) throws IOException {
    long blockOffset = startOffset + (long) block * BLOCK_BYTES;
    int length = (int) Math.min(BLOCK_BYTES, endOffset - blockOffset);
    cursor.seek(blockOffset);
    long hash = MULTIPLIER;
    for (int i = 0; i < length; i += Long.BYTES) {
      hash = (Long.rotateLeft(hash, 29) ^ cursor.readLong()) * MULTIPLIER;
    }
    return Long.hashCode(hash);
  }
}
