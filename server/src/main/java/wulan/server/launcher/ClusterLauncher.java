package wulan.server.launcher;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Starts one process for each node of a {@link Manifest}. */
public final class ClusterLauncher {
  private static final Duration JOIN_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int QUOTED_LINE_COUNT = 4;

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
    List<StartedNode> startedNodes = new ArrayList<>();
    try {
      for (NodeProcess node : manifest.nodes()) {
        long logOffset = Path.of(node.logFile()).toFile().length();
        startedNodes.add(new StartedNode(node, node.startProcess(), logOffset));
      }
      if (!options.noWait) {
        awaitJoins(startedNodes);
      }
    } catch (IOException | InterruptedException exception) {
      startedNodes.forEach(started -> started.process.destroyForcibly());
      throw exception;
    }
    return manifest;
  }

  private static void awaitJoins(List<StartedNode> startedNodes)
      throws IOException, InterruptedException {
    NodeClient client = startedNodes.getFirst().node.createClient();
    Instant deadline = Instant.now().plus(JOIN_TIMEOUT);
    for (StartedNode started : startedNodes) {
      while (!started.hasJoined(client)) {
        for (StartedNode other : startedNodes) {
          if (!other.process.isAlive()) {
            throw other.createFailure("exited with status " + other.process.exitValue());
          }
        }
        if (Instant.now().isAfter(deadline)) {
          throw started.createFailure("did not join within " + JOIN_TIMEOUT.toSeconds() + " s");
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  /** A node's process, whose output starts at {@code logOffset} of the node's log file. */
  private record StartedNode(NodeProcess node, Process process, long logOffset) {
    /** The log is checked because another cluster could be answering on the same port. */
    boolean hasJoined(NodeClient client) throws IOException, InterruptedException {
      return readOutput().contains(") started: ") && client.fetchHealth(node).isPresent();
    }

    IOException createFailure(String reason) throws IOException {
      List<String> lines = readOutput().lines().toList();
      return new IOException(
          node.name()
              + " "
              + reason
              + "; the end of "
              + node.logFile()
              + " is:\n"
              + String.join(
                  "\n",
                  lines.subList(Math.max(0, lines.size() - QUOTED_LINE_COUNT), lines.size())));
    }

    private String readOutput() throws IOException {
      try (InputStream input = Files.newInputStream(Path.of(node.logFile()))) {
        input.skipNBytes(logOffset);
        return new String(input.readAllBytes(), StandardCharsets.UTF_8);
      }
    }
  }
}
