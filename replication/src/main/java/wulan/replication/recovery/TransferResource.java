package wulan.replication.recovery;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.replication.ReplicationContext;
import wulan.replication.protocol.ShardFailures;
import wulan.replication.shard.Waiters;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;

/**
 * The pinned commit or the operation reader of one transfer on a primary, with the requests that
 * wait for it. As a callback, it receives the result of opening the resource. Data loop only.
 */
public final class TransferResource<R extends Closeable> implements Callback<R> {
  private static final Logger LOG = LoggerFactory.getLogger(TransferResource.class);

  /** How long a request waits before it gets {@link RecoveryMessages#PENDING}. */
  static final long PENDING_REPLY_NANOS = Nanos.ofSeconds(2);

  private final ReplicationContext context;
  private final ShardId shardId;
  private final Waiters waiters = new Waiters();
  private @Nullable R resource;
  private @Nullable WulanException failure;
  private int runningTaskCount;

  TransferResource(ReplicationContext context, ShardId shardId) {
    this.context = context;
    this.shardId = shardId;
  }

  public static WulanException createEndedFailure(ShardId shardId) {
    return ShardFailures.createNotPrimary(shardId, "the transfer has ended").toException();
  }

  @Override
  public void onSuccess(R opened) {
    resource = opened;
    updateProgress();
  }

  /** Ends the transfer: fails its requests, and closes the resource after the running tasks. */
  @Override
  public void onFailure(WulanException cause) {
    failure = failure != null ? failure : cause;
    updateProgress();
  }

  void close() {
    onFailure(createEndedFailure(shardId));
  }

  boolean isEnded() {
    return failure != null;
  }

  /** Calls back once the resource is open and {@code condition} holds, or fails as pending. */
  void awaitResource(BooleanSupplier condition, Callback<R> callback) {
    waiters.awaitCondition(
        () -> failure != null || (resource != null && condition.getAsBoolean()),
        context.scheduler.getNanos() + PENDING_REPLY_NANOS,
        callback.onResult(
            _ -> {
              if (failure != null) {
                callback.onFailure(failure);
              } else {
                callback.onSuccess(requireNonNull(resource));
              }
            }));
  }

  /** Keeps the resource open until the returned wrapper of {@code callback} is called. */
  <T> Callback<T> trackTask(Callback<T> callback) {
    runningTaskCount++;
    return Callback.createCallback(
        result -> finishTask(() -> callback.onSuccess(result)),
        cause -> finishTask(() -> callback.onFailure(cause)));
  }

  void handleTick() {
    waiters.failExpired(
        context.scheduler.getNanos(),
        () -> new Failure(503, RecoveryMessages.PENDING, "[" + shardId + "] is not ready yet"));
  }

  /** Answers the requests whose condition has become true. */
  void updateProgress() {
    waiters.completeSatisfied();
    R closed = resource;
    if (failure == null || closed == null || runningTaskCount > 0) {
      return;
    }
    resource = null;
    context.backgroundExecutor.submitTask(
        () -> {
          closed.close();
          return Unit.INSTANCE;
        },
        Callback.createCallback(
            _ -> {},
            cause ->
                LOG.debug("shard {}: cannot end a transfer: {}", shardId, cause.getMessage())));
  }

  private void finishTask(Runnable completion) {
    runningTaskCount--;
    completion.run();
    updateProgress();
  }
}
