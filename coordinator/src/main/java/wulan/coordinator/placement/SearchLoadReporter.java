package wulan.coordinator.placement;

import java.util.Map;
import wulan.runtime.Callback;
import wulan.runtime.IndexUuid;
import wulan.runtime.task.Scheduler;
import wulan.state.MasterClient;
import wulan.state.admin.SearchLoadReport;
import wulan.state.shard.ShardSearchCounter;

/** Tells the master how many shard searches this data node ran, for load-sized placement. */
public final class SearchLoadReporter {

  private SearchLoadReporter() {}

  /** Starts reporting on {@code dataLoop}. A report that is lost only makes the sample smaller. */
  public static void startReporting(
      Scheduler dataLoop, ShardSearchCounter counter, MasterClient masterClient) {
    Runnable sendReport =
        () -> {
          Map<IndexUuid, SearchLoadReport.Work> counts = counter.drainCounts();
          if (!counts.isEmpty()) {
            masterClient.queryMaster(
                new SearchLoadReport(counts),
                SearchLoadReport.INTERVAL_NANOS,
                Callback.createCallback(_ -> {}, _ -> {}));
          }
        };
    dataLoop.executeTask(
        () -> dataLoop.scheduleRepeating(SearchLoadReport.INTERVAL_NANOS, sendReport));
  }
}
