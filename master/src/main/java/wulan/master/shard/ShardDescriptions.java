package wulan.master.shard;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.state.ClusterState;
import wulan.state.backup.BackupRun;
import wulan.state.backup.ShardOutcome;
import wulan.state.backup.StagedIndex;
import wulan.state.index.IndexState;
import wulan.state.node.EarlierBoot;
import wulan.state.node.NodeInfo;
import wulan.state.node.RetainedFiles;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;
import wulan.state.witness.WalWitnesses;

/** Describes shards to operators, in API responses and in the log. */
public final class ShardDescriptions {
  private ShardDescriptions() {}

  /**
   * Returns what a shard without an active primary waits for, and the command that ends the wait.
   */
  public static String explainMissingPrimary(ClusterState state, ShardId shardId) {
    ShardRouting routing = state.getShard(shardId);
    BackupRun.Restore restore =
        routing == null ? null : state.backups().findAwaitedRestore(shardId, routing);
    if (restore != null) {
      ShardOutcome outcome = state.backups().getOutcomes(restore.id()).get(shardId);
      String source = "snapshot [" + restore.repository() + ":" + restore.snapshotName() + "]";
      if (outcome == null && routing != null && routing.copies().isEmpty()) {
        return "the restore from %s waits for a data node that can take the shard, such as one with enough disk space; `_cluster/allocation/explain` shows each node's reason"
            .formatted(source);
      }
      return outcome == null
          ? "the shard is being restored from "
              + source
              + "; `wulan admin snapshots` shows the progress"
          : "the restore from %s failed: %s. %s"
              .formatted(source, outcome.failure(), adviseOnFailedRestore(state, restore, shardId));
    } else if (routing == null || routing.primaryTerm() == 0) {
      return "the shard is new and waits for a data node to be allocated";
    }
    for (StagedIndex staged : StagedIndex.listStaged(state)) {
      // Lost state versions can have deleted the closed index, so that the staged one has all data.
      if (staged.getUuid().equals(shardId.index()) && !state.mayHaveLostChanges(shardId.index())) {
        return "the restored shard waits for its copies on the nodes %s. If they cannot return, delete index [%s], which aborts the restore and keeps the closed index [%s], and then open that index or restore it again"
            .formatted(
                routing.copies().stream()
                    .filter(ShardCopy::isInSync)
                    .map(copy -> describeNode(state, copy.nodeId()))
                    .toList(),
                staged.index().metadata().name(),
                staged.getFinalName());
      }
    }
    InSyncCandidates candidates =
        InSyncCandidates.classifyCopies(state, routing, node -> node.hasEmptyDisk(state));
    if (candidates.present().size() == 1
        && !candidates.absent().isEmpty()
        && !candidates.hasBadDisk()
        && candidates.present().getFirst().getSyncState() == ShardCopy.SyncState.IN_SYNC
        && isUnproven(state, candidates.present().getFirst())) {
      return explainSecondCopy(state, candidates);
    }
    ShardCopy soleCopy = routing.findSoleInSyncCopy();
    WalWitnesses witnesses = soleCopy == null ? null : soleCopy.findUnreadWitnesses(state);
    if (soleCopy != null && witnesses != null && !candidates.present().isEmpty()) {
      List<NodeInfo> offlineNodes =
          witnesses.listRemainingNodes(state).stream().filter(node -> !node.online()).toList();
      if (!offlineNodes.isEmpty()) {
        return explainWitnesses(state, soleCopy, offlineNodes);
      }
    }
    List<String> waits = new ArrayList<>();
    for (ShardCopy copy : candidates.present()) {
      waits.add(
          describeHolder(state, copy)
              + (copy.getSyncState() == ShardCopy.SyncState.STORE_FAILED
                  ? " to reopen its failed copy (see that node's log)"
                  : " to open and report its copy (see that node's log)"));
    }
    candidates.absent().forEach(copy -> waits.add(describeHolder(state, copy) + " to return"));
    for (ShardCopy copy : candidates.oldDisks()) {
      waits.add(
          describeHolder(state, copy) + " to return with its current disk instead of an old one");
    }
    for (ShardCopy copy : candidates.emptyDisks()) {
      waits.add(describeHolder(state, copy) + " to return with its disk instead of an empty one");
    }
    return (waits.isEmpty()
            ? "no in-sync copy remains: each was damaged or on a forgotten node. To"
            : "the shard waits for "
                + String.join(", or for ", waits)
                + ". If that cannot happen, to")
        + " promote other files, which can lack acknowledged writes, choose a node from"
        + " _cluster/allocation/explain and run "
        + formatOverride(state, shardId, "NODE");
  }

