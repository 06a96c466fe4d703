package wulan.server.query;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.runtime.Json;
import wulan.server.TestCluster;

/** Scores depend only on a shard's live documents, whatever its segments and deletions are. */
class LiveStatisticsTest {
  private static final String DEFINITION =
      """
      {"settings": {"number_of_shards": 1, "number_of_replicas": 0},
       "mappings": {"properties": {
         "title": {"type": "text"}, "body": {"type": "text"}, "note": {"type": "text"},
         "plain": {"type": "text", "norms": false}, "tags": {"type": "keyword"},
         "code": {"type": "keyword"},
         "offers": {"type": "nested", "properties": {"text": {"type": "text"}}}}}}""";
  private static final String SEARCHES =
      """
      'query': {'match': {'title': 'word1 word7 word40 word150'}}
      'query': {'match': {'body': 'word1 word7 word40 word150'}}
      'query': {'match': {'plain': 'word1 word7'}}
      'query': {'term': {'tags': 'word1'}}
      'query': {'term': {'id.keyword': 'd3'}}
      'query': {'match_phrase': {'body': 'word1 word2'}}
      'query': {'match_phrase': {'body': {'query': 'word1 word9', 'slop': 3}}}
      'query': {'match_phrase_prefix': {'title': {'query': 'word1 word1', 'max_expansions': 9}}}
      'query': {'match_phrase_prefix': {'title': {'query': 'word20', 'max_expansions': 4}}}
      'query': {'match_bool_prefix': {'title': 'word2 word1'}}
      'query': {'match': {'title': {'query': 'word123 wrod5', 'fuzziness': 2, 'max_expansions': 8}}}
      'query': {'prefix': {'title': {'value': 'word1', 'rewrite': 'top_terms_9'}}}
      'query': {'wildcard': {'title': {'value': '*d12*', 'rewrite': 'scoring_boolean'}}}
      'query': {'multi_match': {'query': 'word2 word90', 'fields': ['title', 'body', 'note']}}
      'query': {'multi_match': {'query': 'word2 word90', 'fields': ['title', 'body', 'note'], 'type': 'cross_fields'}}
      'query': {'more_like_this': {'fields': ['body'], 'like': 'word50 word51 word52 word53 word54', 'min_term_freq': 1, 'max_query_terms': 2}}
      'query': {'nested': {'path': 'offers', 'query': {'match': {'offers.text': 'word1 word5'}}}}
      'query': {'exists': {'field': 'note'}}
      'query': {'bool': {'must': {'exists': {'field': 'tags'}}, 'should': {'match': {'note': 'word2'}}}}
      'query': {'query_string': {'query': 'title:word1* OR body:(word2 AND word33~1) OR tags:[word1 TO word3]'}}
      'query': {'match': {'body': 'word1'}}, 'explain': true
      'query': {'match': {'body': 'word1'}}, 'collapse': {'field': 'code'}
      'sort': ['code']
      'sort': [{'code': 'desc'}], 'search_after': ['5'], 'track_total_hits': false
      'sort': ['code'], 'search_after': ['5'], 'query': {'match_phrase': {'body': {'query': 'word1 word2', 'slop': 9}}}, 'track_scores': true
      'sort': [{'tags': {'order': 'desc', 'missing': '_first'}}, '_score'], 'query': {'match': {'body': 'word1'}}
      'rescore': {'window_size': 500, 'query': {'rescore_query': {'multi_match': {'query': 'word3', 'fields': ['body', 'note', 'tags']}}}}
      """;

  private static TestCluster cluster;
  private static SearchServer server;

