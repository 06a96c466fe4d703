package wulan.simulator.check;

import static wulan.simulator.check.Checks.checkCondition;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.ShardId;
import wulan.state.ClusterState;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/**
 * Checks, as states are applied, that they form one hash chain (P3) and promote only in-sync copies
 * (P2), and that they pass the {@link InvariantChecker}.
 */
public final class StateChecker {
  private static final Logger LOG = LoggerFactory.getLogger(StateChecker.class);

  private final Map<Long, Long> hashesByVersion = new HashMap<>();
  private final InvariantChecker invariants = new InvariantChecker();
  private final DamageTracker damage;
  private ClusterState latestState = ClusterState.EMPTY;
  private boolean dataLossAccepted;

  StateChecker(DamageTracker damage) {
    this.damage = damage;
  }

  /** Returns the highest version that any node has applied. */
  public ClusterState getLatestState() {
    return latestState;
  }

  /** Permits new history IDs from now on, because an operator asks for them. */
  public void allowNewHistories() {
    dataLossAccepted = true;
  }

  /** Checks one applied state, and returns whether it is the latest so far. */
  public boolean checkState(
      ClusterState previous, ClusterState current, @Nullable List<StateChange> changes) {
    checkCondition(
        changes == null
            ? current.version() > previous.version()
            : current.version() == previous.version() + 1,
        () -> "P3: version " + current.version() + " was applied after " + previous.version());
    long hash = hashesByVersion.computeIfAbsent(current.version(), _ -> current.hash());
    checkCondition(
        hash == current.hash(), () -> "P3: two different states have version " + current.version());
    if (current.version() <= latestState.version()) {
      return false;
    }
    checkCondition(
        current.term() >= latestState.term()
            && (latestState.clusterUuid() == 0
                || current.clusterUuid() == latestState.clusterUuid()),
        () -> "P3: version " + current.version() + " has an earlier term or another cluster UUID");
    invariants.checkState(previous, current);
    latestState = current;
    if (changes != null) {
      LOG.info("state version {}: {}", current.version(), changes);
      checkChanges(previous, changes);
    }
    return true;
  }

  private void checkChanges(ClusterState previous, List<StateChange> changes) {
    StateBuilder builder = new StateBuilder(previous);
    for (StateChange change : changes) {
      if (change instanceof StateChange.PutShard(ShardId shardId, ShardRouting routing)) {
        ClusterState state = builder.getState();
        ShardRouting before = state.getShard(shardId);
        if (before != null) {
          checkRoutingChange(state, shardId, before, routing);
        }
      }
      invariants.checkChange(builder.getState(), change);
      builder.applyChange(change);
    }
  }

  private void checkRoutingChange(
      ClusterState state, ShardId shardId, ShardRouting before, ShardRouting after) {
    Supplier<String> description =
        () -> "shard " + shardId + " changed from " + before + " to " + after;
    checkCondition(
        after.primaryTerm() >= before.primaryTerm() && after.epoch() >= before.epoch(),
        () -> "P2: a term or an epoch fell: " + description.get());
    checkCondition(
        after.copies().stream().map(ShardCopy::nodeId).distinct().count() == after.copies().size(),
        () -> "two copies share a node: " + description.get());
    checkCondition(
        before.copies().stream().noneMatch(damage::isIntact)
            || after.copies().stream()
                .anyMatch(copy -> damage.isIntact(copy) || copy.isActive(state)),
        () ->
            "P2: the last intact copy was removed, and no active copy remains: "
                + description.get());
    if (after.primaryAllocationId() == 0
        || after.primaryAllocationId() == before.primaryAllocationId()
        || before.primaryTerm() == 0
        || (dataLossAccepted && after.historyId() != before.historyId())) {
      return;
    }
    ShardCopy promoted = before.findAllocation(after.primaryAllocationId());
    checkCondition(
        promoted != null && promoted.isInSync() && after.primaryTerm() > before.primaryTerm(),
        () ->
            "P2: a copy was promoted from outside the in-sync set or without a new term: "
                + description.get());
  }
}
