package wulan.master.allocation;

import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wulan.master.MasterContext;
import wulan.runtime.IndexUuid;
import wulan.runtime.Wildcards;
import wulan.runtime.network.NodeAddress;
import wulan.state.ClusterState;
import wulan.state.admin.AllocationExplanation.Rejection;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexSettings;
import wulan.state.node.DiskWatermark;
import wulan.state.node.NodeReport;
import wulan.state.settings.ClusterSettings;
import wulan.state.settings.Settings;

/** The constraints on where a copy can be: one per node, zones, disk watermarks and exclusions. */
final class PlacementRules {
  private static final Rejection SAME_SHARD =
      new Rejection("same_shard", "a copy of this shard is already on this node");
  private static final Rejection RETAINED_FILES =
      new Rejection(
          "retained_files", "the node keeps operations of this shard that the primary lacks");
  private static final Rejection UNAVAILABLE =
      new Rejection(
          "node_unavailable", "the node is offline, slow, shutting down or not a data node");
  private static final Rejection EXCLUDED =
      new Rejection("filter", "the node matches [cluster.routing.allocation.exclude.*]");
  private static final Rejection ZONE_FULL =
      new Rejection("awareness", "the node's zone has its share of this shard's copies");
  private static final Rejection SHARDS_LIMIT =
      new Rejection(
          "shards_limit",
          "the node has as many copies of this index as ["
              + IndexSettings.TOTAL_SHARDS_PER_NODE.key()
              + "] allows");
  private static final Rejection DISK_FULL =
      new Rejection(
          "disk_threshold",
          "with its incoming copies, the node's disk is above the low watermark, or this copy would"
              + " take it above the high watermark");

  /** Four times the nodes of one grid. */
  private static final int MIN_NODES_FOR_DISTINCT_PARTNERS = 8 * Layout.GRID_SIDE;

  /** With fewer nodes for each partner of a node, a whole group rarely finds a suitable target. */
  private static final int NODES_PER_PARTNER = 5;

  private final MasterContext context;
  private final PlacementTracker tracker;
  private List<Settings> seenSettings = List.of();
  private long seenNodeChangeCount = -1;
  private List<TrackedNode> availableNodes = List.of();
  private Set<NodeAddress> availableAddresses = Set.of();
  private int zoneCount;

  PlacementRules(MasterContext context, PlacementTracker tracker) {
    this.context = context;
    this.tracker = tracker;
  }

  /**
   * Follows changes of nodes and settings, and with {@code checkDisks} of disk usage. Returns
   * whether a copy that had no allowed node might now have one.
   */
  boolean refreshRules(boolean checkDisks) {
    ClusterState state = tracker.getState();
    List<Settings> settings = List.of(state.persistentSettings(), state.transientSettings());
    boolean settingsChanged = !settings.equals(seenSettings);
    if (!settingsChanged && seenNodeChangeCount == tracker.getNodeChangeCount()) {
      return checkDisks && refreshWatermarks(state);
    }
    seenSettings = settings;
    seenNodeChangeCount = tracker.getNodeChangeCount();
    refreshExclusions(state);
    availableNodes = tracker.getNodes().stream().filter(TrackedNode::isAvailable).toList();
    refreshWatermarks(state);
    availableAddresses =
        availableNodes.stream().map(node -> node.info.getAddress()).collect(Collectors.toSet());
    int previousZoneCount = zoneCount;
    zoneCount = (int) availableNodes.stream().map(node -> node.info.zone()).distinct().count();
    if (settingsChanged || zoneCount > previousZoneCount) {
      tracker.markAllDirty();
    }
    return true;
  }

  /** A node whose address now has another node ID has lost its disk, and is not waited for. */
  long computeRebuildNanos(TrackedNode failedNode, IndexMetadata index) {
    boolean replaced = availableAddresses.contains(failedNode.info.getAddress());
    return failedNode.failedSinceNanos
        + (replaced ? 0 : IndexSettings.NODE_LEFT_DELAY.getValue(index.settings()));
  }

  List<TrackedNode> getAvailableNodes() {
    return availableNodes;
  }

  /**
   * Returns whether the cluster has enough nodes that no two need to share more than one shard.
   * Only the grid aims at that.
   */
  boolean keepsPartnersDistinct() {
    long nodeCount = availableNodes.size();
    return Layout.readLayout(tracker.getState()) == Layout.GRID
        && nodeCount >= MIN_NODES_FOR_DISTINCT_PARTNERS
        && NODES_PER_PARTNER * tracker.getPartnerCount() <= nodeCount * nodeCount;
  }

  /**
   * Returns how many copies of one shard of {@code index} a zone can hold. An index that has
   * expanded to every node has no limit, because zones can differ in size.
   */
  int getZoneLimit(IndexUuid index) {
    IndexMetadata metadata = tracker.getMetadata(index);
    int copyCount = 1 + metadata.replicaCount();
    return copyCount >= availableNodes.size()
            && IndexSettings.AUTO_EXPAND_REPLICAS.getValue(metadata.settings()).isPresent()
        ? copyCount
        : Math.ceilDiv(copyCount, Math.max(1, zoneCount));
  }

