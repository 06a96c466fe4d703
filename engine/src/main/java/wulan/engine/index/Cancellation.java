package wulan.engine.index;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.lucene.util.IORunnable;

/**
 * Stops a search, or paces a merge, from inside its loops. A loop reports its work with {@link
 * #countSteps}, which regularly runs the search's check, and the check throws once the result is no
 * longer needed.
 *
 * <p>The instance is bound to the searching thread, so the iterators that Lucene's queries open on
 * a shared {@link SegmentReader} find it too. Used by one thread.
 */
public final class Cancellation {
  /** A step takes nanoseconds to a microsecond, so checks are at most milliseconds apart. */
  private static final int STEPS_PER_CHECK = 4096;

  private static final ScopedValue<Cancellation> CURRENT = ScopedValue.newInstance();

  @SuppressWarnings("serial")
  private static final class CheckFailure extends UncheckedIOException {
    CheckFailure(IOException cause) {
      super(cause);
    }
  }

  private final Runnable check;
  private int remainingStepCount = STEPS_PER_CHECK;

  private Cancellation(Runnable check) {
    this.check = check;
  }

  /** Runs {@code task}, which fails with any exception that {@code check} throws. */
  public static <T> T runCancellable(Runnable check, ScopedValue.CallableOp<T, IOException> task)
      throws IOException {
    return ScopedValue.where(CURRENT, new Cancellation(check)).call(task);
  }

  /** As {@link #runCancellable}, for the check of a merge, which can also block. */
  public static <T> T runPaced(IORunnable check, ScopedValue.CallableOp<T, IOException> task)
      throws IOException {
    try {
      return runCancellable(
          () -> {
            try {
              check.run();
            } catch (IOException exception) {
              throw new CheckFailure(exception);
            }
          },
          task);
    } catch (CheckFailure failure) {
      throw failure.getCause();
    }
  }

  /** Returns the calling thread's instance. Outside {@link #runCancellable}, it never throws. */
  public static Cancellation getCurrent() {
    return CURRENT.isBound() ? CURRENT.get() : new Cancellation(() -> {});
  }

  /** Reports work on {@code stepCount} documents, terms or words of a set. */
  public void countSteps(int stepCount) {
    remainingStepCount -= stepCount;
    if (remainingStepCount <= 0) {
      checkNow();
    }
  }

  /** Runs the check, whatever the number of steps since the last one is. */
  public void checkNow() {
    remainingStepCount = STEPS_PER_CHECK;
    check.run();
  }
}
