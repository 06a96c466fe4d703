package wulan.master.service;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import wulan.master.protocol.Leases;
import wulan.master.protocol.MasterCalls;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;

/**
 * Finds the acknowledged version: no node can serve clients from an earlier one. For one term, on
 * the state loop.
 *
 * <p>A version is acknowledged when every node has applied it, or one lease plus drift after half
 * of the registered data nodes have, because any witness poll that starts later finds it. A node
 * whose offline mark is acknowledged can never renew its lease, and is no longer waited for. Nor is
 * one that has recorded a clean shutdown, before which it surrendered its lease.
 *
 * <p>A caller can also wait for one node only. Then the failure of another node does not delay it.
 */
final class AcknowledgementTracker {
  private static final long LEASE_WAIT_NANOS = Nanos.addClockDrift(Leases.STATE_LEASE_NANOS);
  private static final long WAITER_TIMEOUT_NANOS = Nanos.ofSeconds(10);
  private static final int MAX_WAITER_COUNT = 32_768;
  private static final int MAX_SAMPLE_COUNT = 1024;

  private record TimedVersion(long version, long nanos) {}

  private record Waiter(long version, long deadlineNanos, Callback<Unit> callback) {}

  private final Scheduler scheduler;
  private final Publisher publisher;
  private final NodeProgressTable nodeProgress;
  private final Queue<Waiter> waiters = createWaiterQueue();

  /** The waiters for single nodes. No queue is empty. */
  private final Map<NodeId, Queue<Waiter>> nodeWaiters = new TreeMap<>();

  /** When each version was first seen on half of the data nodes. */
  private final Deque<TimedVersion> witnessedVersions = new ArrayDeque<>();

  private final Deque<TimedVersion> unappliedCommits = new ArrayDeque<>();
  private final Deque<Long> publicationNanos = new ArrayDeque<>();

  /** The online node that is furthest behind. Only its progress can complete a publication. */
  private @Nullable NodeId slowestNode;

  private ClusterState state = ClusterState.EMPTY;
  private Set<NodeId> replacedNodes = Set.of();

  AcknowledgementTracker(Scheduler scheduler, Publisher publisher, NodeProgressTable nodeProgress) {
    this.scheduler = scheduler;
    this.publisher = publisher;
    this.nodeProgress = nodeProgress;
  }

  List<Long> listPublicationNanos() {
    return List.copyOf(publicationNanos);
  }

  /** Waits only for the node {@code nodeId}, or for all nodes if that is null. */
  void awaitAcknowledgement(long version, @Nullable NodeId nodeId, Callback<Unit> callback) {
    Queue<Waiter> queue =
        nodeId == null ? waiters : nodeWaiters.computeIfAbsent(nodeId, _ -> createWaiterQueue());
    if (queue.size() >= MAX_WAITER_COUNT) {
      throw MasterCalls.createRetryFailure(MAX_WAITER_COUNT + " acknowledgements are pending");
    }
    queue.add(new Waiter(version, scheduler.getNanos() + WAITER_TIMEOUT_NANOS, callback));
    if (nodeId == null) {
      acknowledgeVersion(0);
    } else {
      completeNodeWaiters(nodeId);
    }
  }

  /** {@code newState} was committed at {@code commitNanos}, and every new lease now covers it. */
  void handleCommit(ClusterState newState, long commitNanos) {
    if (newState.nodes() != state.nodes()) {
      replacedNodes = NodeMembership.findReplacedNodes(newState);
    }
    state = newState;
    addBounded(unappliedCommits, new TimedVersion(state.version(), commitNanos));
    checkAllNodes();
    List.copyOf(nodeWaiters.keySet()).forEach(this::completeNodeWaiters);
  }

  void handleProgress(NodeId nodeId) {
    if (nodeId.equals(slowestNode)) {
      checkAllNodes();
    }
    completeNodeWaiters(nodeId);
  }

  void handleTick() {
    long now = scheduler.getNanos();
    if (nodeProgress.getAcknowledgedVersion() < state.version()) {
      long witnessedVersion = computeWitnessedVersion(_ -> false);
      if (witnessedVersions.isEmpty() || witnessedVersion > witnessedVersions.getLast().version()) {
        witnessedVersions.add(new TimedVersion(witnessedVersion, now));
      }
      while (!witnessedVersions.isEmpty()
          && now - witnessedVersions.element().nanos() >= LEASE_WAIT_NANOS) {
        acknowledgeVersion(witnessedVersions.remove().version());
      }
      checkAllNodes();
    }
    // The caller has timed out by now, and has sent the call again if it still waits.
    waiters.removeIf(waiter -> waiter.deadlineNanos() < now);
    nodeWaiters.values().forEach(queue -> queue.removeIf(waiter -> waiter.deadlineNanos() < now));
    acknowledgeVersion(0);
    List.copyOf(nodeWaiters.keySet()).forEach(this::completeNodeWaiters);
  }

