package wulan.coordinator.cluster;

import static java.util.Objects.requireNonNull;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.master.protocol.Heartbeat;
import wulan.master.protocol.JoinRequest;
import wulan.master.protocol.MasterCalls;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.Ids;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.network.Lane;
import wulan.runtime.network.NodeAddress;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;

/**
 * Finds the master, sends it heartbeats, and joins. Control loop only, unless noted. A node joins
 * only once it has caught up, so it can serve at once.
 */
final class HeartbeatClient {
  private static final Logger LOGGER = LoggerFactory.getLogger(HeartbeatClient.class);

  /** After this long without a reply, heartbeats go to all masters. */
  private static final long SEARCH_AFTER_NANOS = 3 * Heartbeat.INTERVAL_NANOS / 2;

  /** A heartbeat that follows an unanswered one is repeated after this long without a reply. */
  private static final long REPEAT_DELAY_NANOS = Nanos.ofMillis(150);

  private static final long MASTER_LOST_NANOS = Nanos.ofSeconds(3);
  private static final long JOIN_TIMEOUT_NANOS = Nanos.ofSeconds(5);
  private static final long WARNING_INTERVAL_NANOS = Nanos.ofSeconds(10);

  /** The latest reply, and the master that sent it. */
  record Contact(NodeAddress master, Heartbeat.Reply reply, long receivedNanos) {}

  private final NodeRuntime runtime;
  private final Lane lane;
  private final NodeInfo localNode;
  private final String clusterName;
  private final MasterAddresses masters;
  private final MembershipFile membership;
  private final StateApplier applier;
  private final MasterCaller caller;
  private final LongSupplier openedVersion;

  private volatile @Nullable Contact contact;
  private @Nullable DelayMonitor monitor;
  private volatile @Nullable String refusal;
  private long highestTerm;
  private long previousMasterVersion = Long.MAX_VALUE;
  private long nextWarningNanos;
  private boolean joining;
  private boolean joined;
  private boolean cloned;

  HeartbeatClient(
      NodeRuntime runtime,
      NodeInfo localNode,
      String clusterName,
      MasterAddresses masters,
      MembershipFile membership,
      StateApplier applier,
      MasterCaller caller,
      LongSupplier openedVersion) {
    this.runtime = runtime;
    this.lane = runtime.getLane(Lane.Kind.CONTROL);
    this.localNode = localNode;
    this.clusterName = clusterName;
    this.masters = masters;
    this.membership = membership;
    this.applier = applier;
    this.caller = caller;
    this.openedVersion = openedVersion;

    lane.network().registerHandler(Heartbeat.Reply.class, this::handleReply);
    lane.network()
        .registerHandler(
            Heartbeat.Probe.class,
            (sender, _) -> {
              if (!masters.refusesProcess(sender, sender.address())) {
                sendHeartbeat(sender.address());
              }
            });
    lane.network()
        .addDisconnectListener(
            address -> {
              Contact current = contact;
              if (current != null && current.master().equals(address)) {
                handleMasterLoss(current, "its connection failed");
              }
            });
  }

  /** Callable from any thread. */
  @Nullable Contact getContact() {
    return contact;
  }

  /** Returns whether a master has answered the last heartbeat that is due. Thread-safe. */
  boolean hasResponsiveMaster() {
    Contact current = contact;
    return current != null
        && lane.scheduler().getNanos() - current.receivedNanos() <= SEARCH_AFTER_NANOS;
  }

  /**
   * Returns why the latest master has not let this node join, or null. Callable from any thread.
   */
  @Nullable String getRefusal() {
    return refusal;
  }

  void startHeartbeats(DelayMonitor reportSource) {

    nextWarningNanos = lane.scheduler().getNanos() + WARNING_INTERVAL_NANOS;
    monitor = reportSource;
    handleTick();
  }

  void handleTick() {
    Contact current = contact;
    long silenceNanos =
        current == null ? Long.MAX_VALUE : lane.scheduler().getNanos() - current.receivedNanos();
    if (current == null) {
      logWarning(
          refusal != null ? refusal : "no master answers at " + masters.getListedAddresses());
    } else if (silenceNanos > MASTER_LOST_NANOS) {
      handleMasterLoss(current, "it is silent");
    } else {
      sendHeartbeat(current.master());
      if (silenceNanos > SEARCH_AFTER_NANOS) {
        lane.scheduler().scheduleTask(REPEAT_DELAY_NANOS, () -> repeatHeartbeat(current));
      }
    }
    if (silenceNanos > SEARCH_AFTER_NANOS) {
      masters.listKnownAddresses().stream()
          .filter(address -> current == null || !address.equals(current.master()))
          .forEach(this::sendHeartbeat);
    }
    if (cloned) {
      logWarning(requireNonNull(refusal));
    }
  }

