package wulan.rest.ui;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Callback;
import wulan.runtime.task.Scheduler;

/**
 * A result that is computed once for all callers that wait for it, and then reused for {@code
 * maxAgeNanos}. One loop only.
 */
final class SharedResult<T> {
  private final Scheduler scheduler;
  private final long maxAgeNanos;
  private final Consumer<Callback<T>> loader;
  private final List<Callback<T>> waitingCallbacks = new ArrayList<>();
  private @Nullable T result;
  private long resultNanos;

  /** {@code loader} must call its callback exactly once, and must not throw. */
  SharedResult(Scheduler scheduler, long maxAgeNanos, Consumer<Callback<T>> loader) {
    this.scheduler = scheduler;
    this.maxAgeNanos = maxAgeNanos;
    this.loader = loader;
  }

  void fetchResult(Callback<T> callback) {
    if (result != null && scheduler.getNanos() - resultNanos < maxAgeNanos) {
      callback.onSuccess(result);
      return;
    }
    waitingCallbacks.add(callback);
    if (waitingCallbacks.size() == 1) {
      loader.accept(
          Callback.createCallback(
              newResult -> {
                result = newResult;
                resultNanos = scheduler.getNanos();
                takeCallbacks().forEach(waiting -> waiting.onSuccess(newResult));
              },
              failure -> takeCallbacks().forEach(waiting -> waiting.onFailure(failure))));
    }
  }

  private List<Callback<T>> takeCallbacks() {
    List<Callback<T>> callbacks = List.copyOf(waitingCallbacks);
    waitingCallbacks.clear();
    return callbacks;
  }
}
