package wulan.rest.admin;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.ShardId;
import wulan.state.ClusterState;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexState;
import wulan.state.node.NodeInfo;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/**
 * One configured copy of a shard, in OpenSearch's routing states. A relocation is one view.
 *
 * @param copy null if no node holds this copy
 * @param node the node of {@code copy}; for an unassigned copy, where its data was last
 */
public record CopyView(
    IndexMetadata index,
    int shardNumber,
    boolean primary,
    State state,
    @Nullable ShardCopy copy,
    @Nullable NodeInfo node,
    @Nullable NodeInfo relocationTarget,
    @Nullable String unassignedReason) {
  /** The {@code unassignedReason} of a shard that has no files until its restore succeeds. */
  public static final String AWAITS_RESTORE = "NEW_INDEX_RESTORED";

  /** The routing states. */
  public enum State {
    STARTED,
    RELOCATING,
    INITIALIZING,
    UNASSIGNED
  }

  public boolean isActive() {
    return state == State.STARTED || state == State.RELOCATING;
  }

  public ShardId getShardId() {
    return new ShardId(index.uuid(), shardNumber);
  }

  public @Nullable NodeInfo getAssignedNode() {
    return state == State.UNASSIGNED ? null : node;
  }

  public static List<CopyView> listCopies(ClusterState state, Collection<IndexState> indices) {
    List<CopyView> views = new ArrayList<>();
    for (IndexState index : indices) {
      for (int number = 0; number < index.shards().size(); number++) {
        views.addAll(listCopies(state, index, number));
      }
    }
    return views;
  }

  /** Returns the copies of one shard. Exactly the first is the primary. */
  public static List<CopyView> listCopies(ClusterState state, IndexState index, int number) {
    ShardRouting routing = index.shards().get(number);
    ShardId shardId = new ShardId(index.metadata().uuid(), number);
    boolean awaitsRestore =
        state.backups().findAwaitedRestore(shardId, routing) != null
            && !state.mayHaveLostChanges(shardId.index());
    String reason = awaitsRestore ? AWAITS_RESTORE : "NODE_LEFT";
    boolean canRecover =
        routing.primaryTerm() == 0
            ? !state.backups().hasFailedRestore(shardId, routing)
            : routing.findActivePrimary(state) != null;
    List<ShardCopy> copies = new ArrayList<>(routing.copies());
    copies.removeIf(copy -> isRepresentedByAnother(state, routing, copy));
    copies.removeIf(
        copy -> canRecover && copy.retiring() && findReplacement(routing, copy) == null);
    copies.sort(Comparator.comparing(copy -> copy.allocationId() != routing.primaryAllocationId()));
    List<CopyView> views = new ArrayList<>();
    for (ShardCopy copy : copies) {
      NodeInfo node = state.getNode(copy.nodeId());
      ShardCopy replacement = findReplacement(routing, copy);
      State copyState;
      if (copy.isActive(state) && (canRecover || !views.isEmpty())) {
        copyState = replacement == null ? State.STARTED : State.RELOCATING;
      } else {
        copyState =
            canRecover && node != null && node.online() ? State.INITIALIZING : State.UNASSIGNED;
      }
      views.add(
          new CopyView(
              index.metadata(),
              number,
              views.isEmpty(),
              copyState,
              copy,
              node,
              copyState == State.RELOCATING
                  ? state.getNode(requireNonNull(replacement).nodeId())
                  : null,
              copyState == State.UNASSIGNED ? reason : null));
    }
    while (views.size() <= index.metadata().replicaCount()) {
      // The state keeps no history, so the reason for an absent copy follows from the term.
      String absenceReason =
          routing.primaryTerm() <= 1 && !awaitsRestore ? "INDEX_CREATED" : reason;
      views.add(
          new CopyView(
              index.metadata(),
              number,
              views.isEmpty(),
              State.UNASSIGNED,
              null,
              null,
              null,
              absenceReason));
    }
    return views;
  }

  /** An active copy stands for its replacement; a replacement stands for an inactive replica. */
  private static boolean isRepresentedByAnother(
      ClusterState state, ShardRouting routing, ShardCopy copy) {
    for (ShardCopy source : routing.copies()) {
      ShardCopy replacement = findReplacement(routing, source);
      boolean sourceShown =
          source.isActive(state) || source.allocationId() == routing.primaryAllocationId();
      if (replacement != null) {
        boolean promoted = replacement.allocationId() == routing.primaryAllocationId();
        if (copy.equals(sourceShown && !promoted ? replacement : source)) {
          return true;
        }
      }
    }
    return false;
  }

  private static @Nullable ShardCopy findReplacement(ShardRouting routing, ShardCopy source) {
    for (ShardCopy copy : routing.copies()) {
      if (copy.replacedAllocationId() == source.allocationId()) {
        return copy;
      }
    }
    return null;
  }
}
