package wulan.replication.store;

import java.util.Iterator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engineapi.store.ShardStore;
import wulan.replication.ReplicationContext;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;

/** Counts and logs the lost documents of an open store. Data loop only. */
public final class LossMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(LossMonitor.class);
  private static final long CHECK_INTERVAL_NANOS = Nanos.ofSeconds(5);

  /** A repair that fails on a corrupt value has read the header of every record. */
  private static final long REPAIR_INTERVAL_NANOS = Nanos.ofSeconds(30);

  private static final int MAX_LOGGED_ID_COUNT = 100;

  private final ReplicationContext context;
  private final ShardId shardId;
  private final ShardStore store;
  private final StoreDriver driver;
  private boolean checking;
  private long nextCheckNanos;
  private long nextRepairNanos;
  private int lostDocumentCount;
  private boolean damagedAtLastTick;

  LossMonitor(ReplicationContext context, ShardId shardId, ShardStore store, StoreDriver driver) {
    this.context = context;
    this.shardId = shardId;
    this.store = store;
    this.driver = driver;
    damagedAtLastTick = hasDamagedDocuments();
  }

  public int getLostDocumentCount() {
    return lostDocumentCount;
  }

  /** Returns whether a document is recorded as lost, or a read has found a record corrupt. */
  private boolean hasDamagedDocuments() {
    return hasCorruptRecords() || store.mayHaveLostDocuments();
  }

  /** Like {@link #hasDamagedDocuments}, at no cost. */
  public boolean wasDamagedAtLastTick() {
    return damagedAtLastTick;
  }

  /**
   * Fails this replica, so that it is rebuilt, if it has a lost document after {@code seqNo}, at
   * which its primary had none.
   */
  public void failIfLostAfter(long seqNo) {
    if (checking || driver.getAppliedSeqNo() < seqNo) {
      return;
    }
    checkLostDocuments(
        () ->
            driver.reportFailure(
                new WulanException(
                    500,
                    StoreFailures.CORRUPT_STORE,
                    lostDocumentCount + " documents are lost that the primary has intact")));
  }

  private boolean hasCorruptRecords() {
    ShardStore.Fault fault = store.findFault();
    return fault != null && fault.kind().isPartial();
  }

  void handleTick(long nowNanos) {
    damagedAtLastTick = hasDamagedDocuments();
    if (checking || nowNanos < nextCheckNanos) {
      return;
    }
    nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
    if (hasCorruptRecords()) {
      startRepair(); // It succeeds, and clears the fault, once no live document is corrupt.
    }
    if (!store.mayHaveLostDocuments()) {
      lostDocumentCount = 0;
      return;
    }
    checkLostDocuments(() -> {});
  }

  private void checkLostDocuments(Runnable onLoss) {
    checking = true;
    driver.runTask(
        context.backgroundExecutor,
        ShardStore::listLostDocuments,
        Callback.createCallback(
            ids -> {
              checking = false;
              if (!ids.isEmpty() && ids.size() != lostDocumentCount) {
                LOG.error(
                    "shard {} of [{}]: {} documents are lost, so overwrite or delete them: {}",
                    shardId,
                    driver.getIndex().name(),
                    ids.size(),
                    ids.stream().limit(MAX_LOGGED_ID_COUNT).toList());
              }
              lostDocumentCount = ids.size();
              if (!ids.isEmpty()) {
                onLoss.run();
              }
            },
            _ -> checking = false));
  }

  /**
   * Throws a {@link StoreFailures#REFUSED} failure if a live document is lost, or if the store has
   * a fault. It then starts a repair, which clears a fault that affects no live document.
   */
  public void checkDocumentsIntact() {
    // The fault is read first, because recording a loss clears it.
    ShardStore.Fault fault = store.findFault();
    if (fault != null) {
      startRepair();
      throw StoreFailures.createRefusal("the primary is damaged: " + fault.description());
    } else if (store.mayHaveLostDocuments()) {
      throw StoreFailures.createRefusal("the primary has lost documents, which its log names");
    }
  }

  /** Reads all committed files, so that {@link #checkDocumentsIntact} knows of their corruption. */
  public void verifyFiles(Callback<Unit> callback) {
    verifyNextFile(store.listCommittedFiles().iterator(), callback);
  }

  /** Each file has its own task, because closing the store waits for the running one. */
  private void verifyNextFile(Iterator<String> names, Callback<Unit> callback) {
    if (!names.hasNext()) {
      callback.onSuccess(Unit.INSTANCE);
      return;
    }
    String name = names.next();
    driver.runTask(
        context.copyExecutor,
        _ -> {
          store.verifyFile(name);
          return Unit.INSTANCE;
        },
        callback.onResult(_ -> verifyNextFile(names, callback)));
  }

  /** Records that a damaged document was written again, so that a repair can succeed soon. */
  public void resetRepairDelay() {
    if (nextRepairNanos != Long.MAX_VALUE) {
      nextRepairNanos = context.scheduler.getNanos() + CHECK_INTERVAL_NANOS;
    }
  }

  /** An export rewrites damaged files, and records no document as lost. */
  private void startRepair() {
    if (context.scheduler.getNanos() < nextRepairNanos) {
      return;
    }
    nextRepairNanos = Long.MAX_VALUE;
    Runnable onEnd = () -> nextRepairNanos = context.scheduler.getNanos() + REPAIR_INTERVAL_NANOS;
    driver.runTask(
        context.backgroundExecutor,
        _ -> {
          store.exportLastCommit().close();
          return Unit.INSTANCE;
        },
        Callback.createCallback(_ -> onEnd.run(), _ -> onEnd.run()));
  }
}
