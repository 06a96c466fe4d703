package wulan.replication.group;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import wulan.replication.ReplicationContext;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.network.Lane;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.MasterClient;
import wulan.state.node.NodeInfo;
import wulan.state.witness.WalMark;
import wulan.state.witness.WalWitnessRequest;
import wulan.state.witness.WalWitnesses;
import wulan.wal.WriteAheadLog;

/**
 * Stores this process's WAL position on its {@link WalWitnesses}, and has the master replace those
 * that fail. While a replacement is undecided, a position needs a quorum of both sets. Data loop
 * only.
 */
public final class WalMarkWriter {
  private static final long REQUEST_TIMEOUT_NANOS = Nanos.ofSeconds(10);
  private static final long OVERDUE_NANOS = Nanos.ofSeconds(1);
  private static final long RETRY_DELAY_NANOS = Nanos.ofMillis(500);

  private record Waiter(long walPosition, Runnable action) {}

  /** One process to which positions are sent, one at a time. */
  private static final class Witness {
    final NodeIdentity process;
    long storedPosition = -1;
    boolean inFlight;
    long sendNanos;

    /** Whether its last request failed or is overdue. It is retried until it answers. */
    boolean failing;

    Witness(NodeIdentity process) {
      this.process = process;
    }
  }

  private final NodeIdentity identity;
  private final Lane lane;
  private final ClusterView clusterView;
  private final MasterClient masterClient;
  private final WriteAheadLog wal;
  private final Map<NodeId, Witness> witnesses = new TreeMap<>();
  private final Deque<Waiter> waiters = new ArrayDeque<>();

  private ClusterState state = ClusterState.EMPTY;
  private @Nullable WalWitnesses current;
  private WalWitnessRequest.@Nullable Replace replacement;
  private List<NodeId> preferredNodeIds = List.of();
  private boolean enabled;
  private boolean replacementInFlight;
  private long requestedPosition;

  public WalMarkWriter(
      NodeIdentity identity,
      Lane lane,
      ClusterView clusterView,
      MasterClient masterClient,
      WriteAheadLog wal) {
    this.identity = identity;
    this.lane = lane;
    this.clusterView = clusterView;
    this.masterClient = masterClient;
    this.wal = wal;
  }

  /** Returns whether the master has ever assigned witnesses to this process. */
  boolean isEnabled() {
    followState();
    return enabled;
  }

  /** Runs {@code action}, never inline, once a quorum has the durable end of the WAL. */
  void awaitMark(Runnable action) {
    requestedPosition = wal.getDurablePosition();
    waiters.add(new Waiter(requestedPosition, action));
    lane.scheduler().executeTask(this::advanceMarks);
  }

  public void handleTick() {
    if (!isEnabled()) {
      return;
    }
    for (Witness witness : List.copyOf(witnesses.values())) {
      if (witness.inFlight && lane.scheduler().getNanos() - witness.sendNanos > OVERDUE_NANOS) {
        setFailing(witness, true);
      }
    }
    advanceMarks();
  }

  private void followState() {
    ClusterState previous = state;
    state = clusterView.getState();
    if (state.nodes() == previous.nodes()) {
      return;
    }
    NodeInfo node = state.findProcess(identity);
    WalWitnesses assigned = node == null ? null : node.findWalWitnesses(identity.bootId());
    if (assigned == null || current == null || assigned.version() != current.version()) {
      replacement = null;
      // A witness drops the marks of a process that has been without witnesses in between.
      witnesses.values().forEach(witness -> witness.storedPosition = -1);
    }
    current = assigned;
    enabled |= assigned != null;
    selectWitnesses();
  }

  /** Keeps an entry for each current, proposed or preferred witness, and for each failing one. */
  private void selectWitnesses() {
    NodeInfo owner = state.findProcess(identity);
    if (owner == null || current == null) {
      witnesses.clear();
      return;
    }
    witnesses.values().removeIf(witness -> state.findProcess(witness.process) == null);
    preferredNodeIds = WalWitnesses.selectNodes(state, owner, node -> !isFailing(node.getId()));
    Set<NodeId> nodeIds = new TreeSet<>(current.nodeIds());
    nodeIds.addAll(preferredNodeIds);
    nodeIds.addAll(replacement == null ? List.of() : replacement.nodeIds());
    witnesses
        .keySet()
        .removeIf(nodeId -> !nodeIds.contains(nodeId) && !(isFailing(nodeId) && isOnline(nodeId)));
    for (NodeId nodeId : nodeIds) {
      NodeInfo node = state.getNode(nodeId);
      if (node != null) {
        witnesses.computeIfAbsent(nodeId, _ -> new Witness(node.identity()));
      }
    }
  }

