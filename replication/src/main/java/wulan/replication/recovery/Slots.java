package wulan.replication.recovery;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.IntSupplier;
import wulan.runtime.Cancellable;

/** A first-in, first-out semaphore whose number of permits can change. Data loop only. */
public final class Slots {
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

  private final IntSupplier slotCount;
  private final Deque<Request> waitingRequests = new ArrayDeque<>();
  private int usedCount;

  public Slots(IntSupplier slotCount) {
    this.slotCount = slotCount;
  }

  /**
   * Queues a request, which {@link #admitWaiting} grants. Cancelling the result withdraws the
   * request or releases its slot.
   */
  public Cancellable requestSlot(Runnable onAdmitted) {
    Request request = new Request(onAdmitted);
    waitingRequests.add(request);
    return request;
  }

  /** Grants the free slots. */
  public void admitWaiting() {
    while (!waitingRequests.isEmpty() && usedCount < slotCount.getAsInt()) {
      Request request = waitingRequests.remove();
      request.admitted = true;
      usedCount++;
      request.onAdmitted.run();
    }
  }
}
