package wulan.replication.write;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import wulan.api.write.RefreshPolicy;
import wulan.api.write.WriteResult;
import wulan.replication.ReplicationContext;
import wulan.replication.group.ReplicationGroup;
import wulan.replication.protocol.RequiredCopies;
import wulan.replication.protocol.ShardFailures;
import wulan.replication.protocol.WriteResponse;
import wulan.replication.store.StoreDriver;
import wulan.runtime.Callback;
import wulan.runtime.Unit;

/**
 * Holds back the results of a primary's writes until they are committed, visible to every later
 * search, refreshed if the client asked for that, and on as many copies as it requires. Data loop
 * only.
 */
final class WriteAcknowledger {
  private final ReplicationContext context;
  private final ReplicationGroup group;
  private final StoreDriver store;
  private final WriteAdmission admission;
  private final BiConsumer<PendingWrite, WriteResponse.Outcome> onOutcome;

  WriteAcknowledger(
      ReplicationContext context,
      ReplicationGroup group,
      StoreDriver store,
      WriteAdmission admission,
      BiConsumer<PendingWrite, WriteResponse.Outcome> onOutcome) {
    this.context = context;
    this.group = group;
    this.store = store;
    this.admission = admission;
    this.onOutcome = onOutcome;
  }

  /**
   * Answers a write that has all of its results. They were resolved against uncommitted operations,
   * so they wait for the whole log. The commit of a new operation also confirms the term; a batch
   * without one {@code needsBarrier}.
   */
  void acknowledgeWrite(PendingWrite write, boolean needsBarrier) {
    long seqNo = group.log.getLastSeqNo();
    long barrier = needsBarrier ? group.startBarrier() : 0;
    group.awaitCondition(
        () -> group.isAcknowledged(seqNo) && (barrier == 0 || group.isConfirmed(barrier)),
        write.call.deadlineNanos,
        continueWith(write, () -> awaitRefresh(write, seqNo)));
  }

  boolean hasRequiredCopies(PendingWrite write) {
    return group.inSync.countInSyncCopies() >= getRequiredCount(write);
  }

  String describeShortage(PendingWrite write) {
    return RequiredCopies.describeShortage(
        getRequiredCount(write), group.inSync.countInSyncCopies());
  }

  void completeAsUnknown(PendingWrite write, String reason) {
    onOutcome.accept(
        write,
        new WriteResponse.Unknown(ShardFailures.createUnknownOutcome(group.shardId, reason)));
  }

  /**
   * Waits for the removed copies, and for a requested refresh. A {@code wait_for} that reaches its
   * deadline, as with refreshes disabled, forces a refresh.
   */
  private void awaitRefresh(PendingWrite write, long seqNo) {
    if (write.call.refresh == RefreshPolicy.NONE && !group.needsFencing()) {
      awaitRequiredCopies(write);
      return;
    }
    // The wait can take seconds, in which only the results take memory.
    admission.releaseBytes(write, write.releaseItems());
    if (write.call.refresh == RefreshPolicy.NONE) {
      group.awaitFencing(
          write.call.deadlineNanos, continueWith(write, () -> awaitRequiredCopies(write)));
      return;
    }
    Runnable forceRefresh =
        () ->
            group.awaitRefresh(
                seqNo, true, Long.MAX_VALUE, continueWith(write, () -> awaitRequiredCopies(write)));
    if (write.call.refresh == RefreshPolicy.IMMEDIATE) {
      forceRefresh.run();
      return;
    }
    long nowNanos = context.scheduler.getNanos();
    group.awaitRefresh(
        seqNo,
        false,
        nowNanos + (write.call.deadlineNanos - nowNanos) * 9 / 10,
        Callback.createCallback(_ -> awaitRequiredCopies(write), _ -> forceRefresh.run()));
  }

  /**
   * Applies to results that wrote nothing too. Otherwise a client that repeats a write of unknown
   * outcome would take the no-op or the conflict as proof of a write that too few disks hold.
   */
  private void awaitRequiredCopies(PendingWrite write) {
    if (hasRequiredCopies(write)) {
      onOutcome.accept(write, createCompleted(write));
      return;
    }
    group.awaitCondition(
        () -> hasRequiredCopies(write),
        write.call.deadlineNanos,
        Callback.createCallback(
            _ -> onOutcome.accept(write, createCompleted(write)),
            _ -> completeAsUnknown(write, describeShortage(write))));
  }

  private int getRequiredCount(PendingWrite write) {
    return RequiredCopies.resolveCount(write.call.requiredCopyCount, store.getIndex());
  }

  private Callback<Unit> continueWith(PendingWrite write, Runnable nextStep) {
    return Callback.createCallback(
        _ -> nextStep.run(), failure -> completeAsUnknown(write, failure.getFailure().reason()));
  }

  private WriteResponse.Completed createCompleted(PendingWrite write) {
    int successfulCount = group.inSync.countInSyncCopies();
    int totalCount = Math.max(successfulCount, store.getIndex().replicaCount() + 1);
    List<WriteResult> results = new ArrayList<>(write.knownResults.length);
    for (WriteResult known : write.knownResults) {
      results.add(
          known instanceof WriteResult.Success result && result.kind() != WriteResult.Kind.NOOP
              ? new WriteResult.Success(
                  result.kind(),
                  result.version(),
                  result.seqNo(),
                  result.primaryTerm(),
                  totalCount,
                  successfulCount,
                  result.source())
              : requireNonNull(known));
    }
    return new WriteResponse.Completed(results);
  }
}
