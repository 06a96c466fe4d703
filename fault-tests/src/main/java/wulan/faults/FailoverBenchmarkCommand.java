package wulan.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import wulan.faults.check.HistoryChecker;
import wulan.faults.check.Violation;
import wulan.faults.cluster.LoadedCluster;
import wulan.faults.cluster.ProcessCluster;
import wulan.faults.history.Event;
import wulan.faults.history.Event.MetadataChange;
import wulan.faults.history.Event.StatePoll;
import wulan.faults.history.History;
import wulan.faults.history.Statistics;
import wulan.faults.load.WorkloadOptions;
import wulan.server.launcher.NodeProcess;

/** {@code bin/bench-failover}. */
@Command(
    name = "bench-failover",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Starts 3 masters and 4 data nodes, injects each fault under load, prints the failover times, and checks the history.",
    exitCodeOnExecutionException = 2)
public final class FailoverBenchmarkCommand implements Callable<Integer> {
  private static final int DATA_NODE_COUNT = 4;
  private static final Duration TIME_BETWEEN_FAULTS = Duration.ofSeconds(5);

  /** Includes the requests that are in flight when the fault begins. */
  private static final long LEAD_MICROS = 200_000;

  /**
   * The data node is the primary of shard 0, and the pair is that primary and its replica. {@code
   * STOP_DATA_NODE} is SIGTERM. {@code CUT_MASTER_PAIR} separates only the elected master from the
   * pair. The zone is the elected master and the data node. {@code KILL_MASTERS_DATA} kills all
   * masters and the data node, and {@code RESTART_WITHOUT_TWO} kills all nodes and starts all but
   * the zone's.
   */
  enum Fault {
    NO_FAULT,
    KILL_DATA_NODE,
    PAUSE_DATA_NODE,
    ISOLATE_DATA_NODE,
    SEPARATE_PAIR,
    STOP_DATA_NODE,
    BLOCK_PORT,
    CUT_MASTER_PAIR,
    ISOLATE_ZONE,
    KILL_MASTER,
    PAUSE_MASTER,
    KILL_ALL_MASTERS,
    KILL_MASTERS_DATA,
    RESTART_WITHOUT_TWO
  }

