package wulan.master.job;

import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import wulan.master.MasterComponent;
import wulan.master.MasterContext;
import wulan.runtime.Failure;
import wulan.runtime.NodeIdentity;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.MasterRequest;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.index.IndexValidator;
import wulan.state.job.Job;
import wulan.state.job.JobRequest;
import wulan.state.node.NodeInfo;

/** Records jobs, and keeps each running one on a node that is online. */
public final class JobComponent implements MasterComponent {
  private static final int MAX_RUNNING_COUNT = 200;

  /** Every node holds the definitions encoded. */
  private static final long MAX_RUNNING_BYTES = 16 << 20;

  /** A job's owner and the nodes of its shards also hold them decoded, which can take far more. */
  private static final long MAX_DECODED_BYTES = 64 << 20;

  private final MasterContext context;
  private final SwapTransitions swaps;

  /** Whether the batch has started a job, whose credential a later request of it can delete. */
  private boolean startedJob;

  public JobComponent(MasterContext context, IndexValidator validator) {
    this.context = context;
    this.swaps = new SwapTransitions(context.getScheduler(), validator);
  }

  @Override
  public boolean executeRequest(StateBuilder builder, NodeIdentity sender, MasterRequest request) {
    if (!(request instanceof JobRequest jobRequest)) {
      return false;
    }
    Job job = builder.getState().jobs().running().get(jobRequest.jobId());
    if (jobRequest instanceof JobRequest.Start(Job newJob)) {
      startJob(builder, sender, newJob);
    } else if (job != null) {
      changeJob(builder, job, sender.equals(job.owner()), jobRequest);
    }
    return true;
  }

  @Override
  public void reconcileState(StateBuilder builder) {
    if (builder.getBaseState().jobs().running().isEmpty() && !startedJob) {
      return;
    }
    startedJob = false;
    if (builder.getChanges().stream().anyMatch(StateChange.AcceptRollback.class::isInstance)) {
      cancelEarlierJobs(builder);
    }
    ClusterState state = builder.getState();
    for (Job job : state.jobs().running().values()) {
      NodeIdentity owner = job.owner();
      NodeIdentity newOwner =
          owner != null && canOwnJobs(state.findProcess(owner)) ? null : selectOwner(state);
      if (newOwner != null) {
        builder.applyChange(new StateChange.PutJob(job.withOwner(newOwner)));
        swaps.liftHold(builder, job);
      }
      swaps.reconcileSwap(builder, job);
    }
    for (Job job : builder.getState().jobs().running().values()) {
      if (job.findRevocation(state) != null) {
        cancelJob(builder, job);
      }
    }
  }

  private void startJob(StateBuilder builder, NodeIdentity sender, Job job) {
    ClusterState state = builder.getState();
    if (state.jobs().findJob(job.getId()) != null) {
      return;
    }
    if (job.outcome() == null) {
      Failure revocation = job.findRevocation(state);
      if (revocation != null) {
        throw revocation.toException();
      }
      if (state.jobs().running().size() >= MAX_RUNNING_COUNT) {
        throw WulanException.createRejection(
            "the cluster already runs " + MAX_RUNNING_COUNT + " jobs");
      }
      checkBytes(state, job, Job::estimateBytes, MAX_RUNNING_BYTES, "definitions");
      checkBytes(
          state,
          job,
          running -> running.header().decodedBytes(),
          MAX_DECODED_BYTES,
          "decoded definitions");
      swaps.admitJob(builder, job);
      startedJob = true;
    }
    builder.applyChange(
        new StateChange.PutJob(
            canOwnJobs(state.findProcess(sender)) ? job.withOwner(sender) : job));
  }

  /** A job that runs alone can exceed {@code maxBytes}. */
  private static void checkBytes(
      ClusterState state, Job job, ToLongFunction<Job> size, long maxBytes, String subject) {
    long runningBytes = state.jobs().running().values().stream().mapToLong(size).sum();
    if (runningBytes > 0 && runningBytes + size.applyAsLong(job) > maxBytes) {
      throw WulanException.createRejection(
          "the %s of all running jobs must have at most %d bytes, but have %d, and this job has %d"
              .formatted(subject, maxBytes, runningBytes, size.applyAsLong(job)));
    }
  }

  private void changeJob(StateBuilder builder, Job job, boolean fromOwner, JobRequest request) {
    switch (request) {
      case JobRequest.Cancel _ -> cancelJob(builder, job);
      case JobRequest.Rethrottle(long requestId, _, double rate) ->
          builder.applyOnce(requestId, () -> List.of(new StateChange.PutJob(job.withRate(rate))));
      case JobRequest.Finish finish when finish.startCount() == job.startCount() -> {
        swaps.releaseIndices(builder, job);
        builder.applyChange(new StateChange.PutJob(job.withOutcome(finish.outcome())));
      }
      case JobRequest.HoldWrites _ when fromOwner && !job.cancelled() ->
          swaps.holdWrites(builder, job);
      case JobRequest.MoveAlias move
          when fromOwner && job.findRevocation(builder.getState()) == null ->
          swaps.moveAlias(builder, job, move.heldVersion());
      default -> {} // The sender learns from the state that nothing has changed.
    }
  }

  /**
   * The lost state versions can have ended a job, whose cursors are then gone. It would write its
   * documents again, and those that clients have written since.
   */
  private void cancelEarlierJobs(StateBuilder builder) {
    for (Job job : builder.getState().jobs().running().values()) {
      if (builder.getBaseState().jobs().running().containsKey(job.getId())
          && !SwapTransitions.hasMovedAlias(builder.getState(), job)) {
        builder.applyChange(new StateChange.PutJob(job.withRollback()));
        swaps.liftHold(builder, job);
      }
    }
  }

  private void cancelJob(StateBuilder builder, Job job) {
    if (!job.cancelled() && !SwapTransitions.hasMovedAlias(builder.getState(), job)) {
      builder.applyChange(new StateChange.PutJob(job.withCancellation()));
      swaps.liftHold(builder, job);
    }
  }

  private @Nullable NodeIdentity selectOwner(ClusterState state) {
    List<NodeInfo> nodes =
        state.nodes().values().stream().filter(JobComponent::canOwnJobs).toList();
    List<NodeInfo> dataNodes = nodes.stream().filter(NodeInfo::dataNode).toList();
    List<NodeInfo> candidates = dataNodes.isEmpty() ? nodes : dataNodes;
    return candidates.isEmpty()
        ? null
        : candidates.get(context.getScheduler().getRandom().nextInt(candidates.size())).identity();
  }

  private static boolean canOwnJobs(@Nullable NodeInfo node) {
    return node != null && node.online() && !node.shuttingDown();
  }
}
