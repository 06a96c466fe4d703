package wulan.replication.recovery;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ShardStore;
import wulan.replication.ReplicationContext;
import wulan.replication.group.StreamMessage;
import wulan.replication.recovery.RecoveryMessages.ChangeBatch;
import wulan.replication.recovery.RecoveryMessages.ChangeRange;
import wulan.replication.store.StoreFailures;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.WulanException;
import wulan.runtime.disk.Disk;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexState;

/**
 * Applies the primary's changes to a store that has committed its whole committed log. Only the
 * commit after the last batch advances the store, so an attempt that ends earlier leaves it
 * unchanged. Data loop only.
 */
public final class CatchUpTarget extends RecoveryTarget {
  private static final long STATE_TIMEOUT_NANOS = Nanos.ofSeconds(30);

  /** About the most that a store writes at once for its applied operations and the next batch. */
  private static final long MAX_UNWRITTEN_BYTES = 32 << 20;

  private final ShardStore store;
  private @Nullable ChangeRange range;
  private @Nullable IndexMetadata index;

  /** The batch that waits for the disk. The next one is requested when it is taken. */
  private @Nullable ChangeBatch receivedBatch;

  private long nextBatchIndex;
  private Cancellable slot = () -> {};

  /** Takes ownership of the open {@code store}. */
  public CatchUpTarget(
      ReplicationContext context,
      ShardStore store,
      NodeIdentity source,
      StreamMessage.Header header,
      Consumer<Outcome> onEnd) {
    super(context, source, header, onEnd);
    this.store = store;
  }

  @Override
  public void startRecovery() {
    slot = context.fileCopies.incomingCatchUps.requestSlot(this::openChanges);
    context.fileCopies.admitWaiting();
  }

  @Override
  void releaseReservations() {
    slot.cancelTask();
    context.fileCopies.admitWaiting();
  }

  private void openChanges() {
    callSource(
        new RecoveryMessages.OpenChanges(header, store.getLastCommit().seqNo()),
        Callback.createCallback(this::awaitMapping, this::handleSourceFailure));
  }

  @Override
  void startNextTask() {
    ChangeBatch batch = receivedBatch;
    if (batch == null) {
      return;
    }
    receivedBatch = null;
    List<Operation> operations = batch.operations();
    if (operations.isEmpty()) {
      releaseReservations();
      commitChanges(requireNonNull(range));
      return;
    }
    IndexMetadata batchIndex = requireNonNull(index);
    runOnDisk(
        () -> {
          store.applyCatchUp(batchIndex, operations);
          return context.disk.getUsage();
        },
        usage -> {
          copiedBytes += batch.bytes();
          checkFreeSpace(usage);
        });
    context.throttle.awaitReceivePermit(
        header.shardId(), batch.bytes(), batch.throttledBytes(), this::requestBatch);
  }

  @Override
  void closeResources(Outcome ended) throws IOException {
    if (!(ended instanceof CaughtUp)) {
      store.close();
    }
  }

  /**
   * The files of the last commit stay until the catch-up ends, but a file copy can replace them. So
   * a catch-up ends before it takes the node to the flood stage, which would stop other shards.
   */
  private void checkFreeSpace(Disk.Usage usage) {
    long availableBytes = context.fileCopies.computeAvailableBytes(usage);
    if (availableBytes < Math.min(copiedBytes, MAX_UNWRITTEN_BYTES)) {
      endRecovery(
          new NeedsFiles(
              "%d bytes are available below the flood-stage watermark after %d bytes of changes"
                  .formatted(Math.max(0, availableBytes), copiedBytes)));
    }
  }

  private void handleSourceFailure(WulanException cause) {
    endRecovery(
        cause.hasType(StoreFailures.REFUSED)
            ? new NeedsFiles(cause.getFailure().reason())
            : new Interrupted(cause));
  }

  private void awaitMapping(ChangeRange opened) {
    range = opened;
    context.clusterView.awaitState(
        state -> state.version() >= opened.stateVersion(),
        STATE_TIMEOUT_NANOS,
        Callback.createCallback(
            state -> {
              IndexState current = state.getIndex(header.shardId().index());
              if (current != null) { // Otherwise the same state aborts this attempt.
                index = current.metadata();
                requestBatch();
              }
            },
            this::abortRecovery));
  }

  private void requestBatch() {
    if (nextBatchIndex == 0 && context.diskMonitor.isAtFloodStage()) {
      abortRecovery(StoreFailures.createRefusal("the disk is at the flood stage"));
      return;
    }
    callSource(
        new RecoveryMessages.ReadChanges(header, nextBatchIndex++),
        Callback.createCallback(
            batch -> {
              receivedBatch = batch;
              totalBytes += batch.bytes();
              advanceRecovery();
            },
            this::handleSourceFailure));
  }

  private void commitChanges(ChangeRange received) {
    runOnDisk(
        () -> store.commitCatchUp(received.lastSeqNo(), received.terms().toMetadata()),
        commit -> endRecovery(new CaughtUp(store, commit.seqNo(), received.terms())));
  }
}
