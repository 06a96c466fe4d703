package wulan.replication.shard;

import static java.util.Objects.requireNonNull;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import wulan.replication.ReadableCopies;
import wulan.replication.store.StoreApplier;
import wulan.runtime.Callback;
import wulan.runtime.ShardId;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;

/**
 * Admits searches to one copy, by the contract of {@link ReadableCopies}. Once the copy serves, a
 * search waits only for the local store, and never for another node. Data loop only.
 */
public final class SearchGate {
  /** What a gate needs of its copy. */
  interface Copy {
    /** Returns whether the applied state has this process of the copy in the in-sync set. */
    boolean isInSync();

    /** Returns null while the store is not open. */
    @Nullable StoreApplier findApplier();

    /** Tells the primary that a search waits for its term to be established. */
    void reportBlockedSearch();
  }

  private final ShardId shardId;
  private final Copy copy;
  private final Waiters waiters;

  /** The copy evaluates {@code waiters} after each change of its routing, its role or its store. */
  SearchGate(ShardId shardId, Copy copy, Waiters waiters) {
    this.shardId = shardId;
    this.copy = copy;
    this.waiters = waiters;
  }

  static WulanException createUnavailableFailure(ShardId shardId, String reason) {
    return new WulanException(
        503, "no_shard_available_action_exception", "[" + shardId + "] " + reason);
  }

  public static WulanException createNoCopyFailure(ShardId shardId) {
    return createUnavailableFailure(shardId, "has no in-sync copy on this node");
  }

  boolean isReadable() {
    StoreApplier applier = copy.findApplier();
    return applier != null
        && copy.isInSync()
        && applier.registerSearch() <= applier.getReaderSeqNo();
  }

  void awaitReadable(long deadlineNanos, Callback<Unit> callback) {
    // The primary removes a failed copy only while it knows of a request that the copy blocks.
    // Every such search is reported, because a report can be lost.
    if (copy.isInSync() && !isReadable() && !isServing()) {
      copy.reportBlockedSearch();
    }
    awaitWhileInSync(
        this::isServing,
        deadlineNanos,
        "timed out until its primary has committed the operations of earlier terms",
        callback.onResult(_ -> awaitRefresh(deadlineNanos, callback)));
  }

  private boolean isServing() {
    StoreApplier applier = copy.findApplier();
    return applier != null && applier.isServing();
  }

  private void awaitRefresh(long deadlineNanos, Callback<Unit> callback) {
    StoreApplier applier = requireNonNull(copy.findApplier());
    long seqNo = applier.registerSearch();
    boolean hadInterval = applier.hasRefreshInterval();
    awaitWhileInSync(
        () -> copy.findApplier() == applier && applier.getReaderSeqNo() >= seqNo,
        deadlineNanos,
        "timed out until the copy on this node has indexed the acknowledged writes",
        callback.onResult(
            done -> {
              // Once the index has no refresh interval, the search needs every acknowledged write.
              if (hadInterval && !applier.hasRefreshInterval()) {
                awaitRefresh(deadlineNanos, callback);
              } else {
                callback.onSuccess(done);
              }
            }));
  }

  private void awaitWhileInSync(
      BooleanSupplier condition,
      long deadlineNanos,
      String timeoutReason,
      Callback<Unit> callback) {
    waiters.awaitCondition(
        () -> !copy.isInSync() || condition.getAsBoolean(),
        deadlineNanos,
        Callback.createCallback(
            _ -> {
              if (copy.isInSync() && condition.getAsBoolean()) {
                callback.onSuccess(Unit.INSTANCE);
              } else {
                callback.onFailure(createNoCopyFailure(shardId));
              }
            },
            _ -> callback.onFailure(createUnavailableFailure(shardId, timeoutReason))));
  }
}
