package wulan.snapshot.service;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.replication.backup.BackupAccess;
import wulan.runtime.Backoff;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Ids;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;
import wulan.runtime.budget.WorkClass;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;
import wulan.runtime.network.Rpc;
import wulan.runtime.task.Scheduler;
import wulan.snapshot.repository.ShardDownload;
import wulan.snapshot.repository.ShardTransfer;
import wulan.snapshot.repository.ShardUpload;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.MasterClient;
import wulan.state.admin.CancelCopyRequest;
import wulan.state.backup.BackupRequest;
import wulan.state.backup.BackupRun;
import wulan.state.backup.RepositoryDefinition;
import wulan.state.backup.ShardOutcome;
import wulan.state.node.NodeInfo;
import wulan.state.settings.ClusterSettings;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/**
 * Uploads the primaries of this node that a snapshot lacks, and downloads the shards that a restore
 * has placed here. It follows the cluster state, so another node continues with the remaining
 * shards after a failure. Data loop only.
 */
public final class ShardTransfers {
  private static final Logger LOG = LoggerFactory.getLogger(ShardTransfers.class);

  /** A second transfer uses the disk while the first waits for the repository. */
  private static final int MAX_RUNNING_COUNT = 2;

  /** For this long, a run waits for an unavailable repository without losing its progress. */
  static final long MAX_OUTAGE_NANOS = Nanos.ofSeconds(600);

  private static final long MAX_RETRY_NANOS = Nanos.ofSeconds(5);

  /** A transfer that waits this long for its repository delays none of another repository. */
  private static final long STALL_NANOS = Nanos.ofSeconds(10);

  private static final int MAX_ATTEMPT_COUNT = 5;
  private static final long FIRST_RETRY_NANOS = Nanos.ofSeconds(1);

  private static final Backoff FAILURE_BACKOFF = new Backoff(FIRST_RETRY_NANOS, Long.MAX_VALUE);

  private static final long POLL_NANOS = Nanos.ofMillis(100);

  private static final Backoff OUTAGE_BACKOFF = new Backoff(POLL_NANOS, MAX_RETRY_NANOS);
  private static final long REPORT_TIMEOUT_NANOS = Nanos.ofSeconds(10);

  /** Asks a data node for its running transfers. */
  @TypeId(28811)
  public record ProgressRequest() implements Request<ProgressResponse> {}

  @TypeId(28812)
  public record ProgressResponse(List<Progress> transfers) implements Message {}

  /** A running transfer. {@code plannedBytes} is 0 until it is known. */
  public record Progress(long runId, ShardId shardId, long plannedBytes, long movedBytes) {}

  /** One shard of a run, for one copy in one primary term. */
  private record Assignment(long runId, ShardId shardId, long allocationId, long primaryTerm) {}

  private final NodeIdentity identity;
  private final Scheduler scheduler;
  private final ClusterView view;
  private final MasterClient masterClient;
  private final BackupAccess copies;
  private final RepositoryClient client;
  private final long maxHeapBytes;
  private final Map<Assignment, Job> jobs = new LinkedHashMap<>();

  /** The jobs that hold the resources of an attempt, also those that have left {@link #jobs}. */
  private final List<Job> runningJobs = new ArrayList<>();

  /** When the repository of a run became unavailable, unless it has moved bytes since. */
  private final Map<Long, Long> outageStartNanos = new HashMap<>();

  /** {@code maxHeapBytes} bounds what all uploads keep of their shards' large values. */
  ShardTransfers(
      NodeRuntime runtime,
      ClusterView view,
      MasterClient masterClient,
      BackupAccess copies,
      RepositoryClient client,
      long maxHeapBytes) {
    identity = runtime.getIdentity();
    scheduler = runtime.getLane(Lane.Kind.DATA).scheduler();
    this.view = view;
    this.masterClient = masterClient;
    this.copies = copies;
    this.client = client;
    this.maxHeapBytes = maxHeapBytes / MAX_RUNNING_COUNT;
  }

  void registerHandlers(Rpc rpc) {
    view.addListener((_, state, _) -> applyState(state));
    rpc.registerHandler(
        ProgressRequest.class, (_, _, reply) -> reply.onSuccess(describeProgress()));
  }

