package wulan.coordinator.search;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.task.Scheduler;

/**
 * The searches that this node coordinates. Cancels those whose callers no longer wait. Search loop
 * only.
 */
public final class SearchTasks {
  private static final long POLL_INTERVAL_NANOS = Nanos.ofMillis(25);

  /** Keeps an ID at 18 decimal digits, however many searches follow. */
  private static final long MAX_FIRST_ID = 1L << 59;

  private record Entry(
      long id,
      SearchTask task,
      @Nullable Supplier<String> indexExpression,
      BooleanSupplier isAbandoned,
      long startNanos) {}

  private final Scheduler scheduler;
  private final Map<Long, Entry> entries = new LinkedHashMap<>();
  private long lastId;
  private boolean pollScheduled;

  /** IDs start at {@code bootId}, so that the ID of an earlier process matches no search. */
  SearchTasks(Scheduler scheduler, long bootId) {
    this.scheduler = scheduler;
    this.lastId = Math.floorMod(bootId, MAX_FIRST_ID);
  }

  /**
   * Registers {@code task} until the returned callback is called, which then calls {@code
   * callback}.
   *
   * @param indexExpression null for a task that is not listed
   * @param isAbandoned whether the caller has disconnected or aborted its call
   */
  public <T> Callback<T> trackTask(
      SearchTask task,
      @Nullable Supplier<String> indexExpression,
      BooleanSupplier isAbandoned,
      Callback<T> callback) {
    Long id = ++lastId;
    entries.put(id, new Entry(id, task, indexExpression, isAbandoned, scheduler.getNanos()));
    schedulePoll();
    return callback.runBefore(
        () -> {
          entries.remove(id);
          task.endSearch();
        });
  }

  List<RunningSearch> listSearches() {
    return entries.values().stream()
        .filter(entry -> entry.indexExpression() != null)
        .map(this::describeSearch)
        .toList();
  }

  /** Returns the cancelled search, or an empty list if {@code id} is not running. */
  List<RunningSearch> cancelSearch(long id) {
    Entry entry = entries.get(id);
    if (entry == null || entry.indexExpression() == null) {
      return List.of();
    }
    entry.task().cancelSearch(SearchFailures.createCancellation(400, "by user request"));
    return List.of(describeSearch(entry));
  }

  private RunningSearch describeSearch(Entry entry) {
    long runningNanos = scheduler.getNanos() - entry.startNanos();
    return new RunningSearch(
        entry.id(),
        requireNonNull(entry.indexExpression()).get(),
        scheduler.getWallMillis() - Nanos.toMillis(runningNanos),
        runningNanos,
        entry.task().findCancellation() != null);
  }

  private void schedulePoll() {
    if (!pollScheduled && !entries.isEmpty()) {
      pollScheduled = true;
      scheduler.scheduleTask(POLL_INTERVAL_NANOS, this::cancelAbandonedTasks);
    }
  }

  private void cancelAbandonedTasks() {
    pollScheduled = false;
    for (Entry entry : List.copyOf(entries.values())) {
      if (entry.isAbandoned().getAsBoolean()) {
        entry.task().cancelSearch(SearchFailures.createAbandonment());
      }
    }
    schedulePoll();
  }
}
