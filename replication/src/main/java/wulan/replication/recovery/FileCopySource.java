package wulan.replication.recovery;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.store.LostDocumentException;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.ShardStore.PinnedCommit;
import wulan.engineapi.store.StoreFile;
import wulan.engineapi.store.StoreRefusedException;
import wulan.replication.ReplicationContext;
import wulan.replication.recovery.RecoveryMessages.FileList;
import wulan.replication.store.StoreDriver;
import wulan.replication.store.StoreFailures;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.ShardId;
import wulan.runtime.network.ByteChunk;

/** Serves one pinned commit of a primary to one copy, once it is admitted. Data loop only. */
final class FileCopySource implements RecoverySource.Transfer {
  private final ReplicationContext context;
  private final ShardId shardId;
  private final StoreDriver store;
  private final boolean replacesFiles;
  private final TransferResource<PinnedCommit> pin;
  private final Cancellable slot;
  private final Consumer<String> onUnreadableFile;

  /** For each requested chunk that is not yet sent, whether the throttle has granted its permit. */
  private final Map<RecoveryMessages.ReadChunk, Boolean> permits = new HashMap<>();

  /** Null before the first chunk. */
  private RecoveryThrottle.@Nullable Deadline deadline;

  /**
   * @param replacesFiles whether the target can have documents, which the file copy would delete
   * @param beforeCommit runs after the admission, before the store is committed and pinned
   * @param onUnreadableFile receives the name of a file that is unreadable or fails a checksum
   */
  FileCopySource(
      ReplicationContext context,
      ShardId shardId,
      StoreDriver store,
      boolean replacesFiles,
      Runnable beforeCommit,
      Consumer<String> onUnreadableFile) {
    this.context = context;
    this.shardId = shardId;
    this.store = store;
    this.replacesFiles = replacesFiles;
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

  /**
   * A request that waits for the throttle is answered as pending, and its retry keeps the permit.
   */
  void readChunk(RecoveryMessages.ReadChunk request, Callback<ByteChunk> reply) {
    if (permits.putIfAbsent(request, false) == null) {
      context.throttle.awaitSendPermit(
          shardId,
          request.length(),
          request.length(),
          () -> {
            permits.put(request, true);
            pin.updateProgress();
          });
    }
    pin.awaitResource(
        () -> permits.getOrDefault(request, true),
        reply.onResult(
            commit -> {
              permits.remove(request);
              updateDeadline(commit, request);
              readFile(commit, request, reply);
            }));
  }

  @Override
  public void handleTick() {
    pin.handleTick();
    if (pin.isEnded()) {
      releaseReservations();
    }
  }

  @Override
  public void close() {
    releaseReservations();
    pin.close();
  }

  private void releaseReservations() {
    slot.cancelTask();
    if (deadline != null) {
      deadline.cancelTask();
    }
  }

  /** A target requests the files in the order of their list, so at most the later ones remain. */
  private void updateDeadline(PinnedCommit commit, RecoveryMessages.ReadChunk request) {
    long remainingBytes =
        commit.listFiles().stream()
                .dropWhile(file -> !file.name().equals(request.name()))
                .mapToLong(StoreFile::length)
                .sum()
            - request.offset();
    if (deadline == null) {
      deadline = context.throttle.startDeadline(shardId, remainingBytes);
    }
    deadline.setRemainingBytes(remainingBytes - request.length());
  }

  private void pinCommit() {
    store.runTask(context.backgroundExecutor, this::pinCheckedCommit, pin);
  }

  /** Runs in a pool. The check follows the pin, which records corrupt documents as lost. */
  private PinnedCommit pinCheckedCommit(ShardStore shardStore) throws IOException {
    PinnedCommit commit = shardStore.pinLastCommit();
    try {
      if (replacesFiles) {
        LostDocumentException.checkNoIds(shardStore.listLostDocuments());
      }
      return commit;
    } catch (LostDocumentException exception) {
      commit.close();
      throw new StoreRefusedException(
          "the target keeps its files, which can have an intact version of a lost document: "
              + exception.getMessage());
    } catch (IOException | RuntimeException exception) {
      commit.close();
      throw exception;
    }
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
