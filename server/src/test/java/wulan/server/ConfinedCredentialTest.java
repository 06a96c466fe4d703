package wulan.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.page.PageCursor;
import wulan.server.launcher.NodeClient;

/**
 * A credential for a filtered alias reveals nothing about the documents that the filter excludes.
 */
class ConfinedCredentialTest extends SecureClusterFixture {
  @Test
  void scoresSearchesOfConfinedKeyByItsOwnDocuments() throws Exception {
    startCluster(2);
    sendRequest(
        adminCredential,
        "PUT",
        "/listings",
        """
        {"settings": {"number_of_shards": 1}, "aliases": {"seller-1": {"filter": {"term": {"seller": "own"}}}}}""");
    for (String id : List.of("1", "2")) {
      sendRequest(
          adminCredential,
          "PUT",
          "/listings/_doc/" + id,
          "{\"seller\":\"own\",\"title\":\"meja\"}");
    }
    String key = createCredential("seller", "{\"read\":[\"seller-1\"]}");
    List<String> expectedScores = readScores(key);
    assertThat(readScores(adminCredential)).isEqualTo(expectedScores);

    sendRequest(
        adminCredential,
        "PUT",
        "/listings/_doc/3",
        "{\"seller\":\"other\",\"title\":\"meja jati\"}");

    assertThat(readScores(key)).isEqualTo(expectedScores);
    assertThat(readScores(adminCredential)).doesNotContainAnyElementsOf(expectedScores);
  }

  @Test
  void scriptsOfConfinedKeyRevealNoOtherDocument() throws Exception {
    startCluster(1);
    sendRequest(
        adminCredential,
        "PUT",
        "/listings",
        """
        {"settings": {"number_of_shards": 1}, "aliases": {"seller-1": {"filter": {"wildcard": {"seller": "ow*"}}}}}""");
    for (String source :
        List.of("{\"seller\":\"other\",\"price\":777}", "{\"seller\":\"own\",\"price\":1}")) {
      sendRequest(adminCredential, "POST", "/listings/_doc?refresh=true", source);
    }
    String key = createCredential("seller", "{\"read\":[\"seller-1\"]}");
    String check = "if (doc.price.value > 1) { throw new Exception('' + doc.price.value) } ";

    for (String template :
        List.of(
            "{'query':{'script':{'script':'%strue'}}}",
            "{'query':{'bool':{'must_not':{'script':{'script':'%sfalse'}}}}}",
            "{'query':{'script_score':{'query':{'match_all':{}},'script':'%s1'}}}",
            "{'aggs':{'g':{'global':{},'aggs':{'s':{'sum':{'script':'%s1'}}}}}}")) {
      String body = template.replace('\'', '"').formatted(check);
      assertThat(sendRequest(adminCredential, "POST", "/listings/_search", body).body().toString())
          .contains("777");
      JsonNode response = sendRequest(key, "POST", "/seller-1/_search", body).body();
      assertThat(response.at("/hits/total/value").asInt()).as("%s", response).isOne();
    }
  }

