package wulan.server.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.nio.file.Path;
import wulan.runtime.memory.HeapGuard;

/**
 * Replaces {@code -XX:+ExitOnOutOfMemoryError}: the process exits before any code can catch the
 * error, unless {@link HeapGuard#tryRejectAllocation} can fail the allocating task instead. The JVM
 * reports the error on the allocating thread, as the JVMTI event {@code ResourceExhausted}; see
 * journal/decisions/failed-allocations.md.
 */
@SuppressWarnings("restricted")
final class OutOfMemoryHook {
  /** That of {@code -XX:+ExitOnOutOfMemoryError}. */
  private static final int EXIT_STATUS = 3;

  private static final byte[] EXIT_MESSAGE =
      "Terminating due to java.lang.OutOfMemoryError\n".getBytes(UTF_8);
  private static final FileOutputStream OUTPUT = new FileOutputStream(FileDescriptor.out);

  // The constants of jni.h and jvmti.h. An index is that of a pointer in a table of functions.
  private static final int GET_ENV_INDEX = 6;
  private static final int SET_EVENT_NOTIFICATION_MODE_INDEX = 1;
  private static final int SET_EVENT_CALLBACKS_INDEX = 121;
  private static final int JVMTI_VERSION_1_2 = 0x30010200;
  private static final int JVMTI_ENABLE = 1;
  private static final int JVMTI_MIN_EVENT_TYPE_VAL = 50;
  private static final int JVMTI_EVENT_RESOURCE_EXHAUSTED = 80;
  private static final int JVMTI_RESOURCE_EXHAUSTED_THREADS = 4;

  /** The pointers are longs, so that a call allocates nothing. */
  private static final FunctionDescriptor CALLBACK_DESCRIPTOR =
      FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_LONG);

  private static final MethodHandle INT_FUNCTION_CALL =
      Linker.nativeLinker().downcallHandle(FunctionDescriptor.ofVoid(JAVA_INT));

  // Both have no effect during the trial call of installHook.
  private static volatile MemorySegment exitFunction = findLibraryFunction("abs");
  private static volatile int messageLength;

  private OutOfMemoryHook() {}

  /** Throws if the JVM does not support the event. */
  static void installHook() {
    try {
      Linker linker = Linker.nativeLinker();
      MemorySegment callback =
          linker.upcallStub(
              MethodHandles.lookup()
                  .findStatic(
                      OutOfMemoryHook.class, "handleEvent", CALLBACK_DESCRIPTOR.toMethodType()),
              CALLBACK_DESCRIPTOR,
              Arena.global());
      // A trial call links the exit. In an exhausted heap, linking would raise the event endlessly.
      linker.downcallHandle(callback, CALLBACK_DESCRIPTOR).invokeWithArguments(0L, 0L, 0, 0L, 0L);
      messageLength = EXIT_MESSAGE.length;
      exitFunction = findLibraryFunction("_exit");
      enableEvent(getToolInterface(), callback);
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot observe the JVMTI event ResourceExhausted", failure);
    }
  }

  private static MemorySegment findLibraryFunction(String name) {
    return Linker.nativeLinker().defaultLookup().findOrThrow(name);
  }

  private static MemorySegment getToolInterface() throws Throwable {
    Path library =
        Path.of(System.getProperty("java.home"), "lib", "server", System.mapLibraryName("jvm"));
    MemorySegment result = Arena.global().allocate(ADDRESS);
    callFunction(
        SymbolLookup.libraryLookup(library, Arena.global()).findOrThrow("JNI_GetCreatedJavaVMs"),
        FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT, ADDRESS),
        result,
        1,
        Arena.global().allocate(JAVA_INT));
    MemorySegment virtualMachine = result.get(ADDRESS, 0);
    callFunction(
        findFunction(virtualMachine, GET_ENV_INDEX),
        FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, JAVA_INT),
        virtualMachine,
        result,
        JVMTI_VERSION_1_2);
    return result.get(ADDRESS, 0);
  }

  private static void enableEvent(MemorySegment toolInterface, MemorySegment callback)
      throws Throwable {
    int callbackIndex = JVMTI_EVENT_RESOURCE_EXHAUSTED - JVMTI_MIN_EVENT_TYPE_VAL;
    MemorySegment callbacks = Arena.global().allocate(ADDRESS, callbackIndex + 1);
    callbacks.setAtIndex(ADDRESS, callbackIndex, callback);
    callFunction(
        findFunction(toolInterface, SET_EVENT_CALLBACKS_INDEX),
        FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, JAVA_INT),
        toolInterface,
        callbacks,
        (int) callbacks.byteSize());
    callFunction(
        findFunction(toolInterface, SET_EVENT_NOTIFICATION_MODE_INDEX),
        FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT, ADDRESS),
        toolInterface,
        JVMTI_ENABLE,
        JVMTI_EVENT_RESOURCE_EXHAUSTED,
        MemorySegment.NULL);
  }

  /** {@code environment} points to the address of a table of functions. */
  private static MemorySegment findFunction(MemorySegment environment, int index) {
    MemorySegment table = environment.reinterpret(ADDRESS.byteSize()).get(ADDRESS, 0);
    return table.reinterpret((index + 1) * ADDRESS.byteSize()).getAtIndex(ADDRESS, index);
  }

  private static void callFunction(
      MemorySegment function, FunctionDescriptor descriptor, Object... arguments) throws Throwable {
    int errorCode =
        (int)
            Linker.nativeLinker()
                .downcallHandle(function, descriptor)
                .invokeWithArguments(arguments);
    if (errorCode != 0) {
      throw new IllegalStateException("a function of the JVM returned the error " + errorCode);
    }
  }

  @SuppressWarnings("unused") // The JVM calls it.
  private static void handleEvent(
      long toolInterface, long nativeInterface, int flags, long reserved, long description) {
    Runtime runtime = Runtime.getRuntime();
    long freeBytes = runtime.maxMemory() - runtime.totalMemory() + runtime.freeMemory();
    // The JVM's option does not exit for a thread that cannot start either.
    if ((flags & JVMTI_RESOURCE_EXHAUSTED_THREADS) != 0
        || HeapGuard.tryRejectAllocation(freeBytes, runtime.maxMemory())) {
      return;
    }
    try {
      OUTPUT.write(EXIT_MESSAGE, 0, messageLength);
    } catch (IOException _) {
      // The exit status has the cause too.
    }
    try {
      INT_FUNCTION_CALL.invokeExact(exitFunction, EXIT_STATUS);
    } catch (Throwable _) {
      runtime.halt(EXIT_STATUS);
    }
  }
}
