package wulan.server.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.server.TestCluster;
import wulan.server.formats.FixtureClient.Request;
import wulan.server.launcher.NodeProcess;

/** Lets a released build write the fixtures of {@link ClusterFixtureTest}; see docs/formats.md. */
@EnabledIfSystemProperty(named = "wulan.fixture.release", matches = ".+")
class ClusterFixtureGenerator {
  private static final int LISTING_COUNT = 60;
  private static final int STATE_VERSIONS_PER_SNAPSHOT = 1000;
  private static final int SEARCHES_PER_POLL = 100;
  private static final int RETAINED_WAL_MEGABYTES = 256;

  private static final String INDEX_DEFINITION =
      """
      {"settings": {"number_of_shards": 2, %s "analysis": {"analyzer": {"shop": {
         "tokenizer": "standard", "filter": ["lowercase", "asciifolding"]}}}},
       "mappings": {"dynamic_templates": [{"codes": {"match": "*_code", "mapping": {"type": "keyword"}}}],
         "properties": {
          "title": {"type": "text", "analyzer": "shop", "fields": {"raw": {"type": "keyword"}}},
          "description": {"type": "text"}, "photo": {"type": "binary"},
          "number": {"type": "integer"}, "city": {"type": "keyword"}, "tags": {"type": "keyword"},
          "price": {"type": "long"}, "year": {"type": "short"}, "seats": {"type": "byte"},
          "area": {"type": "double"}, "rating": {"type": "float"}, "weight": {"type": "half_float"},
          "fee": {"type": "scaled_float", "scaling_factor": 100}, "used": {"type": "boolean"},
          "listed": {"type": "date"}, "address": {"type": "ip"}, "location": {"type": "geo_point"},
          "seller": {"properties": {"name": {"type": "keyword"}}},
          "offers": {"type": "%s", "properties": {"amount": {"type": "long"}, "buyer": {"type": "keyword"}}},
          "town": {"type": "alias", "path": "city"}}}}""";