  /** The script ends only on the client's own bid, and a failure on another would be ignored. */
  @Test
  void runsNoScriptOfConfinedKeyOnAnotherDocument() throws Exception {
    startCluster(1);
    sendRequest(
        adminCredential,
        "PUT",
        "/listings",
        """
        {"settings": {"number_of_shards": 1}, "mappings": {"properties": {"bids": {"type": "nested"}}},
         "aliases": {"seller-1": {"filter": {"term": {"seller": "own"}}}}}""");
    String otherBids = String.join(",", Collections.nCopies(2000, "{'amount':777}"));
    for (String source :
        List.of(
            "{'seller':'other','bids':[" + otherBids + "]}",
            "{'seller':'own','bids':[{'amount':1}]}")) {
      sendRequest(
          adminCredential, "POST", "/listings/_doc?refresh=true", source.replace('\'', '"'));
    }
    String key = createCredential("seller", "{\"read\":[\"seller-1\"]}");
    String body =
        """
        {"timeout": "20s", "sort": {"bids.amount": {"nested": {"path": "bids", "filter": {"script": {
          "script": "while (doc['bids.amount'].value > 1) {} true"}}}}}}""";

    JsonNode response = sendRequest(key, "POST", "/seller-1/_search", body).body();

    assertThat(response.required("timed_out").asBoolean()).isFalse();
    assertThat(response.at("/hits/hits/0/sort/0").asInt()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"PUT", "DELETE"})
  void endsAReindexWhoseSourceAliasIsFilteredOrRemoved(String method) throws Exception {
    startCluster(1);
    sendRequest(
        adminCredential,
        "PUT",
        "/listings",
        "{\"settings\":{\"number_of_shards\":1},\"aliases\":{\"partner\":{}}}");
    for (int id = 0; id < 4; id++) {
      sendRequest(adminCredential, "PUT", "/listings/_doc/" + id, "{\"seller\":\"other\"}");
    }
    List<String> tasks = new ArrayList<>();
    for (String grant : List.of("partner", "*")) {
      String name = "export-" + tasks.size();
      String key =
          createCredential(name, "{\"read\":[\"%s\"],\"write\":[\"%s\"]}".formatted(grant, name));
      String body =
          "{\"source\":{\"index\":\"partner\",\"size\":1},\"dest\":{\"index\":\"" + name + "\"}}";
      tasks.add(
          sendRequest(
                  key,
                  "POST",
                  "/_reindex?wait_for_completion=false&requests_per_second=0.001",
                  body)
              .body()
              .path("task")
              .asText());
    }

    sendRequest(
        adminCredential,
        method,
        "/listings/_alias/partner",
        method.equals("PUT") ? "{\"filter\":{\"term\":{\"seller\":\"own\"}}}" : null);

    List<String> outcomes = new ArrayList<>();
    for (String task : tasks) {
      sendRequest(
          adminCredential,
          "POST",
          "/_reindex/" + task + "/_rethrottle?requests_per_second=-1",
          null);
      outcomes.add(
          sendRequest(
                  adminCredential,
                  "GET",
                  "/_tasks/" + task + "?wait_for_completion&timeout=90s",
                  null)
              .body()
              .toString());
    }
    assertThat(outcomes.getFirst()).contains("can no longer read");
    assertThat(
            sendRequest(adminCredential, "GET", "/export-0/_count", null)
                .body()
                .path("count")
                .asInt())
        .isLessThan(2);
    assertThat(
            sendRequest(adminCredential, "GET", "/export-1/_count", null)
                .body()
                .path("count")
                .asInt())
        .isEqualTo(4);
  }

  @Test
  void revealsExcludedSourceValuesOnlyToAnAdministrator() throws Exception {
    startCluster(1);
    sendRequest(
        adminCredential,
        "PUT",
        "/listings",
        "{\"mappings\":{\"_source\":{\"excludes\":[\"phone\"]}}}");
    sendRequest(adminCredential, "PUT", "/listings/_doc/1?refresh", "{\"phone\":\"0812\"}");
    String writer = createCredential("writer", "{\"write\":[\"*\"]}");
    String owner = createCredential("owner", "{\"admin\":[\"listings\"],\"write\":[\"copy\"]}");
    String script = "{\"script\":\"ctx._source.note = ctx._source.phone\"}";

    for (List<String> request :
        List.of(
            List.of("/listings/_update/1", script),
            List.of("/listings/_update_by_query", script),
            List.of(
                "/_reindex",
                "{\"source\":{\"index\":\"listings\"},\"dest\":{\"index\":\"copy\"}}"))) {
      assertThat(sendRequest(writer, "POST", request.getFirst(), request.getLast()).status())
          .as("%s", request)
          .isEqualTo(403);
      assertThat(sendRequest(owner, "POST", request.getFirst(), request.getLast()).status())
          .as("%s", request)
          .isEqualTo(200);
    }
    assertThat(sendRequest(writer, "POST", "/listings/_update/1", "{\"doc\":{\"a\":1}}").status())
        .isEqualTo(200);
  }

