package wulan.rest.http;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import wulan.runtime.Unit;

/** Counts the requests in progress, so that a stopping node can finish them. Thread-safe. */
public final class ActiveRequests {
  private final AtomicInteger count = new AtomicInteger();
  private final CompletableFuture<Unit> drained = new CompletableFuture<>();
  private volatile boolean draining;

  /** Closes each connection after its next response. Completes when no request is in progress. */
  public CompletableFuture<Unit> drainRequests() {
    draining = true;
    completeIfDrained(count.get());
    return drained;
  }

  boolean isDraining() {
    return draining;
  }

  void addRequest() {
    count.incrementAndGet();
  }

  void removeRequest() {
    completeIfDrained(count.decrementAndGet());
  }

  private void completeIfDrained(int remainingCount) {
    if (draining && remainingCount == 0) {
      drained.complete(Unit.INSTANCE);
    }
  }
}
