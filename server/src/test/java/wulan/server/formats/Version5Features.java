package wulan.server.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import wulan.runtime.Json;
import wulan.server.formats.FixtureClient.Request;

/**
 * The fixture content that needs format version 5: flattened synonyms, unpaired surrogates, the
 * source indices of copies and markers, tombstones with parity, and the outcomes of live reindexes.
 * Each exchange is compared with its specified response when it is recorded.
 */
final class Version5Features {
  /** Only the record of its tombstone, and the parity of that record, contain this ID. */
  static final String TOMBSTONE_ID = "tombstone-with-parity";

  private static final String REINDEX_PATH =
      "/_reindex?filter_path=created,updated,version_conflicts";
  private static final String ACTIVE_QUERY = "{\"term\": {\"status\": \"active\"}}";
  private static final String MATCH_ALL_QUERY = "{\"match_all\": {}}";

  private Version5Features() {}

  static void createIndices(FixtureClient client) throws IOException, InterruptedException {
    client.sendOk(
        "PUT",
        "/feature-phones",
        """
        {"settings": {"number_of_shards": 1, "auto_expand_replicas": "0-1", "analysis": {
           "filter": {"synonyms": {"type": "synonym", "synonyms": ["hp, cell phone"]}},
           "analyzer": {"expanding": {"tokenizer": "standard", "filter": ["synonyms"]}}}},
         "mappings": {"properties": {"number": {"type": "long"},
           "title": {"type": "text", "analyzer": "expanding", "search_analyzer": "standard"}}}}""");
    client.sendOk(
        "PUT",
        "/_index_template/feature-surrogate",
        "{\"index_patterns\": [\"truncated\\ud83d*\"]}");
    for (String name : List.of("old", "new", "excluding", "outdated", "source-1", "source-2")) {
      FixtureFeatures.createIndex(client, name, "\"status\": {\"type\": \"keyword\"}");
    }
    FixtureFeatures.createIndex(client, "abandoned", "\"status\": {\"type\": \"long\"}");

    client.sendOk("PUT", "/feature-source-1/_alias/feature-source", null);
    client.sendOk("PUT", "/feature-source/_doc/1", "{\"status\": \"active\"}");
    assertThat(swapAlias(client, "abandoned")).isFalse();
    assertThat(swapAlias(client, "source-2")).isTrue();

    writeVersion(client, "phones", TOMBSTONE_ID, 10, "{}");
    client.sendOk(
        "DELETE",
        "/feature-phones/_doc/" + TOMBSTONE_ID + "?version_type=external&version=20",
        null);
  }

  /** {@code round} is 0 before the flush, and 1 after it. */
  static void writeDocuments(FixtureClient client, int round)
      throws IOException, InterruptedException {
    List<String> titles = List.of("hp case", "hp red case");
    for (int i = 0; i < titles.size(); i++) {
      int number = 10 * round + i;
      client.sendOk(
          "PUT",
          "/feature-phones/_doc/" + number,
          "{\"number\": %d, \"title\": \"%s\"}".formatted(number, titles.get(i)));
    }

    String id = "sold" + round;
    writeVersion(client, "old", id, 3, "{\"status\": \"active\"}");
    writeVersion(client, "new", id, 5, "{\"status\": \"sold\"}");
    client.sendOk("POST", REINDEX_PATH, formatReindex("new", ACTIVE_QUERY, "excluding"));
    client.sendOk("POST", REINDEX_PATH, formatReindex("old", MATCH_ALL_QUERY, "outdated"));
  }

  /** Returns exchanges that can be repeated, also in a cluster that has restored the indices. */
  static List<JsonNode> recordExchanges(FixtureClient client)
      throws IOException, InterruptedException {
    List<JsonNode> exchanges = new ArrayList<>();
    for (String phrase : List.of("hp case", "cell phone case")) {
      exchanges.add(
          recordExpected(
              client,
              new Request(
                  "POST",
                  "/feature-phones/_search?filter_path=hits.hits._id",
                  "{\"query\": {\"match_phrase\": {\"title\": \"%s\"}}, \"sort\": \"number\"}"
                      .formatted(phrase)),
              "{'hits':{'hits':[{'_id':'0'},{'_id':'10'}]}}"));
    }
    exchanges.add(
        recordExpected(
            client,
            new Request(
                "GET", "/_index_template/feature-surrogate?filter_path=**.index_patterns", null),
            "{'index_templates':[{'index_template':{'index_patterns':['truncated\\ud83d*']}}]}"));
    exchanges.add(
        recordExpected(
            client,
            new Request(
                "POST",
                "/feature-phones/_bulk?filter_path=items.*.status",
                "{\"index\": {\"_id\": \"%s\", \"version_type\": \"external\", \"version\": 15}}\n{}\n"
                    .formatted(TOMBSTONE_ID)),
            "{'items':[{'index':{'status':409}}]}"));

    // Only the source index of a marker, and that of a copy, make these jobs conflict.
    String conflicts = "{'created':0,'updated':0,'version_conflicts':2}";
    for (String body :
        List.of(
            formatReindex("old", MATCH_ALL_QUERY, "excluding"),
            formatReindex("new", ACTIVE_QUERY, "outdated"))) {
      exchanges.add(recordExpected(client, new Request("POST", REINDEX_PATH, body), conflicts));
    }
    exchanges.add(
        recordExpected(
            client,
            new Request("GET", "/feature-source/_doc/1?filter_path=_index,found", null),
            "{'_index':'feature-source-2','found':true}"));
    return exchanges;
  }

