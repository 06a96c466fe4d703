package wulan.coordinator.cluster;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.consensus.FrameFile;
import wulan.consensus.QuorumRegister;
import wulan.runtime.Callback;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.WulanException;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.disk.CorruptDataException;
import wulan.runtime.network.Lane;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.node.NodeInfo;
import wulan.state.witness.WalMark;
import wulan.state.witness.WalWitnesses;

/**
 * Stores the WAL positions of the processes that have this node among their {@link WalWitnesses},
 * in a {@link QuorumRegister}. Runs on every node, on the data loop.
 */
public final class WalMarkStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(WalMarkStore.class);

  private static final BinaryOperator<WalMark.Version> LATER_VERSION =
      BinaryOperator.maxBy(Comparator.naturalOrder());

  record StoredMark(NodeId nodeId, long bootId, WalMark.Version stateVersion, long walPosition) {}

  /** {@code fenceVersions} has the highest {@link WalMark.Read#joinVersion} of each node. */
  record StoredMarks(List<StoredMark> marks, SortedMap<NodeId, WalMark.Version> fenceVersions) {}

  private final NodeId localId;
  private final ClusterView clusterView;
  private final QuorumRegister<StoredMarks> register;
  private final Map<Long, StoredMark> marksByBootId = new TreeMap<>();
  private final SortedMap<NodeId, WalMark.Version> fenceVersions = new TreeMap<>();

  /** Reads the stored marks and starts to serve other nodes. Blocks. */
  public static void registerHandlers(NodeRuntime runtime, ClusterView clusterView)
      throws IOException {
    WalMarkStore store = new WalMarkStore(runtime, clusterView);
    Lane lane = runtime.getLane(Lane.Kind.DATA);
    lane.rpc().registerHandler(WalMark.Store.class, store::storeMark);
    lane.rpc().registerHandler(WalMark.Read.class, store::readMark);
  }

  private WalMarkStore(NodeRuntime runtime, ClusterView clusterView) throws IOException {
    this.clusterView = clusterView;
    localId = runtime.getIdentity().id();
    register =
        new QuorumRegister<>(
            runtime,
            runtime.getLane(Lane.Kind.DATA).scheduler(),
            "wal-marks",
            StoredMarks.class,
            () -> FormatVersions.BASE,
            () -> {
              dropObsoleteMarks();
              return copyMarks();
            });
    loadStoredMarks();
    register.allocateFile(copyMarks());
  }

  /** A corrupt file is the one bad disk that a shard tolerates, so its readable marks suffice. */
  private void loadStoredMarks() throws IOException {
    try {
      FrameFile.Content<StoredMarks> content = register.readRecords();
      if (!content.records().isEmpty()) {
        StoredMarks stored = content.records().getLast();
        stored.marks().forEach(mark -> marksByBootId.put(mark.bootId(), mark));
        fenceVersions.putAll(stored.fenceVersions());
      }
    } catch (CorruptDataException exception) {
      LOGGER.warn("the WAL marks are lost: {}", exception.getMessage());
    }
  }

  private StoredMarks copyMarks() {
    return new StoredMarks(List.copyOf(marksByBootId.values()), new TreeMap<>(fenceVersions));
  }

  private void readMark(NodeIdentity sender, WalMark.Read request, Callback<WalMark> reply) {
    checkWitnessId(request.witnessId());
    StoredMark mark = marksByBootId.get(request.bootId());
    long position = mark != null && mark.nodeId().equals(sender.id()) ? mark.walPosition() : 0;
    fenceVersions.merge(sender.id(), request.joinVersion(), LATER_VERSION);
    register.awaitDurable(reply.onResult(_ -> reply.onSuccess(new WalMark(position))));
  }

  private void storeMark(NodeIdentity sender, WalMark.Store request, Callback<WalMark> reply) {
    checkWitnessId(request.witnessId());
    WalMark.Version fenceVersion = fenceVersions.get(sender.id());
    if (fenceVersion != null && request.stateVersion().compareTo(fenceVersion) < 0) {
      throw new WulanException(
          503,
          "node_not_connected_exception",
          "stateVersion is %s, but a process of node %s has joined in %s"
              .formatted(request.stateVersion(), sender.id(), fenceVersion));
    }
    marksByBootId.merge(
        sender.bootId(),
        new StoredMark(sender.id(), sender.bootId(), request.stateVersion(), request.walPosition()),
        (known, received) ->
            new StoredMark(
                known.nodeId(),
                known.bootId(),
                LATER_VERSION.apply(known.stateVersion(), received.stateVersion()),
                Math.max(known.walPosition(), received.walPosition())));
    register.awaitDurable(reply.onResult(_ -> reply.onSuccess(new WalMark(request.walPosition()))));
  }

  private void checkWitnessId(NodeId witnessId) {
    if (!witnessId.equals(localId)) {
      throw new WulanException(
          503,
          "node_not_connected_exception",
          "witnessId is " + witnessId + ", but node " + localId + " runs at this address");
    }
  }

  private void dropObsoleteMarks() {
    ClusterState state = clusterView.getState();
    marksByBootId.values().removeIf(mark -> isObsolete(state, mark));
    fenceVersions
        .entrySet()
        .removeIf(
            fence -> fence.getValue().isReachedBy(state) && state.getNode(fence.getKey()) == null);
  }

  private static boolean isObsolete(ClusterState state, StoredMark mark) {
    NodeInfo node = state.getNode(mark.nodeId());
    return mark.stateVersion().isReachedBy(state)
        && (node == null || node.findWalWitnesses(mark.bootId()) == null);
  }
}
