package wulan.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Nanos;

/**
 * Reads Linux's {@code CLOCK_BOOTTIME}, which includes the time in which the machine was suspended.
 * {@link System#nanoTime} excludes it there, and is used on other systems. Thread-safe.
 */
final class BootClock {
  private static final int CLOCK_BOOTTIME = 7;

  private static final @Nullable MethodHandle CLOCK_GETTIME =
      "Linux".equals(System.getProperty("os.name")) ? linkClockGettime() : null;

  private BootClock() {}

  /** Returns monotonic nanoseconds with an arbitrary origin. */
  static long readNanos() {
    if (CLOCK_GETTIME == null) {
      return System.nanoTime();
    }
    long[] timespec = new long[2];
    int status;
    try {
      status = (int) CLOCK_GETTIME.invokeExact(CLOCK_BOOTTIME, MemorySegment.ofArray(timespec));
    } catch (RuntimeException | Error failure) {
      throw failure;
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call clock_gettime", failure);
    }
    if (status != 0) {
      throw new IllegalStateException("clock_gettime(CLOCK_BOOTTIME) returned " + status);
    }
    return Nanos.ofSeconds(timespec[0]) + timespec[1];
  }

  /** The call does not block, so it is a critical one, which can write to an array on the heap. */
  @SuppressWarnings("restricted")
  private static MethodHandle linkClockGettime() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("clock_gettime"),
        FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
        Linker.Option.critical(true));
  }
}
