package wulan.server.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sets scheduler priorities, for which the JVM by default ignores {@link Thread#setPriority}. */
final class ThreadPriorities {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadPriorities.class);

  /** A tenth of a normal thread's share, so that a saturated node still makes progress. */
  private static final int NICE_INCREMENT = 10;

  private ThreadPriorities() {}

  /** Lowers the calling thread's priority. Only on Linux is the nice value one of a thread. */
  @SuppressWarnings("restricted")
  static void lowerPriority() {
    if (!"Linux".equals(System.getProperty("os.name"))) {
      return;
    }
    try {
      Linker linker = Linker.nativeLinker();
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("nice"), FunctionDescriptor.of(JAVA_INT, JAVA_INT))
          .invoke(NICE_INCREMENT);
    } catch (Throwable failure) {
      LOG.warn("file copies and imports run at normal priority, because nice() failed", failure);
    }
  }
}
