package wulan.master.service;

import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.master.protocol.Heartbeat;
import wulan.runtime.Callback;
import wulan.runtime.NodeId;
import wulan.runtime.NodeRuntime;
import wulan.runtime.Unit;
import wulan.runtime.codec.TypeId;
import wulan.runtime.disk.RecordFile;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Message;
import wulan.runtime.network.NodeAddress;
import wulan.runtime.task.BlockingExecutor;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;

/**
 * What the masters remember outside the Raft log, because it changes too often to publish: each
 * data node's WAL position, and the acknowledged state version. Both only grow, so the masters
 * exchange them, keep the maximum, and store it once a heartbeat if it has changed. A lost update
 * leaves a lower value, which is safe. State loop only.
 */
final class NodeProgressTable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeProgressTable.class);
  private static final Comparator<WalPosition> POSITION_ORDER =
      Comparator.comparingLong(WalPosition::statusVersion).thenComparingLong(WalPosition::position);

  /**
   * The position that the process {@code bootId} reported after joining at {@code statusVersion}.
   */
  record WalPosition(long bootId, long statusVersion, long position) {}

  @TypeId(515)
  record Content(
      long clusterUuid, long acknowledgedVersion, SortedMap<NodeId, WalPosition> positions)
      implements Message {}

  private final Lane lane;
  private final BlockingExecutor executor;
  private final RecordFile<Content> file;
  private final List<NodeAddress> otherMasters;
  private final SortedMap<NodeId, WalPosition> positions = new TreeMap<>();
  private long clusterUuid;
  private long acknowledgedVersion;
  private boolean unsent;
  private boolean unwritten;
  private boolean writing;

  NodeProgressTable(NodeRuntime runtime, List<NodeAddress> otherMasters) throws IOException {
    this.otherMasters = otherMasters;
    lane = runtime.getLane(Lane.Kind.STATE);
    executor = runtime.getExecutor(NodeRuntime.Pool.SYNC, lane.scheduler());
    file = new RecordFile<>(runtime.getDisk().openDirectory("master"), "progress", Content.class);
    Content stored = file.readRecordIfIntact();
    if (stored != null) {
      clusterUuid = stored.clusterUuid();
      mergeContent(stored);
    }
    lane.network().registerHandler(Content.class, (_, content) -> mergeContent(content));
    lane.scheduler()
        .executeTask(
            () -> lane.scheduler().scheduleRepeating(Heartbeat.INTERVAL_NANOS, this::flushChanges));
  }

  /** Drops what belongs to another cluster or to a node that has been forgotten. */
  void retainState(ClusterState state) {
    if (state.clusterUuid() != 0 && state.clusterUuid() != clusterUuid) {
      clusterUuid = state.clusterUuid();
      acknowledgedVersion = 0;
      positions.clear();
    }
    if (positions.size() > state.nodes().size()) {
      positions
          .entrySet()
          .removeIf(
              entry ->
                  state.getNode(entry.getKey()) == null
                      && entry.getValue().statusVersion() <= state.version());
    }
  }

  long getAcknowledgedVersion() {
    return acknowledgedVersion;
  }

  /** A new leader has every committed version, unless an operator has forced it to lead. */
  void limitAcknowledgedVersion(long committedVersion) {
    acknowledgedVersion = acknowledgedVersion > committedVersion ? 0 : acknowledgedVersion;
  }

  void recordAcknowledgedVersion(long version) {
    if (version > acknowledgedVersion) {
      acknowledgedVersion = version;
      unsent = true;
    }
  }

  /** Returns the highest position reported by the registered process of {@code node}, or 0. */
  long getWalPosition(NodeInfo node) {
    WalPosition known = positions.get(node.getId());
    return known != null && known.bootId() == node.identity().bootId() ? known.position() : 0;
  }

  void recordWalPosition(NodeInfo node, long position) {
    if (position > getWalPosition(node)) {
      positions.put(
          node.getId(), new WalPosition(node.identity().bootId(), node.statusVersion(), position));
      unsent = true;
    }
  }

  /** Sends the content to the other masters; a new leader needs it before nodes join. */
  void broadcastContent() {
    Content content = copyContent();
    otherMasters.stream()
        .filter(lane.network()::isWritable)
        .forEach(address -> lane.network().sendMessage(address, content));
  }

  private void mergeContent(Content content) {
    if (content.clusterUuid() == clusterUuid) {
      acknowledgedVersion = Math.max(acknowledgedVersion, content.acknowledgedVersion());
      content
          .positions()
          .forEach(
              (nodeId, position) ->
                  positions.merge(
                      nodeId,
                      position,
                      (first, second) -> Collections.max(List.of(first, second), POSITION_ORDER)));
      unwritten = true;
    }
  }

  private Content copyContent() {
    return new Content(clusterUuid, acknowledgedVersion, new TreeMap<>(positions));
  }

  private void flushChanges() {
    if (unsent) {
      unsent = false;
      unwritten = true;
      broadcastContent();
    }
    if (!unwritten || writing) {
      return;
    }
    unwritten = false;
    writing = true;
    Content content = copyContent();
    executor.submitTask(
        () -> {
          file.writeRecord(content);
          return Unit.INSTANCE;
        },
        Callback.createCallback(
            _ -> writing = false,
            failure -> {
              writing = false;
              LOGGER.warn("cannot store the WAL positions: {}", failure.getMessage());
            }));
  }
}
