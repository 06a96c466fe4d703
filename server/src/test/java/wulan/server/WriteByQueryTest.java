package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes by query decide on the current version of each document. */
class WriteByQueryTest {
  private static final String SELLER_QUERY = "{'query':{'term':{'seller':'s1'}}}";
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 1);
    cluster.sendExpecting(
        200,
        "PUT",
        "/kinds",
        """
        {'settings':{'number_of_replicas':0},'mappings':{'properties':{'title':{'type':'text'},'city':{'type':'keyword'},
          'price':{'type':'long','index':false},'posted':{'type':'date'},'shop':{'type':'geo_point'},
          'offers':{'type':'nested','properties':{'size':{'type':'keyword'},'stock':{'type':'long'}}}}}}""");
    cluster.sendExpecting(
        200,
        "POST",
        "/kinds/_bulk?refresh",
        """
        {'index':{'_id':'1','routing':'s1'}}
        {'title':'sepeda lipat anak','city':'bogor','price':900,'posted':'2020-01-01','shop':[106.8,-6.2],\
        'offers':[{'size':'L','stock':0},{'size':'M','stock':3}]}
        {'index':{'_id':'2'}}
        {'title':['sepeda','lipat'],'price':[5000,7],'posted':'2999-01-01','offers':[{'size':'L','stock':2}]}
        {'index':{'_id':'3'}}
        {'title':'motor bekas','city':'depok','shop':[110.4,-7.0]}
        """);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'match_phrase':{'title':'sepeda lipat'}}",
        "{'match_bool_prefix':{'title':'bek'}}",
        "{'query_string':{'query':'city:bo* OR bekas'}}",
        "{'range':{'price':{'lt':1000}}}",
        "{'range':{'posted':{'lt':'now-30d'}}}",
        "{'geo_distance':{'distance':'5km','shop':[106.8,-6.2]}}",
        "{'bool':{'must_not':{'exists':{'field':'city'}}}}",
        "{'nested':{'path':'offers','query':{'query_string':{'query':'offers.size:L AND offers.stock:>0'}}}}",
        "{'bool':{'must_not':{'nested':{'path':'offers','query':{'match_all':{}}}}}}",
        "{'bool':{'should':[{'ids':{'values':['3']}},{'term':{'_routing':'s1'}}]}}",
        "{'function_score':{'query':{'term':{'city':'depok'}},'random_score':{}}}"
      })
  void writesTheEditedDocumentsThatASearchFinds(String query) throws Exception {
    String body = "{'query':" + query + "}";
    int expectedCount =
        cluster.sendExpecting(200, "POST", "/kinds/_count", body).path("count").asInt();
    assertThat(expectedCount).isBetween(1, 2);

    JsonNode response =
        runPausedJob("kinds", "kinds/_update_by_query", body, WriteByQueryTest::rewriteKinds);

    assertThat(readCounts(response, "updated")).containsExactly(expectedCount, 0, 0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'function_score':{'query':{'match':{'title':'sepeda'}},'min_score':0.01}}",
        "{'match':{'title':{'query':'sepda','fuzziness':1}}}",
        "{'fuzzy':{'title':'sepda'}}",
        "{'match_phrase_prefix':{'title':'sep'}}",
        "{'query_string':{'query':'title:sepda~1'}}",
        "{'prefix':{'title':{'value':'sep','rewrite':'top_terms_1'}}}",
        "{'more_like_this':{'like':'sepeda','fields':['title'],'min_term_freq':1,'min_doc_freq':2}}"
      })
  void queryThatNeedsStatisticsRequiresTheSearchedVersion(String query) throws Exception {
    String body = "{'conflicts':'proceed','query':" + query + "}";
    JsonNode unchanged =
        cluster.sendExpecting(200, "POST", "/kinds/_update_by_query?slices=2", body);
    JsonNode edited =
        runPausedJob("kinds", "kinds/_update_by_query", body, WriteByQueryTest::rewriteKinds);

    assertThat(readCounts(unchanged, "updated")).containsExactly(2, 0, 0);
    assertThat(readCounts(edited, "updated")).containsExactly(0, 0, 2);
  }

  @Test
  void seesEditsThatNoRefreshHasShown() {
    createListings("stale", "{'refresh_interval':'1h'}");
    cluster.sendExpecting(200, "POST", "/stale/_update/2", "{'doc':{'views':1}}");
    cluster.sendExpecting(200, "POST", "/stale/_update/3", "{'doc':{'seller':'s2'}}");
    cluster.sendExpecting(201, "PUT", "/stale/_doc/5", "{'seller':'s1'}");

    JsonNode response = cluster.sendExpecting(200, "POST", "/stale/_delete_by_query", SELLER_QUERY);

    assertThat(response.path("deleted").asInt()).isEqualTo(4);
    assertThat(listIds("stale")).containsExactly("3");
  }

  @Test
  void deleteDecidesOnEditsAfterItsSearch() throws Exception {
    JsonNode response = editDuringJob("deleting", "deleting/_delete_by_query", SELLER_QUERY);

    assertThat(readCounts(response, "deleted")).containsExactly(2, 2, 0);
    assertThat(listIds("deleting")).containsExactly("3");
  }

  @Test
  void evaluatesNowWhenItReachesAnEditedDocument() throws Exception {
    createListings("renewed", "{}");
    cluster.sendExpecting(
        200, "PUT", "/renewed/_mapping", "{'properties':{'start':{'type':'date'}}}");
    String inactive = "{'query':{'bool':{'must_not':{'range':{'start':{'lte':'now'}}}}}}";

    JsonNode response =
        runPausedJob(
            "renewed", "renewed/_delete_by_query", inactive, () -> renewListing("renewed"));

    assertThat(readCounts(response, "deleted")).containsExactly(3, 1, 0);
    assertThat(listIds("renewed")).containsExactly("4");
  }

  @Test
  void reindexCopiesADocumentThatMatchesNowAfterItsEdit() throws Exception {
    createListings("active", "{}");
    cluster.sendExpecting(
        200, "PUT", "/active/_mapping", "{'properties':{'start':{'type':'date'}}}");
    String body =
        """
        {'source':{'index':'active','size':1,'query':{'bool':{'must_not':{'range':{'start':{'gt':'now'}}}}}},
         'dest':{'index':'active-copy'}}""";
    String task =
        cluster
            .sendExpecting(
                200, "POST", "/_reindex?wait_for_completion=false&requests_per_second=0.001", body)
            .path("task")
            .asText();
    TestCluster.waitUntil(
        () ->
            cluster.sendOk("GET", "/_tasks/" + task, null).at("/task/status/created").asInt() > 0);
    renewListing("active");

    cluster.sendOk("POST", "/_reindex/" + task + "/_rethrottle?requests_per_second=-1", null);
    cluster.sendOk("GET", "/_tasks/" + task + "?wait_for_completion=true", null);

    assertThat(listIds("active-copy")).containsExactly("1", "2", "3", "4");
  }

  @Test
  void reindexFailsIfItsDestinationAliasLeavesTheIndex() throws Exception {
    createListings("imported", "{}");
    cluster.sendExpecting(200, "PUT", "/cars-1", "{'aliases':{'cars':{}}}");
    String task =
        cluster
            .sendExpecting(
                200,
                "POST",
                "/_reindex?wait_for_completion=false&requests_per_second=0.001",
                "{'source':{'index':'imported','size':1},'dest':{'index':'cars'}}")
            .path("task")
            .asText();
    cluster.sendExpecting(200, "DELETE", "/cars-1/_alias/cars", null);

    cluster.sendRequest("POST", "/_reindex/" + task + "/_rethrottle?requests_per_second=-1", null);

    assertThat(
            cluster.sendOk("GET", "/_tasks/" + task + "?wait_for_completion=true", null).toString())
        .contains("alias [cars] was removed from [cars-1]");
  }

  @Test
  void reindexFailsIfItsDestinationAliasGetsAnotherWriteIndex() {
    createListings("rolled", "{}");
    cluster.sendExpecting(200, "PUT", "/vans-1", "{'aliases':{'vans':{}}}");
    String task =
        cluster
            .sendExpecting(
                200,
                "POST",
                "/_reindex?wait_for_completion=false&requests_per_second=0.001",
                "{'source':{'index':'rolled','size':1},'dest':{'index':'vans'}}")
            .path("task")
            .asText();
    cluster.sendExpecting(200, "PUT", "/vans-2", "{'aliases':{'vans':{'is_write_index':true}}}");

    cluster.sendRequest("POST", "/_reindex/" + task + "/_rethrottle?requests_per_second=-1", null);

    assertThat(
            cluster.sendOk("GET", "/_tasks/" + task + "?wait_for_completion=true", null).toString())
        .contains("alias [vans] was removed from [vans-1], or has another write index");
  }

  @Test
  void reindexFailsIfItsDestinationAliasGetsAnotherRouting() {
    createListings("coaches", "{}");
    cluster.sendExpecting(200, "PUT", "/buses-1", "{'aliases':{'buses':{'routing':'a'}}}");
    String task =
        startPausedJob(
            "/_reindex", "{'source':{'index':'coaches','size':1},'dest':{'index':'buses'}}");
    putAlias("buses-1", "buses", "{'routing':'b'}");

    cluster.sendRequest("POST", "/_reindex/" + task + "/_rethrottle?requests_per_second=-1", null);

    assertThat(
            cluster.sendOk("GET", "/_tasks/" + task + "?wait_for_completion=true", null).toString())
        .contains("alias [buses] has another filter or routing");
  }

  /** Each empty object has 3 bytes as JSON, and 80 as a tree. */
  @Test
  void limitsTheDecodedSizeOfRunningJobs() {
    createListings("decoded", "{}");
    String body =
        "{'script':{'source':'ctx.op = params.op','params':{'op':'noop'}},'query':{'script':{'script':{'source':'true','params':{'a':[%s{}]}}}}}"
            .formatted("{},".repeat(500_000));
    String task = startPausedJob("/decoded/_update_by_query", "{'size':1," + body.substring(1));
    try {
      assertThat(cluster.sendExpecting(429, "POST", "/decoded/_update_by_query", body).toString())
          .contains("decoded definitions");
    } finally {
      cluster.sendOk("POST", "/_tasks/" + task + "/_cancel", null);
    }
  }

  private static String startPausedJob(String path, String body) {
    return cluster
        .sendExpecting(
            200, "POST", path + "?wait_for_completion=false&requests_per_second=0.001", body)
        .path("task")
        .asText();
  }

  @ParameterizedTest
  @ValueSource(strings = {"delete", "update"})
  void failsIfItsAliasLeavesTheIndex(String action) {
    String index = "abandoned-" + action;
    createListings(index, "{}");

    JsonNode outcome =
        runThrottledJob(
            index + "-s1",
            action,
            () ->
                cluster.sendExpecting(
                    200, "DELETE", "/%1$s/_alias/%1$s-s1".formatted(index), null));

    assertThat(outcome.toString()).contains("was removed from [" + index + "]");
    assertThat(listIds(index)).contains("2", "3", "4");
  }

  @ParameterizedTest
  @CsvSource({"delete,s1", "update,s1", "delete,all"})
  void failsIfItsAliasGetsAnotherFilter(String action, String aliasSuffix) {
    String index = "refiltered-" + action + aliasSuffix;
    String alias = index + "-" + aliasSuffix;
    createListings(index, "{}");
    putAlias(index, index + "-all", "{}");

    JsonNode outcome =
        runThrottledJob(
            alias, action, () -> putAlias(index, alias, "{'filter':{'term':{'seller':'s2'}}}"));

    assertThat(outcome.toString()).contains("has another filter or routing on [" + index + "]");
    assertThat(cluster.sendOk("GET", "/" + index + "/_doc/4", null).path("_version").asInt())
        .isOne();
  }

  @Test
  void failsIfTheRoutingOfItsAliasExcludesOneOfItsShards() {
    createListings("narrowed", "{'number_of_shards':2}");

    JsonNode outcome =
        runThrottledJob(
            "narrowed-s1", "delete", () -> putAlias("narrowed", "narrowed-s1", "{'routing':'a'}"));

    assertThat(outcome.toString()).contains("has another filter or routing on [narrowed]");
    assertThat(listIds("narrowed")).hasSizeGreaterThanOrEqualTo(3);
  }

  @Test
  void continuesIfItsAliasesStillSelectItsDocuments() {
    createListings("widened", "{}");
    String filter =
        """
        {'bool':{'should':[{'terms':{'seller':['s1',1,2.50,true,12345678901234567890123]}},
          {'range':{'price':{'gt':1e3,'lt':5000000000}}},{'range':{'posted':{'lt':'now-1d'}}},
          {'multi_match':{'query':'s1','fields':['seller^2','title']}},
          {'more_like_this':{'like':[{'doc':{'seller':'s1','price':1.10}}],'min_doc_freq':9}}]}}""";
    putAlias("widened", "widened-s1", "{'filter':" + filter + "}");

    JsonNode outcome =
        runThrottledJob(
            "widened-s*",
            "delete",
            () -> {
              putAlias("widened", "widened-s1", "{'is_write_index':true,'filter':" + filter + "}");
              putAlias("widened", "widened-s0", "{'filter':{'term':{'seller':'s0'}}}");
            });

    assertThat(outcome.at("/response/failures")).isEmpty();
    assertThat(listIds("widened")).isEmpty();
  }

  private static void putAlias(String index, String alias, String body) {
    cluster.sendExpecting(200, "PUT", "/" + index + "/_alias/" + alias, body);
  }

  /** Runs {@code change} while the job has written one document at most. */
  private static JsonNode runThrottledJob(String target, String action, Runnable change) {
    String task =
        cluster
            .sendExpecting(
                200,
                "POST",
                "/%s/_%s_by_query?wait_for_completion=false&requests_per_second=0.001&scroll_size=1"
                    .formatted(target, action),
                SELLER_QUERY)
            .path("task")
            .asText();
    change.run();
    cluster.sendRequest(
        "POST",
        "/_%s_by_query/%s/_rethrottle?requests_per_second=-1".formatted(action, task),
        null);
    return cluster.sendOk("GET", "/_tasks/" + task + "?wait_for_completion=true", null);
  }

  @Test
  void copyWithExternalVersionsAcceptsARepetitionOfItsLastEvent() {
    String event = "/_doc/1?version_type=external_gte&version=";
    cluster.sendExpecting(201, "PUT", "/fed" + event + 10, "{}");
    cluster.sendExpecting(200, "POST", "/fed/_update/1", "{'doc':{'price':1}}");
    cluster.sendExpecting(200, "PUT", "/fed" + event + 11, "{}");

    cluster.sendExpecting(
        200,
        "POST",
        "/_reindex",
        "{'source':{'index':'fed'},'dest':{'index':'fed-copy','version_type':'external'}}");

    assertThat(
            cluster
                .sendExpecting(200, "PUT", "/fed-copy" + event + 11, "{}")
                .path("_version")
                .asInt())
        .isEqualTo(12);
  }

  private static void renewListing(String index) {
    String update = "{'doc':{'start':%d}}".formatted(System.currentTimeMillis());
    cluster.sendExpecting(200, "POST", "/" + index + "/_update/4", update);
  }

  @Test
  void keepsARoutingThatChangedAfterItsSearch() throws Exception {
    createListings("rerouted", "{}");
    cluster.sendExpecting(200, "PUT", "/rerouted/_doc/1?routing=old", "{'seller':'s1'}");

    runPausedJob(
        "rerouted",
        "rerouted/_update_by_query",
        SELLER_QUERY,
        () -> cluster.sendExpecting(200, "PUT", "/rerouted/_doc/1?routing=new", "{'seller':'s1'}"));

    JsonNode document = cluster.sendExpecting(200, "GET", "/rerouted/_doc/1?routing=new", null);
    assertThat(document.path("_version").asInt()).isEqualTo(4);
    assertThat(document.path("_routing").asText()).isEqualTo("new");
  }

  @Test
  void updateThroughFilteredAliasKeepsEditsAfterItsSearch() throws Exception {
    JsonNode response = editDuringJob("updating", "updating-s1/_update_by_query", "{}");

    assertThat(readCounts(response, "updated")).containsExactly(2, 2, 0);
    assertThat(listIds("updating")).containsExactly("1", "2", "3");
    JsonNode edited = cluster.sendExpecting(200, "GET", "/updating/_doc/2", null);
    assertThat(edited.path("_version").asInt()).isEqualTo(3);
    assertThat(edited.at("/_source/views").asInt()).isOne();
  }

  @Test
  void updatesTheDocumentsThatLackANewMultiField() {
    createListings("remapped", "{}");
    cluster.sendExpecting(
        200,
        "PUT",
        "/remapped/_mapping",
        "{'properties':{'seller':{'type':'keyword','fields':{'text':{'type':'text'}}}}}");
    String body = "{'query':{'bool':{'must_not':{'exists':{'field':'seller.text'}}}}}";

    JsonNode response =
        cluster.sendExpecting(200, "POST", "/remapped/_update_by_query?refresh", body);

    assertThat(response.path("updated").asInt()).isEqualTo(4);
    assertThat(cluster.sendExpecting(200, "POST", "/remapped/_count", body).path("count").asInt())
        .isZero();
  }

  /** Listing 2 gets an edit and still matches, 3 no longer matches, and 4 is deleted. */
  private static JsonNode editDuringJob(String index, String path, String body) throws Exception {
    createListings(index, "{}");
    return runPausedJob(
        index,
        path,
        body,
        () -> {
          cluster.sendExpecting(200, "POST", "/" + index + "/_update/2", "{'doc':{'views':1}}");
          cluster.sendExpecting(200, "POST", "/" + index + "/_update/3", "{'doc':{'seller':'s2'}}");
          cluster.sendExpecting(200, "DELETE", "/" + index + "/_doc/4", null);
        });
  }

  /**
   * Runs {@code edits} between a job's search and its writes. The job requires a second copy, so
   * its writes wait until the index has no replica.
   */
  private static JsonNode runPausedJob(String index, String path, String body, Runnable edits)
      throws Exception {
    cluster.sendExpecting(200, "PUT", "/" + index + "/_settings", "{'number_of_replicas':1}");
    String parameters = "?wait_for_active_shards=all&wait_for_completion=false";
    String taskPath =
        "/_tasks/"
            + cluster
                .sendExpecting(200, "POST", "/" + path + parameters, body)
                .path("task")
                .asText();
    TestCluster.waitUntil(
        () -> cluster.sendOk("GET", taskPath, null).at("/task/progress").has("waiting_for"));
    edits.run();
    cluster.sendExpecting(200, "PUT", "/" + index + "/_settings", "{'number_of_replicas':0}");
    return cluster.sendOk("GET", taskPath + "?wait_for_completion=true", null).path("response");
  }

  private static void rewriteKinds() {
    cluster.sendExpecting(200, "POST", "/kinds/_update_by_query", null);
  }

  private static void createListings(String index, String settings) {
    cluster.sendExpecting(
        200,
        "PUT",
        "/" + index,
        """
        {'settings':%s,'mappings':{'properties':{'seller':{'type':'keyword'}}},
         'aliases':{'%s-s1':{'filter':{'term':{'seller':'s1'}}}}}"""
            .formatted(settings, index));
    for (int id = 1; id <= 4; id++) {
      cluster.sendExpecting(
          201, "PUT", "/" + index + "/_doc/" + id + "?refresh", "{'seller':'s1'}");
    }
  }

  private static List<Integer> readCounts(JsonNode response, String writtenKey) {
    return List.of(writtenKey, "noops", "version_conflicts").stream()
        .map(key -> response.path(key).asInt())
        .toList();
  }

  private static List<String> listIds(String index) {
    cluster.sendExpecting(200, "POST", "/" + index + "/_refresh", null);
    return cluster
        .sendExpecting(200, "GET", "/" + index + "/_search", null)
        .findValuesAsText("_id")
        .stream()
        .sorted()
        .toList();
  }
}
