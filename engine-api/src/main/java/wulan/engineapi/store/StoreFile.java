package wulan.engineapi.store;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import wulan.runtime.disk.CorruptDataException;

/**
 * An immutable file of a commit, or the committed prefix of a file that grows.
 *
 * @param blockChecksums the CRC32C of each block of {@link #BLOCK_BYTES}; the last can be shorter
 */
public record StoreFile(String name, long length, int[] blockChecksums) {
  public static final int BLOCK_BYTES = 64 << 10;

  public StoreFile {
    if (blockChecksums.length != countBlocks(length)) {
      throw new IllegalArgumentException(
          "file [%s] of %d bytes cannot have %d block checksums"
              .formatted(name, length, blockChecksums.length));
    }
  }

  public static int countBlocks(long length) {
    return Math.toIntExact(Math.ceilDiv(length, BLOCK_BYTES));
  }

  /** Returns the checksum of each block of {@code bytes}, from index 0 to the limit. */
  public static int[] computeBlockChecksums(ByteBuffer bytes) {
    int[] checksums = new int[countBlocks(bytes.limit())];
    CRC32C checksum = new CRC32C();
    for (int index = 0; index < checksums.length; index++) {
      int offset = index * BLOCK_BYTES;
      checksum.reset();
      checksum.update(bytes.slice(offset, Math.min(BLOCK_BYTES, bytes.limit() - offset)));
      checksums[index] = (int) checksum.getValue();
    }
    return checksums;
  }

  /**
   * Returns how many leading {@code bytes} are whole and intact blocks of this file from {@code
   * offset}, which is the start of a block.
   */
  public int countIntactBytes(long offset, ByteBuffer bytes) {
    if (offset < 0 || offset % BLOCK_BYTES != 0 || offset + bytes.limit() > length) {
      throw new IllegalArgumentException(
          "range [%d, %d) must start at a block and lie inside %s"
              .formatted(offset, offset + bytes.limit(), this));
    }
    int[] actual = computeBlockChecksums(bytes);
    int firstIndex = (int) (offset / BLOCK_BYTES);
    int mismatchIndex =
        Arrays.mismatch(
            actual, 0, actual.length, blockChecksums, firstIndex, firstIndex + actual.length);
    return mismatchIndex < 0 ? bytes.limit() : mismatchIndex * BLOCK_BYTES;
  }

  /** Throws unless {@code bytes} are whole and intact blocks of this file from {@code offset}. */
  public void verifyBlocks(long offset, ByteBuffer bytes) throws CorruptDataException {
    int intactBytes = countIntactBytes(offset, bytes);
    if (intactBytes < bytes.limit()) {
      throw new CorruptDataException(
          "the block at offset %d fails its checksum in %s".formatted(offset + intactBytes, this));
    }
  }

  @Override
  public String toString() {
    return "file [%s] of %d bytes".formatted(name, length);
  }
}
