package wulan.replication.store;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.replication.ReplicationContext;
import wulan.replication.log.ShardLog;
import wulan.replication.log.TermHistory;
import wulan.replication.recovery.RecoveryMessages;
import wulan.replication.recovery.RecoveryMessages.CommittedHistory;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;
import wulan.state.shard.TermStart;

/**
 * Decides whether the operations of one shard on this node may be truncated, replaced or deleted.
 * That takes evidence: the active primary has the whole log; or it has the log up to the commit
 * point, and no promotion without proof lies between the rest and what replaced it; or an operator
 * has given up these files. The commit point alone is no evidence across histories, because it lags
 * behind the acknowledgements. All other files are retained and reported. Data loop only.
 */
public final class FileRetention {
  private static final Logger LOG = LoggerFactory.getLogger(FileRetention.class);
  private static final long FETCH_TIMEOUT_NANOS = Nanos.ofSeconds(5);
  private static final long FETCH_INTERVAL_NANOS = Nanos.ofSeconds(1);

  /** The primary can find a corrupt document after it has answered. */
  private static final long MAX_HISTORY_AGE_NANOS = Nanos.ofSeconds(5);

  private final ReplicationContext context;
  private final ShardId shardId;
  private final ShardLog log;
  private final Runnable onChange;

  /** What the primary of {@link #historyRouting} has answered, or null. */
  private @Nullable CommittedHistory history;

  private ShardRouting historyRouting = ShardRouting.UNASSIGNED;
  private long historyNanos;
  private boolean fetching;

  /** The primary term that lacks operations of these files, or 0. */
  private long retainedInTerm;

  private boolean orphanLogged;
  private boolean refusalLogged;

  /** {@code onChange} runs when the result of {@link #mayDiscardFiles} can have changed. */
  public FileRetention(
      ReplicationContext context, ShardId shardId, ShardLog log, Runnable onChange) {
    this.context = context;
    this.shardId = shardId;
    this.log = log;
    this.onChange = onChange;
  }

  /** Returns whether the files are kept because the current primary lacks operations of theirs. */
  public boolean isRetained(ShardRouting routing) {
    return retainedInTerm != 0 && retainedInTerm == routing.primaryTerm();
  }

  /** Forgets what was concluded from the log, which can change while the store is open. */
  public void resetEvidence() {
    history = null;
    retainedInTerm = 0;
  }

  /** Logs, once, that files are kept although the cluster state does not know their index. */
  public void reportUnknownIndex() {
    if (!orphanLogged) {
      orphanLogged = true;
      LOG.warn(
          "shard {}: the cluster neither has this index nor has recorded its deletion, so its files"
              + " are kept; GET /_dangling lists them",
          shardId);
    }
  }

  /**
   * Returns whether the operations after {@code matchPoint}, which the current primary with {@code
   * primaryTerms} lacks, may be discarded.
   */
  public boolean mayDiscardAfter(long matchPoint, TermHistory primaryTerms) {
    ShardRouting routing = getRouting();
    // The primary of that later term also lacked these operations.
    long laterTerm = primaryTerms.findTermAfter(log.getLastTerm());
    TermStart emptyTerm = routing.emptyTermStart();
    if (emptyTerm != null
        && emptyTerm.term() > log.getLastTerm()
        && emptyTerm.inheritedSeqNo() <= matchPoint
        && (laterTerm == 0 || emptyTerm.term() < laterTerm)) {
      laterTerm = emptyTerm.term();
    }
    boolean neverAcknowledged =
        matchPoint >= log.getCommitPoint()
            && laterTerm != 0
            && routing.isInOneHistory(log.getTerms().getTerm(matchPoint + 1), laterTerm);
    return recordDecision(routing, matchPoint >= log.getLastSeqNo() || neverAcknowledged);
  }

