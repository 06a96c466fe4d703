package wulan.engine.store.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The last block that one thread has read past the {@link BlockCache}. */
final class BlockBuffer {
  private final ByteBuffer bytes = ByteBuffer.allocateDirect(Section.BLOCK_BYTES);
  private @Nullable Section section;
  private int blockIndex;

  /** Returns the verified bytes of a block, which are valid until the next call. */
  ByteBuffer readBlock(Section source, int sourceBlockIndex) throws IOException {
    if (section != source || blockIndex != sourceBlockIndex) {
      section = null;
      source.readUncachedBlock(sourceBlockIndex, bytes);
      section = source;
      blockIndex = sourceBlockIndex;
    }
    return bytes;
  }

  void dropBlock() {
    section = null;
  }
}
