package wulan.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import wulan.runtime.Json;
import wulan.server.TestCluster;

/** Random composed pages on several nodes equal the list that {@link PageModel} computes. */
class ResultPageModelTest {
  /** A node with at most a fifth of the shards ranks only its share of the hits. */
  private static final int NODE_COUNT = 4;

  private static final int SHARD_COUNT = 6;
  private static final int DOCUMENT_COUNT = 400;
  private static final int MAX_PAGE_COUNT = 8;
  private static final List<String> WORDS = List.of("bike", "red", "sofa", "old", "lamp");
  private static final String RANK_FUSION =
      "{'phase_results_processors': [{'score-ranker-processor': {}}]}";

  private static TestCluster cluster;
  private static List<JsonNode> shardHits;
  private static PageModel model;

  @BeforeAll
  static void loadIndex(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, NODE_COUNT);
    Random random = new Random(1);
    List<ObjectNode> documents = new ArrayList<>();
    for (int i = 0; i < DOCUMENT_COUNT; i++) {
      // One seller has a third of the listings and the best quality, and some listings have none.
      int seller = random.nextInt(3) == 0 ? 0 : random.nextInt(60);
      documents.add(
          Json.createObject()
              .put("id", "d" + i)
              .put("seller", seller == 1 ? null : "s" + seller)
              .put(
                  "title",
                  selectElement(random, WORDS)
                      + (" " + selectElement(random, WORDS)).repeat(random.nextInt(3)))
              .put("quality", 1 + random.nextInt(4) + (seller == 0 ? 2 : 0))
              .put("price", random.nextInt(25))
              .put("paid", random.nextInt(5) == 0));
    }
    new SearchServer(cluster.getUri(0))
        .loadIndex(
            "listings",
            parseJson(
                    """
                    {'settings': {'number_of_shards': %d, 'number_of_replicas': 0},
                     'mappings': {'properties': {'id': {'type': 'keyword'}, 'seller': {'type': 'keyword'}}}}"""
                        .formatted(SHARD_COUNT))
                .toString(),
            documents);
    shardHits =
        IntStream.range(0, SHARD_COUNT)
            .mapToObj(shard -> "/listings/_search?size=1000&preference=_shards:" + shard)
            .map(path -> cluster.sendOk("GET", path, "").at("/hits/hits"))
            .toList();
    model = new PageModel(shardHits, body -> sendSearch(0, body));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("wulan.pages.seeds", 120));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void pagesEqualTheModel(int seed) {
    Random random = new Random(new Random(seed).nextLong());
    ObjectNode body = createBody(random);
    List<PageModel.Entry> expected = model.listEntries(body);

    ObjectNode cursorBody = body.deepCopy().put("cursor", "*");
    for (int page = 0, offset = 0; page < MAX_PAGE_COUNT; page++) {
      int size = 1 + random.nextInt(30);
      JsonNode response = checkPage(random, cursorBody.put("size", size), expected, offset);
      offset += size;
      assertThat(response.has("next_cursor")).isEqualTo(offset <= expected.size());
      if (offset > expected.size()) {
        break;
      }
      cursorBody.set("cursor", response.get("next_cursor"));
    }

    if (body.has("collapse") || body.has("promote") || body.get("query").has("hybrid")) {
      for (int from : List.of(0, random.nextInt(expected.size() + 1))) {
        checkPage(random, body.deepCopy().put("from", from).put("size", 12), expected, from);
      }
    }

    if (body.path("sort").size() == 2
        && !body.has("promote")
        && (!body.has("collapse") || body.at("/sort/0").asText().equals("_score"))) {
      ObjectNode afterBody = body.deepCopy().put("size", 7);
      for (int offset = 0; offset < Math.min(expected.size(), 15 * 7); offset += 7) {
        JsonNode hits = checkPage(random, afterBody, expected, offset).at("/hits/hits");
        afterBody.set("search_after", hits.get(hits.size() - 1).get("sort"));
      }
    }
  }

  /** The best hits are all on one shard, whose node has first ranked only its share of them. */
  @Test
  void queriesANodeAgainThatHasTheWholePage() {
    for (JsonNode hits : shardHits) {
      String ids = Json.MAPPER.valueToTree(hits.findValuesAsText("_id")).toString();
      String query =
          "{'bool': {'must': {'match_all': {}}, 'should': {'ids': {'values': %s}}}}".formatted(ids);
      for (String text :
          List.of(
              query, "{'hybrid': {'queries': [%s], 'pagination_depth': 40}}".formatted(query))) {
        ObjectNode body =
            (ObjectNode) parseJson("{'query': %s, 'size': 40, 'cursor': '*'}".formatted(text));
        checkPage(new Random(0), body, model.listEntries(body), 0);
      }
    }
  }

  /** Also checks that the total and the facets are those of the plain query. */
  private static JsonNode checkPage(
      Random random, ObjectNode body, List<PageModel.Entry> expected, int offset) {
    JsonNode response = sendSearch(random.nextInt(NODE_COUNT), body);
    List<PageModel.Entry> page =
        expected.stream().skip(offset).limit(body.get("size").asInt()).toList();
    JsonNode hits = response.at("/hits/hits");
    assertThat(
            hits.valueStream().map(hit -> hit.at("/_source/id").asText() + hit.path("_promoted")))
        .as("%s at %d", body, offset)
        .containsExactlyElementsOf(
            page.stream().map(entry -> entry.id() + (entry.isPromoted() ? "true" : "")).toList());
    for (int i = 0; i < page.size(); i++) {
      if (!hits.get(i).get("_score").isNull()) {
        assertThat(hits.get(i).get("_score").floatValue())
            .as("%s", body)
            .isEqualTo(page.get(i).score());
      }
    }
    ObjectNode plain = body.deepCopy().retain("query", "post_filter", "min_score", "aggs");
    if (body.get("query").has("hybrid")) {
      plain.putObject("query").putObject("bool").set("should", body.at("/query/hybrid/queries"));
    }
    JsonNode plainResponse = sendSearch(0, plain);
    assertThat(response.at("/hits/total")).isEqualTo(plainResponse.at("/hits/total"));
    assertThat(response.path("aggregations")).isEqualTo(plainResponse.path("aggregations"));
    return response;
  }

  private static ObjectNode createBody(Random random) {
    List<String> parts = new ArrayList<>();
    boolean isHybrid = random.nextInt(4) == 0;
    if (isHybrid) {
      parts.add(
          "'query': {'hybrid': {'queries': [%s, %s], 'pagination_depth': %d}}"
              .formatted(createQuery(random), createQuery(random), 5 + random.nextInt(80)));
      addSometimes(random, parts, 2, "'search_pipeline': " + RANK_FUSION);
    } else {
      parts.add("'query': " + createQuery(random));
      addSometimes(random, parts, 5, "'min_score': " + (random.nextBoolean() ? 0.4 : 2));
    }
    if (random.nextBoolean()) {
      parts.add(
          "'rescore': [%s%s]"
              .formatted(
                  createStage(random), random.nextInt(3) == 0 ? ", " + createStage(random) : ""));
    } else if (!isHybrid && random.nextInt(4) > 0) {
      parts.add(
          "'sort': "
              + selectElement(random, List.of("['_score', 'id']", "['price', 'id']", "['price']")));
    }
    if (random.nextInt(4) > 0) {
      parts.add(
          "'collapse': {'field': 'seller', 'max_hits_per_group': %d}"
              .formatted(1 + random.nextInt(3)));
    }
    addSometimes(
        random,
        parts,
        2,
        "'promote': {'query': {'bool': {'must': %s, 'filter': %s}}, 'positions': [%d, %d]%s%s}"
            .formatted(
                createQuery(random),
                random.nextInt(3) == 0 ? "[]" : "{'term': {'paid': true}}",
                random.nextInt(8),
                random.nextInt(8),
                random.nextInt(3) == 0 ? "" : ", 'every': " + (8 + random.nextInt(5)),
                random.nextInt(3) == 0 ? ", 'sort': ['price']" : ""));
    addSometimes(random, parts, 4, "'post_filter': {'range': {'price': {'lt': 15}}}");
    addSometimes(
        random, parts, 3, "'aggs': {'sellers': {'terms': {'field': 'seller', 'size': 3}}}");
    return (ObjectNode) parseJson("{" + String.join(", ", parts) + "}");
  }

  private static String createQuery(Random random) {
    String match =
        "{'match': {'title': '%s %s'}}"
            .formatted(selectElement(random, WORDS), selectElement(random, WORDS));
    return switch (random.nextInt(4)) {
      case 0 -> "{'constant_score': {'filter': %s, 'boost': 2}}".formatted(match);
      case 1 ->
          "{'function_score': {'query': %s, 'field_value_factor': {'field': 'quality'}, 'boost_mode': 'replace'}}"
              .formatted(match);
      default -> match;
    };
  }

  private static String createStage(Random random) {
    return "{'window_size': %d, 'query': {'rescore_query': %s, 'query_weight': %s, 'score_mode': '%s'}}"
        .formatted(
            selectElement(random, List.of(1, 3, 10, 100)),
            createQuery(random),
            selectElement(random, List.of(1, 1, 0.7, 0)),
            selectElement(random, List.of("total", "multiply")));
  }

  private static void addSometimes(Random random, List<String> parts, int interval, String part) {
    if (random.nextInt(interval) == 0) {
      parts.add(part);
    }
  }

  private static <T> T selectElement(Random random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static JsonNode parseJson(String text) {
    return Json.parseJson(text.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
  }

  private static JsonNode sendSearch(int nodeIndex, JsonNode body) {
    return cluster.sendOk(
        nodeIndex, "POST", "/listings/_search?allow_partial_search_results=false", body.toString());
  }
}