  /** The hits of the alias are the first and the last document of the shard. */
  @Test
  void revealsNoCountOfExcludedDocuments() throws Exception {
    startCluster(1);
    String key = createCredential("seller", "{\"read\":[\"seller-*\"]}");
    List<String> numbers = new ArrayList<>();
    for (int excludedCount : List.of(1, 3)) {
      String index = "/listings-" + excludedCount;
      sendRequest(
          adminCredential,
          "PUT",
          index,
          "{\"settings\":{\"number_of_shards\":1},\"aliases\":{\"seller-%d\":{\"filter\":{\"term\":{\"own\":true}}}}}"
              .formatted(excludedCount));
      for (int id = 0; id <= excludedCount + 1; id++) {
        sendRequest(
            adminCredential,
            "PUT",
            index + "/_doc/" + id + "?refresh",
            "{\"own\":" + (id == 0 || id > excludedCount) + "}");
      }
      JsonNode response =
          sendRequest(
                  key,
                  "POST",
                  "/seller-" + excludedCount + "/_search",
                  "{\"sort\":\"_doc\",\"seq_no_primary_term\":true}")
              .body();
      numbers.add(response.findValues("sort") + " " + response.findValues("_seq_no"));
    }

    assertThat(numbers.getLast()).isEqualTo(numbers.getFirst());
  }

  @Test
  void readsNoSequenceNumberButPagesInAnyWay() throws Exception {
    startCluster(1);
    sendRequest(
        adminCredential,
        "PUT",
        "/listings",
        """
        {"settings": {"number_of_shards": 1}, "aliases": {"seller-1": {"filter": {"term": {"own": true}}}}}""");
    for (String id : List.of("x", "c", "y", "a", "z", "b")) {
      String source = "{\"own\":" + (id.compareTo("x") < 0) + "}";
      sendRequest(adminCredential, "PUT", "/listings/_doc/" + id + "?refresh", source);
    }
    String key = createCredential("seller", "{\"read\":[\"seller-1\"]}");
    String path = "/seller-1/_search";
    String script = "{'source':'randomScore(1, params.name)','params':{'name':'_seq_no'}}";

    for (String template :
        List.of(
            "{'seq_no_primary_term':true}",
            "{'sort':'_seq_no'}",
            "{'docvalue_fields':['_seq_no']}",
            "{'query':{'range':{'_seq_no':{'gte':3}}}}",
            "{'query':{'terms':{'_seq_no':[3]}}}",
            "{'post_filter':{'match':{'_seq_no':3}}}",
            "{'query':{'query_string':{'query':'_seq_no:>2'}}}",
            "{'query':{'query_string':{'query':'\\\\u005fseq\\\\_no:3'}}}",
            "{'query':{'function_score':{'random_score':{'seed':1,'field':'_seq_no'}}}}",
            "{'query':{'script_score':{'query':{'match_all':{}},'script':" + script + "}}}",
            "{'query':{'function_score':{'script_score':{'script':" + script + "}}}}",
            "{'rescore':{'query':{'rescore_query':{'script_score':{'query':{'match_all':{}},'script':"
                + script
                + "}}}}}",
            "{'aggs':{'top':{'top_hits':{'sort':'_doc'}}}}",
            "{'aggs':{'top':{'top_hits':{'seq_no_primary_term':true}}}}")) {
      String body = template.replace('\'', '"');
      assertThat(sendRequest(adminCredential, "POST", path, body).status()).as(body).isEqualTo(200);
      assertThat(sendRequest(key, "POST", path, body).status()).as(body).isEqualTo(403);
    }

    JsonNode scroll = sendRequest(key, "POST", path + "?scroll=1m", "{\"sort\":\"_doc\"}").body();
    assertThat(scroll.findValues("sort")).isEmpty();
    assertThat(scroll.findValuesAsText("_id")).containsExactlyInAnyOrder("a", "b", "c");
    String scored =
        "{'sort':'_doc','query':{'match_all':{'boost':3}},'aggs':{'top':{'max':{'script':'_score'}}}}";
    assertThat(
            sendRequest(key, "POST", path + "?scroll=1m", scored.replace('\'', '"'))
                .body()
                .at("/aggregations/top/value")
                .asInt())
        .isEqualTo(3);
    String unscorable =
        "{'sort':'_doc','query':{'script_score':{'query':{'match_all':{}},'script':'-1'}}}";
    assertThat(
            sendRequest(key, "POST", path + "?scroll=1m", unscorable.replace('\'', '"'))
                .body()
                .findValuesAsText("_id"))
        .hasSize(3);
    assertThat(sendRequest(key, "POST", path, "{\"sort\":\"_doc\"}").body().findValues("sort"))
        .hasToString("[[\"a\"], [\"b\"], [\"c\"]]");
    JsonNode page =
        sendRequest(key, "POST", path, "{\"sort\":\"_doc\",\"search_after\":[\"b\"]}").body();
    assertThat(page.findValuesAsText("_id")).containsExactly("c");

    String promotion = "{'promote':{'query':{'match_all':{}},'sort':'_doc','positions':[0]}}";
    assertThat(sendRequest(key, "POST", path, promotion.replace('\'', '"')).status())
        .isEqualTo(403);

    String cursorBody = "{\"size\":1,\"cursor\":\"%s\"}";
    List<String> ids = new ArrayList<>();
    String token = PageCursor.START_TOKEN;
    while (ids.size() < 3) {
      page = sendRequest(key, "POST", path, cursorBody.formatted(token)).body();
      ids.add(page.at("/hits/hits/0/_id").asText());
      token = page.path("next_cursor").asText(token);
      assertThat(PageCursor.parseToken(token).organic().lastHit().seqNo()).isZero();
    }
    assertThat(ids).containsExactlyInAnyOrder("a", "b", "c");
    PageCursor cursor = PageCursor.parseToken(token);
    PageCursor.Position position =
        new PageCursor.Position(cursor.organic().lastHit(), 1, List.of());
    for (PageCursor forged :
        List.of(
            new PageCursor(1, position, cursor.promoted(), cursor.origin()),
            new PageCursor(1, cursor.promoted(), cursor.promoted(), null))) {
      assertThat(sendRequest(key, "POST", path, cursorBody.formatted(forged.toToken())).status())
          .isEqualTo(400);
    }
  }

