package wulan.coordinator.search.phase;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import wulan.coordinator.search.SearchTask;
import wulan.coordinator.search.scatter.RetryPolicy;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.runtime.task.Scheduler;

/**
 * Lets one search of a coordinator at a time run its {@linkplain
 * RetryPolicy.Action#RESTART_SERIALLY serial restarts}. Search loop only.
 */
public final class RestartQueue {
  private static final int MAX_WAITING_COUNT = 128;

  private final Scheduler scheduler;

  /** The first entry has the turn, and the others wait. */
  private final Deque<Entry> entries = new ArrayDeque<>();

  public RestartQueue(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /**
   * {@code callback} succeeds once the search has the turn, and fails if {@code task} ends first.
   */
  Entry createEntry(SearchTask task, Callback<Unit> callback) {
    return new Entry(task, callback);
  }

  /** The position of one search in the queue. */
  final class Entry {
    private final SearchTask task;
    private final Callback<Unit> callback;
    private final Consumer<WulanException> endListener;
    private Cancellable timer = () -> {};

    private Entry(SearchTask task, Callback<Unit> callback) {
      this.task = task;
      this.callback = callback.runBefore(this::stopWaiting);
      this.endListener = this.callback::onFailure;
    }

    /**
     * Fails the callback with {@code failure} if the queue is full, or at {@code deadlineNanos}.
     */
    void awaitTurn(long deadlineNanos, WulanException failure) {
      if (entries.size() > MAX_WAITING_COUNT) {
        callback.onFailure(failure);
        return;
      }
      entries.add(this);
      if (entries.size() == 1) {
        callback.onSuccess(Unit.INSTANCE);
      } else {
        timer =
            scheduler.scheduleTask(
                deadlineNanos - scheduler.getNanos(), () -> callback.onFailure(failure));
        task.addEndListener(endListener);
      }
    }

    /** Removes this entry, which its owner does when the search ends, and passes on its turn. */
    void leaveQueue() {
      boolean hadTurn = entries.peekFirst() == this;
      entries.remove(this);
      if (hadTurn && !entries.isEmpty()) {
        entries.getFirst().callback.onSuccess(Unit.INSTANCE);
      }
    }

    private void stopWaiting() {
      timer.cancelTask();
      task.removeEndListener(endListener);
    }
  }
}
