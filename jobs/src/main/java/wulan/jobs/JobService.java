package wulan.jobs;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.api.document.RequestAuthorization;
import wulan.coordinator.document.DocumentCoordinator;
import wulan.coordinator.search.SearchCoordinator;
import wulan.runtime.Callback;
import wulan.runtime.Ids;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.WulanException;
import wulan.runtime.codec.EncodedMessage;
import wulan.runtime.codec.MessageTypes;
import wulan.runtime.network.Lane;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.MasterClient;
import wulan.state.job.Job;
import wulan.state.job.JobRequest;

/**
 * A node's part in the cluster's jobs. It drives the jobs that the master has assigned to the node,
 * runs batches for any job, and serves clients' requests about them. Data loop only.
 */
public final class JobService {
  private static final long PROGRESS_TIMEOUT_NANOS = Nanos.ofSeconds(3);
  private static final long RETRY_DELAY_NANOS = Nanos.ofMillis(100);

  /** A job, with the progress that its owner reports; null if it has ended or the owner is away. */
  public record JobStatus(Job job, @Nullable JobProgress progress) {
    /** Returns the outcome or the work so far, or null if that is unknown. */
    public @Nullable JobSummary findSummary() {
      EncodedMessage outcome = job.outcome();
      if (outcome != null) {
        return outcome.decodeMessage(JobSummary.class);
      }
      return progress == null ? null : progress.summary();
    }
  }

  private final JobContext context;
  private final Lane lane;
  private final NodeIdentity identity;
  private final BatchWorker worker;
  private final JobClocks clocks;
  private final JobStarter starter;
  private final OutcomeWaiters waiters = new OutcomeWaiters();
  private final Map<Long, OwnedJob> ownedJobs = new LinkedHashMap<>();

  /** The {@code startCount} of each assignment to this node that waits for the job's time. */
  private final Map<Long, Integer> pendingStartCounts = new HashMap<>();

  /** {@code startCount} tells this assignment from an earlier one to the same process. */
  private record OwnedJob(int startCount, JobDriver driver) {}

  /** {@code maxMatchBytes} limits the matches that the node has listed for all jobs. */
  public JobService(
      NodeRuntime runtime,
      ClusterView clusterView,
      MasterClient masterClient,
      DocumentCoordinator documents,
      SearchCoordinator searches,
      long maxMatchBytes) {
    lane = runtime.getLane(Lane.Kind.DATA);
    identity = runtime.getIdentity();
    context =
        new JobContext(
            identity.id(),
            lane.scheduler(),
            runtime.getExecutor(NodeRuntime.Pool.WRITE, lane.scheduler()),
            clusterView,
            masterClient,
            documents,
            searches,
            new HashMap<>(),
            _ -> {});
    worker = new BatchWorker(context, maxMatchBytes, runtime.getMemory().responses);
    clocks = new JobClocks(lane.scheduler(), lane.rpc(), clusterView);
    starter = new JobStarter(context, waiters);
    MessageTypes.registerTypes(JobSummary.class);
    MessageTypes.registerTypes(DocumentJob.class);
    lane.rpc()
        .registerHandler(
            JobMessages.RunBatch.class,
            (_, request, reply) -> {
              if (request.jobMillis() != 0) {
                clocks.recordTime(request.jobId(), request.jobMillis());
              }
              worker.runBatch(request, reply);
            });
    lane.rpc()
        .registerHandler(
            JobMessages.GetProgress.class, (_, request, reply) -> reportProgress(request, reply));
    clusterView.addListener(
        (previous, current, changes) -> {
          if (previous.jobs() != current.jobs()) {
            waiters.handleState(current, changes);
          }
          if (previous.jobs().running() != current.jobs().running()) {
            context.definitions().keySet().retainAll(current.jobs().running().keySet());
            worker.dropEndedJobs(current);
            clocks.handleState(previous, current);
            reconcileDrivers(current);
          }
        });
  }

  public static WulanException createMissingFailure(String taskId) {
    return new WulanException(
        404,
        "resource_not_found_exception",
        "task [" + taskId + "] isn't running and hasn't stored its results");
  }

  /** Starts the job of a client whose privileges cannot change. */
  public void startJob(
      JobParameters parameters, double rate, boolean detached, Callback<Job> callback) {
    startJob(parameters, rate, detached, RequestAuthorization.IRREVOCABLE, callback);
  }

  /**
   * Starts a reindex or a write by query. Calls back with the job once every node knows it if it is
   * {@code detached}, and otherwise once it has ended.
   */
  public void startJob(
      JobParameters parameters,
      double rate,
      boolean detached,
      RequestAuthorization authorization,
      Callback<Job> callback) {
    starter.startJob(parameters, rate, detached, authorization, callback);
  }

  /** Answers the clients that wait for a job with a 424 that names its task. The jobs continue. */
  public void releaseWaitingClients() {
    waiters.releaseWaiters();
  }

