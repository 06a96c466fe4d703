package wulan.replication.recovery;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.store.ShardStoreProvider.FileReceiver;
import wulan.engineapi.store.ShardStoreProvider.StoreSummary;
import wulan.engineapi.store.StoreFile;
import wulan.replication.ReplicationContext;
import wulan.replication.group.StreamMessage;
import wulan.replication.log.ShardLog;
import wulan.replication.store.FileRetention;
import wulan.replication.store.StoreFailures;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.runtime.disk.CorruptDataException;
import wulan.runtime.disk.Disk;
import wulan.runtime.network.ByteChunk;

/**
 * Replaces a closed store by a commit of the primary, once it has a slot and the disk space. Files
 * that are already present, whole or in part, are not sent again. The caller has the evidence that
 * the verified new files may replace the old store. To delete it before they have arrived takes the
 * evidence of {@link FileRetention#mayDiscardFiles}. Data loop only.
 */
public final class FileCopyTarget extends RecoveryTarget {
  /** Chunks are requested ahead, so that the source's reads overlap the local writes. */
  private static final int WINDOW_CHUNKS = 2;

  private static final int INITIAL_CHUNK_BYTES = 256 << 10;

  /** Chunks grow while they arrive within this time, which is far below the timeout of a call. */
  private static final long FAST_REPLY_NANOS = Nanos.ofMillis(500);

  private static final long EVIDENCE_POLL_NANOS = Nanos.ofMillis(100);

  /** After this many polls without evidence, the attempt leaves its slots to other file copies. */
  private static final int MAX_EVIDENCE_POLL_COUNT = 50;

  private static final class Transfer {
    final StoreFile file;
    final long offset;
    final int length;
    @Nullable ByteChunk chunk;

    Transfer(StoreFile file, long offset, int length) {
      this.file = file;
      this.offset = offset;
      this.length = length;
    }
  }

  private record Remainder(StoreFile file, long offset) {}

  /** What must be received, and the space that the disk has for it. */
  private record Plan(List<Remainder> remainders, long oldStoreBytes, Disk.Usage usage) {}

  private final ShardLog log;
  private final FileRetention retention;
  private final Deque<Remainder> remainders = new ArrayDeque<>();
  private final Deque<Transfer> transfers = new ArrayDeque<>();
  private Cancellable slot = () -> {};
  private List<StoreFile> files = List.of();
  private int maxChunkBytes = INITIAL_CHUNK_BYTES;

  /** Assigned by a disk task. Those run one at a time, and the loop reads it between them. */
  private @Nullable FileReceiver receiver;

  /** Null until the disk space for the remainders is reserved. */
  private RecoveryThrottle.@Nullable Deadline deadline;

  public FileCopyTarget(
      ReplicationContext context,
      ShardLog log,
      FileRetention retention,
      NodeIdentity source,
      StreamMessage.Header header,
      Consumer<Outcome> onEnd) {
    super(context, source, header, onEnd);
    this.log = log;
    this.retention = retention;
  }

  @Override
  public void startRecovery() {
    slot =
        context.fileCopies.incoming.requestSlot(
            () -> callSourceOrAbort(new RecoveryMessages.ListFiles(header), this::planTransfers));
    context.fileCopies.admitWaiting();
  }

  @Override
  void startNextTask() {
    if (deadline == null) {
      return;
    }
    if (transfers.isEmpty()) {
      installCommit(requireNonNull(receiver));
    } else if (transfers.getFirst().chunk != null) {
      writeChunk(requireNonNull(receiver), transfers.removeFirst());
      requestChunks();
    }
  }

  @Override
  void releaseReservations() {
    slot.cancelTask();
    if (deadline != null) {
      deadline.cancelTask();
      context.fileCopies.addReservedBytes(copiedBytes - totalBytes);
    }
    transfers.clear();
  }

  @Override
  void closeResources(Outcome ended) throws IOException {
    closeReceiver();
  }

  private void planTransfers(RecoveryMessages.FileList list) {
    files = list.files();
    totalBytes = files.stream().mapToLong(StoreFile::length).sum();
    runOnDisk(this::createPlan, this::reserveSpace);
  }

  /** Runs in a pool. */
  private Plan createPlan() throws IOException {
    context.stores.deleteReceivedFiles(header.shardId(), files);
    StoreSummary oldStore = context.stores.describeStore(header.shardId());
    receiver = context.stores.openFileReceiver(header.shardId());
    List<Remainder> missing = new ArrayList<>();
    for (StoreFile file : files) {
      long receivedLength = receiver.getReceivedLength(file);
      if (receivedLength < file.length()) {
        missing.add(new Remainder(file, receivedLength));
      }
    }
    return new Plan(missing, oldStore == null ? 0 : oldStore.sizeBytes(), context.disk.getUsage());
  }

