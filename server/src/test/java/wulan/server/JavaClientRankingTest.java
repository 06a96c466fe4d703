package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.hc.core5.http.HttpHost;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.opensearch.client.json.JsonData;
import org.opensearch.client.json.jackson.JacksonJsonpMapper;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.opensearch._types.FieldValue;
import org.opensearch.client.opensearch._types.query_dsl.HybridQuery;
import org.opensearch.client.opensearch._types.query_dsl.KnnQuery;
import org.opensearch.client.opensearch._types.query_dsl.MatchQuery;
import org.opensearch.client.opensearch._types.query_dsl.PercolateQuery;
import org.opensearch.client.opensearch._types.query_dsl.Query;
import org.opensearch.client.opensearch.core.SearchRequest;
import org.opensearch.client.opensearch.core.search.Hit;
import org.opensearch.client.opensearch.search_pipeline.PhaseResultsProcessor;
import org.opensearch.client.transport.OpenSearchTransport;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5TransportBuilder;

/** Vectors, hybrid search and saved searches through the typed API of the official Java client. */
class JavaClientRankingTest {
  private static final String INDEX = "listings";

  @Test
  void searchesVectorsFusedRankingsAndSavedSearches(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 2);
        OpenSearchTransport transport =
            ApacheHttpClient5TransportBuilder.builder(HttpHost.create(cluster.getUri(1)))
                .setMapper(new JacksonJsonpMapper())
                .build()) {
      OpenSearchClient client = new OpenSearchClient(transport);
      createIndex(client);
      putDocument(client, "near", Map.of("title", "kamera", "embedding", List.of(1, 0)));
      putDocument(client, "far", Map.of("title", "sepeda", "embedding", List.of(9, 0)));
      putDocument(client, "alert", Map.of("query", Map.of("match", Map.of("title", "sepeda"))));
      Query knn = KnnQuery.of(query -> query.field("embedding").vector(0f, 0f).k(2)).toQuery();
      Query match =
          MatchQuery.of(query -> query.field("title").query(FieldValue.of("sepeda"))).toQuery();
      Query hybrid = HybridQuery.of(query -> query.queries(knn, match)).toQuery();
      JsonData listing = JsonData.of(Map.of("title", "sepeda lipat"));
      Query percolate =
          PercolateQuery.of(query -> query.field("query").document(listing)).toQuery();
      putPipeline(client, "vectors", 0.9f, 0.1f);
      putPipeline(client, "keywords", 0.1f, 0.9f);

      assertThat(searchIds(client, knn, "_none")).containsExactly("near", "far");
      assertThat(searchIds(client, hybrid, "vectors")).containsExactly("near", "far");
      assertThat(searchIds(client, hybrid, "keywords")).containsExactly("far", "near");
      assertThat(searchIds(client, percolate, "_none")).containsExactly("alert");
      assertThat(client.searchPipeline().get(get -> get.id("vectors")).result())
          .containsOnlyKeys("vectors");
      assertThat(client.indices().getMapping().get(INDEX).mappings().properties())
          .hasEntrySatisfying(
              "embedding", field -> assertThat(field.knnVector().dimension()).isEqualTo(2));
    }
  }

  @Test
  void parsesTheNodeStatistics(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1);
        OpenSearchTransport transport = createTransport(cluster)) {
      assertThat(new OpenSearchClient(transport).nodes().stats().nodes()).hasSize(1);
    }
  }

  @Test
  void parsesTheDefaultSettingsOfAnIndexWithVectors(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1);
        OpenSearchTransport transport = createTransport(cluster)) {
      OpenSearchClient client = new OpenSearchClient(transport);
      createIndex(client);

      assertThat(client.indices().getSettings(get -> get.includeDefaults(true)).result())
          .containsKey(INDEX);
    }
  }

  private static OpenSearchTransport createTransport(TestCluster cluster) {
    return ApacheHttpClient5TransportBuilder.builder(HttpHost.create(cluster.getUri(0)))
        .setMapper(new JacksonJsonpMapper())
        .build();
  }

  private static void createIndex(OpenSearchClient client) throws IOException {
    client
        .indices()
        .create(
            create ->
                create
                    .index(INDEX)
                    .settings(settings -> settings.knn(true).numberOfShards(2))
                    .mappings(
                        mapping ->
                            mapping
                                .properties("title", field -> field.text(text -> text))
                                .properties("query", field -> field.percolator(query -> query))
                                .properties(
                                    "embedding",
                                    field -> field.knnVector(vector -> vector.dimension(2)))));
  }

  private static void putDocument(OpenSearchClient client, String id, Map<String, ?> source)
      throws IOException {
    client.index(index -> index.index(INDEX).id(id).document(source));
  }

  private static void putPipeline(
      OpenSearchClient client, String name, float firstWeight, float secondWeight)
      throws IOException {
    PhaseResultsProcessor processor =
        PhaseResultsProcessor.of(
            phase ->
                phase.normalizationProcessor(
                    normalization ->
                        normalization.combination(
                            combination ->
                                combination.parameters(
                                    parameters -> parameters.weights(firstWeight, secondWeight)))));
    client.searchPipeline().put(put -> put.id(name).phaseResultsProcessors(processor));
  }

  private static List<String> searchIds(OpenSearchClient client, Query query, String pipeline)
      throws IOException {
    SearchRequest request =
        SearchRequest.of(search -> search.index(INDEX).query(query).searchPipeline(pipeline));
    return client.search(request, JsonData.class).hits().hits().stream().map(Hit::id).toList();
  }
}
