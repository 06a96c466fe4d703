package wulan.lease;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;
import wulan.runtime.Invariants;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.ShardId;
import wulan.state.ClusterState;
import wulan.state.StateChange;
import wulan.state.backup.BackupChange;
import wulan.state.node.NodeInfo;
import wulan.state.shard.ShardRouting;

/**
 * Answers lease requests from one applied state. Immutable, so that one loop can apply states while
 * another answers. It remembers no lease.
 *
 * <p>A reply names the requester's <em>required version</em>: the latest one without which that
 * node must not serve (rule 3). Any change is required of every node, unless {@link #applyState}
 * exempts it. The exemptions let a failover interrupt no other node's lease.
 */
public final class LeaseGrantor {
  private final NodeIdentity identity;
  private final ClusterState state;

  /** The first applied version that has this process, or 0. */
  private final long joinVersion;

  /** The latest version that is required of every node. */
  private final long commonVersion;

  /** The versions after {@link #commonVersion} that are required of single nodes. */
  private final PSortedMap<NodeId, Long> nodeVersions;

  /** Creates the grantor of the process {@code identity}, which has applied no state. */
  public LeaseGrantor(NodeIdentity identity) {
    this(identity, ClusterState.EMPTY, 0, 0, TreePMap.empty());
  }

  private LeaseGrantor(
      NodeIdentity identity,
      ClusterState state,
      long joinVersion,
      long commonVersion,
      PSortedMap<NodeId, Long> nodeVersions) {
    this.identity = identity;
    this.state = state;
    this.joinVersion = joinVersion;
    this.commonVersion = commonVersion;
    this.nodeVersions = nodeVersions;
  }

  /**
   * Returns the grantor of {@code newState}. A node must use it before it reports that version.
   *
   * @param changes those that lead to {@code newState}, or null after a snapshot
   */
  public LeaseGrantor applyState(ClusterState newState, @Nullable List<StateChange> changes) {
    long version = newState.version();
    Invariants.checkInvariant(
        changes == null ? version > state.version() : version == state.version() + 1,
        "version %s does not follow version %s",
        version,
        state.version());
    long newJoinVersion =
        joinVersion == 0 && newState.findProcess(identity) != null ? version : joinVersion;
    if (changes == null || changes.stream().anyMatch(this::isRequiredOfAllNodes)) {
      return new LeaseGrantor(identity, newState, newJoinVersion, version, TreePMap.empty());
    }
    PSortedMap<NodeId, Long> versions = nodeVersions;
    for (StateChange change : changes) {
      for (NodeId nodeId : listAffectedNodes(change)) {
        versions = versions.plus(nodeId, version);
      }
    }
    return new LeaseGrantor(identity, newState, newJoinVersion, commonVersion, versions);
  }

  /**
   * Returns the version up to which this process is open for each witness group (rule 12). An
   * earlier process of this node can have been open for any group from before this one's join.
   *
   * @param voterLossVersion the latest version that this process has had without the voters, or 0
   */
  public long computeOpenedVersion(long voterLossVersion) {
    return joinVersion == 0 ? Long.MAX_VALUE : Math.max(joinVersion - 1, voterLossVersion);
  }

  /**
   * Returns the reply to {@code request}, or null if this process must not answer it.
   *
   * @param voterLossVersion as in {@link #computeOpenedVersion}
   * @param holder this process's holder, which knows open witnesses
   */
  public @Nullable LeaseReply handleRequest(
      NodeIdentity sender, LeaseRequest request, long voterLossVersion, LeaseHolder holder) {
    // Rule 2: an earlier process of this node can have reported any version before this one's join.
    if (state.findProcess(identity) == null
        || request.clusterUuid() != state.clusterUuid()
        || state.hasDivergedFrom(request.position())) {
      return null;
    }
    return new LeaseReply(
        sender.bootId(),
        request.sentNanos(),
        nodeVersions.getOrDefault(sender.id(), commonVersion),
        state.lineage().position(),
        computeOpenedVersion(voterLossVersion),
        holder.findOpenWitnesses(state.version()));
  }

  private boolean isRequiredOfAllNodes(StateChange change) {
    return switch (change) {
      case StateChange.PutNode _, StateChange.RecordRequest _ -> false;
      // A client's response depends only on the end of the run, which is required.
      case StateChange.ChangeBackups(BackupChange.PutOutcome _) -> false;
      case StateChange.PutShard(ShardId shardId, _) -> {
        // The first start of a shard completes the creation or the restore of its index.
        ShardRouting previous = state.getShard(shardId);
        yield previous == null || previous.primaryTerm() == 0;
      }
      default -> true;
    };
  }

  /** Returns the nodes that {@code change} marks offline or online, or removes from a shard. */
  private List<NodeId> listAffectedNodes(StateChange change) {
    if (change instanceof StateChange.PutNode(NodeInfo node)
        && node.statusVersion() > state.version()) {
      return List.of(node.getId());
    } else if (change instanceof StateChange.PutShard(ShardId shardId, ShardRouting routing)) {
      return requireNonNull(state.getShard(shardId)).listRemovedNodes(routing);
    }
    return List.of();
  }
}