  private final Random random = new Random(1);

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 1);
    server = new SearchServer(cluster.getUri(0));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void keepsScoresAcrossAFlushWithoutAWrite() {
    server.loadIndex(
        "titles", DEFINITION, List.of(createListing("1", "sepeda"), createListing("2", "sepeda")));
    cluster.sendOk("PUT", "/titles/_doc/2", createListing("2", "mobil").toString());
    String search = "'query': {'match': {'title': 'sepeda'}}";
    List<String> expected = listHits("/titles/_search", search);
    cluster.sendOk("POST", "/titles/_flush", null);
    cluster.sendOk("POST", "/titles/_refresh", null);
    assertThat(listHits("/titles/_search", search)).hasSize(1).isEqualTo(expected);
  }

  @Test
  void scoresAnEditedIndexLikeANewIndexOfItsLiveDocuments() {
    Map<String, ObjectNode> liveDocuments = new LinkedHashMap<>();
    for (int number = 0; number < 300; number++) {
      ObjectNode listing = createRandomListing("d" + number);
      // The first round removes the only document with this field.
      liveDocuments.put("d" + number, number == 0 ? listing.put("note", "word2 word3") : listing);
    }
    server.loadIndex("edited", DEFINITION, List.copyOf(liveDocuments.values()));
    cluster.sendOk("POST", "/edited/_flush", null);
    for (String action :
        List.of("_refresh", "_flush", "_flush", "_forcemerge?max_num_segments=1")) {
      StringBuilder bulk = new StringBuilder();
      for (int edit = 0; edit < 40; edit++) {
        String id = "d" + (edit % 2 == 0 ? edit % 10 : random.nextInt(300));
        liveDocuments.remove(id);
        if (random.nextInt(4) == 0) {
          bulk.append("{'delete': {'_id': '%s'}}\n".formatted(id));
        } else {
          ObjectNode listing = createRandomListing(id);
          liveDocuments.put(id, listing);
          bulk.append("{'index': {'_id': '%s'}}\n%s\n".formatted(id, listing));
        }
      }
      server.loadIndex("reference", DEFINITION, List.copyOf(liveDocuments.values()));
      cluster.sendExpecting(200, "POST", "/edited/_bulk", bulk.toString());
      assertEqualHits();
      cluster.sendOk("POST", "/edited/" + action, null);
      cluster.sendOk("POST", "/edited/_refresh", null);
      assertEqualHits();
    }
  }

  @Test
  void keepsTheScoresOfAPointInTimeAfterSearchesOfLaterDeletions() {
    List<ObjectNode> listings =
        Stream.iterate(0, number -> number + 1)
            .limit(50)
            .map(number -> createRandomListing("d" + number).put("body", createText(400)))
            .toList();
    server.loadIndex("pinned", DEFINITION, listings);
    cluster.sendOk("POST", "/pinned/_flush", null);
    cluster.sendOk("DELETE", "/pinned/_doc/d0", null);
    String textSearch = "'query': {'match': {'body': 'word1'}}";
    List<String> expected = listHits("/pinned/_search", textSearch);
    String pit =
        ", 'pit': {'id': %s}"
            .formatted(
                cluster
                    .sendOk("POST", "/pinned/_search/point_in_time?keep_alive=5m", null)
                    .path("pit_id"));
    cluster.sendOk("DELETE", "/pinned/_doc/d7", null);
    String randomSearch =
        "'query': {'function_score': {'random_score': {'seed': 1, 'field': '_id'}}}";
    assertThat(listHits("/pinned/_search", textSearch)).isNotEqualTo(expected);
    assertThat(listHits("/pinned/_search?size=50", randomSearch)).hasSize(48);

    assertThat(listHits("/_search", textSearch + pit)).isEqualTo(expected);
    assertThat(listHits("/_search?size=50", randomSearch + pit))
        .hasSize(49)
        .map(hit -> hit.substring(hit.indexOf('=')))
        .doesNotHaveDuplicates();
  }

  private static void assertEqualHits() {
    for (String search : SEARCHES.lines().toList()) {
      for (String parameters : List.of("size=5", "size=300", "search_type=dfs_query_then_fetch")) {
        assertThat(listHits("/edited/_search?" + parameters, search))
            .as("%s with %s", search, parameters)
            .isEqualTo(listHits("/reference/_search?" + parameters, search));
      }
    }
  }

  /** Returns each hit as {@code ID=score}. */
  private static List<String> listHits(String path, String search) {
    List<String> hits = new ArrayList<>();
    String body = "{'_source': false, " + search + "}";
    for (JsonNode hit : cluster.sendExpecting(200, "POST", path, body).at("/hits/hits")) {
      hits.add(hit.path("_id").asText() + "=" + hit.path("_score"));
    }
    return hits;
  }

  private ObjectNode createRandomListing(String id) {
    ObjectNode listing = createListing(id, createText(8)).put("plain", createText(9));
    listing.put("code", Integer.toString(random.nextInt(1_000_000)));
    if (random.nextInt(5) > 0) {
      listing.put("body", random.nextInt(9) == 0 ? "" : createText(400));
    }
    for (int count = random.nextInt(4); count > 0; count--) {
      listing.withArray("tags").add(createText(1));
      listing.withArray("offers").addObject().put("text", createText(6));
    }
    return listing;
  }

  /** Returns 1 to {@code maxWordCount} words, of which those with low numbers are frequent. */
  private String createText(int maxWordCount) {
    return Stream.generate(() -> "word" + (int) Math.pow(400, random.nextDouble()))
        .limit(1 + random.nextLong(maxWordCount))
        .collect(joining(" "));
  }

  private static ObjectNode createListing(String id, String title) {
    return Json.createObject().put("id", id).put("title", title);
  }
}
