package wulan.server.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;
import wulan.rest.cat.Quantity;

/** Shows the running jobs. */
@Command(
    name = "jobs",
    description =
        "Shows the progress of the running reindexes and writes by query, with the time left.")
final class JobsCommand implements Callable<Integer> {
  @Mixin private AdminClient client = new AdminClient();
  @Spec private CommandSpec spec = CommandSpec.create();

  @Override
  public Integer call() throws IOException, InterruptedException {
    JsonNode tasks =
        client
            .sendRequest("GET", "/_tasks?actions=indices:data/write/*&group_by=parents", null)
            .path("tasks");
    PrintWriter output = spec.commandLine().getOut();
    if (tasks.isEmpty()) {
      output.println("no job is running");
    }
    tasks
        .properties()
        .forEach(task -> output.println(task.getKey() + " " + formatTask(task.getValue())));
    return 0;
  }

  private static String formatTask(JsonNode task) {
    JsonNode progress = task.path("progress");
    StringBuilder line =
        new StringBuilder(
            task.path("description").asText() + ": " + progress.path("phase").asText());
    if (progress.has("total")) {
      long doneCount = progress.path("done").asLong();
      long totalCount = progress.path("total").asLong();
      JsonNode remainingMillis = progress.path("remaining_millis");
      line.append(
          ", %d%%, %d of %d documents, %s left"
              .formatted(
                  totalCount == 0 ? 100 : 100 * doneCount / totalCount,
                  doneCount,
                  totalCount,
                  remainingMillis.isNumber()
                      ? Quantity.formatMillis(remainingMillis.asLong())
                      : "an unknown time"));
    }
    if (progress.has("lag_millis")) {
      line.append(
          "; %d writes and %s behind"
              .formatted(
                  progress.path("lag_operations").asLong(),
                  Quantity.formatMillis(progress.path("lag_millis").asLong())));
    }
    if (progress.has("shard_write_limit")) {
      line.append(
          "; each shard is slowed to %d writes a second"
              .formatted(progress.path("shard_write_limit").asLong()));
    }
    if (progress.has("waiting_for")) {
      line.append("; waiting: ").append(progress.path("waiting_for").asText());
    }
    // The description has a client's text.
    return line.toString().replaceAll("[\\p{Cc}\\p{Zl}\\p{Zp}]", " ");
  }
}
