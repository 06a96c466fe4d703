package wulan.engine.store.file;

import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** Computes the checksums of a section's blocks from its bytes, given in order. Single use. */
public final class BlockChecksums {
  private final IntStream.Builder checksums = IntStream.builder();
  private final CRC32C currentBlock = new CRC32C();
  private long length;

  public void appendBytes(byte[] bytes, int offset, int byteCount) {
    for (int position = offset; position < offset + byteCount; ) {
      int freeCount = Section.BLOCK_BYTES - (int) (length % Section.BLOCK_BYTES);
      int count = Math.min(freeCount, offset + byteCount - position);
      currentBlock.update(bytes, position, count);
      position += count;
      length += count;
      if (count == freeCount) {
        finishBlock();
      }
    }
  }

  /** Describes the appended bytes as the section {@code name} at {@code fileOffset}. */
  public SectionEntry createEntry(String name, long fileOffset) {
    if (length % Section.BLOCK_BYTES != 0) {
      finishBlock();
    }
    return new SectionEntry(name, fileOffset, length, checksums.build().toArray());
  }

  private void finishBlock() {
    checksums.add((int) currentBlock.getValue());
    currentBlock.reset();
  }
}
