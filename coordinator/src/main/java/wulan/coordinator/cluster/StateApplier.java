package wulan.coordinator.cluster;

import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.lease.LeaseGrantor;
import wulan.master.protocol.DeltaCodec;
import wulan.master.protocol.DeltaHistory;
import wulan.master.protocol.Publication;
import wulan.master.protocol.SendBudget;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.codec.MessageTypes;
import wulan.runtime.codec.TypeId;
import wulan.runtime.codec.UnsupportedFormatException;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Message;
import wulan.runtime.network.NodeAddress;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.StateChange;
import wulan.state.StateDelta;
import wulan.state.StateLineage;
import wulan.state.node.NodeInfo;

/**
 * Applies committed deltas in version order, whoever sends them, and hands each state to the data
 * loop. Stops the node if a published delta does not continue its hash chain. State loop only,
 * unless noted.
 */
final class StateApplier {
  private static final long RELAY_TIMEOUT_NANOS = Nanos.ofMillis(200);

  private static final long PEER_FETCH_TIMEOUT_NANOS = Nanos.ofSeconds(3);

  /** Each byte extends {@link #RELAY_TIMEOUT_NANOS} by this, for a rate of 20 MB/s. */
  private static final long RELAY_NANOS_PER_BYTE = 50;

  /** The rate of a grantor's deltas in a large cluster, where every node can ask at once. */
  private static final long FETCHED_BYTES_PER_SECOND = 6_000_000;

  private static final long FETCHED_BURST_BYTES = 1_000_000;

  /** Asks a lease grantor for the deltas after {@code version}; it answers with a publication. */
  @TypeId(701)
  record FetchDeltas(long clusterUuid, long version) implements Message {}

  /** Counters for {@link ClusterStats}. */
  record Counters(long deltaCount, long applyNanos, long snapshotCount) {}

  private final NodeRuntime runtime;
  private final Lane lane;
  private final Scheduler dataLoop;
  private final MembershipFile membership;
  private final AppliedPositionFile appliedPosition;
  private final LeasedClusterView view;
  private final BooleanSupplier hasMaster;
  private final SnapshotFetcher snapshotFetcher;
  private final DeltaHistory history = new DeltaHistory(DeltaHistory.NODE_HISTORY_BYTES);
  private final SendBudget fetchBudget =
      new SendBudget(FETCHED_BYTES_PER_SECOND, FETCHED_BURST_BYTES);
  private boolean joined;
  private Runnable progressListener = () -> {};
  private volatile ClusterState state = ClusterState.EMPTY;
  private volatile LeaseGrantor grantor;
  private volatile Counters counters = new Counters(0, 0, 0);

  StateApplier(
      NodeRuntime runtime,
      MembershipFile membership,
      LeasedClusterView view,
      BooleanSupplier hasMaster)
      throws IOException {
    this.hasMaster = hasMaster;
    appliedPosition = new AppliedPositionFile(runtime);
    this.runtime = runtime;
    this.membership = membership;
    this.view = view;
    grantor = new LeaseGrantor(runtime.getIdentity());
    lane = runtime.getLane(Lane.Kind.STATE);
    dataLoop = runtime.getLane(Lane.Kind.DATA).scheduler();
    snapshotFetcher = new SnapshotFetcher(runtime);
    lane.network().registerHandler(Publication.class, this::handlePublication);
    lane.network().registerHandler(FetchDeltas.class, this::handleFetch);
    lane.rpc()
        .registerHandler(
            Publication.RelayFetch.class,
            (_, fetch, reply) ->
                reply.onSuccess(new Publication.RelayFetch.Response(handleRelayFetch(fetch))));
    MessageTypes.registerTypes(Publication.RelayFailure.class);
    // A node answers a grantor's publication as it answers the master's.
    MessageTypes.registerTypes(Publication.Applied.class);
  }

  /** Sets what runs on the state loop after a publication has reached the data loop. */
  void setProgressListener(Runnable listener) {
    progressListener = listener;
  }

