package wulan.coordinator.admission;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.Unit;
import wulan.runtime.network.Lane;
import wulan.runtime.network.NodeAddress;
import wulan.runtime.task.Scheduler;
import wulan.simulation.Simulation;
import wulan.state.ClusterState;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.node.NodeInfo;

/**
 * Coordinators in front of one FIFO queue with {@link #THREAD_COUNT} threads, in virtual time. The
 * queue has no bound and no fairness of its own, so both come from admission.
 */
final class QueueModel {
  static final int THREAD_COUNT = 8;

  /** {@code latencyNanos} is -1 for a refused request. */
  record Sample(String index, long startNanos, long latencyNanos) {}

  final Simulation simulation = new Simulation(1);
  final List<AdmissionController> controllers = new ArrayList<>();
  final List<Sample> samples = new ArrayList<>();

  /** The time that a request takes after its thread has finished, as for an fsync. */
  long commitNanos;

  /** A delay of every request that occupies no thread, as the wait for a core does. */
  long wakeUpNanos;

  /** The share of the time in the queue that a response reports. */
  double reportedShare = 1;

  private final Lane lane = simulation.addMachine("node").startProcess().getLane(Lane.Kind.DATA);
  private final Scheduler scheduler = lane.scheduler();
  private final SplittableRandom random = new SplittableRandom(1);
  private final Deque<Runnable> queue = new ArrayDeque<>();
  private final List<Sample> admissionWaits = new ArrayList<>();
  private final RequestKind kind;
  private final int itemCount;
  private final long serviceNanos;
  private ClusterState state = ClusterState.EMPTY;
  private int busyThreadCount;
  private boolean paused;
  private double serviceFactor = 1;

  QueueModel(int nodeCount, RequestKind kind, int itemCount, int capacityPerSecond) {
    this.kind = kind;
    this.itemCount = itemCount;
    serviceNanos = Nanos.ofSeconds(THREAD_COUNT) / capacityPerSecond;
    for (int nodeIndex = 0; nodeIndex < nodeCount; nodeIndex++) {
      NodeAddress address = new NodeAddress("node-" + nodeIndex, 1);
      NodeIdentity identity = new NodeIdentity(new NodeId(nodeIndex + 1), 1, address);
      applyChange(
          new StateChange.PutNode(
              new NodeInfo(identity, "node-" + nodeIndex, address, "", false, true, true, false)));
      controllers.add(new AdmissionController(lane, () -> state, 1 << 30, 3));
    }
  }

  ClusterState getState() {
    return state;
  }

  void applyChange(StateChange change) {
    StateBuilder builder = new StateBuilder(state);
    builder.applyChange(change);
    state = builder.getState();
  }

  /** Sends requests at random times and to random coordinators, in the given virtual seconds. */
  void sendOpenLoop(String index, double ratePerSecond, int startSecond, int endSecond) {
    for (double second = startSecond;
        second < endSecond;
        second += random.nextExponential() / ratePerSecond) {
      scheduler.scheduleTask((long) (second * 1e9), () -> sendRequest(index, () -> {}));
    }
  }

  /** Starts a client that sends its next request when it has the previous response. */
  void sendClosedLoop(String index, int startMillis, int endSecond) {
    scheduler.scheduleTask(
        Nanos.ofMillis(startMillis),
        () ->
            sendRequest(
                index,
                () -> {
                  if (simulation.getNanos() < Nanos.ofSeconds(endSecond)) {
                    sendClosedLoop(index, 1, endSecond);
                  }
                }));
  }

  void pauseThreads(int startSecond, int endSecond) {
    scheduler.scheduleTask(Nanos.ofSeconds(startSecond), () -> paused = true);
    scheduler.scheduleTask(
        Nanos.ofSeconds(endSecond),
        () -> {
          paused = false;
          startTasks();
        });
  }

  /** Multiplies the service time by {@code factor} in the given virtual seconds. */
  void slowDownThreads(double factor, int startSecond, int endSecond) {
    scheduler.scheduleTask(Nanos.ofSeconds(startSecond), () -> serviceFactor = factor);
    scheduler.scheduleTask(Nanos.ofSeconds(endSecond), () -> serviceFactor = 1);
  }

  /** Returns the sorted latencies of the requests that started in the given virtual seconds. */
  List<Long> listLatencies(String index, int startSecond, int endSecond) {
    return listLatencies(index::equals, startSecond, endSecond);
  }

  List<Long> listLatencies(Predicate<String> indexFilter, int startSecond, int endSecond) {
    return samples.stream()
        .filter(
            sample ->
                indexFilter.test(sample.index)
                    && sample.startNanos >= Nanos.ofSeconds(startSecond)
                    && sample.startNanos < Nanos.ofSeconds(endSecond))
        .map(Sample::latencyNanos)
        .sorted()
        .toList();
  }

  /** Returns how long admission has held each request that arrived from {@code startSecond} on. */
  List<Long> listAdmissionWaits(Predicate<String> indexFilter, int startSecond) {
    return admissionWaits.stream()
        .filter(
            wait -> indexFilter.test(wait.index) && wait.startNanos >= Nanos.ofSeconds(startSecond))
        .map(Sample::latencyNanos)
        .toList();
  }

  private void sendRequest(String index, Runnable onResponse) {
    long startNanos = simulation.getNanos();
    Callback<Unit> callback =
        Callback.createCallback(
            _ -> samples.add(new Sample(index, startNanos, simulation.getNanos() - startNanos)),
            _ -> samples.add(new Sample(index, startNanos, -1)));
    controllers
        .get(random.nextInt(controllers.size()))
        .admitRequest(
            new AdmissionController.Request(kind, index, itemCount, 1, 1, Nanos.ofSeconds(30)),
            callback.runBefore(onResponse),
            (permit, admitted) -> {
              admissionWaits.add(new Sample(index, startNanos, simulation.getNanos() - startNanos));
              enqueueRequest(permit, admitted);
            });
  }

  private void enqueueRequest(Permit permit, Callback<Unit> callback) {
    long enqueueNanos = simulation.getNanos();
    queue.add(
        () -> {
          permit.recordDelay(
              (long) (reportedShare * (simulation.getNanos() - enqueueNanos)) + wakeUpNanos);
          scheduler.scheduleTask(
              (long) (serviceNanos * serviceFactor * random.nextDouble(0.5, 1.5)),
              () -> {
                busyThreadCount--;
                startTasks();
                scheduler.scheduleTask(
                    commitNanos + wakeUpNanos, () -> callback.onSuccess(Unit.INSTANCE));
              });
        });
    startTasks();
  }

  private void startTasks() {
    while (!paused && busyThreadCount < THREAD_COUNT && !queue.isEmpty()) {
      busyThreadCount++;
      queue.remove().run();
    }
  }
}
