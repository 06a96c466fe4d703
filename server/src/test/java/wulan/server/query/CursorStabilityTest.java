package wulan.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.api.page.PageCursor;
import wulan.server.TestCluster;

/** A cursor returns each listing once or fails, whatever happens between its pages. */
class CursorStabilityTest {
  private static final int LISTING_COUNT = 40;
  private static final int MAX_PAGE_COUNT = 12;

  /** The score falls by a float's precision in less than a millisecond. */
  private static final String CLOCK_QUERY =
      "'query': {'function_score': {'exp': {'posted': {'origin': 'now', 'scale': '1m'}}}}";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 2);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          sorted | 40 | 'sort': 'price'
          unsorted | 40 | 'query': {'match_all': {}}
          promoted | 40 | 'sort': ['price', '_id'], 'promote': {'query': {'match_all': {}}, 'positions': [0], 'every': 6}
          collapsed | 10 | 'collapse': {'field': 'seller'}
          limited | 20 | 'sort': 'price', 'collapse': {'field': 'seller', 'max_hits_per_group': 2}
          rescored | 40 | 'rescore': {'window_size': 3, 'query': {'rescore_query': {'match_all': {}}}}
          fused | 40 | 'query': {'hybrid': {'queries': [{'match_all': {}}], 'pagination_depth': 50}}, 'search_pipeline': {'phase_results_processors': [{'score-ranker-processor': {}}]}
          """)
  void showsEachListingOnceWhileShownListingsAreEdited(
      String index, int expectedCount, String search) {
    loadIndex(index, 3);

    List<String> hits =
        readAllPages(
            "/" + index + "/_search",
            search,
            page ->
                page.forEach(
                    hit ->
                        cluster.sendExpecting(
                            200, "POST", hit.replace("#", "/_update/"), "{'doc': {'views': 1}}")));

    assertThat(hits).hasSize(expectedCount).doesNotHaveDuplicates();
  }

  @Test
  void showsEachListingOnceAfterAnIndexWithTheSameIdsIsCreated() {
    loadIndex("city-b", 2);
    List<String> hits =
        readAllPages(
            "/city-*/_search",
            "'sort': 'price'",
            page -> {
              if (page.contains("/city-b#0")) {
                cluster.sendExpecting(201, "PUT", "/city-a/_doc/0", "{'price': 1}");
              }
            });

    assertThat(hits).hasSize(LISTING_COUNT + 1).doesNotHaveDuplicates();
  }

  @Test
  void refusesACursorAfterItsAliasHasMoved() {
    loadIndex("shop-1", 2);
    loadIndex("shop-2", 3);
    cluster.sendExpecting(200, "PUT", "/shop-1/_alias/shop", null);
    String cursor = readPage("/shop/_search", "'sort': 'price'", "*").get("next_cursor").asText();
    cluster.sendExpecting(
        200,
        "POST",
        "/_aliases",
        "{'actions': [{'remove': {'index': 'shop-1', 'alias': 'shop'}}, {'add': {'index': 'shop-2', 'alias': 'shop'}}]}");

    String body = "{'sort': 'price', 'cursor': '" + cursor + "'}";
    assertThat(cluster.sendExpecting(400, "POST", "/shop/_search", body).toString())
        .contains("alias has moved");
  }

  @Test
  void scoresEveryPageAtTheTimeOfTheFirst() {
    loadIndex("recent", 2);

    for (String query : List.of(CLOCK_QUERY, "'query': {'function_score': {'random_score': {}}}")) {
      assertThat(readAllPages("/recent/_search", query, _ -> {}))
          .hasSize(LISTING_COUNT)
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void scoresEverySearchOfAPointInTimeAtItsCreation() throws Exception {
    loadIndex("pinned", 2);
    String id =
        cluster
            .sendOk("POST", "/pinned/_search/point_in_time?keep_alive=5m", null)
            .get("pit_id")
            .asText();
    String body = "{%s, 'pit': {'id': '%s'}}".formatted(CLOCK_QUERY, id);
    JsonNode firstHits = cluster.sendExpecting(200, "POST", "/_search", body).get("hits");
    long firstMillis = System.currentTimeMillis();
    TestCluster.waitUntil(() -> System.currentTimeMillis() > firstMillis + 1);

    assertThat(cluster.sendExpecting(200, "POST", "/_search", body).get("hits"))
        .isEqualTo(firstHits);
  }

  @Test
  void appliesAnAliasFilterAtTheCurrentTimeDespiteAForgedCursor() {
    loadIndex("embargoed", 2);
    cluster.sendExpecting(
        200,
        "PUT",
        "/embargoed/_alias/published",
        "{'filter': {'range': {'posted': {'lt': 'now-1d'}}}}");
    long futureMillis = System.currentTimeMillis() + 10 * 86_400_000L;
    PageCursor forged =
        new PageCursor(
            0,
            PageCursor.Position.START,
            PageCursor.Position.START,
            new PageCursor.Origin(futureMillis, List.of()));

    assertThat(readPage("/published/_search", "'sort': 'price'", forged.toToken()).at("/hits/hits"))
        .isEmpty();
  }

  @Test
  void appliesAnAliasFilterToNeighborsAtTheCurrentTime() {
    cluster.sendExpecting(
        200,
        "PUT",
        "/expiring",
        "{'mappings': {'properties': {'expires': {'type': 'date'}, 'vector': {'type': 'knn_vector', 'dimension': 2}}}, 'aliases': {'active': {'filter': {'range': {'expires': {'gt': 'now'}}}}}}");
    cluster.sendExpecting(
        201, "PUT", "/expiring/_doc/expired", "{'expires': '2001-01-01', 'vector': [0, 0]}");
    cluster.sendExpecting(
        201, "PUT", "/expiring/_doc/valid", "{'expires': '2999-01-01', 'vector': [1, 0]}");
    PageCursor oldCursor =
        new PageCursor(
            0,
            PageCursor.Position.START,
            PageCursor.Position.START,
            new PageCursor.Origin(1, List.of()));

    JsonNode page =
        readPage(
            "/active/_search",
            "'query': {'knn': {'vector': {'vector': [0, 0], 'k': 100}}}",
            oldCursor.toToken());

    assertThat(page.findValuesAsText("_id")).containsExactly("valid");
  }

  @Test
  void showsAPromotedListingOnceAfterItsPromotionHasEnded() {
    loadIndex("paid", 2);

    List<String> hits =
        readAllPages(
            "/paid/_search",
            "'sort': ['price', '_id'], 'promote': {'query': {'term': {'seller': 9}}, 'sort': [{'_id': 'desc'}], 'positions': [0, 1]}",
            _ -> cluster.sendExpecting(200, "POST", "/paid/_update/9", "{'doc': {'seller': 0}}"));

    assertThat(hits).hasSize(LISTING_COUNT).doesNotHaveDuplicates();
  }

  /** Returns {@code /INDEX#ID} for each hit, and passes those of each page to {@code listener}. */
  private static List<String> readAllPages(
      String path, String search, Consumer<List<String>> listener) {
    List<String> hits = new ArrayList<>();
    String cursor = "*";
    for (int i = 0; i < MAX_PAGE_COUNT && !cursor.isEmpty(); i++) {
      JsonNode response = readPage(path, search, cursor);
      List<String> page =
          response
              .at("/hits/hits")
              .valueStream()
              .map(hit -> "/" + hit.get("_index").asText() + "#" + hit.get("_id").asText())
              .toList();
      hits.addAll(page);
      listener.accept(page);
      cursor = response.path("next_cursor").asText();
    }
    return hits;
  }

  private static JsonNode readPage(String path, String search, String cursor) {
    return cluster.sendExpecting(
        200, "POST", path, "{%s, 'size': 6, 'cursor': '%s'}".formatted(search, cursor));
  }

  /** Listing {@code i} has the price {@code i / 20} and the seller {@code i % 10}. */
  private static void loadIndex(String index, int shardCount) {
    cluster.sendExpecting(
        200,
        "PUT",
        "/" + index,
        "{'settings': {'number_of_shards': %d, 'number_of_replicas': 0}, 'mappings': {'properties': {'posted': {'type': 'date'}}}}"
            .formatted(shardCount));
    long postedMillis = System.currentTimeMillis() - 1_000;
    String bulk =
        IntStream.range(0, LISTING_COUNT)
            .mapToObj(
                i ->
                    "{'index': {'_id': '%d'}}\n{'price': %d, 'seller': %d, 'posted': %d}\n"
                        .formatted(i, i / 20, i % 10, postedMillis))
            .collect(Collectors.joining());
    JsonNode response = cluster.sendExpecting(200, "POST", "/" + index + "/_bulk", bulk);
    assertThat(response.get("errors").asBoolean()).isFalse();
  }
}
