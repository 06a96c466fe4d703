package wulan.master;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.runtime.Wildcards;
import wulan.state.ClusterState;
import wulan.state.StateChange;
import wulan.state.backup.StagedIndex;
import wulan.state.index.Alias;
import wulan.state.index.IndexBlock;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexSettings;
import wulan.state.index.IndexState;
import wulan.state.job.IndexSwap;
import wulan.state.node.NodeInfo;
import wulan.state.settings.ClusterSettings;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/**
 * The rules for aliases, the copy limit, zones and blocks. Each is a rule for a change, so a state
 * that already breaks one can still be changed. A violation is a bug of a handler, and throws an
 * {@link IllegalStateException}.
 */
public final class StateInvariants {
  private static final List<IndexBlock> INHERITED_BLOCKS =
      List.of(IndexBlock.WRITE, IndexBlock.READ);

  private StateInvariants() {}

  /** Checks all rules for {@code changes}, which lead from {@code before} to {@code after}. */
  public static void checkChanges(
      ClusterState before, List<StateChange> changes, ClusterState after) {
    checkIndexChanges(before, changes, after);
    changes.forEach(change -> checkZones(before, change));
  }

  /** As {@link #checkChanges}, without the rules of {@link #checkZones}. */
  public static void checkIndexChanges(
      ClusterState before, List<StateChange> changes, ClusterState after) {
    Set<IndexUuid> changedIndices = new LinkedHashSet<>();
    for (StateChange change : changes) {
      if (change instanceof StateChange.PutIndex(IndexMetadata index)) {
        changedIndices.add(index.uuid());
      } else if (change instanceof StateChange.RemoveIndex(IndexUuid uuid)) {
        changedIndices.add(uuid);
      }
    }
    Set<String> changedNames = new LinkedHashSet<>();
    long addedCopyCount = 0;
    for (IndexUuid uuid : changedIndices) {
      IndexMetadata previous = findMetadata(before, uuid);
      IndexMetadata current = findMetadata(after, uuid);
      if (previous != null) {
        addedCopyCount -= CopyLimit.countCopies(previous);
        checkBlocks(previous, current);
      }
      if (current != null) {
        // A restore counts a new staged index instead of the closed one that it replaces.
        addedCopyCount +=
            previous == null && isStaged(current) ? 0 : CopyLimit.countCopies(current);
        if (previous == null || !previous.name().equals(current.name())) {
          changedNames.add(current.name());
          IndexState owner = before.getIndex(current.name());
          checkCondition(
              uuid.equals(after.indexNames().get(current.name()))
                  && (owner == null
                      || !hasName(findMetadata(after, owner.metadata().uuid()), current.name())),
              () -> "aliases: several indices have the name [" + current.name() + "]");
        }
        for (Alias alias : current.aliases().values()) {
          if (previous == null || !alias.equals(previous.aliases().get(alias.name()))) {
            changedNames.add(alias.name());
          }
        }
        if (previous != null && entersPhase(previous, current, IndexSwap.Phase.OPENING)) {
          checkInheritedBlocks(findSource(before, current), current);
        }
      }
    }
    changedNames.forEach(name -> checkAlias(after, name));
    checkCopyLimit(before, addedCopyCount, after);
  }

  /**
   * Checks the rules for the zones of one change, which is about to be applied to {@code state}.
   */
  public static void checkZones(ClusterState state, StateChange change) {
    if (change instanceof StateChange.PutNode(NodeInfo node)) {
      checkDeclaredZone(state, node);
    } else if (change instanceof StateChange.PutShard(ShardId shardId, ShardRouting routing)) {
      checkZoneShare(state, shardId, routing);
    }
  }

  /** Checks the alias {@code name}, if {@code state} has one. */
  public static void checkAlias(ClusterState state, String name) {
    List<IndexState> indices = state.getAliasedIndices(name);
    checkCondition(
        indices.isEmpty() || state.getIndex(name) == null,
        () -> "aliases: [" + name + "] is both an alias and an index");
    checkCondition(
        indices.stream()
                .map(index -> requireNonNull(index.metadata().aliases().get(name)))
                .filter(alias -> Boolean.TRUE.equals(alias.writeIndex()))
                .count()
            <= 1,
        () -> "aliases: [" + name + "] has several write indices");
  }

  /**
   * A lower limit or a forgotten node can leave more copies than the limit, but no addition can.
   */
  public static void checkCopyLimit(ClusterState before, long addedCount, ClusterState after) {
    checkCondition(
        addedCount <= 0
            || CopyLimit.countFreeCopies(after) >= 0
            || addedCount <= CopyLimit.countFreeCopies(before),
        () -> "copy limit: " + addedCount + " more copies exceed the limit");
  }

  /** Checks one change of an index; {@code after} is null for its deletion. */
  public static void checkBlocks(IndexMetadata before, @Nullable IndexMetadata after) {
    // The blocks of a staged index are those of its snapshot, and apply once it is installed.
    boolean wasReadOnly = IndexBlock.READ_ONLY.isSet(before) && !isStaged(before);
    if (after == null) {
      checkCondition(
          !wasReadOnly, () -> "blocks: the read-only index [" + before.name() + "] is deleted");
      return;
    }
    checkCondition(
        !entersPhase(before, after, IndexSwap.Phase.REPLACED)
            || (IndexBlock.WRITE.isSet(after) && after.aliases().isEmpty()),
        () -> "blocks: the replaced index [" + after.name() + "] takes writes or has an alias");
    checkCondition(
        !wasReadOnly
            || !IndexBlock.READ_ONLY.isSet(after)
            || before.aliases().equals(after.aliases()),
        () -> "blocks: the aliases of the read-only index [" + after.name() + "] change");
  }

