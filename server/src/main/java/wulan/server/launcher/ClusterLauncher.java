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
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import wulan.runtime.network.NodeAddress;

/** Starts one process for each node of a {@link Manifest}. */
public final class ClusterLauncher {
  private static final Duration JOIN_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(30);
  private static final int QUOTED_LINE_COUNT = 4;

  private ClusterLauncher() {}

  /** Starts the nodes and writes the manifest. If one fails to join, all are killed. */
  public static Manifest startCluster(ClusterOptions options)
      throws IOException, InterruptedException {
    Manifest manifest = Manifest.planCluster(options);
    if (Files.exists(Manifest.getPath(options.directory))) {
      Manifest previous = Manifest.readManifest(options.directory);
      if (previous.nodes().stream().anyMatch(node -> node.findProcess().isPresent())) {
        throw new IOException(
            "a cluster is already running in " + options.directory + "; stop it first");
      }
      checkMasterAddresses(previous, manifest, options.directory);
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

  /**
   * Throws if most masters would start at a new address, where they wait for an operator. The
   * launcher cannot confirm the move itself, because {@code directory} can be a copy. A cluster of
   * one node needs no confirmation.
   */
  private static void checkMasterAddresses(Manifest previous, Manifest planned, Path directory)
      throws IOException {
    if (planned.nodes().stream().filter(NodeProcess::hasJoinedBefore).count() < 2) {
      return;
    }
    List<MovedMaster> movedMasters =
        previous.nodes().stream()
            .filter(node -> node.roles().contains("master"))
            .flatMap(node -> findMove(node, planned).stream())
            .toList();
    if (movedMasters.isEmpty()
        || 2 * movedMasters.size() < movedMasters.getFirst().node.countMasters()) {
      return;
    }
    throw new IOException(
        "the masters of "
            + directory
            + " have the transport addresses "
            + movedMasters.stream().map(MovedMaster::transport).toList()
            + ", and wait for an operator at any other. Start them with the earlier --host, --http-port"
            + " and --masters, as in "
            + movedMasters.getFirst().node.name()
            + " at "
            + movedMasters.getFirst().formatHttpUrl()
            + ", or use an empty --dir. To move the cluster, delete "
            + Manifest.getPath(directory)
            + ", and follow \"Moving a node\" in docs/internals/control-plane.md");
  }

  /** The Raft log overrides {@code previous}, which can be from a start that never completed. */
  private static Optional<MovedMaster> findMove(NodeProcess previous, Manifest planned) {
    for (NodeProcess node : planned.nodes()) {
      if (node.name().equals(previous.name())
          && !node.transport().equals(previous.transport())
          && node.hasJoinedBefore()) {
        NodeAddress transport =
            node.readVoterAddress().orElse(NodeAddress.parseAddress(previous.transport()));
        if (!transport.toString().equals(node.transport())) {
          return Optional.of(new MovedMaster(previous, transport));
        }
      }
    }
    return Optional.empty();
  }

  /** A master of the previous manifest, and the address that its cluster has for it. */
  private record MovedMaster(NodeProcess node, NodeAddress transport) {
    String formatHttpUrl() {
      return (node.http().startsWith("https:") ? "https://" : "http://")
          + new NodeAddress(
              transport.host(), transport.port() - ClusterOptions.TRANSPORT_PORT_OFFSET);
    }
  }

  private static void awaitJoins(List<StartedNode> startedNodes)
      throws IOException, InterruptedException {
    NodeClient client = startedNodes.getFirst().node.createClient();
    Instant deadline = Instant.now().plus(JOIN_TIMEOUT);
    Instant nextReportTime = Instant.now().plus(REPORT_INTERVAL);
    for (StartedNode started : startedNodes) {
      for (String reason; (reason = started.findWaitReason(client)) != null; ) {
        for (StartedNode other : startedNodes) {
          if (!other.process.isAlive()) {
            throw other.createFailure("exited with status " + other.process.exitValue());
          }
        }
        if (Instant.now().isAfter(deadline)) {
          throw started.createFailure(
              "did not join within " + JOIN_TIMEOUT.toSeconds() + " s: " + reason);
        }
        if (Instant.now().isAfter(nextReportTime)) {
          System.err.println("waiting for " + started.node.name() + ": " + reason);
          nextReportTime = Instant.now().plus(REPORT_INTERVAL);
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  /** A node's process, whose output starts at {@code logOffset} of the node's log file. */
  private record StartedNode(NodeProcess node, Process process, long logOffset) {
    /**
     * Returns null once the node has joined. The log is checked because another cluster could be
     * answering on the same port.
     */
    @Nullable String findWaitReason(NodeClient client) throws IOException, InterruptedException {
      if (!readOutput().contains(") started: ")) {
        return "the process is starting; see " + node.logFile();
      }
      StringBuilder reason = new StringBuilder();
      return client.fetchHealth(node, reason::append).isPresent() ? null : reason.toString();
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
