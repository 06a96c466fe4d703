package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.runtime.Json;
import wulan.server.formats.FixtureCluster;
import wulan.server.launcher.ClusterLauncher;
import wulan.server.launcher.ClusterOptions;
import wulan.server.launcher.Manifest;
import wulan.server.launcher.NodeClient;
import wulan.server.launcher.NodeProcess;

/**
 * Opens data directories on which release 0.1.0 exits for lack of memory at every start, with a
 * heap of 512 MB. Their WAL has an acknowledged bulk request to the index {@code costly}: one small
 * document, the costly ones, and another small one.
 */
class CrashLoopFixtureTest {
  private NodeProcess node;

  /**
   * {@code nested} has 20 documents with 9,000 nested objects and 900 numbers each. {@code ngram}
   * has one with 12 MB of text for a tokenizer of 3 to 10 characters.
   */
  @ParameterizedTest
  @CsvSource({"nested, 20", "ngram, 1"})
  void servesEveryAcknowledgedWrite(String kind, int costlyCount, @TempDir Path directory)
      throws Exception {
    ClusterOptions options = new ClusterOptions();
    options.directory = directory;
    options.masterCount = 0;
    options.dataNodeCount = 1;
    options.heapSize = "512m";
    options.firstHttpPort = TestCluster.findFreePortRange(1);
    node = Manifest.planCluster(options).nodes().getFirst();
    FixtureCluster.extractArchive(
        Path.of("src/test/resources/data-directories/0.1.0-crash-loop-" + kind + ".zip"),
        Path.of(node.dataDirectory()));
    try {
      ClusterLauncher.startCluster(options);
      sendOk("GET", "/_cluster/health?wait_for_status=green&timeout=110s", null);
      sendOk("POST", "/costly/_refresh", null);

      assertThat(sendOk("GET", "/listings/_count?q=title:sepeda", null).path("count").asInt())
          .isOne();
      assertThat(
              sendOk("GET", "/costly/_count?q=title:(before%20after)", null).path("count").asInt())
          .isEqualTo(2);
      if (kind.equals("ngram")) {
        // The query reads every field, including the one whose value is too large to be indexed.
        assertThat(
                node.createClient()
                    .sendRequest(
                        "GET", node.http() + "/costly/_count?q=before", null, Duration.ofMinutes(2))
                    .body()
                    .toString())
            .contains("incomplete_index_exception", "document [1]");
      }
      for (int id = 1; id <= costlyCount; id++) {
        assertThat(sendOk("GET", "/costly/_doc/" + id, null).path("_source").toString())
            .hasSizeGreaterThan(70_000);
      }
      // The update analyzes the 12 MB twice, which takes 14 s of CPU time. The default timeout of
      // 60 s would make this a test of the machine's load.
      sendOk("POST", "/costly/_update/1?timeout=5m", "{\"doc\":{\"status\":\"sold\"}}");
      assertThat(sendOk("GET", "/costly/_source/1?_source=status", null).path("status").asText())
          .isEqualTo("sold");
      assertThat(sendOk("POST", "/costly/_flush", null).at("/_shards/failed").asInt(-1)).isZero();
    } finally {
      node.killProcess();
    }
  }

  private JsonNode sendOk(String method, String path, String body)
      throws IOException, InterruptedException {
    NodeClient.Response response =
        node.createClient()
            .sendRequest(
                method,
                node.http() + path,
                body == null ? null : Json.parseJson(body),
                Duration.ofMinutes(6));
    assertThat(response.status())
        .as("%s %s answered %s", method, path, response.body())
        .isEqualTo(200);
    return response.body();
  }
}