  /** Returns the latest state, which the data loop may not have yet. Callable from any thread. */
  ClusterState getState() {
    return state;
  }

  /**
   * Returns the latest position of this process once it has joined, else the stored one.
   * Thread-safe.
   */
  StateLineage.Position getMemberPosition() {
    return appliedPosition.getPosition();
  }

  /** Returns the latest version that the data loop has processed. Callable from any thread. */
  long getVisibleVersion() {
    return view.getVisibleState().version();
  }

  /** Returns the grantor of the latest state. Callable from any thread. */
  LeaseGrantor getGrantor() {
    return grantor;
  }

  /** Callable from any thread. */
  Counters getCounters() {
    return counters;
  }

  /** Asks {@code source} for newer deltas. Callable from any thread. */
  void fetchDeltas(NodeAddress source) {
    lane.scheduler()
        .executeTask(
            () ->
                lane.network()
                    .sendMessage(source, new FetchDeltas(state.clusterUuid(), state.version())));
  }

  /**
   * Applies the newer deltas of {@code peer}, unless they belong to another history, as after a
   * restore of the masters. Only the node with the higher version could know that beforehand.
   * Callable from any thread.
   */
  void fetchFromPeer(NodeAddress peer) {
    lane.scheduler()
        .executeTask(
            () -> {
              long version = state.version();
              lane.rpc()
                  .callNode(
                      peer,
                      new Publication.RelayFetch(state.clusterUuid(), version),
                      PEER_FETCH_TIMEOUT_NANOS,
                      Callback.createCallback(
                          response -> {
                            var _ = tryApplyDeltas(version + 1, response.deltas());
                            runAfterDataLoop(progressListener);
                          },
                          _ -> {}));
            });
  }

  private List<byte[]> listDeltas(long clusterUuid, long afterVersion) {
    return clusterUuid == state.clusterUuid() ? history.listDeltasAfter(afterVersion) : List.of();
  }

  /** Returns none beyond the budget. The node then repeats its fetch. */
  private List<byte[]> listDeltasWithinBudget(long clusterUuid, long afterVersion) {
    long nowNanos = lane.scheduler().getNanos();
    if (Publication.isLargeCluster(state) && fetchBudget.computeDelayNanos(nowNanos) > 0) {
      return List.of();
    }
    List<byte[]> deltas = listDeltas(clusterUuid, afterVersion);
    fetchBudget.recordBytes(DeltaHistory.sumBytes(deltas), nowNanos);
    return deltas;
  }

  /** The elected master limits the load of its relays itself, and those are never masters. */
  private List<byte[]> handleRelayFetch(Publication.RelayFetch fetch) {
    NodeInfo localNode = state.findProcess(runtime.getIdentity());
    return localNode != null && !localNode.masterEligible() && hasMaster.getAsBoolean()
        ? listDeltas(fetch.clusterUuid(), fetch.version())
        : listDeltasWithinBudget(fetch.clusterUuid(), fetch.version());
  }

  private void handleFetch(NodeIdentity sender, FetchDeltas fetch) {
    List<byte[]> deltas = listDeltasWithinBudget(fetch.clusterUuid(), fetch.version());
    if (!deltas.isEmpty()) {
      lane.network()
          .sendMessage(
              sender.address(),
              new Publication.Deltas(state.clusterUuid(), fetch.version() + 1, deltas));
    }
  }

  private void handlePublication(NodeIdentity sender, Publication publication) {
    if (publication.clusterUuid() != membership.getClusterUuid()) {
      return;
    }
    switch (publication) {
      case Publication.Deltas deltas -> {
        applyDeltas(deltas);
        acknowledgePublication(sender);
      }
      case Publication.SnapshotOffer offer when offer.minVersion() > state.version() ->
          snapshotFetcher.fetchSnapshot(
              offer,
              snapshot -> {
                applySnapshot(snapshot);
                acknowledgePublication(sender);
              });
      case Publication.SnapshotOffer _ -> acknowledgePublication(sender);
      case Publication.RelayOffer offer -> fetchFromRelay(sender, offer);
    }
  }

