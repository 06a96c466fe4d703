package wulan.server.launcher;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import wulan.runtime.Units;

/** {@code wulan cluster restart}. */
@Command(
    name = "restart",
    sortOptions = false,
    description =
        "Restarts the nodes one at a time with SIGTERM, each once the previous one reports green.")
final class RestartCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** What a restarted node must report. */
  enum Condition {
    GREEN,
    READY;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The directory of cluster.json.")
  private Path directory = Path.of("");

  @Option(
      names = "--nodes",
      split = ",",
      paramLabel = "NAME",
      description = "The nodes to restart. Default: all.")
  private List<String> nodeNames = List.of();

  @Option(names = "--together", description = "Stops all of the nodes before it starts one.")
  private boolean together;

  @Option(names = "--kill", description = "Sends SIGKILL, as in a crash.")
  private boolean kill;

  @Option(
      names = "--wait-for",
      paramLabel = "CONDITION",
      description = "green, or ready for a 200 of /_ready. Default: ${DEFAULT-VALUE}.")
  private Condition condition = Condition.GREEN;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      defaultValue = "30m",
      description = "How long to wait for that condition. Default: ${DEFAULT-VALUE}.")
  private String timeout = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    Duration waitTimeout = Duration.ofNanos(Units.parseNanos("--timeout", timeout));
    List<NodeProcess> nodes = selectNodes(Manifest.readManifest(directory).nodes());
    for (List<NodeProcess> group :
        together ? List.of(nodes) : nodes.stream().map(List::of).toList()) {
      restartNodes(group, waitTimeout);
    }
    return 0;
  }

  private List<NodeProcess> selectNodes(List<NodeProcess> nodes) {
    List<String> knownNames = nodes.stream().map(NodeProcess::name).toList();
    if (!knownNames.containsAll(nodeNames)) {
      throw new IllegalArgumentException(
          "--nodes must be among " + knownNames + ", but was " + nodeNames);
    }
    return nodes.stream()
        .filter(node -> nodeNames.isEmpty() || nodeNames.contains(node.name()))
        .toList();
  }

  private void restartNodes(List<NodeProcess> nodes, Duration waitTimeout)
      throws IOException, InterruptedException {
    Instant signalTime = Instant.now();
    for (NodeProcess node : nodes) {
      node.findProcess().ifPresent(kill ? ProcessHandle::destroyForcibly : ProcessHandle::destroy);
    }
    nodes.forEach(NodeProcess::awaitExit);
    Instant exitTime = Instant.now();
    Map<NodeProcess, Process> processes = new LinkedHashMap<>();
    for (NodeProcess node : nodes) {
      processes.put(node, node.startProcess());
    }
    NodeClient client = nodes.getFirst().createClient();
    for (NodeProcess node : nodes) {
      while (!meetsCondition(client, node)) {
        checkRunning(processes);
        if (Instant.now().isAfter(exitTime.plus(waitTimeout))) {
          throw new IOException(
              node.name() + " is not " + condition + " within --timeout " + timeout);
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
    System.out.printf(
        "%s: stopped in %d ms, %s %d ms after the start%n",
        nodes.stream().map(NodeProcess::name).collect(Collectors.joining(", ")),
        Duration.between(signalTime, exitTime).toMillis(),
        condition,
        Duration.between(exitTime, Instant.now()).toMillis());
  }

  private boolean meetsCondition(NodeClient client, NodeProcess node)
      throws IOException, InterruptedException {
    return condition == Condition.READY
        ? client.checkReadiness(node)
        : client
            .fetchHealth(node)
            .filter(health -> health.path("status").asText().equals("green"))
            .isPresent();
  }

  private static void checkRunning(Map<NodeProcess, Process> processes) throws IOException {
    for (Map.Entry<NodeProcess, Process> entry : processes.entrySet()) {
      if (!entry.getValue().isAlive()) {
        NodeProcess node = entry.getKey();
        throw new IOException(
            node.name()
                + " exited with status "
                + entry.getValue().exitValue()
                + "; see "
                + node.logFile());
      }
    }
  }
}
