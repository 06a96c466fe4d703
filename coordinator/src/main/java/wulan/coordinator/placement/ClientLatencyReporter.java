package wulan.coordinator.placement;

import java.util.concurrent.atomic.LongAdder;
import wulan.runtime.Callback;
import wulan.runtime.NodeRuntime;
import wulan.runtime.network.Lane;
import wulan.runtime.task.Scheduler;
import wulan.state.MasterClient;
import wulan.state.admin.ClientLatencyReport;

/** Tells the master how many client requests were slow, so that it can pace its moves. */
public final class ClientLatencyReporter {
  private final LongAdder requestCount = new LongAdder();
  private final LongAdder slowCount = new LongAdder();

  /** Starts reporting. A report that is lost only makes the sample smaller. */
  public ClientLatencyReporter(NodeRuntime runtime, MasterClient masterClient) {
    Scheduler dataLoop = runtime.getLane(Lane.Kind.DATA).scheduler();
    dataLoop.executeTask(
        () ->
            dataLoop.scheduleRepeating(
                ClientLatencyReport.INTERVAL_NANOS, () -> sendReport(masterClient)));
  }

  /** Counts a search or a write that was answered with the HTTP {@code status}. Thread-safe. */
  public void recordRequest(long durationNanos, int status) {
    requestCount.increment();
    if (durationNanos > ClientLatencyReport.SLOW_NANOS || status == 429) {
      slowCount.increment();
    }
  }

  private void sendReport(MasterClient masterClient) {
    ClientLatencyReport report =
        new ClientLatencyReport(requestCount.sumThenReset(), slowCount.sumThenReset());
    if (report.requestCount() > 0) {
      masterClient.queryMaster(
          report, ClientLatencyReport.INTERVAL_NANOS, Callback.createCallback(_ -> {}, _ -> {}));
    }
  }
}
