package wulan.runtime;

import java.nio.ByteBuffer;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import wulan.runtime.codec.TypeId;

/**
 * A large range of a file, from position 0 to the limit of {@code bytes}. As the response to a call
 * it goes from the disk to the socket and from the socket to the disk without entering the heap.
 *
 * <p>A chunk has one owner. Sending it passes it to the network, and the last owner calls {@link
 * #releaseBuffer}. The garbage collector frees a chunk that is never released.
 */
@TypeId(6481)
public record ByteChunk(ByteBuffer bytes) implements Message {
  /** Smaller chunks cost more CPU time for each byte. */
  public static final int MAX_BYTES = 4 << 20;

  /** The alignment of addresses, offsets and lengths that direct I/O needs. */
  public static final int ALIGNMENT = 4096;

  private static final BlockingQueue<ByteBuffer> FREE_BUFFERS = new ArrayBlockingQueue<>(8);

  /** Returns {@code length} undefined bytes at an aligned address outside the heap. Thread-safe. */
  public static ByteChunk allocateChunk(int length) {
    if (length < 0 || length > MAX_BYTES) {
      throw new IllegalArgumentException(
          "length must be from 0 to %d, but was %d".formatted(MAX_BYTES, length));
    }
    ByteBuffer buffer = FREE_BUFFERS.poll();
    if (buffer == null) {
      buffer =
          ByteBuffer.allocateDirect(MAX_BYTES + ALIGNMENT)
              .alignedSlice(ALIGNMENT)
              .slice(0, MAX_BYTES);
    }
    return new ByteChunk(buffer.clear().limit(length));
  }

  public int getLength() {
    return bytes.limit();
  }

  /** Lets a later chunk reuse the memory. Call it at most once. Thread-safe. */
  public void releaseBuffer() {
    if (bytes.isDirect() && bytes.capacity() == MAX_BYTES) {
      FREE_BUFFERS.offer(bytes);
    }
  }
}
