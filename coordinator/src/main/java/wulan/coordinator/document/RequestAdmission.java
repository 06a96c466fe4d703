package wulan.coordinator.document;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import wulan.replication.protocol.WriteRequest;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.WulanException;
import wulan.runtime.task.Scheduler;

/**
 * Bounds the memory of the requests that a node coordinates. An import that does not fit waits in a
 * bounded queue, because bulk helpers send several large requests at once, and do not repeat one
 * that is refused as a whole. Data loop only.
 */
final class RequestAdmission {
  /** An estimate of the heap that an item holds, besides its source, while it is in flight. */
  private static final int ITEM_OVERHEAD_BYTES = 512;

  /** The same while it waits, without a batch, a message or a result. */
  private static final int QUEUED_ITEM_OVERHEAD_BYTES = 192;

  private static final class QueuedImport {
    final long byteCount;
    final long queuedByteCount;
    final Runnable start;
    Cancellable timeout = () -> {};

    QueuedImport(long byteCount, long queuedByteCount, Runnable start) {
      this.byteCount = byteCount;
      this.queuedByteCount = queuedByteCount;
      this.start = start;
    }
  }

  private final Scheduler scheduler;
  private final long maxInFlightBytes;
  private final Deque<QueuedImport> queue = new ArrayDeque<>();
  private long inFlightBytes;
  private long importBytes;
  private long queuedBytes;

  RequestAdmission(Scheduler scheduler, long maxInFlightBytes) {
    this.scheduler = scheduler;
    this.maxInFlightBytes = maxInFlightBytes;
  }

  /**
   * Passes {@code request} a callback that releases its memory, or fails {@code callback} with a
   * 429.
   *
   * @param maxWaitNanos how long an import can wait for memory
   */
  <T> void admitRequest(
      long sourceBytes,
      int itemCount,
      boolean imported,
      long maxWaitNanos,
      Callback<T> callback,
      Consumer<Callback<T>> request) {
    long byteCount = sourceBytes + (long) ITEM_OVERHEAD_BYTES * itemCount;
    long queuedByteCount = sourceBytes + (long) QUEUED_ITEM_OVERHEAD_BYTES * itemCount;
    Runnable start = () -> request.accept(reserveBytes(byteCount, imported, callback));
    if (hasRoom(byteCount, imported) && (!imported || queue.isEmpty())) {
      start.run();
    } else if (!imported || queuedBytes + queuedByteCount > maxInFlightBytes) {
      callback.onFailure(createRejection(byteCount));
    } else {
      QueuedImport queued = new QueuedImport(byteCount, queuedByteCount, start);
      queue.add(queued);
      queuedBytes += queuedByteCount;
      queued.timeout =
          scheduler.scheduleTask(
              maxWaitNanos,
              () -> {
                removeFromQueue(queued);
                callback.onFailure(createRejection(byteCount));
                startQueuedImports();
              });
    }
  }

  private boolean hasRoom(long byteCount, boolean imported) {
    long usedBytes =
        inFlightBytes
            - (imported ? 0 : WriteRequest.computeExcessImportBytes(importBytes, maxInFlightBytes));
    return usedBytes <= 0 || usedBytes + byteCount <= maxInFlightBytes;
  }

  private <T> Callback<T> reserveBytes(long byteCount, boolean imported, Callback<T> callback) {
    addBytes(byteCount, imported);
    Runnable release =
        () -> {
          addBytes(-byteCount, imported);
          if (!queue.isEmpty()) {
            scheduler.executeTask(this::startQueuedImports);
          }
        };
    return Callback.createCallback(
        result -> {
          release.run();
          callback.onSuccess(result);
        },
        failure -> {
          release.run();
          callback.onFailure(failure);
        });
  }

  private void startQueuedImports() {
    while (!queue.isEmpty() && hasRoom(queue.getFirst().byteCount, true)) {
      QueuedImport first = queue.getFirst();
      removeFromQueue(first);
      first.timeout.cancelTask();
      first.start.run();
    }
  }

  private void removeFromQueue(QueuedImport queued) {
    queue.remove(queued);
    queuedBytes -= queued.queuedByteCount;
  }

  private void addBytes(long byteCount, boolean imported) {
    inFlightBytes += byteCount;
    importBytes += imported ? byteCount : 0;
  }

  private WulanException createRejection(long byteCount) {
    return WulanException.createRejection(
        "rejected execution of coordinating operation [in_flight_bytes="
            + inFlightBytes
            + ", operation_bytes="
            + byteCount
            + ", max_in_flight_bytes="
            + maxInFlightBytes
            + "]");
  }
}