  private void applyState(ClusterState state) {
    Map<Assignment, BackupRun> assignments = new LinkedHashMap<>();
    for (BackupRun run : state.backups().runs().values()) {
      for (ShardId shardId : copies.listShards()) {
        ShardRouting routing = state.getShard(shardId);
        ShardCopy copy = run.findResponsibleCopy(state, shardId);
        if (routing != null
            && copy != null
            && copy.nodeId().equals(identity.id())
            && state.findProcess(identity) != null) {
          assignments.put(
              new Assignment(run.id(), shardId, copy.allocationId(), routing.primaryTerm()), run);
        }
      }
    }
    jobs.keySet().retainAll(assignments.keySet());
    outageStartNanos.keySet().retainAll(state.backups().runs().keySet());
    assignments.forEach(
        (assignment, run) ->
            jobs.computeIfAbsent(
                assignment,
                _ -> new Job(assignment, run, state.backups().getRepository(run.repository()))));
    startJobs();
  }

  private long readStatusVersion() {
    NodeInfo node = view.getState().getNode(identity.id());
    return node == null ? 0 : node.statusVersion();
  }

  private void startJobs() {
    for (Job job : List.copyOf(jobs.values())) {
      if (job.ready && countCompetingJobs(job) < MAX_RUNNING_COUNT) {
        job.startAttempt();
      } else if (job.ready && countBlockedJobs(job.definition) >= MAX_RUNNING_COUNT) {
        job.ready = false;
        job.reportBlockedRepository();
      }
    }
  }

  private long countBlockedJobs(RepositoryDefinition definition) {
    return runningJobs.stream()
        .filter(job -> job.blocked && job.definition.equals(definition))
        .count();
  }

  private long countCompetingJobs(Job job) {
    return runningJobs.stream()
        .filter(other -> !other.stalled || other.definition.equals(job.definition))
        .count();
  }

  private ProgressResponse describeProgress() {
    List<Progress> transfers = new ArrayList<>();
    jobs.forEach(
        (assignment, job) -> {
          if (job.transfer != null) {
            transfers.add(
                new Progress(
                    assignment.runId,
                    assignment.shardId,
                    job.transfer.getPlannedBytes(),
                    job.transfer.getMovedBytes()));
          }
        });
    return new ProgressResponse(transfers);
  }

  /** The attempts at one assignment. Once it has left {@link #jobs}, it ends after its step. */
  private final class Job {
    final Assignment assignment;
    final BackupRun run;
    final RepositoryDefinition definition;
    boolean ready = true;
    boolean stalled;

    /**
     * Whether one call has not returned for {@link #MAX_OUTAGE_NANOS}. It cannot be interrupted.
     */
    boolean blocked;

    @Nullable ShardTransfer transfer;

    /** Releases what the running attempt holds, and then runs its argument. */
    private Consumer<Runnable> releaseResources = Runnable::run;

    private @Nullable Cancellable stallTimer;
    private int outageRetryCount;
    private int failureCount;

    /** It changes if the node has been offline, which voids the failed attempts. */
    private long statusVersion = readStatusVersion();

    private long startMillis;

    /** The disk space that a download has reserved and not yet written. */
    private long reservedBytes;

    Job(Assignment assignment, BackupRun run, RepositoryDefinition definition) {
      this.assignment = assignment;
      this.run = run;
      this.definition = definition;
    }

    void startAttempt() {
      ready = false;
      startMillis = scheduler.getWallMillis();
      switch (run) {
        case BackupRun.Snapshot snapshot -> startUpload(snapshot);
        case BackupRun.Restore restore -> startDownload(restore);
      }
    }

    private void startUpload(BackupRun.Snapshot snapshot) {
      runningJobs.add(this);
      long attemptId = Ids.generateId(scheduler.getRandom());
      copies.exportPrimary(
          assignment.shardId,
          Callback.createCallback(
              export -> {
                releaseResources = next -> client.closeResource(export, next);
                openTransfer(
                    repository ->
                        new ShardUpload(
                            repository,
                            snapshot,
                            assignment.shardId,
                            export,
                            attemptId,
                            maxHeapBytes));
              },
              this::failAttempt));
    }

