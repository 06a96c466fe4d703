package wulan.server.formats;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import wulan.runtime.Json;
import wulan.server.TestCluster;
import wulan.server.formats.FixtureClient.Request;
import wulan.server.launcher.NodeClient;

/** The jobs of a cluster fixture. Each has a script and a credential, and two are still running. */
final class FixtureJobs {
  private static final int DOCUMENT_COUNT = 20;
  private static final int VIEW_INCREMENT = 7;

  /** The second batch of a job would start days after the first. */
  private static final String THROTTLE = "&requests_per_second=0.00001";

  /** The field {@code code} shows whether the stored job has kept the digits of its parameter. */
  private static final String SCRIPT =
      """
      "script": {"source": "ctx._source.views += params.increment; ctx._source.code = params.code",
                 "params": {"increment": %d, "code": 1.10}}"""
          .formatted(VIEW_INCREMENT);

  private FixtureJobs() {}

  /** Returns the exchanges that hold after {@link #removeThrottles}. */
  static List<JsonNode> startJobs(FixtureCluster cluster) throws Exception {
    for (String index : List.of("job-finished", "job-updated", "job-copy")) {
      cluster.sendOk(
          "PUT",
          "/" + index,
          """
          {"mappings": {"properties": {"views": {"type": "long"}, "code": {"type": "keyword"}}}}""");
    }
    cluster.sendOk("PUT", "/job-copy/_alias/job-alias", null);
    for (int number = 0; number < DOCUMENT_COUNT; number++) {
      cluster.sendOk("PUT", "/job-finished/_doc/" + number, "{\"views\": 0}");
      cluster.sendOk("PUT", "/job-updated/_doc/" + number, "{\"views\": 0}");
    }
    JsonNode credential =
        cluster.sendOk("PUT", "/_security/credentials/jobs", "{\"write\": [\"job-*\"]}");
    FixtureClient client = cluster.createClient("jobs:" + credential.path("secret").asText());

    String updatePath = "/_update_by_query?wait_for_completion=false&scroll_size=5";
    String finishedTask = startJob(client, "/job-finished" + updatePath, "{" + SCRIPT + "}");
    cluster.sendOk("GET", "/_tasks/" + finishedTask + "?wait_for_completion=true", null);
    String updateTask =
        startJob(client, "/job-updated" + updatePath + THROTTLE, "{" + SCRIPT + "}");
    String copyTask =
        startJob(
            client,
            "/_reindex?wait_for_completion=false" + THROTTLE,
            """
            {"source": {"index": "job-finished", "size": 5}, "dest": {"index": "job-alias"}, %s}"""
                .formatted(SCRIPT));
    TestCluster.waitUntil(
        () ->
            countViewedDocuments(cluster, "job-updated") > 0
                && countViewedDocuments(cluster, "job-copy") > 0);
    return List.of(
        createOutcomeExchange(finishedTask, "updated"),
        createOutcomeExchange(updateTask, "updated"),
        createOutcomeExchange(copyTask, "created"),
        createViewsExchange("job-updated", VIEW_INCREMENT),
        createViewsExchange("job-copy", 2 * VIEW_INCREMENT));
  }

  static JsonNode listRunningJobs(FixtureClient client) throws IOException, InterruptedException {
    return client.sendOk("GET", "/_tasks?group_by=none&actions=*write*", null).path("tasks");
  }

  static void removeThrottles(FixtureClient client) throws IOException, InterruptedException {
    for (JsonNode task : listRunningJobs(client)) {
      String endpoint =
          task.path("action").asText().endsWith("reindex") ? "_reindex" : "_update_by_query";
      client.sendOk(
          "POST",
          "/%s/%s:%s/_rethrottle?requests_per_second=-1"
              .formatted(endpoint, task.path("node").asText(), task.path("id").asText()),
          null);
    }
  }

  private static String startJob(FixtureClient client, String path, String body)
      throws IOException, InterruptedException {
    return client.sendOk("POST", path, body).path("task").asText();
  }

  private static int countViewedDocuments(FixtureClient client, String index)
      throws IOException, InterruptedException {
    return client.sendOk("GET", "/" + index + "/_count?q=views:%3E0", null).path("count").asInt();
  }

  private static JsonNode createOutcomeExchange(String taskId, String counter) {
    return createExchange(
        "/_tasks/%s?wait_for_completion=true&timeout=100s&filter_path=error,response.%s"
            .formatted(taskId, counter),
        "{\"response\": {\"%s\": %d}}".formatted(counter, DOCUMENT_COUNT));
  }

  private static JsonNode createViewsExchange(String index, int viewCount) {
    return createExchange(
        "/%s/_count?q=views:%d+AND+code:1.10&filter_path=count".formatted(index, viewCount),
        "{\"count\": %d}".formatted(DOCUMENT_COUNT));
  }

  private static JsonNode createExchange(String path, String expectedBody) {
    return new Request("GET", path, null)
        .createExchange(new NodeClient.Response(200, Json.parseJson(expectedBody)));
  }
}
