package wulan.coordinator.cluster;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.lease.LeaseHolder;
import wulan.lease.LeaseReply;
import wulan.lease.LeaseRequest;
import wulan.lease.LeaseTimeouts;
import wulan.master.protocol.RenewalQuery;
import wulan.runtime.Cancellable;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.network.Lane;
import wulan.runtime.network.NodeAddress;
import wulan.state.ClusterState;
import wulan.state.StateLineage;
import wulan.state.lease.Grantor;

/**
 * Connects this node's {@link LeaseHolder} and grantor to the network and the clock. Control loop
 * only, so that a busy data loop delays neither this node's lease nor that of another node.
 */
final class LeaseService {
  private final Lane lane;
  private final NodeIdentity identity;
  private final StateApplier applier;
  private final LeasedClusterView view;
  private final LeaseHolder holder;
  private final PeerStateFetcher peerFetcher = new PeerStateFetcher();
  private final BooleanSupplier hasMaster;
  private volatile Consumer<NodeIdentity> requestListener = _ -> {};

  /** The latest round, or null while this process can obtain no lease. */
  private LeaseHolder.@Nullable Round round;

  private @Nullable Cancellable fallbackTimer;
  private boolean fetchScheduled;

  /** The latest version that this process has had without the voters, or 0 (rule 12). */
  private long voterLossVersion;

  LeaseService(
      NodeRuntime runtime,
      StateApplier applier,
      LeasedClusterView view,
      BooleanSupplier hasMaster) {
    this.hasMaster = hasMaster;
    this.lane = runtime.getLane(Lane.Kind.CONTROL);
    this.applier = applier;
    this.view = view;
    this.identity = runtime.getIdentity();
    this.holder = new LeaseHolder(identity);
    lane.network().registerHandler(LeaseRequest.class, this::handleRequest);
    lane.network().registerHandler(LeaseReply.class, this::handleReply);
    for (Lane queryLane : List.of(lane, runtime.getLane(Lane.Kind.STATE))) {
      queryLane
          .rpc()
          .registerHandler(
              RenewalQuery.class,
              (_, _, reply) ->
                  reply.onSuccess(new RenewalQuery.Response(view.getRenewalAgeNanos())));
    }
  }

  /** {@code listener} receives the sender of each request of this cluster. Thread-safe. */
  void setRequestListener(Consumer<NodeIdentity> listener) {
    requestListener = listener;
  }

  /** Returns the value that this process's lease replies have from now on, until it opens again. */
  long getOpenedVersion() {
    return applier.getGrantor().computeOpenedVersion(voterLossVersion);
  }

  /** Call it every {@link LeaseTimeouts#RENEWAL_INTERVAL_NANOS}. */
  void handleTick() {
    NodeAddress source =
        peerFetcher.selectSource(
            applier.getState().version(), hasMaster.getAsBoolean(), lane.scheduler().getNanos());
    if (source != null) {
      applier.fetchFromPeer(source);
      // The connection to the only voter can be the stalled one.
      holder.askWitnessesInNextRound();
    }
    startRound();
    // A process that is offline in its state has no rounds, but can still be a witness.
    if (round == null ? !hasMaster.getAsBoolean() : holder.hasLostVoters()) {
      voterLossVersion = applier.getState().version();
    }
    if (round == null && !view.isSurrendered() && !hasMaster.getAsBoolean()) {
      exchangePositions();
    }
  }

  /**
   * Lets a process that is offline in its state learn of its join, or pass on its offline mark. A
   * reply to a send time of 0 gives no lease.
   */
  private void exchangePositions() {
    ClusterState state = view.getState();
    sendRequest(
        new LeaseRequest(state.clusterUuid(), 0, state.lineage().position()),
        state.grantors().groups().stream()
            .flatMap(group -> group.members().stream())
            .map(Grantor::address)
            .distinct()
            .toList());
  }

  private void startRound() {
    cancelFallback();
    LeaseHolder.Round started =
        view.isSurrendered()
            ? null
            : holder.startRound(view.getVisibleState(), lane.scheduler().getLeaseNanos());
    round = started;
    if (started == null) {
      return;
    }
    if (!started.fallbackAddresses().isEmpty()) {
      fallbackTimer =
          lane.scheduler()
              .scheduleTask(
                  LeaseTimeouts.FALLBACK_DELAY_NANOS,
                  () -> {
                    holder.recordFallback();
                    sendRequest(started.request(), started.fallbackAddresses());
                  });
    }
    sendRequest(started.request(), started.addresses());
  }

  /** Handles a new visible state, which can complete replies or make this process online. */
  void handleStateApplied() {
    if (round == null) {
      startRound();
    }
    holder.applyState(view.getVisibleState());
    view.extendLease(holder.getExpiryNanos());
  }

  private void sendRequest(LeaseRequest request, List<NodeAddress> addresses) {
    for (NodeAddress address : addresses) {
      if (lane.network().isWritable(address)) {
        lane.network().sendMessage(address, request);
      }
    }
  }

  private void handleRequest(NodeIdentity sender, LeaseRequest request) {
    // After a clean shutdown, the master counts this process as one that grants no lease.
    LeaseReply reply =
        view.isSurrendered()
            ? null
            : applier.getGrantor().handleRequest(sender, request, voterLossVersion, holder);
    if (reply != null) {
      requestListener.accept(sender);
      recordPosition(sender, request.position());
      if (lane.network().isWritable(sender.address())) {
        lane.network().sendMessage(sender.address(), reply);
      }
    }
  }

  private void handleReply(NodeIdentity sender, LeaseReply reply) {
    recordPosition(sender, reply.position());
    holder.handleReply(sender, reply, view.getVisibleState());
    view.extendLease(holder.getExpiryNanos());
    if (fallbackTimer != null && round != null && !holder.needsFallback(round)) {
      cancelFallback();
    }
    // The delay lets the master's publication, which is usually in flight, arrive first.
    if (reply.requiredVersion() > applier.getState().version() && !fetchScheduled) {
      fetchScheduled = true;
      lane.scheduler().scheduleTask(LeaseTimeouts.FALLBACK_DELAY_NANOS, this::fetchDeltas);
    }
  }

  private void recordPosition(NodeIdentity sender, StateLineage.Position position) {
    // The view is empty until this process has joined through a master, which checks its disk. A
    // process at another address can be a copy of a master, with a history of its own.
    if (Grantor.createGrantor(sender).findNode(view.getState()) != null
        && !sender.equals(identity)) {
      peerFetcher.recordPosition(
          sender.address(),
          position,
          applier.getState(),
          hasMaster.getAsBoolean(),
          lane.scheduler().getNanos());
    }
  }

  private void fetchDeltas() {
    fetchScheduled = false;
    NodeAddress source = holder.findDeltaSource(applier.getState().version());
    if (source != null) {
      applier.fetchDeltas(source);
    }
  }

  private void cancelFallback() {
    if (fallbackTimer != null) {
      fallbackTimer.cancelTask();
      fallbackTimer = null;
    }
  }
}