  private record Trial(
      Fault fault,
      List<String> measuredNodes,
      long startMicros,
      long endMicros,
      double loadAverage) {}

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "A new directory for the data, the logs and the history.")
  Path directory = Path.of("");

  @Option(names = "--runs", paramLabel = "COUNT", description = "How often to inject each fault.")
  int runCount = 3;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "FAULT",
      description = "The faults to inject.")
  List<Fault> faults = List.of(Fault.values());

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description = "How long the load runs before the first fault.")
  int warmUpSeconds = 30;

  @Option(
      names = "--fault-duration",
      paramLabel = "SECONDS",
      description = "How long each fault lasts.")
  int faultDurationSeconds = 12;

  @Mixin WorkloadOptions workloadOptions = new WorkloadOptions();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new FailoverBenchmarkCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException, TimeoutException {
    List<Trial> trials = new ArrayList<>();
    History history;
    try (ProcessCluster cluster =
            new ProcessCluster(
                Files.createDirectory(directory),
                DATA_NODE_COUNT,
                true,
                ProcessCluster.JvmProfile.DEFAULT);
        LoadedCluster load = new LoadedCluster(directory, cluster, workloadOptions)) {
      load.startCluster();
      load.runLoad(Duration.ofSeconds(warmUpSeconds));
      for (int run = 0; run < runCount; run++) {
        for (Fault fault : faults) {
          trials.add(runTrial(fault, cluster, load));
        }
      }
      history = load.finishHistory();
    }
    PrintWriter output = new PrintWriter(System.out, true, UTF_8);
    output.println(
        "fault                longest_write_ms  longest_refresh_ms  search_p99_ms  requests  failed  partial  new_master_ms  next_metadata_change_ms  load_average");
    trials.stream()
        .sorted(Comparator.comparing(Trial::fault))
        .forEach(trial -> printTrial(output, trial, history));
    List<Violation> violations = HistoryChecker.findViolations(history);
    Report.printResult(output, history, violations);
    return violations.isEmpty() ? 0 : 1;
  }

  private Trial runTrial(Fault fault, ProcessCluster cluster, LoadedCluster load)
      throws IOException, InterruptedException, TimeoutException {
    load.runLoad(TIME_BETWEEN_FAULTS);
    List<NodeProcess> holders = load.fetchCopyHolders(0);
    List<NodeProcess> targets =
        switch (fault) {
          case NO_FAULT -> List.of();
          case KILL_DATA_NODE, PAUSE_DATA_NODE, ISOLATE_DATA_NODE, STOP_DATA_NODE, BLOCK_PORT ->
              holders.subList(0, 1);
          case SEPARATE_PAIR, CUT_MASTER_PAIR -> holders.subList(0, 2);
          case ISOLATE_ZONE, RESTART_WITHOUT_TWO ->
              List.of(load.fetchElectedMaster(), holders.getFirst());
          case KILL_MASTERS_DATA ->
              Stream.concat(cluster.getMasters().stream(), Stream.of(holders.getFirst())).toList();
          case KILL_MASTER, PAUSE_MASTER -> List.of(load.fetchElectedMaster());
          case KILL_ALL_MASTERS -> cluster.getMasters();
        };
    load.logStep(fault + " " + targets.stream().map(NodeProcess::name).toList());
    long startMicros = load.getTimeMicros();
    switch (fault) {
      case NO_FAULT -> {}
      case KILL_DATA_NODE, KILL_MASTER, KILL_ALL_MASTERS, KILL_MASTERS_DATA ->
          cluster.killNodes(targets);
      case PAUSE_DATA_NODE, PAUSE_MASTER -> cluster.pauseNodes(targets);
      case ISOLATE_DATA_NODE, ISOLATE_ZONE -> cluster.isolateNodes(targets);
      case STOP_DATA_NODE -> cluster.terminateNode(targets.getFirst());
      case BLOCK_PORT -> cluster.blockTransportPort(targets.getFirst());
      case CUT_MASTER_PAIR -> cluster.blockBothWays(List.of(load.fetchElectedMaster()), targets);
      case RESTART_WITHOUT_TWO -> {
        cluster.killNodes(cluster.getNodes());
        cluster.startNodes(cluster.getNodesExcept(targets));
      }
      case SEPARATE_PAIR -> cluster.blockBothWays(targets.subList(0, 1), targets.subList(1, 2));
    }
    load.runLoad(Duration.ofSeconds(faultDurationSeconds));
    Trial trial =
        new Trial(
            fault,
            cluster.getNodesExcept(fault == Fault.SEPARATE_PAIR ? List.of() : targets).stream()
                .map(NodeProcess::http)
                .toList(),
            startMicros,
            load.getTimeMicros(),
            ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage());
    load.recoverCluster();
    return trial;
  }

  private static void printTrial(PrintWriter output, Trial trial, History history) {
    History measured = history.selectNodes(trial.measuredNodes);
    Statistics statistics =
        Statistics.computeStatistics(
            measured.sliceHistory(trial.startMicros - LEAD_MICROS, trial.endMicros));
    String oldMasterId =
        measured
            .sliceHistory(0, trial.startMicros - LEAD_MICROS)
            .selectEvents(StatePoll.class)
            .getLast()
            .masterId();
    History duringFault = measured.sliceHistory(trial.startMicros, trial.endMicros);
    output.printf(
        "%-19s  %16d  %18d  %13d  %8d  %6d  %7d  %13s  %23s  %12.0f%n",
        trial.fault,
        statistics.longestWriteMicros() / 1000,
        statistics.longestRefreshMicros() / 1000,
        statistics.searchP99Micros() / 1000,
        statistics.requestCount(),
        statistics.failures().size(),
        statistics.partialSearchCount(),
        formatFirstSuccess(
            trial,
            duringFault.selectEvents(StatePoll.class).stream()
                .filter(
                    poll -> !poll.masterId().isEmpty() && !poll.masterId().equals(oldMasterId))),
        formatFirstSuccess(
            trial,
            duringFault
                .sliceHistory(trial.startMicros + LEAD_MICROS, trial.endMicros)
                .selectEvents(MetadataChange.class)
                .stream()),
        trial.loadAverage);
  }

  /**
   * Returns the milliseconds from the fault to the first success, or "-" if none came during the
   * fault.
   */
  private static String formatFirstSuccess(Trial trial, Stream<? extends Event> events) {
    return events
        .filter(Event::succeeded)
        .map(event -> event.call().endMicros())
        .filter(endMicros -> endMicros < trial.endMicros)
        .min(Comparator.naturalOrder())
        .map(endMicros -> Long.toString((endMicros - trial.startMicros) / 1000))
        .orElse("-");
  }
}
