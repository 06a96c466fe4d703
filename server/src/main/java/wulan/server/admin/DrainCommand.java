package wulan.server.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import wulan.rest.admin.CopyView;
import wulan.runtime.Json;

/** Moves every shard copy off a data node. */
@Command(
    name = "drain",
    description =
        "Moves every shard copy off a data node, and waits until no copy, scroll or point in time needs it.")
final class DrainCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  @Mixin private AdminClient client = new AdminClient();

  @Parameters(paramLabel = "NODE", description = "The node's name.")
  private String nodeName = "";

  @Option(names = "--undo", description = "Lets a node of this name hold copies again.")
  private boolean undo;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (undo) {
      updateExcludedNames();
      return 0;
    }
    requireOnlineDataNode();
    updateExcludedNames();
    String printedProgress = "";
    for (String progress;
        (progress = describeRemainingWork()) != null;
        Thread.sleep(POLL_INTERVAL)) {
      if (!progress.equals(printedProgress)) {
        System.out.println(progress);
        printedProgress = progress;
      }
    }
    System.out.println(nodeName + " holds no shard copy, scroll or point in time");
    return 0;
  }

  private void requireOnlineDataNode() throws IOException, InterruptedException {
    if (client
        .sendRequest("GET", "/_nodes/http", null)
        .path("nodes")
        .valueStream()
        .filter(node -> node.path("name").asText().equals(nodeName))
        .flatMap(node -> node.path("roles").valueStream())
        .noneMatch(role -> role.asText().equals("data"))) {
      throw new IOException("no online data node is named '" + nodeName + "'; it is not drained");
    }
  }

  /** Returns what the drain waits for, or null once the node can be stopped. */
  private @Nullable String describeRemainingWork() throws IOException, InterruptedException {
    String copies = describeRemainingCopies();
    if (copies != null) {
      return copies;
    }
    JsonNode status = client.sendRequest("GET", formatDrainPath(), null);
    int readerCount = status.path("reader_contexts").asInt();
    int coordinatedCount = status.path("coordinated_contexts").asInt();
    if (readerCount > 0) {
      return readerCount + " scrolls or points in time still read from " + nodeName;
    }
    if (coordinatedCount > 0) {
      return coordinatedCount
          + " scrolls or points in time were opened through "
          + nodeName
          + "; send its clients to other nodes";
    }
    int storedCount = status.path("stored_copies").asInt();
    return storedCount == 0
        ? null
        : nodeName
            + " still has the files of "
            + storedCount
            + " shards; if this lasts, see retained_files in _cluster/health, and the node's log";
  }

  /** Returns null once the node has no copy. */
  private @Nullable String describeRemainingCopies() throws IOException, InterruptedException {
    JsonNode rows =
        client.sendRequest(
            "GET",
            "/_cat/shards?format=json&h=index,shard,prirep,state,node,unassigned.reason",
            null);
    // The table does not name the node of an offline or restarted copy.
    requireOnlineDataNode();
    // A relocating copy's node column is "SOURCE -> TARGET".
    List<JsonNode> copies =
        rows.valueStream()
            .filter(row -> row.path("node").asText().split(" -> ")[0].equals(nodeName))
            .toList();
    if (!copies.isEmpty()) {
      long movingCount = copies.stream().filter(row -> hasState(row, "RELOCATING")).count();
      return copies.size()
          + " shard copies are still on "
          + nodeName
          + ", "
          + movingCount
          + " of them moving"
          + (movingCount == 0 ? explainCopy(copies.getFirst()) : "");
    }
    return rows.valueStream()
        .filter(row -> row.path("prirep").asText().equals("p") && hasState(row, "UNASSIGNED"))
        .filter(row -> !row.path("unassigned.reason").asText().equals(CopyView.AWAITS_RESTORE))
        .findFirst()
        .map(row -> formatShard(row) + " has no primary, so its last copy may be on " + nodeName)
        .orElse(null);
  }

  private String explainCopy(JsonNode row) throws InterruptedException {
    ObjectNode request =
        Json.createObject()
            .put("index", row.path("index").asText())
            .put("shard", row.path("shard").asInt())
            .put("primary", row.path("prirep").asText().equals("p"))
            .put("current_node", nodeName);
    try {
      JsonNode response = client.sendRequest("POST", "/_cluster/allocation/explain", request);
      return response.path("can_move_to_other_node").asText().equals("no")
          ? "; " + formatShard(row) + " cannot move: " + response.path("move_explanation").asText()
          : "";
    } catch (IOException _) {
      // The copy has moved since the table was read.
      return "";
    }
  }

  private void updateExcludedNames() throws IOException, InterruptedException {
    client.sendRequest(undo ? "DELETE" : "PUT", formatDrainPath(), null);
  }

  private String formatDrainPath() {
    return "/_cluster/drain/"
        + URLEncoder.encode(nodeName, StandardCharsets.UTF_8).replace("+", "%20");
  }

  private static boolean hasState(JsonNode row, String state) {
    return row.path("state").asText().equals(state);
  }

  private static String formatShard(JsonNode row) {
    return "[" + row.path("index").asText() + "][" + row.path("shard").asText() + "]";
  }
}