  private boolean isOnline(NodeId nodeId) {
    NodeInfo node = state.getNode(nodeId);
    return node != null && node.online();
  }

  private boolean isFailing(NodeId nodeId) {
    Witness witness = witnesses.get(nodeId);
    return witness != null && witness.failing;
  }

  private long getStoredPosition(NodeId nodeId) {
    Witness witness = witnesses.get(nodeId);
    return witness == null ? -1 : witness.storedPosition;
  }

  private void setFailing(Witness witness, boolean failing) {
    if (witness.failing != failing) {
      witness.failing = failing;
      selectWitnesses();
    }
  }

  private void advanceMarks() {
    followState();
    for (Witness witness : witnesses.values()) {
      if (!witness.inFlight
          && (witness.failing
              ? lane.scheduler().getNanos() - witness.sendNanos >= RETRY_DELAY_NANOS
              : witness.storedPosition < requestedPosition)) {
        sendMark(witness);
      }
    }
    replaceWitnesses();
    long markedPosition = current == null ? -1 : computeQuorumPosition(current.nodeIds());
    if (replacement != null) {
      markedPosition = Math.min(markedPosition, computeQuorumPosition(replacement.nodeIds()));
    }
    while (!waiters.isEmpty() && waiters.getFirst().walPosition <= markedPosition) {
      waiters.removeFirst().action.run();
    }
  }

  /** Returns the highest position that a write quorum of {@code nodeIds} has stored. */
  private long computeQuorumPosition(List<NodeId> nodeIds) {
    return nodeIds.stream()
        .map(this::getStoredPosition)
        .sorted(Comparator.reverseOrder())
        .limit(WalWitnesses.getWriteQuorum(nodeIds))
        .reduce(Long.MAX_VALUE, Math::min);
  }

  private void sendMark(Witness witness) {
    witness.inFlight = true;
    witness.sendNanos = lane.scheduler().getNanos();
    lane.rpc()
        .callNode(
            witness.process.address(),
            new WalMark.Store(
                witness.process.id(),
                WalMark.Version.createVersion(state, state.version()),
                requestedPosition),
            REQUEST_TIMEOUT_NANOS,
            Callback.createCallback(
                mark -> {
                  witness.storedPosition = mark.walPosition();
                  finishMark(
                      witness, lane.scheduler().getNanos() - witness.sendNanos > OVERDUE_NANOS);
                },
                _ -> finishMark(witness, true)));
  }

  private void finishMark(Witness witness, boolean failing) {
    witness.inFlight = false;
    setFailing(witness, failing);
    advanceMarks();
  }

  /** Proposes only nodes that have answered, since a proposal binds even while no master runs. */
  private void replaceWitnesses() {
    if (replacement == null
        && current != null
        && !preferredNodeIds.equals(current.nodeIds())
        && preferredNodeIds.stream()
            .allMatch(nodeId -> getStoredPosition(nodeId) >= 0 && !isFailing(nodeId))) {
      replacement =
          new WalWitnessRequest.Replace(
              current.version(), wal.getDurablePosition(), preferredNodeIds);
    }
    if (replacement != null && !replacementInFlight) {
      replacementInFlight = true;
      masterClient.submitRequest(
          replacement,
          MasterClient.Completion.APPLIED_LOCALLY,
          REQUEST_TIMEOUT_NANOS,
          Callback.createCallback(_ -> finishReplacement(), _ -> finishReplacement()));
    }
  }

  private void finishReplacement() {
    lane.scheduler().scheduleTask(ReplicationContext.TICK_NANOS, () -> replacementInFlight = false);
    lane.scheduler().executeTask(this::advanceMarks);
  }
}
