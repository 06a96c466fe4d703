package wulan.jobs;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wulan.replication.protocol.ShardFailures;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.StateChange;
import wulan.state.job.Job;

/**
 * The clients of this node that wait for the outcome of a job. One state version can end more jobs
 * than the state retains, so an outcome is taken from the change that records it. Data loop only.
 */
final class OutcomeWaiters {
  private static final class Waiter {
    final Job job;
    final Callback<Job> callback;
    boolean started;

    Waiter(Job job, Callback<Job> callback) {
      this.job = job;
      this.callback = callback;
    }
  }

  private final Map<Long, Waiter> waitersByJobId = new LinkedHashMap<>();

  /** Call this before the job is submitted, because it can end in the next state. */
  void addWaiter(Job job, Callback<Job> callback) {
    waitersByJobId.put(job.getId(), new Waiter(job, callback));
  }

  void failWaiter(Job job, WulanException failure) {
    Waiter waiter = waitersByJobId.remove(job.getId());
    if (waiter != null) {
      waiter.callback.onFailure(failure);
    }
  }

  /** Records that {@code state} includes the start of {@code job}. */
  void markStarted(Job job, ClusterState state) {
    Waiter waiter = waitersByJobId.get(job.getId());
    if (waiter != null) {
      waiter.started = true;
      checkWaiter(waiter, state);
    }
  }

  /** {@code changes} is null after a snapshot of the state. */
  void handleState(ClusterState state, @Nullable List<StateChange> changes) {
    for (StateChange change : Objects.requireNonNullElse(changes, List.<StateChange>of())) {
      if (change instanceof StateChange.PutJob(Job job) && job.outcome() != null) {
        completeWaiter(job);
      }
    }
    List.copyOf(waitersByJobId.values()).forEach(waiter -> checkWaiter(waiter, state));
  }

  /** Answers every waiter with a status that clients do not retry, because its job continues. */
  void releaseWaiters() {
    for (Waiter waiter : List.copyOf(waitersByJobId.values())) {
      failWaiter(
          waiter.job,
          new Failure(
                  Failure.CONTINUING_STATUS,
                  "node_closed_exception",
                  "this node is stopping, and the job continues on another one; do not repeat the request, but get its outcome from /_tasks/"
                      + waiter.job.formatTaskId())
              .withDetail("task", waiter.job.formatTaskId())
              .toException());
    }
  }

  private void checkWaiter(Waiter waiter, ClusterState state) {
    if (!waiter.started || state.jobs().running().containsKey(waiter.job.getId())) {
      return;
    }
    Job ended = state.jobs().findJob(waiter.job.getId());
    if (ended != null) {
      completeWaiter(ended);
    } else {
      failWaiter(
          waiter.job,
          new WulanException(
              500,
              ShardFailures.UNKNOWN_OUTCOME,
              "task ["
                  + waiter.job.formatTaskId()
                  + "] has ended, but its outcome is no longer stored"));
    }
  }

  private void completeWaiter(Job ended) {
    Waiter waiter = waitersByJobId.remove(ended.getId());
    if (waiter != null) {
      waiter.callback.onSuccess(ended);
    }
  }
}