  /** Has no effect on a job that has ended. */
  public void cancelJob(
      long jobId, Job.@Nullable CredentialId credential, Callback<ClusterState> callback) {
    submitRequest(new JobRequest.Cancel(jobId), credential, callback);
  }

  /** Has no effect on a job that has ended. */
  public void rethrottleJob(
      long jobId,
      double rate,
      Job.@Nullable CredentialId credential,
      Callback<ClusterState> callback) {
    submitRequest(
        new JobRequest.Rethrottle(Ids.generateId(lane.scheduler().getRandom()), jobId, rate),
        credential,
        callback);
  }

  /** Asks the owners of {@code jobs} for their progress. Never fails. */
  public void fetchStatuses(List<Job> jobs, Consumer<List<JobStatus>> onStatuses) {
    ClusterState state = context.clusterView().getState();
    SortedMap<Integer, JobStatus> statuses = new TreeMap<>();
    if (jobs.isEmpty()) {
      onStatuses.accept(List.of());
    }
    for (int i = 0; i < jobs.size(); i++) {
      int jobIndex = i;
      Job job = jobs.get(i);
      Consumer<@Nullable JobProgress> addStatus =
          progress -> {
            // The job can have ended meanwhile.
            Job current = context.clusterView().getState().jobs().findJob(job.getId());
            statuses.put(jobIndex, new JobStatus(requireNonNullElse(current, job), progress));
            if (statuses.size() == jobs.size()) {
              onStatuses.accept(List.copyOf(statuses.values()));
            }
          };
      NodeIdentity owner = job.owner();
      if (owner == null || job.outcome() != null) {
        addStatus.accept(null);
      } else {
        lane.rpc()
            .callNode(
                owner.address(),
                new JobMessages.GetProgress(state.version(), job.getId()),
                PROGRESS_TIMEOUT_NANOS,
                Callback.createCallback(addStatus, _ -> addStatus.accept(null)));
      }
    }
  }

  private void reportProgress(JobMessages.GetProgress request, Callback<JobProgress> reply) {
    context
        .clusterView()
        .awaitState(
            state -> state.version() >= request.stateVersion(),
            PROGRESS_TIMEOUT_NANOS,
            reply.onResult(
                _ -> {
                  OwnedJob owned = ownedJobs.get(request.jobId());
                  if (owned == null) {
                    reply.onFailure(createMissingFailure(Long.toString(request.jobId())));
                  } else {
                    reply.onSuccess(owned.driver().getProgress());
                  }
                }));
  }

  private void reconcileDrivers(ClusterState state) {
    for (long jobId : List.copyOf(ownedJobs.keySet())) {
      Job job = state.jobs().running().get(jobId);
      OwnedJob owned = requireNonNull(ownedJobs.get(jobId));
      if (job != null && job.startCount() == owned.startCount()) {
        owned.driver().updateJob(job);
      } else {
        ownedJobs.remove(jobId);
        owned.driver().stopJob();
      }
    }
    pendingStartCounts.keySet().retainAll(state.jobs().running().keySet());
    for (Job job : state.jobs().running().values()) {
      long jobId = job.getId();
      if (identity.equals(job.owner())
          && !ownedJobs.containsKey(jobId)
          && !Objects.equals(pendingStartCounts.put(jobId, job.startCount()), job.startCount())) {
        clocks.resolveStart(
            jobId, () -> isCurrentAssignment(job), startNanos -> startDriver(jobId, startNanos));
      }
    }
  }

  private boolean isCurrentAssignment(Job job) {
    Job current = context.clusterView().getState().jobs().running().get(job.getId());
    return current != null && current.startCount() == job.startCount();
  }

  private void startDriver(long jobId, long startNanos) {
    pendingStartCounts.remove(jobId);
    Job job = requireNonNull(context.clusterView().getState().jobs().running().get(jobId));
    OwnedJob owned =
        new OwnedJob(
            job.startCount(), new JobDriver(context, job, context.getDefinition(job), startNanos));
    ownedJobs.put(jobId, owned);
    owned
        .driver()
        .startJob(
            outcome ->
                finishJob(
                    owned,
                    new JobRequest.Finish(
                        jobId, job.startCount(), EncodedMessage.encodeMessage(outcome))));
  }

  private void finishJob(OwnedJob owned, JobRequest.Finish request) {
    if (owned.equals(ownedJobs.get(request.jobId()))) {
      context
          .masterClient()
          .submitRequest(
              request,
              MasterClient.Completion.APPLIED_LOCALLY,
              JobContext.CALL_TIMEOUT_NANOS,
              Callback.createCallback(
                  _ -> {},
                  _ ->
                      lane.scheduler()
                          .scheduleTask(RETRY_DELAY_NANOS, () -> finishJob(owned, request))));
    }
  }

  private void submitRequest(
      JobRequest request, Job.@Nullable CredentialId credential, Callback<ClusterState> callback) {
    context
        .masterClient()
        .bindCredential(credential)
        .submitRequest(
            request,
            MasterClient.Completion.APPLIED_LOCALLY,
            JobContext.CALL_TIMEOUT_NANOS,
            callback);
  }
}
