package wulan.coordinator.document;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import wulan.api.document.CopyTarget;
import wulan.api.document.WriteOptions;
import wulan.api.document.WriteOutcome;
import wulan.api.query.Query;
import wulan.api.write.WriteResult;
import wulan.coordinator.search.SearchCoordinator;
import wulan.coordinator.search.SearchRequest;
import wulan.coordinator.search.SearchedShard;
import wulan.replication.Operation;
import wulan.replication.protocol.ScanRequest;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.Nanos;
import wulan.runtime.Scheduler;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;

/**
 * Copies the tombstones of a reindex's sources, one shard at a time. It runs after the documents,
 * so that a tombstone of one source does not refuse a document of another. Single use; data loop
 * only.
 */
public final class TombstoneCopier {
  private static final int BATCH_SIZE = 5000;
  private static final long RETRY_DELAY_NANOS = Nanos.ofSeconds(1);

  private final Scheduler scheduler;
  private final SearchCoordinator searches;
  private final DocumentCoordinator documents;
  private final CopyTarget target;
  private final WriteOptions options;
  private final Deque<SearchedShard> remainingShards = new ArrayDeque<>();
  private final SearchRequest search;
  private int runningSliceCount;
  private boolean wholeIndex;
  private boolean cancelled;
  private long deletedCount;

  public TombstoneCopier(
      Scheduler scheduler,
      SearchCoordinator searches,
      DocumentCoordinator documents,
      CopyTarget target,
      WriteOptions options,
      SearchRequest search,
      int sliceCount) {
    this.search = search;
    this.runningSliceCount = sliceCount;
    this.scheduler = scheduler;
    this.searches = searches;
    this.documents = documents;
    this.target = target;
    this.options = options;
  }

  /**
   * Copies the tombstones of the shards that {@code search} reads, once the last slice calls it.
   */
  public void copyTombstones(Callback<Unit> callback) {
    if (--runningSliceCount > 0) {
      callback.onSuccess(Unit.INSTANCE);
      return;
    }
    searches.resolveShards(
        search.scope(),
        callback.onResult(
            shards -> {
              wholeIndex =
                  search.body().query() instanceof Query.MatchAll
                      && shards.stream().allMatch(shard -> shard.aliasFilter() == null)
                      && shards.stream().map(shard -> shard.index().uuid()).distinct().count() == 1;
              remainingShards.addAll(shards);
              copyNextBatch(-1, 0, callback);
            }));
  }

  /** Returns how many live documents of the destination the tombstones have deleted. */
  public long getDeletedCount() {
    return deletedCount;
  }

  public void cancelCopy() {
    cancelled = true;
  }

  private void copyNextBatch(long afterSeqNo, long waitedNanos, Callback<Unit> callback) {
    SearchedShard shard = remainingShards.peek();
    if (shard == null || cancelled) {
      callback.onSuccess(Unit.INSTANCE);
      return;
    }
    // Copying a tombstone twice has no effect, so a batch is repeated after a retryable failure.
    Consumer<WulanException> retry =
        failure -> {
          if (failure.getFailure().isRetryable() && waitedNanos < options.timeoutNanos()) {
            scheduler.scheduleTask(
                RETRY_DELAY_NANOS,
                () -> copyNextBatch(afterSeqNo, waitedNanos + RETRY_DELAY_NANOS, callback));
          } else {
            callback.onFailure(failure);
          }
        };
    documents.scanShard(
        shard.index(),
        shard.number(),
        new ScanRequest.Tombstones(afterSeqNo),
        BATCH_SIZE,
        Callback.createCallback(
            scan ->
                writeTombstones(
                    scan.operations(),
                    Callback.createCallback(
                        _ -> {
                          boolean complete = scan.scannedSeqNo() >= scan.lastSeqNo();
                          if (complete) {
                            remainingShards.remove();
                          }
                          copyNextBatch(complete ? -1 : scan.scannedSeqNo(), 0, callback);
                        },
                        retry)),
            retry));
  }

  /** A tombstone without an external version refuses no write, so it is not copied. */
  private void writeTombstones(List<Operation> tombstones, Callback<Unit> callback) {
    documents.writeDocuments(
        tombstones.stream()
            .filter(delete -> delete.externalVersion() >= 0)
            .map(
                delete ->
                    target.createTombstoneWrite(
                        delete.id(),
                        delete.routing(),
                        delete.version(),
                        delete.externalVersion(),
                        wholeIndex))
            .toList(),
        options,
        callback.onResult(
            outcomes -> {
              Failure lastFailure = null;
              for (WriteOutcome outcome : outcomes) {
                switch (outcome.result()) {
                  case WriteResult.Success success ->
                      deletedCount += success.kind() == WriteResult.Kind.DELETED ? 1 : 0;
                  case WriteResult.Failed(Failure failure) ->
                      lastFailure = CopyTarget.isTombstoneUnneeded(failure) ? lastFailure : failure;
                }
              }
              if (lastFailure == null) {
                callback.onSuccess(Unit.INSTANCE);
              } else {
                callback.onFailure(lastFailure.toException());
              }
            }));
  }
}
