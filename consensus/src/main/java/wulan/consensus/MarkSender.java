package wulan.consensus;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.network.Lane;
import wulan.runtime.network.NodeAddress;
import wulan.runtime.network.Rpc;

/**
 * Sends a voter's witness marks, and tracks the holders that leave them unanswered, as a paused
 * process does. Control loop only.
 */
final class MarkSender {
  private static final long TIMEOUT_NANOS = Nanos.ofSeconds(3);
  private static final int MAX_UNANSWERED_COUNT = 3;

  /** A holder that answers this long after the write quorum still counts as responsive. */
  private static final long LATE_REPLY_NANOS = Nanos.ofMillis(50);

  /** The marks that a holder was sent since its last reply, and the time of the latest. */
  private record Backlog(int markCount, long sendNanos) {}

  private final Lane lane;
  private final Map<NodeAddress, Backlog> backlogs = new HashMap<>();

  MarkSender(Lane lane) {
    this.lane = lane;
  }

  /** Returns whether a further mark would probably only queue behind the unanswered ones. */
  boolean isBacklogged(NodeAddress address) {
    Backlog backlog = backlogs.get(address);
    return backlog != null
        && backlog.markCount >= MAX_UNANSWERED_COUNT
        && lane.scheduler().getNanos() - backlog.sendNanos < TIMEOUT_NANOS;
  }

  /** After a cancellation, {@code callback} is not called. */
  Cancellable sendMark(
      NodeAddress address, MarkStore.StoreMark request, Callback<MarkStore.Mark> callback) {
    Backlog backlog = backlogs.get(address);
    backlogs.put(
        address,
        new Backlog(backlog == null ? 1 : backlog.markCount + 1, lane.scheduler().getNanos()));
    AtomicBoolean ended = new AtomicBoolean();
    Cancellable call =
        lane.rpc()
            .callNode(
                address,
                request,
                TIMEOUT_NANOS,
                Callback.createCallback(
                    mark -> {
                      backlogs.remove(address);
                      if (!ended.getAndSet(true)) {
                        callback.onSuccess(mark);
                      }
                    },
                    failure -> {
                      if (!failure.hasType(Rpc.TIMEOUT)) {
                        backlogs.remove(address);
                      }
                      if (!ended.getAndSet(true)) {
                        callback.onFailure(failure);
                      }
                    }));
    // A call that stayed pending for longer would cause probes of the holder.
    return () -> {
      if (!ended.getAndSet(true)) {
        lane.scheduler().scheduleTask(LATE_REPLY_NANOS, call::cancelTask);
      }
    };
  }
}
