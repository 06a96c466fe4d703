package wulan.replication;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.replication.ShardStore.StoreFile;
import wulan.replication.log.ShardLog;
import wulan.replication.protocol.CopyStats;
import wulan.runtime.BlockingExecutor;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.CorruptDataException;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.Rpc;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;

/**
 * Replaces a closed store by a commit of the primary. Files that are already present, whole or in
 * part, are not sent again. One instance makes one attempt. Data loop only.
 */
final class FileCopyTarget {
  static final int CHUNK_BYTES = 256 << 10;

  /** Chunks are requested ahead, so that the source's reads overlap the local writes. */
  private static final int WINDOW_CHUNKS = 8;

  private static final int MAX_CHUNK_ATTEMPTS = 3;
  private static final long LIST_TIMEOUT_NANOS = Nanos.ofSeconds(20);
  private static final long CHUNK_TIMEOUT_NANOS = Nanos.ofSeconds(5);

  private static final class Transfer {
    final StoreFile file;
    final long offset;
    final int length;
    byte @Nullable [] bytes;
    Cancellable call = () -> {};

    Transfer(StoreFile file, long offset, int length) {
      this.file = file;
      this.offset = offset;
      this.length = length;
    }
  }

  private record Remainder(StoreFile file, long offset) {}

  private final ReplicationContext context;
  private final ShardLog log;
  private final NodeIdentity source;
  private final StreamMessage.Header header;
  private final Callback<Unit> callback;
  private final long startNanos;
  private final Deque<Remainder> remainders = new ArrayDeque<>();
  private final Deque<Transfer> transfers = new ArrayDeque<>();
  private FileCopyMessages.FileList fileList = new FileCopyMessages.FileList(0, List.of());
  private ShardStoreProvider.@Nullable FileReceiver receiver;
  private long totalBytes;
  private long copiedBytes;
  private long endNanos;

  /** Whether a disk task or the WAL is in use, which must end before the attempt does. */
  private boolean diskBusy;

  private @Nullable WulanException failure;
  private boolean installed;

  FileCopyTarget(
      ReplicationContext context,
      ShardLog log,
      NodeIdentity source,
      StreamMessage.Header header,
      Callback<Unit> callback) {
    this.context = context;
    this.log = log;
    this.source = source;
    this.header = header;
    this.callback = callback;
    this.startNanos = context.scheduler.getNanos();
  }

  CopyStats.Recovery getProgress() {
    long elapsedNanos = (endNanos != 0 ? endNanos : context.scheduler.getNanos()) - startNanos;
    return new CopyStats.Recovery(source.id(), totalBytes, copiedBytes, elapsedNanos);
  }

  void startCopy() {
    context
        .recoveryLane
        .rpc()
        .callNode(
            source.address(),
            new FileCopyMessages.ListFiles(header),
            LIST_TIMEOUT_NANOS,
            Callback.createCallback(this::planTransfers, this::abortCopy));
  }

  /** Ends the attempt; the callback runs once the disk is no longer in use. */
  void abortCopy(WulanException cause) {
    if (failure == null) {
      failure = cause;
      advanceCopy();
    }
  }

  private void planTransfers(FileCopyMessages.FileList list) {
    if (failure != null) {
      return;
    }
    fileList = list;
    totalBytes = list.files().stream().mapToLong(StoreFile::length).sum();
    runOnDisk(
        () -> context.stores.openFileReceiver(header.shardId()),
        opened -> {
          receiver = opened;
          runOnDisk(
              () -> findRemainders(opened, list.files()),
              found -> {
                remainders.addAll(found);
                copiedBytes =
                    totalBytes
                        - remainders.stream()
                            .mapToLong(rest -> rest.file.length() - rest.offset)
                            .sum();
              });
        });
  }

  private static List<Remainder> findRemainders(
      ShardStoreProvider.FileReceiver receiver, List<StoreFile> files) throws IOException {
    List<Remainder> remainders = new ArrayList<>();
    for (StoreFile file : files) {
      long receivedLength = receiver.getReceivedLength(file);
      if (receivedLength < file.length()) {
        remainders.add(new Remainder(file, receivedLength));
      }
    }
    return remainders;
  }

