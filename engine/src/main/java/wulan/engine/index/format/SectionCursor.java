package wulan.engine.index.format;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import wulan.engine.store.file.Section;
import wulan.engine.store.file.SectionReader;

/** Reads bytes and Lucene's variable-length integers from a section. Used by one thread. */
final class SectionCursor {
  private static final int LOAD_LENGTH = 64;

  /** A bulk copy of a longer term is faster than copying it word by word. */
  private static final int MAX_WORDWISE_LENGTH = 32;

  private static final long CONTINUATION_BITS = 0x8080_8080_8080_8080L;

  private final Section section;
  private MemorySegment memory = MemorySegment.NULL;
  private long offset;
  private long loadedEnd;
  private int releaseCount;

  SectionCursor(Section section, long offset) {
    this.section = section;
    this.offset = offset;
  }

  long getOffset() {
    return offset;
  }

  /** Moves to {@code newOffset}, which is not below the offset, and keeps the loaded range. */
  void advanceTo(long newOffset) {
    offset = newOffset;
  }

  void skipBytes(int length) {
    offset += length;
  }

  /** Returns the next 8 bytes, which the section's trailer keeps within its bounds. */
  private long peekWord() {
    if (offset + Long.BYTES > loadedEnd || releaseCount != SectionReader.getReleaseCount()) {
      loadedEnd = Math.min(section.getLength(), offset + LOAD_LENGTH);
      memory = section.loadRange(offset, loadedEnd - offset);
      releaseCount = SectionReader.getReleaseCount();
    }
    return memory.get(PackedArray.WORD, offset);
  }

  /** Reads a value of at most 56 bits, without a branch on its length. */
  long readVarLong() {
    long word = peekWord();
    long lastBytes = ~word & CONTINUATION_BITS;
    offset += (Long.numberOfTrailingZeros(lastBytes) >>> 3) + 1;
    return Long.compress(word & (lastBytes ^ (lastBytes - 1)), ~CONTINUATION_BITS);
  }

  /** Reads a count and as many integers. */
  int[] readVarInts() {
    int[] values = new int[readVarInt()];
    for (int i = 0; i < values.length; i++) {
      values[i] = readVarInt();
    }
    return values;
  }

  int readVarInt() {
    return (int) readVarLong();
  }

  /** Reads a length and as many bytes into {@code buffer}. */
  BytesRef readTerm(BytesRefBuilder buffer) {
    int length = readVarInt();
    if (buffer.bytes().length < length + Long.BYTES) {
      buffer.growNoCopy(length + Long.BYTES);
    }
    buffer.setLength(length);
    long endOffset = offset + length;
    if (length > MAX_WORDWISE_LENGTH) {
      MemorySegment.copy(
          section.loadRange(offset, length),
          ValueLayout.JAVA_BYTE,
          offset,
          buffer.bytes(),
          0,
          length);
    } else {
      for (int index = 0; index < length; index += Long.BYTES, offset += Long.BYTES) {
        BitUtil.VH_LE_LONG.set(buffer.bytes(), index, peekWord());
      }
    }
    offset = endOffset;
    return buffer.get();
  }

  /** Returns whether a length and bytes equal to {@code term} follow, and if so skips them. */
  boolean matchTerm(BytesRef term) {
    return readVarInt() == term.length && matchBytes(term);
  }

  /** As {@link #matchTerm} for bytes that start with {@code prefix}. */
  boolean matchPrefix(BytesRef prefix) {
    int length = readVarInt();
    boolean isMatch = length >= prefix.length && matchBytes(prefix);
    offset += length - prefix.length;
    return isMatch;
  }

  private boolean matchBytes(BytesRef term) {
    long differences = 0;
    for (int start = 0; start < term.length; start += Long.BYTES) {
      long word = peekWord();
      int length = Math.min(Long.BYTES, term.length - start);
      for (int i = 0; i < length; i++, word >>>= Byte.SIZE) {
        differences |= (byte) word ^ term.bytes[term.offset + start + i];
      }
      offset += length;
    }
    return differences == 0;
  }
}
