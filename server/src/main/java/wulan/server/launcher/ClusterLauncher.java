package wulan.server.launcher;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Starts one process for each node of a {@link Manifest}. */
public final class ClusterLauncher {
  private static final Duration JOIN_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private ClusterLauncher() {}

  /** Starts the nodes and writes the manifest. If one fails to join, all are killed. */
  public static Manifest startCluster(ClusterOptions options)
      throws IOException, InterruptedException {
    Manifest manifest = Manifest.planCluster(options);
    if (Files.exists(Manifest.getPath(options.directory))
        && Manifest.readManifest(options.directory).nodes().stream()
            .anyMatch(node -> node.findProcess().isPresent())) {
      throw new IOException(
          "a cluster is already running in " + options.directory + "; stop it first");
    }
    Files.createDirectories(options.directory);
    manifest.writeManifest(options.directory);
    Map<NodeProcess, Process> processes = new LinkedHashMap<>();
    try {
      for (NodeProcess node : manifest.nodes()) {
        processes.put(node, node.startProcess());
      }
      if (!options.noWait) {
        awaitJoins(processes);
      }
    } catch (IOException | InterruptedException exception) {
      processes.values().forEach(Process::destroyForcibly);
      throw exception;
    }
    return manifest;
  }

  private static void awaitJoins(Map<NodeProcess, Process> processes)
      throws IOException, InterruptedException {
    NodeClient client = processes.keySet().iterator().next().createClient();
    Instant deadline = Instant.now().plus(JOIN_TIMEOUT);
    for (NodeProcess node : processes.keySet()) {
      while (!hasJoined(client, node)) {
        checkRunning(processes);
        if (Instant.now().isAfter(deadline)) {
          throw new IOException(
              node.name()
                  + " did not join within "
                  + JOIN_TIMEOUT.toSeconds()
                  + " s; see "
                  + node.logFile());
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
    checkRunning(processes);
  }

  /** The log is checked because another cluster could be answering on the same port. */
  private static boolean hasJoined(NodeClient client, NodeProcess node)
      throws IOException, InterruptedException {
    return Files.readString(Path.of(node.logFile()), StandardCharsets.ISO_8859_1)
            .contains(") started: ")
        && client.fetchHealth(node).isPresent();
  }

  private static void checkRunning(Map<NodeProcess, Process> processes) throws IOException {
    for (Map.Entry<NodeProcess, Process> entry : processes.entrySet()) {
      if (!entry.getValue().isAlive()) {
        List<String> logLines = Files.readAllLines(Path.of(entry.getKey().logFile()));
        throw new IOException(
            entry.getKey().name()
                + " exited with status "
                + entry.getValue().exitValue()
                + " ("
                + (logLines.isEmpty() ? "no output" : logLines.getLast())
                + "); see "
                + entry.getKey().logFile());
      }
    }
  }
}