  @Test
  void suggestsToConfinedKeyOnlyTheWordsOfItsOwnDocuments() throws Exception {
    startCluster(1);
    sendRequest(
        adminCredential,
        "PUT",
        "/listings",
        """
        {"settings": {"number_of_shards": 1}, "aliases": {"seller-1": {"filter": {"term": {"seller": "own"}}}}}""");
    for (String source :
        List.of(
            "{'seller':'other','title':'sepatu sepeda'}", "{'seller':'own','title':'sepeda'}")) {
      sendRequest(
          adminCredential, "POST", "/listings/_doc?refresh=true", source.replace('\'', '"'));
    }
    String key = createCredential("seller", "{\"read\":[\"seller-1\"]}");
    String body =
        """
        {"suggest": {"text": "sepata", "t": {"term": {"field": "title"}}, "p": {"phrase": {"field": "title"}}}}""";

    JsonNode suggestions =
        sendRequest(key, "POST", "/seller-1/_search", body).body().path("suggest");

    assertThat(suggestions.findValuesAsText("text"))
        .containsExactly("sepata", "sepeda", "sepata", "sepeda");
    assertThat(suggestions.findValuesAsText("freq")).containsExactly("1");
    for (String path : List.of("/seller-1/_termvectors/1", "/seller-1/_mtermvectors?ids=1")) {
      assertThat(sendRequest(key, "GET", path, null).status()).as(path).isEqualTo(403);
    }
    assertThat(sendRequest(adminCredential, "POST", "/listings/_search", body).body().toString())
        .contains("sepatu");
  }

