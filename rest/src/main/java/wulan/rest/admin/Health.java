package wulan.rest.admin;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.Stream;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.index.IndexState;
import wulan.state.node.NodeInfo;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/** The copy counts and status of a shard, an index or the cluster. */
public record Health(
    Status status,
    int activePrimaryCount,
    int activeCount,
    int relocatingCount,
    int initializingCount,
    int unassignedCount,
    int delayedCount) {
  public static final Health EMPTY = new Health(Status.GREEN, 0, 0, 0, 0, 0, 0);

  /** Red, without any copy. */
  public static final Health UNAVAILABLE = new Health(Status.RED, 0, 0, 0, 0, 0, 0);

  /** From best to worst. */
  public enum Status {
    GREEN,
    YELLOW,
    RED;

    public static Status parseStatus(String text) {
      return Arrays.stream(values())
          .filter(status -> status.name().equalsIgnoreCase(text))
          .findFirst()
          .orElseThrow(
              () ->
                  WulanException.createIllegalArgument(
                      "unknown cluster health status [" + text + "]"));
    }

    public boolean isWorseThan(Status other) {
      return compareTo(other) > 0;
    }

    public String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Yellow, without any copy. */
  public static final Health DEGRADED = new Health(Status.YELLOW, 0, 0, 0, 0, 0, 0);

  /**
   * A shard is green only when its copies have replayed their logs, and so can serve at once, and
   * none of them has a lost document.
   */
  public static Health ofShard(ClusterState state, IndexState index, int number) {
    // Health is polled on the data loop, so the usual shard is counted without building its views.
    ShardRouting routing = index.shards().get(number);
    int requiredCount = 1 + index.metadata().replicaCount();
    boolean damaged = !listDamagedNodes(state, index, number).isEmpty();
    if (routing.copies().size() == requiredCount && isSettled(state, routing)) {
      return new Health(damaged ? Status.YELLOW : Status.GREEN, 1, requiredCount, 0, 0, 0, 0);
    }
    List<CopyView> copies = CopyView.listCopies(state, index, number);
    int activeCount = countCopies(copies, CopyView::isActive);
    CopyView primary = copies.getFirst();
    Status status =
        activeCount > index.metadata().replicaCount()
                && !damaged
                && routing.copies().stream().noneMatch(copy -> isReplaying(state, copy))
            ? Status.GREEN
            : Status.YELLOW;
    return new Health(
        primary.state() == CopyView.State.UNASSIGNED ? Status.RED : status,
        primary.isActive() ? 1 : 0,
        activeCount,
        countCopies(copies, copy -> copy.state() == CopyView.State.RELOCATING),
        countCopies(copies, copy -> copy.state() == CopyView.State.INITIALIZING),
        countCopies(copies, copy -> copy.state() == CopyView.State.UNASSIGNED),
        countCopies(
            copies, copy -> !copy.primary() && copy.node() != null && !copy.node().online()));
  }

  /** Returns the nodes whose in-sync copy of a shard has a lost or corrupt document. */
  public static List<NodeInfo> listDamagedNodes(ClusterState state, IndexState index, int number) {
    List<NodeInfo> nodes = List.of();
    for (ShardCopy copy : index.shards().get(number).copies()) {
      NodeInfo node = state.getNode(copy.nodeId());
      if (node != null
          && !node.problems().damagedShards().isEmpty()
          && copy.isInSync()
          && node.problems()
              .damagedShards()
              .contains(new ShardId(index.metadata().uuid(), number))) {
        nodes = Stream.concat(nodes.stream(), Stream.of(node)).toList();
      }
    }
    return nodes;
  }

  public static Health ofIndices(ClusterState state, Collection<IndexState> indices) {
    Health health = EMPTY;
    for (IndexState index : indices) {
      for (int number = 0; number < index.shards().size(); number++) {
        health = health.addHealth(ofShard(state, index, number));
      }
    }
    return health;
  }

  public Health addHealth(Health other) {
    return new Health(
        other.status.isWorseThan(status) ? other.status : status,
        activePrimaryCount + other.activePrimaryCount,
        activeCount + other.activeCount,
        relocatingCount + other.relocatingCount,
        initializingCount + other.initializingCount,
        unassignedCount + other.unassignedCount,
        delayedCount + other.delayedCount);
  }

  public double getActivePercent() {
    int totalCount = activeCount + initializingCount + unassignedCount;
    return totalCount == 0 ? 100 : 100.0 * activeCount / totalCount;
  }

  /** Returns whether the shard has its primary, and every copy is active and not relocating. */
  private static boolean isSettled(ClusterState state, ShardRouting routing) {
    for (ShardCopy copy : routing.copies()) {
      if (!copy.isActive(state)
          || isReplaying(state, copy)
          || routing.findAllocation(copy.replacedAllocationId()) != null) {
        return false;
      }
    }
    return routing.findAllocation(routing.primaryAllocationId()) != null;
  }

  private static boolean isReplaying(ClusterState state, ShardCopy copy) {
    NodeInfo node = state.getNode(copy.nodeId());
    return node != null && node.replaying() && node.online();
  }

  private static int countCopies(List<CopyView> copies, Predicate<CopyView> condition) {
    int copyCount = 0;
    for (CopyView copy : copies) {
      copyCount += condition.test(copy) ? 1 : 0;
    }
    return copyCount;
  }
}
