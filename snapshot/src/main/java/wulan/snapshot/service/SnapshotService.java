package wulan.snapshot.service;

import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.replication.backup.BackupAccess;
import wulan.runtime.Callback;
import wulan.runtime.Ids;
import wulan.runtime.NodeRuntime;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.runtime.network.Lane;
import wulan.runtime.task.Scheduler;
import wulan.snapshot.repository.BlobStore;
import wulan.snapshot.repository.RepositorySweep;
import wulan.snapshot.repository.RetentionRegister;
import wulan.snapshot.repository.SnapshotEntry;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.MasterClient;
import wulan.state.backup.BackupRequest;
import wulan.state.backup.BackupRun;
import wulan.state.backup.RepositoryDefinition;
import wulan.state.backup.SnapshotOwner;
import wulan.state.job.Job;

/** The snapshot operations that clients ask any node for. Data loop only. */
public final class SnapshotService {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotService.class);

  private final NodeRuntime runtime;
  private final Scheduler scheduler;
  private final MasterClient masterClient;
  private final Job.@Nullable CredentialId credential;
  private final RepositoryClient client;
  private final RepositoryVerifier verifier;
  private final RegistrationCheck registrationCheck;
  private boolean releasingClients;

  public SnapshotService(
      NodeRuntime runtime, ClusterView view, MasterClient masterClient, BlobStore.Factory stores) {
    Lane lane = runtime.getLane(Lane.Kind.DATA);
    this.runtime = runtime;
    scheduler = lane.scheduler();
    this.masterClient = masterClient;
    client = new RepositoryClient(runtime, view, stores);
    credential = null;
    verifier = new RepositoryVerifier(lane, client);
    registrationCheck = new RegistrationCheck(scheduler, client, verifier, stores);
  }

  private SnapshotService(SnapshotService original, Job.@Nullable CredentialId credential) {
    runtime = original.runtime;
    scheduler = original.scheduler;
    masterClient = original.masterClient.bindCredential(credential);
    client = original.client;
    verifier = original.verifier;
    this.credential = credential;
    registrationCheck =
        new RegistrationCheck(
            scheduler,
            client.bindCredential(credential),
            verifier,
            original.registrationCheck.stores());
  }

  /** Returns a service for one request, which starts nothing once {@code credential} is deleted. */
  public SnapshotService bindCredential(Job.@Nullable CredentialId credential) {
    return new SnapshotService(this, credential);
  }

  /** Lets a master-eligible node supervise the snapshots whenever it is elected. */
  public void startSupervisor(ClusterView view) {
    new SnapshotSupervisor(runtime, view, masterClient, this).startTimers();
  }

  /** Lets a data node upload and restore its shards, in at most {@code maxHeapBytes}. */
  public void startTransfers(ClusterView view, BackupAccess copies, long maxHeapBytes) {
    new ShardTransfers(runtime, view, masterClient, copies, client, maxHeapBytes)
        .registerHandlers(runtime.getLane(Lane.Kind.DATA).rpc());
  }

  public RepositoryClient getClient() {
    return client;
  }

  public RegistrationCheck getRegistrationCheck() {
    return registrationCheck;
  }

  public RepositoryVerifier getVerifier() {
    return verifier;
  }

  /** Ends the waits of clients for snapshots and restores, because this node is stopping. */
  public void releaseWaitingClients() {
    releasingClients = true;
  }

  public boolean isReleasingClients() {
    return releasingClients;
  }

  /** Ends the contest of a repository. Each expired snapshot then gets a new grace period. */
  public void claimRepository(
      ClusterState state, String repositoryName, long timeoutNanos, Callback<Unit> callback) {
    RepositoryDefinition definition = state.backups().getRepository(repositoryName);

    client
        .bindCredential(credential)
        .runAction(
            definition,
            repository ->
                new RetentionRegister(repository, SnapshotOwner.getId(state)).deleteContent(),
            callback.onResult(
                _ ->
                    masterClient.submitRequest(
                        new BackupRequest.RecordContest(definition, false),
                        MasterClient.Completion.VISIBLE,
                        timeoutNanos,
                        callback.onResult(_ -> callback.onSuccess(Unit.INSTANCE)))));
  }

  /** Creates the indices of a restore, and calls back with its run once that is acknowledged. */
  public void startRestore(
      ClusterState state,
      String repositoryName,
      RestoreSpec spec,
      long timeoutNanos,
      Callback<BackupRun.Restore> callback) {
    long runId = Ids.generateId(scheduler.getRandom());
    long nowMillis = scheduler.getWallMillis();
    client.runTask(
        state.backups().getRepository(repositoryName),
        repository -> spec.createRequest(repository, state, runId, nowMillis),
        callback.onResult(
            request ->
                masterClient.submitRequest(
                    request,
                    MasterClient.Completion.VISIBLE,
                    timeoutNanos,
                    callback.onResult(_ -> callback.onSuccess(request.run())))));
  }

  /**
   * Deletes the snapshots that {@code select} returns, aborts those of them that run in this
   * cluster, and then deletes the blobs that no other snapshot needs.
   */
  public void deleteSnapshots(
      ClusterState state,
      String repositoryName,
      UnaryOperator<List<SnapshotEntry>> select,
      long timeoutNanos,
      Callback<Unit> callback) {
    RepositoryDefinition definition = state.backups().getRepository(repositoryName);
    Callback<RepositorySweep> swept =
        Callback.createCallback(
            _ -> callback.onSuccess(Unit.INSTANCE),
            failure -> {
              LOG.warn(
                  "the blobs of a deleted snapshot remain until the next cleanup: {}",
                  failure.getMessage());
              callback.onSuccess(Unit.INSTANCE);
            });
    definition.checkWritable();
    client.runTask(
        definition,
        repository -> listRunIds(select.apply(repository.readRoot().listSnapshots())),
        Callback.createCallback(
            runIds ->
                dropSnapshots(
                    definition,
                    runIds,
                    timeoutNanos,
                    callback.onResult(_ -> client.sweepRepository(definition, false, swept))),
            failure -> {
              List<Long> runIds =
                  failure.getKind().isServerError()
                      ? selectRunning(state, repositoryName, select)
                      : List.of();
              if (runIds.isEmpty()) {
                callback.onFailure(failure);
                return;
              }
              // The root is unreadable. The master aborts them now, and deletes them later.
              masterClient.submitRequest(
                  new BackupRequest.DropSnapshots(repositoryName, runIds, definition),
                  MasterClient.Completion.APPLIED_LOCALLY,
                  timeoutNanos,
                  callback.onResult(
                      _ ->
                          callback.onFailure(
                              new WulanException(
                                  500,
                                  failure.getFailure().type(),
                                  failure.getFailure().reason()
                                      + "; the selected running snapshots were aborted, and are deleted when the repository is available"))));
            }));
  }

  /** Returns the running snapshots that {@code select} returns, or none if it needs others. */
  private static List<Long> selectRunning(
      ClusterState state, String repositoryName, UnaryOperator<List<SnapshotEntry>> select) {
    List<SnapshotEntry> running =
        state.backups().listRuns(BackupRun.Snapshot.class).stream()
            .filter(run -> run.repository().equals(repositoryName))
            .map(
                run ->
                    SnapshotEntry.describeRun(
                        run, run.sequence(), SnapshotOwner.getId(state), List.of()))
            .toList();
    try {
      return listRunIds(select.apply(running));
    } catch (WulanException _) {
      return List.of();
    }
  }

  private static List<Long> listRunIds(List<SnapshotEntry> snapshots) {
    return snapshots.stream().map(SnapshotEntry::runId).toList();
  }

  /** The master decides first, because only it knows every restore that has started. */
  private void dropSnapshots(
      RepositoryDefinition definition,
      List<Long> runIds,
      long timeoutNanos,
      Callback<Unit> callback) {
    if (runIds.isEmpty()) {
      callback.onSuccess(Unit.INSTANCE);
      return;
    }
    masterClient.submitRequest(
        new BackupRequest.DropSnapshots(definition.name(), runIds, definition),
        MasterClient.Completion.APPLIED_LOCALLY,
        timeoutNanos,
        callback.onResult(
            _ -> finishDeletions(definition, Set.copyOf(runIds), timeoutNanos, callback)));
  }

  /**
   * Drops snapshots whose deletion the master has permitted from the root, and tells the master. It
   * then no longer deletes them, which would be wrong in a copy of the repository.
   */
  void finishDeletions(
      RepositoryDefinition definition,
      Set<Long> runIds,
      long timeoutNanos,
      Callback<Unit> callback) {
    if (runIds.isEmpty()) {
      callback.onSuccess(Unit.INSTANCE);
      return;
    }
    client.runAction(
        definition,
        repository -> repository.dropSnapshots(runIds),
        Callback.createCallback(
            _ -> endDeletions(definition, runIds, timeoutNanos, callback),
            failure -> {
              if (RepositoryClient.isTransient(failure)) {
                callback.onFailure(failure);
                return;
              }
              // Nobody can finish the deletion, so the snapshots must stay restorable.
              endDeletions(
                  definition,
                  runIds,
                  timeoutNanos,
                  Callback.createCallback(
                      _ -> callback.onFailure(failure), _ -> callback.onFailure(failure)));
            }));
  }

  private void endDeletions(
      RepositoryDefinition definition,
      Set<Long> runIds,
      long timeoutNanos,
      Callback<Unit> callback) {
    masterClient
        .bindCredential(null)
        .submitRequest(
            new BackupRequest.EndDeletions(definition.name(), runIds.stream().sorted().toList()),
            MasterClient.Completion.APPLIED_LOCALLY,
            timeoutNanos,
            callback.onResult(_ -> callback.onSuccess(Unit.INSTANCE)));
  }
}
