package wulan.jobs;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.coordinator.document.JobWrite;
import wulan.runtime.Backoff;
import wulan.runtime.Callback;
import wulan.runtime.FailureKind;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.runtime.task.Scheduler;

/**
 * Repeats the steps of one job after retryable failures, and tells what the job waits for. Data
 * loop only.
 */
final class Retrier {
  private static final Backoff BACKOFF = new Backoff(Nanos.ofMillis(20), Nanos.ofSeconds(1));

  /**
   * A failed read fails its copy, and another one takes over. An error that outlasts that is final.
   */
  private static final int MAX_SERVER_ERROR_COUNT = 10;

  private final Scheduler scheduler;
  private final long timeoutNanos;
  private final Map<Object, String> problems = new LinkedHashMap<>();
  private int retryCount;
  private boolean stopped;

  /** A step that has failed without progress for {@code timeoutNanos} fails for good. */
  Retrier(Scheduler scheduler, long timeoutNanos) {
    this.scheduler = scheduler;
    this.timeoutNanos = timeoutNanos;
  }

  /** Calls back no more. */
  void stopRetries() {
    stopped = true;
  }

  int getRetryCount() {
    return retryCount;
  }

  /** Returns the last failure of the step that has been failing longest, or null. */
  @Nullable String findProblem() {
    return problems.values().stream().findFirst().orElse(null);
  }

  /** Runs {@code step} until it succeeds, fails for good, or fails once {@code givesUp} holds. */
  <T> void runStep(Consumer<Callback<T>> step, BooleanSupplier givesUp, Callback<T> callback) {
    new Step<>(step, givesUp, callback).startAttempt();
  }

  private final class Step<T> implements Callback<T> {
    private final Consumer<Callback<T>> step;
    private final BooleanSupplier givesUp;
    private final Callback<T> callback;
    private long progressNanos = scheduler.getNanos();
    private int minRemainingCount = Integer.MAX_VALUE;
    private int serverErrorCount;
    private int stepRetryCount;

    Step(Consumer<Callback<T>> step, BooleanSupplier givesUp, Callback<T> callback) {
      this.step = step;
      this.givesUp = givesUp;
      this.callback = callback;
    }

    void startAttempt() {
      if (stopped) {
        return;
      }
      try {
        step.accept(this);
      } catch (WulanException failure) {
        onFailure(failure);
      }
    }

    @Override
    public void onSuccess(T result) {
      complete(() -> callback.onSuccess(result));
    }

    @Override
    public void onFailure(WulanException failure) {
      String remainingItems = failure.getFailure().details().get(JobWrite.REMAINING_ITEMS);
      if (remainingItems != null && Integer.parseInt(remainingItems) < minRemainingCount) {
        minRemainingCount = Integer.parseInt(remainingItems);
        progressNanos = scheduler.getNanos();
      }
      boolean retryable =
          failure.getFailure().isRetryable()
              || (failure.getKind() == FailureKind.INTERNAL_ERROR
                  && ++serverErrorCount <= MAX_SERVER_ERROR_COUNT);
      if (!retryable
          || givesUp.getAsBoolean()
          || scheduler.getNanos() - progressNanos >= timeoutNanos) {
        complete(() -> callback.onFailure(failure));
        return;
      }
      problems.put(this, failure.getFailure().reason());
      retryCount++;
      scheduler.scheduleTask(BACKOFF.computeDelayNanos(stepRetryCount++), this::startAttempt);
    }

    /** Never calls back inline, so that a loop of steps does not grow the stack. */
    private void complete(Runnable completion) {
      problems.remove(this);
      scheduler.executeTask(
          () -> {
            if (!stopped) {
              completion.run();
            }
          });
    }
  }
}
