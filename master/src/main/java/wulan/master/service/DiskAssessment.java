package wulan.master.service;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import wulan.master.protocol.JoinRequest;
import wulan.runtime.NodeId;
import wulan.state.ClusterState;
import wulan.state.index.IndexState;
import wulan.state.node.BootSummary;
import wulan.state.node.EarlierBoot;
import wulan.state.node.EarlierBoot.DiskStatus;
import wulan.state.node.NodeInfo;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/**
 * How the disk of a joining process compares with what the masters know of its predecessors.
 *
 * @param earlierBoots a result for each earlier process that an in-sync entry names
 * @param holdsOwnCopies whether in-sync entries name the joining process, which was replaced while
 *     it was running
 */
record DiskAssessment(boolean oldDisk, List<EarlierBoot> earlierBoots, boolean holdsOwnCopies) {
  /**
   * Compares the disk of {@code join} with the node's {@code registered} process and the earlier
   * ones.
   *
   * @param walPosition the highest position in the heartbeats of the registered process
   */
  static DiskAssessment assessDisk(
      ClusterState state, NodeInfo registered, long walPosition, JoinRequest join) {
    BootSummary latest =
        Objects.requireNonNullElse(
            registered.cleanShutdown(),
            new BootSummary(registered.identity().bootId(), walPosition, 0));
    boolean continuesLatest = compareDisk(latest, join).diskStatus() != DiskStatus.OLD;
    Set<Long> bootIds = listInSyncBootIds(state, registered.getId());
    boolean holdsOwnCopies = bootIds.remove(join.node().identity().bootId());
    List<EarlierBoot> earlierBoots = new ArrayList<>();
    for (long bootId : bootIds) {
      EarlierBoot known = registered.findEarlierBoot(bootId);
      BootSummary summary = known == null ? new BootSummary(bootId, 0, 0) : known.summary();
      if (bootId == latest.bootId()) {
        earlierBoots.add(compareDisk(latest, join));
      } else if (continuesLatest && findStoredBoot(join, bootId) == null) {
        // A disk lists only its recent boots, and this is the disk that was assessed before.
        earlierBoots.add(new EarlierBoot(summary, registered.getDiskStatus(bootId)));
      } else {
        earlierBoots.add(compareDisk(summary, join));
      }
    }
    // The current disk lacks the boot of an old disk that ran in between.
    boolean oldDisk =
        (!continuesLatest && !registered.oldDisk())
            || earlierBoots.stream().anyMatch(boot -> boot.diskStatus() == DiskStatus.OLD);
    return new DiskAssessment(oldDisk, earlierBoots, holdsOwnCopies);
  }

  /**
   * Returns whether this disk has in-sync copies of a process whose writes have {@code status} on
   * the disk of {@code registered}.
   */
  boolean holdsCopiesWithStatus(NodeInfo registered, DiskStatus status, long ownBootId) {
    return (holdsOwnCopies && registered.getDiskStatus(ownBootId) == status)
        || earlierBoots.stream()
            .anyMatch(
                boot ->
                    boot.diskStatus() != DiskStatus.OLD
                        && registered.getDiskStatus(boot.summary().bootId()) == status);
  }

  private static EarlierBoot compareDisk(BootSummary recorded, JoinRequest join) {
    BootSummary stored = findStoredBoot(join, recorded.bootId());
    if (stored == null || stored.walPosition() < recorded.walPosition()) {
      return new EarlierBoot(recorded, DiskStatus.OLD);
    }
    boolean tokenMatches =
        recorded.shutdownToken() != 0 && recorded.shutdownToken() == stored.shutdownToken();
    // Heartbeats lag, so the disk can know a later position, which exposes older images of it.
    return new EarlierBoot(
        new BootSummary(recorded.bootId(), stored.walPosition(), recorded.shutdownToken()),
        tokenMatches ? DiskStatus.COMPLETE : DiskStatus.UNPROVEN);
  }

  private static @Nullable BootSummary findStoredBoot(JoinRequest join, long bootId) {
    return join.storedBoots().stream()
        .filter(boot -> boot.bootId() == bootId)
        .findFirst()
        .orElse(null);
  }

  private static Set<Long> listInSyncBootIds(ClusterState state, NodeId nodeId) {
    Set<Long> bootIds = new TreeSet<>();
    for (IndexState index : state.indices().values()) {
      for (ShardRouting routing : index.shards()) {
        ShardCopy copy = routing.findCopy(nodeId);
        if (copy != null && copy.isInSync()) {
          bootIds.add(copy.getInSyncBootId());
        }
      }
    }
    return bootIds;
  }
}
