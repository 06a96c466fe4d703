package wulan.replication.recovery;

import wulan.replication.ReplicationOptions;
import java.util.function.LongSupplier;
import java.util.List;
import java.util.ArrayDeque;
import java.util.Deque;
import wulan.runtime.Cancellable;
import wulan.runtime.disk.Disk;
import wulan.state.ClusterView;
import wulan.state.settings.ClusterSettings;

/**
 * Admits the file copies from and to this node by their number, and the incoming ones also by the
 * disk space that they still need. It also admits the recoveries that hold batches of operations on
 * the heap, by a number that the heap has room for. Data loop only.
 */
public final class FileCopyAdmission {
  /** A first-in, first-out semaphore. */
  static final class Slots {
    private final LongSupplier limit;
    private final Deque<Request> waitingRequests = new ArrayDeque<>();
    private int usedCount;

    private Slots(LongSupplier limit) {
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

  // A target takes its incoming slot before the source's outgoing one, so they cannot deadlock.
  final Slots incoming;
  final Slots outgoing;
  final Slots incomingCatchUps;
  final Slots outgoingCatchUps;

  /** The batches that have been read from the WAL, until the throttle lets them be sent. */
  final Slots logReads;

  private final ClusterView clusterView;
  private long reservedBytes;

  public FileCopyAdmission(ClusterView clusterView, ReplicationOptions options) {
    this.clusterView = clusterView;
    LongSupplier fileCopyCount =
        () -> ClusterSettings.NODE_CONCURRENT_RECOVERIES.getValue(clusterView.getState());
    incoming = new Slots(fileCopyCount);
    outgoing = new Slots(fileCopyCount);
    incomingCatchUps = new Slots(options::getMaxCatchUpCount);
    outgoingCatchUps = new Slots(options::getMaxCatchUpCount);
    logReads = new Slots(options::getMaxCatchUpCount);
  }

  /** Grants the free slots. */
  public void admitWaiting() {
    List.of(incoming, outgoing, incomingCatchUps, outgoingCatchUps, logReads)
        .forEach(Slots::admitWaiting);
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
