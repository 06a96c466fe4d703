package wulan.replication.shard;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.Unit;

/** Callbacks that wait for conditions, which their owner evaluates after each change. */
public final class Waiters {
  private record Waiter(BooleanSupplier condition, long deadlineNanos, Callback<Unit> callback) {}

  private final List<Waiter> waiters = new ArrayList<>();

  public boolean isEmpty() {
    return waiters.isEmpty();
  }

  /** Calls back once {@code condition} holds, inline if it already does. */
  public void awaitCondition(
      BooleanSupplier condition, long deadlineNanos, Callback<Unit> callback) {
    if (condition.getAsBoolean()) {
      callback.onSuccess(Unit.INSTANCE);
    } else {
      waiters.add(new Waiter(condition, deadlineNanos, callback));
    }
  }

  public void completeSatisfied() {
    for (Waiter waiter : removeMatching(waiter -> waiter.condition.getAsBoolean())) {
      waiter.callback.onSuccess(Unit.INSTANCE);
    }
  }

  /** Fails the waiters whose deadline is at or before {@code nowNanos}. */
  public void failExpired(long nowNanos, Supplier<Failure> failure) {
    for (Waiter waiter : removeMatching(waiter -> waiter.deadlineNanos <= nowNanos)) {
      waiter.callback.onFailure(failure.get().toException());
    }
  }

  public void failAll(Supplier<Failure> failure) {
    failExpired(Long.MAX_VALUE, failure);
  }

  private List<Waiter> removeMatching(Predicate<Waiter> predicate) {
    if (waiters.isEmpty()) {
      return List.of();
    }
    List<Waiter> removed = new ArrayList<>();
    waiters.removeIf(waiter -> predicate.test(waiter) && removed.add(waiter));
    return removed;
  }
}
