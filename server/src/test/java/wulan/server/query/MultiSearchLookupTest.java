package wulan.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.server.TestCluster;

/**
 * The document lookups and failures of one search of an {@code _msearch} do not affect the other
 * searches.
 */
class MultiSearchLookupTest {
  private static final String HEADER = "{'index':'listings'}";
  private static final String SIMILAR_LISTINGS =
      "{'query':{'more_like_this':{'fields':['title'],'like':[{'_id':'1'}],'min_term_freq':1,'min_doc_freq':1}}}";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 1);
    sendJson("PUT", "/listings/_doc/1", "{'title':'sepeda','seller':{'city':'bogor'}}");
    sendJson("PUT", "/listings/_doc/2", "{'title':'sepeda'}");
    sendJson("PUT", "/drafts/_doc/1", "{'title':'kursi'}");
    sendJson("PUT", "/drafts/_doc/3", "{'title':'kursi'}");
    sendJson("PUT", "/drafts/_doc/4", "{'title':'sepeda'}");
    sendJson("PUT", "/sales/_doc/5", "{'title':'sepeda'}");
    sendJson("PUT", "/sales/_doc/6", "{'title':'meja'}");
    sendJson("PUT", "/listings,drafts,sales/_alias/offers", "");
    sendJson("POST", "/offers/_refresh", "");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void failsOnlyTheSearchWhoseLookupFails() {
    assertThat(
            runSearches(
                "/_msearch",
                HEADER,
                createLookup("missing", "title"),
                HEADER,
                createLookup("listings", "title"),
                HEADER,
                createLookup("listings", "seller"),
                HEADER,
                "{}"))
        .containsExactly("index_not_found_exception", "2 hits", "parsing_exception", "2 hits");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'sort':['title.keyword'],'search_after':['a',1]}",
        "{'sort':['title.keyword'],'search_after':['a'],'from':1}",
        "{'search_after':['a']}",
        "{'sort':['id'],'search_after':[1],'collapse':{'field':'title.keyword'}}",
        "{'sort':['title.keyword'],'rescore':{'query':{'rescore_query':{'match_all':{}}}}}",
        "{'track_total_hits':-2}",
        "{'aggs':{'a':{'composite':{'sources':[{'t':{'terms':{'field':'title.keyword'}}}],'after':{'u':'a'}}}}}"
      })
  void failsOnlyTheSearchWhoseOptionsConflict(String body) {
    assertThat(runSearches("/_msearch", HEADER, body, HEADER, "{}"))
        .containsExactly("search_phase_execution_exception", "2 hits");
  }

  /** OpenSearch 3.5 detects each of these errors on its shards. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'aggs':{'a':{'terms':{'field':'title.keyword','order':{'missing':'asc'}}}}}",
        "{'aggs':{'a':{'range':{'field':'price','ranges':[]}}}}",
        "{'aggs':{'a':{'composite':{'size':-1,'sources':[{'t':{'terms':{'field':'title.keyword'}}}]}}}}",
        "{'highlight':{'type':'other','fields':{'title':{}}}}",
        "{'highlight':{'type':'plain','fragmenter':'other','fields':{'title':{}}}}",
        "{'_source':true,'stored_fields':'_none_'}",
        "{'collapse':{}}",
        "{'sort':[-1]}",
        "{'query':{'bool':{'should':{'range':{'price':{'gte':[]}}}}}}",
        "{'query':{'dis_max':{'queries':[{'match_all':{}}],'tie_breaker':-1}}}",
        "{'query':{'function_score':{'gauss':{'price':{'origin':1,'scale':1,'other':1}}}}}",
        "{'query':{'range':{'price':{'gte':{'unknown query [':1}}}}}"
      })
  void failsOnlyTheSearchWithAnInvalidValue(String body) {
    assertThat(runSearches("/_msearch", HEADER, "{}", HEADER, body, HEADER, "{}"))
        .map(outcome -> outcome.endsWith("_exception") ? "failure" : outcome)
        .containsExactly("2 hits", "failure", "2 hits");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'query':",
        "{'other':1}",
        "{'query':{'other':{}}}",
        "{'query':{'bool':{'must':{'match':{'title':{'query':'a','other':1}}}}}}",
        "{'aggs':{'a':{'other':{}}}}",
        "{'sort':['_shard_doc']}",
        "{'track_total_hits':10}"
      })
  void failsTheWholeRequestForAnErrorOfTheCallingProgram(String body) {
    String lines = String.join("\n", HEADER, "{}", HEADER, body, "").replace('\'', '"');

    assertThat(cluster.sendRequest("POST", "/_msearch?rest_total_hits_as_int", lines).status())
        .isEqualTo(400);
  }

  @Test
  void readsALikedDocumentFromTheIndexOfItsSearch() {
    assertThat(runSearches("/listings/_msearch", "{}", SIMILAR_LISTINGS)).containsExactly("1 hits");
    assertThat(runSearches("/missing/_msearch", "{}", SIMILAR_LISTINGS, HEADER, SIMILAR_LISTINGS))
        .containsExactly("index_not_found_exception", "1 hits");
    assertThat(runSearches("/_msearch", "{}", SIMILAR_LISTINGS, HEADER, SIMILAR_LISTINGS))
        .containsExactly("2 hits", "1 hits");
    assertThat(runSearches("/_msearch", "{}", SIMILAR_LISTINGS, HEADER, "{}"))
        .containsExactly("2 hits", "2 hits");
    assertThat(
            runSearches(
                "/_msearch",
                "{'index':['listings','drafts']}",
                SIMILAR_LISTINGS,
                "{'index':['listings','missing']}",
                SIMILAR_LISTINGS,
                "{'index':'missing*'}",
                SIMILAR_LISTINGS))
        .containsExactly("2 hits", "index_not_found_exception", "0 hits");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"listings,drafts,sales|2 3 6", "offers|2 3 6", "_all|2 3 6", "list*|2"})
  void comparesEachIndexWithItsOwnLikedDocument(String expression, String expectedIds) {
    JsonNode response =
        sendJson(
            "POST",
            "/" + expression + "/_search",
            SIMILAR_LISTINGS.replace("'like':[", "'like':['meja',"));

    assertThat(response.at("/hits/hits").findValuesAsText("_id"))
        .containsExactlyInAnyOrder(expectedIds.split(" "));
  }

  @Test
  void failsOnlyTheSearchWhoseLikedItemIsMalformed() {
    String id =
        sendJson("POST", "/listings/_search/point_in_time?keep_alive=10m", "")
            .required("pit_id")
            .asText();
    String body = "{'pit':{'id':'" + id + "'}," + SIMILAR_LISTINGS.substring(1);

    assertThat(runSearches("/_msearch", "{}", body, HEADER, SIMILAR_LISTINGS))
        .containsExactly("parsing_exception", "1 hits");
    assertThat(runSearches("/_msearch", "{}", body, HEADER, "{}"))
        .containsExactly("parsing_exception", "2 hits");
  }

  @Test
  void readsALikedDocumentWithTheRoutingOfEachSelectedAlias() {
    sendJson(
        "PUT",
        "/shops",
        "{'settings':{'number_of_shards':4},'mappings':{'_routing':{'required':true}},'aliases':{'shop-a':{'routing':'a'},'shop-b':{'routing':'b'}}}");
    try {
      sendJson("PUT", "/shop-a/_doc/1", "{'title':'sepeda'}");
      sendJson("PUT", "/shop-a/_doc/2?refresh", "{'title':'sepeda'}");

      assertThat(
              runSearches(
                  "/_msearch",
                  "{'index':'shop-a'}",
                  SIMILAR_LISTINGS,
                  "{'index':'shop-a*'}",
                  SIMILAR_LISTINGS,
                  "{'index':'shop-a,shop-b'}",
                  SIMILAR_LISTINGS,
                  "{'index':'shop-a,listings'}",
                  SIMILAR_LISTINGS))
          .containsExactly("1 hits", "1 hits", "1 hits", "2 hits");
    } finally {
      sendJson("DELETE", "/shops", "");
    }
  }

  @Test
  void readsNoLookupFromAFieldOrMetaKeyNamedWrapper() {
    String lookup = "{'terms':{'title':{'index':'listings','id':'1','path':'title'}}}";
    String text =
        Base64.getEncoder()
            .encodeToString(lookup.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    String wrapper = "{'wrapper':{'query':'" + text + "'}}";
    sendJson("PUT", "/packages/_doc/1?refresh", "{'wrapper':'" + text + "'}");
    try {
      JsonNode response =
          sendJson(
              "POST",
              "/packages/_search",
              "{'query':{'match':%s},'aggs':{'all':{'global':{},'meta':%s}}}"
                  .formatted(wrapper, wrapper));

      assertThat(response.at("/hits/total/value").asInt()).isOne();
      assertThat(response.at("/aggregations/all/meta/wrapper/query").asText()).isEqualTo(text);
    } finally {
      sendJson("DELETE", "/packages", "");
    }
  }

  private static String createLookup(String index, String path) {
    return "{'query':{'terms':{'title':{'index':'%s','id':'1','path':'%s'}}}}"
        .formatted(index, path);
  }

  /** Returns the error type or the hit count of each search. */
  private static List<String> runSearches(String path, String... lines) {
    return sendJson("POST", path, String.join("\n", lines) + "\n")
        .path("responses")
        .valueStream()
        .map(
            response ->
                response.has("error")
                    ? response.at("/error/type").asText()
                    : response.at("/hits/total/value") + " hits")
        .toList();
  }

  private static JsonNode sendJson(String method, String path, String body) {
    return cluster.sendOk(method, path, body.replace('\'', '"'));
  }
}