  /** Joins if this process is not online in the state, and has caught up with the master. */
  void joinIfNeeded() {
    Contact current = contact;
    ClusterState state = applier.getState();
    NodeInfo registered = state.getNode(localNode.getId());
    if (registered != null && registered.identity().equals(localNode.identity())) {
      joined = true;
      membership.dropOldestBoots();
      if (registered.online()) {
        // Without a master, this state can be the one that the masters have lost.
        if (current != null) {
          refusal = null;
        }
        return;
      } else if (registered.cleanShutdown() != null) {
        return;
      } else if (current != null && current.reply().version() < registered.statusVersion()) {
        return; // Only a reply from after the offline mark shows that its cause has ended.
      }
    }
    // On a busy cluster the latest version is never reached before the next reply.
    if (joining
        || cloned
        || current == null
        || !current.reply().mayJoin()
        || state.version() < Math.min(previousMasterVersion, current.reply().version())) {
      return;
    }
    joining = true;
    long registeredBootId = registered == null ? 0 : registered.identity().bootId();
    JoinRequest request =
        new JoinRequest(
            localNode, membership.getClusterUuid(), registeredBootId, membership.listEndedBoots());
    Callback<MasterCalls.Outcome> callback =
        Callback.createCallback(
            outcome -> finishJoin(outcome.refusal()), failure -> finishJoin(failure.getFailure()));
    runtime
        .getLane(Lane.Kind.STATE)
        .scheduler()
        .executeTask(() -> caller.submitRequest(request, null, JOIN_TIMEOUT_NANOS, callback));
  }

  /** Allows another attempt after a heartbeat interval, by which time a join has been applied. */
  private void finishJoin(@Nullable Failure failure) {
    lane.scheduler()
        .executeTask(
            () -> {
              if (failure != null) {
                cloned = failure.type().equals(JoinRequest.CLONED_DIRECTORY);
                recordRefusal("cannot join: " + failure.reason());
              }
              lane.scheduler().scheduleTask(Heartbeat.INTERVAL_NANOS, () -> joining = false);
            });
  }

  /** Shows the master before the next interval that its replies do not arrive. */
  private void repeatHeartbeat(Contact silent) {
    if (silent.equals(contact)) {
      sendHeartbeat(silent.master());
    }
  }

  private void sendHeartbeat(NodeAddress master) {
    Contact current = contact;
    if (monitor != null && lane.network().isWritable(master)) {
      long masterTick =
          current != null && current.master().equals(master) ? current.reply().tick() : 0;
      lane.network()
          .sendMessage(
              master,
              new Heartbeat(
                  membership.getClusterUuid(),
                  lane.scheduler().getNanos(),
                  masterTick,
                  applier.getVisibleVersion(),
                  applier.getMemberPosition(),
                  monitor.createReport(),
                  openedVersion.getAsLong()));
    }
  }

  private void handleReply(NodeIdentity sender, Heartbeat.Reply reply) {
    if (reply.receiverBootId() != localNode.identity().bootId()) {
      return;
    } else if (!joined && !reply.clusterName().equals(clusterName)) {
      recordRefusal(
          "refusing master "
              + sender.address()
              + " of cluster ["
              + reply.clusterName()
              + "]: this node's --cluster-name is ["
              + clusterName
              + "]");
      return;
    } else if (membership.getClusterUuid() == 0) {
      membership.storeClusterUuid(reply.clusterUuid(), () -> sendHeartbeat(sender.address()));
      return;
    } else if (membership.getClusterUuid() != reply.clusterUuid()) {
      recordRefusal(
          "refusing master "
              + sender.address()
              + " of cluster "
              + Ids.formatId(reply.clusterUuid())
              + ": this data directory belongs to cluster "
              + Ids.formatId(membership.getClusterUuid()));
      return;
    } else if (reply.historyMissing()) {
      // A master that has just been deposed lacks the versions of its successor, which answers too.
      if (contact == null) {
        recordRefusal(
            "refusing master "
                + sender.address()
                + ": "
                + Heartbeat.describeMissingHistory(applier.getMemberPosition()));
      }
      return;
    } else if (reply.term() < highestTerm) {
      return;
    }
    ClusterState state = applier.getState();
    if (state.version() == reply.version()
        ? state.hash() != reply.hash()
        : state.version() > reply.version() && state.term() < reply.term()) {
      runtime.haltNode(
          "master " + sender.address() + " has lost committed state version " + state.version());
      return;
    }
    Contact previous = contact;
    contact = new Contact(sender.address(), reply, lane.scheduler().getNanos());
    if (previous == null || reply.term() > highestTerm) {
      LOGGER.info("the master is {} in term {}", sender.address(), reply.term());
      caller.setMaster(sender.address(), reply.term());
    }
    highestTerm = reply.term();
    if (monitor != null) {
      monitor.recordRoundTrip(lane.scheduler().getNanos() - reply.sentNanos(), state);
    }
    previousMasterVersion = previous == null ? Long.MAX_VALUE : previous.reply().version();

    joinIfNeeded();
  }

  private void handleMasterLoss(Contact lost, String reason) {
    LOGGER.warn("lost master {}: {}", lost.master(), reason);
    contact = null;
    nextWarningNanos = lane.scheduler().getNanos() + WARNING_INTERVAL_NANOS;
    caller.setMaster(null, highestTerm);
  }

  private void recordRefusal(String reason) {
    if (refusal == null && !joined) {
      nextWarningNanos = 0;
    }
    refusal = reason;
    logWarning(reason);
  }

  private void logWarning(String message) {
    if (lane.scheduler().getNanos() >= nextWarningNanos) {
      nextWarningNanos = lane.scheduler().getNanos() + WARNING_INTERVAL_NANOS;
      LOGGER.warn("{}", message);
    }
  }
}
