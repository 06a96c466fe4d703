package wulan.replication.recovery;

import java.util.ArrayDeque;
import java.util.Deque;
import wulan.runtime.Cancellable;
import wulan.runtime.disk.Disk;
import wulan.state.ClusterView;
import wulan.state.settings.ClusterSettings;

/**
 * Admits the file copies from and to this node by their number, and the incoming ones also by the
 * disk space that they still need. Data loop only.
 */
public final class FileCopyAdmission {
  /** A first-in, first-out semaphore with {@code node_concurrent_recoveries} permits. */
  final class Slots {
    private final Deque<Request> waitingRequests = new ArrayDeque<>();
    private int usedCount;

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

    private void admitWaiting() {
      while (!waitingRequests.isEmpty()
          && usedCount
              < ClusterSettings.NODE_CONCURRENT_RECOVERIES.getValue(clusterView.getState())) {
        Request request = waitingRequests.remove();
        request.admitted = true;
        usedCount++;
        request.onAdmitted.run();
      }
    }
  }

  // A target takes its incoming slot before the source's outgoing one, so they cannot deadlock.
  final Slots incoming = new Slots();
  final Slots outgoing = new Slots();

  private final ClusterView clusterView;
  private long reservedBytes;

  public FileCopyAdmission(ClusterView clusterView) {
    this.clusterView = clusterView;
  }

  /** Grants the free slots. */
  public void admitWaiting() {
    incoming.admitWaiting();
    outgoing.admitWaiting();
  }

  /** Returns the bytes that the admitted file copies have yet to write. */
  long getReservedBytes() {
    return reservedBytes;
  }

  /** Changes the reservation by {@code bytes}, which is negative for bytes written or given up. */
  public void addReservedBytes(long bytes) {
    reservedBytes += bytes;
  }

  /** Returns how many more bytes can be reserved without reaching the flood-stage watermark. */
  public long computeAvailableBytes(Disk.Usage usage) {
    return ClusterSettings.computeWritableBytes(clusterView.getState(), usage) - reservedBytes;
  }
}
