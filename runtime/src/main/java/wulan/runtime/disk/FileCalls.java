package wulan.runtime.disk;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import wulan.runtime.Nanos;

/**
 * The running system calls of this process on store files. An overloaded node has long queues and
 * long tasks, but each single call still returns, so only a blocked call shows a stalled disk.
 * Thread-safe.
 */
public final class FileCalls {
  /** The kinds of calls, with the time from which one counts as stalled. */
  public enum Kind {
    READ("store reads", 5),
    WRITE("store writes", 5),
    /** A sync can have much to write, and a rename can cause one. */
    SYNC("store syncs", 30),
    /** The threads of file copies have a low priority. */
    COPY("file copies", 30);

    public final String componentName;
    public final long stallNanos;

    Kind(String componentName, int stallSeconds) {
      this.componentName = componentName;
      this.stallNanos = Nanos.ofSeconds(stallSeconds);
    }
  }

  /** One system call. It must not call {@link #runCall}. */
  @FunctionalInterface
  public interface Call<T> {
    T invokeCall() throws IOException;
  }

  private static final class RunningCall {
    final Kind kind;

    /** Only {@link #findStalledKinds} uses it. */
    long observedNanos;

    RunningCall(Kind kind) {
      this.kind = kind;
    }
  }

  private static final Map<Thread, RunningCall> RUNNING_CALLS = new ConcurrentHashMap<>(256);

  private FileCalls() {}

  public static <T> T runCall(Kind kind, Call<T> call) throws IOException {
    Thread thread = Thread.currentThread();
    RUNNING_CALLS.put(thread, new RunningCall(kind));
    try {
      return call.invokeCall();
    } finally {
      RUNNING_CALLS.remove(thread);
    }
  }

  /**
   * Adds {@code intervalNanos} to the time of each running call, and returns the sorted kinds of
   * the stalled ones. No clock is read, so a pause of the whole process is no stall.
   */
  public static synchronized List<Kind> findStalledKinds(long intervalNanos) {
    RUNNING_CALLS.values().forEach(call -> call.observedNanos += intervalNanos);
    return RUNNING_CALLS.values().stream()
        .filter(call -> call.observedNanos > call.kind.stallNanos)
        .map(call -> call.kind)
        .distinct()
        .sorted()
        .toList();
  }
}
