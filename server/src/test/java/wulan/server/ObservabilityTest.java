package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;
import wulan.runtime.Json;

/** Reads the metrics, the slow-query log and the data of the status page of a two-node cluster. */
class ObservabilityTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 2);
    cluster.sendOk("PUT", "/cars", "{\"settings\": {\"number_of_shards\": 3}}");
    cluster.sendOk("PUT", "/cars/_doc/1?refresh", "{\"title\": \"sedan\"}");
    cluster.waitForGreen();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void countsRequestsByRouteAndReportsCopies() throws Exception {
    for (int i = 0; i < 3; i++) {
      cluster.sendOk("GET", "/cars/_doc/1", null);
    }
    cluster.sendRequest("PATCH", "/client/chosen/path", null);

    String labels = "{method=\"GET\",route=\"/{index}/_doc/{id}\",status=\"200\"";
    assertThat(readMetrics())
        .containsEntry("wulan_http_request_duration_seconds_count" + labels + "}", 3.0)
        .containsEntry("wulan_http_request_duration_seconds_bucket" + labels + ",le=\"+Inf\"}", 3.0)
        .containsEntry("wulan_state_lease_valid", 1.0);
    assertThat(readMetrics().keySet())
        .noneMatch(key -> key.contains("chosen") || key.contains("PATCH"));
    TestCluster.waitUntil(() -> readMetrics().get("wulan_shard_copies_in_sync") == 3);
  }

  @Test
  void reportsEachIndexUntilItIsDeleted() throws Exception {
    cluster.sendOk("PUT", "/bikes", "{\"settings\": {\"number_of_shards\": 2}}");
    cluster.waitForGreen();
    for (int id = 0; id < 20; id++) {
      cluster.sendOk("PUT", "/bikes/_doc/" + id, "{}");
    }
    cluster.sendOk("POST", "/bikes/_search", "{}");
    cluster.sendRequest("POST", "/absent/_search", "{}");

    Map<String, Double> samples = readMetrics();
    assertThat(samples)
        .containsEntry(
            "wulan_index_request_duration_seconds_count{index=\"bikes\",kind=\"write\"}", 20.0)
        .containsEntry(
            "wulan_index_request_duration_seconds_count{index=\"bikes\",kind=\"search\"}", 1.0);
    assertThat(samples.get("wulan_index_store_bytes{index=\"bikes\"}")).isNotNull();
    assertThat(samples.get("wulan_disk_capacity_bytes"))
        .isGreaterThan(samples.get("wulan_disk_free_bytes"));
    TestCluster.waitUntil(
        () ->
            readMetrics().get("wulan_wal_sync_seconds_total") > 0
                && readMetrics().get("wulan_replica_reply_seconds_total") > 0);
    JsonNode stats = cluster.sendOk("GET", "/_nodes/_local/stats/indices,jvm", null).path("nodes");
    assertThat(stats)
        .singleElement()
        .satisfies(
            node -> {
              assertThat(node.at("/indices/docs/count").asInt()).isEqualTo(21);
              assertThat(node.at("/jvm/mem/heap_used_in_bytes").asLong()).isPositive();
              assertThat(node.has("fs")).isFalse();
            });

    cluster.sendOk("DELETE", "/bikes", null);
    assertThat(readMetrics().keySet())
        .noneMatch(key -> key.contains("bikes") || key.contains("absent"));
  }

  @Test
  void documentsEachAlertAndEachMetricThatRulesAndPanelsUse() throws IOException {
    Path home = Path.of(System.getProperty("wulan.home"));
    String rules = Files.readString(home.resolve("deploy/prometheus/alerts.yml"));
    String manual = Files.readString(home.resolve("docs/reference/observability.md"));
    String runbook = Files.readString(home.resolve("docs/guide/runbook.md"));

    assertThat(
            Pattern.compile("wulan_[a-z_]+")
                .matcher(rules + Files.readString(home.resolve("deploy/grafana/dashboard.json")))
                .results())
        .isNotEmpty()
        .allSatisfy(
            name ->
                assertThat(
                        manual.contains(
                            "`" + name.group().replaceFirst("_(bucket|count|sum)$", "") + "`"))
                    .as(name.group())
                    .isTrue());
    assertThat(Pattern.compile("alert: (\\w+)").matcher(rules).results())
        .isNotEmpty()
        .allSatisfy(alert -> assertThat(runbook).contains("## " + alert.group(1) + "\n"));
  }

  @Test
  void profilesEachShardOfASearchAndOfAPointInTime() {
    String pointInTime =
        cluster
            .sendOk(1, "POST", "/cars/_search/point_in_time?keep_alive=1m", null)
            .path("pit_id")
            .asText();
    for (JsonNode response :
        List.of(
            cluster.sendOk("POST", "/cars/_search", "{\"profile\": true}"),
            cluster.sendOk(
                "POST",
                "/_search",
                "{\"profile\": true, \"pit\": {\"id\": \"" + pointInTime + "\"}}"))) {
      JsonNode profile = response.path("profile");
      assertThat(profile.at("/coordinator/query_time_in_nanos").asLong())
          .isGreaterThanOrEqualTo(profile.at("/shards/0/round_trip_time_in_nanos").asLong());
      assertThat(profile.at("/shards/0/searches/0/collector/0/time_in_nanos").asLong())
          .isPositive();
      assertThat(
              profile.findValuesAsText("id").stream()
                  .flatMap(id -> Stream.of(id.replaceAll(".*\\[cars]\\[|]", "").split(","))))
          .containsOnly("0", "1", "2");
    }
    assertThat(cluster.sendOk("POST", "/cars/_search", "{}").has("profile")).isFalse();
  }

  @Test
  void documentsEveryMetric() throws IOException {
    String manual =
        Files.readString(
            Path.of(System.getProperty("wulan.home"), "docs/reference/observability.md"));
    assertThat(
            cluster
                .sendRequest("GET", "/_metrics", null)
                .body()
                .lines()
                .filter(line -> line.startsWith("# TYPE ")))
        .isNotEmpty()
        .allSatisfy(
            line ->
                assertThat(manual.contains("`" + line.split(" ", -1)[2] + "`")).as(line).isTrue());
  }

  @Test
  void logsSearchOnOneLineAtMostSevereReachedLevel() throws Exception {
    List<ILoggingEvent> events = new CopyOnWriteArrayList<>();
    AppenderBase<ILoggingEvent> appender =
        new AppenderBase<>() {
          @Override
          protected void append(ILoggingEvent event) {
            events.add(event);
          }
        };
    Logger logger = (Logger) LoggerFactory.getLogger("wulan.coordinator.search.SlowQueryLog");
    appender.start();
    logger.addAppender(appender);
    try {
      String query = "{\"query\": {\"match\": {\"title\": \"sedan\\nforged line\"}}}";
      cluster.sendOk("PUT", "/cars/_settings", "{\"search.slowlog.threshold.query.warn\": \"-1\"}");
      cluster.sendOk("POST", "/cars/_search", query);
      assertThat(events).isEmpty();

      cluster.sendOk(
          "PUT",
          "/cars/_settings",
          "{\"search.slowlog.threshold.query\": {\"info\": \"1h\", \"debug\": \"0ms\", \"trace\": \"0ms\"}}");
      cluster.sendOk("POST", "/cars/_search", query);
      assertThat(events).extracting(ILoggingEvent::getLevel).containsExactly(Level.DEBUG);
      assertThat(events.getFirst().getFormattedMessage())
          .contains(
              "index=\"cars\"",
              "shards=3",
              "outcome=complete",
              "search=" + TextNode.valueOf("{\"query\":{\"match\":{\"title\":\"?\"}}}"));
      cluster.sendOk(
          "POST",
          "/cars/_search?q=sedan",
          "{\"size\": 3, \"_source\": [\"title\"], \"post_filter\": {\"ids\": {\"values\": [\"sedan\", 1]}}}");
      assertThat(events.getLast().getFormattedMessage())
          .contains("[\\\"title\\\"]", "2 values")
          .doesNotContain("sedan");

      cluster.sendExpecting(
          200,
          "POST",
          "/cars/_search",
          "{'query':{'match':{'color':'title'}},'aggs':{'081234':{'filters':{'filters':{'085678':{'match_all':{}}}}}}}");
      assertThat(events.getLast().getFormattedMessage())
          .contains("match_all")
          .doesNotContain("title", "081234", "085678");

      cluster.sendExpecting(
          200,
          "POST",
          "/cars/_search",
          """
          {'script_fields':{'08111':{'script':{'source':'1','params':{'08222':1}}}},
           'suggest':{'08333':{'text':'a','term':{'field':'title'}}},
           'aggs':{'a':{'terms':{'field':'absent','order':{'08444':'asc'}},'aggs':{'08444':{'max':{'field':'absent'}}}}}}""");
      assertThat(events.getLast().getFormattedMessage())
          .contains("script_fields")
          .doesNotContain("08111", "08222", "08333", "08444");

      try (HttpClient client = HttpClient.newHttpClient()) {
        client.send(
            HttpRequest.newBuilder(cluster.getUri(0).resolve("/cars/_search?stats=home,top"))
                .header("X-Opaque-Id", "trace 42")
                .build(),
            HttpResponse.BodyHandlers.discarding());
      }
      assertThat(events.getLast().getFormattedMessage())
          .contains("slowest_node=\"node-", "opaque_id=\"trace 42\" stats=\"home,top\"");

      cluster.sendOk("PUT", "/cars/_settings", "{\"search.slowlog.include_values\": true}");
      cluster.sendOk("POST", "/cars/_search", query);
      assertThat(events.getLast().getFormattedMessage())
          .contains("search=" + TextNode.valueOf(Json.parseJson(query).toString()))
          .doesNotContain("\n");
    } finally {
      logger.detachAppender(appender);
    }
  }

  @Test
  void reportsMasterVersionsAndCopiesToStatusPage() {
    JsonNode status = cluster.sendOk(1, "GET", "/_ui/status", null);
    assertThat(status.path("localNode").asText()).isEqualTo("node-1");
    assertThat(status.path("master").asText()).isEqualTo("node-0");
    assertThat(status.path("activeCount").asInt()).isEqualTo(6);
    assertThat(status.path("nodes")).hasSize(2).allMatch(node -> node.path("version").asLong() > 0);

    JsonNode index = cluster.sendOk(1, "GET", "/_ui/shards", null).path("indices").path(0);
    assertThat(index.path("states")).extracting(JsonNode::asText).containsExactly("SS", "SS", "SS");
    assertThat(index.path("nodes"))
        .allMatch(nodes -> nodes.path(0).asInt() + nodes.path(1).asInt() == 1);
  }

  private static Map<String, Double> readMetrics() {
    Map<String, Double> samples = new TreeMap<>();
    for (String line : cluster.sendRequest("GET", "/_metrics", null).body().lines().toList()) {
      int separatorIndex = line.lastIndexOf(' ');
      if (!line.startsWith("#")) {
        samples.put(
            line.substring(0, separatorIndex), Double.valueOf(line.substring(separatorIndex + 1)));
      }
    }
    return samples;
  }
}
