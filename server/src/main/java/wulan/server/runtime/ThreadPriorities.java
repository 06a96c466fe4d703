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
  static final int RECOVERY_NICE_INCREMENT = 10;

  /**
   * Half of a normal thread's share, because small writes can wait for an import on their shard.
   */
  static final int IMPORT_NICE_INCREMENT = 3;

  private ThreadPriorities() {}

  /** Lowers the calling thread's priority. Only on Linux is the nice value one of a thread. */
  @SuppressWarnings("restricted")
  static void lowerPriority(int niceIncrement) {
    if (!"Linux".equals(System.getProperty("os.name"))) {
      return;
    }
    try {
      Linker linker = Linker.nativeLinker();
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("nice"), FunctionDescriptor.of(JAVA_INT, JAVA_INT))
          .invoke(niceIncrement);
    } catch (Throwable failure) {
      LOG.warn("file copies and imports run at normal priority, because nice() failed", failure);
    }
  }
}