  /** Returns how many copies of {@code index} a node can hold. */
  int getNodeLimit(IndexUuid index) {
    return IndexSettings.getNodeCopyLimit(tracker.getMetadata(index).settings());
  }

  /**
   * Returns the test for a new copy of {@code shard}, which replaces {@code replacedCopy} if not
   * null. It gives the violated rule, or null. An empty shard needs no disk space.
   */
  Function<TrackedNode, @Nullable Rejection> createTargetTest(
      TrackedShard shard, TrackedShard.@Nullable Copy replacedCopy) {
    int zoneLimit = getZoneLimit(shard.id.index());
    int nodeLimit = getNodeLimit(shard.id.index());
    return node -> {
      if (!node.isAvailable()) {
        return node.excluded ? EXCLUDED : UNAVAILABLE;
      }
      for (TrackedShard.Copy copy : shard.copies) {
        if (copy.node().equals(node)) {
          return SAME_SHARD;
        }
      }
      if (shard.routing.findRetainedFiles(node.getId()) != null) {
        return RETAINED_FILES;
      }
      if (zoneCount > 1 && countZoneCopies(shard, node, replacedCopy) >= zoneLimit) {
        return ZONE_FULL;
      }
      if (nodeLimit < Integer.MAX_VALUE && node.getGroupSize(shard.id.index()) >= nodeLimit) {
        return SHARDS_LIMIT;
      }
      if (shard.isNew()
          ? !shard.isRestoring() || node.disk.hasSpaceForRestore(shard.sizeBytes)
          : node.disk.hasSpaceForRebuild(shard.id, shard.sizeBytes)) {
        return null;
      }
      node.disk.recordRefusal();
      return DISK_FULL;
    };
  }

  /** Returns the copy on {@code source} if a voluntary move of it to {@code target} can start. */
  TrackedShard.@Nullable Copy findMovableCopy(
      TrackedShard shard, TrackedNode source, TrackedNode target) {
    if (!shard.isMovable(context.getScheduler().getNanos())
        || !target.disk.hasSpaceForMove(shard.sizeBytes)) {
      return null;
    }
    TrackedShard.Copy copy = shard.findCopy(candidate -> candidate.node() == source);
    return copy != null && createTargetTest(shard, copy).apply(target) == null ? copy : null;
  }

  /** Returns why {@code copy} has to leave its node, or null. */
  @Nullable Rejection findEvictionReason(TrackedShard shard, TrackedShard.Copy copy) {
    if (copy.node().excluded || !copy.node().info.dataNode()) {
      return copy.node().excluded ? EXCLUDED : UNAVAILABLE;
    }
    if (!copy.leaving()
        && copy.node().getGroupSize(shard.id.index()) > getNodeLimit(shard.id.index())) {
      return SHARDS_LIMIT;
    }
    boolean zoneOverfull =
        zoneCount > 1 && countZoneCopies(shard, copy.node(), null) > getZoneLimit(shard.id.index());
    return zoneOverfull && !copy.primary() ? ZONE_FULL : null;
  }

  static int countZoneCopies(
      TrackedShard shard, TrackedNode node, TrackedShard.@Nullable Copy ignoredCopy) {
    int copyCount = 0;
    for (TrackedShard.Copy copy : shard.copies) {
      if (!copy.leaving()
          && !copy.equals(ignoredCopy)
          && copy.node().info.zone().equals(node.info.zone())) {
        copyCount++;
      }
    }
    return copyCount;
  }

  private void refreshExclusions(ClusterState state) {
    List<String> names = ClusterSettings.EXCLUDED_NAMES.getValue(state);
    List<String> ids = ClusterSettings.EXCLUDED_IDS.getValue(state);
    List<String> hosts = ClusterSettings.EXCLUDED_IPS.getValue(state);
    List<String> zones = ClusterSettings.EXCLUDED_ZONES.getValue(state);
    for (TrackedNode node : tracker.getNodes()) {
      node.excluded =
          Wildcards.matchesAny(names, node.info.name())
              || Wildcards.matchesAny(ids, node.getId().toString())
              || Wildcards.matchesAny(hosts, node.info.getAddress().host())
              || Wildcards.matchesAny(zones, node.info.zone());
    }
  }

  private boolean refreshWatermarks(ClusterState state) {
    boolean enabled = ClusterSettings.DISK_THRESHOLD_ENABLED.getValue(state);
    DiskWatermark lowWatermark = ClusterSettings.LOW_WATERMARK.getValue(state);
    DiskWatermark highWatermark = ClusterSettings.HIGH_WATERMARK.getValue(state);
    boolean spaceFreed = false;
    for (TrackedNode node : tracker.getNodes()) {
      NodeReport report = enabled ? context.getNodeReport(node.getId()) : null;
      node.disk.setFloodStage(
          report != null && ClusterSettings.computeWritableBytes(state, report.diskUsage()) < 0);
      spaceFreed |=
          node.disk.updateUsage(
              report == null ? null : report.diskUsage(),
              lowWatermark,
              highWatermark,
              context.getScheduler().getNanos());
    }
    NodeWeights.updateWeights(availableNodes);
    return spaceFreed;
  }
}
