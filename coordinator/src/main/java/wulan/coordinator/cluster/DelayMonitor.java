package wulan.coordinator.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import wulan.master.protocol.Heartbeat;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.network.Lane;
import wulan.runtime.task.LoopStallCounter;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.node.NodeReport;

/**
 * Measures how long work waits for this node's data loop and for its disk, for the heartbeats and
 * for the pings of other nodes. The data loop takes the samples, and the control loop reads them.
 */
final class DelayMonitor {
  private static final long SAMPLE_INTERVAL_NANOS = Heartbeat.INTERVAL_NANOS / 2;

  /** A delay is the maximum of this many samples. */
  private static final int WINDOW_SIZE = 3;

  private record Sample(
      NodeReport report,
      long nanos,
      long loopDelayNanos,
      long syncDelayNanos,
      long pendingProbeNanos) {}

  private final Scheduler dataLoop;
  private final Supplier<NodeReport> reportSupplier;
  private final DiskProbe diskProbe;
  private final LinkProbe linkProbe;
  private final IsolationProbe isolationProbe;
  private final long startNanos;

  /** The latest samples, oldest first. */
  private volatile List<Sample> samples;

  /** Control loop only. Only a master's state lane has a loop of its own. */
  private final List<LoopStallCounter> loopStalls = new ArrayList<>();

  /** Calls {@code reportSupplier} once inline, and later on the data loop. */
  DelayMonitor(
      NodeRuntime runtime,
      boolean masterEligible,
      ClusterView view,
      Supplier<NodeReport> reportSupplier,
      BooleanSupplier hasOpeningCopy) {
    this.dataLoop = runtime.getLane(Lane.Kind.DATA).scheduler();
    loopStalls.add(new LoopStallCounter(dataLoop));
    if (masterEligible) {
      loopStalls.add(new LoopStallCounter(runtime.getLane(Lane.Kind.STATE).scheduler()));
    }
    this.reportSupplier = reportSupplier;
    this.diskProbe = new DiskProbe(runtime, view, hasOpeningCopy);
    this.linkProbe = new LinkProbe(runtime);
    this.isolationProbe = new IsolationProbe(runtime);
    this.startNanos = dataLoop.getNanos();
    this.samples = List.of(new Sample(reportSupplier.get(), startNanos, 0, 0, 0));
  }

  /** Callable from any thread. */
  void startSampling() {
    dataLoop.executeTask(() -> dataLoop.scheduleRepeating(SAMPLE_INTERVAL_NANOS, this::takeSample));
  }

  /** Call it once a heartbeat interval on the control loop. */
  void handleTick(ClusterState state) {
    isolationProbe.handleTick(state);
    loopStalls.forEach(LoopStallCounter::handleTick);
  }

  /** Takes the round-trip time of a heartbeat. Control loop only. */
  void recordRoundTrip(long nanos, ClusterState state) {
    linkProbe.recordHeartbeat(nanos, state);
  }

  /** Returns the latest report of the node's services, with the delays. */
  NodeReport createReport() {
    Sample latest = samples.getLast();
    NodeReport report = latest.report();
    // A late data loop has an outdated list.
    List<NodeIdentity> silentReplicas =
        getLoopDelayNanos() < Heartbeat.INTERVAL_NANOS ? report.unreachablePeers() : List.of();
    return new NodeReport(
        report.walPosition(),
        Math.max(report.oldestPendingSyncNanos(), latest.pendingProbeNanos()),
        report.diskUsage(),
        Math.max(getDelayNanos(), linkProbe.getDelayNanos()),
        loopStalls.stream().mapToInt(LoopStallCounter::getStalledTickCount).max().orElse(0)
            * Heartbeat.INTERVAL_NANOS,
        Stream.concat(silentReplicas.stream(), isolationProbe.listUnreachablePeers().stream())
            .distinct()
            .toList(),
        dataLoop.getNanos() - startNanos);
  }

  long getDelayNanos() {
    return samples.stream()
        .mapToLong(Sample::syncDelayNanos)
        .reduce(getLoopDelayNanos(), Math::max);
  }

  long getLoopDelayNanos() {
    List<Sample> window = samples;
    return window.stream()
        .mapToLong(Sample::loopDelayNanos)
        .reduce(computeOverdueNanos(window.getLast()), Math::max);
  }

  /** Returns how long the sample after {@code latest} has been due. */
  private long computeOverdueNanos(Sample latest) {
    return Math.max(0, dataLoop.getNanos() - latest.nanos() - SAMPLE_INTERVAL_NANOS);
  }

  private void takeSample() {
    NodeReport report = reportSupplier.get();
    List<Sample> window = new ArrayList<>(samples);
    window.add(
        new Sample(
            report,
            dataLoop.getNanos(),
            computeOverdueNanos(window.getLast()),
            Math.max(report.oldestPendingSyncNanos(), diskProbe.measureSyncNanos()),
            diskProbe.getPendingSyncNanos()));
    samples = window.subList(Math.max(0, window.size() - WINDOW_SIZE), window.size());
  }
}
