package wulan.coordinator.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wulan.consensus.MarkStore;
import wulan.lease.LeaseTimeouts;
import wulan.master.protocol.Heartbeat;
import wulan.runtime.Callback;
import wulan.runtime.Ids;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.network.Lane;
import wulan.runtime.network.NodeAddress;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.MasterClient;
import wulan.state.node.BootSummary;
import wulan.state.node.NodeInfo;
import wulan.state.node.NodeReport;
import wulan.state.node.Ping;
import wulan.state.node.RecordShutdownRequest;

/**
 * The part of the control plane that runs on every node, masters included. Heartbeats and leases
 * use the control loop, publications and master calls the state loop, and both are offered to the
 * rest of the node on the data loop.
 */
public final class ClusterService {
  private final NodeRuntime runtime;
  private final String clusterName;
  private final boolean dataNode;
  private final boolean masterEligible;
  private final MembershipFile membership;
  private final Scheduler controlLoop;
  private final Scheduler dataLoop;
  private final LeasedClusterView view;
  private final StateApplier applier;
  private final LeaseService leaseService;
  private final HeartbeatClient heartbeatClient;
  private final MasterClient masterClient;
  private volatile LongSupplier delayNanos = () -> 0;
  private volatile boolean stopping;
  private long heartbeatNanos;
  private volatile Supplier<@Nullable String> voterWaitReason = () -> null;

  /** {@code masters} are the transport addresses of the master-eligible nodes. */
  public ClusterService(
      NodeRuntime runtime, NodeInfo localNode, String clusterName, List<NodeAddress> masters) {
    this.runtime = runtime;
    this.clusterName = clusterName;
    dataNode = localNode.dataNode();
    masterEligible = localNode.masterEligible();
    controlLoop = runtime.getLane(Lane.Kind.CONTROL).scheduler();
    dataLoop = runtime.getLane(Lane.Kind.DATA).scheduler();
    view = new LeasedClusterView(dataLoop, runtime.getIdentity());
    MasterAddresses masterAddresses;
    try {
      membership = new MembershipFile(runtime);
      applier = new StateApplier(runtime, membership, view, this::hasResponsiveMaster);
      masterAddresses = new MasterAddresses(masters, applier::getState);
      MarkStore.registerHandlers(runtime, masterAddresses::refusesProcess);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    MasterCaller caller = new MasterCaller(runtime, applier::getState, view);
    leaseService = new LeaseService(runtime, applier, view, this::hasResponsiveMaster);
    masterClient = new RetryingMasterClient(runtime, caller, view, this::hasResponsiveMaster, null);
    heartbeatClient =
        new HeartbeatClient(
            runtime,
            localNode,
            clusterName,
            masterAddresses,
            membership,
            applier,
            caller,
            leaseService::getOpenedVersion);
    applier.setProgressListener(
        () ->
            controlLoop.executeTask(
                () -> {
                  heartbeatClient.joinIfNeeded();
                  leaseService.handleStateApplied();
                }));
  }

  public ClusterView getClusterView() {
    return view;
  }

  public MasterClient getMasterClient() {
    return masterClient;
  }

  /**
   * Starts to join. {@code reportSupplier} is called once inline, for the WAL position found on
   * disk, and then on the data loop twice a heartbeat. Blocks.
   *
   * @param logId the ID in the groups of the WAL, or 0 if they have none or the node has no WAL
   * @param hasOpeningCopy called on the data loop; the disk is probed while it returns true
   */
  public void startService(
      long logId, Supplier<NodeReport> reportSupplier, BooleanSupplier hasOpeningCopy) {
    DelayMonitor monitor =
        new DelayMonitor(runtime, masterEligible, view, reportSupplier, hasOpeningCopy);
    delayNanos = monitor::getDelayNanos;
    try {
      membership.recordBoot(logId, monitor.createReport().walPosition(), dataNode);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    runtime
        .getLane(Lane.Kind.CONTROL)
        .rpc()
        .registerHandler(
            Ping.class,
            (_, _, reply) -> reply.onSuccess(new Ping.Response(monitor.getLoopDelayNanos())));
    controlLoop.executeTask(
        () -> {
          monitor.startSampling();
          heartbeatNanos = controlLoop.getNanos();
          heartbeatClient.startHeartbeats(monitor);
          controlLoop.scheduleRepeating(
              LeaseTimeouts.RENEWAL_INTERVAL_NANOS, () -> handleTick(monitor));
        });
  }

  private boolean hasResponsiveMaster() {
    return heartbeatClient.hasResponsiveMaster();
  }

  /** One timer starts lease rounds and heartbeats, so that both share a frame to the master. */
  private void handleTick(DelayMonitor monitor) {
    leaseService.handleTick();
    long nowNanos = controlLoop.getNanos();
    if (nowNanos - heartbeatNanos >= Heartbeat.INTERVAL_NANOS) {
      heartbeatNanos = nowNanos;
      monitor.handleTick(applier.getState());
      heartbeatClient.handleTick();
    }
  }

  /**
   * Surrenders the state lease for good, so that no change waits for this process. Then stores a
   * random token on the disk and with the masters, which mark the node offline. When both tokens
   * are equal, the next process has every write that this one acknowledged. Data loop only.
   *
   * @param walPosition the end of those writes. The caller must never acknowledge another
   */
  public void recordCleanShutdown(
      long walPosition, long timeoutNanos, Callback<ClusterState> callback) {
    view.surrenderLease();
    BootSummary summary =
        new BootSummary(
            runtime.getIdentity().bootId(), walPosition, Ids.generateId(dataLoop.getRandom()));
    Runnable submit =
        () ->
            masterClient.submitRequest(
                new RecordShutdownRequest(summary),
                MasterClient.Completion.APPLIED_LOCALLY,
                timeoutNanos,
                callback);
    controlLoop.executeTask(
        () ->
            membership.storeShutdown(
                summary,
                Callback.createCallback(
                    _ -> dataLoop.executeTask(submit),
                    failure -> dataLoop.executeTask(() -> callback.onFailure(failure)))));
  }

  /** Records that the process has begun to stop. Callable from any thread. */
  public void markStopping() {
    stopping = true;
  }

  /**
   * On a master-eligible node, passes the sender of each lease request to {@code listener}, on the
   * control loop.
   */
  public void setLeaseRequestListener(Consumer<NodeIdentity> listener) {
    leaseService.setRequestListener(listener);
  }

  /** On a master-eligible node, sets the source of {@link ClusterStats#voterWaitReason}. */
  public void setVoterWaitReason(Supplier<@Nullable String> supplier) {
    voterWaitReason = supplier;
  }

  /** Callable from any thread. */
  public ClusterStats getStats() {
    HeartbeatClient.Contact contact = heartbeatClient.getContact();
    StateApplier.Counters counters = applier.getCounters();
    long appliedVersion = applier.getVisibleVersion();
    return new ClusterStats(
        view.getState().version() == 0 ? clusterName : view.getState().getClusterName(),
        heartbeatClient.getRefusal(),
        contact == null ? applier.getState().term() : contact.reply().term(),
        contact == null ? null : contact.master(),
        appliedVersion,
        contact == null ? 0 : Math.max(0, contact.reply().version() - appliedVersion),
        contact == null ? 0 : contact.reply().stalledVersion(),
        view.hasRecentLease(),
        delayNanos.getAsLong(),
        stopping,
        voterWaitReason.get(),
        counters.deltaCount(),
        counters.applyNanos(),
        view.getListenerNanos(),
        counters.snapshotCount());
  }
}