  private void fetchFromRelay(NodeIdentity master, Publication.RelayOffer offer) {

    long version = state.version();
    Consumer<List<byte[]>> onFetched =
        deltas -> {
          applyDeltas(new Publication.Deltas(offer.clusterUuid(), version + 1, deltas));
          acknowledgePublication(master);
          if (state.version() == version) {
            lane.network().sendMessage(master.address(), new Publication.RelayFailure());
          }
        };
    lane.rpc()
        .callNode(
            offer.relay(),
            new Publication.RelayFetch(offer.clusterUuid(), version),
            RELAY_TIMEOUT_NANOS + offer.byteCount() * RELAY_NANOS_PER_BYTE,
            Callback.createCallback(
                response -> onFetched.accept(response.deltas()), _ -> onFetched.accept(List.of())));
  }

  private void applyDeltas(Publication.Deltas deltas) {
    if (!tryApplyDeltas(deltas.firstVersion(), deltas.deltas())) {
      runtime.haltNode(
          "delta " + (state.version() + 1) + " does not continue this node's cluster state");
    }
  }

  /** Returns false at the first delta that does not continue the hash chain. */
  private boolean tryApplyDeltas(long firstVersion, List<byte[]> deltas) {
    for (long index = state.version() + 1 - firstVersion;
        index >= 0 && index < deltas.size();
        index++) {
      long startNanos = lane.scheduler().getNanos();
      byte[] bytes = deltas.get((int) index);
      byte[] encodedDelta = DeltaCodec.decompressDelta(bytes);
      StateDelta delta;
      try {
        delta = StateDelta.decodeDelta(encodedDelta);
      } catch (UnsupportedFormatException exception) {
        runtime.haltNode(exception.toString());
        break;
      }
      if (delta.previousHash() != state.hash()) {
        return false;
      }
      setState(state.applyDelta(delta, encodedDelta), delta.changes());
      history.addDelta(delta.version(), bytes);
      Counters previous = counters;
      counters =
          new Counters(
              previous.deltaCount() + 1,
              previous.applyNanos() + lane.scheduler().getNanos() - startNanos,
              previous.snapshotCount());
    }
    return true;
  }

  private void applySnapshot(ClusterState snapshot) {
    if (snapshot.version() <= state.version()) {
      return;
    } else if (!snapshot.lineage().containsPosition(state.lineage().position())) {
      runtime.haltNode(
          "snapshot " + snapshot.version() + " does not continue this node's cluster state");
    } else {
      setState(snapshot, null);
      Counters previous = counters;
      counters =
          new Counters(previous.deltaCount(), previous.applyNanos(), previous.snapshotCount() + 1);
    }
  }

  private void setState(ClusterState newState, @Nullable List<StateChange> changes) {
    if (!runtime.raiseFormatVersion(newState.clusterUuid(), newState.formatVersion())) {
      return;
    }
    grantor = grantor.applyState(newState, changes);
    state = newState;
    if (joined || newState.findProcess(runtime.getIdentity()) != null) {
      appliedPosition.recordState(newState, joined ? changes : null);
      joined = true;
    }
    dataLoop.executeTask(() -> view.publishState(newState, changes));
  }

  /** Answers after the data loop has caught up, which also bounds what is queued for that loop. */
  private void acknowledgePublication(NodeIdentity sender) {
    runAfterDataLoop(
        () -> {
          lane.network()
              .sendMessage(sender.address(), new Publication.Applied(getVisibleVersion()));
          progressListener.run();
        });
  }

  /** Runs {@code task} on the state loop once the data loop has the current state. */
  private void runAfterDataLoop(Runnable task) {
    dataLoop.executeTask(() -> lane.scheduler().executeTask(task));
  }
}