  /** Records the refused restore of the abandoned destination from {@code backups/features}. */
  static JsonNode recordRefusedRestore(FixtureClient client)
      throws IOException, InterruptedException {
    JsonNode exchange =
        client.recordExchange(
            new Request(
                "POST",
                "/_snapshot/backups/features/_restore",
                """
                {"indices": "feature-abandoned", "rename_pattern": ".+", "rename_replacement": "restored"}"""));
    assertThat(exchange.at("/response/error/reason").asText()).contains("ended without a swap");
    return exchange;
  }

  /**
   * Returns the exchanges for a data directory only. A snapshot shows the outcome that the state
   * has stored, and a cursor is valid only for the index that has returned it.
   */
  static List<JsonNode> recordClusterExchanges(FixtureClient client)
      throws IOException, InterruptedException {
    String acknowledged = "{'acknowledged':true}";
    String repositoryPath = "/_snapshot/backups";
    String snapshotPath = repositoryPath + "/features";
    return List.of(
        recordExpected(
            client,
            new Request(
                "PUT",
                repositoryPath,
                "{\"type\": \"fs\", \"settings\": {\"location\": \"outcomes\"}}"),
            acknowledged),
        recordExpected(
            client,
            new Request(
                "PUT",
                snapshotPath + "?wait_for_completion=true&filter_path=snapshot.state",
                "{\"indices\": \"feature-abandoned\"}"),
            "{'snapshot':{'state':'SUCCESS'}}"),
        recordRefusedRestore(client),
        recordExpected(client, new Request("DELETE", snapshotPath, null), acknowledged),
        recordExpected(client, new Request("DELETE", repositoryPath, null), acknowledged),
        recordSecondPage(client));
  }

  /**
   * The first page's hits tie, and are edited. Only the cursor's hashes exclude them afterwards.
   */
  private static JsonNode recordSecondPage(FixtureClient client)
      throws IOException, InterruptedException {
    FixtureFeatures.createIndex(client, "pages", "\"status\": {\"type\": \"keyword\"}");
    for (int id = 0; id < 3; id++) {
      writeVersion(client, "pages", Integer.toString(id), 1, "{\"number\": " + id / 2 + "}");
    }
    String search = "{\"size\": 2, \"sort\": \"number\", \"cursor\": \"%s\"}";
    String path = "/feature-pages/_search?filter_path=next_cursor,hits.hits._id";
    String cursor = client.sendOk("POST", path, search.formatted("*")).path("next_cursor").asText();
    for (int id = 0; id < 2; id++) {
      writeVersion(client, "pages", Integer.toString(id), 2, "{\"number\": 0}");
    }
    return recordExpected(
        client,
        new Request("POST", path, search.formatted(cursor)),
        "{'hits':{'hits':[{'_id':'2'}]}}");
  }

  private static boolean swapAlias(FixtureClient client, String destination)
      throws IOException, InterruptedException {
    JsonNode response =
        client
            .sendRequest(
                "POST",
                "/_reindex",
                """
                {"source": {"index": "feature-source"}, "dest": {"index": "feature-%s"},
                 "swap_alias": "feature-source"}"""
                    .formatted(destination))
            .body();
    return response.required("alias_swapped").asBoolean();
  }

  private static void writeVersion(
      FixtureClient client, String indexName, String id, int version, String source)
      throws IOException, InterruptedException {
    client.sendOk(
        "PUT",
        "/feature-%s/_doc/%s?version_type=external&version=%d".formatted(indexName, id, version),
        source);
  }

  private static String formatReindex(String source, String query, String destination) {
    return """
        {"conflicts": "proceed", "source": {"index": "feature-%s", "query": %s},
         "dest": {"index": "feature-%s"}}"""
        .formatted(source, query, destination);
  }

  /** {@code expectedBody} is JSON with single quotes. */
  private static JsonNode recordExpected(FixtureClient client, Request request, String expectedBody)
      throws IOException, InterruptedException {
    JsonNode exchange = client.recordExchange(request);
    assertThat(exchange.path("response"))
        .as("%s", request)
        .isEqualTo(Json.parseJson(expectedBody.replace('\'', '"')));
    return exchange;
  }
}
