package wulan.rest.cluster;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import wulan.master.service.VoterWitnesses;
import wulan.rest.admin.ClusterWarnings;
import wulan.runtime.NodeId;
import wulan.state.ClusterState;
import wulan.state.index.IndexState;
import wulan.state.node.EarlierBoot;
import wulan.state.node.NodeInfo;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/**
 * The conditions of a cluster state that delay the first readiness of a node, and its stop. Each
 * {@code find} method describes one such condition, or returns null if there is none.
 */
public final class RestartRules {
  private RestartRules() {}

  /**
   * Finds a shard that lacks a copy, and will get it without an operator, for which {@code node} is
   * responsible. That includes the copies that it lost by starting on an empty disk, which can be
   * rebuilt on any node. A slow node receives no copy, but does again once its mark is cleared.
   */
  static @Nullable String findMissingCopy(ClusterState state, NodeInfo node) {
    String shard =
        findShard(
            state,
            (index, routing) ->
                routing.copies().stream()
                        .anyMatch(copy -> !copy.isActive(state) && isOwnedBy(state, copy, node))
                    && routing.listActiveCopies(state).size() <= index.metadata().replicaCount()
                    && ((node.slow() && routing.findActivePrimary(state) != null)
                        || routing.copies().stream()
                            .filter(copy -> !hasOtherOwnCopy(routing, copy, node))
                            .anyMatch(copy -> isCatchingUp(state, routing, copy))));
    return shard == null ? null : "a copy of " + shard + " is catching up";
  }

  /** Returns whether {@code node} is a master on an empty disk whose former ID is still a voter. */
  static boolean replacesVoter(ClusterState state, NodeInfo node) {
    return node.masterEligible()
        && ClusterWarnings.listVoters(state).stream()
            .anyMatch(
                voter ->
                    voter.address().equals(node.getAddress()) && !voter.id().equals(node.getId()));
  }

  /** Finds a shard of {@code node} that has no primary, and waits for no offline node. */
  static @Nullable String findPendingPromotion(ClusterState state, NodeInfo node) {
    String shard =
        findShard(
            state,
            (_, routing) ->
                routing.findCopy(node.getId()) != null
                    && routing.findActivePrimary(state) == null
                    && hasPromotableCopy(state, routing));
    return shard == null ? null : shard + " is about to get a primary";
  }

  /**
   * Finds a shard or the quorum of the masters that would be unavailable if {@code nodeId} stopped
   * now, but not after another node has caught up or has left.
   *
   * @param stopsEarlier whether a stopping node has precedence over this one
   */
  public static @Nullable String findStopBlocker(
      ClusterState state, NodeId nodeId, Predicate<NodeId> stopsEarlier) {
    String shard = findShard(state, (_, routing) -> awaitsSuccessor(state, routing, nodeId));
    if (shard != null) {
      return "this node has the only serving copy of " + shard + ", and another is catching up";
    } else if (awaitsWitnessChange(state, nodeId, stopsEarlier)) {
      return "the masters need this node until they have replaced the witnesses that are stopping";
    }
    return awaitsVoter(state, nodeId)
        ? "the quorum needs this master until a restarted one can vote"
        : null;
  }

  /**
   * Returns whether most voters are among {@code remainingIds}, but could commit nothing. A voter
   * commits only with all other voters, or with a write quorum of its witnesses.
   */
  static boolean lacksWitnesses(ClusterState state, Set<NodeId> remainingIds) {
    int voterCount = ClusterWarnings.listVoters(state).size();
    List<NodeId> voterIds =
        ClusterWarnings.listAvailableVoters(state).stream()
            .map(NodeInfo::getId)
            .filter(remainingIds::contains)
            .toList();
    return voterIds.size() < voterCount
        && 2 * voterIds.size() > voterCount
        && 2
                * voterIds.stream()
                    .filter(
                        voterId -> VoterWitnesses.keepsWriteQuorum(state, voterId, remainingIds))
                    .count()
            <= voterCount;
  }

  /** The voters replace a witness once it has recorded its shutdown. */
  static boolean awaitsWitnessChange(
      ClusterState state, NodeId nodeId, Predicate<NodeId> stopsEarlier) {
    Set<NodeId> remainingIds = new HashSet<>();
    boolean isWitnessLeaving = false;
    for (NodeInfo node : state.nodes().values()) {
      if (!node.online() || node.getId().equals(nodeId)) {
        continue;
      }
      if (node.shuttingDown() && stopsEarlier.test(node.getId())) {
        isWitnessLeaving |= node.dataNode();
      } else {
        remainingIds.add(node.getId());
      }
    }
    return isWitnessLeaving && lacksWitnesses(state, remainingIds);
  }

