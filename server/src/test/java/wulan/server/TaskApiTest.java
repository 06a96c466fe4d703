package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TaskApiTest {
  private static final int DOCUMENT_COUNT = 200;
  private static final String REINDEX =
      "{\"source\":{\"index\":\"%s\",\"size\":%d},\"dest\":{\"index\":\"%s\"}}";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 2);
    cluster.sendOk("POST", "/cars/_bulk?refresh", "{\"index\":{}}\n{}\n".repeat(DOCUMENT_COUNT));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void reportsOutcomeOfSlicedReindexOnAnotherNode() {
    JsonNode outcome =
        waitForTask(startTask("slices=3&refresh", REINDEX.formatted("cars", 50, "copy")))
            .path("response");

    assertThat(outcome.path("created").asInt()).isEqualTo(DOCUMENT_COUNT);
    assertThat(outcome.path("updated").asInt(-1)).isZero();
    assertThat(outcome.path("slices"))
        .hasSize(3)
        .allMatch(slice -> slice.path("created").asInt() > 0);
    assertThat(countDocuments("copy")).isEqualTo(DOCUMENT_COUNT);
  }

  @Test
  void stopsCancelledTaskAndCountsWhatItWrote() {
    String id = startTask("requests_per_second=1&refresh", REINDEX.formatted("cars", 1, "partial"));
    assertThat(cluster.sendOk(1, "GET", "/_tasks/" + id, null).path("completed").asBoolean(true))
        .isFalse();
    assertThat(
            cluster
                .sendRequest(1, "GET", "/_tasks/" + id + "?wait_for_completion&timeout=1ms", null)
                .status())
        .isEqualTo(408);

    cluster.sendOk(1, "POST", "/_tasks/" + id + "/_cancel", null);

    JsonNode outcome = waitForTask(id).path("response");
    assertThat(outcome.has("canceled")).isTrue();
    assertThat(outcome.path("created").asInt())
        .isLessThan(DOCUMENT_COUNT)
        .isEqualTo(countDocuments("partial*"));
  }

  @Test
  void reportsFailedStartAndUnknownTask() {
    String id = startTask("slices=2", REINDEX.formatted("absent", 1, "copy"));
    assertThat(waitForTask(id).at("/error/type").asText()).isEqualTo("index_not_found_exception");
    assertThat(cluster.sendRequest(1, "GET", "/_tasks/" + id + "1", null).status()).isEqualTo(404);
  }

  @Test
  void listsAndCancelsASearchOfAnotherNode() throws Exception {
    cluster.sendOk("POST", "/places/_bulk?refresh", "{\"index\":{}}\n{\"price\":5}\n".repeat(5000));
    String function = "{\"gauss\":{\"price\":{\"origin\":%d,\"scale\":1000}}}";
    String body =
        IntStream.range(0, 500)
            .mapToObj(function::formatted)
            .collect(
                Collectors.joining(",", "{\"query\":{\"function_score\":{\"functions\":[", "]}}}"));
    CompletableFuture<TestCluster.Response> cancelled =
        CompletableFuture.supplyAsync(
            () ->
                Stream.generate(() -> cluster.sendRequest(0, "POST", "/places/_search", body))
                    .filter(response -> response.status() != 200)
                    .findFirst()
                    .orElseThrow(),
            task -> new Thread(task).start());

    TestCluster.waitUntil(
        () -> {
          JsonNode tasks =
              cluster
                  .sendOk(1, "GET", "/_tasks?actions=*search&group_by=parents", null)
                  .path("tasks");
          tasks.forEachEntry(
              (id, task) -> {
                assertThat(task.path("description").asText()).isEqualTo("indices[places]");
                assertThat(
                        cluster.sendRequest(1, "POST", "/_tasks/" + id + "/_cancel", null).status())
                    .isIn(200, 404);
              });
          return cancelled.isDone();
        });

    assertThat(cancelled.join().body()).contains("task_cancelled_exception");
  }

  private static String startTask(String parameters, String body) {
    return cluster
        .sendOk("POST", "/_reindex?wait_for_completion=false&" + parameters, body)
        .path("task")
        .asText();
  }

  private static JsonNode waitForTask(String id) {
    return cluster.sendOk(1, "GET", "/_tasks/" + id + "?wait_for_completion&timeout=90s", null);
  }

  private static int countDocuments(String index) {
    return cluster.sendOk("GET", "/" + index + "/_count", null).path("count").asInt();
  }
}
