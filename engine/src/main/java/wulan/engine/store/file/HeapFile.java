package wulan.engine.store.file;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The content of a file for which the disk has no space, in an {@link OverflowBudget}. One thread
 * writes it, and any thread reads it after that.
 */
final class HeapFile extends OutputStream {
  private final OverflowBudget budget;

  /** By offset; null once the file is on the disk. */
  private volatile @Nullable NavigableMap<Long, ByteBuffer> chunks;

  private volatile long length;
  private boolean released;

  HeapFile(OverflowBudget budget) {
    this.budget = budget;
    chunks = new TreeMap<>();
  }

  long getLength() {
    return length;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int count) throws IOException {
    long startOffset = length;
    if (count > 0) {
      requireNonNull(chunks)
          .put(startOffset, budget.storeChunk(Arrays.copyOfRange(bytes, offset, offset + count)));
    }
    length = startOffset + count;
  }

  /**
   * Copies some bytes from {@code offset} on, and returns their count, or -1 at the end. Returns 0
   * if the file has moved to the disk.
   */
  int readBytes(ByteBuffer target, long offset) {
    NavigableMap<Long, ByteBuffer> current = chunks;
    if (current == null || offset >= length) {
      return current == null ? 0 : -1;
    }
    Map.Entry<Long, ByteBuffer> chunk = requireNonNull(current.floorEntry(offset));
    int start = (int) (offset - chunk.getKey());
    int count = Math.min(target.remaining(), chunk.getValue().capacity() - start);
    target.put(chunk.getValue().slice(start, count));
    return count;
  }

  void copyTo(OutputStream output) throws IOException {
    for (ByteBuffer chunk : requireNonNull(chunks).values()) {
      OverflowBudget.writeChunk(output, chunk, 0);
    }
  }

  /** Drops the content, which readers find on the disk from now on. */
  void markWritten() {
    releaseBudget();
    chunks = null;
  }

  /** Ends the reservation. The readers that are still open keep the content. */
  synchronized void releaseBudget() {
    if (!released) {
      released = true;
      requireNonNull(chunks).values().forEach(budget::releaseChunk);
    }
  }
}
