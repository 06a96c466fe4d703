package wulan.server;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.coordinator.cluster.ClusterStats;
import wulan.coordinator.document.DocumentCoordinator;
import wulan.master.service.MasterService;
import wulan.node.NodeServices;
import wulan.rest.admin.ClusterWarnings;
import wulan.rest.cluster.RestartRules;
import wulan.rest.cluster.StopPrecedence;
import wulan.rest.http.ActiveRequests;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.Unit;
import wulan.runtime.network.Lane;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.MasterClient;
import wulan.state.lease.Grantor;
import wulan.state.node.MarkShuttingDownRequest;
import wulan.state.node.NodeInfo;
import wulan.state.shard.ShardCopy;

/**
 * The steps between SIGTERM and exit. Each waits a bounded time, and skipping one loses no data.
 *
 * @param graceNanos the time that a load balancer needs to notice that the node is not ready
 * @param catchUpTimeoutNanos bounds the sum of the waits for other nodes to catch up, and for
 *     primaries to execute the accepted writes
 */
record GracefulStop(
    NodeServices services,
    Channel httpListener,
    ActiveRequests requests,
    long graceNanos,
    long catchUpTimeoutNanos) {
  private static final Logger LOG = LoggerFactory.getLogger(GracefulStop.class);
  private static final long STEP_TIMEOUT_NANOS = Nanos.ofSeconds(10);

  /** A load balancer that has not checked the node for this long is assumed not to exist. */
  private static final long PROBE_MEMORY_NANOS = Nanos.ofSeconds(60);

  /**
   * A client can be sending on a connection while it is closed, so that waits for a quiet period.
   */
  private static final long QUIET_NANOS = Nanos.ofSeconds(1);

  /** The time in which the responses of released or aborted requests are sent. */
  private static final long RELEASE_NANOS = Nanos.ofSeconds(2);

  private static final long PUBLICATION_NANOS = Nanos.ofMillis(200);
  private static final long POLL_INTERVAL_NANOS = Nanos.ofMillis(10);

  /** Each check reads the routing of every shard. */
  private static final long CATCH_UP_POLL_INTERVAL_NANOS = Nanos.ofMillis(100);

  /** Each check refreshes the shards of the writes that wait for a refresh. */
  private static final long WRITE_POLL_INTERVAL_NANOS = Nanos.ofMillis(500);

  /** One idle check can fall between the admission, the rounds or the retries of a write. */
  private static final int MAX_IDLE_CHECK_COUNT = 3;

  /** Writes to this node's replicas wait from the start of the last step until the exit. */
  private static final long SHUTDOWN_RECORD_TIMEOUT_NANOS = Nanos.ofSeconds(2);

  /**
   * The longest time from another node's grace period to its exit: four steps, the abort of its
   * requests, and its record.
   */
  private static final long OTHER_STOP_TIMEOUT_NANOS =
      4 * STEP_TIMEOUT_NANOS + 2 * RELEASE_NANOS + SHUTDOWN_RECORD_TIMEOUT_NANOS;

  /**
   * Returns the longest stop: that of a master which runs its own steps, and then waits for a node
   * that has just begun its grace period. A service manager must wait for longer.
   */
  static long computeMaxStopNanos(long graceNanos, long catchUpTimeoutNanos) {
    return catchUpTimeoutNanos
        + 2 * (graceNanos + OTHER_STOP_TIMEOUT_NANOS + QUIET_NANOS)
        + PUBLICATION_NANOS;
  }

  /**
   * The node stays ready while it waits for a catch-up, because the node that catches up is not.
   * Its copies stay in sync until the clients have left, which keeps their shards redundant.
   */
  void stopNode() {
    StopPrecedence precedence = new StopPrecedence(getLocalId());
    getDataLoop()
        .executeTask(() -> services.getClusterService().getClusterView().addListener(precedence));
    long remainingNanos = awaitCatchUp(precedence, catchUpTimeoutNanos);
    releaseClients();
    // Another node can have joined meanwhile.
    remainingNanos = awaitCatchUp(precedence, remainingNanos);
    awaitStep("handing over primaries", startOnDataLoop(this::handOverPrimaries));
    // A copy on a slow node rejoins only after the announcement of this stop.
    remainingNanos = awaitCatchUp(precedence, remainingNanos);
    long catchUpDeadlineNanos = System.nanoTime() + remainingNanos;
    waitWhile(() -> !isQuorumStopping(), Math.min(remainingNanos, precedence.getFinalDelayNanos()));
    remainingNanos = catchUpDeadlineNanos - System.nanoTime();
    MasterService masterService = services.getMasterService();
    boolean endsQuorum =
        masterService != null
            && !remainsQuorum(getState(), getLocalId(), masterService.getStats().voters());
    if (masterService != null && !endsQuorum) {
      CompletableFuture<Unit> steppedDown = new CompletableFuture<>();
      masterService.transferMastership(() -> steppedDown.complete(Unit.INSTANCE));
      awaitStep("handing over mastership", steppedDown);
    }
    finishClientRequests(remainingNanos);
    awaitStep(
        "recording the clean shutdown",
        startOnDataLoop(done -> services.recordCleanShutdown(SHUTDOWN_RECORD_TIMEOUT_NANOS, done)));
    if (endsQuorum) {
      awaitOtherStops();
    }
    LOG.info("stopping on request");
  }

  /**
   * Waits while this node's stop would make a shard or the quorum unavailable, and another node is
   * about to prevent that. Returns the unused part of {@code timeoutNanos}.
   */
  private long awaitCatchUp(StopPrecedence precedence, long timeoutNanos) {
    String blocker = findStopBlocker(precedence);
    if (blocker == null || timeoutNanos <= 0) {
      return timeoutNanos;
    }
    LOG.info("delaying the stop for at most {} ms: {}", Nanos.toMillis(timeoutNanos), blocker);
    long startNanos = System.nanoTime();
    waitWhile(
        () -> findStopBlocker(precedence) != null, timeoutNanos, CATCH_UP_POLL_INTERVAL_NANOS);
    blocker = findStopBlocker(precedence);
    if (blocker != null) {
      LOG.warn("stopping after --shutdown-catch-up-timeout, although {}", blocker);
    }
    return timeoutNanos - (System.nanoTime() - startNanos);
  }

  /** Returns null in a stop of the whole cluster, and if this node's state can be outdated. */
  private @Nullable String findStopBlocker(StopPrecedence precedence) {
    ClusterStats stats = services.getClusterService().getStats();
    return isQuorumStopping() || !stats.leaseValid()
        ? null
        : RestartRules.findStopBlocker(getState(), getLocalId(), precedence::stopsEarlier);
  }

  /** Serves on while clients move to other nodes: each response now closes its connection. */
  private void releaseClients() {
    services.getClusterService().markStopping();
    requests.startDraining();
    if (requests.getProbeAgeNanos() < PROBE_MEMORY_NANOS) {
      LOG.info(
          "not ready; serving for {} ms until load balancers notice", Nanos.toMillis(graceNanos));
      serveWhile(() -> true, graceNanos);
    }
    httpListener.close().awaitUninterruptibly(Nanos.toMillis(STEP_TIMEOUT_NANOS));
    serveWhile(
        () -> requests.hasConnections() && requests.getIdleNanos() < QUIET_NANOS,
        STEP_TIMEOUT_NANOS);
    var _ = requests.closeConnections();
  }

  /**
   * Waits as {@link #waitWhile} does. A node that has announced its stop gets no shard and no job,
   * so it does that early only if the masters stop too, since they wait only for such nodes.
   */
  private void serveWhile(BooleanSupplier condition, long timeoutNanos) {
    long startNanos = System.nanoTime();
    waitWhile(() -> condition.getAsBoolean() && !isQuorumStopping(), timeoutNanos);
    if (isQuorumStopping()) {
      var _ = startOnDataLoop(this::announceStop);
    }
    waitWhile(condition, timeoutNanos - (System.nanoTime() - startNanos));
  }

  private boolean isQuorumStopping() {
    return isQuorumStopping(getState(), getLocalId());
  }

  /** A master that has recorded its shutdown is offline, but can still wait for the other stops. */
  static boolean isQuorumStopping(ClusterState state, NodeId localId) {
    List<NodeId> voters = ClusterWarnings.listVoters(state).stream().map(Grantor::id).toList();
    return !remainsQuorum(state, localId, voters)
        && state.nodes().values().stream()
            .filter(node -> !node.getId().equals(localId))
            .anyMatch(node -> voters.contains(node.getId()) && node.shuttingDown());
  }

  /** A client repeats a request whose connection closes, so each one gets a response. */
  private void finishClientRequests(long writeTimeoutNanos) {
    Scheduler dataLoop = getDataLoop();
    Future<?> closed = requests.closeConnections();
    dataLoop.executeTask(services.getDocumentCoordinator()::refreshWaitingWrites);
    waitWhile(() -> !closed.isDone(), STEP_TIMEOUT_NANOS - RELEASE_NANOS);
    dataLoop.executeTask(
        () -> {
          services.getDocumentCoordinator().refreshWaitingWrites();
          services.getJobService().releaseWaitingClients();
          services.getSnapshotService().releaseWaitingClients();
        });
    requests.abortReads();
    waitWhile(() -> !closed.isDone(), RELEASE_NANOS);
    awaitExecutingWrites(closed, writeTimeoutNanos);
    if (closed.isDone()) {
      return;
    }
    LOG.warn("aborting the client requests that have not completed");
    dataLoop.executeTask(services.getDocumentCoordinator()::abortWrites);
    waitWhile(() -> !closed.isDone(), RELEASE_NANOS);
    requests.abortRequests();
    waitWhile(() -> !closed.isDone(), RELEASE_NANOS);
  }

  /**
   * Waits while primaries execute the writes of open connections, which is slow under overload. In
   * a stop of the whole cluster, the masters would not wait for this node's record that long.
   */
  private void awaitExecutingWrites(Future<?> closed, long timeoutNanos) {
    DocumentCoordinator coordinator = services.getDocumentCoordinator();
    // The data loop can be seconds late, so only its own checks count as evidence of idleness.
    AtomicInteger idleCheckCount = new AtomicInteger();
    Runnable checkWrites =
        () -> {
          idleCheckCount.set(coordinator.isExecutingWrites() ? 0 : idleCheckCount.get() + 1);
          coordinator.refreshWaitingWrites();
        };
    waitWhile(
        () -> {
          getDataLoop().executeTask(checkWrites);
          return !closed.isDone()
              && !isQuorumStopping()
              && idleCheckCount.get() < MAX_IDLE_CHECK_COUNT;
        },
        timeoutNanos,
        WRITE_POLL_INTERVAL_NANOS);
  }

  /** Returns whether most of {@code voters} are online, and are not stopping. */
  private static boolean remainsQuorum(ClusterState state, NodeId localId, List<NodeId> voters) {
    return 2
            * listOtherOnlineNodes(state, localId).stream()
                .filter(node -> !node.shuttingDown() && voters.contains(node.getId()))
                .count()
        > voters.size();
  }

  /**
   * In a stop of the whole cluster, keeps the quorum until the others have recorded their shutdown.
   */
  private void awaitOtherStops() {
    // The other nodes can receive their signal a little later.
    waitWhile(() -> hasMaster() && !listOtherOnlineNodes().isEmpty(), 2 * QUIET_NANOS);
    waitWhile(
        () -> hasMaster() && listOtherOnlineNodes().stream().anyMatch(NodeInfo::shuttingDown),
        graceNanos + OTHER_STOP_TIMEOUT_NANOS);
    // The last nodes have yet to learn that their records are committed.
    waitWhile(
        () -> services.getClusterService().getClusterView().getState().nodes().size() > 1,
        PUBLICATION_NANOS);
  }

  private boolean hasMaster() {
    return services.getClusterService().getStats().masterAddress() != null;
  }

  private ClusterState getState() {
    return services.getClusterService().getClusterView().getState();
  }

  private Scheduler getDataLoop() {
    return services.getRuntime().getLane(Lane.Kind.DATA).scheduler();
  }

  private NodeId getLocalId() {
    return services.getRuntime().getIdentity().id();
  }

  private List<NodeInfo> listOtherOnlineNodes() {
    return listOtherOnlineNodes(getState(), getLocalId());
  }

  private static List<NodeInfo> listOtherOnlineNodes(ClusterState state, NodeId localId) {
    return state.nodes().values().stream()
        .filter(node -> node.online() && !node.getId().equals(localId))
        .toList();
  }

  private static void waitWhile(BooleanSupplier condition, long timeoutNanos) {
    waitWhile(condition, timeoutNanos, POLL_INTERVAL_NANOS);
  }

  private static void waitWhile(BooleanSupplier condition, long timeoutNanos, long intervalNanos) {
    long startNanos = System.nanoTime();
    while (condition.getAsBoolean() && System.nanoTime() - startNanos < timeoutNanos) {
      LockSupport.parkNanos(intervalNanos);
    }
  }

  private CompletableFuture<Unit> startOnDataLoop(Consumer<Callback<ClusterState>> step) {
    CompletableFuture<Unit> result = new CompletableFuture<>();
    Callback<ClusterState> done =
        Callback.createCallback(_ -> result.complete(Unit.INSTANCE), result::completeExceptionally);
    getDataLoop().executeTask(() -> step.accept(done));
    return result;
  }

  private void announceStop(Callback<ClusterState> done) {
    services
        .getClusterService()
        .getMasterClient()
        .submitRequest(
            new MarkShuttingDownRequest(),
            MasterClient.Completion.APPLIED_LOCALLY,
            STEP_TIMEOUT_NANOS / 2,
            done);
  }

  private void handOverPrimaries(Callback<ClusterState> done) {
    announceStop(
        done.onResult(
            _ ->
                services
                    .getClusterService()
                    .getClusterView()
                    .awaitState(state -> !holdsMovablePrimary(state), STEP_TIMEOUT_NANOS, done)));
  }

  private boolean holdsMovablePrimary(ClusterState state) {
    NodeId localId = getLocalId();
    return state.indices().values().stream()
        .flatMap(index -> index.shards().stream())
        .anyMatch(
            shard -> {
              ShardCopy primary = shard.findActivePrimary(state);
              return primary != null
                  && primary.nodeId().equals(localId)
                  && shard.copies().stream()
                      .anyMatch(
                          copy ->
                              copy.isActive(state)
                                  && !requireNonNull(state.getNode(copy.nodeId())).shuttingDown());
            });
  }

  private static void awaitStep(String description, Future<?> step) {
    try {
      step.get(STEP_TIMEOUT_NANOS, TimeUnit.NANOSECONDS);
    } catch (ExecutionException | TimeoutException | InterruptedException exception) {
      LOG.warn(
          "{} did not complete: {}",
          description,
          exception.getCause() == null ? exception.toString() : exception.getCause().getMessage());
    }
  }
}
