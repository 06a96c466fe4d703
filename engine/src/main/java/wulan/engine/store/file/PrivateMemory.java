package wulan.engine.store.file;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.apache.lucene.util.Constants;
import org.apache.lucene.util.IORunnable;

/**
 * Anonymous virtual memory, whose pages use physical memory only once they are written. An {@link
 * Arena} would write all of them when it allocates.
 */
@SuppressWarnings("restricted")
final class PrivateMemory {
  private static final int PROT_READ_WRITE = 0x3;
  private static final int MAP_PRIVATE_ANONYMOUS = Constants.LINUX ? 0x22 : 0x1002;
  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_NOHUGEPAGE = 15;
  private static final int MADV_COLLAPSE = 25;
  private static final long MAP_FAILED = -1;
  private static final long HUGE_PAGE_BYTES = 2 << 20;

  private static final MethodHandle MMAP =
      linkFunction(
          "mmap",
          FunctionDescriptor.of(
              JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
  private static final MethodHandle MUNMAP =
      linkFunction("munmap", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG));
  private static final MethodHandle MADVISE =
      linkFunction("madvise", FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG, JAVA_INT));

  private PrivateMemory() {}

  /** Mapped addresses, of which {@code length} bytes from {@code alignedAddress} are used. */
  record Mapping(long address, long mappedLength, long alignedAddress, long length) {
    /** The caller unmaps the memory once {@code arena} is closed or no slice is reachable. */
    MemorySegment createSegment(Arena arena) {
      return MemorySegment.ofAddress(alignedAddress).reinterpret(length, arena, null);
    }

    void unmapMemory() {
      callFunction(MUNMAP, address, mappedLength);
    }
  }

  /** Returns {@code length} zero bytes, which are unmapped once no slice of them is reachable. */
  static MemorySegment reserveMemory(long length) throws IOException {
    Mapping mapping = mapMemory(length);
    return MemorySegment.ofAddress(mapping.alignedAddress)
        .reinterpret(length, Arena.ofAuto(), _ -> mapping.unmapMemory());
  }

  /** Maps {@code length} zero bytes at a page boundary. */
  static Mapping mapMemory(long length) throws IOException {
    long alignment = length < HUGE_PAGE_BYTES ? 1 : HUGE_PAGE_BYTES;
    long mappedLength = length + alignment;
    long address =
        (long) callFunction(MMAP, 0L, mappedLength, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS, -1, 0L);
    if (address == MAP_FAILED) {
      throw new IOException("cannot reserve " + length + " bytes of virtual memory");
    }
    // Where huge pages are the default, one written block would otherwise take a whole one.
    adviseLinux(MemorySegment.ofAddress(address), mappedLength, MADV_NOHUGEPAGE);
    return new Mapping(address, mappedLength, Math.ceilDiv(address, alignment) * alignment, length);
  }

  /**
   * Runs {@code writer}, which writes all pages of a result of {@link #mapMemory} that are not yet
   * written, and backs them with huge pages as far as the kernel has any.
   */
  static void fillHugePages(MemorySegment memory, IORunnable writer) throws IOException {
    long length = memory.byteSize() / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
    adviseLinux(memory, length, MADV_HUGEPAGE);
    writer.run();
    // Converts the ranges that already had small pages. Kernels before 6.1 refuse it.
    adviseLinux(memory, length, MADV_COLLAPSE);
  }

  /** Backs a result of {@link #mapMemory} with huge pages as it is written, if there are any. */
  static void requestHugePages(MemorySegment memory) {
    adviseLinux(memory, memory.byteSize() / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES, MADV_HUGEPAGE);
  }

  /** Frees the physical pages of a result of {@link #mapMemory} that nobody reads any more. */
  static void discardPages(MemorySegment memory) {
    callFunction(MADVISE, memory, memory.byteSize(), MADV_DONTNEED);
  }

  private static void adviseLinux(MemorySegment start, long length, int advice) {
    if (Constants.LINUX && length > 0) {
      callFunction(MADVISE, start, length, advice);
    }
  }

  private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }

  private static Object callFunction(MethodHandle function, Object... arguments) {
    try {
      return function.invokeWithArguments(arguments);
    } catch (RuntimeException | Error failure) {
      throw failure;
    } catch (Throwable failure) {
      throw new IllegalStateException("a native function has thrown a checked exception", failure);
    }
  }
}