  private void reserveSpace(Plan plan) {
    long missingBytes =
        plan.remainders.stream().mapToLong(rest -> rest.file.length() - rest.offset).sum();
    long availableBytes = context.fileCopies.computeAvailableBytes(plan.usage);
    copiedBytes = totalBytes - missingBytes;
    if (missingBytes <= availableBytes) {
      deadline = context.throttle.startDeadline(header.shardId(), missingBytes);
      context.fileCopies.addReservedBytes(missingBytes);
      remainders.addAll(plan.remainders);
      requestChunks();
    } else if (plan.oldStoreBytes > 0 && totalBytes <= availableBytes + plan.oldStoreBytes) {
      awaitEvidence(0);
    } else {
      WulanException refusal =
          StoreFailures.createRefusal(
              "the file copy needs %d bytes, but %d are available below the flood-stage watermark"
                  .formatted(missingBytes, Math.max(0, availableBytes)));
      // Another file copy frees its old store when it ends. Otherwise the master must choose again.
      endRecovery(
          context.fileCopies.getReservedBytes() > 0
              ? new Interrupted(refusal)
              : new StoreFailed(refusal));
    }
  }

  /** The primary verifies its files first, because the old ones can have what is corrupt there. */
  private void awaitEvidence(int pollCount) {
    if (isEnding()) {
      return;
    }
    if (retention.mayDiscardFiles(true)) {
      discardOldStore();
    } else if (pollCount < MAX_EVIDENCE_POLL_COUNT) {
      context.scheduler.scheduleTask(EVIDENCE_POLL_NANOS, () -> awaitEvidence(pollCount + 1));
    } else {
      abortRecovery(
          StoreFailures.createRefusal(
              "the target keeps its files, beside which the new ones do not fit, until the primary"
                  + " has verified that its own are intact"));
    }
  }

  /** Makes room for the new files, which do not fit beside the old ones. */
  private void discardOldStore() {
    runOnDiskAfter(
        log::resetLog,
        () -> {
          closeReceiver();
          context.stores.deleteStore(header.shardId());
          return createPlan();
        },
        this::reserveSpace);
  }

  private void requestChunks() {
    while (transfers.size() < WINDOW_CHUNKS && !remainders.isEmpty()) {
      Remainder rest = remainders.removeFirst();
      int length =
          (int)
              Math.min(
                  Math.min(maxChunkBytes, context.throttle.getChunkBytes()),
                  rest.file.length() - rest.offset);
      if (rest.offset + length < rest.file.length()) {
        remainders.addFirst(new Remainder(rest.file, rest.offset + length));
      }
      Transfer transfer = new Transfer(rest.file, rest.offset, length);
      transfers.add(transfer);
      context.throttle.awaitReceivePermit(
          header.shardId(), length, length, () -> requestChunk(transfer));
    }
  }

  private void requestChunk(Transfer transfer) {
    long startNanos = context.scheduler.getNanos();
    callSourceOrAbort(
        new RecoveryMessages.ReadChunk(
            header, transfer.file.name(), transfer.offset, transfer.length),
        chunk -> {
          transfer.chunk = chunk;
          if (context.scheduler.getNanos() - startNanos > FAST_REPLY_NANOS) {
            maxChunkBytes = Math.max(INITIAL_CHUNK_BYTES, maxChunkBytes / 2);
          } else if (transfer.length == maxChunkBytes) {
            maxChunkBytes = Math.min(ByteChunk.MAX_BYTES, 2 * maxChunkBytes);
          }
          advanceRecovery();
        });
  }

  private void writeChunk(FileReceiver target, Transfer transfer) {
    ByteChunk chunk = requireNonNull(transfer.chunk);
    runOnDisk(
        () -> {
          try {
            target.writeChunk(transfer.file, transfer.offset, chunk.bytes());
            return true;
          } catch (CorruptDataException _) {
            return false;
          } finally {
            chunk.releaseBuffer();
          }
        },
        intact -> {
          if (intact) {
            copiedBytes += transfer.length;
            requireNonNull(deadline).setRemainingBytes(totalBytes - copiedBytes);
            context.fileCopies.addReservedBytes(-transfer.length);
          } else {
            // The source has verified the bytes, so the next attempt resumes at this chunk.
            abortRecovery(
                new WulanException(
                    500,
                    StoreFailures.CORRUPT_STORE,
                    "the chunk at offset %d of %s was corrupted in transit"
                        .formatted(transfer.offset, transfer.file)));
          }
        });
  }

  /** The old log is durably discarded first, so that it is never replayed onto the new files. */
  private void installCommit(FileReceiver target) {
    runOnDiskAfter(
        log::resetLog,
        () -> {
          target.installCommit(files);
          return Unit.INSTANCE;
        },
        _ -> endRecovery(new Installed()));
  }

  private void closeReceiver() throws IOException {
    FileReceiver opened = receiver;
    receiver = null;
    if (opened != null) {
      opened.close();
    }
  }
}