  private static final List<String> QUERIES =
      List.of(
          "{\"match_all\": {}}",
          "{\"match_phrase\": {\"title\": \"sepeda lipat\"}}",
          "{\"match\": {\"description\": \"kata7\"}}",
          "{\"prefix\": {\"title.raw\": \"Mobil\"}}",
          "{\"term\": {\"town\": \"bogor\"}}",
          "{\"term\": {\"tags\": \"tag2\"}}",
          "{\"term\": {\"seller.name\": \"seller3\"}}",
          "{\"term\": {\"used\": true}}",
          "{\"term\": {\"promo_code\": \"A-1\"}}",
          "{\"range\": {\"price\": {\"gte\": 12000, \"lt\": 1000020}}}",
          "{\"range\": {\"year\": {\"gt\": 2040}}}",
          "{\"range\": {\"seats\": {\"lt\": 9}}}",
          "{\"range\": {\"area\": {\"lt\": 20.6}}}",
          "{\"range\": {\"rating\": {\"gte\": 40.25}}}",
          "{\"range\": {\"weight\": {\"lte\": 12.5}}}",
          "{\"range\": {\"fee\": {\"gt\": 50}}}",
          "{\"range\": {\"listed\": {\"gte\": \"2026-03-20\"}}}",
          "{\"term\": {\"address\": \"10.0.0.0/28\"}}",
          "{\"geo_distance\": {\"distance\": \"20km\", \"location\": \"-6.2,106.8\"}}",
          "{\"nested\": {\"path\": \"offers\", \"ignore_unmapped\": true, \"query\": {\"bool\": {\"filter\": [{\"term\": {\"offers.buyer\": \"first\"}}, {\"range\": {\"offers.amount\": {\"lt\": 15}}}]}}}}");

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"stopped", "killed"})
  void generateFixture(String ending) throws Exception {
    String classPath =
        System.getProperty("wulan.fixture.class_path", System.getProperty("java.class.path"));
    try (FixtureCluster cluster = new FixtureCluster(directory, classPath)) {
      cluster.startNodes();
      cluster.sendOk("PUT", "/plain", INDEX_DEFINITION.formatted("", "nested"));
      cluster.sendOk(
          "PUT",
          "/sorted",
          INDEX_DEFINITION.formatted(
              "\"sort.field\": \"listed\", \"sort.order\": \"desc\",", "object"));
      changeMetadata(cluster, "early");
      writeListings(cluster, 0, 1);
      cluster.sendOk("POST", "/_flush", null);
      exceedRetainedLogs(cluster);
      writeListings(cluster, 1, 3);
      cluster.sendOk("POST", "/_flush", null);
      buildSharedIndexes(cluster);
      changeMetadata(cluster, "late");
      FixtureFeatures.writeContent(cluster);
      List<JsonNode> jobExchanges = FixtureJobs.startJobs(cluster);
      writeListings(cluster, 2, 4);
      cluster.sendOk("POST", "/_refresh", null);
      List<JsonNode> clusterExchanges = Version5Features.recordClusterExchanges(cluster);
      ArrayNode expected = recordResponses(cluster).addAll(jobExchanges).addAll(clusterExchanges);
      assertThat(FixtureJobs.listRunningJobs(cluster)).hasSize(2);
      String lastPath = "/feature-feed/_doc/" + FixtureCorruption.LAST_WRITTEN_ID;
      cluster.sendOk("PUT", lastPath, "{}");
      expected.add(cluster.recordExchange(new Request("GET", lastPath, null)));
      if (ending.equals("killed")) {
        cluster.killNodes();
      } else {
        cluster.stopNodes();
      }
      for (NodeProcess node : cluster.listDataNodes()) {
        assertThat(getSharedDirectory(node)).isNotEmptyDirectory();
      }
      cluster.writeArchive(
          ClusterFixtureTest.getArchivePath(System.getProperty("wulan.fixture.release"), ending),
          expected);
    }
  }

  /**
   * Makes each kind of metadata change. The early ones end in a snapshot, the late ones in the log.
   */
  private static void changeMetadata(FixtureCluster cluster, String name)
      throws IOException, InterruptedException {
    String mappings =
        "{\"properties\": {\"" + name + "\": {\"type\": \"keyword\", \"ignore_above\": 20}}}";
    String patterns = "\"index_patterns\": [\"" + name + "-*\"]";
    cluster.sendOk("PUT", "/plain,sorted/_mapping", mappings);
    cluster.sendOk("PUT", "/plain/_mapping", mappings.replace("20", "30"));
    cluster.sendOk(
        "PUT", "/plain/_alias/" + name, "{\"filter\": {\"term\": {\"city\": \"bogor\"}}}");
    cluster.sendOk(
        "PUT", "/_security/credentials/" + name, "{\"read\": [\"plain\"], \"write\": [\"sort*\"]}");
    cluster.sendOk(
        "PUT", "/_component_template/" + name, "{\"template\": {\"mappings\": " + mappings + "}}");
    cluster.sendOk(
        "PUT",
        "/_index_template/" + name,
        "{" + patterns + ", \"priority\": 3, \"composed_of\": [\"" + name + "\"]}");
    cluster.sendOk(
        "PUT",
        "/_template/" + name,
        "{" + patterns.replace("-*", "_*") + ", \"aliases\": {\"all\": {}}}");
    cluster.sendOk("PUT", "/" + name + "-deleted/_doc/1", "{}");
    cluster.sendOk("DELETE", "/" + name + "-deleted", null);
  }

  /** Makes the masters compact their logs, and one data node release WAL segments. */
  private static void exceedRetainedLogs(FixtureCluster cluster)
      throws IOException, InterruptedException {
    for (int version = 0; version < STATE_VERSIONS_PER_SNAPSHOT; version++) {
      cluster.sendOk(
          "PUT",
          "/_cluster/settings",
          "{\"persistent\": {\"cluster.max_shards_per_node\": " + (1000 + version) + "}}");
    }
    cluster.sendOk(
        "PUT",
        "/filler",
        "{\"settings\": {\"number_of_replicas\": 0}, \"mappings\": {\"dynamic\": false}}");
    for (int megabytes = 0; megabytes < RETAINED_WAL_MEGABYTES + 40; megabytes++) {
      cluster.sendOk("PUT", "/filler/_doc/1", "{\"text\": \"" + "a".repeat(1 << 20) + "\"}");
    }
    cluster.sendOk("DELETE", "/filler", null);
  }

  /** Searches until each data node has a shared index's file, which later writes make stale. */
  private static void buildSharedIndexes(FixtureCluster cluster) throws Exception {
    for (NodeProcess node : cluster.listDataNodes()) {
      TestCluster.waitUntil(
          () -> {
            for (int i = 0; i < SEARCHES_PER_POLL; i++) {
              cluster.sendOk(
                  "GET",
                  "/plain/_search?q=sepeda&_source=false&preference=_only_nodes:" + node.name(),
                  null);
            }
            String[] fileNames = getSharedDirectory(node).toFile().list();
            return fileNames != null && fileNames.length > 0;
          });
    }
  }

  private static Path getSharedDirectory(NodeProcess node) {
    return Path.of(node.dataDirectory(), "shards", "shared");
  }

  /** Replaces, updates or deletes every {@code step}th listing. */
  private static void writeListings(FixtureCluster cluster, int round, int step)
      throws IOException, InterruptedException {
    for (String index : List.of("plain", "sorted")) {
      for (int number = 0; number < LISTING_COUNT; number += step) {
        String path = "/" + index + "/_doc/" + number + getRouting(number);
        String versionedPath = path + "&version_type=external&version=" + (10 * round + 10);
        if (round > 0 && number % 5 == round) {
          cluster.sendRequest("DELETE", versionedPath, null);
        } else if (round > 0 && number % 5 == 3) {
          cluster.sendOk(
              "POST",
              path.replace("_doc", "_update"),
              "{\"doc\": {\"price\": "
                  + (round * 1_000_000 + number)
                  + ", \"promo_code\": \"A-"
                  + round
                  + "\"}}");
        } else {
          cluster.sendOk("PUT", versionedPath, formatListing(number, round));
        }
      }
    }
  }

  private static String getRouting(int number) {
    return "?routing=" + (number % 7 == 0 ? "shop" : number);
  }

  private static String formatListing(int number, int round) {
    return """
        {"title": "%2$s %3$d", "description": "%4$s", "photo": "%5$s", "number": %1$d, "city": "%6$s",
         "tags": ["tag%7$d", "all"], "price": 1%1$02d00, "year": 20%1$02d, "seats": %1$d, "area": %1$d.5,
         "rating": %1$d.25, "weight": %1$d.5, "fee": %1$d.75, "used": %8$b, "listed": "2026-03-%9$02d",
         "address": "10.0.0.%1$d", "location": "-6.%1$02d,106.8", "seller": {"name": "seller%7$d"},
         "offers": [{"amount": %1$d, "buyer": "first"}, {"amount": 1, "buyer": "second"}]}"""
        .formatted(
            number,
            number % 2 == 0 ? "Sepeda lipat" : "Mobil bekas",
            round,
            ("kata" + number % 9 + " ").repeat(number % 10 == 0 ? 3000 : 3),
            "QUJD".repeat(number % 20 == 0 ? 30_000 : 1),
            number % 3 == 0 ? "bogor" : "depok",
            number % 4,
            number % 2 == 0,
            number % 28 + 1);
  }

  private static ArrayNode recordResponses(FixtureCluster cluster)
      throws IOException, InterruptedException {
    List<Request> requests = new ArrayList<>();
    for (String path :
        List.of(
            "/_mapping",
            "/_alias",
            "/_settings?filter_path=*.settings.index.analysis,*.settings.index.sort,*.settings.index.uuid,*.settings.index.number_of_*",
            "/_index_template",
            "/_component_template",
            "/_template",
            "/_security/credentials",
            "/_cluster/settings?filter_path=persistent",
            "/?filter_path=cluster_uuid")) {
      requests.add(new Request("GET", path, null));
    }
    for (String index : List.of("plain", "sorted", "late")) {
      for (int number = 0; number < LISTING_COUNT && !index.equals("late"); number++) {
        requests.add(
            new Request("GET", "/" + index + "/_doc/" + number + getRouting(number), null));
      }
      for (String query : QUERIES) {
        requests.add(
            new Request(
                "POST",
                "/"
                    + index
                    + "/_search?filter_path=hits.total,hits.hits._id,hits.hits._source,aggregations",
                """
              {"query": %s, "size": 100, "sort": "number", "_source": ["price", "seller.name"],
               "aggs": {"cities": {"terms": {"field": "town"}}, "prices": {"sum": {"field": "price"}}}}"""
                    .formatted(query)));
      }
    }
    ArrayNode exchanges = FixtureFeatures.recordExchanges(cluster);
    for (Request request : requests) {
      exchanges.add(cluster.recordExchange(request));
    }
    return exchanges;
  }
}