  void failWaiters(WulanException failure) {
    nodeWaiters.values().forEach(waiters::addAll);
    nodeWaiters.clear();
    waiters.forEach(waiter -> waiter.callback().onFailure(failure));
    waiters.clear();
  }

  private void completeNodeWaiters(NodeId nodeId) {
    Queue<Waiter> queue = nodeWaiters.get(nodeId);
    if (queue == null) {
      return;
    }
    NodeInfo node = state.getNode(nodeId);
    long nodeVersion =
        node != null && mayHoldLease(node)
            ? publisher.getAppliedVersion(node.identity())
            : state.version();
    completeWaiters(queue, Math.max(nodeVersion, nodeProgress.getAcknowledgedVersion()));
    if (queue.isEmpty()) {
      nodeWaiters.remove(nodeId);
    }
  }

  /** Returns false if {@code node} must join again, in a later version, before it can serve. */
  private boolean mayHoldLease(NodeInfo node) {
    return node.online()
        || (node.cleanShutdown() == null
            && node.statusVersion() > nodeProgress.getAcknowledgedVersion()
            && publisher.getAppliedVersion(node.identity()) < node.statusVersion()
            && !replacedNodes.contains(node.getId()));
  }

  private void checkAllNodes() {
    long onlineVersion = state.version();
    long offlineVersion = state.version();
    slowestNode = null;
    for (NodeInfo node : state.nodes().values()) {
      long appliedVersion = publisher.getAppliedVersion(node.identity());
      if (node.online() && appliedVersion <= onlineVersion) {
        onlineVersion = appliedVersion;
        slowestNode = appliedVersion < state.version() ? node.getId() : null;
      } else if (!node.online() && mayHoldLease(node)) {
        offlineVersion = Math.min(offlineVersion, appliedVersion);
      }
    }
    while (!unappliedCommits.isEmpty() && unappliedCommits.element().version() <= onlineVersion) {
      addBounded(publicationNanos, scheduler.getNanos() - unappliedCommits.remove().nanos());
    }
    acknowledgeVersion(Math.min(onlineVersion, offlineVersion));
  }

  /**
   * Returns the highest version that half of every set of data nodes still in use has applied. A
   * node polls the data nodes registered in its own version, so these sets are the prefixes of the
   * registration order, from the acknowledged version on.
   *
   * @param stopped the nodes that are assumed to answer no poll
   */
  long computeWitnessedVersion(Predicate<NodeInfo> stopped) {
    List<NodeInfo> dataNodes =
        state.nodes().values().stream()
            .filter(NodeInfo::dataNode)
            .sorted(Comparator.comparingLong(NodeInfo::registeredVersion))
            .toList();
    List<Long> appliedVersions = new ArrayList<>();
    long witnessedVersion = state.version();
    for (int i = 0; i < dataNodes.size(); i++) {
      NodeInfo node = dataNodes.get(i);
      appliedVersions.add(
          replacedNodes.contains(node.getId()) || stopped.test(node)
              ? Long.MAX_VALUE
              : publisher.getAppliedVersion(node.identity()));
      long setEndVersion =
          i + 1 < dataNodes.size() ? dataNodes.get(i + 1).registeredVersion() : Long.MAX_VALUE;
      if (setEndVersion
          > Math.max(node.registeredVersion(), nodeProgress.getAcknowledgedVersion())) {
        Collections.sort(appliedVersions);
        // A node that uses this set already has the version that created it.
        witnessedVersion =
            Math.min(
                witnessedVersion,
                Math.max(
                    node.registeredVersion(), appliedVersions.get(appliedVersions.size() / 2)));
      }
    }
    return witnessedVersion;
  }

  private void acknowledgeVersion(long version) {
    nodeProgress.recordAcknowledgedVersion(version);
    completeWaiters(waiters, nodeProgress.getAcknowledgedVersion());
  }

  private static void completeWaiters(Queue<Waiter> queue, long acknowledgedVersion) {
    while (!queue.isEmpty() && queue.element().version() <= acknowledgedVersion) {
      queue.remove().callback().onSuccess(Unit.INSTANCE);
    }
  }

  private static Queue<Waiter> createWaiterQueue() {
    return new PriorityQueue<>(Comparator.comparingLong(Waiter::version));
  }

  private static <T> void addBounded(Deque<T> deque, T element) {
    if (deque.size() == MAX_SAMPLE_COUNT) {
      deque.removeFirst();
    }
    deque.addLast(element);
  }
}
