package wulan.server.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.server.TestCluster;

/** The promises of {@code knn}, against exact search. The indices are too small to approximate. */
class VectorSearchTest {
  private static final int DIMENSION = 120;
  private static final int LISTING_COUNT = 400;

  private final Random random = new Random(1);
  private final Map<Integer, float[]> vectorsById = new HashMap<>();
  private final float[] query = createVector();
  private Path directory;
  private TestCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path temporaryDirectory) throws IOException {
    directory = temporaryDirectory;
    Files.createDirectory(directory.resolve("backups"));
    cluster =
        new TestCluster(directory, 1, "--repository-path", directory.resolve("backups").toString());
    createIndex("items");
    StringBuilder bulk = new StringBuilder();
    for (int id = 0; id < LISTING_COUNT; id++) {
      vectorsById.put(id, createVector());
      bulk.append(
          "{'index': {'_id': '%d'}}\n{'seller': %d, 'price': 5, 'v': %s}\n"
              .formatted(id, id % 20, Arrays.toString(vectorsById.get(id))));
    }
    assertThat(sendOk("POST", "/items/_bulk", bulk.toString()).get("errors").asBoolean()).isFalse();
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void followsEditsThroughReplayAndMerges() throws IOException {
    for (String maintenance : List.of("/items/_flush", "/items/_forcemerge?max_num_segments=1")) {
      List<Integer> nearestIds = findNearestIds(_ -> true);
      sendOk("DELETE", "/items/_doc/" + nearestIds.get(0), "");
      vectorsById.remove(nearestIds.get(0));
      sendOk("POST", "/items/_update/" + nearestIds.get(1), "{'doc': {'v': null}}");
      vectorsById.remove(nearestIds.get(1));
      sendOk("POST", "/items/_update/" + nearestIds.get(2), "{'doc': {'price': 7}}");
      replaceVector(nearestIds.get(3), createVector());
      assertNeighbors("items");

      cluster.stopNode(0);
      cluster.startNode(0);
      cluster.waitForGreen();
      assertNeighbors("items");
      sendOk("POST", maintenance, "");
      assertNeighbors("items");
    }
  }

  @Test
  void keepsVectorsThatTheSourceExcludesInARestoreAndAReindex() {
    assertThat(sendOk("GET", "/items/_source/1", "").has("v")).isFalse();
    sendOk("POST", "/items/_update_by_query", "{'script': 'ctx._source.price += 1'}");
    assertNeighbors("items");

    createIndex("copied");
    sendOk("POST", "/_reindex", "{'source': {'index': 'items'}, 'dest': {'index': 'copied'}}");
    assertNeighbors("copied");

    sendOk(
        "PUT",
        "/_snapshot/backups",
        "{'type': 'fs', 'settings': {'location': '%s'}}".formatted(directory.resolve("backups")));
    sendOk("PUT", "/_snapshot/backups/first?wait_for_completion=true", "{'indices': 'items'}");
    sendOk(
        "POST",
        "/_snapshot/backups/first/_restore?wait_for_completion=true",
        "{'indices': 'items', 'rename_pattern': 'items', 'rename_replacement': 'restored'}");
    cluster.waitForGreen();
    assertNeighbors("restored");
  }

  @Test
  void findsTheSameNeighborsOnARecoveredReplica() throws Exception {
    sendOk("POST", "/items/_flush", "");
    replaceVector(3, query);
    cluster.addNode();
    sendOk("PUT", "/items/_settings", "{'number_of_replicas': 1}");
    TestCluster.waitUntil(
        () -> sendOk("GET", "/_cluster/health", "").get("active_shards").asInt() == 6);

    assertHits(searchIndex("items/_search?preference=_replica", formatKnn("")), _ -> true);
  }

  @Test
  void appliesAnAliasFilterBeforeItSelectsNeighbors() {
    sendOk("PUT", "/items/_alias/shop", "{'filter': {'term': {'seller': 4}}}");
    JsonNode response = searchIndex("shop/_search?explain=true", formatKnn(", '_name': 'near'"));

    assertHits(response, id -> id % 20 == 4);
    for (JsonNode hit : response.at("/hits/hits")) {
      assertThat(hit.at("/matched_queries/0").asText()).isEqualTo("near");
      assertThat(hit.at("/_explanation/value")).isEqualTo(hit.get("_score"));
    }
    assertRefused("PUT", "/items/_alias/near", "{'filter': %s}".formatted(formatKnn("")), "[knn]");
  }

  @Test
  void deletesEachShardsNeighborsByQuery() {
    String knn = "{'knn': {'v': {'k': 1, 'vector': %s}}}".formatted(Arrays.toString(query));
    JsonNode expected = searchIndex("items/_search", knn);
    JsonNode response = sendOk("POST", "/items/_delete_by_query", "{'query': %s}".formatted(knn));

    assertThat(response.get("deleted").asInt()).isEqualTo(3);
    expected.findValuesAsText("_id").forEach(id -> vectorsById.remove(Integer.valueOf(id)));
    assertNeighbors("items");
  }

  @Test
  void refusesASecondVectorAndOneThatCouldOverflow() {
    sendOk(
        "PUT",
        "/photos",
        "{'mappings': {'properties': {'photo.v': {'type': 'knn_vector', 'dimension': 1}}}}");

    assertRefused("PUT", "/photos/_doc/1", "{'photo': [{'v': [1]}, {'v': [2]}]}", "only one value");
    assertRefused("PUT", "/photos/_doc/1", "{'photo': {'v': [1e30]}}", "must be at most");
    assertRefused("PUT", "/photos/_doc/1", "{'photo': {'v': [[1]]}}", "finite float");
    assertRefused("POST", "/items/_update/1", "{'doc': {'v': [1]}}", "dimension mismatch");
  }

  private void createIndex(String name) {
    sendOk(
        "PUT",
        "/" + name,
        """
        {'settings': {'number_of_shards': 3, 'number_of_replicas': 0},
         'mappings': {'_source': {'excludes': ['v']},
                      'properties': {'v': {'type': 'knn_vector', 'dimension': %d}}}}"""
            .formatted(DIMENSION));
  }

  private float[] createVector() {
    float[] vector = new float[DIMENSION];
    for (int i = 0; i < DIMENSION; i++) {
      vector[i] = (float) random.nextGaussian();
    }
    return vector;
  }

  private void replaceVector(int id, float[] vector) {
    vectorsById.put(id, vector);
    sendOk("POST", "/items/_update/" + id, "{'doc': {'v': %s}}".formatted(Arrays.toString(vector)));
  }

  private void assertNeighbors(String index) {
    String filter = "{'range': {'seller': {'lt': 2}}}";
    assertHits(searchIndex(index + "/_search", formatKnn("")), _ -> true);
    assertHits(
        searchIndex(index + "/_search", formatKnn(", 'filter': " + filter)), id -> id % 20 < 2);
    String exactQuery =
        """
        {'script_score': {'query': %s, 'script': {'lang': 'knn', 'source': 'knn_score',
         'params': {'field': 'v', 'space_type': 'l2', 'query_value': %s}}}}"""
            .formatted(filter, Arrays.toString(query));
    assertHits(searchIndex(index + "/_search", exactQuery), id -> id % 20 < 2);
  }

  private void assertHits(JsonNode response, IntPredicate filter) {
    assertThat(response.findValuesAsText("_id").stream().map(Integer::valueOf))
        .containsExactlyElementsOf(findNearestIds(filter));
    for (JsonNode hit : response.at("/hits/hits")) {
      assertThat(hit.get("_score").asDouble())
          .isCloseTo(1 / (1 + computeSquaredDistance(hit.get("_id").asInt())), within(1e-7));
    }
  }

  private List<Integer> findNearestIds(IntPredicate filter) {
    return vectorsById.keySet().stream()
        .filter(filter::test)
        .sorted(Comparator.comparingDouble(this::computeSquaredDistance))
        .limit(10)
        .toList();
  }

  private double computeSquaredDistance(int id) {
    double sum = 0;
    for (int i = 0; i < DIMENSION; i++) {
      sum += Math.pow(vectorsById.get(id)[i] - query[i], 2);
    }
    return sum;
  }

  private String formatKnn(String options) {
    return "{'knn': {'v': {'k': 10, 'vector': %s%s}}}".formatted(Arrays.toString(query), options);
  }

  private JsonNode searchIndex(String path, String queryJson) {
    return sendOk("POST", "/" + path, "{'query': %s}".formatted(queryJson));
  }

  private JsonNode sendOk(String method, String path, String body) {
    return cluster.sendOk(method, path, body.replace('\'', '"'));
  }

  private void assertRefused(String method, String path, String body, String expectedText) {
    assertThat(cluster.sendExpecting(400, method, path, body.replace('\'', '"')).toString())
        .contains(expectedText);
  }
}
