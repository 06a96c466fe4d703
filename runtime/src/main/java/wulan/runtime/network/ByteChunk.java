package wulan.runtime.network;

import java.nio.ByteBuffer;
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
  /** Smaller chunks cost more CPU time for each byte; see journal/decisions/file-transfer.md. */
  public static final int MAX_BYTES = 8 << 20;

  /** The alignment of addresses, offsets and lengths that direct I/O needs. */
  public static final int ALIGNMENT = 4096;

  /** Returns {@code length} undefined bytes at an aligned address outside the heap. Thread-safe. */
  public static ByteChunk allocateChunk(int length) {
    if (length < 0 || length > MAX_BYTES) {
      throw new IllegalArgumentException(
          "length must be from 0 to %d, but was %d".formatted(MAX_BYTES, length));
    }
    return new ByteChunk(ChunkBuffers.acquireBuffer().clear().limit(length));
  }

  public int getLength() {
    return bytes.limit();
  }

  /** Lets a later chunk reuse the memory. Call it at most once. Thread-safe. */
  public void releaseBuffer() {
    ChunkBuffers.releaseBuffer(bytes);
  }
}
