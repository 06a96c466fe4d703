package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What scripts do beyond the recorded responses of OpenSearch. */
class ScriptApiTest {
  private static final String INCREMENT = "'script':'ctx._source.views++'";
  private static final String EVENT = "version_type=external&version=";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 2);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  private static JsonNode sendPost(String path, String body) {
    return cluster.sendExpecting(200, "POST", path, body);
  }

  private static void loadIndex(String name, int documentCount) {
    cluster.sendExpecting(200, "PUT", "/" + name, "{'settings':{'number_of_shards':3}}");
    sendPost(
        "/" + name + "/_bulk?refresh=true",
        IntStream.range(0, documentCount)
            .mapToObj(id -> "{'index':{'_id':'%d'}}\n{'rank':%d,'views':0}\n".formatted(id, id))
            .collect(Collectors.joining()));
  }

  /** Nested documents make every column sparse, and only some batches have all values. */
  @Test
  void readsSparseAndRepeatedValuesInBatches() {
    cluster.sendExpecting(
        200, "PUT", "/sparse", "{'mappings':{'properties':{'offers':{'type':'nested'}}}}");
    StringBuilder items = new StringBuilder();
    long expectedSum = 0;
    int expectedCount = 0;
    for (int id = 0; id < 2000; id++) {
      boolean hasPrice = id % 700 != 0;
      int expected = id + (hasPrice ? 3 * id : -1) + 2 * (id % 5 + 10);
      expectedSum += expected;
      expectedCount += expected % 3 == 0 ? 1 : 0;
      items.append(
          "{'index':{}}\n{'rank':%d,%s'sizes':[%d,%d],'offers':[{'amount':1}]}\n"
              .formatted(id, hasPrice ? "'price':" + 3 * id + "," : "", id % 5, id % 5 + 10));
    }
    sendPost("/sparse/_bulk?refresh=true", items.toString());
    sendPost("/sparse/_forcemerge?max_num_segments=1", "");
    sendPost("/sparse/_refresh", "");
    String value =
        "(doc.rank[0] + (doc.price.empty ? -1 : doc.price.value) + doc.sizes.size() * doc.sizes[1])";

    JsonNode filtered =
        sendPost("/sparse/_count", "{'query':{'script':{'script':'" + value + " % 3 == 0'}}}");
    JsonNode scored =
        sendPost(
            "/sparse/_search",
            "{'size':2000,'query':{'script_score':{'query':{'match_all':{}},'script':'%s'}}}"
                .formatted(value));
    JsonNode summed =
        sendPost("/sparse/_search", "{'size':0,'aggs':{'a':{'sum':{'script':'" + value + "'}}}}");

    assertThat(filtered.path("count").asInt()).isEqualTo(expectedCount);
    assertThat(scored.findValues("_score").stream().mapToLong(JsonNode::asLong).sum())
        .isEqualTo(expectedSum);
    assertThat(summed.at("/aggregations/a/value").asLong()).isEqualTo(expectedSum);
  }

  @Test
  void addsOneFieldForANameThatDependsOnTheTime() {
    cluster.sendExpecting(201, "PUT", "/history/_doc/1", "{'prices':{}}");

    sendPost("/history/_update/1", "{'script':'ctx._source.prices[String.valueOf(ctx._now)] = 1'}");

    assertThat(
            cluster
                .sendExpecting(200, "GET", "/history/_mapping", null)
                .at("/history/mappings/properties/prices/properties"))
        .hasSize(1);
  }

  @Test
  void countsTheLengthsOfTheValuesThatAnAggregationScriptReturns() {
    cluster.sendExpecting(201, "PUT", "/repeated/_doc/1?refresh=true", "{}");
    String body =
        """
        {'size':0,'aggs':{'a':{'terms':{'script':{'params':{'text':'%s'},
          'source':'List values = []; for (int i = 0; i < 300000; i++) { values.add(params.text); } return values;'}}}}}
        """
            .formatted("x".repeat(30_000));

    assertThat(cluster.sendExpecting(400, "POST", "/repeated/_search", body).toString())
        .contains("the script exceeds the limit");
  }

  @Test
  void ignoresTheFailuresOfDeletedDocuments() {
    cluster.sendExpecting(
        200, "PUT", "/sold", "{'mappings':{'properties':{'offers':{'type':'nested'}}}}");
    cluster.sendExpecting(201, "PUT", "/sold/_doc/1", "{'offers':[{'amount':5}],'price':5}");
    cluster.sendExpecting(201, "PUT", "/sold/_doc/2", "{'offers':[{'by':1}]}");
    cluster.sendExpecting(
        201, "PUT", "/sold/_doc/3?refresh=true", "{'offers':[{'amount':5}],'price':5}");
    String filter = "{'script':{'script':'doc.price.value > 0'}}";
    cluster.sendExpecting(400, "POST", "/sold/_search", "{'query':" + filter + "}");
    cluster.sendOk("DELETE", "/sold/_doc/2?refresh=true", null);

    for (String query :
        List.of(
            filter,
            "{'script_score':{'query':{'match_all':{}},'min_score':1,'script':'doc.price.value'}}",
            "{'nested':{'path':'offers','query':{'script':{'script':{'source':'doc[params.f].value > 0','params':{'f':'offers.amount'}}}}}}")) {
      assertThat(sendPost("/sold/_search", "{'query':" + query + "}").findValuesAsText("_id"))
          .as(query)
          .containsExactlyInAnyOrder("1", "3");
    }
  }

  /** With a minimum of two clauses, Lucene runs each clause ahead to its next match. */
  @Test
  void ignoresTheFailuresOfDocumentsOfAnotherLevel() {
    cluster.sendExpecting(
        200,
        "PUT",
        "/levels",
        "{'mappings':{'properties':{'offers':{'type':'nested','properties':{'amount':{'type':'long'}}},'price':{'type':'long'},'query':{'type':'percolator'}}}}");
    String cheap = "{'offers':[{'amount':1}],'price':1}";
    String costly = "{'offers':[{'amount':9},{'amount':1}],'price':9}";
    cluster.sendExpecting(201, "PUT", "/levels/_doc/cheap", cheap);
    cluster.sendExpecting(201, "PUT", "/levels/_doc/costly", costly);
    for (String script :
        List.of(
            "{'script':{'script':{'source':'doc[params.f].value > 5','params':{'f':'FIELD'}}}}",
            "{'script_score':{'query':{'match_all':{}},'min_score':5,'script':{'source':'doc[params.f].value','params':{'f':'FIELD'}}}}")) {
      String bool =
          "{'bool':{'minimum_should_match':2,'should':[%s,{'exists':{'field':'FIELD'}},{'term':{'FIELD':7}}]}}"
              .formatted(script);
      String nested =
          "{'query':{'nested':{'path':'offers','query':%s}}}"
              .formatted(bool.replace("FIELD", "offers.amount"));
      assertThat(sendPost("/levels/_search", nested).findValuesAsText("_id"))
          .containsExactly("costly");

      for (String query : List.of(script, bool)) {
        String saved = "{'query':" + query.replace("FIELD", "price") + "}";
        cluster.sendExpecting(201, "PUT", "/levels/_doc/saved", saved);
        String percolate = "{'query':{'percolate':{'field':'query','documents':[%s,%s]}}}";
        assertThat(
                sendPost("/levels/_search", percolate.formatted(cheap, costly))
                    .at("/hits/hits/0/fields/_percolator_document_slot"))
            .hasToString("[1]");
        cluster.sendExpecting(
            400,
            "POST",
            "/levels/_search",
            percolate.formatted(cheap, "{'offers':[{'amount':1}]}"));
        cluster.sendOk("DELETE", "/levels/_doc/saved", null);
      }
    }
  }

  @Test
  void evaluatesASavedMinimumScoreOnlyOnTopLevelDocuments() {
    cluster.sendExpecting(
        200,
        "PUT",
        "/minimums",
        "{'mappings':{'properties':{'offers':{'type':'nested'},'price':{'type':'long'},'query':{'type':'percolator'}}}}");
    cluster.sendExpecting(
        201,
        "PUT",
        "/minimums/_doc/saved",
        "{'query':{'function_score':{'min_score':5,'field_value_factor':{'field':'price'}}}}");

    JsonNode response =
        sendPost(
            "/minimums/_search",
            "{'query':{'percolate':{'field':'query','documents':[{'offers':[{}],'price':1},{'offers':[{}],'price':9}]}}}");

    assertThat(response.at("/hits/hits/0/fields/_percolator_document_slot")).hasToString("[1]");
  }

  /** The failure of an excluded document must not disturb the scorer for the later ones. */
  @Test
  void findsTheMatchesAfterAnUnneededFailureOfANestedScript() {
    cluster.sendExpecting(
        200, "PUT", "/resumed", "{'mappings':{'properties':{'offers':{'type':'nested'}}}}");
    StringBuilder items = new StringBuilder();
    List<String> expectedIds = new ArrayList<>();
    for (int id = 0; id < 40; id++) {
      boolean isBroken = id % 3 == 0;
      String offer = isBroken ? "{'by':2,'seen':1}" : "{'amount':1,'by':2}";
      items.append(
          "{'index':{'_id':'%d'}}\n{'broken':%b,'offers':[{'amount':9,'by':1},%s,{'amount':9,'by':1}]}\n"
              .formatted(id, isBroken, offer));
      if (!isBroken) {
        expectedIds.add(Integer.toString(id));
      }
    }
    sendPost("/resumed/_bulk", items.toString());
    String nested =
        "{'nested':{'path':'offers','score_mode':'sum','query':{'bool':{'minimum_should_match':2,'should':[{'script':{'script':{'source':'doc[params.f].value > 5','params':{'f':'offers.amount'}}}},{'term':{'offers.by':1}},{'term':{'offers.by':3}},{'term':{'offers.seen':1}}]}}}}";

    JsonNode response =
        sendPost(
            "/resumed/_search",
            "{'size':40,'query':{'bool':{'must':%s,'must_not':{'term':{'broken':true}}}}}"
                .formatted(nested));

    assertThat(response.findValuesAsText("_id")).containsExactlyInAnyOrderElementsOf(expectedIds);
    assertThat(response.findValuesAsText("_score")).containsOnly("4.0");
  }

  @Test
  void scrollsInTheOrderOfAScriptAcrossShards() {
    loadIndex("scrolled", 50);
    JsonNode page =
        sendPost(
            "/scrolled/_search?scroll=1m",
            "{'size':7,'sort':{'_script':{'type':'number','order':'desc','script':'doc.rank.value / 10'}}}");
    List<Integer> ranks = new ArrayList<>();
    while (!page.at("/hits/hits").isEmpty()) {
      page.findValues("rank").forEach(rank -> ranks.add(rank.asInt()));
      page =
          sendPost(
              "/_search/scroll",
              "{'scroll':'1m','scroll_id':'" + page.path("_scroll_id").asText() + "'}");
    }

    assertThat(ranks)
        .hasSize(50)
        .doesNotHaveDuplicates()
        .isSortedAccordingTo((left, right) -> right / 10 - left / 10);
  }

  /** With 100,000 iterations, the script of every seventh document runs outside of its batch. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100_000})
  void jobsRunTheirScriptOnceOnEachDocument(int iterationCount) {
    String source = "counted-" + iterationCount;
    String destination = "halved-" + iterationCount;
    String loop =
        "if (ctx._source.rank % 7 == 0) { int sum = 0; for (int i = 0; i < "
            + iterationCount
            + "; i++) { sum += i } } ";
    loadIndex(source, 300);

    assertThat(
            sendPost(
                    "/" + source + "/_update_by_query?refresh=true&scroll_size=40",
                    "{'script':'" + loop + "ctx._source.views++; ctx._source.added = 1'}")
                .path("updated")
                .asInt())
        .isEqualTo(300);
    JsonNode counts =
        sendPost(
            "/_reindex?refresh=true",
            "{'source':{'index':'"
                + source
                + "','size':40},'dest':{'index':'"
                + destination
                + "'},"
                + "'script':{'source':'"
                + loop
                + "if (ctx._source.rank % 2 == 0) { ctx.op = params.skip } ctx._source.views++','params':{'skip':'noop'}}}");

    assertThat(List.of(counts.path("created").asInt(), counts.path("noops").asInt()))
        .containsExactly(150, 150);
    Map.of(source, "{\"key\":1,\"doc_count\":300}", destination, "{\"key\":2,\"doc_count\":150}")
        .forEach(
            (index, bucket) ->
                assertThat(
                        sendPost(
                                "/" + index + "/_search",
                                "{'aggs':{'v':{'terms':{'field':'views'}}}}")
                            .at("/aggregations/v/buckets"))
                    .hasToString("[" + bucket + "]"));
  }

  @Test
  void scriptOfAnUpdateByQueryIsNotUndoneByARepeatedEvent() {
    String event = "/feed/_doc/1?version=5&version_type=external_gte&refresh=true";
    cluster.sendExpecting(201, "PUT", event, "{'views':0}");
    sendPost("/feed/_update_by_query", "{" + INCREMENT + "}");

    cluster.sendExpecting(409, "PUT", event, "{'views':0}");
  }

  @Test
  void noopStoresItsExternalVersion() {
    cluster.sendExpecting(201, "PUT", "/events/_doc/1", "{'views':0}");
    String path = "/events/_update/1?version_type=external&version=";

    sendPost(
        path + 9,
        "{'script':{'source':'ctx._source.views++; ctx.op = params.op','params':{'op':'noop'}}}");

    cluster.sendExpecting(409, "POST", path + 8, "{" + INCREMENT + "}");
    assertThat(cluster.sendOk("GET", "/events/_source/1", null)).hasToString("{\"views\":0}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"noop", "delete"})
  void scriptedUpsertThatCreatesNoDocumentStoresItsExternalVersion(String operation) {
    String index = "/upserted-" + operation;
    String body = "{" + createOperationScript(operation) + ",'scripted_upsert':true,'upsert':{}}";

    JsonNode response = sendPost(index + "/_update/1?_source=true&" + EVENT + 5, body);

    assertThat(response.path("result").asText()).isEqualTo("deleted");
    cluster.sendExpecting(404, "GET", index + "/_doc/1", null);
    cluster.sendExpecting(409, "PUT", index + "/_doc/1?" + EVENT + 4, "{}");
    cluster.sendExpecting(201, "PUT", index + "/_doc/1?" + EVENT + 6, "{}");
    assertThat(sendPost(index + "/_update/2", body).path("result").asText()).isEqualTo("noop");
  }

  /** The destination has document 1 with a lower version, 2 with a higher one, and lacks 3. */
  @ParameterizedTest
  @CsvSource({
    "noop, 200, 3, 0, 0",
    "delete, 404, 0, 2, 1",
  })
  void reindexKeepsTheExternalVersionsOfDocumentsThatItsScriptOmits(
      String operation, int olderStatus, int noopCount, int deletedCount, int conflictCount) {
    String source = "listed-" + operation;
    String destination = "omitted-" + operation;
    for (int id = 1; id <= 3; id++) {
      cluster.sendOk("PUT", "/" + source + "/_doc/" + id + "?" + EVENT + 5, "{}");
    }
    String documentPath = "/" + destination + "/_doc/";
    cluster.sendOk("PUT", documentPath + "1?" + EVENT + 2, "{}");
    cluster.sendOk("PUT", documentPath + "2?" + EVENT + 9, "{}");
    String body = "{'conflicts':'proceed','source':{'index':'%s'},'dest':{'index':'%s'}%s}";

    JsonNode counts =
        sendPost(
            "/_reindex",
            body.formatted(source, destination, "," + createOperationScript(operation)));

    cluster.sendExpecting(409, "PUT", documentPath + "3?" + EVENT + 4, "{}");
    cluster.sendExpecting(olderStatus, "GET", documentPath + 1, null);
    cluster.sendExpecting(200, "GET", documentPath + 2, null);
    assertThat(List.of("noops", "deleted", "version_conflicts"))
        .map(name -> counts.path(name).asInt())
        .containsExactly(noopCount, deletedCount, conflictCount);

    sendPost("/_reindex", body.formatted(source, destination, ""));
    cluster.sendExpecting(200, "GET", documentPath + 1, null);
    cluster.sendExpecting(200, "GET", documentPath + 3, null);
  }

  private static String createOperationScript(String operation) {
    return "'script':{'source':'ctx.op = params.op','params':{'op':'" + operation + "'}}";
  }

  @Test
  void updateReadsAndKeepsLargeValuesAndTheRouting() {
    String photo = "x".repeat(100_000);
    cluster.sendExpecting(
        200, "PUT", "/photos", "{'mappings':{'properties':{'photo':{'type':'binary'}}}}");
    cluster.sendExpecting(
        201, "PUT", "/photos/_doc/1?routing=r", "{'photo':'" + photo + "','views':0}");
    sendPost("/photos/_update/1?routing=r", "{'doc':{'views':1}}");
    sendPost("/photos/_update/1?routing=r", "{" + INCREMENT + "}");
    sendPost(
        "/photos/_update/1?routing=r",
        "{'script':'ctx._source.views += ctx._source.photo.length() + ctx._routing.length()'}");

    JsonNode document = cluster.sendOk("GET", "/photos/_doc/1?routing=r", null);
    assertThat(document.at("/_source/photo").asText()).isEqualTo(photo);
    assertThat(document.at("/_source/views").asInt()).isEqualTo(100_003);
    assertThat(document.path("_routing").asText()).isEqualTo("r");
  }

  @Test
  void countsTheStringsOfASortInTheMemoryLimit() {
    loadIndex("labels", 3000);
    String limit = "{'transient':{'http.max_response_memory':%s}}";
    String search =
        "{'from':2990,'_source':false,'sort':{'_script':{'type':'string','script':{'source':'params.prefix + doc.rank.value','params':{'prefix':'%s'}}}}}";
    cluster.sendExpecting(200, "PUT", "/_cluster/settings", limit.formatted("'8mb'"));
    try {
      sendPost("/labels/_search", search.formatted("a"));
      assertThat(
              cluster
                  .sendExpecting(429, "POST", "/labels/_search", search.formatted("a".repeat(1000)))
                  .toString())
          .contains("http.max_response_memory");
    } finally {
      cluster.sendExpecting(200, "PUT", "/_cluster/settings", limit.formatted("null"));
    }
  }

  @Test
  void timeoutStopsASlowScript() {
    loadIndex("slow", 3000);
    String script = "double x; for (int i = 0; i < 1000000; i++) { x += Math.tan(i) } x > 0";

    assertThat(
            cluster
                .sendRequest(
                    "POST",
                    "/slow/_search",
                    "{\"timeout\":\"200ms\",\"query\":{\"script\":{\"script\":\""
                        + script
                        + "\"}}}")
                .body())
        .containsAnyOf("\"timed_out\":true", "timeout");
  }

  @Test
  void refusesWhatItDoesNotSupportByName() {
    loadIndex("refused", 3);
    String buckets =
        "{'aggs':{'a':{'histogram':{'field':'rank','interval':1},'aggs':{'b':{'bucket_script':{'buckets_path':'_count','script':'%s'}}}}}}";
    List<List<String>> cases =
        List.of(
            List.of(
                "/refused/_update/1", "{'script':{'id':'a'}}", "stored scripts are not supported"),
            List.of(
                "/refused/_update/1",
                "{'script':'ctx._id = null'}",
                "changing [ctx._id] is not supported"),
            List.of("/refused/_update/1", "{'script':'ctx.op += 1'}", "[ctx.op] must be"),
            List.of("/refused/_update/1", "{'script':'while (true) {}'}", "steps"),
            List.of("/refused/_update_by_query", "{'script':'ctx.wait()'}", "[wait]"),
            List.of(
                "/_reindex",
                "{'source':{'index':'refused'},'dest':{'index':'b'},'swap_alias':'c',"
                    + INCREMENT
                    + "}",
                "[script]"),
            List.of(
                "/refused/_alias/some",
                "{'filter':{'script':{'script':'true'}}}",
                "not supported in an alias filter"),
            List.of(
                "/refused/_search",
                "{'sort':{'_script':{'type':'number','script':'params._source.rank'}}}",
                "[params._source]"),
            List.of(
                "/refused/_search",
                "{'aggs':{'a':{'terms':{'script':'1','min_doc_count':0}}}}",
                "[min_doc_count]"),
            List.of(
                "/refused/_search",
                buckets.formatted("for (int i = 0; i < 300000; i++) {} 1"),
                "bucket scripts of a search exceed"),
            List.of(
                "/refused/_search",
                "{'query':{'bool':{'filter':["
                    + "{'script':{'script':'true'}},".repeat(129)
                    + "{'match_all':{}}]}}}",
                "at most 128 scripts"));

    for (List<String> request : cases) {
      assertThat(cluster.sendExpecting(400, "POST", request.get(0), request.get(1)).toString())
          .contains(request.get(2));
    }
    assertThat(cluster.sendOk("GET", "/refused/_doc/1", null).path("_version").asInt()).isOne();
  }
}
