package wulan.replication;

import java.util.function.Consumer;
import wulan.replication.RecoveryMessages.FileList;
import wulan.replication.ShardStore.PinnedCommit;
import wulan.runtime.ByteChunk;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.ShardId;

/** Serves one pinned commit of a primary to one copy, once it is admitted. Data loop only. */
final class FileCopySource implements RecoverySource.Transfer {
  private final ReplicationContext context;
  private final StoreDriver store;
  private final TransferResource<PinnedCommit> pin;
  private final Cancellable slot;
  private final Consumer<String> onUnreadableFile;

  /**
   * @param beforeCommit runs after the admission, before the store is committed and pinned
   * @param onUnreadableFile receives the name of a file that is unreadable or fails a checksum
   */
  FileCopySource(
      ReplicationContext context,
      ShardId shardId,
      StoreDriver store,
      Runnable beforeCommit,
      Consumer<String> onUnreadableFile) {
    this.context = context;
    this.store = store;
    this.onUnreadableFile = onUnreadableFile;
    this.pin = new TransferResource<>(context, shardId);
    this.slot =
        context.fileCopies.outgoing.requestSlot(
            () -> {
              beforeCommit.run();
              store.awaitFlush(pin.onResult(_ -> pinCommit()));
            });
  }

  void listFiles(Callback<FileList> reply) {
    context.fileCopies.admitWaiting();
    pin.awaitResource(
        () -> true, reply.onResult(commit -> reply.onSuccess(new FileList(commit.listFiles()))));
  }

  void readChunk(RecoveryMessages.ReadChunk request, Callback<ByteChunk> reply) {
    context.throttle.awaitSendPermit(
        request.length(),
        () ->
            pin.awaitResource(
                () -> true, reply.onResult(commit -> readFile(commit, request, reply))));
  }

  @Override
  public void handleTick() {
    pin.handleTick();
    if (pin.isEnded()) {
      slot.cancelTask();
    }
  }

  @Override
  public void close() {
    slot.cancelTask();
    pin.close();
  }

  private void pinCommit() {
    store.runTask(context.backgroundExecutor, ShardStore::pinLastCommit, pin);
  }

  /** A failed read does not fail the primary. The store decides that when it verifies the file. */
  private void readFile(
      PinnedCommit commit, RecoveryMessages.ReadChunk request, Callback<ByteChunk> reply) {
    context.copyExecutor.submitTask(
        StoreFailures.classifyFailures(
            () -> commit.readFile(request.name(), request.offset(), request.length())),
        pin.trackTask(
            Callback.createCallback(
                reply::onSuccess,
                failure -> {
                  onUnreadableFile.accept(request.name());
                  reply.onFailure(failure);
                })));
  }
}
