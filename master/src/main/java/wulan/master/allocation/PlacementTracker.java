package wulan.master.allocation;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import wulan.master.ChangeCursor;
import wulan.master.shard.ShardSupervisor;
import wulan.runtime.Backoff;
import wulan.runtime.Ids;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.backup.BackupRun;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexState;
import wulan.state.node.NodeInfo;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/**
 * The routing table indexed by node, updated in time proportional to each change, and the one place
 * where the allocator changes a shard's copies. State loop only.
 */
final class PlacementTracker {
  private static final Backoff BACKOFF = new Backoff(Nanos.ofMillis(250), Nanos.ofSeconds(30));

  private final Scheduler scheduler;
  private final ChangeCursor cursor = new ChangeCursor();
  private final Map<NodeId, TrackedNode> nodes = new LinkedHashMap<>();
  private final Map<IndexUuid, List<TrackedShard>> shardsByIndex = new LinkedHashMap<>();
  private final Set<ShardId> dirtyShards = new LinkedHashSet<>();
  private final Set<IndexUuid> compactIndices = new HashSet<>();
  private StateBuilder builder = new StateBuilder(ClusterState.EMPTY);
  private ClusterState state = ClusterState.EMPTY;
  private boolean initialized;
  private long nodeChangeCount;
  private int unavailableShardCount;
  private int relocationCount;
  private long partnerCount;

