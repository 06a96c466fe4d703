package wulan.master.service;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import wulan.lease.RevocationBarrier;
import wulan.master.protocol.Heartbeat;
import wulan.master.protocol.MasterCalls;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.runtime.network.Network;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;

/**
 * Drives the {@link RevocationBarrier} of one term, and answers the calls that wait for it. A call
 * that waits for one node only is not delayed by the failure of another. State loop only.
 */
final class AcknowledgementTracker {
  private static final long WAITER_TIMEOUT_NANOS = Nanos.ofSeconds(10);
  private static final int MAX_WAITER_COUNT = 32_768;
  private static final int MAX_SAMPLE_COUNT = 1024;

  /** Longer than the detection of a failure, which a version can have to wait for. */
  private static final long STALL_NANOS = Nanos.ofSeconds(3);

  private record Commit(long version, long nanos) {}

  private record Waiter(long version, long deadlineNanos, Callback<Unit> callback) {}

  private final Scheduler scheduler;
  private final Network network;
  private final NodeProgressTable nodeProgress;
  private final RevocationBarrier barrier;
  private final Queue<Waiter> waiters = createWaiterQueue();

  /** The waiters for single nodes. No queue is empty. */
  private final Map<NodeId, Queue<Waiter>> nodeWaiters = new TreeMap<>();

  private final Deque<Commit> unpublishedCommits = new ArrayDeque<>();
  private final Deque<Long> publicationNanos = new ArrayDeque<>();
  private ClusterState state = ClusterState.EMPTY;
  private Set<NodeId> replacedNodes = Set.of();
  private @Nullable Cancellable timer;

  /** The lowest unacknowledged version at the latest tick, or 0, and since when it has been. */
  private long awaitedVersion;

  private long awaitedSinceNanos;
  private volatile long stalledVersion;

  AcknowledgementTracker(
      Scheduler scheduler, Network network, Publisher publisher, NodeProgressTable nodeProgress) {
    this.scheduler = scheduler;
    this.network = network;
    this.nodeProgress = nodeProgress;
    this.barrier = new RevocationBarrier(publisher::getAppliedVersion);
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
    completeSatisfiedWaiters();
  }

  /** {@code newState} was committed at {@code commitNanos}, and heartbeat replies now name it. */
  void handleCommit(ClusterState newState, long commitNanos) {
    if (newState.nodes() != state.nodes()) {
      replacedNodes = NodeMembership.findStoppedNodes(newState, network);
    }
    state = newState;
    addBounded(unpublishedCommits, new Commit(state.version(), commitNanos));
    barrier.applyState(
        state, replacedNodes, nodeProgress.getAcknowledgedVersion(), scheduler.getNanos());
    completeSatisfiedWaiters();
  }

  /** Callable from any thread. */
  long getStalledVersion() {
    return stalledVersion;
  }

  double computeOpenWitnessShare() {
    return barrier.computeOpenShare();
  }

  /** Handles {@code heartbeat}, which the publisher has recorded. */
  void handleHeartbeat(NodeIdentity sender, Heartbeat heartbeat) {
    barrier.recordHeartbeat(
        sender, heartbeat.position(), heartbeat.appliedVersion(), heartbeat.openedVersion());
    handleProgress(sender.id());
  }

  /** Handles a report of {@code nodeId}, which the publisher has recorded. */
  void handleProgress(NodeId nodeId) {
    long previousVersion = barrier.getAcknowledgedVersion();
    barrier.handleReport(nodeId, scheduler.getNanos());
    if (barrier.getAcknowledgedVersion() > previousVersion || nodeWaiters.containsKey(nodeId)) {
      completeSatisfiedWaiters();
    } else {
      recordProgress();
    }
  }

  void handleTick() {
    long nowNanos = scheduler.getNanos();
    // The caller has timed out by now, and has sent the call again if it still waits.
    waiters.removeIf(waiter -> waiter.deadlineNanos() < nowNanos);
    nodeWaiters
        .values()
        .forEach(queue -> queue.removeIf(waiter -> waiter.deadlineNanos() < nowNanos));
    advanceBarrier();
    long acknowledgedVersion = barrier.getAcknowledgedVersion();
    long version = acknowledgedVersion < state.version() ? acknowledgedVersion + 1 : 0;
    if (version != awaitedVersion) {
      awaitedVersion = version;
      awaitedSinceNanos = nowNanos;
    }
    stalledVersion = nowNanos - awaitedSinceNanos >= STALL_NANOS ? version : 0;
  }

  /** Fails the waiters with {@code failure}. No other method is called afterwards. */
  void close(WulanException failure) {
    if (timer != null) {
      timer.cancelTask();
    }
    nodeWaiters.values().forEach(waiters::addAll);
    nodeWaiters.clear();
    waiters.forEach(waiter -> waiter.callback().onFailure(failure));
    waiters.clear();
  }

  private void advanceBarrier() {
    barrier.handleTimer(scheduler.getNanos());
    completeSatisfiedWaiters();
  }

  private void completeSatisfiedWaiters() {
    recordProgress();
    completeWaiters(waiters, barrier.getAcknowledgedVersion());
    nodeWaiters.forEach(
        (nodeId, queue) -> completeWaiters(queue, barrier.getAcknowledgedVersion(nodeId)));
    nodeWaiters.values().removeIf(Queue::isEmpty);
  }

  /** Records the barrier's versions, and schedules the timer for its next deadline. */
  private void recordProgress() {
    long nowNanos = scheduler.getNanos();
    nodeProgress.recordAcknowledgedVersion(barrier.getAcknowledgedVersion());
    while (!unpublishedCommits.isEmpty()
        && unpublishedCommits.element().version() <= barrier.getPublishedVersion()) {
      addBounded(publicationNanos, nowNanos - unpublishedCommits.remove().nanos());
    }
    if (timer == null && barrier.getDeadlineNanos() != Long.MAX_VALUE) {
      timer =
          scheduler.scheduleTask(
              Math.max(0, barrier.getDeadlineNanos() - nowNanos),
              () -> {
                timer = null;
                advanceBarrier();
              });
    }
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
