package wulan.snapshot.service;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.Nanos;
import wulan.runtime.NodeRuntime;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.runtime.disk.CorruptDataException;
import wulan.runtime.network.Lane;
import wulan.runtime.task.BlockingExecutor;
import wulan.runtime.task.Scheduler;
import wulan.snapshot.repository.BlobStore;
import wulan.snapshot.repository.Repository;
import wulan.snapshot.repository.RepositorySweep;
import wulan.snapshot.repository.RepositoryUnavailableException;
import wulan.snapshot.repository.SnapshotEntry;
import wulan.state.ClusterView;
import wulan.state.backup.BackupFailures;
import wulan.state.backup.RepositoryDefinition;
import wulan.state.job.Job;

/** Runs the blocking work on repositories in a pool. Data loop only. */
public final class RepositoryClient {
  /** The type of the failure to verify bytes of a repository or of a store. */
  static final String CORRUPT_DATA = "corrupt_index_exception";

  /** The detail that marks a failure after which the same call can succeed. */
  private static final String TRANSIENT_KEY = "transient";

  /** The type of the failure of a change that must wait for the state lease. */
  private static final String LEASE_LAPSED = "lease_lapsed_exception";

  private static final long LEASE_TIMEOUT_NANOS = Nanos.ofSeconds(30);

  /** The indices that one sweep lists and deletes at a time. */
  private static final int SWEEP_TASK_COUNT = 3;

  /** Blocking work on a repository. */
  public interface Task<T> {
    T runTask(Repository repository) throws IOException;
  }

  private final NodeRuntime runtime;
  private final ClusterView view;
  private final BlobStore.Factory stores;
  private final BlockingExecutor executor;
  private final Scheduler scheduler;

  /** Each repository has its own threads, so that a stalled one delays no other. */
  private final Map<RepositoryDefinition, RepositoryQueue> queues;

  /** Throws before a task changes a repository that its client may no longer change. */
  private final Runnable changeCheck;

  public RepositoryClient(NodeRuntime runtime, ClusterView view, BlobStore.Factory stores) {
    this.view = view;
    this.runtime = runtime;
    this.stores = stores;
    scheduler = runtime.getLane(Lane.Kind.DATA).scheduler();
    executor = runtime.getExecutor(NodeRuntime.Pool.REPOSITORY, scheduler);
    queues = new HashMap<>();
    changeCheck = () -> {};
  }

  private RepositoryClient(RepositoryClient original, Job.CredentialId credential) {
    runtime = original.runtime;
    view = original.view;
    stores = original.stores;
    scheduler = original.scheduler;
    executor = original.executor;
    queues = original.queues;
    changeCheck =
        () -> {
          // A lease covers the states that are read after it.
          boolean hasLease = original.view.hasLease();
          credential.checkExists(original.view.getState());
          if (!hasLease) {
            throw new WulanException(503, LEASE_LAPSED, "this node has no state lease");
          }
        };
  }

  /**
   * Returns a client whose tasks change nothing once {@code credential} is deleted. They must be
   * safe to repeat, because one that finds no state lease runs again after its renewal.
   */
  public RepositoryClient bindCredential(Job.@Nullable CredentialId credential) {
    return credential == null ? this : new RepositoryClient(this, credential);
  }

  /**
   * Runs {@code task}. An {@link IOException} becomes a failure that names the repository, and so
   * does a call that stalls.
   */
  public <T> void runTask(RepositoryDefinition definition, Task<T> task, Callback<T> callback) {
    submitTask(definition, task, false, callback);
  }

  /**
   * As {@link #runTask}, for a step of a transfer. It has no timeout, because it owns the buffers
   * of the transfer until it returns.
   */
  <T> void runTransferTask(RepositoryDefinition definition, Task<T> task, Callback<T> callback) {
    submitTask(definition, task, true, callback);
  }

  /** Runs {@code task} in the threads of a repository whose store need not open. */
  <T> void runWithoutStore(
      RepositoryDefinition definition, BlockingExecutor.Task<T> task, Callback<T> callback) {
    getQueue(definition).submitTask(task, new AtomicLong(), true, callback);
  }

  private RepositoryQueue getQueue(RepositoryDefinition definition) {
    return queues.computeIfAbsent(
        definition,
        _ ->
            new RepositoryQueue(
                definition.name(), scheduler, executor, () -> queues.remove(definition)));
  }

