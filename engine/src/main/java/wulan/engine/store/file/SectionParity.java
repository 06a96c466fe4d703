package wulan.engine.store.file;

import java.io.IOException;
import org.apache.lucene.store.DataOutput;

/**
 * The parity of a section: the XOR of its even blocks, followed by the XOR of its odd blocks. It
 * restores one corrupt block of each kind, and so a corrupt range that spans two adjacent blocks.
 */
final class SectionParity {
  /** Appended to the name of a section, it gives the name of the section with its parity. */
  static final String NAME_SUFFIX = ".parity";

  static final int BLOCK_COUNT = 2;
  private static final int MAX_LENGTH = BLOCK_COUNT * Section.BLOCK_BYTES;

  private final byte[] parity = new byte[MAX_LENGTH];
  private long sectionLength;

  void appendBytes(byte[] bytes, int offset, int length) {
    for (int index = offset; index < offset + length; index++) {
      parity[(int) (sectionLength++ % MAX_LENGTH)] ^= bytes[index];
    }
  }

  void writeParity(DataOutput output) throws IOException {
    output.writeBytes(parity, (int) Math.min(sectionLength, MAX_LENGTH));
  }
}