  /** Checks a {@code destination} that has the blocks of the moment in which it gets the alias. */
  public static void checkInheritedBlocks(
      @Nullable IndexMetadata source, IndexMetadata destination) {
    checkCondition(
        source != null
            && INHERITED_BLOCKS.stream()
                .allMatch(block -> !block.isSet(source) || block.isSet(destination)),
        () -> "blocks: [" + destination.name() + "] lacks a block of the index that it replaces");
  }

  public static boolean entersPhase(
      IndexMetadata before, IndexMetadata after, IndexSwap.Phase phase) {
    return IndexSwap.hasPhase(after, phase) && !IndexSwap.hasPhase(before, phase);
  }

  /** Returns the index that the job of {@code destination} is replacing in {@code state}. */
  private static @Nullable IndexMetadata findSource(ClusterState state, IndexMetadata destination) {
    long jobId = requireNonNull(destination.swap()).jobId();
    return state.indices().values().stream()
        .map(IndexState::metadata)
        .filter(
            index ->
                IndexSwap.retainsTombstones(index) && requireNonNull(index.swap()).jobId() == jobId)
        .findAny()
        .orElse(null);
  }

  private static @Nullable IndexMetadata findMetadata(ClusterState state, IndexUuid uuid) {
    IndexState index = state.getIndex(uuid);
    return index == null ? null : index.metadata();
  }

  private static boolean isStaged(IndexMetadata index) {
    return index.name().equals(StagedIndex.formatName(index.uuid()));
  }

  private static boolean hasName(@Nullable IndexMetadata index, String name) {
    return index != null && index.name().equals(name);
  }

  /** A registered node keeps its zone, even if a restore has replaced the list. */
  private static void checkDeclaredZone(ClusterState state, NodeInfo node) {
    List<String> zones = ClusterSettings.ZONES.getValue(state);
    NodeInfo registered = state.getNode(node.getId());
    checkCondition(
        zones.isEmpty()
            || !node.dataNode()
            || zones.contains(node.zone())
            || (registered != null && registered.zone().equals(node.zone())),
        () -> "zones: [cluster.zones] " + zones + " lacks the zone of " + node);
  }

  /**
   * Checks that no copy is added to a zone that has its share. A shard without an active primary is
   * exempt, because an operator can choose the node of its next one.
   */
  private static void checkZoneShare(ClusterState state, ShardId shardId, ShardRouting after) {
    ShardRouting before = state.getShard(shardId);
    if (before == null || (before.primaryTerm() > 0 && before.findActivePrimary(state) == null)) {
      return;
    }
    IndexMetadata index = requireNonNull(state.getIndex(shardId.index())).metadata();
    if (after.copies().stream().filter(copy -> !isLeaving(after, copy)).count()
        > 1 + index.replicaCount()) {
      return; // The replica count was lowered, and the surplus copies have yet to retire.
    }
    for (ShardCopy added : after.copies()) {
      if (before.findCopy(added.nodeId()) != null) {
        continue;
      }
      String zone = requireNonNull(state.getNode(added.nodeId())).zone();
      long copyCount =
          after.copies().stream()
              .filter(copy -> !isLeaving(after, copy))
              .map(copy -> state.getNode(copy.nodeId()))
              .filter(node -> node != null && node.zone().equals(zone) && isAvailable(state, node))
              .count();
      checkCondition(
          copyCount <= 1 || copyCount <= computeZoneShare(state, index),
          () ->
              "zones: [%s] gets %d copies of shard %s: %s"
                  .formatted(zone, copyCount, shardId, after));
    }
  }

  private static long computeZoneShare(ClusterState state, IndexMetadata index) {
    List<NodeInfo> nodes =
        state.nodes().values().stream().filter(node -> isAvailable(state, node)).toList();
    int copyCount = 1 + index.replicaCount();
    return copyCount >= nodes.size()
            && IndexSettings.AUTO_EXPAND_REPLICAS.getValue(index.settings()).isPresent()
        ? copyCount
        : Math.ceilDiv(copyCount, nodes.stream().map(NodeInfo::zone).distinct().count());
  }

  private static boolean isLeaving(ShardRouting routing, ShardCopy copy) {
    return copy.retiring()
        || routing.copies().stream()
            .anyMatch(other -> other.replacedAllocationId() == copy.allocationId());
  }

  private static boolean isAvailable(ClusterState state, NodeInfo node) {
    return node.dataNode()
        && node.online()
        && !node.isAvoided()
        && !Wildcards.matchesAny(ClusterSettings.EXCLUDED_NAMES.getValue(state), node.name())
        && !Wildcards.matchesAny(
            ClusterSettings.EXCLUDED_IDS.getValue(state), node.getId().toString())
        && !Wildcards.matchesAny(
            ClusterSettings.EXCLUDED_IPS.getValue(state), node.getAddress().host())
        && !Wildcards.matchesAny(ClusterSettings.EXCLUDED_ZONES.getValue(state), node.zone());
  }

  private static void checkCondition(boolean condition, Supplier<String> description) {
    if (!condition) {
      throw new IllegalStateException(
          "the change breaks an invariant of the cluster state; " + description.get());
    }
  }
}
