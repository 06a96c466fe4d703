package wulan.server.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import wulan.runtime.Json;
import wulan.server.formats.FixtureClient.Request;

/**
 * The fixture content that needs format version 4: vectors, saved searches, version stamps, the
 * special field types and a search pipeline. It includes {@link Version5Features}.
 */
final class FixtureFeatures {
  static final String INDEX_PATTERN = "feature-*";

  private static final int DOCUMENT_COUNT = 12;
  private static final int LARGE_DIMENSION = 1024;

  /** A shard with more than 2^20 components is searched through the stored one-bit codes. */
  private static final int LARGE_VECTOR_COUNT = 1030;

  private static final String SEARCH_PATH =
      "/feature-%s/_search?filter_path=hits.total,hits.hits._id,hits.hits._score";

  private FixtureFeatures() {}

  /** Leaves a part of each index in a segment, and the rest in the WAL. */
  static void writeContent(FixtureClient client) throws IOException, InterruptedException {
    createIndex(
        client,
        "listings",
        """
        "floats": {"type": "knn_vector", "dimension": 3},
        "bytes": {"type": "knn_vector", "dimension": 3, "data_type": "byte", "space_type": "innerproduct"},
        "rounded": {"type": "knn_vector", "dimension": 3, "compression_level": "4x", "space_type": "cosinesimil"},
        "popularity": {"type": "rank_feature"}, "attributes": {"type": "flat_object"},
        "title": {"type": "search_as_you_type"}, "site": {"type": "constant_keyword", "value": "id"}""");
    createIndex(
        client,
        "alerts",
        """
        "query": {"type": "percolator"}, "title": {"type": "text"}, "price": {"type": "long"}""");
    createIndex(
        client,
        "embeddings",
        """
        "embedding": {"type": "knn_vector", "dimension": %d, "data_type": "byte"}"""
            .formatted(LARGE_DIMENSION));
    for (int number = 0; number < LARGE_VECTOR_COUNT; number++) {
      client.sendOk(
          "PUT",
          "/feature-embeddings/_doc/" + number,
          "{\"embedding\": " + formatSparseVector(number) + "}");
    }
    writeVersionStamps(client);
    Version5Features.createIndices(client);
    Version5Features.writeDocuments(client, 0);
    client.sendOk(
        "PUT",
        "/_search/pipeline/ranks",
        """
        {"phase_results_processors": [{"score-ranker-processor": {"combination": {"technique": "rrf"}}}]}""");

    for (int number = 0; number < DOCUMENT_COUNT; number++) {
      if (number == DOCUMENT_COUNT / 2) {
        client.sendOk("POST", "/" + INDEX_PATTERN + "/_flush", null);
      }
      writeDocuments(client, number);
    }
    Version5Features.writeDocuments(client, 1);
    client.sendOk("DELETE", "/feature-listings/_doc/1", null);
    client.sendOk("DELETE", "/feature-alerts/_doc/1", null);
  }

  /** Returns exchanges that can be repeated, because none changes a document. */
  static ArrayNode recordExchanges(FixtureClient client) throws IOException, InterruptedException {
    List<Request> searches = new ArrayList<>();
    for (String field : List.of("floats", "bytes", "rounded")) {
      searches.add(createSearch("listings", formatKnnQuery(field, "[3, 9, -2]", 5)));
    }
    for (int number = 0; number < LARGE_VECTOR_COUNT; number += 200) {
      searches.add(
          createSearch("embeddings", formatKnnQuery("embedding", formatSparseVector(number), 1)));
    }
    for (String query :
        List.of(
            "{\"rank_feature\": {\"field\": \"popularity\", \"linear\": {}}}",
            formatFilter("{\"term\": {\"attributes.color\": \"color2\"}}"),
            formatFilter("{\"match_phrase_prefix\": {\"title\": \"sepeda kata1\"}}"),
            formatFilter("{\"term\": {\"site\": \"id\"}}"))) {
      searches.add(createSearch("listings", query));
    }
    searches.add(
        createSearch(
            "alerts",
            formatFilter(
                """
                {"percolate": {"field": "query", "document": {"title": "kata0 kata1", "price": 250}}}""")));

    ArrayNode exchanges = Json.createObject().arrayNode();
    for (Request search : searches) {
      JsonNode exchange = client.recordExchange(search);
      assertThat(exchange.at("/response/hits/hits")).as("%s", exchange).isNotEmpty();
      exchanges.add(exchange);
    }
    exchanges.add(client.recordExchange(new Request("GET", "/_search/pipeline/ranks", null)));

    // Both copies have equal external versions, so only the stamps refuse the older one.
    JsonNode reindex =
        client.recordExchange(
            new Request(
                "POST",
                "/_reindex?filter_path=created,updated,version_conflicts",
                formatReindex("older-copy", "newer-copy")));
    assertThat(reindex.at("/response/version_conflicts").asInt()).isEqualTo(DOCUMENT_COUNT);
    return exchanges.add(reindex).addAll(Version5Features.recordExchanges(client));
  }

