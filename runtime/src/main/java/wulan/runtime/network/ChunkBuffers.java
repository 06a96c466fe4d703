package wulan.runtime.network;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;

/** The pool of the buffers of {@link ByteChunk}s. Thread-safe. */
final class ChunkBuffers {
  private static final int MAX_FREE_COUNT = 6;
  private static final int HUGE_PAGE_BYTES = 2 << 20;
  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;

  private static final BlockingDeque<ByteBuffer> FREE_BUFFERS =
      new LinkedBlockingDeque<>(MAX_FREE_COUNT);

  private ChunkBuffers() {}

  static ByteBuffer acquireBuffer() {
    ByteBuffer buffer = FREE_BUFFERS.pollFirst();
    if (buffer != null) {
      return buffer;
    }
    MemorySegment memory = Arena.ofAuto().allocate(ByteChunk.MAX_BYTES, HUGE_PAGE_BYTES);
    if ("Linux".equals(System.getProperty("os.name"))) {
      requestHugePages(memory);
    }
    return memory.asByteBuffer();
  }

  /** Ignores a buffer that is not from this pool. */
  static void releaseBuffer(ByteBuffer buffer) {
    if (buffer.isDirect() && buffer.capacity() == ByteChunk.MAX_BYTES) {
      FREE_BUFFERS.offerFirst(buffer);
    }
  }

  /**
   * Direct I/O pins each page for each request, so huge pages save a third of its CPU time; see
   * journal/decisions/file-transfer.md. The arena has already filled the memory with small pages.
   */
  @SuppressWarnings("restricted")
  private static void requestHugePages(MemorySegment memory) {
    Linker linker = Linker.nativeLinker();
    MethodHandle madvise =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("madvise"),
            FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG, JAVA_INT));
    try {
      madvise.invokeExact(memory, memory.byteSize(), MADV_HUGEPAGE);
      madvise.invokeExact(memory, memory.byteSize(), MADV_DONTNEED);
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call madvise", failure);
    }
  }
}
