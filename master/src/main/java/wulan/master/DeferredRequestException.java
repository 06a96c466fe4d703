package wulan.master;

import java.lang.ref.Reference;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Thrown by a handler, before it has changed anything, if its request needs work that is too slow
 * for the state loop. The master runs the work on another thread and executes the request again. A
 * failure of the work refuses the request. Without such work, the request waits for a change of the
 * state, and each batch executes it again.
 */
public final class DeferredRequestException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient @Nullable Supplier<?> preparation;

  /** The result of {@code preparation} stays reachable until the request has been answered. */
  public DeferredRequestException(@Nullable Supplier<?> preparation) {
    super(null, null, false, false);
    this.preparation = preparation;
  }

  /**
   * Returns the result of {@code task}, and runs on this thread each preparation that it requires.
   */
  public static <T> T runWithPreparations(Supplier<T> task) {
    try {
      return task.get();
    } catch (DeferredRequestException deferral) {
      Object prepared = Objects.requireNonNull(deferral.preparation).get();
      try {
        return runWithPreparations(task);
      } finally {
        Reference.reachabilityFence(prepared);
      }
    }
  }

  public @Nullable Supplier<?> getPreparation() {
    return preparation;
  }
}
