package wulan.server.formats;

import static java.util.stream.Collectors.partitioningBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.Json;
import wulan.runtime.codec.FormatVersions;
import wulan.server.launcher.NodeClient;
import wulan.server.launcher.NodeProcess;

/**
 * Starts a cluster on the data directories of a release, and expects the responses that the release
 * gave before it was stopped or killed. {@link ClusterFixtureGenerator} describes the content.
 */
class ClusterFixtureTest {
  @TempDir Path directory;

  static Path getArchivePath(String release, String ending) {
    return Path.of("src/test/resources/data-directories", release + "-cluster-" + ending + ".zip");
  }

  @Test
  void servesNoDocumentOfAnUnfinalizedReleaseUntilEveryNodeHasJoined() throws Exception {
    FixtureCluster.extractArchive(getArchivePath("0.2.0", "killed"), directory);
    JsonNode expected = Json.parseJson(Files.readAllBytes(directory.resolve("expected.json")));
    try (FixtureCluster cluster =
        new FixtureCluster(directory, System.getProperty("java.class.path"))) {
      NodeProcess lateNode = cluster.listNodes().getLast();
      cluster.startNodesExcept(lateNode);

      JsonNode health = cluster.sendOk("GET", "/_cluster/health", null);
      assertThat(health.path("status").asText()).isEqualTo("red");
      assertThat(health.path("waiting_for").toString())
          .contains("finalized", "[" + lateNode.name() + "]");
      assertThat(health.at("/unfinalized_upgrade/format_version").asInt()).isEqualTo(2);
      assertThat(health.at("/unfinalized_upgrade/blockers/0").asText()).contains(lateNode.name());
      for (String path : List.of("/_search", "/any/_doc/1")) {
        NodeClient.Response refusal = cluster.sendRequest("GET", path, null);
        assertThat(refusal.status()).isEqualTo(503);
        assertThat(refusal.body().toString()).contains("finalized", lateNode.name());
      }
      assertThat(cluster.sendOk("GET", "/_snapshot", null).isObject()).isTrue();

      lateNode.startProcess();
      cluster.awaitGreenHealth();
      assertThat(cluster.sendOk("GET", "/_cluster/upgrade", null).path("format_version").asInt())
          .isEqualTo(FormatVersions.getLatest());
      checkResponses(cluster, expected);
    }
  }

  @ParameterizedTest(name = "release {0}, {1}")
  @CsvSource({
    "0.1.0, stopped",
    "0.1.0, killed",
    "0.2.0, stopped",
    "0.2.0, killed",
    "0.3.0, stopped",
    "0.3.0, killed",
    "0.4.0, stopped",
    "0.4.0, killed",
    "0.5.0, stopped",
    "0.5.0, killed"
  })
  void opensClusterOfRelease(String release, String ending) throws Exception {
    FixtureCluster.extractArchive(getArchivePath(release, ending), directory);
    JsonNode expected = Json.parseJson(Files.readAllBytes(directory.resolve("expected.json")));
    try (FixtureCluster cluster =
        new FixtureCluster(directory, System.getProperty("java.class.path"))) {
      // The first start is killed as soon as the cluster is green, while its stores are converted.
      cluster.startNodes();
      cluster.killNodes();
      cluster.startNodes();
      FixtureJobs.removeThrottles(cluster);
      checkResponses(cluster, expected);

      cluster.sendOk("POST", "/_cluster/upgrade/_finalize", null);
      assertThat(cluster.sendOk("GET", "/_cluster/upgrade", null).path("format_version").asInt())
          .isEqualTo(FormatVersions.getLatest());
      cluster.sendOk("POST", "/_forcemerge?max_num_segments=1", null);
      cluster.sendOk("POST", "/_flush", null);
      cluster.killNodes();
      cluster.startNodes();
      checkResponses(cluster, expected);
    }
  }

  /** Every node has the same corruption, so only the redundancy on its own disk can repair it. */
  @ParameterizedTest(name = "release {0}")
  @ValueSource(strings = "0.5.0")
  void restoresCorruptBytesFromTheRedundancyOfRelease(String release) throws Exception {
    FixtureCluster.extractArchive(getArchivePath(release, "killed"), directory);
    JsonNode expected = Json.parseJson(Files.readAllBytes(directory.resolve("expected.json")));
    try (FixtureCluster cluster =
        new FixtureCluster(directory, System.getProperty("java.class.path"))) {
      for (NodeProcess node : cluster.listNodes()) {
        FixtureCorruption.corruptRedundantData(node);
      }
      cluster.startNodes();
      FixtureJobs.removeThrottles(cluster);

      // A copy with a corrupt tombstone can fail at any time, unless it is the last one.
      String indexPath = "/feature-phones/";
      Map<Boolean, List<JsonNode>> exchangesByCorruption =
          expected
              .valueStream()
              .collect(partitioningBy(each -> each.path("path").asText().startsWith(indexPath)));
      checkResponses(cluster, exchangesByCorruption.get(false));
      cluster.sendOk(
          "PUT",
          indexPath + "_settings",
          "{\"auto_expand_replicas\": false, \"number_of_replicas\": 0}");
      cluster.awaitGreenHealth();
      assertThat(exchangesByCorruption.get(true)).isNotEmpty();
      for (JsonNode exchange : exchangesByCorruption.get(true)) {
        cluster.checkExchange(exchange, "");
      }
    }
  }

  private static void checkResponses(FixtureCluster cluster, Iterable<JsonNode> expected)
      throws IOException, InterruptedException {
    cluster.sendOk("POST", "/_refresh", null);
    for (JsonNode exchange : expected) {
      String path = exchange.path("path").asText();
      if (path.contains("/_search?")) {
        for (NodeProcess node : cluster.listDataNodes()) {
          cluster.checkExchange(exchange, "&preference=_only_nodes:" + node.name());
        }
      } else {
        cluster.checkExchange(exchange, "");
      }
      if (exchange.path("status").asInt() == 404) {
        assertThat(
                cluster
                    .sendRequest("PUT", path + "&version_type=external&version=11", "{}")
                    .status())
            .as("a write that is older than the tombstone at %s", path)
            .isEqualTo(409);
      }
    }
  }
}
