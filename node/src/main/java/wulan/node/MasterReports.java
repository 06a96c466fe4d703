package wulan.node;

import java.io.IOException;
import java.util.function.Supplier;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.NodeRuntime;
import wulan.runtime.network.Lane;
import wulan.runtime.task.BlockingExecutor;
import wulan.runtime.task.Scheduler;
import wulan.state.node.NodeReport;

/** Supplies the reports of a node without data, whose disk usage is read once a second. */
final class MasterReports implements Supplier<NodeReport> {
  private static final long POLL_NANOS = Nanos.ofSeconds(1);

  private final NodeRuntime runtime;
  private final Scheduler scheduler;
  private final BlockingExecutor executor;
  private volatile NodeReport report;

  /** Blocks. */
  MasterReports(NodeRuntime runtime) throws IOException {
    this.runtime = runtime;
    scheduler = runtime.getLane(Lane.Kind.CONTROL).scheduler();
    executor = runtime.getExecutor(NodeRuntime.Pool.BACKGROUND, scheduler);
    report = readReport();
    scheduler.executeTask(this::schedulePoll);
  }

  /** Thread-safe. */
  @Override
  public NodeReport get() {
    return report;
  }

  private void schedulePoll() {
    scheduler.scheduleTask(
        POLL_NANOS,
        () ->
            executor.submitTask(
                this::readReport,
                Callback.<NodeReport>createCallback(polled -> report = polled, _ -> {})
                    .runBefore(this::schedulePoll)));
  }

  private NodeReport readReport() throws IOException {
    return new NodeReport(0, 0, runtime.getDisk().getUsage());
  }
}
