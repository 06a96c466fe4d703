package wulan.runtime;

import java.util.function.Consumer;
import wulan.runtime.task.Scheduler;

/** Receives the outcome of an asynchronous call. Exactly one method is called, exactly once. */
public interface Callback<T> {
  void onSuccess(T result);

  void onFailure(WulanException failure);

  static <T> Callback<T> createCallback(Consumer<T> onSuccess, Consumer<WulanException> onFailure) {
    return new Callback<>() {
      @Override
      public void onSuccess(T result) {
        onSuccess.accept(result);
      }

      @Override
      public void onFailure(WulanException failure) {
        onFailure.accept(failure);
      }
    };
  }

  /** Returns a callback that passes a result to {@code nextStep} and a failure to this callback. */
  default <S> Callback<S> onResult(Consumer<S> nextStep) {
    return createCallback(nextStep, this::onFailure);
  }

  /** Returns a callback that runs {@code action} and then passes the outcome to this one. */
  default Callback<T> runBefore(Runnable action) {
    Callback<T> next = this;
    return new Callback<>() {
      @Override
      public void onSuccess(T result) {
        action.run();
        next.onSuccess(result);
      }

      @Override
      public void onFailure(WulanException failure) {
        action.run();
        next.onFailure(failure);
      }
    };
  }

  /** Returns a callback for any thread, which passes the outcome to this one on {@code loop}. */
  default Callback<T> dispatchOn(Scheduler loop) {
    return createCallback(
        result -> loop.executeTask(() -> onSuccess(result)),
        failure -> loop.executeTask(() -> onFailure(failure)));
  }
}
