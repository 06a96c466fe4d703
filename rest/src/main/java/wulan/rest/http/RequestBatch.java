package wulan.rest.http;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/** The requests of one event loop that wait for the {@link RequestPacer}. That loop only. */
final class RequestBatch {
  private final EventExecutor loop;
  private final Queue<Runnable> starts = new ArrayDeque<>();
  private boolean scheduled;

  RequestBatch(EventExecutor loop) {
    this.loop = loop;
  }

  /** Runs {@code start} with the waiting requests, or after {@code delayNanos} if none waits. */
  void addRequest(Runnable start, long delayNanos) {
    starts.add(start);
    if (!scheduled) {
      scheduled = true;
      var _ = loop.schedule(this::startRequests, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  /** Each start is a task, so that an exception in one does not drop the others. */
  private void startRequests() {
    scheduled = false;
    while (!starts.isEmpty()) {
      loop.execute(starts.remove());
    }
  }
}
