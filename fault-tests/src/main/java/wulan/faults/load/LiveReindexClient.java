package wulan.faults.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wulan.faults.load.HttpSession.Response;

/** Moves the load's alias to one new index after another, each time with a live reindex. */
final class LiveReindexClient {
  private final WorkloadOptions options;
  private final Supplier<HttpSession> sessions;
  private volatile int generation;
  private @Nullable String taskId;

  /** {@code sessions} supplies a session with any node. */
  LiveReindexClient(WorkloadOptions options, Supplier<HttpSession> sessions) {
    this.options = options;
    this.sessions = sessions;
  }

  /** Returns the index that has the alias after {@code generation} swaps. */
  static String formatIndexName(WorkloadOptions options, int generation) {
    return options.indexName + "." + generation;
  }

  /** Returns the generation in a name of {@link #formatIndexName}, or 0 for any other. */
  static int parseGeneration(String indexName) {
    return indexName.matches(".*\\.\\d+")
        ? Integer.parseInt(indexName.substring(indexName.lastIndexOf('.') + 1))
        : 0;
  }

  int getSwapCount() {
    return generation;
  }

  /** Returns once the alias has moved. Throws if a job ends without moving it. */
  void swapAlias(Deadline deadline) throws TimeoutException {
    String destination = formatIndexName(options, generation + 1);
    deadline.waitUntil(() -> createIndex(destination), () -> "the creation of " + destination);
    deadline.waitUntil(
        () -> advanceSwap(destination),
        () ->
            "the live reindex into "
                + destination
                + ": "
                + sessions.get().sendGet("/_tasks?actions=*reindex").json());
    generation = parseGeneration(destination);
  }

  private boolean createIndex(String name) {
    Response response =
        sessions.get().sendRequest("PUT", "/" + name, Workload.describeIndex(options, ""));
    if (response.call().error().startsWith("validation_exception")) {
      throw new IllegalStateException("could not create index " + name + ": " + response);
    }
    return response.isOk()
        || response.call().error().startsWith("resource_already_exists_exception");
  }

  /** A start with an unknown outcome is repeated, and the master refuses a second job. */
  private boolean advanceSwap(String destination) {
    HttpSession session = sessions.get();
    if (taskId != null) {
      JsonNode task = session.sendGet("/_tasks/" + taskId).json();
      if (task.has("response") && !task.at("/response/alias_swapped").asBoolean()) {
        throw new IllegalStateException("a live reindex ended without a swap: " + task);
      }
      taskId = task.path("completed").asBoolean() ? null : taskId;
      return task.has("response");
    } else if (session.sendGet("/_alias/" + options.indexName).json().has(destination)) {
      Response tasks = session.sendGet("/_tasks?actions=*reindex");
      return tasks.isOk() && tasks.json().path("nodes").isEmpty();
    }
    String body =
        """
        {"source": {"index": "%1$s", "size": 50}, "dest": {"index": "%2$s"}, "swap_alias": "%1$s"}"""
            .formatted(options.indexName, destination);
    taskId =
        session
            .sendRequest("POST", "/_reindex?wait_for_completion=false", body)
            .json()
            .path("task")
            .textValue();
    return false;
  }
}
