package wulan.replication.recovery;

import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.store.ShardStore;
import wulan.replication.ReplicationContext;
import wulan.replication.group.StreamMessage;
import wulan.replication.log.TermHistory;
import wulan.replication.protocol.CopyStats;
import wulan.replication.store.StoreFailures;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;
import wulan.runtime.network.Rpc;
import wulan.runtime.task.BlockingExecutor;

/**
 * One attempt of a copy to pull data from its primary. It runs one disk task at a time, and reports
 * its outcome only after the last one has ended. Data loop only.
 */
public abstract class RecoveryTarget {
  private static final int MAX_CALL_ATTEMPTS = 3;
  private static final long CALL_TIMEOUT_NANOS =
      TransferResource.PENDING_REPLY_NANOS + Nanos.ofSeconds(3);

  /** How an attempt has ended. The store is closed, except in {@link CaughtUp}. */
  public sealed interface Outcome {}

  /** The open {@code store} has committed the primary's changes up to {@code seqNo}. */
  public record CaughtUp(ShardStore store, long seqNo, TermHistory terms) implements Outcome {}

  /** The primary's commit has replaced the store. */
  public record Installed() implements Outcome {}

  /** The primary cannot supply the changes, so the copy must receive files. */
  public record NeedsFiles(String reason) implements Outcome {}

  /** The source or the network has failed, or the attempt must wait. The copy tries again. */
  public record Interrupted(WulanException cause) implements Outcome {}

  /** This node's store or disk has failed. */
  public record StoreFailed(WulanException cause) implements Outcome {}

  final ReplicationContext context;
  final NodeIdentity source;
  public final StreamMessage.Header header;

  long totalBytes;
  long copiedBytes;

  private final Consumer<Outcome> onEnd;
  private final long startNanos;
  private long endNanos;
  private @Nullable Outcome outcome;

  /** Whether a disk task or the WAL is in use, which must end before the attempt does. */
  private boolean diskInUse;

  RecoveryTarget(
      ReplicationContext context,
      NodeIdentity source,
      StreamMessage.Header header,
      Consumer<Outcome> onEnd) {
    this.context = context;
    this.source = source;
    this.header = header;
    this.onEnd = onEnd;
    this.startNanos = context.scheduler.getNanos();
  }

  public abstract void startRecovery();

  /** Starts the next disk task if there is one. Called whenever the disk is not in use. */
  abstract void startNextTask();

  /** Frees what the attempt holds on the loop. Called once, after the last disk task. */
  void releaseReservations() {}

  /** Closes what the attempt has opened, unless {@code ended} passes it on. Runs in a pool. */
  abstract void closeResources(Outcome ended) throws IOException;

  public final CopyStats.Recovery getProgress() {
    long elapsedNanos = (endNanos != 0 ? endNanos : context.scheduler.getNanos()) - startNanos;
    return new CopyStats.Recovery(source.id(), totalBytes, copiedBytes, elapsedNanos);
  }

  public final boolean isEnding() {
    return outcome != null;
  }

  /** Ends the attempt once the disk is no longer in use. The first outcome is the one reported. */
  final void endRecovery(Outcome newOutcome) {
    outcome = outcome != null ? outcome : newOutcome;
    advanceRecovery();
  }

  public final void abortRecovery(WulanException cause) {
    endRecovery(new Interrupted(cause));
  }

  /**
   * Sends {@code request} again for as long as the source reports it as pending, and a few times if
   * it is lost. Calls back only if the attempt is still running.
   */
  final <R extends Message> void callSource(Request<R> request, Callback<R> callback) {
    callSource(request, 1, callback);
  }

  /** Like {@link #callSource(Request, Callback)}, but a failure aborts the attempt. */
  final <R extends Message> void callSourceOrAbort(Request<R> request, Consumer<R> onResponse) {
    callSource(request, Callback.createCallback(onResponse, this::abortRecovery));
  }

  /** Runs {@code task} in the copy pool. A failure ends the attempt. */
  final <T> void runOnDisk(BlockingExecutor.Task<T> task, Consumer<T> onSuccess) {
    runOnDiskAfter(Runnable::run, task, onSuccess);
  }

  /** Like {@link #runOnDisk}, once {@code preparation} has run the action that it is given. */
  final <T> void runOnDiskAfter(
      Consumer<Runnable> preparation, BlockingExecutor.Task<T> task, Consumer<T> onSuccess) {
    diskInUse = true;
    preparation.accept(
        () ->
            context.copyExecutor.submitTask(
                StoreFailures.classifyFailures(task),
                Callback.createCallback(
                    result -> {
                      diskInUse = false;
                      if (!isEnding()) {
                        onSuccess.accept(result);
                      }
                      advanceRecovery();
                    },
                    cause -> {
                      diskInUse = false;
                      endRecovery(new StoreFailed(cause));
                    })));
  }

  final void advanceRecovery() {
    if (diskInUse || endNanos != 0) {
      return;
    }
    Outcome ended = outcome;
    if (ended == null) {
      startNextTask();
      return;
    }
    endNanos = context.scheduler.getNanos();
    releaseReservations();
    context.copyExecutor.submitTask(
        () -> {
          closeResources(ended);
          return Unit.INSTANCE;
        },
        Callback.createCallback(_ -> onEnd.accept(ended), _ -> onEnd.accept(ended)));
  }

  private static boolean isLost(WulanException cause) {
    return cause.hasType(Rpc.TIMEOUT) || cause.hasType(Rpc.DISCONNECTED);
  }

  private <R extends Message> void callSource(
      Request<R> request, int attempt, Callback<R> callback) {
    if (isEnding()) {
      return;
    }
    context
        .recoveryLane
        .rpc()
        .callNode(
            source.address(),
            request,
            CALL_TIMEOUT_NANOS * attempt * attempt,
            Callback.createCallback(
                response -> {
                  if (!isEnding()) {
                    callback.onSuccess(response);
                  }
                },
                cause -> {
                  if (cause.hasType(RecoveryMessages.PENDING)) {
                    callSource(request, 1, callback);
                  } else if (isLost(cause) && attempt < MAX_CALL_ATTEMPTS) {
                    callSource(request, attempt + 1, callback);
                  } else if (!isEnding()) {
                    callback.onFailure(cause);
                  }
                }));
  }
}
