package wulan.simulator.check;

import static java.util.Objects.requireNonNull;
import static wulan.simulator.check.Checks.checkCondition;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.store.JobRecordIds;
import wulan.engineapi.store.Operation;
import wulan.replication.testing.MemoryStore;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.simulator.cluster.ClusterObserver;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.history.ClientCall;
import wulan.simulator.history.ClientHistory;
import wulan.simulator.history.GetCall;
import wulan.simulator.history.SearchCall;
import wulan.simulator.history.WriteCall;
import wulan.state.ClusterState;
import wulan.state.StateChange;

/**
 * Observes a cluster while it runs, and at the end compares its clients' history with what was
 * committed.
 */
public final class GuaranteeChecker implements ClusterObserver {
  private final StateChecker states;
  private final DurabilityChecker durability = new DurabilityChecker();
  private final DamageTracker damage;
  private final DiskChecker disks;
  private final StaleReadTracker staleReads;
  private final LeaseChecker leases = new LeaseChecker();
  private final Map<ShardId, ShardHistory> histories = new TreeMap<>();
  private final Map<String, Operation> operationsByToken = new HashMap<>();

  private boolean hasTokens = true;

  public GuaranteeChecker() {
    damage = new DamageTracker();
    disks = new DiskChecker(damage);
    states = new StateChecker(damage);
    staleReads = new StaleReadTracker();
  }

  /** Lets a test use routings that are not the unique tokens of its writes. */
  public void allowRepeatedRoutings() {
    hasTokens = false;
  }

  public ClusterState getLatestState() {
    return states.getLatestState();
  }

  public StaleReadTracker getStaleReads() {
    return staleReads;
  }

  public LeaseChecker getLeases() {
    return leases;
  }

  public DamageTracker getDamage() {
    return damage;
  }

  @Override
  public void onStateApplied(
      ClusterState previous, ClusterState current, @Nullable List<StateChange> changes) {
    if (states.checkState(previous, current, changes)) {
      damage.examineState(current);
      if (changes != null) {
        leases.recordChanges(previous, current);
      }
      for (StateChange change : Objects.requireNonNullElse(changes, List.<StateChange>of())) {
        if (change instanceof StateChange.PutShard put) {
          checkDurability(put.shardId(), -1);
        }
      }
    }
  }

  @Override
  public void onOperationApplied(ShardId shardId, Operation operation) {
    if (!damage.getRolledBackShards().contains(shardId)
        && getHistory(shardId).addOperation(operation)) {
      checkDurability(shardId, operation.seqNo());
      // The documents of jobs have no token, and their client checks them.
      String token =
          hasTokens && !JobRecordIds.isRecordId(operation.id()) ? operation.routing() : null;
      Operation earlier = token == null ? null : operationsByToken.put(token, operation);
      checkCondition(
          earlier == null,
          () ->
              "a write was applied twice: as "
                  + ShardHistory.describeOperation(requireNonNull(earlier))
                  + " and "
                  + ShardHistory.describeOperation(operation));
    }
  }

  @Override
  public void onProcessStarted(NodeProcess process) {
    durability.addProcess(process);
    staleReads.addProcess(process);
    leases.addProcess(process);
    disks.checkRestart(process);
  }

  /** Checks that every in-sync copy holds {@code seqNo}, which is known to be committed. */
  public void checkDurability(ShardId shardId, long seqNo) {
    if (isChecked(shardId)) {
      durability.checkCopies(getLatestState(), shardId, seqNo);
    }
  }

  /** Lets the next process of {@code nodeId} start on an old disk, without exempting any shard. */
  public void allowDiskRollback(NodeId nodeId) {
    disks.forgetProcess(nodeId);
  }

  /** Ends the history of a lost shard, for which an operator is about to accept data loss. */
  public void abandonHistory(ShardId shardId) {
    states.allowNewHistories();
    getHistory(shardId).abandonHistory();
  }

  /** Returns whether what clients see of the shard from now on is still bound by its history. */
  public boolean isChecked(ShardId shardId) {
    return !damage.getRolledBackShards().contains(shardId) && !getHistory(shardId).isAbandoned();
  }

  /**
   * Checks all writes, gets and searches. Every shard must have been refreshed after its last
   * write.
   */
  public void checkHistory(ClientHistory clients) {
    Map<ShardId, Map<String, List<ClientCall>>> callsByDocument = new TreeMap<>();
    for (ClientCall call : clients.listCalls(ClientCall.class)) {
      String id =
          call instanceof WriteCall write
              ? write.getItem().id()
              : call instanceof GetCall get ? get.getId() : null;
      if (id != null) {
        callsByDocument
            .computeIfAbsent(call.computeShardId(id), _ -> new TreeMap<>())
            .computeIfAbsent(id, _ -> new ArrayList<>())
            .add(call);
      }
    }
    callsByDocument.keySet().removeAll(damage.getRolledBackShards());
    callsByDocument.forEach(
        (shardId, documents) ->
            documents.forEach(
                (id, calls) -> {
                  calls.sort(Comparator.comparingLong(ClientCall::getStartTick));
                  new LinearizabilityChecker(getHistory(shardId), id).checkCalls(calls);
                }));
    Map<ShardId, SearchChecker> searchCheckers = new HashMap<>();
    for (SearchCall search : clients.listCalls(SearchCall.class)) {
      for (int number = 0; number < search.getIndex().shardCount(); number++) {
        ShardId shardId = new ShardId(search.getIndex().uuid(), number);
        if (!damage.getRolledBackShards().contains(shardId)) {
          searchCheckers
              .computeIfAbsent(
                  shardId, _ -> new SearchChecker(shardId, getHistory(shardId), clients))
              .checkSearch(search);
        }
      }
    }
  }

  /** Checks that each copy on {@code process} shows the whole history of its shard. */
  public void checkConvergence(NodeProcess process, ShardId shardId) {
    ShardHistory history = getHistory(shardId);
    Map<String, Long> seqNosById = new TreeMap<>();
    requireNonNull(process.engine().findVisibleDocuments(shardId))
        .forEach(operation -> seqNosById.put(operation.id(), operation.seqNo()));
    checkCondition(
        history.hasSnapshot(seqNosById, history.getOperations().size() - 1),
        () ->
            "the copy of shard "
                + shardId
                + " on "
                + process.node()
                + " has not converged: "
                + seqNosById);
  }

  /**
   * Checks that a restored copy on {@code process} has the documents and the tombstones that {@code
   * source} had after some operation from {@code minSeqNo} on.
   */
  public void checkRestoredCopy(
      NodeProcess process, ShardId restored, ShardId source, long minSeqNo) {
    MemoryStore store = requireNonNull(process.engine().findStore(restored));
    long seqNo = store.getLastCommit().seqNo();
    Map<String, Long> expected = new TreeMap<>();
    getHistory(source).getOperations().stream()
        .limit(seqNo + 1)
        .forEach(operation -> expected.put(operation.id(), operation.seqNo()));
    Map<String, Long> actual = new TreeMap<>();
    store.getAppliedDocuments().forEach((id, document) -> actual.put(id, document.seqNo()));
    checkCondition(
        seqNo >= minSeqNo && actual.equals(expected),
        () ->
            "shard %s on %s was restored from %s at seqNo %d, of at least %d, with %s instead of %s"
                .formatted(restored, process.node(), source, seqNo, minSeqNo, actual, expected));
  }

  private ShardHistory getHistory(ShardId shardId) {
    return histories.computeIfAbsent(shardId, ShardHistory::new);
  }
}