  /**
   * Returns whether the closed store and its log may be deleted. It returns false until the active
   * primary has been asked.
   *
   * @param commitReadable false if the store's commit is corrupt or mismatched, so that the log is
   *     known only as far as the WAL has it
   */
  public boolean mayDiscardFiles(boolean commitReadable) {
    CommittedHistory known = findIntactHistory();
    if (known == null) {
      return false;
    }
    ShardRouting routing = getRouting();
    long lastSeqNo = log.getLastStoredSeqNo();
    if (!commitReadable || log.hasDetachedEntries()) {
      // Two logs with the same term at a sequence number are equal up to it.
      return recordDecision(
          routing,
          routing.isInOneHistory(log.getLastStoredTerm(), routing.primaryTerm())
              || (lastSeqNo >= 0
                  && lastSeqNo <= known.commitPoint()
                  && known.terms().getTerm(lastSeqNo) == log.getLastStoredTerm()));
    }
    long matchPoint = log.getTerms().findMatchPoint(known.terms(), lastSeqNo);
    if (matchPoint > known.commitPoint()) {
      fetchHistory(routing); // It has yet to commit these.
      return false;
    }
    return mayDiscardAfter(matchPoint, known.terms());
  }

  /**
   * Returns what the active primary has recently had without a lost or corrupt document. Otherwise
   * asks for it, and returns null.
   */
  public @Nullable CommittedHistory findIntactHistory() {
    ShardRouting routing = getRouting();
    if (routing.findActivePrimary(context.clusterView.getState()) == null) {
      return null;
    }
    CommittedHistory known = findCurrentHistory(routing);
    if (known == null) {
      fetchHistory(routing);
    }
    return known;
  }

  /**
   * Returns whether the damaged log of a copy that is out of sync may be repaired, which discards
   * all that follows its first gap. Without a primary, no other copy is known to have that.
   */
  public boolean mayRepairLog() {
    return log.hasDetachedEntries()
        ? mayDiscardFiles(false)
        : getRouting().findActivePrimary(context.clusterView.getState()) != null;
  }

  private boolean recordDecision(ShardRouting routing, boolean contained) {
    if (contained || routing.mayDiscardFiles(context.identity.id(), log.getLastStoredTerm())) {
      retainedInTerm = 0;
      return true;
    }
    if (!isRetained(routing)) {
      retainedInTerm = routing.primaryTerm();
      LOG.error(
          "shard {}: the files on this node end at seqNo {} of term {}, and can hold acknowledged"
              + " writes that the primary of term {} lacks, so they are kept; see"
              + " GET /_cluster/allocation/explain",
          shardId,
          log.getLastStoredSeqNo(),
          log.getLastStoredTerm(),
          routing.primaryTerm());
    }
    return false;
  }

  /** The recovery that has changed {@code routing} can have found a lost document. */
  private @Nullable CommittedHistory findCurrentHistory(ShardRouting routing) {
    return routing.equals(historyRouting)
            && context.scheduler.getNanos() - historyNanos < MAX_HISTORY_AGE_NANOS
        ? history
        : null;
  }

  private void fetchHistory(ShardRouting routing) {
    if (fetching) {
      return;
    }
    ClusterState state = context.clusterView.getState();
    ShardCopy primary = requireNonNull(routing.findActivePrimary(state));
    fetching = true;
    ShardCopy copy = routing.findCopy(context.identity.id());
    boolean repeated = findCurrentHistory(routing) != null;
    context
        .recoveryLane
        .rpc()
        .callNode(
            requireNonNull(state.getNode(primary.nodeId())).getAddress(),
            new RecoveryMessages.FetchHistory(
                shardId, routing.primaryTerm(), copy == null ? 0 : copy.allocationId()),
            FETCH_TIMEOUT_NANOS,
            Callback.createCallback(
                fetched -> {
                  history = fetched;
                  historyRouting = routing;
                  historyNanos = context.scheduler.getNanos();
                  refusalLogged = false;
                  finishFetch(repeated ? FETCH_INTERVAL_NANOS : 0);
                },
                this::handleFetchFailure));
  }

  private void handleFetchFailure(WulanException failure) {
    if (failure.hasType(StoreFailures.REFUSED) && !refusalLogged) {
      refusalLogged = true;
      LOG.warn(
          "shard {}: the files on this node are kept, because {}", shardId, failure.getMessage());
    }
    finishFetch(FETCH_INTERVAL_NANOS);
  }

  private void finishFetch(long delayNanos) {
    context.scheduler.scheduleTask(
        delayNanos,
        () -> {
          fetching = false;
          onChange.run();
        });
  }

  private ShardRouting getRouting() {
    ShardRouting routing = context.clusterView.getState().getShard(shardId);
    return routing == null ? ShardRouting.UNASSIGNED : routing;
  }
}
