package wulan.jobs;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import wulan.api.write.WriteFilter;
import wulan.jobs.JobMessages.GetTime;
import wulan.jobs.JobMessages.TimeReport;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.codec.Feature;
import wulan.runtime.network.Rpc;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.job.Job;
import wulan.state.node.NodeInfo;

/**
 * The start of each running job on this node's monotonic clock, so that the job's time does not
 * follow the wall clock of a new owner. A node knows it if it has seen the job start or has run a
 * batch of it. Otherwise it asks the other nodes. Data loop only.
 */
final class JobClocks {
  private static final long CALL_TIMEOUT_NANOS = Nanos.ofSeconds(1);

  private final Scheduler scheduler;
  private final Rpc rpc;
  private final ClusterView clusterView;
  private final Map<Long, Long> startNanosByJob = new HashMap<>();

  JobClocks(Scheduler scheduler, Rpc rpc, ClusterView clusterView) {
    this.scheduler = scheduler;
    this.rpc = rpc;
    this.clusterView = clusterView;
    rpc.registerHandler(GetTime.class, (_, request, reply) -> reply.onSuccess(reportTime(request)));
  }

  /** A new job has just started if its start agrees with this node's wall clock. */
  void handleState(ClusterState previous, ClusterState current) {
    startNanosByJob.keySet().retainAll(current.jobs().running().keySet());
    long wallMillis = scheduler.getWallMillis();
    for (Job job : current.jobs().running().values()) {
      if (previous.jobs().running().containsKey(job.getId())) {
        continue;
      }
      NodeIdentity owner = job.owner();
      if (WriteFilter.selectNow(job.header().startMillis(), wallMillis) == wallMillis) {
        recordTime(job.getId(), wallMillis);
      } else if (owner != null && Feature.JOB_CLOCKS.isEnabled(current.formatVersion())) {
        askOwner(job.getId(), owner);
      }
    }
  }

  /** Passes the job's time on through a rolling restart. */
  private void askOwner(long jobId, NodeIdentity owner) {
    rpc.callNode(
        owner.address(),
        new GetTime(jobId),
        CALL_TIMEOUT_NANOS,
        Callback.createCallback(
            report -> {
              if (report.isJobTime()) {
                recordTime(jobId, report.millis());
              }
            },
            _ -> {}));
  }

  /** Records that the job's time is at least {@code jobMillis} now, unless the job is unknown. */
  void recordTime(long jobId, long jobMillis) {
    Job job = clusterView.getState().jobs().running().get(jobId);
    if (job != null) {
      long ageNanos = Nanos.ofMillis(Math.max(0, jobMillis - job.header().startMillis()));
      startNanosByJob.merge(jobId, scheduler.getNanos() - ageNanos, Math::min);
    }
  }

  /**
   * Passes the start of the job to {@code onStart}, unless {@code isNeeded} becomes false or the
   * job ends first.
   */
  void resolveStart(long jobId, BooleanSupplier isNeeded, LongConsumer onStart) {
    ClusterState state = clusterView.getState();
    if (!isNeeded.getAsBoolean() || !state.jobs().running().containsKey(jobId)) {
      return;
    }
    if (!startNanosByJob.containsKey(jobId)
        && !Feature.JOB_CLOCKS.isEnabled(state.formatVersion())) {
      recordTime(jobId, scheduler.getWallMillis());
    }
    Long startNanos = startNanosByJob.get(jobId);
    if (startNanos != null) {
      onStart.accept(startNanos);
    } else {
      new Survey(jobId, () -> resolveStart(jobId, isNeeded, onStart)).askNodes(state);
    }
  }

  private TimeReport reportTime(GetTime request) {
    Job job = clusterView.getState().jobs().running().get(request.jobId());
    Long startNanos = startNanosByJob.get(request.jobId());
    return job == null || startNanos == null
        ? new TimeReport(scheduler.getWallMillis(), false)
        : new TimeReport(
            job.header().startMillis() + Nanos.toMillis(scheduler.getNanos() - startNanos), true);
  }

  /**
   * Asks every online node once. If none has kept the job's time, as after a full restart, it takes
   * the median of the wall clocks of a majority.
   */
  private final class Survey {
    private final long jobId;
    private final Runnable onEnd;

    /** Each wall clock minus this node's monotonic clock. */
    private final List<Long> offsetsMillis = new ArrayList<>();

    private int nodeCount;
    private int replyCount;
    private boolean ended;

    Survey(long jobId, Runnable onEnd) {
      this.jobId = jobId;
      this.onEnd = onEnd;
    }

    void askNodes(ClusterState state) {
      List<NodeInfo> nodes = state.nodes().values().stream().filter(NodeInfo::online).toList();
      nodeCount = nodes.size();
      for (NodeInfo node : nodes) {
        rpc.callNode(
            node.getAddress(),
            new GetTime(jobId),
            CALL_TIMEOUT_NANOS,
            Callback.createCallback(this::addReply, _ -> addReply(null)));
      }
    }

    private void addReply(@Nullable TimeReport report) {
      if (ended) {
        return;
      }
      long localMillis = Nanos.toMillis(scheduler.getNanos());
      if (report != null && report.isJobTime()) {
        finishSurvey(report.millis());
        return;
      } else if (report != null) {
        offsetsMillis.add(report.millis() - localMillis);
      }
      if (++replyCount < nodeCount) {
        return;
      }
      if (offsetsMillis.size() > nodeCount / 2) {
        offsetsMillis.sort(null);
        finishSurvey(localMillis + offsetsMillis.get((offsetsMillis.size() - 1) / 2));
      } else {
        scheduler.scheduleTask(CALL_TIMEOUT_NANOS, onEnd);
      }
    }

    private void finishSurvey(long jobMillis) {
      ended = true;
      recordTime(jobId, jobMillis);
      onEnd.run();
    }
  }
}
