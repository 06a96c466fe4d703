package wulan.wal;

import static wulan.wal.Group.BLOCK_BYTES;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The redundancy that restores any one block of a {@link Group}. The records are followed by the
 * CRC32C of each block before the one in which they end, which locates the damage, by zeros up to a
 * block boundary, and by the XOR of all those blocks.
 */
final class GroupParity {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private GroupParity() {}

  /** Returns the bytes of a group whose header and records have {@code length} bytes. */
  static long computeStoredBytes(int length) {
    long tableEnd = length + (long) Integer.BYTES * findLastBlock(length);
    return (Math.ceilDiv(tableEnd, BLOCK_BYTES) + 1) * BLOCK_BYTES;
  }

  /** Fills in the redundancy of {@code group}, whose bytes from {@code length} on are zeros. */
  static void writeParity(byte[] group, int length) {
    for (int block = 0; block < findLastBlock(length); block++) {
      ByteBuffer.wrap(group).putInt(length + Integer.BYTES * block, computeChecksum(group, block));
    }
    int blockCount = (int) (computeStoredBytes(length) / BLOCK_BYTES);
    addOtherBlocks(group, blockCount, blockCount - 1);
  }

  /**
   * Returns the two blocks of which one is the damaged one, if only one is. The block in which the
   * records end has no checksum, and its damage can make any other one mismatch.
   */
  static int[] listSuspectBlocks(byte[] group, int length) {
    int block = 0;
    while (block < findLastBlock(length)
        && ByteBuffer.wrap(group).getInt(length + Integer.BYTES * block)
            == computeChecksum(group, block)) {
      block++;
    }
    return new int[] {block, findLastBlock(length)};
  }

  /** Replaces {@code block} of the stored {@code group} by the XOR of all other blocks. */
  static void restoreBlock(byte[] group, int block) {
    Arrays.fill(group, block * BLOCK_BYTES, (block + 1) * BLOCK_BYTES, (byte) 0);
    addOtherBlocks(group, group.length / BLOCK_BYTES, block);
  }

  private static void addOtherBlocks(byte[] group, int blockCount, int targetBlock) {
    int target = targetBlock * BLOCK_BYTES;
    for (int source = 0; source < blockCount * BLOCK_BYTES; source += BLOCK_BYTES) {
      for (int offset = 0; source != target && offset < BLOCK_BYTES; offset += Long.BYTES) {
        long sum =
            (long) LONGS.get(group, target + offset) ^ (long) LONGS.get(group, source + offset);
        LONGS.set(group, target + offset, sum);
      }
    }
  }

  private static int findLastBlock(int length) {
    return (length - 1) / BLOCK_BYTES;
  }

  private static int computeChecksum(byte[] group, int block) {
    CRC32C checksum = new CRC32C();
    checksum.update(group, block * BLOCK_BYTES, BLOCK_BYTES);
    return (int) checksum.getValue();
  }
}
