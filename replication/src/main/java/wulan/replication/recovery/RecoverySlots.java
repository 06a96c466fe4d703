package wulan.replication.recovery;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;
import wulan.runtime.Cancellable;

/** A first-in, first-out semaphore for recoveries. Data loop only. */
final class RecoverySlots {
  private final LongSupplier limit;
  private final Deque<Request> waitingRequests = new ArrayDeque<>();
  private int usedCount;

  RecoverySlots(LongSupplier limit) {
    this.limit = limit;
  }

  private final class Request implements Cancellable {
    private final Runnable onAdmitted;
    private boolean admitted;

    Request(Runnable onAdmitted) {
      this.onAdmitted = onAdmitted;
    }

    @Override
    public void cancelTask() {
      waitingRequests.remove(this);
      usedCount -= admitted ? 1 : 0;
      admitted = false;
    }
  }

  /**
   * Queues a request, which {@link #admitWaiting} grants. Cancelling the result withdraws the
   * request or releases its slot.
   */
  Cancellable requestSlot(Runnable onAdmitted) {
    Request request = new Request(onAdmitted);
    waitingRequests.add(request);
    return request;
  }

  void admitWaiting() {
    while (!waitingRequests.isEmpty() && usedCount < limit.getAsLong()) {
      Request request = waitingRequests.remove();
      request.admitted = true;
      usedCount++;
      request.onAdmitted.run();
    }
  }
}
