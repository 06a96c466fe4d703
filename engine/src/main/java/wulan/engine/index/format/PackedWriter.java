package wulan.engine.index.format;

import java.io.IOException;
import org.apache.lucene.store.DataOutput;

/** Writes the elements of one {@link PackedArray}, in order. Used once, by one thread. */
final class PackedWriter {
  private final DataOutput output;
  private final int width;
  private long word;
  private int bitCount;

  PackedWriter(DataOutput output, int width) {
    this.output = output;
    this.width = width;
  }

  /** {@code element} has no bit above the array's width. */
  void addElement(long element) throws IOException {
    word |= element << bitCount;
    bitCount += width;
    if (bitCount >= Long.SIZE) {
      output.writeLong(word);
      bitCount -= Long.SIZE;
      word = element >>> 1 >>> (width - bitCount - 1);
    }
  }

  /** Writes the remaining bits, up to a whole byte. */
  void finishArray() throws IOException {
    if (output instanceof ByteArrayBuffer buffer) {
      buffer.writeLowBytes(word, (bitCount + Byte.SIZE - 1) / Byte.SIZE);
      return;
    }
    for (; bitCount > 0; bitCount -= Byte.SIZE, word >>>= Byte.SIZE) {
      output.writeByte((byte) word);
    }
  }
}