  static void createIndex(FixtureClient client, String name, String properties)
      throws IOException, InterruptedException {
    client.sendOk(
        "PUT",
        "/feature-" + name,
        """
        {"settings": {"number_of_shards": 1, "auto_expand_replicas": "0-1"},
         "mappings": {"properties": {"number": {"type": "long"}, %s}}}"""
            .formatted(properties));
  }

  private static void writeDocuments(FixtureClient client, int number)
      throws IOException, InterruptedException {
    client.sendOk(
        "PUT",
        "/feature-listings/_doc/" + number,
        """
        {"number": %1$d, "floats": [%1$d.25, 7, -1.5], "bytes": [%1$d, 7, -128], "rounded": [%1$d.5, 7, -1],
         "popularity": %1$d.5, "attributes": {"color": "color%2$d"}, "title": "Sepeda kata%1$d"}"""
            .formatted(number, number % 3));
    client.sendOk(
        "PUT",
        "/feature-alerts/_doc/" + number,
        """
        {"number": %1$d, "query": {"bool": {"filter": [
          {"match": {"title": "kata%2$d"}}, {"range": {"price": {"lte": %3$d}}}]}}}"""
            .formatted(number, number % 3, 100 * number));
  }

  /** Copies a feed before and after an edit without a version of each document. */
  private static void writeVersionStamps(FixtureClient client)
      throws IOException, InterruptedException {
    for (String name : List.of("feed", "older-copy", "newer-copy")) {
      createIndex(client, name, "\"views\": {\"type\": \"long\"}");
    }
    for (int number = 0; number < DOCUMENT_COUNT; number++) {
      String path = "/feature-feed/_doc/" + number + "?version_type=external&version=";
      client.sendOk("PUT", path + "5&routing=former", "{\"views\": 0}");
      client.sendOk("DELETE", path + "6&routing=former", null);
      client.sendOk("PUT", path + "10", "{\"views\": 0}");
    }
    client.sendOk("POST", "/_reindex", formatReindex("feed", "older-copy"));
    for (int number = 0; number < DOCUMENT_COUNT; number++) {
      client.sendOk(
          "POST", "/feature-feed/_update/" + number, "{\"script\": \"ctx._source.views += 1\"}");
    }
    client.sendOk("POST", "/_reindex", formatReindex("feed", "newer-copy"));
  }

  private static String formatReindex(String source, String destination) {
    return """
        {"conflicts": "proceed", "source": {"index": "feature-%s"}, "dest": {"index": "feature-%s"}}"""
        .formatted(source, destination);
  }

  /** Most components are 0, which keeps the archives small. */
  private static String formatSparseVector(int seed) {
    Random random = new Random(seed);
    int[] components = new int[LARGE_DIMENSION];
    for (int i = 0; i < 3; i++) {
      components[random.nextInt(LARGE_DIMENSION)] = random.nextInt(60, 120);
    }
    return Arrays.toString(components);
  }

  private static String formatKnnQuery(String field, String vector, int neighborCount) {
    return "{\"knn\": {\"%s\": {\"vector\": %s, \"k\": %d}}}"
        .formatted(field, vector, neighborCount);
  }

  private static String formatFilter(String query) {
    return "{\"constant_score\": {\"filter\": " + query + "}}";
  }

  private static Request createSearch(String indexName, String query) {
    return new Request(
        "POST",
        SEARCH_PATH.formatted(indexName),
        "{\"query\": " + query + ", \"size\": 100, \"sort\": [\"_score\", \"number\"]}");
  }
}
