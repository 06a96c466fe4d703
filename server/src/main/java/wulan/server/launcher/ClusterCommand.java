package wulan.server.launcher;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code wulan cluster} commands. */
@Command(
    name = "cluster",
    description = "Starts, restarts, stops and inspects the node processes of this machine.",
    subcommands = RestartCommand.class)
public final class ClusterCommand {
  @Command(
      name = "start",
      sortOptions = false,
      showDefaultValues = true,
      description =
          "Starts one process for each node, waits until all have joined, and writes DIR/cluster.json.")
  void startCluster(@Mixin ClusterOptions options) throws IOException, InterruptedException {
    ClusterLauncher.startCluster(options);
    System.out.println(Manifest.getPath(options.directory));
  }

  @Command(
      name = "stop",
      description =
          "Kills the nodes. Acknowledged writes are already durable, and their data stays.")
  void stopCluster(@Option(names = "--dir", required = true, paramLabel = "DIR") Path directory)
      throws IOException {
    Manifest.readManifest(directory).killAll();
  }

  @Command(
      name = "status",
      description = "Lists the nodes and the cluster's health. Exits with 1 if a node is stopped.")
  int printStatus(@Option(names = "--dir", required = true, paramLabel = "DIR") Path directory)
      throws IOException, InterruptedException {
    Optional<JsonNode> health = Optional.empty();
    int exitStatus = 0;
    for (NodeProcess node : Manifest.readManifest(directory).nodes()) {
      Optional<ProcessHandle> process = node.findProcess();
      System.out.printf(
          "%-16s %-12s %-26s %s%n",
          node.name(),
          String.join(",", node.roles()),
          node.http(),
          process.map(running -> "pid " + running.pid()).orElse("stopped"));
      if (process.isEmpty()) {
        exitStatus = 1;
      } else if (health.isEmpty()) {
        health = node.createClient().fetchHealth(node);
      }
    }
    System.out.println(
        "health: "
            + health
                .map(
                    json ->
                        json.path("status").asText()
                            + ", "
                            + json.path("number_of_nodes")
                            + " nodes, "
                            + json.path("active_shards")
                            + " active shard copies")
                .orElse("unavailable"));
    return exitStatus;
  }
}
