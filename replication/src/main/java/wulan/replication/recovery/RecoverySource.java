package wulan.replication.recovery;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.store.ShardStore;
import wulan.replication.ReplicationContext;
import wulan.replication.group.ReplicaProgress;
import wulan.replication.group.ReplicationGroup;
import wulan.replication.group.StreamMessage.Header;
import wulan.replication.log.ShardLog;
import wulan.replication.protocol.ShardFailures;
import wulan.replication.recovery.RecoveryMessages.ChangeBatch;
import wulan.replication.recovery.RecoveryMessages.ChangeRange;
import wulan.replication.recovery.RecoveryMessages.CommittedHistory;
import wulan.replication.recovery.RecoveryMessages.FileList;
import wulan.replication.store.StoreDriver;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.runtime.network.ByteChunk;

/**
 * A primary's side of the recoveries of copies that its WAL cannot supply. A recovery is a series
 * of transfers, each in a session of its own: at most one file copy, then catch-ups from the store,
 * each of which costs only what has changed since the previous transfer. Until the copy joins the
 * in-sync set, a lease retains the tombstones and, within a limit, the WAL that the next step
 * needs. Data loop only.
 */
public final class RecoverySource {
  /** Longer than the interval in which a copy repeats a refused request for the history. */
  private static final long TERM_WAIT_NANOS = Nanos.ofSeconds(2);

  /** The ticks after which a target that answers no message loses its transfer and its lease. */
  private static final int MAX_SILENT_TICKS = 300;

  /** Longer than the backoff of a recovery that has ended while the primary verified its files. */
  private static final long MAX_VERIFICATION_AGE_NANOS = Nanos.ofSeconds(60);

  /** A file copy or a catch-up. */
  interface Transfer {
    void handleTick();

    void close();
  }

  private final class Recovery {
    final ReplicaProgress target;
    @Nullable Transfer transfer;
    long transferSession;
    ShardStore.RetentionLease lease = () -> {};

    /** The running or the last transfer takes the target to this sequence number or further. */
    long reachedSeqNo = -1;

    /** Null before the first catch-up. */
    @Nullable WriteCredit credit;

    int silentTicks;

    Recovery(ReplicaProgress target) {
      this.target = target;
    }

    boolean isFirstTransfer() {
      return transferSession == 0;
    }

    void startTransfer(Transfer next) {
      endTransfer();
      transfer = next;
      transferSession = target.getSession();
    }

    void endTransfer() {
      if (transfer != null) {
        transfer.close();
        transfer = null;
      }
    }

    /** Moves the lease for a transfer that starts now, and needs what follows {@code seqNo}. */
    void retainAfter(long seqNo) {
      ShardStore.RetentionLease previous = lease;
      lease = store.acquireRetentionLease(seqNo);
      previous.releaseLease();
      reachedSeqNo = group.log.getCommitPoint();
    }

    void close() {
      endTransfer();
      lease.releaseLease();
    }
  }

  private final ReplicationContext context;
  private final ReplicationGroup group;
  private final StoreDriver store;
  private final List<Recovery> recoveries = new ArrayList<>();
  private final Set<String> verifyingFiles = new TreeSet<>();

  /** For each allocation ID, until when the last verification of the store counts. */
  private final Map<Long, Long> verifiedUntilNanos = new TreeMap<>();

  private boolean verifyingStore;

  public RecoverySource(ReplicationContext context, ReplicationGroup group, StoreDriver store) {
    this.context = context;
    this.group = group;
    this.store = store;
  }

  public void openChanges(RecoveryMessages.OpenChanges request, Callback<ChangeRange> reply) {
    Recovery recovery = requireRecovery(request.header());
    if (recovery.transfer == null) {
      if (recovery.credit == null) {
        recovery.credit = new WriteCredit(group.log);
      }
      recovery.startTransfer(
          new CatchUpSource(
              context,
              group,
              store,
              request.afterSeqNo(),
              recovery.isFirstTransfer(),
              recovery.credit));
      recovery.retainAfter(request.afterSeqNo());
    }
    CatchUpSource catchUp = requireTransfer(request.header(), CatchUpSource.class);
    if (catchUp.afterSeqNo != request.afterSeqNo()) {
      throw TransferResource.createEndedFailure(group.shardId);
    }
    catchUp.describeChanges(reply);
  }

  public void readChanges(RecoveryMessages.ReadChanges request, Callback<ChangeBatch> reply) {
    requireTransfer(request.header(), CatchUpSource.class).readBatch(request.batchIndex(), reply);
  }

  /** A file copy can follow a refused catch-up in the same session. */
  public void listFiles(RecoveryMessages.ListFiles request, Callback<FileList> reply) {
    Recovery recovery = requireRecovery(request.header());
    if (!(recovery.transfer instanceof FileCopySource)) {
      recovery.credit = null;
      recovery.startTransfer(
          new FileCopySource(
              context,
              group.shardId,
              store,
              !recovery.target.hasMatchedEmptyLog(),
              () -> recovery.retainAfter(group.log.getCommitPoint()),
              this::verifyFile));
    }
    requireTransfer(request.header(), FileCopySource.class).listFiles(reply);
  }

  public void readChunk(RecoveryMessages.ReadChunk request, Callback<ByteChunk> reply) {
    requireTransfer(request.header(), FileCopySource.class).readChunk(request, reply);
  }

