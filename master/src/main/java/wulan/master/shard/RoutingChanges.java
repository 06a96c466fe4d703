package wulan.master.shard;

import java.util.List;
import wulan.runtime.Invariants;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/** Pure changes of a shard's in-sync set and primary. Each increments the epoch. */
final class RoutingChanges {
  private RoutingChanges() {}

  /** Replaces the copy that has the allocation ID of {@code updatedCopy}. */
  static ShardRouting updateCopy(ShardRouting routing, ShardCopy updatedCopy) {
    return replaceCopies(
        routing,
        routing.copies().stream()
            .map(copy -> copy.allocationId() == updatedCopy.allocationId() ? updatedCopy : copy)
            .toList());
  }

  /** Drops one copy, and ends any relocation away from it. */
  static ShardRouting dropCopy(ShardRouting routing, long allocationId) {
    return replaceCopies(
        routing,
        routing.copies().stream()
            .filter(copy -> copy.allocationId() != allocationId)
            .map(copy -> copy.replacedAllocationId() == allocationId ? copy.endRelocation() : copy)
            .toList());
  }

  /** Starts a new term with an in-sync copy as the primary, which ends its retirement. */
  static ShardRouting promoteCopy(ShardRouting routing, long allocationId) {
    ShardCopy copy = routing.findAllocation(allocationId);
    Invariants.checkInvariant(
        copy != null && copy.isInSync(), "copy %s is not in sync in %s", allocationId, routing);
    return routing
        .withCopies(
            routing.copies().stream()
                .map(other -> other.equals(copy) ? other.withRetiring(false) : other)
                .toList())
        .withPrimary(routing.primaryTerm() + 1, allocationId);
  }

  /** Replaces the copies. A primary that is no longer in sync loses its role. */
  static ShardRouting replaceCopies(ShardRouting routing, List<ShardCopy> copies) {
    boolean keepsPrimary =
        copies.stream()
            .anyMatch(
                copy -> copy.allocationId() == routing.primaryAllocationId() && copy.isInSync());
    return routing
        .withCopies(copies)
        .withPrimary(routing.primaryTerm(), keepsPrimary ? routing.primaryAllocationId() : 0);
  }
}
