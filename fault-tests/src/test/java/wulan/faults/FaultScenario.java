package wulan.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import wulan.faults.check.HistoryChecker;
import wulan.faults.check.Violation;
import wulan.faults.cluster.LoadedCluster;
import wulan.faults.cluster.ProcessCluster;
import wulan.faults.history.History;
import wulan.faults.history.Statistics;
import wulan.faults.load.WorkloadOptions;
import wulan.server.launcher.NodeProcess;

/**
 * Gives each test its own cluster under load. After the test, all faults end, the cluster must
 * become green by itself, and the history must have no violation. A failed test keeps its
 * directory, with the nodes' logs, {@code steps.log} and {@code history.jsonl}.
 */
@Execution(ExecutionMode.CONCURRENT)
abstract class FaultScenario {
  /** Longer than a state lease plus drift, so that it expires during the fault. */
  static final Duration LONG_FAULT = Duration.ofSeconds(9);

  static final Duration SHORT_LOAD = Duration.ofSeconds(2);

  private record AvailabilityPeriod(List<NodeProcess> nodes, long startMicros, long endMicros) {}

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  final WorkloadOptions options = new WorkloadOptions();
  boolean dedicatedMasters = true;
  List<String> nodeArguments = List.of();
  ProcessCluster cluster;
  LoadedCluster load;
  private final List<AvailabilityPeriod> availabilityPeriods = new ArrayList<>();

  void startCluster(int dataNodeCount) throws Exception {
    options.indexName = "listings";
    options.operationsPerSecond = Integer.getInteger("wulan.rate", 150);
    options.paddingLength = Integer.getInteger("wulan.padding", options.paddingLength);
    cluster =
        new ProcessCluster(
            directory, dataNodeCount, dedicatedMasters, ProcessCluster.JvmProfile.TEST);
    cluster.addNodeArguments(nodeArguments);
    load = new LoadedCluster(directory, cluster, options);
    load.startCluster();
    load.runLoad(SHORT_LOAD);
  }

  /**
   * Starts a cluster for {@link #expectNoFailedRequest}. On 2 cores, the load exceeds the capacity
   * of cold JVMs, which rightly answer 429 without any fault.
   */
  void startWarmCluster(int dataNodeCount) throws Exception {
    startCluster(dataNodeCount);
    load.waitUntilNoBacklog();
    load.logStep("warm");
  }

  /**
   * Requires of the final history that no request to {@code nodes} failed from {@code startMicros}
   * until now, and waits for those requests, which the next fault could otherwise interrupt.
   */
  void expectNoFailedRequest(List<NodeProcess> nodes, long startMicros) throws TimeoutException {
    availabilityPeriods.add(new AvailabilityPeriod(nodes, startMicros, load.getTimeMicros()));
    load.waitForRunningOperations();
  }

  @AfterEach
  void checkHistory() throws Exception {
    try (ProcessCluster _ = cluster;
        LoadedCluster _ = load) {
      History history = load.finishHistory();
      List<Violation> violations = HistoryChecker.findViolations(history);
      StringWriter report = new StringWriter();
      Report.printResult(new PrintWriter(report), history, violations);
      System.out.println(report);
      assertThat(violations.size()).as("violations in %s:%n%s", directory, report).isZero();
      for (AvailabilityPeriod period : availabilityPeriods) {
        Statistics statistics =
            Statistics.computeStatistics(
                history
                    .sliceHistory(period.startMicros, period.endMicros)
                    .selectNodes(period.nodes.stream().map(NodeProcess::http).toList()));
        assertThat(statistics.requestCount()).isPositive();
        assertThat(statistics.failures().stream().limit(5).toList())
            .as("the first of %d failed requests in %s", statistics.failures().size(), directory)
            .isEmpty();
      }
    }
  }
}
