package wulan.simulator.check;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.ShardId;
import wulan.state.ClusterState;
import wulan.state.index.IndexState;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;
import wulan.state.witness.WalWitnesses;

/**
 * Knows which copies the faults have destroyed, and from that which shards are outside the
 * promises. It decides from the faults and the committed in-sync sets, never from a result.
 */
public final class DamageTracker {

  /** For each process whose disk was damaged later: whether the system must notice the damage. */
  private final Map<Long, Boolean> detectabilityByBootId = new HashMap<>();

  /** For each node, the boot IDs of the processes whose WAL marks it may have lost. */
  private final Map<NodeId, Set<Long>> lostMarkBootIds = new HashMap<>();

  private final Set<ShardId> lostShards = new TreeSet<>();
  private final Set<ShardId> rolledBackShards = new TreeSet<>();

  /** Records that what {@code processes} wrote may be gone. */
  public void recordDamage(List<NodeIdentity> processes, boolean detectable, ClusterState state) {
    processes.forEach(
        process -> detectabilityByBootId.merge(process.bootId(), detectable, Boolean::logicalAnd));
    examineState(state);
  }

  /** Records that {@code witnessId} may have lost the marks of each process that has witnesses. */
  public void recordLostMarks(NodeId witnessId, ClusterState state) {
    Set<Long> bootIds = lostMarkBootIds.computeIfAbsent(witnessId, _ -> new TreeSet<>());
    state.nodes().values().stream()
        .flatMap(node -> node.walWitnesses().stream())
        .forEach(witnesses -> bootIds.add(witnesses.bootId()));
  }

  /**
   * Returns the shards that have had no intact in-sync copy. They may stay unavailable, but never
   * answer wrongly.
   */
  public Set<ShardId> getLostShards() {
    return Collections.unmodifiableSet(lostShards);
  }

  /**
   * Returns the shards that reached the documented limit: a disk that was rolled back without a
   * trace may have been promoted, because no intact copy was active and a second disk was bad too,
   * of an in-sync copy or a witness.
   */
  public Set<ShardId> getRolledBackShards() {
    return Collections.unmodifiableSet(rolledBackShards);
  }

  /** Returns whether every shard has an intact in-sync copy on another node than {@code nodeId}. */
  public boolean isRedundant(ClusterState state, NodeId nodeId) {
    return state.indices().values().stream()
        .flatMap(index -> index.shards().stream())
        .allMatch(
            routing ->
                routing.copies().stream()
                    .anyMatch(copy -> isIntact(copy) && !copy.nodeId().equals(nodeId)));
  }

  /** Call it with each new state, before any node acts on it. */
  public void examineState(ClusterState state) {
    if (detectabilityByBootId.isEmpty()) {
      return;
    }
    for (IndexState index : state.indices().values()) {
      for (int number = 0; number < index.shards().size(); number++) {
        examineShard(
            state, new ShardId(index.metadata().uuid(), number), index.shards().get(number));
      }
    }
  }

  private void examineShard(ClusterState state, ShardId shardId, ShardRouting routing) {
    List<ShardCopy> damaged =
        routing.copies().stream().filter(copy -> copy.isInSync() && !isIntact(copy)).toList();
    boolean lost = routing.primaryTerm() > 0 && routing.copies().stream().noneMatch(this::isIntact);
    boolean hidesDamage =
        damaged.stream()
            .anyMatch(copy -> !detectabilityByBootId.getOrDefault(copy.getInSyncBootId(), true));
    boolean electsAmongBadDisks =
        damaged.size() > 1 && routing.listActiveCopies(state).stream().noneMatch(this::isIntact);
    if (lost) {
      lostShards.add(shardId);
    }
    if (hidesDamage && (electsAmongBadDisks || lacksSoundWitnesses(state, routing))) {
      rolledBackShards.add(shardId);
    }
  }

  private boolean lacksSoundWitnesses(ClusterState state, ShardRouting routing) {
    ShardCopy copy = routing.findSoleInSyncCopy();
    WalWitnesses witnesses = copy == null ? null : copy.findUnreadWitnesses(state);
    return witnesses != null
        && witnesses.nodeIds().stream()
            .anyMatch(
                id -> lostMarkBootIds.getOrDefault(id, Set.of()).contains(witnesses.bootId()));
  }

  boolean isDamaged(long bootId) {
    return detectabilityByBootId.containsKey(bootId);
  }

  boolean isIntact(ShardCopy copy) {
    return copy.isInSync() && !isDamaged(copy.getInSyncBootId());
  }
}
