package wulan.engine.index.format;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import wulan.engine.store.file.Section;

/** Reads bytes and Lucene's variable-length integers from a section. Used by one thread. */
final class SectionCursor {
  private static final int LOAD_LENGTH = 64;

  private final Section section;
  private MemorySegment memory = MemorySegment.NULL;
  private long offset;
  private long loadedEnd;

  SectionCursor(Section section, long offset) {
    this.section = section;
    this.offset = offset;
  }

  long getOffset() {
    return offset;
  }

  void skipBytes(int length) {
    offset += length;
  }

  byte readByte() {
    if (offset >= loadedEnd) {
      loadedEnd = Math.min(section.getLength(), offset + LOAD_LENGTH);
      memory = section.loadRange(offset, loadedEnd - offset);
    }
    return memory.get(ValueLayout.JAVA_BYTE, offset++);
  }

  long readVarLong() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = readByte();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  int readVarInt() {
    return (int) readVarLong();
  }

  /** Reads a length and as many bytes into {@code buffer}. */
  BytesRef readTerm(BytesRefBuilder buffer) {
    int length = readVarInt();
    buffer.growNoCopy(length);
    buffer.setLength(length);
    MemorySegment.copy(
        section.loadRange(offset, length),
        ValueLayout.JAVA_BYTE,
        offset,
        buffer.bytes(),
        0,
        length);
    offset += length;
    return buffer.get();
  }

  /** Returns whether a length and bytes equal to {@code term} follow, and if so skips them. */
  boolean matchTerm(BytesRef term) {
    if (readVarInt() != term.length) {
      return false;
    }
    for (int i = 0; i < term.length; i++) {
      if (readByte() != term.bytes[term.offset + i]) {
        return false;
      }
    }
    return true;
  }
}