  private void advanceCopy() {
    if (failure == null) {
      requestChunks();
    }
    if (diskBusy || endNanos != 0) {
      return;
    }
    if (failure != null || installed) {
      finishCopy();
    } else if (transfers.isEmpty()) {
      installCommit(requireNonNull(receiver));
    } else if (transfers.getFirst().bytes != null) {
      writeChunk(requireNonNull(receiver), transfers.removeFirst());
    }
  }

  private void requestChunks() {
    while (transfers.size() < WINDOW_CHUNKS && !remainders.isEmpty()) {
      Remainder rest = remainders.removeFirst();
      int length = (int) Math.min(CHUNK_BYTES, rest.file.length() - rest.offset);
      if (rest.offset + length < rest.file.length()) {
        remainders.addFirst(new Remainder(rest.file, rest.offset + length));
      }
      Transfer transfer = new Transfer(rest.file, rest.offset, length);
      transfers.add(transfer);
      context.throttle.awaitReceivePermit(length, () -> requestChunk(transfer, 1));
    }
  }

  private void requestChunk(Transfer transfer, int attempt) {
    if (failure != null) {
      return;
    }
    transfer.call =
        context
            .recoveryLane
            .rpc()
            .callNode(
                source.address(),
                new FileCopyMessages.ReadChunk(
                    header,
                    fileList.commitId(),
                    transfer.file.name(),
                    transfer.offset,
                    transfer.length),
                CHUNK_TIMEOUT_NANOS * attempt * attempt,
                Callback.createCallback(
                    chunk -> {
                      transfer.bytes = chunk.bytes();
                      advanceCopy();
                    },
                    cause -> {
                      if (cause.hasType(Rpc.TIMEOUT) && attempt < MAX_CHUNK_ATTEMPTS) {
                        requestChunk(transfer, attempt + 1);
                      } else {
                        abortCopy(cause);
                      }
                    }));
  }

  private void writeChunk(ShardStoreProvider.FileReceiver target, Transfer transfer) {
    byte[] bytes = requireNonNull(transfer.bytes);
    runOnDisk(
        () -> {
          try {
            target.writeChunk(transfer.file, transfer.offset, bytes);
            return true;
          } catch (CorruptDataException _) {
            return false;
          }
        },
        intact -> {
          if (intact) {
            copiedBytes += bytes.length;
          } else {
            reportCorruptFile(transfer.file);
          }
        });
  }

  private void reportCorruptFile(StoreFile file) {
    context
        .recoveryLane
        .network()
        .sendMessage(source.address(), new FileCopyMessages.VerifyFile(header, file.name()));
    abortCopy(
        new WulanException(
            500, StoreDriver.CORRUPT_STORE, "the received bytes fail the checksum of " + file));
  }

  /** The old log is durably discarded first, so that it is never replayed onto the new files. */
  private void installCommit(ShardStoreProvider.FileReceiver target) {
    diskBusy = true;
    List<StoreFile> files = fileList.files();
    log.resetLog(
        () ->
            runOnDisk(
                () -> {
                  target.installCommit(files);
                  return Unit.INSTANCE;
                },
                _ -> installed = true));
  }

  private <T> void runOnDisk(BlockingExecutor.Task<T> task, Consumer<T> onSuccess) {
    diskBusy = true;
    context.copyExecutor.submitTask(
        task,
        Callback.createCallback(
            result -> {
              diskBusy = false;
              onSuccess.accept(result);
              advanceCopy();
            },
            cause -> {
              diskBusy = false;
              failure = failure != null ? failure : cause;
              advanceCopy();
            }));
  }

  private void finishCopy() {
    endNanos = context.scheduler.getNanos();
    transfers.forEach(transfer -> transfer.call.cancelTask());
    transfers.clear();
    ShardStoreProvider.FileReceiver opened = receiver;
    WulanException cause = installed ? null : failure;
    context.copyExecutor.submitTask(
        () -> {
          if (opened != null) {
            opened.close();
          }
          return Unit.INSTANCE;
        },
        callback.onResult(
            _ -> {
              if (cause == null) {
                callback.onSuccess(Unit.INSTANCE);
              } else {
                callback.onFailure(cause);
              }
            }));
  }
}
