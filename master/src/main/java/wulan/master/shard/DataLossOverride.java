package wulan.master.shard;

import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.Ids;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexState;
import wulan.state.node.NodeInfo;
import wulan.state.node.RetainedFiles;
import wulan.state.shard.AcceptDataLossRequest;
import wulan.state.shard.PrimaryTerms;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/** Executes the decisions by which an operator gives up acknowledged writes of a shard. */
final class DataLossOverride {
  private static final Logger LOG = LoggerFactory.getLogger(DataLossOverride.class);

  private DataLossOverride() {}

  static void acceptDataLoss(
      StateBuilder builder, AcceptDataLossRequest request, RandomGenerator random) {
    ClusterState state = builder.getState();
    ShardRouting routing = state.getShard(request.shardId());
    NodeInfo node = state.getNode(request.nodeId());
    String shard = ShardDescriptions.describeShard(state, request.shardId());
    if (routing == null) {
      throw WulanException.createIllegalArgument("shard " + shard + " does not exist");
    }
    if (node == null || !node.online() || !node.dataNode()) {
      throw WulanException.createIllegalArgument(
          "node ["
              + ShardDescriptions.describeNode(state, request.nodeId())
              + "] is not an online data node");
    }
    ShardCopy primary = routing.findActivePrimary(state);
    ShardCopy copy = routing.findCopy(node.getId());
    boolean holdsActiveCopy = copy != null && copy.isActive(state);
    if (routing.primaryTerm() != request.primaryTerm()
        || (primary != null) != request.primaryActive()) {
      if (copy != null && routing.historyId() == request.primaryTerm() + 1) {
        return; // A repeated request.
      }
      throw WulanException.createIllegalArgument(
          "shard "
              + shard
              + " has just gained or lost a primary; check whether it still needs this command");
    }
    ShardRouting updated;
    if (primary == null || routing.hasReportedFiles(node.identity())) {
      LOG.warn("shard {}: an operator accepted data loss and promoted node {}", shard, node.name());
      updated = promoteFiles(state, routing, node, Ids.generateId(random));
    } else if (holdsActiveCopy
        && routing.retainedFiles().stream().anyMatch(RetainedFiles::awaitsOperator)) {
      LOG.warn(
          "shard {}: an operator discarded the retained files {}", shard, routing.retainedFiles());
      updated = routing;
      for (RetainedFiles files : routing.retainedFiles()) {
        updated = permitDiscard(updated, files.nodeId(), files.bootId(), routing.primaryTerm());
      }
    } else if (holdsActiveCopy && routing.historyId() == routing.primaryTerm()) {
      return; // The operator has repeated the command.
    } else {
      throw WulanException.createIllegalArgument(
          "shard "
              + shard
              + " already has a primary on node ["
              + ShardDescriptions.describeNode(state, primary.nodeId())
              + "], and node ["
              + node.name()
              + "] has reported no operation that it lacks");
    }
    builder.applyChange(new StateChange.PutShard(request.shardId(), updated));
  }

  /**
   * Starts a new history after the masters have lost state versions. Its term is above any that the
   * copies can hold, also after a second rollback to the same version, because {@code force-master}
   * accepts only a {@code generation} above every stored term.
   *
   * @param generation the time of the operator's decision in epoch milliseconds, or the operator's
   *     first term
   */
  static ShardRouting skipLostTerms(ShardRouting routing, long generation, int formatVersion) {
    return routing
        .withPrimary(
            PrimaryTerms.computeFirstTerm(routing.primaryTerm(), generation),
            routing.primaryAllocationId())
        .withNewHistory(false, formatVersion);
  }

  /**
   * Gives every mapping a version above the lost ones. A copy waits for the mapping version of each
   * operation in its log, and takes equal versions for equal mappings.
   */
  static void skipLostMappingVersions(StateBuilder builder, long generation) {
    for (IndexState index : builder.getState().indices().values()) {
      IndexMetadata metadata = index.metadata();
      builder.applyChange(
          new StateChange.PutFields(
              metadata.uuid(),
              PrimaryTerms.computeFirstTerm(metadata.mapping().version(), generation),
              List.of()));
    }
  }

  /**
   * Applies {@link #skipLostTerms} to a shard that gets its first primary in {@code builder}, if
   * the lost versions can have started it too. Otherwise returns {@code routing} itself.
   */
  static ShardRouting skipLostFirstTerm(
      StateBuilder builder, ShardId shardId, ShardRouting routing) {
    ShardRouting committed = builder.getBaseState().getShard(shardId);
    if (committed == null || committed.primaryTerm() > 0 || routing.primaryTerm() == 0) {
      return routing;
    }
    ClusterState state = builder.getState();
    long generation = state.lineage().position().generation();
    return state.mayHaveLostChanges(shardId.index())
            && routing.getHistoryStartTerm() < PrimaryTerms.computeFirstTerm(0, generation)
        ? skipLostTerms(routing, generation, state.formatVersion())
        : routing;
  }

  /**
   * Makes the files on {@code node} the only copy. The operator could not examine the files of an
   * offline node, so those are kept, and can still be chosen when it returns.
   */
  private static ShardRouting promoteFiles(
      ClusterState state, ShardRouting routing, NodeInfo node, long allocationId) {
    long term = routing.primaryTerm() + 1;
    ShardRouting updated = routing;
    for (NodeId nodeId : ShardLocations.listNodesWithFiles(routing)) {
      NodeInfo other = state.getNode(nodeId);
      if (other != null && other.online()) {
        updated = permitDiscard(updated, nodeId, other.identity().bootId(), term);
      }
    }
    ShardCopy copy = new ShardCopy(allocationId, node.getId(), node.identity().bootId(), 0);
    return updated
        .withRetainedFiles(node.getId(), null)
        .withCopies(List.of(copy))
        .withPrimary(term, allocationId)
        .withNewHistory(true, state.formatVersion());
  }

  private static ShardRouting permitDiscard(
      ShardRouting routing, NodeId nodeId, long bootId, long term) {
    RetainedFiles files = routing.findRetainedFiles(nodeId);
    long discardBeforeTerm = files == null ? term : Math.max(term, files.lastTerm() + 1);
    return routing.withRetainedFiles(
        nodeId, new RetainedFiles(nodeId, bootId, 0, -1, discardBeforeTerm));
  }
}