    private void startDownload(BackupRun.Restore restore) {
      ShardId shardId = assignment.shardId;
      BackupRun.RestoredIndex index = requireNonNull(restore.indices().get(shardId.index()));
      ShardOutcome stored = index.shards().get(shardId.number());
      OptionalLong restoredTerm = copies.findRestoredTerm(shardId);
      if (restoredTerm.isPresent()) {
        LOG.warn("shard {}: the restore keeps the files that predate force-master", shardId);
        long lastTerm = Math.max(stored.lastTerm(), restoredTerm.getAsLong());
        reportOutcome(
            new ShardOutcome(
                "", lastTerm, stored.total(), ShardOutcome.Size.ZERO, startMillis, 0, null));
        return;
      }
      Cancellable hold = copies.holdClosedStore(shardId);
      if (hold == null) {
        retryAfter(POLL_NANOS);
        return;
      }
      runningJobs.add(this);
      releaseResources =
          next ->
              client.closeResource(
                  transfer == null ? () -> {} : transfer,
                  () -> {
                    hold.cancelTask();
                    setReservedBytes(0);
                    next.run();
                  });
      copies.reserveSpace(
          stored.total().bytes(),
          Callback.createCallback(
              _ -> {
                reservedBytes = stored.total().bytes();
                openTransfer(
                    repository ->
                        new ShardDownload(
                            repository,
                            new ShardId(index.source(), shardId.number()),
                            stored,
                            copies.openImport(shardId)));
              },
              this::refuseDownload));
    }

    /** With disk watermarks, the master places the shard on a node that has space for it. */
    private void refuseDownload(WulanException failure) {
      if (!ClusterSettings.DISK_THRESHOLD_ENABLED.getValue(view.getState())) {
        failAttempt(failure);
        return;
      }
      LOG.warn("shard {}: {}", assignment.shardId, failure.getFailure().reason());
      Runnable cancelCopy =
          () -> {
            if (isAssigned()) {
              masterClient.submitRequest(
                  new CancelCopyRequest(assignment.shardId, assignment.allocationId),
                  MasterClient.Completion.APPLIED_LOCALLY,
                  REPORT_TIMEOUT_NANOS,
                  Callback.createCallback(_ -> retryAfter(0), _ -> retryAfter(0)));
            }
          };
      endAttempt(() -> scheduler.scheduleTask(MAX_RETRY_NANOS, cancelCopy));
    }

    private void setReservedBytes(long bytes) {
      copies.releaseSpace(reservedBytes - bytes);
      reservedBytes = bytes;
    }

    private void openTransfer(RepositoryClient.Task<ShardTransfer> open) {
      callRepository(
          open,
          opened -> {
            transfer = opened;
            runStep(opened);
          });
    }

    private void runStep(ShardTransfer current) {
      ShardOutcome outcome = current.findOutcome();
      if (outcome != null) {
        long elapsedMillis = Math.max(0, scheduler.getWallMillis() - startMillis);
        Runnable report = () -> reportOutcome(outcome.withTimes(startMillis, elapsedMillis));
        endAttempt(
            run instanceof BackupRun.Restore ? () -> copies.awaitDurableLog(report) : report);
        return;
      }
      callRepository(
          _ -> current.runStep(),
          bytes -> {
            if (bytes > 0) {
              outageStartNanos.remove(run.id());
            }
            setReservedBytes(Math.max(0, reservedBytes - bytes));
            copies.awaitPermit(
                run instanceof BackupRun.Restore ? WorkClass.REBUILD : WorkClass.TRANSFER,
                Math.clamp(bytes, 0, Integer.MAX_VALUE),
                () -> runStep(current));
          });
    }

    /** Runs {@code task}, and repeats it while the repository is unavailable. */
    private <T> void callRepository(RepositoryClient.Task<T> task, Consumer<T> next) {
      if (!isAssigned()) {
        endAttempt(() -> {});
        return;
      } else if (stallTimer == null) {
        stallTimer =
            scheduler.scheduleTask(
                STALL_NANOS,
                () -> {
                  stalled = true;
                  startJobs();
                });
      }
      Cancellable blockTimer =
          scheduler.scheduleTask(
              MAX_OUTAGE_NANOS,
              () -> {
                blocked = true;
                reportBlockedRepository();
                startJobs();
              });
      Runnable endCall =
          () -> {
            blockTimer.cancelTask();
            blocked = false;
          };
      client.runTransferTask(
          definition,
          task,
          Callback.<T>createCallback(
                  result -> {
                    clearStall();
                    outageRetryCount = 0;
                    next.accept(result);
                  },
                  failure -> {
                    if (!RepositoryClient.isTransient(failure) || isOutageExpired()) {
                      failAttempt(failure);
                      return;
                    } else if (outageRetryCount == 0) {
                      LOG.warn(
                          "shard {}: waiting for the repository: {}",
                          assignment.shardId,
                          failure.getFailure().reason());
                    }
                    scheduler.scheduleTask(
                        OUTAGE_BACKOFF.computeDelayNanos(outageRetryCount++),
                        () -> callRepository(task, next));
                  })
              .runBefore(endCall));
    }

