package wulan.engine.store.file;

import java.util.Arrays;
import java.util.zip.CRC32C;
import org.apache.lucene.util.ArrayUtil;
import wulan.engineapi.store.StoreFile;

/** Computes the checksums of the blocks of a section or a file from its bytes, given in order. */
public final class BlockChecksums {
  private final CRC32C currentBlock = new CRC32C();
  private int[] checksums = new int[1];
  private long length;

  public void appendBytes(byte[] bytes, int offset, int byteCount) {
    for (int position = offset; position < offset + byteCount; ) {
      int freeCount = StoreFile.BLOCK_BYTES - (int) (length % StoreFile.BLOCK_BYTES);
      int count = Math.min(freeCount, offset + byteCount - position);
      currentBlock.update(bytes, position, count);
      position += count;
      int blockIndex = (int) (length / StoreFile.BLOCK_BYTES);
      checksums = ArrayUtil.grow(checksums, blockIndex + 1);
      checksums[blockIndex] = (int) currentBlock.getValue();
      length += count;
      if (count == freeCount) {
        currentBlock.reset();
      }
    }
  }

  /** Describes the appended bytes as the section {@code name} at {@code fileOffset}. */
  public SectionEntry createEntry(String name, long fileOffset) {
    return new SectionEntry(name, fileOffset, length, getChecksums());
  }

  /** Returns the checksums of the bytes so far. More bytes can be appended afterwards. */
  int[] getChecksums() {
    return Arrays.copyOf(checksums, StoreFile.countBlocks(length));
  }

  long getLength() {
    return length;
  }
}