  PlacementTracker(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Catches up with {@code newBuilder}, which then receives the allocator's changes. */
  void synchronizeState(StateBuilder newBuilder) {
    builder = newBuilder;
    state = newBuilder.getState();
    Set<NodeId> changedNodes = new LinkedHashSet<>();
    Set<IndexUuid> changedIndices = new LinkedHashSet<>();
    Set<ShardId> changedShards = new LinkedHashSet<>();
    if (!initialized) {
      changedNodes.addAll(state.nodes().keySet());
      changedIndices.addAll(state.indices().keySet());
    }
    for (StateChange change : cursor.readChanges(newBuilder)) {
      switch (change) {
        case StateChange.PutNode(NodeInfo node) -> changedNodes.add(node.getId());
        case StateChange.RemoveNode(NodeId nodeId) -> changedNodes.add(nodeId);
        case StateChange.PutIndex(IndexMetadata metadata) -> changedIndices.add(metadata.uuid());
        case StateChange.RemoveIndex(IndexUuid uuid) -> changedIndices.add(uuid);
        case StateChange.PutShard(ShardId shardId, _) -> changedShards.add(shardId);
        default -> {}
      }
    }
    changedNodes.forEach(nodeId -> updateNode(nodeId, changedShards));
    changedIndices.forEach(uuid -> updateIndex(uuid, changedShards));
    for (ShardId shardId : changedShards) {
      TrackedShard shard = findShard(shardId);
      if (shard != null) {
        ShardRouting routing = requireNonNull(state.getShard(shardId));
        recordFailures(shard, routing);
        updateShard(shard, routing);
        dirtyShards.add(shardId);
      }
    }
    initialized = true;
  }

  /** Leaves the changes of {@code newBuilder} to a later {@link #synchronizeState}. */
  void postponeChanges(StateBuilder newBuilder) {
    cursor.postponeChanges(newBuilder);
  }

  ClusterState getState() {
    return state;
  }

  /** Returns a number that grows whenever a node joins, leaves or changes. */
  long getNodeChangeCount() {
    return nodeChangeCount;
  }

  int getUnavailableShardCount() {
    return unavailableShardCount;
  }

  /** Returns how many active copies are being replaced. */
  int getRelocationCount() {
    return relocationCount;
  }

  /** Returns the sum, over all copies, of the number of other copies of their shard. */
  long getPartnerCount() {
    return partnerCount;
  }

  void setShardSize(TrackedShard shard, long sizeBytes) {
    if (sizeBytes < shard.sizeBytes && !shard.isRelocating()) {
      markDirty(shard.id); // It might fit where it did not.
    } else if (shard.sizeBytes == 0 && shard.findCopy(copy -> copy.node().hasFailed()) != null) {
      markDirty(shard.id); // The start of its rebuild depends on its size.
    }
    countRecoveries(shard, -1);
    shard.sizeBytes = sizeBytes;
    shard.sizeReported = true;
    countRecoveries(shard, 1);
  }

  /** See {@link CompactSizing}. */
  boolean isCompact(IndexUuid index) {
    return compactIndices.contains(index);
  }

  void setCompact(IndexUuid index, boolean compact) {
    if (compact ? compactIndices.add(index) : compactIndices.remove(index)) {
      for (TrackedShard shard : getShards(index)) {
        shard.listStayingCopies().forEach(copy -> copy.node().compactCopyCount += compact ? 1 : -1);
      }
    }
  }

  Collection<TrackedNode> getNodes() {
    return nodes.values();
  }

  @Nullable TrackedNode findNode(NodeId nodeId) {
    return nodes.get(nodeId);
  }

  @Nullable TrackedShard findShard(ShardId shardId) {
    List<TrackedShard> shards = shardsByIndex.get(shardId.index());
    return shards == null ? null : shards.get(shardId.number());
  }

  List<TrackedShard> getShards(IndexUuid index) {
    return requireNonNull(shardsByIndex.get(index));
  }

  IndexMetadata getMetadata(IndexUuid index) {
    return requireNonNull(state.getIndex(index)).metadata();
  }

  void markDirty(ShardId shardId) {
    dirtyShards.add(shardId);
  }

  void markAllDirty() {
    shardsByIndex.values().forEach(shards -> shards.forEach(shard -> markDirty(shard.id)));
  }

  /** Returns the existing shards that need another look, and forgets them. */
  List<TrackedShard> drainDirtyShards() {
    List<TrackedShard> shards =
        dirtyShards.stream().map(this::findShard).filter(Objects::nonNull).toList();
    dirtyShards.clear();
    return shards;
  }

  /** Adds an empty copy on each of {@code targets}, to replace {@code replacedCopy} if not null. */
  void addCopies(
      TrackedShard shard, List<TrackedNode> targets, TrackedShard.@Nullable Copy replacedCopy) {
    List<ShardCopy> copies = new ArrayList<>(shard.routing.copies());
    long replacedId = replacedCopy == null ? 0 : replacedCopy.routing().allocationId();
    for (TrackedNode target : targets) {
      copies.add(
          new ShardCopy(Ids.generateId(scheduler.getRandom()), target.getId(), 0, replacedId));
    }
    if (shard.isNew()) {
      // The first copy of a new shard becomes its primary.
      copies.sort(Comparator.comparingInt(copy -> countOtherPrimaries(shard, copy.nodeId())));
    }
    putRouting(shard, shard.routing.withCopies(List.copyOf(copies)));
  }

  /** Makes the existing copy {@code successor} the target of a relocation of the primary. */
  void replacePrimary(TrackedShard shard, TrackedShard.Copy successor) {
    ShardCopy target =
        successor.routing().withReplacedAllocationId(shard.routing.primaryAllocationId());
    putRouting(
        shard,
        shard.routing.withCopies(
            shard.routing.copies().stream()
                .map(copy -> copy.allocationId() == target.allocationId() ? target : copy)
                .toList()));
  }

  /** Removes {@code copy} unless that is unsafe now, and returns whether it did. */
  boolean retireCopy(TrackedShard shard, TrackedShard.Copy copy) {
    ShardRouting routing =
        ShardSupervisor.retireCopy(state, shard.routing, copy.routing().allocationId());
    if (routing.equals(shard.routing)) {
      return false;
    }
    putRouting(shard, routing);
    return true;
  }

  private int countOtherPrimaries(TrackedShard shard, NodeId nodeId) {
    TrackedNode node = nodes.get(nodeId);
    boolean holdsPrimary =
        shard.findCopy(copy -> copy.primary() && copy.node().equals(node)) != null;
    return node == null ? Integer.MAX_VALUE : node.primaryCount - (holdsPrimary ? 1 : 0);
  }

  private void putRouting(TrackedShard shard, ShardRouting routing) {
    builder.applyChange(new StateChange.PutShard(shard.id, routing));
    state = builder.getState();
    updateShard(shard, routing);
  }

  private void updateNode(NodeId nodeId, Set<ShardId> changedShards) {
    NodeInfo info = state.getNode(nodeId);
    TrackedNode node = nodes.get(nodeId);
    if (node != null && info != null && info.equalsExceptOwnWitnesses(node.info)) {
      node.info = info;
      return;
    }
    nodeChangeCount++;
    if (node != null) {
      changedShards.addAll(node.shards);
    }
    if (info == null) {
      if (node != null) {
        node.info = node.info.withStatus(false, state.version());
      }
      nodes.remove(nodeId);
      return;
    }
    long nowNanos = scheduler.getNanos();
    boolean hadFailed = node != null && node.hasFailed();
    // A new master learns from their heartbeats when the nodes started.
    boolean started =
        initialized && (node == null || !node.info.identity().equals(info.identity()));
    if (node == null) {
      node = new TrackedNode(info);
      node.firstSeenVersion = initialized ? state.version() : -1;
      nodes.put(nodeId, node);
    }
    node.info = info;
    if (started) {
      node.coldUntilNanos = nowNanos + TrackedNode.WARM_UP_NANOS;
    }
    if (hadFailed != node.hasFailed()) {
      node.recordHealthChange(collectOutOfSyncIds(node), nowNanos);
    }
    for (TrackedNode other : nodes.values()) {
      if (!other.info.online() && other.info.getAddress().equals(info.getAddress())) {
        changedShards.addAll(other.shards);
      }
    }
  }

  /** Reassesses the shards of each node whose copies cannot catch up, because its disk is full. */
  void markBlockedShardsDirty() {
    for (TrackedNode node : nodes.values()) {
      if (node.disk.isAtFloodStage() && !collectOutOfSyncIds(node).isEmpty()) {
        node.shards.forEach(this::markDirty);
      }
    }
  }

  private Set<Long> collectOutOfSyncIds(TrackedNode node) {
    return node.shards.stream()
        .flatMap(shardId -> requireNonNull(findShard(shardId)).copies.stream())
        .filter(copy -> copy.node() == node && !copy.routing().isInSync())
        .map(copy -> copy.routing().allocationId())
        .collect(Collectors.toSet());
  }

  private void updateIndex(IndexUuid uuid, Set<ShardId> changedShards) {
    IndexState index = state.getIndex(uuid);
    if (index == null) {
      shardsByIndex
          .getOrDefault(uuid, List.of())
          .forEach(shard -> updateShard(shard, ShardRouting.UNASSIGNED));
      shardsByIndex.remove(uuid);
      compactIndices.remove(uuid);
      return;
    }
    shardsByIndex
        .computeIfAbsent(
            uuid,
            _ ->
                IntStream.range(0, index.shards().size())
                    .mapToObj(number -> createShard(new ShardId(uuid, number)))
                    .toList())
        .forEach(shard -> changedShards.add(shard.id));
  }

  /** A shard that a restore fills has the size of its snapshot from the start. */
  private TrackedShard createShard(ShardId shardId) {
    TrackedShard shard = new TrackedShard(shardId);
    BackupRun.Restore restore =
        state.backups().findAwaitedRestore(shardId, requireNonNull(state.getShard(shardId)));
    if (restore != null) {
      BackupRun.RestoredIndex index = requireNonNull(restore.indices().get(shardId.index()));
      shard.sizeBytes = index.shards().get(shardId.number()).total().bytes();
    }
    return shard;
  }

  /** Starts a backoff for each copy that another component dropped from a node that is online. */
  private void recordFailures(TrackedShard shard, ShardRouting routing) {
    for (TrackedShard.Copy copy : shard.copies) {
      NodeId nodeId = copy.node().getId();
      if (!copy.leaving() && copy.node().info.online() && routing.findCopy(nodeId) == null) {
        shard.retryNanos = scheduler.getNanos() + BACKOFF.computeDelayNanos(shard.failureCount++);
        shard.lastFailedNode = nodeId;
      }
    }
  }

  private void updateShard(TrackedShard shard, ShardRouting routing) {
    countShard(shard, -1);
    if (shard.lastChangeMillis == 0 || !routing.equals(shard.routing)) {
      shard.lastChangeMillis = scheduler.getWallMillis();
    }
    boolean wasRestoring = shard.isRestoring();
    shard.routing = routing;
    ShardCopy primary = routing.findActivePrimary(state);
    TrackedNode primaryNode = primary == null ? null : nodes.get(primary.nodeId());
    List<TrackedShard.Copy> copies = new ArrayList<>(routing.copies().size());
    for (ShardCopy copy : routing.copies()) {
      TrackedNode node = nodes.get(copy.nodeId());
      if (node != null) {
        long id = copy.allocationId();
        boolean active = copy.isActive(state);
        boolean leaving =
            (copy.retiring() && copy.getSyncState() != ShardCopy.SyncState.STORE_FAILED)
                || routing.copies().stream().anyMatch(other -> other.replacedAllocationId() == id);
        TrackedShard.Copy earlier =
            shard.findCopy(old -> old.leaving() && old.routing().allocationId() == id);
        if (active
            && shard.findCopy(
                    old -> old.node() == node && (wasRestoring || old.recoverySource() != null))
                != null) {
          node.disk.recordArrival(shard.sizeBytes, scheduler.getNanos());
        }
        copies.add(
            new TrackedShard.Copy(
                copy,
                node,
                shard.isNew() ? copies.isEmpty() : id == routing.primaryAllocationId(),
                active,
                leaving,
                leaving && (earlier == null ? node.hasFailed() : earlier.rebuilt()),
                !active && !node.hasFailed() ? primaryNode : null));
      }
    }
    shard.copies = copies;
    countShard(shard, 1);
  }

  /** Adds the shard to all sums, or subtracts it if {@code sign} is -1. */
  private void countShard(TrackedShard shard, int sign) {
    unavailableShardCount += shard.isUnavailable() ? sign : 0;
    for (TrackedShard.Copy copy : shard.copies) {
      countCopy(shard.id, copy, sign);
      relocationCount += copy.active() && copy.leaving() ? sign : 0;
    }
    countRecoveries(shard, sign);
    List<TrackedShard.Copy> stayingCopies = shard.listStayingCopies();
    for (TrackedShard.Copy copy : stayingCopies) {
      TrackedNode node = copy.node();
      node.expectedPrimaryCount += (double) sign / stayingCopies.size();
      for (TrackedShard.Copy other : stayingCopies) {
        if (other.node() != node) {
          partnerCount += sign;
          node.sharedShardCounts.merge(
              other.node(), sign, (count, change) -> count + change == 0 ? null : count + change);
        }
      }
    }
  }

  private static void countRecoveries(TrackedShard shard, int sign) {
    for (TrackedShard.Copy copy : shard.copies) {
      if (copy.recoverySource() != null) {
        copy.node().disk.addIncomingBytes(sign * shard.sizeBytes);
        copy.node().incomingRecoveryCount += sign * shard.getRecoveryWeight();
        copy.recoverySource().outgoingRecoveryCount += sign * shard.getRecoveryWeight();
      } else if (shard.isRestoring()) {
        copy.node().disk.addIncomingBytes(sign * shard.sizeBytes);
      }
    }
  }

  private void countCopy(ShardId shardId, TrackedShard.Copy copy, int sign) {
    TrackedNode node = copy.node();
    if (sign > 0) {
      node.shards.add(shardId);
    } else {
      node.shards.remove(shardId);
    }
    if (!copy.leaving()) {
      node.copyCount += sign;
      node.compactCopyCount += isCompact(shardId.index()) ? sign : 0;
      node.primaryCount += copy.primary() ? sign : 0;
      BitSet group = node.groups.computeIfAbsent(shardId.index(), _ -> new BitSet());
      group.set(shardId.number(), sign > 0);
      if (group.isEmpty()) {
        node.groups.remove(shardId.index());
      }
    }
  }
}