  /** Returns what each kind of request through the alias seller-1 reveals of a score. */
  private List<String> readScores(String credential) throws Exception {
    String query = "{\"query\":{\"match\":{\"title\":\"meja\"}}";
    String score = "/hits/hits/0/_score";
    String promotion = "{\"promote\":" + query + ",\"positions\":[0]}}";
    JsonNode firstPage =
        sendRequest(credential, "POST", "/seller-1/_search?scroll=1m&size=1", query + "}").body();
    JsonNode pointInTimeId =
        sendRequest(credential, "POST", "/seller-1/_search/point_in_time?keep_alive=1m", null)
            .body()
            .required("pit_id");
    return Stream.of(
            firstPage.requiredAt(score),
            sendRequest(
                    credential,
                    "POST",
                    "/_search/scroll?scroll=1m",
                    "{\"scroll_id\":" + firstPage.required("_scroll_id") + "}")
                .body()
                .requiredAt(score),
            sendRequest(
                    credential,
                    "POST",
                    "/_search",
                    query + ",\"pit\":{\"id\":" + pointInTimeId + "}}")
                .body()
                .requiredAt(score),
            sendRequest(
                    credential,
                    "POST",
                    "/seller-1/_search?search_type=dfs_query_then_fetch",
                    query + "}")
                .body()
                .requiredAt(score),
            sendRequest(credential, "POST", "/seller-1/_search", promotion)
                .body()
                .requiredAt(score),
            sendRequest(credential, "POST", "/seller-1/_count?min_score=0.08", query + "}")
                .body()
                .required("count"))
        .map(JsonNode::asText)
        .toList();
  }