  /** Returns which files of a shard with a primary await an operator, or null if there are none. */
  public static @Nullable String explainRetainedFiles(ClusterState state, ShardId shardId) {
    ShardRouting routing = requireNonNull(state.getShard(shardId));
    if (routing.retainedFiles().isEmpty()) {
      return null;
    }
    ShardCopy primary = routing.findActivePrimary(state);
    List<String> names =
        routing.retainedFiles().stream()
            .filter(RetainedFiles::awaitsOperator)
            .map(files -> describeNode(state, files.nodeId()))
            .toList();
    if (primary == null || names.isEmpty()) {
      return null;
    }
    return "the nodes "
        + names
        + " keep operations that the primary lacks, and that can have been acknowledged. To discard"
        + " those files, run "
        + formatOverride(state, shardId, describeNode(state, primary.nodeId()))
        + ". To promote them and discard the primary's later writes, name their node instead";
  }

  /** Returns the name that operators see, and the ID that data nodes log. */
  static String describeShard(ClusterState state, ShardId shardId) {
    IndexState index = state.getIndex(shardId.index());
    return index == null
        ? shardId.toString()
        : formatShardName(state, shardId) + " (" + shardId + ")";
  }

  static String describeNode(ClusterState state, NodeId nodeId) {
    NodeInfo node = state.getNode(nodeId);
    return node == null ? nodeId.toString() : node.name();
  }

  private static String explainSecondCopy(ClusterState state, InSyncCandidates candidates) {
    return "the shard waits for "
        + candidates.absent().stream()
            .map(copy -> describeHolder(state, copy))
            .collect(Collectors.joining(" or "))
        + " to return, because the copy on "
        + describeHolder(state, candidates.present().getFirst())
        + " has restarted without a clean shutdown and could be on an old disk. To promote that copy"
        + " without the comparison, which can lose acknowledged writes, run `wulan admin forget "
        + candidates.absent().stream()
            .map(copy -> formatOfflineNode(state, requireNonNull(state.getNode(copy.nodeId()))))
            .collect(Collectors.joining(" "))
        + " --accept-data-loss`";
  }

  private static String explainWitnesses(
      ClusterState state, ShardCopy copy, List<NodeInfo> offlineNodes) {
    return "the shard waits for the witnesses "
        + offlineNodes.stream().map(NodeInfo::name).toList()
        + " to return, because its only in-sync copy, on "
        + describeHolder(state, copy)
        + ", has restarted without a clean shutdown and could be on an old disk. To promote that"
        + " copy without the comparison, which can lose acknowledged writes, run `wulan admin"
        + " forget "
        + offlineNodes.stream()
            .map(node -> formatOfflineNode(state, node))
            .collect(Collectors.joining(" "))
        + " --accept-data-loss`";
  }

  private static boolean isUnproven(ClusterState state, ShardCopy copy) {
    return requireNonNull(state.getNode(copy.nodeId())).getDiskStatus(copy.getInSyncBootId())
        == EarlierBoot.DiskStatus.UNPROVEN;
  }

  /** Returns the name of {@code node}, or its ID if the name does not identify it in a command. */
  private static String formatOfflineNode(ClusterState state, NodeInfo node) {
    long nameCount =
        state.nodes().values().stream().filter(other -> other.name().equals(node.name())).count();
    return nameCount == 1 && node.name().matches("\\w[\\w.-]*")
        ? node.name()
        : node.getId().toString();
  }

  private static String describeHolder(ClusterState state, ShardCopy copy) {
    return "node [" + describeNode(state, copy.nodeId()) + "] (" + copy.nodeId() + ")";
  }

  static String formatShardName(ClusterState state, ShardId shardId) {
    return "[" + getIndexName(state, shardId) + "][" + shardId.number() + "]";
  }

  private static String formatOverride(ClusterState state, ShardId shardId, String nodeName) {
    return "`wulan admin accept-data-loss --index "
        + getIndexName(state, shardId)
        + " --shard "
        + shardId.number()
        + " --node "
        + nodeName
        + "`";
  }

  private static String getIndexName(ClusterState state, ShardId shardId) {
    return requireNonNull(state.getIndex(shardId.index())).metadata().name();
  }

  private static String adviseOnFailedRestore(
      ClusterState state, BackupRun.Restore restore, ShardId shardId) {
    if (state.mayHaveLostChanges(shardId.index())) {
      return "It can have succeeded before force-master, so this index can have the only copy of later writes. To keep them, choose a node from store_copies in _cluster/allocation/explain and run "
          + formatOverride(state, shardId, "NODE");
    }
    BackupRun.RestoredIndex index = restore.indices().get(shardId.index());
    return index == null || index.replacement() == null
        ? "Delete the index, and restore it again or from another snapshot"
        : "The closed index [%s] is unchanged: open it, or restore another snapshot onto it"
            .formatted(index.name());
  }
}
