package wulan.server.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import wulan.runtime.Json;

/** Moves every shard copy off a data node. */
@Command(
    name = "drain",
    description = "Moves every shard copy off a data node and waits until it is empty.")
final class DrainCommand implements Callable<Integer> {
  private static final String EXCLUDE_SETTING = "cluster.routing.allocation.exclude._name";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  @Mixin private AdminClient client = new AdminClient();

  @Parameters(paramLabel = "NODE", description = "The node's name.")
  private String nodeName = "";

  @Option(names = "--undo", description = "Lets a node of this name hold copies again.")
  private boolean undo;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!undo && countRows("/_cat/nodes?format=json", "name") == 0) {
      throw new IOException("no online node is named '" + nodeName + "'");
    }
    updateExcludedNames();
    if (undo) {
      return 0;
    }
    long printedCount = -1;
    for (long copyCount;
        (copyCount = countRows("/_cat/shards?format=json&h=node", "node")) > 0;
        Thread.sleep(POLL_INTERVAL)) {
      if (copyCount != printedCount) {
        System.out.println(copyCount + " shard copies are still on " + nodeName);
        printedCount = copyCount;
      }
    }
    System.out.println(nodeName + " holds no shard copy");
    return 0;
  }

  private void updateExcludedNames() throws IOException, InterruptedException {
    JsonNode settings = client.sendRequest("GET", "/_cluster/settings?flat_settings=true", null);
    // A transient value hides the persistent one.
    String scope = settings.path("transient").has(EXCLUDE_SETTING) ? "transient" : "persistent";
    JsonNode current = settings.path(scope).path(EXCLUDE_SETTING);
    Set<String> names =
        new TreeSet<>(
            current.isArray()
                ? current.valueStream().map(JsonNode::asText).toList()
                : List.of(current.asText().split("\\s*,\\s*")));
    names.removeAll(List.of("", nodeName));
    if (!undo) {
      names.add(nodeName);
    }
    ObjectNode update = Json.createObject();
    update.putObject(scope).put(EXCLUDE_SETTING, names.isEmpty() ? null : String.join(",", names));
    client.sendRequest("PUT", "/_cluster/settings", update);
  }

  /** A relocating copy's node column starts with its source's name, followed by {@code ->}. */
  private long countRows(String path, String column) throws IOException, InterruptedException {
    return client
        .sendRequest("GET", path, null)
        .valueStream()
        .filter(row -> row.path(column).asText().split(" -> ")[0].equals(nodeName))
        .count();
  }
}