  /**
   * An assigned copy deletes its files before it receives new ones, so the primary's files are
   * verified first, unless that was recently done for this copy.
   */
  public void fetchHistory(
      NodeId senderId, RecoveryMessages.FetchHistory request, Callback<CommittedHistory> reply) {
    if (request.allocationId() != 0 && !group.isActive()) {
      // The sender repeats its request. Only a waiter makes an idle primary remove the failed
      // copies that keep its term from being established.
      group.awaitCondition(
          group::isActive,
          context.scheduler.getNanos() + TERM_WAIT_NANOS,
          Callback.createCallback(_ -> {}, _ -> {}));
    }
    CommittedHistory history = describeHistory();
    long allocationId =
        request.allocationId() != 0 ? request.allocationId() : findAllocationId(senderId);
    if (allocationId == 0
        || context.scheduler.getNanos()
            < verifiedUntilNanos.getOrDefault(allocationId, Long.MIN_VALUE)) {
      reply.onSuccess(history);
      return;
    } else if (verifyingStore) {
      throw new WulanException(503, RecoveryMessages.PENDING, "the primary is verifying its files");
    }
    verifyingStore = true;
    store.losses.verifyFiles(
        Callback.createCallback(
            _ -> {
              verifyingStore = false;
              verifiedUntilNanos.put(
                  allocationId, context.scheduler.getNanos() + MAX_VERIFICATION_AGE_NANOS);
              try {
                reply.onSuccess(describeHistory());
              } catch (WulanException refusal) {
                reply.onFailure(refusal);
              }
            },
            failure -> {
              verifyingStore = false;
              reply.onFailure(failure);
            }));
  }

  /** Returns 0 if the primary knows of no copy on {@code nodeId}. */
  private long findAllocationId(NodeId nodeId) {
    return group.inSync.getReplicas().stream()
        .filter(replica -> replica.node.id().equals(nodeId))
        .mapToLong(replica -> replica.allocationId)
        .findAny()
        .orElse(0);
  }

  /**
   * Describes what the in-sync copies hold, as evidence for deleting the files of another node. It
   * refuses while those files can have the last intact version of a document.
   */
  private CommittedHistory describeHistory() {
    if (!group.isActive()) {
      throw ShardFailures.createNotPrimary(group.shardId, "its term is not established")
          .toException();
    }
    store.losses.checkDocumentsIntact();
    ShardLog log = group.log;
    return new CommittedHistory(
        log.getTerms().extendHistory(group.primaryTerm, log.getLastSeqNo() + 1),
        log.getCommitPoint());
  }

  /** Finds out whether a file that a transfer could not deliver is corrupt on this node. */
  private void verifyFile(String name) {
    if (verifyingFiles.add(name)) {
      store.runTask(
          context.copyExecutor,
          shardStore -> {
            shardStore.verifyFile(name);
            return Unit.INSTANCE;
          },
          Callback.createCallback(
              _ -> verifyingFiles.remove(name), _ -> verifyingFiles.remove(name)));
    }
  }

  /** Returns whether a recovery will need a WAL record that lies before {@code position}. */
  public boolean retainsLogBefore(long position) {
    return recoveries.stream()
        .anyMatch(recovery -> group.log.hasEntryBefore(recovery.reachedSeqNo + 1, position));
  }

  public void handleTick() {
    for (ReplicaProgress replica : group.inSync.getReplicas()) {
      if (replica.isRequiredForCommit()) {
        replica.backpressure.resetProgress();
      } else {
        replica.backpressure.recordTick(findReachedSeqNo(replica), group.log.getLastSeqNo());
      }
    }
    if (recoveries.isEmpty()) {
      return;
    }
    for (Recovery recovery : List.copyOf(recoveries)) {
      ReplicaProgress target = recovery.target;
      recovery.silentTicks = target.isSilent() ? recovery.silentTicks + 1 : 0;
      if (target.isClosed()
          || target.isRequiredForCommit()
          || recovery.silentTicks > MAX_SILENT_TICKS) {
        recoveries.remove(recovery);
        recovery.close();
      } else if (recovery.transferSession != target.getSession()) {
        recovery.endTransfer();
      } else if (recovery.transfer != null) {
        recovery.transfer.handleTick();
      }
    }
  }

  public void close() {
    recoveries.forEach(Recovery::close);
    recoveries.clear();
  }

  /** Returns how far the store of a copy that is not in sync has got, or -1 if that is unknown. */
  private long findReachedSeqNo(ReplicaProgress replica) {
    for (Recovery recovery : recoveries) {
      if (recovery.target == replica && recovery.transfer instanceof CatchUpSource catchUp) {
        return catchUp.getSentSeqNo();
      }
    }
    return replica.getAppliedSeqNo();
  }

  private <T extends Transfer> T requireTransfer(Header header, Class<T> type) {
    Transfer transfer = requireRecovery(header).transfer;
    if (!type.isInstance(transfer)) {
      throw TransferResource.createEndedFailure(group.shardId);
    }
    return type.cast(transfer);
  }

  /** Returns the recovery of {@code header}'s target, without a transfer of an older session. */
  private Recovery requireRecovery(Header header) {
    ReplicaProgress target =
        group.inSync.getReplicas().stream()
            .filter(replica -> replica.allocationId == header.allocationId())
            .filter(replica -> replica.node.bootId() == header.bootId())
            .filter(replica -> replica.isRecoveringIn(header.session()))
            .findAny()
            .orElseThrow(() -> TransferResource.createEndedFailure(group.shardId));
    for (Recovery recovery : recoveries) {
      if (recovery.target == target) {
        if (recovery.transferSession != header.session()) {
          recovery.endTransfer();
        }
        return recovery;
      }
    }
    recoveries.add(new Recovery(target));
    return recoveries.getLast();
  }
}
