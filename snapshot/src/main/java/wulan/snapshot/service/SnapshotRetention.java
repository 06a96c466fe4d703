package wulan.snapshot.service;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.Callback;
import wulan.runtime.Ids;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.runtime.task.Scheduler;
import wulan.snapshot.repository.RepositoryRoot;
import wulan.snapshot.repository.RetentionRegister;
import wulan.snapshot.repository.RetentionRegister.Content;
import wulan.snapshot.repository.RetentionRegister.Mark;
import wulan.snapshot.repository.RetentionRegister.Stored;
import wulan.snapshot.repository.SnapshotEntry;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.ConfirmStateRequest;
import wulan.state.MasterClient;
import wulan.state.MasterRequest;
import wulan.state.backup.BackupFailures;
import wulan.state.backup.BackupRequest;
import wulan.state.backup.RepositoryDefinition;
import wulan.state.backup.RetentionState;
import wulan.state.backup.SnapshotOwner;
import wulan.state.backup.SnapshotPolicy;

/**
 * Decides which snapshots the policies may delete. An expired snapshot is first marked, and is
 * deleted only if this cluster has held the repository's token for a grace period since. A cluster
 * that finds the token of another makes the repository contested, which removes all marks until an
 * operator claims it. Data loop only.
 */
final class SnapshotRetention {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotRetention.class);
  private static final long REQUEST_TIMEOUT_NANOS = Nanos.ofSeconds(10);

  /** The grace period has this many scheduled starts, so it exceeds an interval of any schedule. */
  private static final int GRACE_START_COUNT = 2;

  /**
   * Set in the ID of a scheduled run to show that its cluster writes tokens, which then reveal it.
   * The state lists only the latest ended runs, so it cannot show that an older one was its own.
   */
  static final long TOKEN_WRITER_BIT = 1L << 48;

  /** The marks after a retention, and the run IDs of those whose grace period has ended. */
  private record Marks(List<Mark> all, Set<Long> dueRunIds) {}

  private final Scheduler scheduler;
  private final ClusterView view;
  private final MasterClient masterClient;
  private final RepositoryClient client;

  /** The predecessor of a new register's token is derived from this, so that a retry reuses it. */
  private final long tokenSeed;

  SnapshotRetention(
      Scheduler scheduler, ClusterView view, MasterClient masterClient, RepositoryClient client) {
    this.scheduler = scheduler;
    this.view = view;
    this.masterClient = masterClient;
    this.client = client;
    tokenSeed = Ids.generateId(scheduler.getRandom());
  }

  /**
   * Replaces the token and the marks, and calls back with the run IDs of the snapshots of {@code
   * root} that may be deleted now.
   */
  void markExpired(
      RepositoryDefinition definition, RepositoryRoot root, Callback<Set<Long>> callback) {
    if (listPolicies(definition).isEmpty()) {
      callback.onSuccess(Set.of());
      return;
    }
    checkOwner(
        definition,
        callback.onResult(
            stored -> {
              if (isContested(stored)) {
                callback.onSuccess(Set.of());
              } else {
                replaceToken(definition, root, stored.orElse(null), callback);
              }
            }));
  }

  /**
   * Makes the repository contested if another cluster has replaced the token. It also protects the
   * snapshots of a policy that this cluster has changed or deleted.
   */
  void pollOwner(RepositoryDefinition definition) {

    checkOwner(
        definition,
        Callback.createCallback(
            _ -> {}, failure -> LOG.debug("cannot read an owner token: {}", failure.getMessage())));
  }

  /** Calls back with the register, which has an own token unless it is absent or contested. */
  private void checkOwner(RepositoryDefinition definition, Callback<Optional<Stored>> callback) {
    Callback<Optional<Stored>> checked =
        callback.onResult(
            stored -> {
              recordContest(definition, isContested(stored));
              callback.onSuccess(stored);
            });
    long ownerId = SnapshotOwner.getId(view.getState());
    client.<Optional<Stored>>runTask(
        definition,
        repository -> Optional.ofNullable(new RetentionRegister(repository, ownerId).readContent()),
        Callback.createCallback(
            stored -> {
              if (stored.isEmpty() || isContested(stored) || hasOwnToken(stored.get())) {
                checked.onSuccess(stored);
              } else {
                // A later master of this cluster can have drawn the token.
                submitRequest(
                    new ConfirmStateRequest(),
                    callback.onResult(
                        _ -> contestToken(definition, ownerId, stored.get(), checked)));
              }
            },
            failure -> {
              if (failure.hasType(RepositoryClient.CORRUPT_DATA)) {
                recordContest(definition, true);
              }
              callback.onFailure(failure);
            }));
  }

  private void contestToken(
      RepositoryDefinition definition,
      long ownerId,
      Stored stored,
      Callback<Optional<Stored>> callback) {
    if (hasOwnToken(stored)) {
      callback.onSuccess(Optional.of(stored));
      return;
    }
    Content contested = Content.createContested(stored.content().token());
    client.runAction(
        definition,
        repository -> new RetentionRegister(repository, ownerId).replaceContent(stored, contested),
        callback.onResult(
            _ -> callback.onSuccess(Optional.of(new Stored(contested, stored.tag())))));
  }

  /** The successor is committed before the write, so that no failure makes it look foreign. */
  private void replaceToken(
      RepositoryDefinition definition,
      RepositoryRoot root,
      @Nullable Stored stored,
      Callback<Set<Long>> callback) {
    Content previous =
        stored != null
            ? stored.content()
            : new Content(
                tokenSeed + definition.name().hashCode(), false, root.generation(), List.of());
    submitRequest(
        new BackupRequest.DrawRetentionToken(previous.token()),
        callback.onResult(
            state -> {
              OptionalLong token = state.backups().retention().findSuccessor(previous.token());
              if (token.isEmpty()) {
                callback.onFailure(
                    new WulanException(
                        503,
                        BackupFailures.REPOSITORY,
                        "a later retention has replaced the token"));
                return;
              }
              boolean contested = hasForeignSnapshot(state, root, previous.rootGeneration());
              Marks marks = computeMarks(definition, root, previous);
              Content next =
                  contested
                      ? Content.createContested(token.getAsLong())
                      : new Content(token.getAsLong(), false, root.generation(), marks.all);
              client.runAction(
                  definition,
                  repository ->
                      new RetentionRegister(repository, SnapshotOwner.getId(state))
                          .replaceContent(stored, next),
                  callback.onResult(
                      _ -> {
                        recordContest(definition, contested);
                        callback.onSuccess(contested ? Set.of() : marks.dueRunIds);
                      }));
            }));
  }

  /**
   * Returns whether another cluster with this one's ID has registered a scheduled snapshot after
   * {@code rootGeneration}. That finds an original which writes no token, because it has an earlier
   * format version.
   */
  private static boolean hasForeignSnapshot(
      ClusterState state, RepositoryRoot root, long rootGeneration) {
    return root.listSnapshots().stream()
        .filter(entry -> entry.sequence() > rootGeneration && entry.policyName() != null)
        .filter(entry -> entry.clusterUuid() == SnapshotOwner.getId(state))
        .map(SnapshotEntry::runId)
        .filter(runId -> (runId & TOKEN_WRITER_BIT) == 0)
        .anyMatch(
            runId ->
                !state.backups().runs().containsKey(runId)
                    && state.backups().findEnd(runId) == null);
  }

  /**
   * A snapshot that a policy retains again loses its mark. A mark is due only after later snapshots
   * have started, so that one wrong clock reading ends no grace period.
   */
  private Marks computeMarks(
      RepositoryDefinition definition, RepositoryRoot root, Content previous) {
    ClusterState state = view.getState();
    long nowMillis = scheduler.getWallMillis();
    Marks marks = new Marks(new ArrayList<>(), new HashSet<>());
    for (SnapshotPolicy policy : listPolicies(definition)) {
      List<SnapshotEntry> scheduled =
          root.listSnapshots().stream()
              .filter(entry -> entry.clusterUuid() == SnapshotOwner.getId(state))
              .filter(entry -> policy.name().equals(entry.policyName()))
              .toList();
      long graceEndMillis =
          SnapshotSchedules.computeLaterStartMillis(policy, nowMillis, GRACE_START_COUNT);
      for (SnapshotEntry entry : SnapshotSchedules.listExpired(state, policy, scheduled)) {
        Mark earlier = previous.findMark(entry.runId());
        // The earlier time can be from a clock that was ahead, or from a slower schedule.
        Mark mark =
            earlier == null
                ? new Mark(entry.runId(), root.generation(), graceEndMillis)
                : new Mark(
                    entry.runId(),
                    earlier.rootGeneration(),
                    Math.min(earlier.deletionMillis(), graceEndMillis));
        marks.all.add(mark);
        if (nowMillis >= mark.deletionMillis()
            && scheduled.stream().filter(later -> later.sequence() > mark.rootGeneration()).count()
                >= GRACE_START_COUNT) {
          marks.dueRunIds.add(entry.runId());
        }
      }
    }
    // The register belongs to the location, which other policies can use under another name.
    for (SnapshotEntry entry : root.listSnapshots()) {
      SnapshotPolicy policy =
          entry.policyName() == null ? null : state.backups().policies().get(entry.policyName());
      if (policy != null && !policy.spec().repository().equals(definition.name())) {
        Optional.ofNullable(previous.findMark(entry.runId())).ifPresent(marks.all::add);
      }
    }
    return marks;
  }

  /** The state only reports a contest, so the next check repeats a failed request. */
  private void recordContest(RepositoryDefinition definition, boolean contested) {
    if (contested != getRetention().contestedRepositories().contains(definition.name())) {
      if (contested) {
        LOG.warn("{}", BackupFailures.describeContest(definition.name()));
      }
      submitRequest(
          new BackupRequest.RecordContest(definition, contested),
          Callback.createCallback(_ -> {}, _ -> {}));
    }
  }

  private List<SnapshotPolicy> listPolicies(RepositoryDefinition definition) {
    return view.getState().backups().policies().values().stream()
        .filter(policy -> policy.spec().repository().equals(definition.name()))
        .toList();
  }

  private boolean hasOwnToken(Stored stored) {
    return getRetention().isOwnToken(stored.content().token());
  }

  private static boolean isContested(Optional<Stored> stored) {
    return stored.isPresent() && stored.get().content().contested();
  }

  private RetentionState getRetention() {
    return view.getState().backups().retention();
  }

  private void submitRequest(MasterRequest request, Callback<ClusterState> callback) {
    masterClient.submitRequest(
        request, MasterClient.Completion.APPLIED_LOCALLY, REQUEST_TIMEOUT_NANOS, callback);
  }
}
