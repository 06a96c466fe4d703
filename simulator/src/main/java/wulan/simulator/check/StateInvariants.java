package wulan.simulator.check;

import static java.util.Objects.requireNonNull;
import static wulan.simulator.check.Checks.checkCondition;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import wulan.master.CopyLimit;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.runtime.Wildcards;
import wulan.state.ClusterState;
import wulan.state.StateChange;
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

/** Checks the rules for aliases, the copy limit, zones and blocks on the committed states. */
final class StateInvariants {
  private static final List<IndexBlock> INHERITED_BLOCKS =
      List.of(IndexBlock.WRITE, IndexBlock.READ);

  /** The source of each live reindex, as it was just before its alias moved. */
  private final Map<Long, IndexMetadata> replacedSourcesByJobId = new HashMap<>();

  /** Checks {@code current}, which follows {@code previous}. */
  void checkState(ClusterState previous, ClusterState current) {
    checkNames(current);
    if (current.version() == previous.version() + 1) {
      checkCopyLimit(previous, current);
    }
  }

  /** Checks one change of a version, which is about to be applied to {@code state}. */
  void checkChange(ClusterState state, StateChange change) {
    if (change instanceof StateChange.PutIndex(IndexMetadata after)) {
      IndexState before = state.getIndex(after.uuid());
      if (before != null) {
        checkBlocks(before.metadata(), after);
      }
    } else if (change instanceof StateChange.RemoveIndex(IndexUuid uuid)) {
      IndexState index = state.getIndex(uuid);
      checkCondition(
          index == null || !IndexBlock.READ_ONLY.isSet(index.metadata()),
          () -> "blocks: the read-only index " + uuid + " was deleted");
    } else if (change instanceof StateChange.PutNode(NodeInfo node)) {
      checkDeclaredZone(state, node);
    } else if (change instanceof StateChange.PutShard(ShardId shardId, ShardRouting routing)) {
      checkZoneShare(state, shardId, routing);
    }
  }

  static void checkNames(ClusterState state) {
    Map<String, Set<IndexUuid>> aliasIndices = new TreeMap<>();
    Set<String> writeAliases = new HashSet<>();
    for (IndexState indexState : state.indices().values()) {
      IndexMetadata index = indexState.metadata();
      checkCondition(
          index.uuid().equals(state.indexNames().get(index.name())),
          () -> "aliases: the name [" + index.name() + "] does not resolve to " + index.uuid());
      for (Alias alias : index.aliases().values()) {
        aliasIndices.computeIfAbsent(alias.name(), _ -> new TreeSet<>()).add(index.uuid());
        checkCondition(
            state.getIndex(alias.name()) == null,
            () -> "aliases: [" + alias.name() + "] is both an alias and an index");
        checkCondition(
            !Boolean.TRUE.equals(alias.writeIndex()) || writeAliases.add(alias.name()),
            () -> "aliases: [" + alias.name() + "] has several write indices");
      }
    }
    checkCondition(
        aliasIndices.equals(state.aliasIndices())
            && state.indexNames().size() == state.indices().size(),
        () ->
            "aliases: the lookup tables %s and %s differ from the indices, whose aliases are %s"
                .formatted(state.indexNames(), state.aliasIndices(), aliasIndices));
  }

  /**
   * A lower limit or a forgotten node can leave more copies than the limit, but no addition can.
   */
  static void checkCopyLimit(ClusterState previous, ClusterState current) {
    long copyCount = countCopies(current);
    long addedCount = copyCount - countCopies(previous);
    checkCondition(
        addedCount <= 0
            || addedCount <= CopyLimit.countFreeCopies(previous)
            || CopyLimit.countFreeCopies(current) >= 0,
        () ->
            "copy limit: version %d raises the copy count to %d, beyond the limit"
                .formatted(current.version(), copyCount));
  }

  private static long countCopies(ClusterState state) {
    return state.indices().values().stream()
        .mapToLong(index -> CopyLimit.countCopies(index.metadata()))
        .sum();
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

  private void checkBlocks(IndexMetadata before, IndexMetadata after) {
    if (entersPhase(before, after, IndexSwap.Phase.REPLACED)) {
      checkCondition(
          IndexBlock.WRITE.isSet(after) && after.aliases().isEmpty(),
          () -> "blocks: the replaced index [" + after.name() + "] takes writes or has an alias");
      replacedSourcesByJobId.put(requireNonNull(after.swap()).jobId(), before);
    } else if (entersPhase(before, after, IndexSwap.Phase.OPENING)) {
      IndexMetadata source = replacedSourcesByJobId.remove(requireNonNull(after.swap()).jobId());
      checkCondition(
          source != null
              && INHERITED_BLOCKS.stream()
                  .allMatch(block -> !block.isSet(source) || block.isSet(after)),
          () -> "blocks: [" + after.name() + "] lacks a block of the index that it replaces");
    }
    checkCondition(
        !IndexBlock.READ_ONLY.isSet(before)
            || !IndexBlock.READ_ONLY.isSet(after)
            || before.aliases().equals(after.aliases()),
        () -> "blocks: the aliases of the read-only index [" + after.name() + "] have changed");
  }

  private static boolean entersPhase(
      IndexMetadata before, IndexMetadata after, IndexSwap.Phase phase) {
    return IndexSwap.hasPhase(after, phase) && !IndexSwap.hasPhase(before, phase);
  }
}
