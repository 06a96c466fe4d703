package wulan.engine.store.file;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import wulan.engineapi.store.StoreRefusedException;
import wulan.runtime.memory.MemoryBudget;

/**
 * Holds the segments and values that a full disk has refused, first on the heap, and then in up to
 * half of the block cache's memory. With it, a node replays its WAL and serves reads without free
 * space. Thread-safe.
 */
public final class OverflowBudget {
  private static final int SLAB_BYTES = 1 << 20;

  private final MemoryBudget heap;
  private final long heapLimitBytes;
  private final BlockCache cache;

  // Written under the monitor.
  private volatile long heapBytes;
  private long nativeBytes;

  /** The unused end of the last mapping, which is unmapped once no chunk of it is reachable. */
  private MemorySegment slab = MemorySegment.NULL;

  public OverflowBudget(MemoryBudget heap, long heapLimitBytes, BlockCache cache) {
    this.heap = heap;
    this.heapLimitBytes = heapLimitBytes;
    this.cache = cache;
  }

  public long getHeapBytes() {
    return heapBytes;
  }

  /**
   * Takes ownership of {@code bytes}, and returns a buffer with that content, which stays readable
   * after {@link #releaseChunk}. The caller holds no lock of a section.
   */
  ByteBuffer storeChunk(byte[] bytes) throws StoreRefusedException {
    ByteBuffer chunk = allocateChunk(bytes);
    if (chunk.isDirect()) {
      cache.evictIfFull();
    }
    return chunk;
  }

  synchronized void releaseChunk(ByteBuffer chunk) {
    if (chunk.isDirect()) {
      addNativeBytes(-chunk.capacity());
    } else {
      addHeapBytes(-chunk.capacity());
    }
  }

  /** Writes {@code chunk} from {@code startIndex} on. */
  @SuppressWarnings("ByteBufferBackingArray") // A chunk on the heap wraps a whole array.
  static void writeChunk(OutputStream output, ByteBuffer chunk, int startIndex) throws IOException {
    byte[] bytes = chunk.isDirect() ? new byte[chunk.capacity()] : chunk.array();
    if (chunk.isDirect()) {
      chunk.get(0, bytes);
    }
    SyncingStream.writeRange(output, bytes, startIndex, bytes.length - startIndex);
  }

  private synchronized ByteBuffer allocateChunk(byte[] bytes) throws StoreRefusedException {
    if (heapBytes + bytes.length <= heapLimitBytes) {
      addHeapBytes(bytes.length);
      return ByteBuffer.wrap(bytes);
    }
    long nativeLimitBytes = cache.getCapacityBytes() / 2;
    if (nativeBytes + bytes.length > nativeLimitBytes) {
      throw new StoreRefusedException(
          "the disk is full, and the unwritten files would exceed %d bytes of heap and %d bytes of --block-cache-size"
              .formatted(heapLimitBytes, nativeLimitBytes));
    }
    if (slab.byteSize() < bytes.length) {
      try {
        slab = PrivateMemory.reserveMemory(Math.max(SLAB_BYTES, bytes.length));
      } catch (IOException exception) {
        throw new StoreRefusedException("the disk is full: " + exception.getMessage());
      }
    }
    ByteBuffer chunk = slab.asSlice(0, bytes.length).asByteBuffer().put(0, bytes);
    slab = slab.asSlice(bytes.length);
    addNativeBytes(bytes.length);
    return chunk;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate")
  private void addHeapBytes(long byteCount) {
    heapBytes += byteCount;
    heap.addBytes(byteCount);
  }

  private void addNativeBytes(long byteCount) {
    nativeBytes += byteCount;
    cache.addHeldBytes(byteCount);
  }
}