    /** Fails the shard. A blocked attempt keeps its resources until its call returns. */
    void reportBlockedRepository() {
      if (isAssigned()) {
        submitOutcome(
            ShardOutcome.createFailure(
                "[%s] has not responded for %d s"
                    .formatted(definition.name(), Nanos.toMillis(MAX_OUTAGE_NANOS) / 1000)),
            readStatusVersion(),
            this::reportBlockedRepository);
      }
    }

    private boolean isOutageExpired() {
      long nowNanos = scheduler.getNanos();
      return nowNanos - outageStartNanos.computeIfAbsent(run.id(), _ -> nowNanos)
          > MAX_OUTAGE_NANOS;
    }

    private void clearStall() {
      if (stallTimer != null) {
        stallTimer.cancelTask();
      }
      stallTimer = null;
      stalled = false;
    }

    private void failAttempt(WulanException failure) {
      String reason = failure.getFailure().reason();
      if (isAssigned()) {
        LOG.warn(
            "shard {}: attempt {} of {} for snapshot [{}:{}] failed: {}",
            assignment.shardId,
            failureCount + 1,
            MAX_ATTEMPT_COUNT,
            run.repository(),
            run.snapshotName(),
            reason);
      }
      ShardTransfer failed = transfer;
      Runnable next =
          () -> {
            // A corrupt store is repaired or replaced, but a corrupt blob stays so.
            boolean permanent =
                run instanceof BackupRun.Restore
                    && failure.hasType(RepositoryClient.CORRUPT_DATA)
                    && failureCount > 0;
            if (++failureCount < MAX_ATTEMPT_COUNT && !permanent) {
              retryAfter(FAILURE_BACKOFF.computeDelayNanos(failureCount - 1));
            } else {
              reportOutcome(ShardOutcome.createFailure(reason));
            }
          };
      endAttempt(
          () -> {
            if (failed instanceof ShardUpload upload) {
              client.runAction(
                  definition,
                  repository -> repository.store().deleteBlobs(upload.listWrittenNames()),
                  Callback.createCallback(_ -> next.run(), _ -> next.run()));
            } else {
              next.run();
            }
          });
    }

    private void endAttempt(Runnable next) {
      releaseResources.accept(
          () -> {
            clearStall();
            releaseResources = Runnable::run;
            transfer = null;
            runningJobs.remove(this);
            next.run();
            startJobs();
          });
    }

    private void retryAfter(long delayNanos) {
      scheduler.scheduleTask(
          delayNanos,
          () -> {
            ready = true;
            startJobs();
          });
    }

    /** Repeats until the state shows an outcome, or gives the shard to another copy. */
    private void reportOutcome(ShardOutcome outcome) {
      if (!isAssigned()) {
        return;
      } else if (outcome.isFailed() && statusVersion != readStatusVersion()) {
        statusVersion = readStatusVersion();
        failureCount = 0;
        outageStartNanos.remove(run.id());
        retryAfter(0);
        return;
      }
      submitOutcome(outcome, statusVersion, () -> reportOutcome(outcome));
    }

    private void submitOutcome(
        ShardOutcome outcome, long reportedStatusVersion, Runnable nextReport) {
      Runnable repeat = () -> scheduler.scheduleTask(FIRST_RETRY_NANOS, nextReport);
      masterClient.submitRequest(
          new BackupRequest.ReportOutcome(
              run.id(),
              List.of(assignment.shardId),
              assignment.allocationId,
              outcome,
              reportedStatusVersion),
          MasterClient.Completion.APPLIED_LOCALLY,
          REPORT_TIMEOUT_NANOS,
          Callback.createCallback(_ -> repeat.run(), _ -> repeat.run()));
    }

    private boolean isAssigned() {
      return jobs.get(assignment) == this;
    }
  }
}
