package wulan.replication.group;

import java.util.List;
import wulan.state.lease.RemovalFence;
import wulan.state.shard.ShardRouting;

/**
 * Derives the fences of one shard from the routings that this process observes, because a routing
 * of format version 3 has none. Only a rolling upgrade from release 0.3.0 needs this class.
 */
final class LegacyRemovals {
  private final RemovalAcknowledgements acknowledgements;

  /** The latest routing, with the derived fences. */
  private ShardRouting routing = ShardRouting.UNASSIGNED;

  /** The last state version that may contain a removal that this process did not observe, or 0. */
  private long unobservedVersion;

  LegacyRemovals(RemovalAcknowledgements acknowledgements) {
    this.acknowledgements = acknowledgements;
  }

  /**
   * Returns the fences of {@code newRouting}; the parameters are those of {@link
   * RemovedCopies#applyRouting}.
   */
  List<RemovalFence> applyRouting(ShardRouting newRouting, long stateVersion, boolean consecutive) {
    List<RemovalFence> fences = routing.fences();
    if (consecutive) {
      fences = RemovalFence.computeFences(routing, newRouting, _ -> null, stateVersion, 0);
    } else if (newRouting.primaryTerm() != 0 && !newRouting.withFences(fences).equals(routing)) {
      unobservedVersion = stateVersion;
      acknowledgements.requestClusterVersion(stateVersion);
    }
    routing = newRouting.withFences(fences);
    return fences;
  }

  boolean areUnobservedRemovalsAcknowledged() {
    return acknowledgements.isClusterAcknowledged(unobservedVersion);
  }
}
