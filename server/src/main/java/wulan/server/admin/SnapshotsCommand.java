package wulan.server.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import wulan.rest.cat.Quantity;

/** Shows the running snapshots and restores. */
@Command(
    name = "snapshots",
    description = "Shows the progress of the running snapshots and restores, with the time left.")
final class SnapshotsCommand implements Callable<Integer> {
  @Mixin private AdminClient client = new AdminClient();

  @Override
  public Integer call() throws IOException, InterruptedException {
    JsonNode runs = client.sendRequest("GET", "/_snapshot/_progress", null).path("runs");
    if (runs.isEmpty()) {
      System.out.println("no snapshot or restore is running");
    }
    runs.forEach(run -> System.out.println(formatRun(run)));
    return 0;
  }

  private static String formatRun(JsonNode run) {
    JsonNode remainingMillis = run.path("remaining_in_millis");
    return "%s %s:%s: %s%%, %d of %d shards, %s transferred, %s left%s"
        .formatted(
            run.path("type").asText(),
            run.path("repository").asText(),
            run.path("snapshot").asText(),
            run.path("percent").asText(),
            run.path("done_shards").asInt(),
            run.path("total_shards").asInt(),
            Quantity.formatBytes(run.path("transferred_in_bytes").asLong()),
            remainingMillis.isNumber()
                ? Quantity.formatMillis(remainingMillis.asLong())
                : "an unknown time",
            run.path("failed_shards").asInt() == 0
                ? ""
                : "; %d failed, the first because %s"
                    .formatted(
                        run.path("failed_shards").asInt(), run.path("first_failure").asText()));
  }
}