  @Test
  void limitsKeyOfFilteredAliasToItsDocuments() throws Exception {
    startCluster(1);
    sendRequest(
        adminCredential,
        "PUT",
        "/listings",
        """
        {"mappings": {"properties": {"seller": {"type": "keyword"}, "offers": {"type": "nested"}}},
         "aliases": {"seller-1": {"filter": {"term": {"seller": "own"}}}, "seller-all": {}}}""");
    sendRequest(adminCredential, "PUT", "/listings/_doc/1", "{\"seller\":\"own\"}");
    sendRequest(adminCredential, "PUT", "/listings/_doc/2?refresh", "{\"seller\":\"secret\"}");
    String key = createCredential("seller", "{\"admin\":[\"seller-1*\"],\"write\":[\"drafts\"]}");
    String terms = "{\"terms\":{\"field\":\"seller\"}}";
    for (String path :
        List.of("/seller-1/_search", "/seller-1*/_search", "/seller-1/_search?scroll=1m")) {
      assertThat(
              sendRequest(
                      key,
                      "POST",
                      path,
                      "{\"aggs\":{\"all\":{\"global\":{},\"aggs\":{\"sellers\":" + terms + "}}}}")
                  .body()
                  .toString())
          .contains("\"key\":\"own\"")
          .doesNotContain("secret");
    }
    assertThat(sendRequest(key, "GET", "/seller-1/_count", null).body().path("count").asInt())
        .isEqualTo(1);
    String pointInTime =
        sendRequest(key, "POST", "/seller-1/_search/point_in_time?keep_alive=1m", null)
            .body()
            .path("pit_id")
            .asText();
    String allTerms =
        "\"aggs\":{\"sellers\":" + terms.replace("}}", ",\"min_doc_count\":0}}") + "}";
    String explainedOffers =
        "{\"nested\":{\"path\":\"offers\",\"query\":{\"match_all\":{}},\"inner_hits\":{\"explain\":true}}}";
    String wrapper =
        "{\"wrapper\":{\"query\":\""
            + Base64.getEncoder().encodeToString(explainedOffers.getBytes(UTF_8))
            + "\"}}";
    assertThat(
            sendRequest(
                    key, "POST", "/seller-1/_search", "{\"query\":{\"term\":{\"explain\":\"a\"}}}")
                .status())
        .as("a field named explain")
        .isEqualTo(200);
    String quotedTilde =
        "{\"query\":{\"simple_query_string\":{\"query\":\"\\\"secret\\\"~2\",\"flags\":\"%s\"}}}";
    for (String flags : List.of("ALL", "phrase|near|fuzzy", "-1", "784")) {
      assertThat(
              sendRequest(key, "POST", "/seller-1/_count", quotedTilde.formatted(flags)).status())
          .as("the slop of a phrase with the flags %s", flags)
          .isEqualTo(200);
    }
    for (String refused :
        List.of(
            "POST /seller-1/_search {\"query\":" + explainedOffers + "}",
            "POST /seller-1/_search {\"query\":" + wrapper + "}",
            "POST /seller-1/_search {\"post_filter\":{\"bool\":{\"must_not\":" + wrapper + "}}}",
            "POST /seller-1/_search {\"rescore\":{\"query\":{\"rescore_query\":" + wrapper + "}}}",
            "POST /seller-1/_search {\"query\":{\"function_score\":{\"functions\":[{\"weight\":2,\"filter\":"
                + wrapper
                + "}]}}}",
            "POST /seller-1/_search {\"aggs\":{\"all\":{\"global\":{},\"aggs\":{\"top\":{\"top_hits\":{\"explain\":true}}}}}}",
            "POST /seller-1/_search {\"collapse\":{\"field\":\"seller\",\"inner_hits\":{\"name\":\"group\",\"explain\":true}}}",
            "POST /seller-1/_count {\"query\":{\"regexp\":{\"seller\":{\"value\":\"s.*\",\"rewrite\":\"top_terms_1\"}}}}",
            "POST /seller-1/_search {\"aggs\":{\"a\":{\"filter\":{\"fuzzy\":{\"seller\":\"secrex\"}}}}}",
            "POST /seller-1/_search {\"query\":{\"match\":{\"seller\":{\"query\":\"a\",\"fuzziness\":1}}}}",
            "POST /seller-1/_search {\"query\":{\"match_phrase_prefix\":{\"seller\":\"s\"}}}",
            "POST /seller-1/_search {\"query\":{\"more_like_this\":{\"like\":\"secret\"}}}",
            "GET /seller-1/_count?q=secrex~1",
            "POST /seller-1/_count " + quotedTilde.formatted("FUZZY|NEAR"),
            "POST /seller-1/_count " + quotedTilde.formatted("256"),
            "POST /seller-1/_count " + quotedTilde.formatted("-17"),
            "POST /seller-1/_search {\"rescore\":{\"query\":{\"rescore_query\":{\"function_score\":{\"min_score\":0}}}}}",
            "POST /seller-1/_search {\"sort\":{\"offers.amount\":{\"nested\":{\"path\":\"offers\",\"filter\":{\"function_score\":{\"min_score\":0}}}}}}",
            "GET /seller-1/_doc/2",
            "GET /seller-1/_source/2",
            "POST /seller-1/_mget {\"ids\":[\"2\"]}",
            "DELETE /seller-1/_doc/2",
            "PUT /seller-1/_doc/2 {}",
            "POST /seller-1/_update/2?_source=true {\"doc\":{}}",
            "GET /seller-1",
            "GET /seller-1*/_stats",
            "POST /seller-1/_close",
            "POST /seller-1/_search?explain=true",
            "POST /seller-1/_search {" + allTerms + "}",
            "POST /_search {\"pit\":{\"id\":\"" + pointInTime + "\"}," + allTerms + "}",
            "POST /seller-1/_search {\"query\":{\"terms\":{\"seller\":{\"index\":\"seller-1\",\"id\":\"2\",\"path\":\"seller\"}}}}",
            "POST /_reindex {\"source\":{\"index\":\"drafts\"},\"dest\":{\"index\":\"seller-1\"}}")) {
      String[] words = refused.split(" ");
      NodeClient.Response response =
          sendRequest(key, words[0], words[1], words.length > 2 ? words[2] : null);
      assertThat(response.status()).as(refused).isEqualTo(403);
      assertThat(response.body().toString()).as(refused).contains("filtered alias [seller-1]");
    }

    String owner = createCredential("owner", "{\"read\":[\"seller-*\",\"listings\"]}");
    assertThat(sendRequest(owner, "GET", "/seller-1/_doc/2", null).status()).isEqualTo(200);

    String confinedFuzzy =
        "{\"query\":{\"fuzzy\":{\"seller\":{\"value\":\"owl\",\"rewrite\":\"constant_score\"}}}}";
    assertThat(
            sendRequest(key, "POST", "/seller-1/_count", confinedFuzzy)
                .body()
                .path("count")
                .asInt())
        .isEqualTo(1);
    sendRequest(adminCredential, "DELETE", "/listings/_alias/seller-1", null);
    String pointInTimeSearch = "{\"pit\":{\"id\":\"" + pointInTime + "\"}," + allTerms + "}";
    assertThat(sendRequest(key, "POST", "/_search", pointInTimeSearch).status()).isEqualTo(403);
    assertThat(sendRequest(owner, "POST", "/_search", pointInTimeSearch).status()).isEqualTo(200);
  }
}