  /** A copy that replays its log delays searches, and a retiring one is about to be dropped. */
  static boolean canTakeOver(ClusterState state, ShardCopy copy) {
    NodeInfo node = state.getNode(copy.nodeId());
    return node != null && copy.isActive(state) && !node.replaying() && !copy.retiring();
  }

  private static boolean awaitsSuccessor(ClusterState state, ShardRouting routing, NodeId nodeId) {
    ShardCopy localCopy = routing.findCopy(nodeId);
    if (localCopy == null || !localCopy.isActive(state)) {
      return false;
    }
    List<ShardCopy> otherCopies =
        routing.copies().stream()
            .filter(
                copy -> !copy.nodeId().equals(nodeId) && isStaying(state.getNode(copy.nodeId())))
            .toList();
    return otherCopies.stream().noneMatch(copy -> canTakeOver(state, copy))
        && otherCopies.stream()
            .anyMatch(
                copy ->
                    (isCatchingUp(state, routing, copy) && mayRejoin(state, routing, copy))
                        || (copy.isActive(state) && !copy.retiring()));
  }

  /** A primary adds a copy on a slow node only while its own node is slow or stopping. */
  private static boolean mayRejoin(ClusterState state, ShardRouting routing, ShardCopy copy) {
    ShardCopy primary = requireNonNull(routing.findActivePrimary(state));
    return !isOnSlowNode(state, copy)
        || requireNonNull(state.getNode(primary.nodeId())).isAvoided();
  }

  static boolean isOnSlowNode(ClusterState state, ShardCopy copy) {
    return requireNonNull(state.getNode(copy.nodeId())).slow();
  }

  private static boolean awaitsVoter(ClusterState state, NodeId nodeId) {
    int voterCount = ClusterWarnings.listVoters(state).size();
    List<NodeInfo> otherVoters =
        state.nodes().values().stream()
            .filter(node -> node.masterEligible() && !node.getId().equals(nodeId))
            .filter(RestartRules::isStaying)
            .toList();
    List<NodeInfo> availableVoters = ClusterWarnings.listAvailableVoters(state);
    return availableVoters.stream().anyMatch(node -> node.getId().equals(nodeId))
        && 2 * otherVoters.size() > voterCount
        && 2 * otherVoters.stream().filter(availableVoters::contains).count() <= voterCount;
  }

  private static boolean isStaying(@Nullable NodeInfo node) {
    return node != null && node.online() && !node.shuttingDown();
  }

  /** Returns whether {@code copy} is inactive, and the shard's primary is recovering it. */
  private static boolean isCatchingUp(ClusterState state, ShardRouting routing, ShardCopy copy) {
    NodeInfo node = state.getNode(copy.nodeId());
    return node != null
        && node.online()
        && !copy.isActive(state)
        && copy.getSyncState() != ShardCopy.SyncState.STORE_FAILED
        && routing.findRetainedFiles(copy.nodeId()) == null
        && routing.findActivePrimary(state) != null;
  }

  /** Returns whether {@code copy} is on {@code node}, or on the disk that its node has lost. */
  private static boolean isOwnedBy(ClusterState state, ShardCopy copy, NodeInfo node) {
    NodeInfo holder = state.getNode(copy.nodeId());
    return holder != null
        && holder.name().equals(node.name())
        && holder.getAddress().equals(node.getAddress());
  }

  /** Returns whether {@code node} has a copy of the shard, and {@code copy} is another one. */
  private static boolean hasOtherOwnCopy(ShardRouting routing, ShardCopy copy, NodeInfo node) {
    return !copy.nodeId().equals(node.getId()) && routing.findCopy(node.getId()) != null;
  }

  /** A copy is promoted after a clean shutdown, or once the other in-sync copies have reported. */
  private static boolean hasPromotableCopy(ClusterState state, ShardRouting routing) {
    int inSyncCount = 0;
    int onlineCount = 0;
    for (ShardCopy copy : routing.copies()) {
      NodeInfo node = state.getNode(copy.nodeId());
      inSyncCount += copy.isInSync() ? 1 : 0;
      if (copy.isInSync() && node != null && node.online()) {
        onlineCount++;
        if (node.getDiskStatus(copy.getInSyncBootId()) == EarlierBoot.DiskStatus.COMPLETE) {
          return true;
        }
      }
    }
    return onlineCount > 0 && onlineCount >= Math.min(2, inSyncCount);
  }

  private static @Nullable String findShard(
      ClusterState state, BiPredicate<IndexState, ShardRouting> condition) {
    for (IndexState index : state.indices().values()) {
      for (int number = 0; number < index.shards().size(); number++) {
        if (condition.test(index, index.shards().get(number))) {
          return "[" + index.metadata().name() + "][" + number + "]";
        }
      }
    }
    return null;
  }
}