  private <T> void submitTask(
      RepositoryDefinition definition, Task<T> task, boolean transfer, Callback<T> callback) {
    int formatVersion = runtime.getFormat().getVersion();
    AtomicLong callCount = new AtomicLong();
    getQueue(definition)
        .submitTask(
            () -> {
              try {
                BlobStore store =
                    new MonitoredBlobStore(openStore(definition), callCount, changeCheck);
                return task.runTask(new Repository(definition, store, formatVersion));
              } catch (IOException exception) {
                String reason = "[" + definition.name() + "] " + describeException(exception);
                throw switch (exception) {
                  case RepositoryUnavailableException _ -> createTransientFailure(reason);
                  case CorruptDataException _ -> new WulanException(500, CORRUPT_DATA, reason);
                  default -> new WulanException(500, BackupFailures.REPOSITORY, reason);
                };
              }
            },
            callCount,
            !transfer,
            Callback.createCallback(
                callback::onSuccess,
                failure -> {
                  if (failure.hasType(LEASE_LAPSED)) {
                    view.awaitLease(
                        LEASE_TIMEOUT_NANOS,
                        callback.onResult(_ -> submitTask(definition, task, transfer, callback)));
                  } else {
                    callback.onFailure(failure);
                  }
                }));
  }

  static WulanException createTransientFailure(String reason) {
    return new Failure(500, BackupFailures.REPOSITORY, reason)
        .withDetail(TRANSIENT_KEY, "true")
        .toException();
  }

  /**
   * Returns whether {@code failure} is an outage or a stall, and not an error such as a full disk.
   */
  static boolean isTransient(WulanException failure) {
    return failure.getFailure().details().containsKey(TRANSIENT_KEY);
  }

  private BlobStore openStore(RepositoryDefinition definition) throws IOException {
    try {
      return stores.openStore(definition);
    } catch (IOException exception) {
      throw new RepositoryUnavailableException(exception);
    }
  }

  /** Runs {@code task} for its effect. */
  void runAction(RepositoryDefinition definition, Action action, Callback<Unit> callback) {
    runTask(
        definition,
        repository -> {
          action.runAction(repository);
          return Unit.INSTANCE;
        },
        callback);
  }

  /** A {@link Task} without a result. */
  interface Action {
    void runAction(Repository repository) throws IOException;
  }

  /** Closes {@code resource} in the pool. */
  void closeResource(Closeable resource, Runnable onClosed) {
    executor.submitTask(
        () -> {
          resource.close();
          return Unit.INSTANCE;
        },
        Callback.createCallback(_ -> onClosed.run(), _ -> onClosed.run()));
  }

  /**
   * Deletes the blobs of the dropped snapshots, and with {@code all} also those of failed ones. An
   * index that cannot be swept does not stop the others.
   */
  public void sweepRepository(
      RepositoryDefinition definition, boolean all, Callback<RepositorySweep> callback) {
    runTask(
        definition,
        RepositorySweep::new,
        callback.onResult(
            sweep -> {
              List<SnapshotEntry.Index> indices = sweep.listIndices(all);
              List<Action> actions =
                  indices.stream().<Action>map(index -> _ -> sweep.sweepIndex(index)).toList();
              runActions(
                  definition,
                  actions,
                  SWEEP_TASK_COUNT,
                  callback.onResult(
                      _ ->
                          runAction(
                              definition,
                              _ -> sweep.finishSweep(),
                              callback.onResult(_ -> callback.onSuccess(sweep)))));
            }));
  }

  /**
   * Runs all of {@code actions}, {@code concurrency} at a time, and passes on the first failure.
   */
  void runActions(
      RepositoryDefinition definition,
      List<Action> actions,
      int concurrency,
      Callback<Unit> callback) {
    new Object() {
      int startedCount;
      int endedCount;
      @Nullable WulanException firstFailure;

      void advanceActions() {
        while (startedCount < actions.size() && startedCount - endedCount < concurrency) {
          runAction(
              definition,
              actions.get(startedCount++),
              Callback.createCallback(_ -> endAction(null), this::endAction));
        }
        if (endedCount == actions.size() && firstFailure != null) {
          callback.onFailure(firstFailure);
        } else if (endedCount == actions.size()) {
          callback.onSuccess(Unit.INSTANCE);
        }
      }

      void endAction(@Nullable WulanException failure) {
        firstFailure = firstFailure != null ? firstFailure : failure;
        endedCount++;
        advanceActions();
      }
    }.advanceActions();
  }

  static String describeException(IOException exception) {
    return switch (exception) {
      case RepositoryUnavailableException _
          when exception.getCause() instanceof IOException cause ->
          describeException(cause);
      case NoSuchFileException missing -> "[" + missing.getFile() + "] is missing";
      case FileSystemException _ -> exception.toString();
      default -> String.valueOf(exception.getMessage());
    };
  }
}
